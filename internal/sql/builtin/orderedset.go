package builtin

import (
	"math"
	"slices"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

// An aggregate with WITHIN GROUP is given the ordered value, and then its direct argument, with the rows in order.

// IsOrderedSet reports whether a name is that of an aggregate that needs WITHIN GROUP.
func IsOrderedSet(name string) bool {
	return name == "percentile_cont" || name == "percentile_disc" || name == "mode"
}

func init() {
	fractions, _ := types.ArrayOf(types.Float8)
	functions.add("percentile_cont", types.Float8, percentiles(interpolate), types.Float8, types.Float8)
	functions.add("percentile_cont", fractions, percentiles(interpolate), types.Float8, fractions)
	functions.addAbsent("percentile_cont", types.Interval, types.Float8)
	functions.add("percentile_disc", anyElement, percentiles(pick), anyElement, types.Float8)
	functions.add("percentile_disc", anyArray, percentiles(pick), anyElement, fractions)
	functions.add("mode", anyElement, collecting(commonest), anyElement)
}

func percentiles(at func(sorted []value, fraction float64) value) func() Accumulator {
	return collecting(func(_ Env, pairs []value) (value, error) {
		var sorted []value
		for pair := range slices.Chunk(pairs, 2) {
			sorted = append(sorted, pair[0])
		}
		one := func(fraction value) (value, error) {
			if f := fraction.Float(); !(f >= 0 && f <= 1) {
				return null, pgerr.New(codeOutOfRange, "percentile value %g is not between 0 and 1", f)
			}
			return at(sorted, fraction.Float()), nil
		}
		if pairs[1].Kind() == types.KindArray {
			return types.MapArray(pairs[1], one)
		}
		return one(pairs[1])
	})
}

func interpolate(sorted []value, fraction float64) value {
	place := fraction * float64(len(sorted)-1)
	below, above := sorted[int(place)], sorted[int(math.Ceil(place))]
	if place == math.Floor(place) {
		return below
	}
	return types.NewFloat(below.Float() + (place-math.Floor(place))*(above.Float()-below.Float()))
}

func pick(sorted []value, fraction float64) value {
	return sorted[max(0, int(math.Ceil(fraction*float64(len(sorted))))-1)]
}

func commonest(_ Env, sorted []value) (best value, _ error) {
	for start, end, longest := 0, 0, 0; start < len(sorted); start = end {
		for end < len(sorted) && types.Compare(sorted[start], sorted[end]) == 0 {
			end++
		}
		if end-start > longest {
			best, longest = sorted[start], end-start
		}
	}
	return best, nil
}
