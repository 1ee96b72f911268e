package exec

import (
	"slices"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// Window computes the window functions that share a partitioning and an order.
type Window struct {
	// Carry has the slots that are kept of each row. The keys, and the calls' Inputs, are positions in it.
	Carry            []int
	Partition, Order []SortKey
	Calls            []*WindowCall
}

// WindowCall is one call of a window function, or of an aggregate with OVER.
type WindowCall struct {
	Name string
	// Aggregate is set for an aggregate, whose FILTER follows its arguments in Inputs.
	Aggregate *builtin.Func
	Inputs    []int
	Frame     WindowFrame
	// Result is the slot of the result.
	Result int
}

// partition is a run of sorted rows, and a place in it.
type partition struct {
	rows  *buffer
	order []int32
	// by is the order of the window, and bytes what its calls keep.
	by    []SortKey
	bytes int
	// The current row's peers are those from firstPeer up to pastPeers, and peerGroups counts them and those before.
	current, firstPeer, pastPeers, peerGroups int
}

func (p *partition) row(i int) []types.Value { return p.rows.row(int(p.order[i])) }

// run returns where the rows that agree with row i end.
func (p *partition) run(i int, by []SortKey) int {
	end := i + 1
	for end < len(p.order) && compareRows(p.row(i), p.row(end), by) == 0 {
		end++
	}
	return end
}

// Apply gives the rows of input in the window's order, each with the calls' results.
func (w *Window) Apply(layout *Layout, input Source) Source {
	state, by := layout.NewState(), slices.Concat(w.Partition, w.Order)
	return func(next Step) Step {
		fill := input(func(f *Frame) bool {
			f.State[state].(*sorter).add(f)
			return true
		})
		return func(f *Frame) bool {
			rows := newSorter(w.Carry, by)
			defer rows.close(f)
			f.State[state] = rows
			f.drain(layout, fill)
			f.State[state] = nil
			if rows.file != nil {
				return w.emitSpilled(f, rows, next)
			}
			b := &rows.buffer
			for rest := (partition{rows: b, order: b.sorted(f, by)}); len(rest.order) > 0; {
				n := rest.run(0, w.Partition)
				if !w.emit(f, &partition{rows: b, order: rest.order[:n]}, next) {
					return false
				}
				rest.order = rest.order[n:]
			}
			return true
		}
	}
}

func (w *Window) emit(f *Frame, p *partition, next Step) bool {
	states := make([]framing, len(w.Calls))
	p.by = w.Order
	defer func() { f.charge(-p.bytes) }()
	for ; p.current < len(p.order); p.current++ {
		f.Tick()
		if p.current == p.pastPeers {
			p.firstPeer, p.pastPeers, p.peerGroups = p.current, p.run(p.current, w.Order), p.peerGroups+1
		}
		p.rows.load(f, int(p.order[p.current]))
		for i, c := range w.Calls {
			f.Slots[c.Result] = c.value(f, p, &states[i])
		}
		if !next(f) {
			return false
		}
	}
	return true
}

func (c *WindowCall) value(f *Frame, p *partition, state *framing) types.Value {
	switch {
	case c.Aggregate != nil:
		return c.aggregate(f, p, state, c.Frame.rows(f, p, state))
	case c.Name == "row_number":
		return types.NewInt(int64(p.current + 1))
	case c.Name == "rank":
		return types.NewInt(int64(p.firstPeer + 1))
	case c.Name == "dense_rank":
		return types.NewInt(int64(p.peerGroups))
	case c.Name == "lag" || c.Name == "lead":
		return c.neighbour(p)
	case c.Name == "percent_rank":
		return types.NewFloat(float64(p.firstPeer) / float64(max(len(p.order)-1, 1)))
	case c.Name == "cume_dist":
		return types.NewFloat(float64(p.pastPeers) / float64(len(p.order)))
	case c.Name == "ntile":
		return p.tile(p.row(0)[c.Inputs[0]])
	}
	return c.nth(p, c.Frame.rows(f, p, state))
}

// nth is nth_value, first_value or last_value.
func (c *WindowCall) nth(p *partition, frame frameRows) types.Value {
	n := p.row(p.current)[c.Inputs[1]]
	switch {
	case n.IsNull():
		return types.Null
	case n.Int() <= 0:
		fail.With("22016", "argument of nth_value must be greater than zero")
	case c.Name == "last_value":
		n = types.NewInt(int64(max(frame.count(), 1)))
	}
	skip := int(n.Int()) - 1
	for _, part := range frame {
		if skip < part.count() {
			return p.row(part.start + skip)[c.Inputs[0]]
		}
		skip -= part.count()
	}
	return types.Null
}

// tile is ntile. The first tiles have a row more, if the rows do not divide evenly.
func (p *partition) tile(tiles types.Value) types.Value {
	if tiles.IsNull() {
		return types.Null
	}
	if tiles.Int() <= 0 {
		fail.With("22014", "argument of ntile must be greater than zero")
	}
	size, larger := len(p.order)/int(tiles.Int()), len(p.order)%int(tiles.Int())
	if p.current < larger*(size+1) {
		return types.NewInt(int64(p.current/(size+1) + 1))
	}
	return types.NewInt(int64((p.current-larger)/size + 1))
}

// neighbour is lag or lead, whose inputs are a value, a distance and a default.
func (c *WindowCall) neighbour(p *partition) types.Value {
	row := p.row(p.current)
	if row[c.Inputs[1]].IsNull() {
		return types.Null
	}
	distance := int(row[c.Inputs[1]].Int())
	if c.Name == "lag" {
		distance = -distance
	}
	if i := p.current + distance; i >= 0 && i < len(p.order) {
		return p.row(i)[c.Inputs[0]]
	}
	return row[c.Inputs[2]]
}
