package session

import (
	"encoding/binary"
	"strings"
	"sync"
	"unicode/utf8"

	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// Simple queries that differ only in their literals share templates, so they are parsed and planned
// once, here and beside an adjudicator. The text as it was written remains the authority: a statement
// goes back to it if its template does not compile, or needs the values, or if a value is refused.

const (
	// templateMark begins the text in a template's key. No client's text can hold it.
	templateMark = "\x00"
	maxLifted    = 1 << 20
	// liftFactor is about how much larger than its text a query is while it is being lifted.
	liftFactor = 4
)

var (
	literalTypes = [...]types.Type{parse.Quoted: types.Unknown, parse.Int4: types.Int4, parse.Int8: types.Int8, parse.Numeric: types.Numeric}
	lifters      = sync.Pool{New: func() any { return new(parse.Lifter) }}
)

// piece is one statement of a simple query.
type piece struct {
	statement *statement
	// offset is how many characters of the query come before the statement's Source.
	offset int32
	// written and args are set if statement is a template.
	written string
	args    arguments
	// commented is as for a portal.
	commented string
}

// split returns the statements of a simple query.
func (s *Session) split(text []byte) ([]piece, error) {
	if size := liftFactor * len(text); len(text) <= maxLifted {
		if len(text) > maxCachedText {
			lifting := s.engine.Buffer()
			if err := lifting.Set(s.User(), size); err != nil {
				return nil, err
			}
			defer lifting.Close()
		}
		if pieces := s.lift(string(text)); pieces != nil {
			return pieces, nil
		}
	}
	s.scratch = appendKey(s.scratch[:0], nil, text)
	list, err := s.parse(s.scratch)
	pieces := make([]piece, len(list))
	for i, st := range list {
		pieces[i].statement = st
	}
	return pieces, err
}

// lift returns nil if the query must be parsed whole.
func (s *Session) lift(query string) (pieces []piece) {
	l := lifters.Get().(*parse.Lifter)
	defer lifters.Put(l)
	defer l.Reset("")
	counted, offset, memory, begin := 0, 0, 0, 0
	for l.Reset(query); l.Next(); {
		counted, offset = l.Start, offset+utf8.RuneCountInString(query[counted:l.Start])
		p := piece{statement: s.template(l), offset: int32(offset)}
		end := l.Start + len(l.Statement)
		if strings.TrimSpace(query[begin:l.Start]) != "" {
			p.commented = strings.TrimSpace(query[begin:end])
		}
		if begin = end + len(";"); p.statement != nil {
			p.written, p.args = l.Statement, literalArguments(l)
		} else {
			var err error
			if p.statement, err = s.parseWritten(l.Statement); err != nil {
				return nil
			}
		}
		// Each piece may have a tree out of all proportion, which the limits on the whole would not allow.
		if memory += p.statement.unshared(); memory > parse.MemoryLimit(len(query)) {
			return nil
		}
		pieces = append(pieces, p)
	}
	if l.Refused() {
		return nil
	}
	return pieces
}

// template returns nil if the Lifter's statement has none that is of use.
func (s *Session) template(l *parse.Lifter) *statement {
	key := binary.AppendUvarint(s.scratch[:0], uint64(len(l.Literals)))
	for _, literal := range l.Literals {
		key = binary.AppendUvarint(key, uint64(literalTypes[literal.Kind].OID))
	}
	if s.scratch = append(append(key, templateMark...), l.Template...); len(l.Literals) == 0 || len(s.scratch) > maxCachedText {
		return nil
	}
	if st, err := single(s.parse(s.scratch)); err == nil && st.fixed == nil && !st.mayBeLocal {
		return st
	}
	return nil
}

func (s *Session) parseWritten(text string) (*statement, error) {
	s.scratch = appendKey(s.scratch[:0], nil, text)
	return single(s.parse(s.scratch))
}

func literalArguments(l *parse.Lifter) arguments {
	size := 1
	for _, literal := range l.Literals {
		size += 2 + len(literal.Value)
	}
	args := make(arguments, 1, size) // no formats
	for _, literal := range l.Literals {
		args = append(binary.AppendUvarint(args, uint64(len(literal.Value)+1)<<1), literal.Value...)
	}
	return args
}

// plan returns the plan of an op of the session's own program, as planner makes it.
func (s *Session) plan(o *op, planner func(*engine.Query) (*engine.Plan, error)) (*engine.Plan, error) {
	plan, err := planner(o.statement.query)
	if o.statement.Lifted && (err != nil || plan.NeedsValues) {
		return s.unlift(o, planner)
	}
	return plan, err
}

// guessIn returns a planner for a guess, which gives up if the request is cancelled.
func (s *Session) guessIn(schema *engine.Schema) func(*engine.Query) (*engine.Plan, error) {
	return func(q *engine.Query) (*engine.Plan, error) { return schema.PlanUntil(s.ctx, q) }
}

// unlift puts a statement as it was written in the place of its template, in both of its ops.
func (s *Session) unlift(o *op, planner func(*engine.Query) (*engine.Plan, error)) (*engine.Plan, error) {
	p := o.lifted.prepared
	st, err := s.parseWritten(o.lifted.written)
	if err != nil {
		return nil, err
	}
	p.statement, s.program.unlifted = st, true
	// Those that freeze other portals may lie between the two.
	for i, found := p.describedBy-1, 0; found < 2 && i < len(s.program.ops); i++ {
		if o := &s.program.ops[i]; o.answers() {
			o.statement, o.args, o.lifted = st, nil, nil
			found++
		}
	}
	return planner(st.query)
}

// plan returns the plan of the running op. A literal that is refused counts as a failure to compile.
func (r *runner) plan() (*engine.Plan, error) {
	o := r.op
	if o.kind != opDescribe && o.prepared != nil && o.prepared.labels != nil {
		r.followLabels(o)
	}
	switch {
	case o.statement.local != nil:
		return o.statement.local, nil
	case !o.statement.Lifted:
		return r.x.Plan(o.statement.query)
	case r.session == nil, r.program.replays:
		// The literals come with the op that executes the statement.
		plan, err := r.x.Plan(o.statement.query)
		if err != nil && r.fromTx(err) {
			return nil, err
		}
		if err != nil || plan.NeedsValues {
			return nil, r.sendBack()
		}
		return plan, nil
	}
	plan, err := r.session.plan(o, r.x.Plan)
	if err == nil && o.statement.Lifted && o.kind == opDescribe && r.bind(plan) != nil {
		return r.session.unlift(o, r.x.Plan)
	}
	return plan, err
}
