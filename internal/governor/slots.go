package governor

import (
	"slices"
	"sort"
	"sync"
	"time"
)

// slots is a semaphore whose waiters are served by rank, lowest first, and within a rank as they came.
type slots struct {
	mu sync.Mutex
	// Invariant: none is free while any waits.
	free    int
	waiting []*waiter
}

type waiter struct {
	rank    time.Duration
	granted chan struct{}
}

// take reports whether it got a slot before it was cancelled.
func (s *slots) take(cancelled <-chan struct{}, rank time.Duration) bool {
	s.mu.Lock()
	if s.free > 0 {
		s.free--
		s.mu.Unlock()
		return true
	}
	w := &waiter{rank, make(chan struct{})}
	place := sort.Search(len(s.waiting), func(i int) bool { return s.waiting[i].rank > rank })
	s.waiting = slices.Insert(s.waiting, place, w)
	s.mu.Unlock()

	select {
	case <-w.granted:
		return true
	case <-cancelled:
		return !s.withdraw(w)
	}
}

// withdraw reports false if the waiter has just been given a slot.
func (s *slots) withdraw(w *waiter) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.Index(s.waiting, w)
	if i >= 0 {
		s.waiting = slices.Delete(s.waiting, i, i+1)
	}
	return i >= 0
}

func (s *slots) give() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.waiting) == 0 {
		s.free++
		return
	}
	close(s.waiting[0].granted)
	s.waiting = slices.Delete(s.waiting, 0, 1)
}

// wantedBy reports whether anyone waits who would go before a newcomer of this rank.
func (s *slots) wantedBy(rank time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.waiting) > 0 && s.waiting[0].rank <= rank
}
