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

// BeginEvents has the transaction log each keys.Event from now on, for the sake of a table and perhaps of one row.
func (r *Run) BeginEvents(table keys.Table, row keys.Key) {
	if pending := r.Pending(); !pending.LogsEvents {
		pending.LogsEvents = true
		r.SetPending(pending, 0)
		r.Write(keys.Delete, keys.OrderedNote(table, row), nil)
	}
}

// LogEvent does nothing before BeginEvents.
func (r *Run) LogEvent(e keys.Event) {
	if r.Pending().LogsEvents {
		r.logValue(e.Row(uint32(r.Tx.Command())), e.Encode())
	}
}

// keepsKinds reports whether a write must not reach subscribers as one of another kind.
func (w *Writer) keepsKinds(f *Frame) bool {
	return w.Publishing.tellsKindsApart && f.Catalog.Format >= wire.Format10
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
	if !f.Pending().LogsEvents {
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
