package exec

import (
	"math/rand/v2"
	"slices"
	"weak"

	"tidewater/internal/sql/types"
)

// sampleEvery is the mean number of bytes between two that are sampled.
const sampleEvery = 1 << 20

// sample estimates how much of the values that a statement has made or decoded is still alive, whatever keeps them. A
// weak pointer lasts as long as any part of its allocation does, so a short value counts for the parent that it keeps.
type sample struct {
	// gap is the number of bytes before the next that is sampled. It is random, so that no statement can aim between them.
	gap    int
	probes []weak.Pointer[byte]
}

// add may sample some bytes of a value of this size.
func (s *sample) add(v types.Value, size int) {
	if s.gap < size {
		for _, member := range membersOf(v) { // A member can outlive its array or its row.
			if part := member.Size(); part > smallValue {
				s.add(member, part)
				size -= part
			}
		}
	}
	for ; s.gap < size; s.gap += 1 + rand.IntN(2*sampleEvery) {
		s.probes = append(s.probes, weak.Make((*byte)(v.Address())))
	}
	s.gap -= size
}

func membersOf(v types.Value) []types.Value {
	switch v.Kind() {
	case types.KindArray:
		return v.Array()
	case types.KindRow:
		return v.Row().Values
	}
	return nil
}

// alive returns the estimate, as of the last collection.
func (s *sample) alive() int {
	s.probes = slices.DeleteFunc(s.probes, func(p weak.Pointer[byte]) bool { return p.Value() == nil })
	return len(s.probes) * sampleEvery
}
