package lsm

import (
	"bytes"
	"sort"
	"sync/atomic"
)

// slice is the entries of a table that lie in [start, end). The others have been deleted as a range, or merged.
type slice struct {
	table      *table
	start, end []byte
	// size is about how much of the table they take.
	size int64
}

// run is slices in order, which do not overlap. It never changes.
type run struct {
	slices []slice
	// size is that of the slices. They are cut from so many tables, which take fileSize.
	size, fileSize int64
	tables         int
	// waste is where a sweep would begin.
	waste span
	// refs counts the versions that have it.
	refs atomic.Int32
	*standing
}

// standing is what a run hands on to the one that it becomes, when it gains or loses slices.
type standing struct {
	// merging says that a merge reads or writes it. DB.mu guards it.
	merging bool
	// garbage is what its removals hide in older runs: see garbage.go. DB.mu guards it.
	garbage int64
	// overwritten, on the oldest run, says that newer entries hide about half of all: see overwritten.go. DB.mu guards it.
	overwritten bool
	// readCost is what reads have spent on it, in bytes that could have been merged instead.
	readCost atomic.Int64
}

// newRun returns a run that must be put in a version.
func newRun(slices []slice, s *standing) *run {
	r := &run{slices: slices, standing: s, waste: firstWaste(slices)}
	for i, s := range slices {
		s.table.refs.Add(1)
		if r.size += s.size; i == 0 || s.table != slices[i-1].table {
			r.tables, r.fileSize = r.tables+1, r.fileSize+s.table.size
		}
	}
	return r
}

// find returns the first slice that ends above a key, or their count.
func (r *run) find(key []byte) int {
	return sort.Search(len(r.slices), func(i int) bool { return bytes.Compare(r.slices[i].end, key) > 0 })
}

// around returns the slice that has the start of a span, and reaches its end, or nil.
func (r *run) around(keys span) *slice {
	i := r.find(keys.start)
	if i == len(r.slices) || bytes.Compare(keys.start, r.slices[i].start) < 0 || bytes.Compare(keys.end, r.slices[i].end) > 0 {
		return nil
	}
	return &r.slices[i]
}

// span is the keys in [start, end). A nil end is no bound, so the start of one that is deleted is never nil.
type span struct{ start, end []byte }

// without returns the run less some spans, which are in order and do not overlap. It returns r if that has nothing in them.
func (r *run) without(spans []span) *run {
	var kept []slice
	var c tableCursor
	changed := false
	for _, s := range r.slices {
		for len(spans) > 0 && bytes.Compare(spans[0].end, s.start) <= 0 {
			spans = spans[1:]
		}
		left := true
		for i := 0; left && i < len(spans) && bytes.Compare(spans[i].start, s.end) < 0; i++ {
			if _, hit := c.narrow(s, spans[i]); !hit {
				continue
			}
			if before, some := c.narrow(s, span{s.start, spans[i].start}); some {
				kept = append(kept, before)
			}
			s, left = c.narrow(s, span{spans[i].end, s.end})
			changed = true
		}
		if left {
			kept = append(kept, s)
		}
	}
	if !changed {
		return r
	}
	return newRun(kept, r.standing)
}

// clamp sets the bounds to what a slice and a span have in common, and reports whether they meet.
func (c *tableCursor) clamp(s *slice, to span) bool {
	if c.start = s.start; bytes.Compare(to.start, s.start) > 0 {
		c.start = to.start
	}
	if c.end = s.end; to.end != nil && bytes.Compare(to.end, s.end) < 0 {
		c.end = to.end
	}
	return bytes.Compare(c.start, c.end) < 0
}

// narrow returns the part of a slice that lies in a span, and whether that may have an entry. It also works for a table
// that cannot be read, which is taken to have entries everywhere.
func (c *tableCursor) narrow(s slice, to span) (slice, bool) {
	if !c.clamp(&s, to) {
		return slice{}, false
	}
	if bytes.Equal(c.start, s.start) && bytes.Equal(c.end, s.end) {
		return s, true
	}
	s.start, s.end = bytes.Clone(c.start), bytes.Clone(c.end)
	if !c.first(s.table) {
		return s, c.err != nil
	}
	if from := blockPlace(c.index.value).offset + int64(c.rows.at); c.last(s.table) {
		s.size = blockPlace(c.index.value).offset + int64(c.rows.next) - from
	}
	return s, true
}

// version is the content at one moment: runs, of which the earlier are newer and override the later.
type version struct {
	runs []*run
	refs atomic.Int32
}

// newVersion returns one that the caller must release.
func newVersion(runs []*run) *version {
	for _, r := range runs {
		r.refs.Add(1)
	}
	v := &version{runs: runs}
	v.refs.Store(1)
	return v
}

func (v *version) release() {
	if v.refs.Add(-1) > 0 {
		return
	}
	for _, r := range v.runs {
		if r.refs.Add(-1) == 0 {
			for _, s := range r.slices {
				s.table.release()
			}
		}
	}
}

func (v *version) size() (bytes int64) {
	for _, r := range v.runs {
		bytes += r.size
	}
	return bytes
}

// tables returns each table once.
func (v *version) tables() (tables []*table) {
	for _, r := range v.runs {
		for i, s := range r.slices {
			if i == 0 || s.table != r.slices[i-1].table {
				tables = append(tables, s.table)
			}
		}
	}
	return tables
}
