package lsm

import "sync/atomic"

// Counters say what a DB does. Any goroutine may read them.
type Counters struct {
	// These are the bytes of the tables that batches have written, that merges have, and that merges have only moved.
	Written, Merged, Moved atomic.Uint64
	// Runs counts those of the newest version. LargeMerges counts the merges that take turns, while they are at work.
	Runs, LargeMerges atomic.Int64
}
