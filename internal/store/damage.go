package store

import (
	"errors"
	"fmt"

	"tidewater/internal/actor"
	"tidewater/internal/clock"
	"tidewater/internal/keys"
	"tidewater/internal/recent"
)

// ErrDamaged reports a store whose files keep it from being opened, or that cannot be renewed. It must be set aside.
var ErrDamaged = errors.New("the store is damaged")

// A store that meets damage while it runs is emptied in place, and its process goes on:
//
//  1. Whoever meets the damage notes it. From then on reads are refused, and nothing more is written.
//  2. The core gives up all buckets. Its frontier moves on, so the gateway still learns its outcomes,
//     and borrows the rows [R10].
//  3. When the last user of the Engine has let go, the Engine is renewed.
//  4. The store is given its buckets again, and copies them like any others that are new to it.
//
// No role depends on the store, and the logs are untouched, so the process keeps its roles [R5, R8].
type condition uint8

const (
	sound condition = iota
	// A store is givenUp from step 2, and renewing during step 3.
	givenUp
	renewing
)

// fail notes damage. The caller must be counted among the Engine's users.
func (s *Store) fail(err error) { s.damage.CompareAndSwap(nil, &err) }

func (s *Store) failed() bool { return s.damage.Load() != nil }

// Sound reports whether the store can hold buckets.
func (s *Store) Sound() bool { return s.condition == sound }

// Mend takes the next step in emptying a damaged store, and reports whether it has just been given up.
func (s *Store) Mend() bool {
	switch {
	case s.condition == sound:
		if err := s.writer.engine.Damage(); errors.Is(err, errWriteFailed) {
			s.env.Crash(err) // The next process finds the store as it was last flushed.
			return false
		} else if err != nil {
			s.fail(err)
		}
		if err := s.damage.Load(); err != nil {
			s.giveUp(*err)
			return true
		}
	case s.condition == givenUp && s.users.Load() == 0:
		s.renew()
	}
	return false
}

// giveUp forgets all buckets, and all that was on disk. Only the frontier stays.
func (s *Store) giveUp(cause error) {
	s.env.Logger().Error("the store is damaged, so it is set aside and rebuilt from other nodes, which lend their rows meanwhile; check this disk",
		"error", cause.Error())
	s.condition, s.flushing = givenUp, false
	s.complete, s.written, s.flushed = keys.Set{}, checkpoint{}, checkpoint{}
	clear(s.copied)
	s.vacate(s.Frontier())
}

// renew empties the Engine. It cannot use s.background, which does no work for a damaged store.
func (s *Store) renew() {
	s.condition = renewing
	var err error
	s.env.Background(actor.StoreWrites, func() { err = s.writer.renew() }, func() {
		if err != nil {
			s.env.Crash(fmt.Errorf("%w, and no other can be begun: %w", ErrDamaged, err))
			return
		}
		s.condition = sound
		s.damage.Store(nil)
		s.FlushSoon()
	})
}

// vacate replaces all layers by one that holds nothing, and needs no Engine.
func (s *Store) vacate(at clock.Timestamp) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range s.layers {
		if l.base != nil {
			l.base.release()
		}
	}
	s.layers = []*layer{{start: at, end: at, writes: recent.New(nil), base: new(base), opened: s.env.Now()}}
}
