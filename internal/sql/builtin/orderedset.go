package builtin

import (
	"cmp"
	"math"
	"slices"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

// OrderedSet is the Accumulator of an aggregate with WITHIN GROUP. Its Func's Args are the direct arguments, and then the
// ordered ones. Add is given only the latter, in their order, so it need keep no rows.
type OrderedSet interface {
	Accumulator
	// Begin comes before the first Add.
	Begin(direct []types.Value, rows int) error
}

// orderedSets are apart from the functions, since they cannot be called as those are.
var orderedSets = catalog{}

// IsOrderedSet reports whether the name is that of an aggregate which needs WITHIN GROUP.
func IsOrderedSet(name string) bool { return len(orderedSets[name]) > 0 }

// WithinGroup is Function for a call with WITHIN GROUP.
func WithinGroup(name string, args []types.Type) (*Func, error) {
	if IsOrderedSet(name) {
		return orderedSets.resolve(name, args)
	}
	_, err := Function(name, args)
	return nil, cmp.Or[error](err, pgerr.New("42809", "%s is not an ordered-set aggregate, so it cannot have WITHIN GROUP", name))
}

// lacksWithinGroup returns the error for a plain call of such an aggregate.
func lacksWithinGroup(name string, args []typ) error {
	_, err := orderedSets.resolve(name, args)
	return cmp.Or[error](err, pgerr.New("42809", "WITHIN GROUP is required for ordered-set aggregate %s", name))
}

func init() {
	fractions, _ := types.ArrayOf(types.Float8)
	for t, between := range map[typ]interpolation{types.Float8: betweenFloats, types.Interval: betweenIntervals} {
		continuous := func() Accumulator { return &percentiles{between: between} }
		array, _ := types.ArrayOf(t)
		orderedSets.add("percentile_cont", t, continuous, types.Float8, t)
		orderedSets.add("percentile_cont", array, continuous, fractions, t)
	}
	discrete := func() Accumulator { return new(percentiles) }
	orderedSets.add("percentile_disc", anyElement, discrete, types.Float8, anyElement)
	orderedSets.add("percentile_disc", anyArray, discrete, fractions, anyElement)
	orderedSets.add("mode", anyElement, func() Accumulator { return new(mode) }, anyElement)
}

// interpolation returns the value at a share of the way from one to another.
type interpolation func(from, to value, share float64) (value, error)

func betweenFloats(from, to value, share float64) (value, error) {
	return types.NewFloat(from.Float() + float64(share*(to.Float()-from.Float()))), nil
}

func betweenIntervals(from, to value, share float64) (value, error) {
	way, err := subtractIntervals(nil, to, from)
	if err == nil {
		way, err = multiplyInterval(nil, way, types.NewFloat(share))
	}
	if err != nil {
		return null, err
	}
	return addIntervals(nil, way, from)
}

// percentiles is percentile_disc, or percentile_cont if between is set.
type percentiles struct {
	between interpolation
	// fractions is one, or an array.
	fractions   value
	rows, added int
	// places has those of the rows that it needs, in order, and picked the values at the first of them.
	places []int
	picked []value
}

// place counts from 0, and may lie between two rows.
func (p *percentiles) place(fraction value) float64 {
	if p.between == nil {
		return max(math.Ceil(fraction.Float()*float64(p.rows)), 1) - 1
	}
	return fraction.Float() * float64(p.rows-1)
}

func (p *percentiles) Begin(direct []value, rows int) error {
	if p.fractions, p.rows = direct[0], rows; p.fractions.Kind() == types.KindArray {
		if direct = p.fractions.Array(); rows == 0 {
			return nil // PostgreSQL does not look at them.
		}
	}
	for _, fraction := range direct {
		if f := fraction.Float(); !(f >= 0 && f <= 1) {
			return pgerr.New(codeOutOfRange, "percentile value %g is not between 0 and 1", f)
		}
		place := p.place(fraction)
		p.places = append(p.places, int(place), int(math.Ceil(place)))
	}
	slices.Sort(p.places)
	p.places = slices.Compact(p.places)
	return nil
}

func (p *percentiles) Add(_ Env, args []value) error {
	if next := len(p.picked); next < len(p.places) && p.places[next] == p.added {
		p.picked = append(p.picked, args[0])
	}
	p.added++
	return nil
}

func (p *percentiles) Result() (value, error) {
	switch {
	case p.rows == 0 || p.fractions.IsNull():
		return null, nil
	case p.fractions.Kind() == types.KindArray:
		return types.MapArray(p.fractions, p.at)
	}
	return p.at(p.fractions)
}

func (p *percentiles) at(fraction value) (value, error) {
	place, share := math.Modf(p.place(fraction))
	i, _ := slices.BinarySearch(p.places, int(place))
	if share == 0 {
		return p.picked[i], nil
	}
	return p.between(p.picked[i], p.picked[i+1], share)
}

// mode finds the first of the longest runs of equal values.
type mode struct {
	best, current   value
	longest, length int
}

func (m *mode) Begin([]value, int) error { return nil }
func (m *mode) Result() (value, error)   { return m.best, nil }

func (m *mode) Add(_ Env, args []value) error {
	if types.Compare(m.current, args[0]) != 0 {
		m.current, m.length = args[0], 0
	}
	if m.length++; m.length > m.longest {
		m.best, m.longest = m.current, m.length
	}
	return nil
}
