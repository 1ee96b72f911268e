package exec

import (
	"bytes"
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// Access is a way to read a table: by its primary key or an index, with equalities on the leading
// columns and bounds on the next. With neither it is a scan of the whole table.
type Access struct {
	Table *Table
	// Index is nil for the primary key.
	Index *catalog.Index
	// ByCTID says that the one equality gives a row's ctid.
	ByCTID bool
	// Contains says that the one equality gives a value which the inverted column number Column of the index must contain.
	// Some rows that do not may come too.
	Contains bool
	Column   int
	// Orders has the direction of each column of the key or index.
	Orders []types.Order
	// Row is the first slot of the row, and Want says which of its slots are read.
	Row  int
	Want []bool
	// Use says the same to the conflict check. What is not decoded cannot be used, so it cannot say too little.
	Use *txn.Use

	// Equal is evaluated into the slots from Scratch on.
	Equal   []Expr
	Scratch int
	// Lists has the members of Equal that give arrays of alternatives. The arrays of one list have one
	// length, and are read side by side.
	Lists [][]int
	// Nulls has the members of Equal that look for NULL.
	Nulls     []int
	Low, High Bound

	// Sieve, if set, lets a scan pass over rows that the next step would drop.
	Sieve *Sieve
	// Summary, if set, lets the stores reduce the rows.
	Summary *Summary
	// Split is set if the table is partitioned.
	Split *Split

	Reverse bool
	Mode    txn.ReadMode
	// Skips is set if SKIP LOCKED chooses among the rows.
	Skips *Lock
	// Expect, if set, gives the number of rows that will be wanted.
	Expect func(f *Frame) int

	// window is the state of a repeated lookup.
	repeated bool
	window   int
	// demand is the state of one that is forecastable.
	forecastable bool
	demand       int
}

// Bound is one end of a range of values. Without a Value it is open.
type Bound struct {
	Value     Expr
	Inclusive bool
}

// Point reports whether the equalities name one row.
func (a *Access) Point() bool {
	return len(a.Equal) > 0 && len(a.Equal)-len(a.Nulls) == len(a.Orders) && (a.Index == nil || a.Index.Unique) && (a.Split == nil || a.Split.Router != nil)
}

// ID returns the table or the index that is read first.
func (a *Access) ID() keys.Table {
	if a.Index != nil {
		return a.Index.ID
	}
	return a.Table.ID
}

// Rows is the Source of the rows, in the order of the key or index.
func (a *Access) Rows(next Step) Step {
	switch {
	case a.Contains:
		return func(f *Frame) bool { return a.readContaining(f, next) }
	case len(a.Lists) > 0:
		return func(f *Frame) bool { return a.readLists(f, next) }
	case a.Point() && !a.repeated:
		return func(f *Frame) bool {
			values := a.evaluate(f)
			if values == nil {
				return true
			}
			a.noteUse(f, 0)
			f.key = a.keyOf(f.Run, f.key[:0], values)
			return f.key == nil || !a.readPoint(f, f.key) || next(f)
		}
	}
	return func(f *Frame) bool {
		values := a.evaluate(f)
		if values == nil {
			return true
		}
		prefix := a.keyOf(f.Run, nil, values)
		return prefix == nil || a.readRange(f, prefix, next)
	}
}

// Keys appends the key that a Point access is about to read.
func (a *Access) Keys(f *Frame, list []keys.Key) []keys.Key {
	if values := a.evaluate(f); values != nil {
		list = AppendIfAny(list, a.keyOf(f.Run, nil, values))
	}
	return list
}

// AppendIfAny appends a key, unless it is nil because no partition would have it.
func AppendIfAny(list []keys.Key, key keys.Key) []keys.Key {
	if key == nil {
		return list
	}
	return append(list, key)
}

// RowKeys appends the key of the row to which a Point access of an index is about to lead.
func (a *Access) RowKeys(f *Frame, list []keys.Key) []keys.Key {
	for _, entry := range a.Keys(f, nil) {
		if row := a.get(f, entry, txn.Plain, nil); row != nil {
			list = append(list, a.partOf(row).Table.own(row))
		}
	}
	return list
}

// evaluate returns the values of the equalities, or nil if one is NULL and so matches nothing.
func (a *Access) evaluate(f *Frame) []types.Value {
	if f.snapshot.pinned && f.snapshot.catalog != f.Catalog {
		a.requireInSnapshot(f)
	}
	values := f.Slots[a.Scratch : a.Scratch+len(a.Equal)]
	for i, e := range a.Equal {
		if values[i] = e(f); values[i].IsNull() && !slices.Contains(a.Nulls, i) {
			return nil
		}
	}
	return values
}

// get reads a row or an index entry.
func (a *Access) get(f *Frame, key keys.Key, mode txn.ReadMode, use *txn.Use) []byte {
	if a.Skips == nil {
		return f.read(key, mode, use)
	}
	value, err := f.Tx.Skim(a.Skips.skims(f), key, use, f.snapshot.command)
	f.Check(err)
	return value
}

func (a *Access) readPoint(f *Frame, key keys.Key) bool {
	if a.Index != nil {
		if key = a.get(f, key, txn.Plain, nil); key == nil {
			return false
		}
	}
	return a.readRow(f, key)
}

func (a *Access) readRow(f *Frame, key keys.Key) bool {
	part := a.partOf(key)
	value := a.get(f, part.Table.own(key), a.Mode, part.Use)
	if value == nil {
		return false
	}
	a.give(f, key, value, types.Null)
	return true
}

// give makes a stored row the current one. Every way of reading ends here, and it sets every slot that the Access
// owns, so that none is left from an earlier row. states are NULL unless the row stands for others: see Summary.
func (a *Access) give(f *Frame, key keys.Key, value []byte, states types.Value) {
	a.partOf(key).Table.decode(f, a.Row, a.Want, key, value)
	if a.Summary != nil {
		f.Slots[a.Summary.States] = states
	}
}

// readRows reads rows by their keys, in one round trip.
func (a *Access) readRows(f *Frame, list []keys.Key, next Step) bool {
	f.Prefetch(list)
	for _, key := range list {
		f.Tick()
		if a.readRow(f, key) && !next(f) {
			return false
		}
	}
	return true
}

func (a *Access) readRange(f *Frame, prefix keys.Key, next Step) bool {
	span, from, to, ok := a.span(f, prefix)
	if !ok {
		return true
	}
	if a.repeated && a.Mode == txn.Plain && a.Skips == nil {
		if more, ok := a.readAhead(f, span, next); ok {
			return more
		}
	}
	if a.Point() {
		a.noteUse(f, 0)
		return !a.readPoint(f, prefix) || next(f)
	}
	opts := txn.ScanOptions{Reverse: a.Reverse, Fixed: len(prefix.Columns())}
	if len(a.Equal) == 0 {
		opts.Buckets = a.bucketsBetween(from, to)
	}
	if a.Expect != nil {
		opts.Expect = a.Expect(f)
	}
	a.noteUse(f, opts.Expect)
	if a.Skips != nil {
		opts.Skims = a.Skips.skims(f)
	}
	if a.Index == nil {
		var summary *summarizing
		if opts.Mode = a.Mode; a.Summary != nil {
			summary = &summarizing{Summary: a.Summary, frame: f}
			opts.Summarizer = summary
		}
		return a.scan(f, prefix, span, opts, func(key keys.Key, value []byte) bool {
			a.give(f, key, value, summary.take())
			return next(f)
		})
	}
	if a.Skips != nil {
		// A batch would read on past the last row that is locked, and so conflict with what joins the queue there.
		opts.Leads = true
		return a.scan(f, prefix, span, opts, func(_ keys.Key, row []byte) bool { return !a.readRow(f, row) || next(f) })
	}
	var batch []keys.Key
	size := f.firstBatchOf(opts)
	return a.scan(f, prefix, span, opts, func(_ keys.Key, row []byte) bool {
		if batch = append(batch, a.partOf(row).Table.own(row)); len(batch) < size {
			return true
		}
		full := batch
		batch, size = batch[:0], min(2*size, f.Shortcuts.MaxBatch)
		return a.readRows(f, full, next)
	}) && a.readRows(f, batch, next)
}

// span returns the keys that begin with prefix and lie within the bounds, unless there can be none,
// and the values of the bounds, which are NULL where there is none.
func (a *Access) span(f *Frame, prefix keys.Key) (span keys.Span, from, to types.Value, ok bool) {
	columns := slices.Clip(prefix.Columns())
	span = keys.Span{Table: a.ID(), Start: columns, End: keys.PrefixEnd(columns), Narrow: len(a.Equal) > 0, Bucket: prefix.Bucket()}
	if a.Low.Value == nil && a.High.Value == nil {
		return span, from, to, true
	}
	order, first, last := a.Orders[len(a.Equal)], a.Low, a.High
	if order.Descending {
		first, last = last, first
	}
	// No NULL is within a bound, at whichever end the index keeps them.
	span.Start, span.End = append(columns, types.KeyNullFirst+1), append(columns, types.KeyNullLast)
	if first.Value != nil {
		if from = first.Value(f); from.IsNull() {
			return span, from, to, false
		}
		from, first.Inclusive = storable(from, first.Inclusive, !order.Descending)
		span.Start = order.AppendKey(columns, from)
		if !first.Inclusive {
			span.Start = keys.PrefixEnd(span.Start)
		}
	}
	if last.Value != nil {
		if to = last.Value(f); to.IsNull() {
			return span, from, to, false
		}
		to, last.Inclusive = storable(to, last.Inclusive, order.Descending)
		span.End = order.AppendKey(columns, to)
		if last.Inclusive {
			span.End = keys.PrefixEnd(span.End)
		}
	}
	return span, from, to, bytes.Compare(span.Start, span.End) < 0
}

// storable returns a bound that a key can hold, and that admits the same keys. An array from 0 is just below its like from 1.
func storable(bound types.Value, inclusive, isLow bool) (types.Value, bool) {
	if bound.FirstSubscript() == 1 {
		return bound, inclusive
	}
	return types.NewArray(bound.Array()), isLow
}

// bucketsBetween returns the buckets of the first column's values from one bound to the other, if those
// can be counted and are few. Any other range of that column has to be sought in every bucket.
func (a *Access) bucketsBetween(from, to types.Value) (buckets keys.Set) {
	if kind := from.Kind(); kind != to.Kind() || kind != types.KindInt && kind != types.KindDate {
		return buckets
	}
	low, high := min(from.Int(), to.Int()), max(from.Int(), to.Int())
	var column [16]byte
	for i := uint64(0); uint64(high-low) < keys.Buckets && i <= uint64(high-low); i++ {
		// A date is encoded as an integer is.
		buckets.Add(keys.BucketOf(a.Orders[0].AppendKey(column[:0], types.NewInt(low+int64(i)))))
	}
	return buckets
}
