package session

import (
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/advisory"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/sequence"
	"tidewater/internal/txn"
)

// A value that an attempt has from a claim or a block is good only while its series and its generation are in force: until a RESTART,
// a DROP or a setval. The snapshot cannot tell that. So each draw goes by all that the site has heard, which after a claim is all
// that has been acknowledged. A value from an earlier message has no such claim behind it, and the commit checks that one again.

var (
	errRestarted = pgerr.New(pgerr.SerializationFailure, "could not serialize access: the sequence has been restarted or dropped since the transaction began")
	errSetByPeer = pgerr.New(pgerr.SerializationFailure, "could not serialize access: another transaction has called setval on a sequence that this one has drawn from")
)

// heldOver is a series and a generation of which a transaction has drawn a value that it had from an earlier message.
type heldOver struct {
	sighting   sequence.Sighting
	series     sequence.Series
	generation sequence.Generation
}

// requireInForce follows a draw from a claim or a block. It reads nothing unless some sequence has been changed since the last one.
func (r *runner) requireInForce(oid uint32, series sequence.Series) error {
	s := r.session
	// A replay has a new snapshot if it needs one, and a message that ends in one is owed no 40001.
	if s == nil || r.program.replays || r.program.scouts || s.transcript != nil && s.transcript.oneMessage {
		return nil
	}
	restarted, _ := s.db.Written(keys.SeriesTable)
	set, _ := s.db.Written(keys.GenerationTable)
	d, changed := &s.draws, max(restarted, set)
	if changed <= r.tx.Snapshot() || changed <= d.inForceAt[series] {
		return nil
	}
	err := s.db.Peek(s.ctx, func(site txn.Tx) error {
		changed = min(changed, site.Snapshot()) // A write is noted just before it can be read.
		if err := requireCurrent(sequence.Sight(oid, r.tx), site); err != nil {
			return err
		}
		return r.requireNoSetUnderLock(series, site)
	})
	switch {
	case isConflict(err) && d.finality == finalAtCommit:
		return r.startOver()
	case err != nil:
		return err
	case d.inForceAt == nil:
		d.inForceAt = map[sequence.Series]clock.Timestamp{}
	}
	d.inForceAt[series] = changed
	return nil
}

// startOver ends a one-message attempt, so that the next has the site's newest snapshot.
func (r *runner) startOver() error {
	r.resumeLater()
	return &txn.RetryAfter{Unasked: true, Wait: func() (clock.Timestamp, error) { return 0, nil }}
}

func requireCurrent(seen sequence.Sighting, later txn.Tx) error {
	ended, err := seen.HasEnded(later)
	if ended {
		return errRestarted
	}
	return err
}

// requireNoSetUnderLock ends a writer that a table's lock has overtaken, if the series has been set too. The holder has not waited for it,
// as it would in PostgreSQL, and may have set the series back over its rows. It would then get 23505 before its commit told it 40001.
func (r *runner) requireNoSetUnderLock(series sequence.Series, site txn.Tx) error {
	setAt, err := series.LastSet(site)
	if err != nil || setAt <= r.tx.Snapshot() {
		return err
	}
	for _, table := range r.tablesWrittenUnlocked() {
		moved, err := site.Version(table.BarrierKey(nil))
		if err != nil {
			return err
		}
		if moved > r.tx.Snapshot() && !r.session.locks.isWriting(table) {
			return errBarrierMoved
		}
	}
	return nil
}

// tablesWrittenUnlocked returns those whose barriers the attempt has found open.
func (r *runner) tablesWrittenUnlocked() []advisory.Name {
	tables := slices.Clone(r.passed)
	for p := exec.PendingOf(r.tx).Barriers; p != nil; p = p.Tail {
		tables = append(tables, p.Head.Table)
	}
	return tables
}

// holdOver reports whether a run of an earlier message may still be used, which it may not after a setval.
func (r *runner) holdOver(oid uint32, run *valueRun) (inForce bool) {
	s := r.session
	_ = s.db.Peek(s.ctx, func(tx txn.Tx) error {
		generation, err := run.source.GenerationAt(tx, txn.Unchecked)
		inForce = err == nil && generation <= run.Generation
		return err
	})
	if inForce {
		r.noteHeldOver(oid, run.source.Series, run.Generation)
	}
	run.received = s.received
	return inForce
}

// noteHeldOver keeps a series' first such generation, which is the earliest.
func (r *runner) noteHeldOver(oid uint32, series sequence.Series, generation sequence.Generation) {
	if d := r.draws(); !slices.ContainsFunc(d.heldOver, func(h heldOver) bool { return h.series == series }) {
		d.heldOver = append(d.heldOver, heldOver{sequence.Sight(oid, r.tx), series, generation})
	}
}

// settleHeldOver follows the transaction's own setval. If that began the very next generation, no other came before it.
func (d *draws) settleHeldOver(series sequence.Series, begun sequence.Generation) {
	d.heldOver = slices.DeleteFunc(d.heldOver, func(h heldOver) bool { return h.series == series && h.generation+1 == begun })
}

// checkHeldOver comes before the commit of an open transaction, whose site may not have heard of a setval or a RESTART when it drew.
func (s *Session) checkHeldOver() error {
	d := &s.draws
	if len(d.heldOver) == 0 {
		return nil
	}
	// Reads cost no round trip. But only a writer's are checked, a replay passes over them, and its own setval would look like another's.
	if s.open.HasWrites() && !s.replaysAtCommit() && !slices.ContainsFunc(d.heldOver, func(h heldOver) bool { return d.hasSet(h.series) }) {
		for _, h := range d.heldOver {
			if _, err := h.series.GenerationAt(s.open, txn.Guard); err != nil {
				return err
			}
		}
		return nil
	}
	s.task.Pause()
	_, err := sequence.ReadFresh(s.ctx, s.db, 0, func(fresh txn.Tx) error {
		for _, h := range d.heldOver {
			if err := h.requireInForce(fresh); err != nil {
				return err
			}
		}
		return nil
	})
	return err
}

func (h heldOver) requireInForce(fresh txn.Tx) error {
	if err := requireCurrent(h.sighting, fresh); err != nil {
		return err
	}
	generation, err := h.series.GenerationAt(fresh, txn.Unchecked)
	if err == nil && generation > h.generation {
		return errSetByPeer
	}
	return err
}
