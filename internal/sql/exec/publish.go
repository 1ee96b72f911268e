package exec

import (
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/txn"
)

// Publishing is what one kind of write must do for the sake of a table's subscribers.
type Publishing struct {
	// refusal says why they could not follow it.
	refusal *pgerr.Error
	// rewrite is a key that the transaction has written if it has rewritten the table.
	rewrite keys.Key
}

// PublishingOf returns nil if there is nothing to do, as for most tables that are published.
func PublishingOf(t *Table, event catalog.Events) *Publishing {
	p := Publishing{refusal: lackOfIdentity(t, event)}
	if t.Published() && t.RewrittenFrom != 0 {
		p.rewrite = keys.Emptied(t.RewrittenFrom)
	}
	if p.refusal == nil && p.rewrite == nil && !t.LogsOldRows() {
		return nil
	}
	return &p
}

func lackOfIdentity(t *Table, event catalog.Events) *pgerr.Error {
	verb, noun := "update", "updates"
	if event == catalog.OnDelete {
		verb, noun = "delete from", "deletes"
	}
	for _, o := range t.Replication.Outlets {
		unlisted := func(ordinal int) bool { return !slices.Contains(o.Columns, ordinal) }
		switch identity := t.IdentityColumns(); {
		case o.Actions&event&(catalog.OnUpdate|catalog.OnDelete) == 0:
		case len(identity) == 0:
			e := pgerr.New("55000", "cannot %s table %q because it does not have a replica identity and publishes %s", verb, t.Name, noun)
			e.Hint = "Give it a primary key, or set REPLICA IDENTITY using ALTER TABLE."
			return e
		case len(o.Columns) > 0 && (t.Replication.Identity == catalog.ByWholeRow || slices.ContainsFunc(identity, unlisted)):
			e := pgerr.New("42P10", "cannot %s table %q", verb, t.Name)
			e.Detail = "Column list used by the publication does not cover the replica identity."
			return e
		}
	}
	return nil
}

// publish comes before the write of a row. key is that of the old row, or nil if there is none.
func (w *Writer) publish(f *Frame, key keys.Key) {
	if w.Publishing != nil {
		w.Publishing.before(f, w, key)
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
	if key == nil || !w.Table.LogsOldRows() || f.Tx.WrittenSince(key, txn.Outset) {
		return
	}
	old, spaces := w.Table.Codec.AppendPadded(nil, f.Slots[w.Old:])
	f.Check(f.Tx.Padded(spaces))
	n := 0
	for part := range slices.Chunk(old, keys.OldPartBytes) {
		f.Write(keys.Delete, keys.AppendOldPart(make([]byte, 0, 16+len(key)+len(part)), key, n, part), nil)
		n++
	}
}
