package exec

import (
	"encoding/binary"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// BeginRefresh makes any two refreshes of a view conflict, whatever rows they write. Their reads may go unchecked, so the one
// with the older snapshot could otherwise commit last.
func (r *Run) BeginRefresh(view uint32) {
	if r.Catalog.Format < wire.Format10 {
		return
	}
	key := catalog.RefreshKey(view)
	count, _ := binary.Uvarint(r.Get(key, txn.Guard))
	r.Put(key, binary.AppendUvarint(nil, count+1))
}

// Reconciling deletes the rows of a materialized view that input lacks, and then gives those of input that the view lacks, in
// the Writer's New slots. Old and new rows are sorted together by their images, so their number is not bound by memory.
// scratch is the first of two free slots.
func (w *Writer) Reconciling(layout *Layout, input Source, scratch int) Source {
	state, columns := layout.NewState(), len(w.Table.Columns)
	image, hiddenKey := scratch, scratch+1
	add := func(f *Frame, row int, key types.Value) bool {
		f.value = w.Table.Codec.AppendValue(f.value[:0], f.Slots[row:])
		f.Slots[image], f.Slots[hiddenKey] = types.NewBytes(string(f.value)), key
		f.State[state].(*sorter).add(f)
		return true
	}
	fill := input(func(f *Frame) bool { return add(f, w.New, types.Null) })
	run := func(f *Frame, next Step) bool {
		// A new row has no key, and so comes after the old ones that are like it.
		all := newSorter(Span(scratch, 2), []SortKey{{Column: 0}, {Column: 1}})
		defer all.close(f)
		f.State[state] = all
		fill(f)
		// The guard keeps two refreshes from leaving a mixture of their rows.
		f.Scan(keys.Span{Table: w.Table.ID}, txn.ScanOptions{Mode: txn.Guard}, func(key keys.Key, value []byte) bool {
			w.Table.decode(f, w.Old, nil, key, value)
			return add(f, w.Old, f.Slots[w.Old+columns])
		})
		return w.reconcile(f, all, next)
	}
	return func(next Step) Step { return func(f *Frame) bool { return run(f, next) } }
}

// reconcile makes all its deletions first, so that a unique value is free before it is taken.
func (w *Writer) reconcile(f *Frame, all *sorter, next Step) bool {
	restore := func(first int, image, hiddenKey types.Value) {
		f.Slots[first+len(w.Table.Columns)] = hiddenKey
		w.Table.decode(f, first, nil, w.Table.appendKey(nil, f.Slots[first:]), []byte(image.Text()))
	}
	added, unmatched := newSorter(all.slots, nil), &buffer{slots: all.slots}
	defer added.close(f)
	// Of the old rows that are like the current one, the first so many have been matched by new ones.
	matched := 0
	deleteUnmatched := func() {
		for ; matched < unmatched.rows; matched++ {
			restore(w.Old, unmatched.row(matched)[0], unmatched.row(matched)[1])
			w.Delete(f)
		}
		unmatched.reset(f)
		matched = 0
	}
	all.replay(f, func(f *Frame) bool {
		row := f.Slots[all.slots[0]:]
		if unmatched.rows > 0 && unmatched.row(0)[0].Text() != row[0].Text() {
			deleteUnmatched()
		}
		switch {
		case !row[1].IsNull():
			unmatched.add(f)
		case matched < unmatched.rows:
			matched++
		default:
			added.add(f)
		}
		return true
	})
	deleteUnmatched()
	return added.each(f, func(row []types.Value) bool {
		restore(w.New, row[0], f.newHiddenKey(w.Table.ID))
		return next(f)
	})
}
