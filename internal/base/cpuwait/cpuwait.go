// Package cpuwait tells whether other programs, or other guests of the host, keep this process from its processors.
//
// A timer cannot tell that: the kernel lets a thread that has slept run at once, while the busy ones wait. So this reads
// the kernel's own accounts. Where there are none, as outside Linux, the supply is always Unknown.
package cpuwait

import (
	"bytes"
	"io/fs"
	"strconv"
	"time"
)

// Supply says whether a process gets the processor time that it wants.
type Supply uint8

const (
	// Unknown is that of a process that wants too little to tell.
	Unknown Supply = iota
	Ample
	// Tight is between Ample and Starved. It is also that of a process whose own threads fill its processors.
	Tight
	// Starved says that others keep the process waiting for longer than it runs.
	Starved
)

const (
	// A look costs some 20 µs for each thread, so an idle process takes few.
	lookEvery, idleLookEvery = 150 * time.Millisecond, 5 * time.Second
	// These are in processors. A process is idle if it wants less than leastWanted, and is not starved while it lacks less than leastLacked.
	leastWanted, leastLacked = 0.1, 0.4
)

// Meter compares each look at the accounts with the last.
type Meter struct {
	// Proc is the system's /proc.
	Proc    fs.FS
	looked  time.Duration
	threads map[string]account
	machine account
	supply  Supply
}

// account has the time for which something ran, and that for which it was kept from running.
type account struct{ ran, waited float64 }

// Supply returns the latest finding, for a process that may use so many processors. It takes another look if one is due.
func (m *Meter) Supply(now time.Duration, processors int) Supply {
	passed := now - m.looked
	if m.threads != nil && (passed < lookEvery || m.supply == Unknown && passed < idleLookEvery) {
		return m.supply
	}
	threads, machine := m.readThreads(), m.readMachine()
	var ran, waited float64
	for id, after := range threads {
		if before, known := m.threads[id]; known {
			ran, waited = ran+after.ran-before.ran, waited+after.waited-before.waited
		}
	}
	// A thread is charged neither way for what the host takes from under it.
	if busy := machine.ran - m.machine.ran; busy > 0 {
		waited += ran * (machine.waited - m.machine.waited) / busy
	}
	m.looked, m.threads, m.machine = now, threads, machine
	m.supply = judge(ran/float64(max(passed, 1)), waited/float64(max(passed, 1)), processors)
	return m.supply
}

// judge takes the processors that were used, and those that were lacked.
func judge(used, lacked float64, processors int) Supply {
	switch {
	case used+lacked < leastWanted:
		return Unknown
	case lacked < used/2:
		return Ample
	case lacked < max(used, leastLacked), used > float64(processors)/2:
		return Tight
	}
	return Starved
}

// readThreads returns each thread's account, in nanoseconds.
func (m *Meter) readThreads() map[string]account {
	tasks, _ := fs.ReadDir(m.Proc, "self/task")
	threads := make(map[string]account, len(tasks))
	for _, task := range tasks {
		if f := m.firstLine("self/task/" + task.Name() + "/schedstat"); len(f) >= 2 {
			threads[task.Name()] = account{f[0], f[1]}
		}
	}
	return threads
}

// readMachine returns the account of all the machine's processors with their host, in ticks.
func (m *Meter) readMachine() account {
	const user, nice, system, irq, softIRQ, steal = 1, 2, 3, 6, 7, 8
	f := m.firstLine("stat")
	if len(f) <= steal {
		return account{}
	}
	return account{f[user] + f[nice] + f[system] + f[irq] + f[softIRQ], f[steal]}
}

// firstLine returns the fields of a file's first line, with 0 for any that is no number, or none if the file cannot be read.
func (m *Meter) firstLine(path string) (numbers []float64) {
	file, err := m.Proc.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	var start [192]byte
	n, _ := file.Read(start[:])
	line, _, _ := bytes.Cut(start[:n], []byte("\n"))
	for field := range bytes.FieldsSeq(line) {
		number, _ := strconv.ParseFloat(string(field), 64)
		numbers = append(numbers, number)
	}
	return numbers
}
