package store

import (
	"errors"
	"fmt"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
)

// ErrDamaged reports a store whose files keep it from being opened. It must be set aside.
var ErrDamaged = errors.New("the store is damaged")

// A store that meets damage may still have the last copy of its other rows, since nobody knows what has
// rotted elsewhere. So it gives up nothing until a replacement is on disk, and its process goes on:
//
//  1. Whoever meets the damage notes it. Only the reads that meet it are refused.
//  2. The store begins a second Engine, and writes each layer to both. It no longer counts as a copy, and
//     is asked for rows only if no sound store has them [R10].
//  3. The Copier fills the replacement from the damaged Engine, and from other stores where that cannot be read.
//  4. Once the replacement has every bucket that the damaged Engine has, and nobody uses that, it takes its place.
//
// No role depends on the store, and the logs are untouched, so the process keeps its roles [R5, R8].
type condition uint8

const (
	sound condition = iota
	// A store is damaged in steps 2 and 3.
	damaged
	// In step 4 it waits for its last layer to be written, then for its last reader, and then for the exchange.
	// Meanwhile commits gather in the open layer, and reads are refused.
	finishing
	releasing
	exchanging
)

// maxGathered bounds the open layer during step 4.
const maxGathered = 4 * layerBytes

// fail notes damage. The caller must be counted among the Engine's users.
func (s *Store) fail(err error) { s.writer.noteDamage(err) }

func (s *Store) failed() bool { return s.writer.damage.Load() != nil }

// Steady reports whether the store can change its buckets, which it cannot while it changes its Engine.
func (s *Store) Steady() bool { return s.condition == sound || s.condition == damaged }

// readable returns the buckets that the Engine in use has.
func (s *Store) readable() keys.Set {
	switch s.condition {
	case sound:
		return s.complete
	case damaged:
		return s.salvage
	}
	return keys.Set{}
}

// Mend takes the next step in replacing a damaged store, and reports whether it has just been found to be one.
func (s *Store) Mend() bool {
	if s.condition == exchanging {
		return false
	}
	if err := s.writer.engine.Damage(); errors.Is(err, errWriteFailed) {
		s.env.Crash(err) // The next process finds the store as it was last flushed.
		return false
	} else if err != nil {
		s.fail(err)
	}
	s.noteQuarantine()
	switch {
	case s.condition == sound && s.failed() && isRefusal(*s.writer.damage.Load()):
		s.env.Crash(fmt.Errorf("the machine refused a read of the store: %w", *s.writer.damage.Load()))
	case s.condition == sound && s.failed():
		s.beginReplacement()
		return true
	case s.condition == damaged && s.salvage.Without(s.complete).Empty() && s.env.Now() >= s.quarantine.expectsMoreUntil:
		s.cut(s.Frontier(), s.Held())
		s.condition = finishing
	case s.condition == finishing && s.open().base != nil:
		s.vacate()
		s.condition = releasing
	case s.condition == releasing && s.users.Load() == 0:
		s.exchange()
	}
	return false
}

func (s *Store) beginReplacement() {
	s.env.Logger().Error("the store is damaged, so it is copied anew, with rows from other nodes where it cannot be read; check this disk",
		"error", (*s.writer.damage.Load()).Error())
	s.condition, s.salvage, s.complete = damaged, s.complete, keys.Set{}
	clear(s.copied)
	s.fillings++
	s.quarantine.late = nil
	s.background(actor.StoreWrites, func() error {
		engine, err := s.writer.engine.BeginReplacement()
		if err == nil {
			s.replacement = newWriter(engine, cluster.Forever) // It forgets no name before it has taken over.
		}
		return err
	}, func() {})
}

// filling returns the writer of the Engine that copies go to. It belongs to the lane that writes.
func (s *Store) filling() *writer {
	if s.replacement != nil {
		return s.replacement
	}
	return s.writer
}

// writeReplacement gives the replacement, if there is one, what the damaged Engine has just been given.
func (s *Store) writeReplacement(l *layer, cleared keys.Set, p checkpoint) error {
	w := s.replacement
	if w == nil {
		return nil
	}
	snapshot, err := w.writeLayer(l, cleared, &p)
	if err != nil {
		return err
	}
	return errors.Join(snapshot.Close(), w.doubt())
}

// exchange has the replacement take the damaged Engine's place.
func (s *Store) exchange() {
	s.condition = exchanging
	var snapshot Snapshot
	var p checkpoint
	s.background(actor.StoreWrites, func() (err error) {
		if err := s.replacement.doubt(); err != nil {
			return err
		}
		if err := s.writer.engine.Replace(); err != nil {
			return fmt.Errorf("replacing the damaged store: %w", err)
		}
		s.replacement = nil
		s.writer.reset()
		s.patches.forget()
		snapshot = s.writer.engine.Snapshot()
		if p, err = readCheckpoint(snapshot); err != nil {
			return errors.Join(err, snapshot.Close())
		}
		s.writer.staging, s.writer.unproven = copyOf(p.staging), p.unproven
		return nil
	}, func() {
		if p.at != s.open().start || !s.salvage.Without(p.complete).Empty() {
			panic("the replacement of a store lacks some of its rows")
		}
		s.mu.Lock()
		s.open().base = s.newBase(snapshot, p)
		s.mu.Unlock()
		s.condition, s.salvage, s.written, s.flushed, s.flushedAt = sound, keys.Set{}, p, p, s.env.Now()
		s.env.Logger().Info("the damaged store has been replaced, and is set aside")
		s.quarantine.replacedAt = s.Frontier()
		s.withhold(s.quarantine.late)
	})
}

// vacate lets go of the Engine. Only the open layer stays, with a base that has no buckets.
func (s *Store) vacate() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range s.layers {
		if l.base != nil {
			l.base.release()
		}
	}
	s.layers = []*layer{s.open()}
	s.open().base = new(base)
}
