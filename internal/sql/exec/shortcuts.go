package exec

import "math"

// A shortcut is a faster way to an answer that a plainer way gives too. This file lists all of the planner's and the
// executor's, so that tests can run the same SQL with each left out, and with each taken as early as it can be.
//
// Those that go by the transaction are in package txn: txn.Sizes has the pages of a scan, the start of summaries, the
// overflow of writes, the pieces of a commit, and the memory after which sorts, groups and windows spill.

// Shortcut is a set of shortcuts.
type Shortcut uint16

// The shortcuts.
const (
	// TypedPrograms stand in for the closures of a statement that goes by keys.
	TypedPrograms Shortcut = 1 << iota
	// Patches change a stored row without decoding all of it.
	Patches
	// Deltas let an UPDATE that only adds be applied to a newer row.
	Deltas
	// RowsAhead are made before the rows in front of them have gone all their way.
	RowsAhead
	// ReadingAhead serves many lookups from one scan.
	ReadingAhead
	// KeysAhead are computed and fetched before their statement begins.
	KeysAhead
	// Sieves let a scan pass over rows without decoding them.
	Sieves
	// Summaries leave conditions and aggregates to the stores.
	Summaries
	// IndexUnions look up each term of an OR.
	IndexUnions
	// Extremes read only the ends of an index for min and max.
	Extremes
	// PartialSorts keep only the rows that a LIMIT can want.
	PartialSorts
	// SortedLists of constants serve IN and ANY by bisection.
	SortedLists
	// InvertedIndexes find the rows that may contain a jsonb or an array.
	InvertedIndexes
	// Forecasts fetch together what a correlated subquery or a nested loop is going to read for many outer rows.
	Forecasts

	AllShortcuts Shortcut = 1<<iota - 1
)

// Shortcuts says which shortcuts are taken, and from which sizes on. No answer may depend on it.
type Shortcuts struct {
	Taken Shortcut
	// Batches of rows or keys grow from FirstBatch, so that a query that stops early has read little too much, to MaxBatch or BatchBytes.
	FirstBatch, MaxBatch, BatchBytes int
	// RisingLookups in a row start the reading ahead, and a window must serve UsefulWindow to be worth its cost.
	RisingLookups, UsefulWindow int
	// A function's loop fetches the keys of FirstTurns at once, and then of twice as many each time, up to MaxTurns.
	FirstTurns, MaxTurns int
	// A partial sort drops rows once it has SortSlack more than twice those that are wanted.
	SortSlack int
	// ShortList is the longest list that is searched from end to end.
	ShortList int
	// MaxRoutes bounds the partitions that an attempt relies on one by one.
	MaxRoutes int
	// An operator asks how much memory it may have once it has SmallWork bytes.
	SmallWork int
	// Poisons overwrites the slots that an operator does not keep: see poison.go. It is off since it copies a frame each time.
	// Tests turn it on. See journal/bugs/correlated-sum-takes-another-rows-total.md.
	Poisons bool
}

// UsualShortcuts returns a node's.
func UsualShortcuts() Shortcuts { return usualShortcuts }

var usualShortcuts = Shortcuts{
	Taken: AllShortcuts, FirstBatch: 16, MaxBatch: 2048, BatchBytes: 4 << 20, RisingLookups: 64, UsefulWindow: 16,
	FirstTurns: 16, MaxTurns: 256, SortSlack: 256, ShortList: 8, MaxRoutes: 64, SmallWork: 128,
}

// EagerShortcuts returns those of a test, whose few rows take every shortcut, in batches of a size.
func EagerShortcuts(batch int) Shortcuts {
	return Shortcuts{
		Taken: AllShortcuts, FirstBatch: batch, MaxBatch: batch, BatchBytes: math.MaxInt32, RisingLookups: batch,
		FirstTurns: batch, MaxTurns: batch, Poisons: true,
	}
}

// Takes reports whether a shortcut is taken.
func (s *Shortcuts) Takes(one Shortcut) bool { return s.Taken&one != 0 }

// Without leaves some out.
func (s Shortcuts) Without(some Shortcut) Shortcuts {
	s.Taken &^= some
	return s
}
