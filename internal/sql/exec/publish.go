package exec

import (
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/fail"
	"tidewater/internal/txn"
)

// Publishing is what one kind of write must do for the sake of a table's subscribers.
type Publishing struct {
	// refusal says why they could not follow it.
	refusal *pgerr.Error
	// rewrite is a key that the transaction has written if it has rewritten the table.
	rewrite keys.Key
	// logsSteps says that rows may pass unique values to each other: see keys.Step.
	logsSteps bool
	// tellsKindsApart says that some publication sends one kind of write, and not another.
	tellsKindsApart bool
	// logsOldRows is the table's LogsOldRows.
	logsOldRows bool
}

// PublishingOf returns nil if there is nothing to do, as for most tables that are not published.
func PublishingOf(t *Table, refusal *pgerr.Error) *Publishing {
	p := Publishing{refusal: refusal, logsSteps: t.Published() && t.HasUniqueIndex(), tellsKindsApart: t.PartlyPublished(), logsOldRows: t.LogsOldRows()}
	if t.Published() && t.RewrittenFrom != 0 {
		p.rewrite = keys.Emptied(t.RewrittenFrom)
	}
	if p.refusal == nil && !t.Published() && !t.LogsOldRows() {
		return nil
	}
	return &p
}

// publish comes before the write of a row. key is that of the old row, or nil if there is none.
func (w *Writer) publish(f *Frame, key keys.Key) {
	if w.Publishing != nil {
		w.Publishing.before(f, w, key)
	}
	if key != nil {
		w.logSincePublished(f, key, keys.Update)
	}
}

// logSincePublished comes before a write, whose op is Update if the row is there. See keys.SincePublished.
func (w *Writer) logSincePublished(f *Frame, key keys.Key, op keys.Op) {
	if !w.Table.Published() || f.Tx.Pending() == nil || !slices.Contains(f.Pending().PublishedLate, w.Table.ID) || f.sending() != Net {
		return
	}
	if op == keys.Insert && !f.Tx.WrittenSince(key, txn.Outset) {
		return // Its net change can only be an insertion.
	}
	row := keys.SincePublished(key)
	logged := func(op keys.Op) bool {
		return f.Tx.WrittenSince(keys.AppendOldPart(nil, row, 0, []byte{byte(op)}), txn.Outset)
	}
	if !logged(keys.Insert) && !logged(keys.Update) {
		f.logValue(row, []byte{byte(op)})
	}
}

func (p *Publishing) before(f *Frame, w *Writer, key keys.Key) {
	if p.refusal != nil {
		refusal := *p.refusal
		fail.Raise(&refusal)
	}
	// Subscribers are sent nothing of a rewrite, and its commit could not tell this write from the rewrite's own.
	if p.rewrite != nil && f.Tx.WrittenSince(p.rewrite, txn.Outset) {
		fail.With(pgerr.NotSupported, "cannot write to published table %q in the transaction that has rewritten it; commit the ALTER TABLE first", w.Table.Name)
	}
	// A commit has one write for each row, so only the row as the transaction found it counts.
	if key == nil || !w.logsOldRows(f) || f.Tx.WrittenSince(key, txn.Outset) {
		return
	}
	old, spaces := f.encode(nil, w.Table, f.Slots[w.Old:])
	f.Check(f.Tx.Padded(spaces))
	for part := range keys.OldParts(key, old, keys.OldPartBytes) {
		if f.Write(keys.Delete, part, nil); w.isSent() {
			f.remark(remark{kind: oldPart})
		}
	}
}

// logValue leaves a value in the commit log alone.
func (r *Run) logValue(row keys.Key, value []byte) {
	for part := range keys.OldParts(row, value, keys.OldPartBytes) {
		r.Write(keys.Delete, part, nil)
	}
}

func (w *Writer) logsOldRows(f *Frame) bool {
	return w.Table.IdentifiedByOldRow() || w.Table.LogsOldRows() && f.Catalog.Format >= wire.Format10
}

func (w *Writer) logsSteps(f *Frame) bool {
	return w.Publishing != nil && w.Publishing.logsSteps && f.Catalog.Format == wire.Format10 && f.sending() == Net
}

// logStep writes, so no two steps have one command.
func (f *Frame) logStep(row keys.Key, value []byte) {
	f.logValue(keys.Step(row, uint32(f.Tx.Command())), value)
}

// logRebirth comes before an insertion. If the transaction has deleted a row of that key, a step without a value says so.
func (w *Writer) logRebirth(f *Frame, key keys.Key) {
	if w.logsSteps(f) && f.Tx.WrittenSince(key, txn.Outset) {
		f.logStep(key, nil)
	}
}

// maintainUpdated is maintain for a row that has just been given f.value.
func (w *Writer) maintainUpdated(f *Frame, key keys.Key) {
	if !w.logsSteps(f) || len(w.Indexes)+len(w.Builds) == 0 {
		w.maintain(f, true, true)
		return
	}
	key, value := slices.Clone(key), slices.Clone(f.value) // The indexes use those buffers.
	if w.maintain(f, true, true) {
		f.logStep(key, value)
	}
}
