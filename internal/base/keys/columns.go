package keys

// ColumnMask is a set of a row's columns: those that a read used, or that a write changed. Which bit is which
// column only SQL knows. A read need not conflict with a write unless their masks meet.
//
// The zero mask is Whole, so whoever knows nothing of columns is safe.
type ColumnMask uint64

const (
	// Whole meets any mask. It is what an insertion or a deletion changes, so every read uses its
	// row's existence. It is also what a writer uses of its row, so two writers always conflict.
	Whole ColumnMask = 0
	// NoColumns meets only Whole.
	NoColumns ColumnMask = 1

	// DistinctColumns is how many columns have bits of their own. Later ones share their bits with earlier ones, which can only add conflicts.
	DistinctColumns = 63
)

// Column returns the mask of one column, given its number from 0.
func Column(n int) ColumnMask { return NoColumns | 2<<(n%DistinctColumns) }

// Union returns the columns that are in either mask.
func (m ColumnMask) Union(other ColumnMask) ColumnMask {
	if m == Whole || other == Whole {
		return Whole
	}
	return m | other
}

// Meets reports whether the masks have a column in common.
func (m ColumnMask) Meets(other ColumnMask) bool {
	return m == Whole || other == Whole || m&other != NoColumns
}
