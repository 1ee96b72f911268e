package store

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// wideRow is half of the least that a shard of Pebble's cache holds.
const wideRow = 2 << 20

// wideRows gives each wide row a table of its own.
//
// A seek reads the next block of every table that spans its key. A block with a wide row is too large to be cached, so
// scans of any rows nearby would read it from the disk again and again. A table that has nothing else is passed over by its bounds.
// This only decides where tables end. A key too few or too many costs time, and changes no answer.
type wideRows struct {
	mu sync.Mutex
	// keys are sorted.
	keys []string
}

// find takes up the rows that had their own tables when the Engine was last open.
func (w *wideRows) find(db *pebble.DB) {
	levels, _ := db.SSTables() // It fails only with options.
	for _, table := range slices.Concat(levels...) {
		key := table.Smallest.UserKey
		if table.Size >= wideRow && string(table.Largest.UserKey) <= string(key)+"\x00" {
			w.note(key, wideRow)
		}
	}
}

// note is told the size of each row that is written, or 0 if it is deleted.
func (w *wideRows) note(key []byte, size int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.keys) == 0 && size < wideRow {
		return
	}
	switch i, found := slices.BinarySearch(w.keys, string(key)); {
	case size >= wideRow && !found:
		w.keys = slices.Insert(w.keys, i, string(key))
	case size < wideRow && found:
		w.keys = slices.Delete(w.keys, i, i+1)
	}
}

func (w *wideRows) forget(start, end []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.keys = slices.DeleteFunc(w.keys, func(key string) bool { return string(start) <= key && key < string(end) })
}

// endOfTable is a pebble.SpanPolicyFunc: it returns the key before which a table that begins at start must end, or nil.
func (w *wideRows) endOfTable(start []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if i, found := slices.BinarySearch(w.keys, string(start)); found {
		end = append(slices.Clone(start), 0)
	} else if i < len(w.keys) {
		end = []byte(w.keys[i])
	}
	return pebble.SpanPolicy{}, end, nil
}
