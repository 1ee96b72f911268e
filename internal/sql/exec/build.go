package exec

import (
	"bytes"
	"encoding/json"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/txn"
)

// Build is an index, or a successor of the table, that is being filled while traffic runs.
//
// The backfill's scan is not checked at commit, or no batch of a busy table would ever pass. So a
// writer may change a row between the backfill's read of it and its commit. There are two answers.
//
// A plain index repairs. The backfill may commit a stale entry. But a writer that finds its row's old
// entry absent lists it in Progress as a suspect. Once all rows have their entries, the build's status
// says so, and the suspects that are stale are removed. A writer that lists one guards the status, so none comes
// too late. It does not guard the entry, or a writer of many rows would lose to every batch. Writers and batches
// conflict only if a row returns to an earlier value, so an index on the hottest column is built at full speed.
//
// A unique index or a primary key cannot have a stale entry even briefly, since it would refuse a
// good row. These mark. Invariant: a row with a mark in Progress is fully reflected in what is built,
// and a row without one is not there at all. Whoever first reflects a row, the backfill or a writer,
// inserts its mark, so if they race they conflict. Updates that leave the index alone do not.
// An index with ByRow marks too, since a repair could not tell a stale entry by computing it again.
//
// A build is undecided, and its builder may be gone, so no writer may fail on its account. One whose
// row does not fit commits all the same, and spoils the build, which then fails with that error.
type Build struct {
	// Progress is 0 if the whole build is one transaction, which needs neither.
	Progress keys.Table
	// One of these is set.
	Index     *IndexWriter
	Successor *Writer
}

// IsBuiltByMarks reports whether an index's build marks, and does not repair.
func IsBuiltByMarks(index *catalog.Index) bool { return index.Unique || index.ByRow != 0 }

func (b *Build) repairs() bool {
	return b.Progress != 0 && b.Index != nil && !IsBuiltByMarks(b.Index.Index)
}

func (b *Build) marks() bool { return b.Progress != 0 && !b.repairs() }

// mark returns the key of a row's mark, which lies in the row's own bucket.
func (b *Build) mark(row keys.Key) keys.Key { return row.In(b.Progress) }

// claim marks a row, and reports whether it had no mark.
func (b *Build) claim(f *Frame, row keys.Key) bool {
	mark := b.mark(row)
	if f.Get(mark, txn.Guard) != nil {
		return false
	}
	f.Write(keys.Insert, mark, []byte{})
	return true
}

// status returns the key that has the error which has spoiled a build, or is empty once a build that repairs
// has been filled. No mark or suspect is so short.
func status(progress keys.Table) keys.Key { return keys.Append(nil, progress, nil) }

// Spoil has a build fail with an error.
func Spoil(r *Run, progress keys.Table, err error) {
	r.Put(status(progress), fail.Must(json.Marshal(pgerr.From(err))))
}

// RequireUnspoiled raises the error that a writer has met in a build, if any has.
func RequireUnspoiled(r *Run, progress keys.Table, mode txn.ReadMode) {
	if stored := r.Get(status(progress), mode); len(stored) > 0 {
		err := new(pgerr.Error)
		fail.If(json.Unmarshal(stored, err))
		fail.Raise(err)
	}
}

// apply is a writer's part.
func (b *Build) apply(f *Frame, w *Writer, hasOld, hasNew bool) {
	if err := f.Tolerate(func() { b.keepUp(f, w, hasOld, hasNew) }); err != nil {
		Spoil(f.Run, b.Progress, err)
	}
}

func (b *Build) keepUp(f *Frame, w *Writer, hasOld, hasNew bool) {
	if b.Index != nil && b.Index.Index.ByRow == 0 { // ByRow does not tell what the backfill is about to write.
		b.Index.prepare(f, hasOld, hasNew)
		if bytes.Equal(f.oldEntry, f.entry) {
			return
		}
	}
	if b.repairs() {
		if len(f.oldEntry) > 0 && b.hasOldEntry(f) {
			f.Write(keys.Delete, f.oldEntry, nil)
		} else if len(f.oldEntry) > 0 && len(f.oldEntry) <= MaxKeyBytes {
			f.Write(keys.Update, keys.Key(f.oldEntry).In(b.Progress), f.key)
		}
		checkKeySize(f.entry, b.Index.Index.Name)
		// The new entry is written unread, so that a rerun on a hot row needs nothing from a store.
		if len(f.entry) > 0 {
			f.Write(keys.Update, f.entry, f.key)
		}
		return
	}
	if f.Get(status(b.Progress), txn.Guard) != nil {
		return // The invariant no longer holds.
	}
	row := w.Old
	if hasNew {
		row = w.New
	}
	unreflected := b.claim(f, w.Table.appendKey(nil, f.Slots[row:]))
	b.reflect(f, hasOld && !unreflected, hasNew)
}

// hasOldEntry reports whether a writer is to delete its row's old entry. If not, the repairs will see to it.
func (b *Build) hasOldEntry(f *Frame) bool {
	if f.Get(f.oldEntry, txn.Unchecked) != nil {
		return true
	}
	// A rerun may have been shown what its first attempt saw, before the build was filled.
	filled := f.Get(status(b.Progress), txn.Guard) != nil
	return filled && f.Get(f.oldEntry, txn.Guard) != nil
}

// endFilling aborts the writers that are about to list suspects.
func (b *Build) endFilling(f *Frame) {
	if key := status(b.Progress); b.repairs() && f.Get(key, txn.Guard) == nil {
		f.Write(keys.Insert, key, []byte{})
	}
}

func (b *Build) reflect(f *Frame, hasOld, hasNew bool) {
	switch {
	case !hasOld && !hasNew:
	case b.Index != nil:
		b.Index.apply(f, hasOld, hasNew)
	case !hasNew:
		b.Successor.Delete(f)
	case hasOld:
		b.Successor.Validate(f)
		b.Successor.Update(f)
	default:
		b.Successor.Validate(f)
		b.Successor.Insert(f)
	}
}
