package session

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"hash"

	"tidewater/internal/pgerr"
	"tidewater/internal/txn"
)

// replay lets a simple query with a COPY FROM in it outlive a conflict.
//
// The protocol has the client told the results so far before it is asked for COPY's data, so such a
// transaction is opened like an interactive one. But it came in one message. So it may be
// run again, and commits provided that all which the client has been told still holds.
type replay struct {
	ops []op
	// shown is a hash of the records that the ops have made.
	shown hash.Hash
}

// record adds ops that have been run, and whose replies have been sent. An execution refers to its
// description by its place in the program, which is now that much further on.
func (p *replay) record(ops []op) {
	base := len(p.ops)
	for _, o := range ops {
		if o.kind == opExecute && o.index > 0 {
			o.index += base
		}
		if o.kind == opDescribe && o.lifted != nil {
			o.lifted.prepared.describedBy += base
		}
		p.ops = append(p.ops, o)
	}
}

// allows reports whether the program may commit with this answer.
func (p *program) allows(answer []byte) bool {
	if p.shown == nil {
		return true
	}
	sum := sha256.Sum256(answer)
	return bytes.Equal(sum[:], p.shown)
}

// commitByReplay ends the open transaction. It is 40001 only if that conflicts, and no other attempt
// can give the answers that it gave.
func (s *Session) commitByReplay() (err error) {
	s.program.ops, s.program.commit, s.program.shown = s.replay.ops, true, s.replay.shown.Sum(nil)
	s.program.drawSeed()
	defer func() {
		s.program.shown, s.replayFailed = nil, isConflict(err)
		s.forgetPending()
	}()
	// A small one goes first as a program, which need not wait for a turn on a hot row. The open
	// transaction is kept meanwhile, since answers such as the time never come twice.
	// But a retry may have been given its turn, and the program would wait for that to end.
	if encoded := s.program.encode(nil); encoded != nil && !s.replayFailed {
		aside := s.db.NewSession()
		defer aside.Close()
		switch decided, err := s.runReplay(aside, encoded); {
		case decided:
			s.open.Rollback()
			s.open = nil
			return err
		case err != errNeedsGateway:
			return s.commitAsRun()
		}
	}
	conflict := s.commitAsRun()
	if !isConflict(conflict) {
		return conflict
	}
	if decided, err := s.runReplay(s.txn, nil); decided {
		return err
	}
	return conflict
}

func isConflict(err error) bool {
	return err != nil && pgerr.From(err).Code == pgerr.SerializationFailure
}

var errNeedsGateway = errors.New("the program cannot be run again beside an adjudicator")

// runReplay reports false if nothing has been committed, because the answers have changed or else with
// errNeedsGateway.
func (s *Session) runReplay(in txn.Session, encoded []byte) (decided bool, err error) {
	answer, err := in.Run(s.ctx, s.options(false), encoded, s.attemptFunc)
	s.attempts, s.answer, s.last, s.summed = 0, nil, in.Last(), true
	s.last.Attempts++ // The open transaction was one too.
	if err != nil || s.program.allows(answer) {
		return true, err
	}
	for len(answer) > 0 {
		kind, body, rest := nextRecord(answer)
		answer = rest
		switch kind {
		case recordError:
			_, failure := decodeReport(body)
			return true, failure
		case recordNeedsGateway:
			return false, errNeedsGateway
		}
	}
	return false, nil
}

// recordSavepointOp records an op that was made directly on the open transaction, and so is in no program.
func (s *Session) recordSavepointOp(kind opKind, index int) {
	if s.replay != nil {
		o := s.newOp(kind, nil)
		o.index = index
		s.replay.record([]op{o})
	}
}
