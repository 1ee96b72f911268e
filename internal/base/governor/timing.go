package governor

import "time"

// These are amounts of work as a statement counts it, which is within a few times of the clock.
// timing_test.go has the order that they must keep.
const (
	// slice is how much work is done in a slot before it is offered to others.
	slice = time.Millisecond
	// A request needs no slot for its first longAfter, nor for resumeFree after it has waited for something
	// else. It would otherwise queue again for each row that it gets from another node.
	longAfter, resumeFree = slice, slice / 10
	// checkHeapEvery is how much work is done between looks at the heap. No work fills a byte a nanosecond for long.
	checkHeapEvery = 8 * slice
	// Work that cannot be interrupted, and is longer than maxSlice, has slots of its own.
	maxSlice = 20 * slice
	// Tasks that have done less go first. Those that have done maxRank count as equal, so that none starves.
	maxRank = 100 * slice
)

// The spare processors stay for between one and two spareFor after the last long work. To add or remove them stops
// the process for a moment, so it must be rare.
const spareFor = 5 * time.Second

// stalledAfter is how long no page must have come, before all scans go ahead to find out what is wrong.
const stalledAfter = 5 * maxRank
