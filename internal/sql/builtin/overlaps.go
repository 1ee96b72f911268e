package builtin

import (
	"cmp"

	"tidewater/internal/sql/types"
)

// (a, b) OVERLAPS (c, d) is overlaps(a, b, c, d). The second value of a pair is its other end, or its length.
func init() {
	for _, t := range []typ{types.Time, types.Timestamp, types.Timestamptz} {
		ends := map[typ]binaryCode{types.Interval: laterOnTheClock}
		if t != types.Time {
			ends[types.Interval] = addInterval(t, 1)
		}
		for _, first := range []typ{t, types.Interval} {
			for _, second := range []typ{t, types.Interval} {
				o := functions.add("overlaps", types.Bool, periodsOverlap(ends[first], ends[second]), t, first, t, second).lax()
				if t == types.Timestamptz && (first != t || second != t) {
					o.stable()
				}
			}
		}
	}
}

// period includes its start and not its end, unless those are equal. If only one end is known, that counts as the start.
type period struct{ start, end value }

func periodOf(env Env, a, b value, end binaryCode) (_ period, err error) {
	switch {
	case b.IsNull():
		return period{a, null}, nil
	case a.IsNull() && end != nil:
		return period{null, null}, nil
	case end != nil:
		if b, err = end(env, a, b); err != nil {
			return period{}, err
		}
	}
	if a.IsNull() || types.Compare(a, b) > 0 {
		a, b = b, a
	}
	return period{a, b}, nil
}

// periodsOverlap is given the code that adds each period's length to its start, or nil if it has two ends.
func periodsOverlap(firstEnd, secondEnd binaryCode) naryCode {
	return func(env Env, args []value) (value, error) {
		earlier, err := periodOf(env, args[0], args[1], firstEnd)
		later, laterErr := periodOf(env, args[2], args[3], secondEnd)
		if err = cmp.Or(err, laterErr); err != nil || earlier.start.IsNull() || later.start.IsNull() {
			return null, err
		}
		order := types.Compare(earlier.start, later.start)
		if order > 0 {
			earlier, later = later, earlier
		}
		if !earlier.end.IsNull() && order != 0 && types.Compare(later.start, earlier.end) < 0 {
			return types.NewBool(true), nil
		}
		if earlier.end.IsNull() || later.end.IsNull() {
			return null, nil
		}
		return types.NewBool(order == 0), nil
	}
}
