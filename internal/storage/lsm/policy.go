package lsm

import (
	"math/rand/v2"
	"time"
)

const (
	// fanIn is how many runs of a size are merged at once. A row is rewritten each time that the data grows by this factor.
	fanIn = 8
	// maxMerges bounds those that run side by side. It allows one for each tier, since small ones must not wait for large ones that wait for room.
	maxMerges = 8
	// With more than tooManyRuns, each Commit waits stallStep for each run over.
	tooManyRuns         = 2 * manyRuns
	stallStep, maxStall = 5 * time.Millisecond, time.Second
	// maxHoles is how many deleted ranges a run may have for each table, before it is rewritten.
	maxHoles = 1024
)

// pick returns the runs from first to before end, which should be merged, or an empty stretch. It only schedules:
// any neighbours may be merged at any time.
func pick(runs []*run, garbagePart, fan int64) (first, end int) {
	if len(runs) > maxScreened {
		fan /= 2 // A read can ask only so many filters at once.
	}
	var newer, garbage int64
	from := 0
	for i, r := range runs {
		switch {
		case r.merging && end > 0:
			return first, end
		case r.merging:
			from, newer, garbage = i+1, 0, 0
			continue
		case i > from && worthMerging(runs[i-1], r, newer, fan):
			first, end = from, i+1
		case i == len(runs)-1 && garbage >= max((newer+r.size)/garbagePart, leastGarbage):
			first, end = from, i+1
		case end == 0 && len(r.slices) > maxHoles*r.tables:
			first, end = i, i+1
		}
		newer, garbage = newer+r.size, garbage+r.garbage
	}
	return first, end
}

// worthMerging reports whether r should be merged with the runs before it, which take newer bytes and end with above.
func worthMerging(above, r *run, newer, fan int64) bool {
	switch {
	case r.overwritten && newer >= r.size:
		return true // So rows that have been overwritten take about half of the room at most.
	case newer >= (fan-1)*r.size:
		return true
	}
	// Reads have already paid as much for having two runs to look in as the merge will cost.
	return min(above.readCost.Load(), r.readCost.Load()) >= newer+r.size
}

// afterCommit starts the merges that are due, and slows a writer that outruns them. It never stops one: a damaged DB may be
// unable to merge, and must take writes until it has been replaced.
func (db *DB) afterCommit(garbage int64, deletedRange bool) {
	db.measureOverwrites()
	db.mu.Lock()
	if db.sinceRange++; deletedRange {
		db.sinceRange = 0
	}
	db.noteGarbage(garbage)
	db.startMerges()
	over := len(db.current.runs) - tooManyRuns
	db.mu.Unlock()
	if db.Inline {
		db.stepInline()
	} else if over > 0 {
		db.sleep(min(time.Duration(over)*stallStep, maxStall))
	}
}

// startMerges needs mu to be held.
func (db *DB) startMerges() {
	for len(db.merges) < maxMerges && !db.isClosing() {
		first, end := pick(db.current.runs, db.garbagePart(), fanIn+db.fanOffset)
		if first == end {
			break
		}
		db.launch(db.beginMerge(first, end))
		db.drawFan()
	}
	db.startSweep()
}

// drawFan varies how many runs the next merge waits for. Stores that have the same load would otherwise all merge at once.
func (db *DB) drawFan() {
	if !db.Inline {
		db.fanOffset = rand.Int64N(5) - 2
	}
}

func (db *DB) launch(m *merge) {
	if !db.Inline {
		db.workers.Go(func() { _ = m.complete() }) // It has reported any error.
	}
}
