package exec

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"slices"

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
// A plain index repairs. The backfill may commit a stale entry, and its next batch reads those rows
// again and removes it. No stale entry can outlast that, because a writer that finds its row's old
// entry absent has read it with Guard. Writers and the backfill conflict only if a row returns to an
// earlier value, so an index on the hottest column is built at full speed.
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
func (b *Build) mark(row keys.Key) keys.Key {
	mark := slices.Clone(row)
	binary.BigEndian.PutUint32(mark[1:], uint32(b.Progress))
	return mark
}

// claim marks a row, and reports whether it had no mark.
func (b *Build) claim(f *Frame, row keys.Key) bool {
	mark := b.mark(row)
	if f.Get(mark, txn.Guard) != nil {
		return false
	}
	f.Write(keys.Insert, mark, []byte{})
	return true
}

// spoiler returns the key of the error that has spoiled a build. No mark is so short.
func spoiler(progress keys.Table) keys.Key { return keys.Append(nil, progress, nil) }

// RequireUnspoiled raises the error that a writer has met in a build, if any has.
func RequireUnspoiled(r *Run, progress keys.Table, mode txn.ReadMode) {
	if stored := r.Get(spoiler(progress), mode); stored != nil {
		err := new(pgerr.Error)
		fail.If(json.Unmarshal(stored, err))
		fail.Raise(err)
	}
}

// apply is a writer's part.
func (b *Build) apply(f *Frame, w *Writer, hasOld, hasNew bool) {
	if err := f.Tolerate(func() { b.keepUp(f, w, hasOld, hasNew) }); err != nil {
		f.Put(spoiler(b.Progress), fail.Must(json.Marshal(pgerr.From(err))))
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
		if len(f.oldEntry) > 0 && f.Get(f.oldEntry, txn.Guard) != nil {
			f.Write(keys.Delete, f.oldEntry, nil)
		}
		checkKeySize(f.entry, b.Index.Index.Name)
		// The new entry is written unread, so that a rerun on a hot row needs nothing from a store.
		if len(f.entry) > 0 {
			f.Write(keys.Update, f.entry, f.key)
		}
		return
	}
	if f.Get(spoiler(b.Progress), txn.Guard) != nil {
		return // The invariant no longer holds.
	}
	row := w.Old
	if hasNew {
		row = w.New
	}
	unreflected := b.claim(f, w.Table.appendKey(nil, f.Slots[row:]))
	b.reflect(f, hasOld && !unreflected, hasNew)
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

// Backfill fills a Build from the rows of a table.
type Backfill struct {
	Build
	From *Table
	// Each row is decoded into the slots from Row on, and Prepare makes the new row from it.
	Row     int
	Prepare Step
	// Made, if not nil, gets the key that each row has in the Successor. It is for keys that cannot be computed again.
	Made map[string]keys.Key
}

// Batch is what one transaction of a backfill leaves for the next.
type Batch struct {
	// span has the rows that it covered, and no End if it reached the table's.
	span keys.Span
	// entries are those that it wrote and that may be stale.
	entries []keys.Key
}

// Final reports whether the batch has reached the table's end, so that only its repair is left.
func (b *Batch) Final() bool { return b.span.End == nil }

// Run does the batch after last, and returns nil if no other is needed. A limit of 0 is all rows.
func (b *Backfill) Run(f *Frame, last *Batch, limit int) *Batch {
	batch := &Batch{span: keys.Span{Table: b.From.ID}}
	if last != nil {
		b.repair(f, last)
		if last.Final() {
			return nil
		}
		batch.span.Start = last.span.End
	}
	opts, count, size := txn.ScanOptions{Expect: limit}, 0, 0
	if b.Progress == 0 {
		opts.Mode = txn.Guard
	}
	var rows []storedRow
	f.Scan(batch.span, opts, func(key keys.Key, value []byte) bool {
		if limit > 0 && (count == limit || size > batchBytes) {
			batch.span.End = bytes.Clone(key.Columns())
			return false
		}
		count, size = count+1, size+len(key)+len(value)
		if rows = append(rows, storedRow{key, value}); len(rows) == maxBatch {
			b.fill(f, rows, batch)
			rows = rows[:0]
		}
		return true
	})
	b.fill(f, rows, batch)
	if batch.Final() && len(batch.entries) == 0 {
		return nil
	}
	return batch
}

func (b *Backfill) load(f *Frame, row storedRow) {
	b.From.decode(f, b.Row, nil, row.key, row.value)
	b.Prepare(f)
}

// entryOf returns a row's entry, which is empty if it has none. It is in the Run's buffer.
func (b *Backfill) entryOf(f *Frame, row storedRow) keys.Key {
	b.load(f, row)
	b.Index.prepare(f, false, true)
	return f.entry
}

func (b *Backfill) fill(f *Frame, rows []storedRow, batch *Batch) {
	var reads []keys.Key
	// A successor's rows are made only once, since a default may draw from a sequence.
	var made buffer
	if w := b.Successor; w != nil {
		made.slots = Span(w.New, len(w.Table.Columns))
	}
	for _, row := range rows {
		reads = b.keys(f, row, reads)
		made.add(f)
	}
	defer made.reset(f)
	f.Prefetch(reads)
	for i, row := range rows {
		switch {
		case b.repairs():
			b.fillUnmarked(f, row, batch)
		case b.marks() && !b.claim(f, row.key):
		case b.Successor != nil:
			made.load(f, i)
			if b.reflect(f, false, true); b.Made != nil {
				b.Made[string(row.key)] = b.Successor.Table.appendKey(nil, f.Slots[b.Successor.New:])
			}
		default:
			b.load(f, row)
			b.reflect(f, false, true)
		}
	}
}

func (b *Backfill) fillUnmarked(f *Frame, row storedRow, batch *Batch) {
	if entry := b.entryOf(f, row); len(entry) > 0 && f.Get(entry, txn.Plain) == nil {
		checkKeySize(entry, b.Index.Index.Name)
		f.Write(keys.Insert, entry, row.key)
		batch.entries = append(batch.entries, slices.Clone(entry))
	}
}

// keys appends the keys that filling in a row is going to read.
func (b *Backfill) keys(f *Frame, row storedRow, list []keys.Key) []keys.Key {
	if b.marks() {
		list = append(list, b.mark(row.key))
	}
	if b.Successor != nil {
		b.load(f, row)
		return b.Successor.Keys(f, list)
	}
	if entry := b.entryOf(f, row); len(entry) > 0 && (b.repairs() || b.Index.Index.Unique) {
		list = append(list, slices.Clone(entry))
	}
	return list
}

// repair removes the entries of a committed batch that are no longer their rows'.
func (b *Backfill) repair(f *Frame, last *Batch) {
	if len(last.entries) == 0 {
		return
	}
	current := make(map[string]bool, len(last.entries))
	f.Scan(last.span, txn.ScanOptions{Expect: len(last.entries)}, func(key keys.Key, value []byte) bool {
		current[string(b.entryOf(f, storedRow{key, value}))] = true
		return true
	})
	stale := slices.DeleteFunc(slices.Clone(last.entries), func(entry keys.Key) bool { return current[string(entry)] })
	f.Prefetch(stale)
	for _, entry := range stale {
		if f.Get(entry, txn.Plain) != nil {
			f.Write(keys.Delete, entry, nil)
		}
	}
}
