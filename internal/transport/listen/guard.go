// Package listen keeps strangers' connections from using up a node's files, or from crowding out others.
package listen

import (
	"container/list"
	"hash/maphash"
	"net"
	"sync"
	"time"
)

const (
	// Sources share these queues by a hash, so that finding the longest takes no search among them.
	queues = 32
	// grace is the time that a new connection has for its first bytes to be read, however fast others come.
	grace = 20 * time.Millisecond
)

// stage is how far a stranger has got.
type stage uint8

const (
	silent stage = iota
	// spoken is a connection whose first message has come whole.
	spoken
	stages
)

// Guard bounds the connections to one port that have yet to prove who they are. It is safe for concurrent use.
//
// A full port must not refuse newcomers, or whoever fills it keeps everyone out. So it drops a stranger
// instead: from the stage that has more connections, in that from the crowd whose address has most often come
// in vain, and of those the oldest. A flood thus displaces itself, unless it comes from the address of an honest
// client and is as far along. Even then that client has the time in which half the limit is replaced.
type Guard struct {
	limit      func() int
	seed       maphash.Seed
	handshakes *turnstile

	mu       sync.Mutex
	queues   [stages][queues]list.List
	counts   [stages]int
	attempts attempts
}

// NewGuard returns a guard whose limit may vary. It must stay above 0.
func NewGuard(limit func() int) *Guard {
	return &Guard{limit: limit, seed: maphash.MakeSeed(), handshakes: newTurnstile()}
}

// Stranger is a connection that a Guard may drop.
type Stranger struct {
	guard *Guard
	drop  func()
	// source is the hash of its address.
	source uint16
	since  time.Time
	// gone is closed when the guard lets go of it.
	gone chan struct{}

	// The guard's lock covers these. place is nil once the guard has let go of it.
	stage stage
	place *list.Element
}

// Admit counts a new connection. drop must end it, and must not block.
func (g *Guard) Admit(from net.Addr, drop func()) *Stranger {
	s := &Stranger{guard: g, drop: drop, source: uint16(maphash.Bytes(g.seed, source(from))), since: time.Now(), gone: make(chan struct{})}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.attempts.add(s.source, s.since)
	s.enter(silent)
	return s
}

// source returns the part of an address that one machine cannot vary.
func source(addr net.Addr) []byte {
	tcp, ok := addr.(*net.TCPAddr)
	if !ok {
		return nil
	}
	if ip := tcp.IP.To4(); ip != nil {
		return ip
	}
	return tcp.IP[:8]
}

// MakeRoom returns once one more connection is within the limit. It comes before each Accept, so under a
// flood newcomers wait in the kernel's queue, where they take no file.
func (g *Guard) MakeRoom() {
	for {
		victim, wait := g.evict(g.limit())
		switch {
		case victim != nil:
			victim.drop()
		case wait > 0:
			time.Sleep(wait)
		default:
			return
		}
	}
}

// evict removes the connection that has to go, or says how long that still has. It does neither if there is room.
func (g *Guard) evict(limit int) (victim *Stranger, wait time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.counts[silent]+g.counts[spoken] <= limit {
		return nil, 0
	}
	crowd := &g.queues[silent]
	if g.counts[spoken] > g.counts[silent] {
		crowd = &g.queues[spoken]
	}
	victim = g.leastWelcome(crowd)
	if wait = grace - time.Since(victim.since); wait > 0 {
		return nil, wait
	}
	victim.leave()
	close(victim.gone)
	return victim, 0
}

// leastWelcome returns the oldest connection of the longest queue, or that of another if its address has come in vain
// more often. That one must have had its grace, or a single address could keep the port waiting for one after another.
func (g *Guard) leastWelcome(crowd *[queues]list.List) *Stranger {
	longest := &crowd[0]
	for i := range crowd {
		if crowd[i].Len() > longest.Len() {
			longest = &crowd[i]
		}
	}
	worst, now := longest.Front().Value.(*Stranger), time.Now()
	for i := range crowd {
		if crowd[i].Len() == 0 {
			continue
		}
		oldest := crowd[i].Front().Value.(*Stranger)
		if g.attempts.level(oldest.source) > g.attempts.level(worst.source) && now.Sub(oldest.since) >= grace {
			worst = oldest
		}
	}
	return worst
}

func (s *Stranger) enter(at stage) {
	s.stage, s.place = at, s.guard.queues[at][s.source%queues].PushBack(s)
	s.guard.counts[at]++
}

func (s *Stranger) leave() {
	s.guard.queues[s.stage][s.source%queues].Remove(s.place)
	s.guard.counts[s.stage]--
	s.place = nil
}

// Spoke notes that the connection's first message has come whole.
func (s *Stranger) Spoke() {
	s.guard.mu.Lock()
	defer s.guard.mu.Unlock()
	if s.place != nil && s.stage == silent {
		s.leave()
		s.enter(spoken)
	}
}

// Release takes a connection out of the count, because it has ended.
func (s *Stranger) Release() {
	s.guard.mu.Lock()
	defer s.guard.mu.Unlock()
	if s.place != nil {
		s.leave()
		close(s.gone)
	}
}

// Trust is Release for a connection that has proved who it is, and so does not count against its address.
func (s *Stranger) Trust() {
	s.Release()
	s.guard.mu.Lock()
	defer s.guard.mu.Unlock()
	s.guard.attempts.forgive(s.source)
}

func (s *Stranger) level() int {
	s.guard.mu.Lock()
	defer s.guard.mu.Unlock()
	return s.guard.attempts.level(s.source)
}
