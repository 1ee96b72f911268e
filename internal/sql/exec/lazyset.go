package exec

import "tidewater/internal/sql/types"

// In a select list, PostgreSQL runs the last query of a set-returning SQL function only as far as its caller has asked. Here the
// callee hands each row to its caller, whose work on the row is then done above the callee's frame.

// Taker is what a caller does with a row of its callee. It reports whether more are wanted.
type Taker func(row []types.Value) bool

// Lazily runs a call whose rows are taken as they are made. It then gives back what the callee has left charged. A Mark would not
// do for that: the caller charges too meanwhile, and may be suspended, to go on at another depth.
func (r *Run) Lazily(call func(Taker), take Taker) (more bool) {
	more = true
	callees := -r.memory.charged
	call(func(row []types.Value) bool {
		callees += r.memory.charged
		more = take(row)
		callees -= r.memory.charged
		return more
	})
	r.memory.charged = -callees
	return more
}

// Outside has a frame's rows taken outside of something that its function has entered. leave returns the way back.
func (f *Frame) Outside(leave func() (enter func())) {
	take := f.Take
	f.Take = func(row []types.Value) bool {
		defer leave()()
		return take(row)
	}
}

// ZipLazily runs some sets side by side, each of which has its values in one of slots, and pads the shorter with NULL.
func ZipLazily(layout *Layout, sets []Source, slots []int) Source {
	var all []*Shared
	for i, set := range sets {
		all = append(all, NewShared(layout, set, slots[i:i+1]))
	}
	return func(next Step) Step {
		return func(f *Frame) bool {
			for _, set := range all {
				defer set.Forget(f)
			}
			for row := 0; ; row++ {
				found := false
				for i, set := range all {
					if set.loadOnDemand(f, slots[i], row) {
						found = true
					} else {
						f.Slots[slots[i]] = types.Null
					}
				}
				if !found || !next(f) {
					return !found
				}
			}
		}
	}
}
