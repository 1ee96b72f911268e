package session

import (
	"bytes"
	"crypto/sha256"
	"hash"

	"tidewater/internal/txn"
)

// replay lets a simple query with a COPY FROM in it outlive a conflict.
//
// The protocol has the client told the results so far before it is asked for COPY's data, so such a
// transaction is opened like an interactive one. But it came in one message. If its commit conflicts
// it is therefore run again, and commits provided that all which the client has been told still holds.
type replay struct {
	ops []op
	// shown is a hash of the records that the ops have made.
	shown hash.Hash
}

// record adds ops that have been run, and whose replies have been sent.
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

// commitByReplay returns conflict if the transaction can no longer give the answers that it gave.
func (s *Session) commitByReplay(conflict error) error {
	shown := s.replay.shown.Sum(nil)
	s.program.ops, s.program.commit = s.replay.ops, true
	defer s.forgetPending()
	holds := func(answer []byte) bool {
		sum := sha256.Sum256(answer)
		return bytes.Equal(sum[:], shown)
	}
	answer, err := s.txn.Run(s.ctx, s.options(false), nil, func(tx txn.Tx) ([]byte, bool, error) {
		answer, commit, err := s.attempt(tx)
		return answer, commit && holds(answer), err
	})
	s.attempts, s.answer, s.last = 0, nil, s.txn.Last()
	if s.last.Attempts++; err != nil || holds(answer) {
		return err
	}
	for len(answer) > 0 {
		kind, body, rest := nextRecord(answer)
		if answer = rest; kind == recordError {
			_, failure := decodeReport(body)
			return failure
		}
	}
	return conflict
}

func (s *Session) recordSavepointOp(kind opKind, index int) {
	if s.replay != nil {
		o := s.newOp(kind, nil)
		o.index = index
		s.replay.record([]op{o})
	}
}
