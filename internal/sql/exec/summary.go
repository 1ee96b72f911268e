package exec

import (
	"encoding/binary"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// Summary lets the stores reduce the rows of a scan that ends in a Group. Of the rows that the rest of the query cannot tell
// apart, a store sends one, with the states of the aggregates over all of them. That row is tested, joined and grouped like
// any other, and the Group then merges its states where it would have added its values.
type Summary struct {
	// Program describes a Reducer for the rows of the table, or of one of its partitions.
	Program func(f *Frame, t *Table) []byte
	// States is the slot of the current row's states. It is NULL if the row stands only for itself.
	States int
}

// summarizing is a txn.Summarizer.
type summarizing struct {
	*Summary
	frame *Frame
	table *Table
	// states are those of the row that was unpacked last, until its visit takes them.
	states types.Value
}

// take returns the states of the row that is being visited.
func (s *summarizing) take() (states types.Value) {
	if s != nil {
		states, s.states = s.states, types.Null
	}
	return states
}

// Program leaves an error in an operand for the query itself to raise, if a row ever needs that.
func (s *summarizing) Program() (program []byte) {
	if fail.Try(func() { program = s.Summary.Program(s.frame, s.table) }) != nil {
		return nil
	}
	return program
}

func (s *summarizing) Unpack(packed []byte) []byte {
	size, n := binary.Uvarint(packed)
	if s.states = types.Null; n <= 0 || size > uint64(len(packed)-n) {
		return nil // which is refused as a corrupt row
	}
	value, states := packed[n:][:size], packed[n:][size:]
	if len(states) > 0 {
		s.states = types.NewBytes(string(states))
	}
	return value
}

// pack returns a row's value in the form to which states can be appended.
func pack(value []byte, states int) []byte {
	const usualState = 12
	packed := make([]byte, 0, binary.MaxVarintLen32+len(value)+usualState*states)
	return append(binary.AppendUvarint(packed, uint64(len(value))), value...)
}

func appendState(dst []byte, state builtin.Partial) []byte {
	return types.AppendValue(binary.AppendVarint(dst, state.Count), state.Value)
}

// merge takes over the first of a row's states, and returns the others.
func (a *accumulator) merge(states []byte) (rest []byte) {
	count, n := binary.Varint(states)
	value, rest, err := types.DecodeValue(states[max(n, 0):])
	fail.If(err)
	fail.If(a.Accumulator.(builtin.Merger).Merge(builtin.Partial{Value: value, Count: count}))
	return rest
}

// add gives the current row to a group's accumulators.
func (g *Group) add(f *Frame, s *groups, group []accumulator) {
	var states []byte
	if g.Summary != nil && !f.Slots[g.Summary.States].IsNull() {
		states = []byte(f.Slots[g.Summary.States].Text())
	}
	for i, a := range g.Aggregates {
		if len(states) > 0 && a.Merged {
			states = group[i].merge(states)
		} else {
			a.add(f, s, &group[i])
		}
	}
}
