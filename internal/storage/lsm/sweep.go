package lsm

import "slices"

// A deleted range frees the tables that it covers at once. Those that it only cuts would keep their room until their run is
// next merged, which for an old run takes as long as it took to write. So a sweep rewrites just those tables, in their place.
// See journal/partitions.md.

const (
	// A table is swept if one part in wastedPart of it is in no slice. A slice's size may be short by leastWaste, since
	// it leaves out the filter and the index that follow its last row.
	wastedPart = 64
	leastWaste = groupBlocks * blockBytes / 4
	// A run with less than one part in fanIn of all bytes waits until so many batches have deleted no range. The pieces of a large
	// commit lie in such runs, and go a few at a time: a sweep would rewrite those that are about to go too.
	quietBatches = 8
)

// isWasteful takes how many of the table's bytes are in slices.
func (t *table) isWasteful(used int64) bool {
	return t.size-used > min(t.size/2, max(t.size/wastedPart, leastWaste))
}

// firstWaste returns the span of the first neighbouring tables that should be swept. Its end is nil if there are none.
func firstWaste(all []slice) (waste span) {
	for len(all) > 0 {
		t, used, n := all[0].table, int64(0), 0
		for ; n < len(all) && all[n].table == t; n++ {
			used += all[n].size
		}
		switch wasteful := t.isWasteful(used); {
		case wasteful && waste.end == nil:
			waste = span{all[0].start, all[n-1].end}
		case wasteful:
			waste.end = all[n-1].end
		case waste.end != nil:
			return waste
		}
		all = all[n:]
	}
	return waste
}

// startSweep begins one in the run that wastes the most, unless one is under way. It needs mu to be held.
func (db *DB) startSweep() {
	if db.isClosing() || slices.ContainsFunc(db.merges, (*merge).sweeps) {
		return
	}
	best, most := -1, int64(0)
	small := db.current.size() / fanIn
	for i, r := range db.current.runs {
		if r.fileSize < small && db.sinceRange < quietBatches {
			continue
		}
		if !r.merging && r.waste.end != nil && r.fileSize-r.size > most {
			best, most = i, r.fileSize-r.size
		}
	}
	if best >= 0 {
		m := db.beginMerge(best, best+1)
		m.output = m.inputs[0]
		db.launch(m)
	}
}

// sweeps reports whether the merge is a sweep, whose one input is also its output.
func (m *merge) sweeps() bool { return slices.Contains(m.inputs, m.output) }

// sweep is the step of such a merge.
func (m *merge) sweep(r *run) (done bool, err error) {
	swept := r.waste
	if swept.end == nil {
		return true, nil
	}
	written, next, err := m.write([]*run{r}, swept)
	if err != nil {
		return false, err
	}
	if next != nil {
		swept.end = next
	}
	m.db.edit(func(runs []*run) []*run {
		added := m.surviving(written)
		defer added.release()
		i := slices.IndexFunc(runs, m.reads)
		rest := newVersion([]*run{runs[i].without([]span{swept})})
		defer rest.release()
		kept, place := rest.runs[0].slices, rest.runs[0].find(swept.start)
		runs[i] = newRun(slices.Concat(kept[:place], added.runs[0].slices, kept[place:]), m.output)
		return runs
	}, nil)
	m.consume(r, swept)
	return false, nil
}
