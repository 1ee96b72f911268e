package session

import (
	"cmp"
	"encoding/binary"
	"slices"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
)

// currvals is what an attempt has done to the answers of currval and lastval.
type currvals struct {
	// latest has what it drew last from each sequence, or set it to, with the very last at the end.
	latest []exec.Drawn
	// last is the sequence of its last nextval, or 0. As in PostgreSQL, setval does not choose that of lastval.
	last catalog.SequenceID
	// discarded says that it has passed a DISCARD SEQUENCES, which hides what earlier transactions drew.
	discarded bool
}

// maxCurrvals bounds the sequences for which a connection remembers currval.
const maxCurrvals = 1 << 16

func (d *currvals) discard() { d.latest, d.last, d.discarded = d.latest[:0], 0, true }

func (d *currvals) note(drawn exec.Drawn) {
	d.latest = append(slices.DeleteFunc(d.latest, func(old exec.Drawn) bool { return old.Sequence == drawn.Sequence }), drawn)
}

// appendLatest tells the gateway what currval is to give, since a rerun draws values of its own.
func (d *currvals) appendLatest(answer []byte) []byte {
	answer, start := openRecord(answer, recordDrawn)
	for _, drawn := range d.latest {
		answer = binary.AppendUvarint(binary.AppendUvarint(answer, uint64(drawn.Sequence)), uint64(drawn.Value))
	}
	return closeSized(answer, start, 0)
}

// readLatest takes the draws of a rerun, which has called no setval.
func (d *currvals) readLatest(body []byte) {
	d.latest, d.last = d.latest[:0], 0
	for r := (reader{data: body}); len(r.data) > 0; {
		d.last = catalog.SequenceID(r.uvarint())
		d.latest = append(d.latest, exec.Drawn{Sequence: d.last, Value: int64(r.uvarint())})
	}
}

// keepCurrvals follows a transaction. As in PostgreSQL, currval remembers its draws however it ended.
func (s *Session) keepCurrvals() {
	d := &s.draws.currvals
	if d.discarded {
		s.currvals, s.lastDrawn = nil, 0
	}
	if len(d.latest) == 0 {
		return
	}
	if s.currvals == nil || len(s.currvals) > maxCurrvals {
		s.currvals = map[catalog.SequenceID]int64{}
	}
	for _, drawn := range d.latest {
		s.currvals[drawn.Sequence] = drawn.Value
	}
	s.lastDrawn = cmp.Or(d.last, s.lastDrawn)
}

// discardSequences takes its place among the transaction's statements, which may be yet to run, or be run again.
func (s *Session) discardSequences() {
	switch {
	case s.executes > 0:
		s.postponeSilentOp(opDiscardSequences, 0)
	case s.open != nil:
		s.draws.discard()
		s.transcribeSilentOp(opDiscardSequences, 0)
	default:
		s.draws.latest, s.draws.last, s.currvals, s.lastDrawn = nil, 0, nil, 0
	}
}

// Currval implements engine.Env.
func (r *runner) Currval(id catalog.SequenceID) (exec.Drawn, bool) {
	id = cmp.Or(id, r.draws().last)
	if id == 0 && r.session != nil && !r.session.draws.discarded {
		id = r.session.lastDrawn
	}
	for _, drawn := range slices.Backward(r.draws().latest) {
		if drawn.Sequence == id {
			return drawn, true
		}
	}
	if r.session == nil {
		r.needsGateway = true
		return exec.Drawn{}, false
	}
	if r.session.draws.discarded {
		return exec.Drawn{}, false
	}
	v, ok := r.session.currvals[id]
	return exec.Drawn{Sequence: id, Value: v}, ok
}
