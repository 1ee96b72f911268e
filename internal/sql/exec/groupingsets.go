package exec

import "tidewater/internal/sql/types"

// GroupingSets repeats each row for each set, with NULL for the keys that the set lacks. One Group then does for all the
// sets, with their Number as one more key. So the input is read once, and summaries and spills work as they otherwise do.
type GroupingSets struct {
	// From has the slots of a row's keys, and Keys those of their copies. Number is the slot of the set's.
	From, Keys []int
	Number     int
	// Sets has, for each, the positions of its keys.
	Sets [][]int
}

func (g *GroupingSets) enter(f *Frame, number int) {
	f.Spend(aggregateWork + 4*len(g.Keys))
	for _, slot := range g.Keys {
		f.Slots[slot] = types.Null
	}
	for _, key := range g.Sets[number] {
		f.Slots[g.Keys[key]] = f.Slots[g.From[key]]
	}
	f.Slots[g.Number] = types.NewInt(int64(number))
}

// Repeat gives each row of input once for each set.
func (g *GroupingSets) Repeat(input Source) Source {
	return func(next Step) Step {
		return input(func(f *Frame) bool {
			for number := range g.Sets {
				if g.enter(f, number); !next(f) {
					return false
				}
			}
			return true
		})
	}
}

// openTotals follows an input of no rows, of which each set without keys still has a group.
func (g *Group) openTotals(f *Frame, s *groups) {
	for number, keys := range g.Sets.Sets {
		if len(keys) == 0 {
			g.Sets.enter(f, number)
			g.open(f, s)
		}
	}
}
