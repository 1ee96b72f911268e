package rangecache

import (
	"bytes"
	"slices"
	"time"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

// Current is the AsOf of a write-through range, which has every write that the cache has been given.
const Current = cluster.Never

// A write-through range that passes either of these is trimmed to the half that scans begin with.
const maxRangeRows, maxRangeBytes = 4096, 1 << 20

// Range is the content of a span, or those of its rows that match a filter. With no rows it is a negative entry.
type Range struct {
	Span keys.Span
	// Match is what Filter compiles to. Both are nil if the range has all rows.
	Filter []byte
	Match  conflict.Match
	// Reverse says that scans begin at its end.
	Reverse bool
	// Rows are in order, and have their own memory.
	Rows []recent.Row
	AsOf clock.Timestamp

	bytes   int
	expires time.Duration
}

// get returns a key's value, or false if the range cannot tell.
func (r *Range) get(key keys.Key) (value []byte, known bool) {
	if !r.Span.Contains(key) {
		return nil, false
	}
	row, found := recent.Find(r.Rows, key)
	return row.Value, found || r.Filter == nil
}

func (r *Range) set(key keys.Key, value []byte) {
	at, found := recent.Search(r.Rows, key.Columns())
	if found {
		r.bytes -= len(key) + len(r.Rows[at].Value)
		r.Rows = slices.Delete(r.Rows, at, at+1)
	}
	if value != nil && (r.Match == nil || r.Match(key, value)) {
		r.bytes += len(key) + len(value)
		r.Rows = slices.Insert(r.Rows, at, recent.Row{Key: bytes.Clone(key), Value: bytes.Clone(value)})
	}
}

func (r *Range) trim() {
	for len(r.Rows) > 1 && (len(r.Rows) > maxRangeRows || r.bytes > maxRangeBytes) {
		half := len(r.Rows) / 2
		from, to, edge := half, len(r.Rows), &r.Span.End
		if r.Reverse {
			from, to, edge = 0, half, &r.Span.Start
		}
		*edge = r.Rows[half].Key.Columns()
		for _, row := range r.Rows[from:to] {
			r.bytes -= len(row.Key) + len(row.Value)
		}
		r.Rows = slices.Delete(r.Rows, from, to)
	}
}

// Following takes the range for a part of an index, whose values are the keys of rows. It returns up to limit of those
// that come after key. It stops at a value that is no key of the same table: then this is no index of it.
func (r *Range) Following(key keys.Key, limit int) (rows []recent.Row) {
	inOrder, found := slices.All(r.Rows), false
	if r.Reverse {
		inOrder = slices.Backward(r.Rows)
	}
	for _, entry := range inOrder {
		switch next := keys.Key(entry.Value); {
		case len(next) < keys.HeaderLen || next.Table() != key.Table() || len(rows) == limit:
			return rows
		case found:
			rows = append(rows, recent.Row{Key: next})
		default:
			found = bytes.Equal(next, key)
		}
	}
	return rows
}
