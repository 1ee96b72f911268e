package keys

// Parts is a set of the parts of a row's value: those that a read used, or that a write changed. What a
// part is only SQL knows. A read need not conflict with a write unless their Parts meet.
//
// The zero Parts is Whole, so whoever knows nothing of parts is safe.
type Parts uint64

const (
	// Whole meets any Parts. It is what an insertion or a deletion changes, so every read uses its
	// row's existence. It is also what a writer uses of its row, so two writers always conflict.
	Whole Parts = 0
	// NoParts meets only Whole.
	NoParts Parts = 1

	// DistinctParts is how many parts have bits of their own. Later ones share their bits with earlier ones, which can only add conflicts.
	DistinctParts = 63
)

// Part returns the set of one part, given its number from 0.
func Part(n int) Parts { return NoParts | 2<<(n%DistinctParts) }

// Union returns the parts that are in either set.
func (p Parts) Union(q Parts) Parts {
	if p == Whole || q == Whole {
		return Whole
	}
	return p | q
}

// Meets reports whether the sets have a part in common.
func (p Parts) Meets(q Parts) bool { return p == Whole || q == Whole || p&q != NoParts }
