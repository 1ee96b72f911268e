package exec

import (
	"testing"

	"tidewater/internal/base/governor"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
	"tidewater/internal/txn/spill"
)

const (
	testAllowance = 64 << 10
	testRows      = 50_000
)

// scratchOnly is a Tx for operators that read no table.
type scratchOnly struct{ txn.Tx }

type scratchInMemory struct{ txn.Resources }

func (scratchOnly) Step(int) error                       { return nil }
func (scratchOnly) Resources() txn.Resources             { return scratchInMemory{} }
func (scratchInMemory) WorkMemory() int                  { return testAllowance }
func (scratchInMemory) OpenScratch() (spill.File, error) { return spill.InMemory() }

// numbers gives each row its number in slot 1, and the last digit of that in slot 0. It fails if its reader keeps too much.
func numbers(t *testing.T) Source {
	return func(next Step) Step {
		return func(f *Frame) bool {
			for n := range int64(testRows) {
				f.Slots[0], f.Slots[1] = types.NewInt(n%10), types.NewInt(n)
				if next(f); f.memory.charged > 3*testAllowance { // Groups have an allowance, and so have the rows that they set aside.
					t.Fatalf("%d rows have taken %d bytes", n, f.memory.charged)
				}
			}
			return true
		}
	}
}

func runGivingAllBack(t *testing.T, layout *Layout, step Step) {
	r := NewRun(governor.NewBudget(NodeMemory, "statements"))
	r.Tx, r.Env, r.Spender = scratchOnly{}, nobody{}, r.Spend
	if err := fail.Try(func() { step(r.Push(layout)) }); err != nil {
		t.Fatal(err)
	}
	if r.memory.charged != 0 || r.memory.spilled != 0 {
		t.Errorf("%d bytes of memory and %d of scratch were not given back", r.memory.charged, r.memory.spilled)
	}
}

func TestGroupsThatGrowSpillAndGiveAllBack(t *testing.T) {
	function := func(name string) *builtin.Func { return fail.Must(builtin.Function(name, []types.Type{types.Int8})) }
	byValue, beyondAll := []SortKey{{}}, func(*Frame) types.Value { return types.NewInt(testRows) }
	rank := &builtin.Func{Aggregate: Hypothetical("rank", byValue)}
	length := func(v types.Value) int64 { return int64(len(v.Array())) }
	for name, c := range map[string]struct {
		Aggregate
		rowsOf func(types.Value) int64
	}{
		"collects":     {Aggregate{Func: function("array_agg"), Collects: true}, length},
		"ordered":      {Aggregate{Func: function("array_agg"), Order: byValue}, length},
		"distinct":     {Aggregate{Func: function("count"), Distinct: true}, types.Value.Int},
		"within group": {Aggregate{Func: rank, WithinGroup: true, Order: byValue, Direct: []Expr{beyondAll}}, func(v types.Value) int64 { return v.Int() - 1 }},
	} {
		t.Run(name, func(t *testing.T) {
			c.Inputs, c.Scratch, c.Result = []Expr{func(f *Frame) types.Value { return f.Slots[1] }}, []int{2}, 3
			g := &Group{Keys: []int{0}, Carry: []int{0}, Reads: []int{0, 1}, Aggregates: []*Aggregate{&c.Aggregate}}
			for _, wanted := range []int{1, 11} {
				layout, groups := &Layout{Slots: 4}, 0
				runGivingAllBack(t, layout, g.Apply(layout, numbers(t))(func(f *Frame) bool {
					if rows := c.rowsOf(f.Slots[3]); rows != testRows/10 {
						t.Errorf("group %d has %d rows", f.Slots[0].Int(), rows)
					}
					groups++
					return groups < wanted
				}))
				if groups != min(wanted, 10) {
					t.Errorf("a reader of %d groups got %d", wanted, groups)
				}
			}
		})
	}
}

func TestRowsThatWaitForTheirWritesSpillInOrder(t *testing.T) {
	layout, all, count := &Layout{Slots: 2}, Batches{Unseen: func() bool { return true }, Slots: []int{1}}, int64(0)
	runGivingAllBack(t, layout, all.Apply(layout, numbers(t))(func(f *Frame) bool {
		count++
		return f.Slots[1].Int() == count-1
	}))
	if count != testRows {
		t.Errorf("only %d rows came in order", count)
	}
}
