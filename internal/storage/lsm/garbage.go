package lsm

// A deletion is small, and what it hides lies in an older run, which would be merged only after as much again has been
// written. So each run has an estimate of the garbage that its removals make, and much of that is a reason to merge them all.

const (
	// All runs are merged if one part in garbagePart of them is garbage, which bounds what steady deleting costs. Once
	// settledAfter batches in a row have added little, one part in settledGarbagePart is enough. Less than leastGarbage never is.
	garbagePart, settledGarbagePart = 4, 32
	settledAfter                    = 60
	leastGarbage                    = 256 << 10
	// garbageSamples of a batch's removals are looked up.
	garbageSamples = 16
)

// removes reports whether a change is a deletion, or the caller's record of one.
func (b *Batch) removes(c change) bool {
	return c.valueLen < 0 || int(c.valueLen) == b.db.TombstoneBytes
}

// garbage estimates the bytes that the batch's changes will free, once they have met the oldest run.
func (b *Batch) garbage(changes []change) int64 {
	if b.removals == 0 {
		return 0
	}
	snapshot := b.db.Snapshot()
	defer snapshot.Close()
	stride, passed, bytes := 1+b.removals/garbageSamples, 0, 0
	for _, c := range changes {
		if !b.removes(c) {
			continue
		}
		if passed++; passed%stride != 0 {
			continue
		}
		// Get has reported any error.
		if old, _ := snapshot.Get(b.key(c)); c.valueLen < 0 {
			bytes += int(c.keyLen) + len(old)
		} else {
			bytes += max(len(old)-int(c.valueLen), 0)
		}
	}
	return int64(bytes * stride)
}

// garbagePart returns the one that applies now. It needs mu to be held.
func (db *DB) garbagePart() int64 {
	if db.settledBatches >= settledAfter {
		return settledGarbagePart
	}
	return garbagePart
}

// noteGarbage follows each batch, and needs mu to be held. One adds little if it would take an hour of them to make a merge worth while.
func (db *DB) noteGarbage(added int64) {
	if db.settledBatches++; added*settledAfter*settledAfter > max(db.current.size()/garbagePart, leastGarbage) {
		db.settledBatches = 0
	}
}

// passGarbageOn follows a merge's last step, and needs mu to be held. The output has what the merge has not freed.
func (m *merge) passGarbageOn() {
	left := -m.inputSize
	for _, s := range m.inputs {
		left += s.garbage
	}
	for _, r := range m.db.current.runs {
		if r.standing == m.output && !m.final {
			r.garbage = max(left+r.size, 0)
		}
	}
}
