package spill

import (
	"iter"
)

// index finds the places at which a key may be, by its hash. A slot is half of the hash, and 1 plus a place.
// Each bucket has its own, so none takes long to grow.
type index struct {
	slots []uint64
	count int
}

func (x *index) home(tag uint64) int { return int(tag * uint64(len(x.slots)) >> 32) }

func (x *index) add(hash uint64, place int) {
	if 5*x.count >= 4*len(x.slots) {
		old := x.slots
		x.slots, x.count = make([]uint64, len(old)*3/2+16), 0
		for _, slot := range old {
			if slot != 0 {
				x.put(slot)
			}
		}
	}
	x.put(hash>>32<<32 | uint64(place+1))
}

func (x *index) put(slot uint64) {
	i := x.home(slot >> 32)
	for ; x.slots[i] != 0; i = x.after(i) {
		if x.slots[i] == slot {
			return
		}
	}
	x.slots[i], x.count = slot, x.count+1
}

func (x *index) after(i int) int {
	if i+1 == len(x.slots) {
		return 0
	}
	return i + 1
}

// each yields the slots that a hash has, which the caller may point elsewhere, and their places.
func (x *index) each(hash uint64) iter.Seq2[*uint64, int] {
	return func(yield func(*uint64, int) bool) {
		for i := x.home(hash >> 32); x.count > 0 && x.slots[i] != 0; i = x.after(i) {
			if slot := &x.slots[i]; *slot>>32 == hash>>32 && !yield(slot, int(uint32(*slot))-1) {
				return
			}
		}
	}
}

func (x *index) reset() {
	clear(x.slots)
	x.count = 0
}
