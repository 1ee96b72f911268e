package exec

import (
	"tidewater/internal/base/keys"
	"tidewater/internal/txn"
)

// At READ COMMITTED a write locks its row, as strongly as in PostgreSQL, and an insertion its unique keys. At any other level these do nothing.

// locksWritesTo reports whether the transaction is at that level, and another could write the table too.
func (r *Run) locksWritesTo(t *Table) bool { return r.ByStatement != nil && !t.Temporary() }

func (r *Run) claim(t *Table, row keys.Key, mode txn.ReadMode) {
	if r.locksWritesTo(t) {
		r.Check(r.ByStatement.Claim(row, mode))
	}
}

// awaitRivals follows the finding of a row that has a key which is to be inserted. An open transaction may be about to free that.
func (r *Run) awaitRivals(t *Table, row keys.Key) {
	if r.locksWritesTo(t) {
		r.Check(r.ByStatement.AwaitRivals(row))
	}
}

func (w *Writer) claimToUpdate(f *Frame, row keys.Key) {
	if !f.locksWritesTo(w.Table) {
		return
	}
	f.claim(w.Table, row, txn.ForNoKeyUpdate)
	w.overwrite(f, row)
}

func (w *Writer) overwrite(f *Frame, row keys.Key) {
	if w.Overwrite != nil && f.locksWritesTo(w.Table) {
		f.Check(f.ByStatement.Overwrite(row, w.Overwrite(f)))
	}
}

// Moved follows an update that has put the new row under another key, in this table or another partition.
func (w *Writer) Moved(f *Frame, to *Table) {
	if w.Overwrite != nil && f.locksWritesTo(w.Table) {
		f.Check(f.ByStatement.Moved(w.Table.appendKey(nil, f.Slots[w.Old:]), w.Overwrite(f), to.appendKey(nil, f.Slots[w.New:]), to))
	}
}

// ClaimForTriggers comes before the BEFORE triggers of an update or a deletion. One that skips the row, or fails, must go by a rival's outcome too.
func (w *Writer) ClaimForTriggers(f *Frame) {
	if f.locksWritesTo(w.Table) {
		f.oldKey = w.Table.appendKey(f.oldKey[:0], f.Slots[w.Old:])
		f.claim(w.Table, f.oldKey, txn.ForNoKeyUpdate)
	}
}

// ClaimToMove comes before an update takes the old row out of its partition, which is a deletion to the writers that do it.
func (w *Writer) ClaimToMove(f *Frame) {
	f.oldKey = w.Table.appendKey(f.oldKey[:0], f.Slots[w.Old:])
	w.claimToUpdate(f, f.oldKey)
}
