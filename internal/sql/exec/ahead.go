package exec

import (
	"bytes"
	"sort"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// storedRow is a row as the Tx gave it.
type storedRow struct {
	key   keys.Key
	value []byte
}

// window is a run of a table's rows, read ahead of the lookups that will want them.
//
// A join or a correlated subquery that looks up a key's prefix for each outer row pays a round trip
// for each. But the outer rows often come in the order of that very key, as cards do to their
// entries. Then one scan serves many lookups, and the join becomes a merge without a plan for it.
type window struct {
	// rows has every row in span, if filled.
	span   keys.Span
	rows   []storedRow
	filled bool
	served int

	last []byte
	// rising counts the lookups that were not below the one before, and patience is how many it takes.
	rising, patience int
}

// ReadAhead tells a lookup by primary key that it is made again and again in one statement. A partitioned table is not read ahead.
func (a *Access) ReadAhead(layout *Layout) { a.repeated, a.window = a.Split == nil, layout.NewState() }

// readAhead produces a span's rows, if ok says that the window has them.
func (a *Access) readAhead(f *Frame, span keys.Span, next Step) (more, ok bool) {
	w, _ := f.State[a.window].(*window)
	if w == nil {
		w = &window{patience: f.Shortcuts.RisingLookups}
		f.State[a.window] = w
	}
	if !w.covers(span) {
		if !w.worthFilling(span, f.Shortcuts.UsefulWindow) {
			return false, false
		}
		w.fill(f, span, a.Use)
		if !w.covers(span) {
			return false, false
		}
	}
	w.served++
	rows := w.rows[w.search(span.Start):w.search(span.End)]
	for i := range rows {
		f.Tick()
		if a.Reverse {
			i = len(rows) - 1 - i
		}
		a.give(f, rows[i].key, rows[i].value, types.Null)
		if !next(f) {
			return false, true
		}
	}
	return true, true
}

func (w *window) covers(span keys.Span) bool {
	return w.filled && bytes.Compare(w.span.Start, span.Start) <= 0 && (w.span.End == nil || bytes.Compare(span.End, w.span.End) <= 0)
}

func (w *window) search(columns []byte) int {
	return sort.Search(len(w.rows), func(i int) bool { return bytes.Compare(w.rows[i].key.Columns(), columns) >= 0 })
}

func (w *window) worthFilling(span keys.Span, useful int) bool {
	if w.filled && w.served < useful {
		w.rising, w.patience = 0, 4*w.patience
	}
	w.rising++
	if bytes.Compare(span.Start, w.last) < 0 {
		w.rising = 0
	}
	w.filled, w.last = false, span.Start
	return w.rising >= w.patience
}

func (w *window) fill(f *Frame, from keys.Span, use *txn.Use) {
	w.span, w.rows, w.filled, w.served = keys.Span{Table: from.Table, Start: from.Start}, w.rows[:0], true, 0
	size := 0
	f.readSpan(w.span, txn.ScanOptions{Expect: f.Shortcuts.MaxBatch + 1, Use: use}, func(key keys.Key, value []byte) bool {
		if len(w.rows) == f.Shortcuts.MaxBatch || size > f.Shortcuts.BatchBytes {
			w.span.End = key.Columns()
			return false
		}
		w.rows, size = append(w.rows, storedRow{key, value}), size+len(key)+len(value)
		return true
	})
}
