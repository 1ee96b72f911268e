package exec

import (
	"bytes"
	"cmp"
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// IndexWriter keeps one index in step with its table.
type IndexWriter struct {
	Table  *Table
	Index  *catalog.Index
	Orders []types.Order
	// Names and Types describe the indexed values in errors.
	Names    []string
	Types    []types.Type
	Old, New Entry
}

// Entry computes the index entry of the row whose slots start at Row.
type Entry struct {
	Row int
	// Columns are evaluated into the slots from Scratch on, if Where is nil or true.
	Columns []Expr
	Scratch int
	Where   Expr
	// Calls says that they call a user's function, whose result may go by its caller's rights and search path.
	Calls bool
}

// Values returns the indexed values, or nil if the row has no entry.
func (e *Entry) Values(f *Frame) []types.Value {
	if e.Calls && !f.Indexing {
		f.Indexing = true
		defer func() { f.Indexing = false }()
	}
	if e.Where != nil && !e.Where(f).Bool() {
		return nil
	}
	values := f.Slots[e.Scratch:][:len(e.Columns)]
	for i, column := range e.Columns {
		values[i] = column(f)
	}
	return values
}

// PlainColumns returns the ordinals of the indexed columns if each row has one entry, which is made of just those. Otherwise it is nil.
func (x *IndexWriter) PlainColumns() (ordinals []int) {
	if index := x.Index; index.Stale || index.ByRow != 0 || index.Progress != 0 || x.New.Where != nil {
		return nil
	}
	for _, c := range x.Index.Columns {
		if c.Expr != "" {
			return nil
		}
		ordinals = append(ordinals, c.Ordinal)
	}
	return ordinals
}

func (x *IndexWriter) exclusive(values []types.Value) bool {
	return x.Index.Unique && x.MustDiffer(values)
}

// MustDiffer reports whether a row's indexed values count for uniqueness.
func (x *IndexWriter) MustDiffer(values []types.Value) bool {
	return values != nil && (x.Index.NullsEqual || !hasNull(values))
}

// uniqueKey returns the new row's entry, if no other row may have the same.
func (x *IndexWriter) uniqueKey(f *Frame) keys.Key {
	if !x.Index.Unique {
		return nil
	}
	x.refuseIfStale()
	if values := x.New.Values(f); x.exclusive(values) {
		return appendKey(nil, x.Index.ID, x.Orders, values)
	}
	return nil
}

func (x *IndexWriter) appendEntry(dst []byte, values []types.Value, row keys.Key) keys.Key {
	if values == nil {
		return dst
	}
	dst = appendKey(dst, x.Index.ID, x.Orders, values)
	if !x.exclusive(values) {
		dst = append(dst, row.Columns()...)
	}
	return dst
}

// prepare leaves the row's key and its two entries in the Run's buffers, and returns the new values.
// An entry that does not exist is empty. If there are both an old row and a new, they have one key.
func (x *IndexWriter) prepare(f *Frame, hasOld, hasNew bool) []types.Value {
	var before, after []types.Value
	row := x.Old.Row
	if hasOld && x.Index.ByRow == 0 {
		before = x.Old.Values(f)
	}
	if hasNew {
		after, row = x.New.Values(f), x.New.Row
	}
	f.key = x.Table.appendKey(f.key[:0], f.Slots[row:])
	f.oldEntry, f.entry = x.appendEntry(f.oldEntry[:0], before, f.key), x.appendEntry(f.entry[:0], after, f.key)
	if hasOld && x.Index.ByRow != 0 {
		f.oldEntry = append(f.oldEntry, f.Get(keys.Key(f.key).In(x.Index.ByRow), txn.Guard)...)
	}
	return after
}

func (x *IndexWriter) apply(f *Frame, hasOld, hasNew bool) (changed bool) {
	if x.Index.Stale && !x.Index.Unique {
		return false
	}
	x.refuseIfStale()
	values := x.prepare(f, hasOld, hasNew)
	if bytes.Equal(f.oldEntry, f.entry) {
		return false
	}
	if len(f.oldEntry) > 0 {
		x.requireOldEntry(f)
		f.Write(keys.Delete, f.oldEntry, nil)
	}
	if len(f.entry) == 0 {
		x.noteEntry(f, keys.Delete, nil)
		return true
	}
	checkKeySize(f.entry, x.Index.Name)
	for _, v := range values {
		checkKeyValue(v, x.Index.Name)
	}
	if x.exclusive(values) && f.Get(f.entry, probe(cmp.Or(x.Index.Progress, x.Table.Progress))) != nil {
		x.Refuse(f, values)
	}
	if x.Index.Unique {
		x.noteHeir(f)
	}
	f.Write(keys.Insert, f.entry, f.key)
	if len(f.oldEntry) > 0 {
		x.noteEntry(f, keys.Update, f.entry)
	} else {
		x.noteEntry(f, keys.Insert, f.entry)
	}
	return true
}

// noteEntry keeps ByRow in step with a row's entry, if the index has that.
func (x *IndexWriter) noteEntry(f *Frame, kind keys.Op, entry []byte) {
	if x.Index.ByRow != 0 {
		f.Write(kind, keys.Key(f.key).In(x.Index.ByRow), entry)
	}
}

// requireOldEntry stops a write whose functions have computed another entry than the row has, for want of ByRow. That one
// would stay, and this may be another row's. While an index or its table is being built, the row may have none yet.
func (x *IndexWriter) requireOldEntry(f *Frame) {
	recomputed := x.Old.Calls && x.Index.ByRow == 0
	if !recomputed || x.Index.Progress != 0 || x.Table.Builder != "" {
		return
	}
	if row := keys.Key(f.Get(f.oldEntry, probe(0))); row == nil || !bytes.Equal(row.Columns(), keys.Key(f.key).Columns()) {
		fail.With("55000", "the functions of index %q give another value for a row than when it was written; "+
			"use the search_path of that time, or drop the index and create it again", x.Index.Name)
	}
}

// MayCatch reports whether a function may handle an error. One that computes an index entry must give the same value to
// every caller, and so may not if another's rights or search path could have avoided it.
// Nor may any catch what Vet raises, since it would give a stranger another value than its table's owner.
func (r *Run) MayCatch(code pgerr.Code) bool {
	if r.Vet != nil && (code == "42501" || code == pgerr.NotSupported) {
		return false
	}
	return !r.Indexing || !slices.Contains([]pgerr.Code{"42501", "42883", "42P01", "42704", "3F000"}, code)
}

// refuseIfStale stops a write whose uniqueness would rest on entries that may be wrong.
func (x *IndexWriter) refuseIfStale() {
	if x.Index.Stale {
		fail.With("55000", "unique index %q was computed by an earlier release, which may have given other values; "+
			"rebuild it with REINDEX", x.Index.Name)
	}
}

// Refuse raises the error for values that are not unique.
func (x *IndexWriter) Refuse(f *Frame, values []types.Value) {
	shown := make([]string, len(values))
	for i, v := range values {
		shown[i] = f.Show(x.Types[i], v)
	}
	f.duplicate(x.Table, x.Index.Name, x.Names, shown)
}

// Duplicated reports whether an index that is not Unique has several entries with these values.
func (x *IndexWriter) Duplicated(f *Frame, values []types.Value) bool {
	prefix, entries := appendKey(nil, x.Index.ID, x.Orders, values), 0
	span := keys.Span{Table: x.Index.ID, Start: prefix.Columns(), End: keys.PrefixEnd(prefix.Columns()), Narrow: true, Bucket: prefix.Bucket()}
	return !f.Scan(span, txn.ScanOptions{Mode: txn.Guard, Expect: 2, Fixed: len(span.Start)}, func(keys.Key, []byte) bool {
		entries++
		return entries < 2
	})
}
