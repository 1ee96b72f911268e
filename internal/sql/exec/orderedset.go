package exec

import (
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// orderedSet keeps the inputs of an aggregate with WITHIN GROUP until its group is complete.
type orderedSet struct {
	builtin.OrderedSet
	rows  *sorter
	count int
}

func (o *orderedSet) add(f *Frame) {
	o.rows.add(f)
	o.count++
}

// feed gives the inputs to the aggregate. The group's slots must have been restored, for the direct arguments.
func (o *orderedSet) feed(f *Frame, direct []Expr) {
	values := make([]types.Value, len(direct))
	for i, e := range direct {
		values[i] = e(f)
		f.Spend(values[i].Size())
	}
	fail.If(o.Begin(values, o.count))
	o.rows.each(f, func(row []types.Value) bool {
		f.Tick()
		fail.If(o.Add(f.Builtin, row))
		return true
	})
	o.close(f)
}

func (o *orderedSet) close(f *Frame) {
	if o.rows != nil {
		o.rows.close(f)
		o.rows = nil
	}
}

// Hypothetical returns rank, dense_rank, percent_rank or cume_dist as an aggregate, which tells how one more row would stand in an order.
func Hypothetical(name string, order []SortKey) func() builtin.Accumulator {
	return func() builtin.Accumulator { return &hypothetical{name: name, order: order} }
}

type hypothetical struct {
	name          string
	order         []SortKey
	row, previous []types.Value
	// Of all the rows, so many come before that one, in so many groups of peers, and so many are its own peers.
	rows, before, groupsBefore, peers int
}

func (h *hypothetical) Begin(direct []types.Value, rows int) error {
	h.row, h.rows = direct, rows
	return nil
}

func (h *hypothetical) Add(_ builtin.Env, row []types.Value) error {
	if order := compareRows(row, h.row, h.order); order == 0 {
		h.peers++
	} else if order < 0 {
		if h.before++; h.previous == nil || compareRows(row, h.previous, h.order) != 0 {
			h.groupsBefore, h.previous = h.groupsBefore+1, append(h.previous[:0], row...)
		}
	}
	return nil
}

func (h *hypothetical) Result() (types.Value, error) {
	switch h.name {
	case "rank":
		return types.NewInt(int64(h.before + 1)), nil
	case "dense_rank":
		return types.NewInt(int64(h.groupsBefore + 1)), nil
	case "percent_rank":
		return types.NewFloat(float64(h.before) / float64(max(h.rows, 1))), nil
	}
	return types.NewFloat(float64(h.before+h.peers+1) / float64(h.rows+1)), nil
}
