package plan

import (
	"slices"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/filter"
	"tidewater/internal/sql/types"
)

// sieve translates conditions into a filter on the rows or the index entries that a path scans.
type sieve struct {
	path     *path
	operands []*expr
	// tested are the slots that its terms look at, or more.
	tested slots
}

// sieveOf returns nil if a filter can say nothing of the conditions.
func (u *Unit) sieveOf(p *path, conditions []*expr) *exec.Sieve {
	s := &sieve{path: p}
	term := s.list(conditions, filter.All, true)
	if term == nil || !u.takes(exec.Sieves) {
		return nil
	}
	compiled := &exec.Sieve{Term: term, Operands: evalsOf(s.operands), Scratch: u.NewSlots(len(s.operands))}
	if p.index == nil {
		compiled.Columns = p.item.useOf(s.tested).Columns
	}
	return compiled
}

// term returns a test that passes every row for which e has the wanted value, or nil.
func (s *sieve) term(e *expr, wanted bool) *filter.Term {
	pick := func(yes, no filter.Op) filter.Op { return map[bool]filter.Op{true: yes, false: no}[wanted] }
	switch {
	case e.kind == column:
		return s.test(filter.Equal, e, constantExpr(types.NewBool(wanted), types.Bool))
	case e.kind == membership:
		return s.test(pick(filter.In, filter.NotIn), e.args[0], e.args[1])
	case e.kind == comparison:
		if t := s.test(ordersFor(e.op, wanted), e.args[0], e.args[1]); t != nil {
			return t
		}
		return s.test(ordersFor(mirrored[e.op], wanted), e.args[1], e.args[0])
	case e.kind != computed:
		return nil
	}
	switch e.op {
	case "not":
		return s.term(e.args[0], !wanted)
	case "and":
		return s.list(e.args, pick(filter.All, filter.Any), wanted)
	case "or":
		return s.list(e.args, pick(filter.Any, filter.All), wanted)
	case "is null":
		return s.test(pick(filter.IsNull, filter.NotNull), e.args[0], nil)
	case "is not null":
		return s.test(pick(filter.NotNull, filter.IsNull), e.args[0], nil)
	case "~~", "!~~":
		wanted = wanted == (e.op == "~~")
		if e.args[0].typ.Kind() == types.KindText {
			return s.test(pick(filter.Like, filter.NotLike), e.args[0], e.args[1])
		}
	}
	return nil
}

// ordersFor returns the orders of two values in which a comparison has the wanted result.
func ordersFor(comparison string, wanted bool) (op filter.Op) {
	for i, order := range []filter.Op{filter.Less, filter.Equal, filter.Greater} {
		if verdicts[comparison][i] == wanted {
			op |= order
		}
	}
	return op
}

// list joins terms by All, which can do without some, or by Any, which cannot.
func (s *sieve) list(conditions []*expr, op filter.Op, wanted bool) *filter.Term {
	var terms []*filter.Term
	before := len(s.operands)
	for _, c := range conditions {
		if t := s.term(c, wanted); t != nil {
			terms = append(terms, t)
		} else if op == filter.Any {
			s.operands = s.operands[:before]
			return nil
		}
	}
	switch len(terms) {
	case 0:
		return nil
	case 1:
		return terms[0]
	}
	return &filter.Term{Op: op, Terms: terms}
}

func (s *sieve) test(op filter.Op, subject, operand *expr) *filter.Term {
	place, ok := s.path.place(subject)
	s.tested = s.tested.union(subject.refs)
	switch {
	case !ok, subject.refs.meets(s.path.item.stale):
		return nil
	case operand == nil:
		return &filter.Term{Op: op, Column: place, Operand: -1}
	case operand.refs.meets(s.path.item.slots) || !operand.effectless():
		return nil
	}
	s.operands = append(s.operands, operand)
	return &filter.Term{Op: op, Column: place, Operand: len(s.operands) - 1}
}

// place finds a value in the rows or the index entries that the path scans.
func (p *path) place(e *expr) (types.Place, bool) {
	it := p.item
	if p.index != nil {
		var columns []types.Type
		var orders []types.Order
		for _, c := range p.columns {
			columns, orders = append(columns, c.value.typ), append(orders, c.Order)
			if !e.fixed() && c.value.same(e) {
				return types.PlaceInKey(columns, orders)
			}
		}
	}
	switch {
	case e.kind != column || !it.slots.has(e.slot):
		return types.Place{}, false
	case p.index != nil:
		return it.table.Codec.PlaceInEntry(e.slot - it.row)
	}
	return it.table.Codec.Place(e.slot - it.row)
}

// effectless reports whether e may be evaluated once more than it is written, unnoticed. A user's
// function may read tables or send notices, whatever it is marked.
func (e *expr) effectless() bool {
	return !e.volatile && e.kind != opaque && e.kind != invoked && !slices.ContainsFunc(e.args, func(arg *expr) bool { return !arg.effectless() })
}
