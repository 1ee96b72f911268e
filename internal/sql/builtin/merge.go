package builtin

import "tidewater/internal/sql/types"

// Merger is an Accumulator that can take over the work of another of its kind.
type Merger interface {
	Accumulator
	Partial() Partial
	Merge(Partial) error
}

// Partial is the state of a Merger.
type Partial struct {
	Value types.Value
	Count int64
}

// Merges reports whether the aggregate's Accumulator is a Merger that gives the same result however the rows are divided,
// and that cannot fail on a million small values. A sum of floats depends on their order, and one of intervals can overflow.
func (f *Func) Merges() bool {
	switch f.Name {
	case "count", "bit_xor":
		return true
	case "sum", "avg":
		return f.Args[0].IsInteger() || f.Args[0] == types.Numeric
	}
	return f.IgnoresRepeats()
}

// IgnoresRepeats reports whether the aggregate gives the same result however often it is given each value.
func (f *Func) IgnoresRepeats() bool {
	switch f.Name {
	case "min", "max", "bool_and", "every", "bool_or", "bit_and", "bit_or":
		return true
	}
	return false
}

func (c *count) Partial() Partial      { return Partial{Count: int64(*c)} }
func (c *count) Merge(p Partial) error { *c += count(p.Count); return nil }

func (f *fold) Partial() Partial { return Partial{Value: f.state} }

func (f *fold) Merge(p Partial) error {
	if p.Value.IsNull() {
		return nil
	}
	return f.Add(nil, []value{p.Value})
}

// Partial gives an integer if that is enough.
func (s *wideSum) Partial() Partial {
	if s.any && s.earlier.Sign() == 0 {
		return Partial{Value: types.NewInt(s.recent)}
	}
	sum, _ := s.Result()
	return Partial{Value: sum}
}

func (s *wideSum) Merge(p Partial) error {
	switch p.Value.Kind() {
	case types.KindInt:
		return s.Add(nil, []value{p.Value})
	case types.KindNumeric:
		if sum := p.Value.Numeric(); sum.Negative {
			s.earlier.Sub(&s.earlier, &sum.Coeff)
		} else {
			s.earlier.Add(&s.earlier, &sum.Coeff)
		}
		s.any = true
	}
	return nil
}

func (a *average) Partial() Partial { return Partial{a.sum.(Merger).Partial().Value, a.n} }

func (a *average) Merge(p Partial) error {
	a.n += p.Count
	return a.sum.(Merger).Merge(p)
}
