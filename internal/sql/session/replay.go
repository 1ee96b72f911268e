package session

import (
	"crypto/sha256"
	"errors"
	"hash"
	"slices"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/exec"
	"tidewater/internal/txn"
)

// A transaction with a transcript outlives a conflict as a one-message transaction does: its statements
// are a program, which an adjudicator or else the gateway runs again. But the client has acted on the
// results that it saw, so a replay may commit only if each of them comes out the same.

// errDiffers ends a replay that may not commit. Beside an adjudicator it hands the transaction back to
// its gateway, with a place in line for the client's own retry.
var errDiffers = errors.New("a result that the client has seen comes out differently")

// commitOrReplay ends an open transaction that has a transcript.
func (s *Session) commitOrReplay() error {
	s.open.SetContext(s.ctx)
	if err := s.tidyOpen(); err != nil {
		return err
	}
	s.showHeldCursors()
	p := &s.program
	p.ops, p.settled, p.commit, p.replays = s.transcript.ops, s.transcript.settled, true, true
	p.endAs(s.identityFor(nil), s.readOnly)
	defer func() { p.ops, p.replays = nil, false }()
	for i := range p.ops {
		if sh := p.ops[i].shown; sh != nil {
			sh.seal()
		}
	}
	var failure error
	redraw := s.draws.mark()
	s.encodePreamble()
	err := s.open.CommitOrReplay(p.encode(nil), func(tx txn.Tx) ([]byte, bool, error) {
		r := s.takeRunner()
		defer r.release(&s.engine.runners)
		err := r.replay(tx, p)
		s.encodePreamble()
		if failure = r.comparison.failure; err == errDiffers {
			return nil, false, nil
		}
		return nil, err == nil, err
	})
	s.open, s.last, s.summed = nil, s.txn.Last(), true
	if err != nil {
		redraw() // currval stays as the client has seen it.
	}
	// A client that sent one message is owed the error that its statements now meet, and not a conflict.
	if isConflict(err) && failure != nil && s.transcript.oneMessage {
		return failure
	}
	return err
}

// showHeldCursors counts as seen all the rows that the client can still fetch after the commit.
func (s *Session) showHeldCursors() {
	for _, p := range s.portals {
		for records := p.rest; p.hold == heldIfCommitted && len(records) > 0; {
			kind, body, rest := nextRecord(records)
			p.shown.note(kind, body)
			records = rest
		}
	}
}

func isConflict(err error) bool {
	return err != nil && pgerr.From(err).Code == pgerr.SerializationFailure
}

// comparison hashes the records of one op of a replay, as far as the client saw them the first time.
type comparison struct {
	want    *shown
	hash    hash.Hash
	records int
	// spill is the method take, bound once.
	spill func([]byte) error
	// failure is the error of the statement at which the replay differed, if it had one.
	failure error
}

// replay runs a transcript's program. It returns errDiffers, an error of the Tx, or nil if it may commit.
func (r *runner) replay(tx txn.Tx, p *program) error {
	c := &r.comparison
	if c.failure = nil; c.hash == nil {
		c.hash, c.spill = sha256.New(), c.take
	}
	r.spill = c.spill
	defer func() { r.own, r.out, r.spill, c.want = reuse(r.out), nil, nil, nil }()
	err := r.begin(tx, p, r.own[:0])
	drawnBefore := slices.Clone(r.draws().runs)
	r.draws().beginAttempt(finalNow, false)
	if err == nil {
		err = r.prefetch()
	}
	for i := 0; i < len(p.ops) && err == nil; i++ {
		err = r.replayOp(&p.ops[i])
	}
	r.endQueries()
	r.spill = nil
	if err == nil && exec.LeavesWorkForCommit(tx) {
		err = r.settleAndFinish()
	}
	// The gateway does not hear what a replay beside an adjudicator has drawn, and currval must stay true.
	if err == nil && (digestOfAll(appendChanges(r.out, tx)) != p.settled || r.session == nil && !slices.EqualFunc(drawnBefore, p.draws.runs, usedAlike)) {
		err = errDiffers
	}
	if d := r.draws(); err == nil && d.setsPassed < len(d.sets) {
		err = errDiffers
	}
	if err == nil {
		err = r.passFence()
	}
	if err == nil && r.op.identity.tidies {
		err = r.tidy()
	}
	switch {
	case err == nil && r.needsGateway:
		return errDiffers
	case err == nil, err == errDiffers:
		return err
	case r.fromTx(err):
		return r.x.TxErr()
	}
	return errDiffers
}

func usedAlike(a, b valueRun) bool { return a.used == b.used }

func (r *runner) replayOp(o *op) error {
	if o.shown == nil {
		return r.run(o)
	}
	c := &r.comparison
	c.want, c.records = o.shown, 0
	c.hash.Reset()
	err := r.run(o)
	switch {
	case err != nil && r.fromTx(err):
		return err
	case r.needsGateway:
		return errNeedsGateway
	case err != nil:
		r.out = r.appendError(r.out, err)
	}
	_ = c.take(r.out) // It cannot fail.
	r.out = r.out[:0]
	if digestOf(c.hash) != o.shown.digest || err != nil && o.shown.ending == endUnread {
		c.failure = err
		return errDiffers
	}
	return nil
}

func (c *comparison) take(records []byte) error {
	for len(records) > 0 {
		kind, body, rest := nextRecord(records)
		switch records = rest; {
		case kind.ends() && c.want.ending == endShown:
			hashRecord(c.hash, kind, body)
		case !kind.ends() && c.records < c.want.extent:
			hashRecord(c.hash, kind, body)
			c.records++
		}
	}
	return nil
}
