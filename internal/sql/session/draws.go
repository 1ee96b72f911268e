package session

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/sequence"
	"tidewater/internal/txn"
)

// draws is the values that a transaction has drawn from sequences. Every attempt gets the same ones
// again, in the same order. So it writes the same keys, and a rerun beside an adjudicator, which cannot
// wait for a block, finds its values in the program.
type draws struct {
	runs []valueRun
	// open is an index below which the present attempt has used up every run.
	open int
	// latest has what the present attempt drew last from each sequence, or set it to, with the very last at the end.
	latest []exec.Drawn
	// last is the sequence of the present attempt's last nextval, or 0. As in PostgreSQL, setval does not choose that of lastval.
	last catalog.SequenceID
	// discarded says that the present attempt has passed a DISCARD SEQUENCES, which hides what earlier transactions drew.
	discarded bool
}

// valueRun is count values of a series, from first on, of which the present attempt has used some.
type valueRun struct {
	series                   sequence.Series
	first, step, count, used int64
}

const (
	// maxRuns bounds the memory of a transaction's draws. Beyond it each attempt draws values of its own.
	maxRuns = 1 << 14
	// maxCurrvals bounds the sequences for which a connection remembers currval.
	maxCurrvals = 1 << 16
)

// rewind begins another attempt.
func (d *draws) rewind() {
	for i := range d.runs {
		d.runs[i].used = 0
	}
	d.open, d.latest, d.last, d.discarded = 0, d.latest[:0], 0, false
}

func (d *draws) discard() { d.latest, d.last, d.discarded = d.latest[:0], 0, true }

// mark returns a function that takes the present attempt back to where it is now.
func (d *draws) mark() (back func()) {
	runs, latest, last, discarded := slices.Clone(d.runs), slices.Clone(d.latest), d.last, d.discarded
	return func() {
		d.rewind()
		for i := range runs {
			d.runs[i].used = runs[i].used
		}
		d.latest, d.last, d.discarded = append(d.latest, latest...), last, discarded
	}
}

// again returns the next value that an earlier attempt drew, if there is one. It uses up those that the range no longer has,
// since add would count a new value of their run as one that is still to come.
func (d *draws) again(source sequence.Source) (v int64, ok bool) {
	for d.open < len(d.runs) && d.runs[d.open].used == d.runs[d.open].count {
		d.open++
	}
	for i := d.open; i < len(d.runs); i++ {
		r := &d.runs[i]
		for r.used < r.count && r.series == source.Series && r.step == source.Increment {
			v = r.first + r.used*r.step
			if r.used++; source.Contains(v) {
				return v, true
			}
		}
	}
	return 0, false
}

// add notes a value that has just been drawn.
func (d *draws) add(source sequence.Source, v int64) {
	const nearby = 8 // A row seldom draws from more sequences.
	for i := len(d.runs) - 1; i >= max(0, len(d.runs)-nearby); i-- {
		r := &d.runs[i]
		if r.series != source.Series {
			continue
		}
		if r.step == source.Increment && r.first+r.count*r.step == v {
			r.count++
			r.used++
			return
		}
		break
	}
	if len(d.runs) < maxRuns {
		d.runs = append(d.runs, valueRun{series: source.Series, first: v, step: source.Increment, count: 1, used: 1})
	}
}

func (d *draws) note(drawn exec.Drawn) {
	d.latest = append(slices.DeleteFunc(d.latest, func(old exec.Drawn) bool { return old.Sequence == drawn.Sequence }), drawn)
}

func (r *valueRun) Fields(c *wire.Codec) {
	r.series.Fields(c)
	wire.Int(c, &r.first)
	wire.Int(c, &r.step)
	wire.Int(c, &r.count)
	wire.Int(c, &r.used)
}

// appendLatest tells the gateway what currval is to give, since a rerun may use fewer values than it has.
func (d *draws) appendLatest(answer []byte) []byte {
	answer, start := openRecord(answer, recordDrawn)
	for _, drawn := range d.latest {
		answer = binary.AppendUvarint(binary.AppendUvarint(answer, uint64(drawn.Sequence)), uint64(drawn.Value))
	}
	return closeSized(answer, start, 0)
}

// readLatest takes the draws of a rerun, which has called no setval.
func (d *draws) readLatest(body []byte) {
	d.latest, d.last = d.latest[:0], 0
	for r := (reader{data: body}); len(r.data) > 0; {
		d.last = catalog.SequenceID(r.uvarint())
		d.latest = append(d.latest, exec.Drawn{Sequence: d.last, Value: int64(r.uvarint())})
	}
}

// keepDraws ends a transaction's draws. As in PostgreSQL, currval remembers them however it ended.
func (s *Session) keepDraws() {
	d := &s.draws
	if d.discarded {
		s.currvals, s.lastDrawn, d.discarded = nil, 0, false
	}
	if len(d.runs)+len(d.latest) == 0 {
		return
	}
	if s.currvals == nil || len(s.currvals) > maxCurrvals {
		s.currvals = map[catalog.SequenceID]int64{}
	}
	for _, drawn := range d.latest {
		s.currvals[drawn.Sequence] = drawn.Value
	}
	s.lastDrawn = cmp.Or(d.last, s.lastDrawn)
	*d = draws{runs: emptied(d.runs), latest: emptied(d.latest)}
	s.preamble = reuse(s.preamble)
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

// drawMore follows a rerun that wanted a value which the gateway's own attempt had not. It doubles what
// the program has of that series.
func (s *Session) drawMore(wanted []byte) error {
	var source sequence.Source
	if err := wire.Decode(wanted, &source); err != nil {
		return err
	}
	more := int64(1)
	for _, r := range s.draws.runs {
		if r.series == source.Series {
			more += r.count
		}
	}
	for range more {
		v, err := s.engine.sequences.Next(s.ctx, s.db, source)
		if err != nil {
			return err
		}
		s.draws.add(source, v)
	}
	if st := s.program.firstExecuted(); st != nil {
		st.noteShortage(shortage{source, min(2*more-1, maxSpares), s.engine.env.Now().Add(shortageMemory)})
	}
	return nil
}

// shortage says that a rerun of a program has lacked values. For a while, programs that begin with the same
// statement draw so many beforehand. Those that no attempt uses are a gap, which is cheaper than a round trip.
type shortage struct {
	source sequence.Source
	count  int64
	until  time.Time
}

const shortageMemory, maxSpares, maxShortagesKept = time.Minute, 16, 4

func (p *program) firstExecuted() *statement {
	for i := range p.ops {
		if p.ops[i].kind == opExecute {
			return p.ops[i].statement
		}
	}
	return nil
}

func (st *statement) noteShortage(latest shortage) {
	list := []shortage{latest}
	if old := st.shortages.Load(); old != nil {
		for _, earlier := range *old {
			if earlier.source.Series != latest.source.Series && len(list) < maxShortagesKept {
				list = append(list, earlier)
			}
		}
	}
	st.shortages.Store(&list)
}

// drawSpares comes before a one-message transaction's first attempt.
func (s *Session) drawSpares() {
	st := s.program.firstExecuted()
	if st == nil || st.shortages.Load() == nil || len(s.draws.runs) > 0 {
		return
	}
	for _, short := range *st.shortages.Load() {
		for i := int64(0); i < short.count && s.engine.env.Now().Before(short.until); i++ {
			if v, ok := s.engine.sequences.Spare(s.db, short.source); ok {
				s.draws.add(short.source, v)
			}
		}
	}
}

// AnswerRecalls returns the node's values of any sequence that is exhausted elsewhere, until ctx ends.
func (e *Engine) AnswerRecalls(ctx context.Context, db txn.Database) {
	e.sequences.AnswerRecalls(ctx, db)
}

func (r *runner) draws() *draws {
	if r.session != nil {
		return &r.session.draws
	}
	return &r.program.draws
}

// Nextval implements engine.Env.
func (r *runner) Nextval(id catalog.SequenceID, source sequence.Source) (v int64, err error) {
	if r.op.readOnly && !r.mayWriteTemporary() {
		return 0, exec.ErrReadOnly("nextval()")
	}
	d := r.draws()
	v, ok := d.again(source)
	switch {
	case ok:
	case r.session == nil:
		r.lacks = source
		return 0, r.stray()
	default:
		v, err = r.session.engine.sequences.Next(r.session.ctx, r.session.db, source)
		if errors.Is(err, sequence.ErrExhausted) {
			return 0, err
		} else if err != nil {
			r.x.Abort(err)
			return 0, err
		}
		d.add(source, v)
	}
	d.note(exec.Drawn{Sequence: id, Value: v})
	d.last = id
	return v, nil
}

// SetCurrval implements engine.Env.
func (r *runner) SetCurrval(drawn exec.Drawn) {
	r.strayed = r.strayed || r.session == nil
	r.draws().note(drawn)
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
		r.strayed = true
		return exec.Drawn{}, false
	}
	if r.session.draws.discarded {
		return exec.Drawn{}, false
	}
	v, ok := r.session.currvals[id]
	return exec.Drawn{Sequence: id, Value: v}, ok
}

// Reached implements engine.Env.
func (r *runner) Reached(source sequence.Source) (at sequence.Progress, err error) {
	s := r.session
	if s == nil {
		return at, r.stray()
	}
	if tx, ok := r.tx.(txn.Stale); ok && tx.MayBeStale() {
		at, err = source.Claimed(r.tx)
	} else {
		at, r.freshSince, err = sequence.ClaimedNow(s.ctx, s.db, source, r.freshSince)
	}
	if err != nil {
		r.x.Abort(err)
		return at, err
	}
	return s.engine.sequences.Reached(source, at), nil
}
