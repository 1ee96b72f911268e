package exec

import (
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/txn"
)

// TableName is what a subscriber knows a table by.
type TableName struct {
	catalog.Namespace
	Name string
}

// Sending says from what subscribers will be sent a transaction's changes.
type Sending uint8

const (
	// Net is from the commit's writes, of which there is one for each row.
	Net Sending = iota
	// Evented is for format 10. The transaction logs each further keys.Event as it happens.
	Evented
	// Journaled is from a journal of all events, which is written at the commit.
	Journaled
)

func (r *Run) sending() Sending {
	if pending, ok := r.Tx.Pending().(*Pending); ok {
		return pending.Sending
	}
	return Net
}

// BeginEvents has subscribers get each keys.Event, at least from now on, for the sake of a table and perhaps of one row.
func (r *Run) BeginEvents(table keys.Table, row keys.Key) {
	r.needJournal()
	if pending := r.Pending(); pending.Sending == Net {
		pending.Sending = Evented
		r.SetPending(pending, 0)
		r.Write(keys.Delete, keys.OrderedNote(table, row), nil)
	}
}

// LogEvent does nothing unless the transaction is Evented.
func (r *Run) LogEvent(e keys.Event) {
	if r.sending() == Evented {
		r.logValue(e.Row(uint32(r.Tx.Command())), e.Append(nil))
	}
}

// keepsKinds reports whether a write must not reach subscribers as one of another kind.
func (w *Writer) keepsKinds(f *Frame) bool {
	return w.Publishing.tellsKindsApart && f.Catalog.Format == wire.Format10
}

// isSent is false for the writers of a rewrite or a build too.
func (w *Writer) isSent() bool { return w.Publishing != nil && w.Table.Published() }

// logKeyChange comes before the deletion and the insertion that make up such an update.
func (w *Writer) logKeyChange(f *Frame, old keys.Key) {
	if !w.isSent() {
		return
	}
	if w.keepsKinds(f) {
		f.BeginEvents(w.Table.ID, old)
	}
	f.LogEvent(keys.Event{Kind: keys.KeyChange, Write: keys.Write{Key: old}, Tables: []keys.Table{w.Table.ID}})
}

// logWrite comes before the write of a row, and before its step.
func (w *Writer) logWrite(f *Frame, op keys.Op, key keys.Key, value []byte) {
	if !w.isSent() {
		return
	}
	if w.keepsKinds(f) && op != keys.Update && f.Tx.WrittenSince(key, txn.Outset) {
		f.BeginEvents(w.Table.ID, key) // The net change would be an update, or nothing.
	}
	if f.sending() != Evented {
		return
	}
	e := keys.Event{Kind: keys.FirstWrite, Write: keys.Write{Op: op, Key: key, Value: value}, Tables: []keys.Table{w.Table.ID}, Definition: w.Table.Renamings}
	if f.Tx.WrittenSince(key, txn.Outset) {
		e.Kind = keys.FurtherWrite
	}
	if op != keys.Insert {
		e.Old = f.Get(key, txn.Plain) // With this read the update no longer commutes, so the commit stores the value that is logged.
	}
	f.LogEvent(e)
}
