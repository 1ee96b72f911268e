package lsm

import "math"

// To merge all runs whenever the newer ones are as large as the oldest would bound the room, but rewrite every row twice more, also
// where nearly all keys are new. So a sample first shows whether that would free anything. See journal/merges.md.

const (
	// All runs are merged if overwrittenPart of overwriteSamples entries are hidden. That is below a half by the sample's error.
	overwriteSamples, overwrittenPart = 128, 0.4
	// Another sample is taken once the runs have grown by one part in measureEvery.
	measureEvery = 16
)

// measureOverwrites follows each batch.
func (db *DB) measureOverwrites() {
	v := db.acquire()
	defer v.release()
	if len(v.runs) < 2 {
		return
	}
	size, oldest := v.size(), v.runs[len(v.runs)-1]
	db.mu.Lock()
	db.measuredAt = min(db.measuredAt, size)
	due := size >= 2*oldest.size && size > db.measuredAt+db.measuredAt/measureEvery && !oldest.merging
	db.mu.Unlock()
	if !due {
		return
	}
	hidden := db.hiddenPart(v)
	db.mu.Lock()
	defer db.mu.Unlock()
	db.measuredAt, oldest.overwritten = size, hidden >= overwrittenPart
}

// hiddenPart estimates the part of a version's bytes whose keys have a value in a newer run.
func (db *DB) hiddenPart(v *version) (part float64) {
	size, sample := float64(v.size()), 0
	for i, r := range v.runs {
		share := float64(r.size) / size
		fractions := make([]float64, int(share*overwriteSamples+0.5))
		if i == 0 || len(fractions) == 0 {
			continue
		}
		for j := range fractions {
			// Even steps could fall in time with the keys' own order, and meet one kind of row only.
			sample++
			_, fractions[j] = math.Modf(float64(sample) * math.Phi)
		}
		own, newer := Snapshot{db: db, version: &version{runs: v.runs[i : i+1]}}, Snapshot{db: db, version: &version{runs: v.runs[:i]}}
		keys := own.KeysAt(nil, r.slices[len(r.slices)-1].end, fractions)
		for _, key := range keys {
			if value, _ := newer.Get(key); value != nil { // Get has reported any error.
				part += share / float64(len(keys))
			}
		}
	}
	return part
}
