package exec

import "tidewater/internal/sql/types"

// FullJoin keeps the rows of its right side, and marks those that a row of its left side meets.
type FullJoin struct {
	Left, Right           Source
	LeftSlots, RightSlots []int
	// Rows match if Build, of the right side, equals Probe, of the left, and they pass Test.
	Build, Probe []Expr
	Test         Step
}

type fullTable struct {
	hashTable
	met []bool
}

// noKey files the rows that match none. No key of values begins so.
var noKey = []byte{types.KeyNullLast}

// Source returns the source of the joined rows.
func (j *FullJoin) Source(layout *Layout) Source {
	state, scratch := layout.NewState(), Span(layout.NewSlots(len(j.Build)), len(j.Build))
	keyOf := func(f *Frame, exprs []Expr) (key []byte, matchable bool) {
		for i, e := range exprs {
			if f.Slots[scratch[i]] = e(f); f.Slots[scratch[i]].IsNull() {
				return noKey, false
			}
		}
		return f.slotsKey(scratch), true
	}
	return func(next Step) Step {
		fill := j.Right(func(f *Frame) bool {
			key, _ := keyOf(f, j.Build)
			f.State[state].(*fullTable).insert(f, key)
			return true
		})
		probe := j.Left(func(f *Frame) bool {
			t := f.State[state].(*fullTable)
			key, matchable := keyOf(f, j.Probe)
			chain, found := t.chains[string(key)]
			return j.match(f, t, chain, matchable && found, next)
		})
		return func(f *Frame) bool {
			t := &fullTable{hashTable: hashTable{buffer: buffer{slots: j.RightSlots}, chains: map[string][2]int32{}}}
			f.State[state] = t
			defer t.reset(f)
			f.drain(layout, fill)
			t.met = make([]bool, t.rows)
			return probe(f) && j.rest(f, t, next)
		}
	}
}

func (j *FullJoin) match(f *Frame, t *fullTable, chain [2]int32, more bool, next Step) bool {
	alone := true
	for row := chain[0]; more; row, more = t.links[row], row != chain[1] {
		f.Tick()
		if t.load(f, int(row)); !j.Test(f) {
			continue
		}
		if t.met[row], alone = true, false; !next(f) {
			return false
		}
	}
	if !alone {
		return true
	}
	f.setNull(j.RightSlots)
	return next(f)
}

func (j *FullJoin) rest(f *Frame, t *fullTable, next Step) bool {
	for row, met := range t.met {
		if f.Tick(); met {
			continue
		}
		f.setNull(j.LeftSlots)
		if t.load(f, row); !next(f) {
			return false
		}
	}
	return true
}

func (f *Frame) setNull(slots []int) {
	for _, slot := range slots {
		f.Slots[slot] = types.Null
	}
}
