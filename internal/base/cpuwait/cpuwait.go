// Package cpuwait tells whether other programs, or other guests of the host, keep this process from its processors.
//
// A timer cannot tell that: the kernel lets a thread that has slept run at once, while the busy ones wait. So this reads
// the kernel's own accounts. Where there are none, as outside Linux, the supply is always Unknown.
package cpuwait

import (
	"io/fs"
	"time"
)

// Supply says whether a process gets the processor time that it wants.
type Supply uint8

const (
	// Unknown is that of a process that wants too little to tell.
	Unknown Supply = iota
	Ample
	// Tight is between Ample and Starved. It is also that of a process which waits because it wants much: the same work would wait anywhere.
	Tight
	// Starved says that others take half of the process's processors, and keep it waiting for longer than it runs.
	Starved
)

const (
	// A look costs some 20 µs for each thread, so a process takes few for as long as it stays idle.
	lookEvery, idleLookEvery = 150 * time.Millisecond, 5 * time.Second
	// These are in processors. A process is idle if it wants less than leastWanted, and is not starved while it lacks less than leastLacked.
	leastWanted, leastLacked = 0.1, 0.4
	// tick is the unit of the accounts in the files named stat.
	tick = 10 * time.Millisecond
)

// Meter compares each look at the accounts with the last.
type Meter struct {
	// Proc is the system's /proc.
	Proc fs.FS
	// looked is when all accounts were last read. glanced is when only the process's total was, which was then total.
	looked, glanced, total time.Duration
	threads                map[string]account
	machine                machine
	supply                 Supply
	used                   float64
}

// Used returns the share of its processors that the process has used, by the latest look.
func (m *Meter) Used() float64 { return m.used }

// account has the time for which a thread ran, and that for which it was kept from running.
type account struct{ ran, waited float64 }

// Supply returns the latest finding, for a process that may use so many processors. It takes another look if one is due.
func (m *Meter) Supply(now time.Duration, processors int) Supply {
	if m.threads != nil && !m.isDue(now) {
		return m.supply
	}
	passed := float64(max(now-m.looked, 1))
	threads, machine := m.readThreads(), m.readMachine()
	var ran, waited float64
	for id, after := range threads {
		if before, known := m.threads[id]; known {
			ran, waited = ran+after.ran-before.ran, waited+after.waited-before.waited
		}
	}
	spare := (machine.idle - m.machine.idle) * float64(tick)
	// A thread is charged neither way for what the host takes from under it. The host would take as much of the idle time.
	if busy, stolen := machine.busy-m.machine.busy, machine.stolen-m.machine.stolen; busy > 0 {
		waited, spare = waited+ran*stolen/busy, spare*busy/(busy+stolen)
	}
	m.looked, m.glanced, m.threads, m.machine = now, now, threads, machine
	m.used = ran / passed / float64(processors)
	m.supply = judge(ran/passed, waited/passed, spare/passed, processors)
	return m.supply
}

// isDue reports whether it is time for a look. An idle process takes one as soon as it has work: until then, others take it for well served.
func (m *Meter) isDue(now time.Duration) bool {
	passed := now - m.glanced
	if passed < lookEvery {
		return false
	}
	before := m.total
	m.glanced, m.total = now, m.readTotal()
	works := float64(m.total-before-tick) >= leastWanted*float64(passed)
	return m.supply != Unknown || works || now >= m.looked+idleLookEvery
}

// judge takes the processors that the process used, those that it lacked, and those that nobody used.
// Threads that wake in bursts wait for each other even beside idle processors, and the longer the more work they have.
func judge(used, lacked, spare float64, processors int) Supply {
	switch {
	case used+lacked < leastWanted:
		return Unknown
	case lacked < used/2:
		return Ample
	case lacked < max(used, leastLacked), used+spare > float64(processors)/2:
		return Tight
	}
	return Starved
}
