package exec

import (
	"encoding/binary"
	"maps"
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/txn"
)

// Each write that subscribers are to get has a remark in the Tx. Mostly nothing comes of those. But if the commit's own writes will not
// tell it all in its order, as when a row was written twice or the commit is in pieces, they become its journal: see keys.JournalID.

// remark has what a keys.Event needs beside the key and the value of its write.
type remark struct {
	kind       remarkKind
	op         keys.Op
	definition int
	// table is that of a write which is no row's. old is the value that the transaction itself had given the row, if it is needed.
	table keys.Table
	old   []byte
}

type remarkKind byte

const (
	// furtherWrite is used only where the reader must know that the transaction has written the row before.
	plainWrite remarkKind = iota
	furtherWrite
	// oldPart is of the value that the next row had before the transaction.
	oldPart
	// firstEmptied begins a TRUNCATE, which has any nextEmptied that follow.
	firstEmptied
	nextEmptied
	endOfDefinition
)

// moves is added to the op of a deletion that is the first half of a change of a key.
const moves keys.Op = 1 << 7

// packBytes is the size from which a journal's pack takes no further event.
const packBytes = 64 << 10

// remark follows a write, and reports whether its key had been written before.
func (r *Run) remark(m remark) (repeats bool) {
	text := binary.AppendUvarint(append(r.remarkText[:0], byte(m.kind), byte(m.op)), uint64(m.definition))
	text = binary.AppendUvarint(text, uint64(m.table))
	return r.Tx.Remark(append(text, m.old...))
}

func parseRemark(text []byte) remark {
	definition, n := binary.Uvarint(text[2:])
	table, more := binary.Uvarint(text[2+n:])
	return remark{remarkKind(text[0]), keys.Op(text[1]), int(definition), keys.Table(table), text[2+n+more:]}
}

// BeginTruncation comes before the first RemarkEmptied of a TRUNCATE. A list of writes does not tell where that begins, unless it is first.
func (r *Run) BeginTruncation() {
	if r.Tx.Command() != txn.Outset {
		r.needJournal()
	}
}

// NotePublishedLate says that the transaction has written a table, and only now publishes it.
func (r *Run) NotePublishedLate(table keys.Table) {
	// One that it has also created or emptied has no net change but insertions.
	if pending := r.Pending(); table.Family() < pending.Committed.NextID {
		pending.PublishedLate = append(slices.Clip(pending.PublishedLate), table)
		r.SetPending(pending, 0)
	}
	r.needJournal()
}

// RemarkEmptied follows the write by which a TRUNCATE announces that it has emptied a published table.
func (r *Run) RemarkEmptied(table keys.Table, isFirst bool) {
	if isFirst {
		r.remark(remark{kind: firstEmptied, table: table})
	} else {
		r.remark(remark{kind: nextEmptied, table: table})
	}
}

// EndDefinition follows the write that tells of a table's changes under a definition which is now replaced.
func (r *Run) EndDefinition(table keys.Table, definition int) {
	r.remark(remark{kind: endOfDefinition, table: table, definition: definition})
	r.LogEvent(keys.Event{Kind: keys.EndOfDefinition, Tables: []keys.Table{table}, Definition: definition})
}

// needJournal has the commit write one. A transaction whose format has none must commit before an upgrade is finalized or not at all,
// since subscribers are promised every change from then on.
func (r *Run) needJournal() {
	switch {
	case r.Catalog.Format < wire.Format11:
		r.Tx.Rely([]keys.Definition{catalog.NetChanges})
		r.Get(keys.OrderedNote(0, nil), txn.ForUpdate) // So that is checked even if all its writes cancel out. Nobody writes this key.
	case r.sending() == Net:
		pending := r.Pending()
		pending.Sending = Journaled
		r.SetPending(pending, 0)
	}
}

// writeRow is Write for a row of the writer's table.
func (w *Writer) writeRow(f *Frame, op keys.Op, key keys.Key, value []byte) {
	if !w.isSent() {
		f.Write(op&^moves, key, value)
		return
	}
	m := remark{op: op, definition: w.Table.Renamings}
	if w.needsOwnOld(f, op) && f.Tx.WrittenSince(key, txn.Outset) {
		m.kind, m.old = furtherWrite, f.Get(key, txn.Plain)
	}
	f.Write(op&^moves, key, value)
	if repeats := f.remark(m); repeats || op&moves != 0 {
		f.needJournal()
	}
}

// needsOwnOld reports whether the event of a write must tell what the transaction had made of its row. That is also how the reader
// finds what was inserted before the table was published.
func (w *Writer) needsOwnOld(f *Frame, op keys.Op) bool {
	if op != keys.Insert && w.Publishing.logsOldRows {
		return true
	}
	pending, _ := f.Tx.Pending().(*Pending)
	return pending != nil && pending.Committed != nil && w.Table.Renamings > 0
}

// noteHeir comes before an entry is inserted in a unique index. If another row has just given up that value, a subscriber
// must get the two in their order, even from a commit whose pieces are sorted by key.
func (x *IndexWriter) noteHeir(f *Frame) {
	if x.Table.Published() && f.sending() == Net && f.Tx.WrittenSince(f.entry, txn.Outset) {
		f.needJournal()
	}
}

// LeavesWorkForCommit comes after a transaction's last statement, and reports whether it may have anything Pending, or need a journal.
func LeavesWorkForCommit(tx txn.Tx) bool { return tx.Pending() != nil || !tx.KeepsOrder() }

// WriteJournal comes after the last write of a row, and does nothing unless the commit needs one.
func (r *Run) WriteJournal() {
	if r.sending() == Net && !r.Tx.KeepsOrder() {
		r.needJournal()
	}
	if r.sending() != Journaled {
		return
	}
	j := journal{run: r, tables: map[keys.Table]bool{}}
	r.Check(r.Tx.EachRemark(j.add))
	if j.endTruncation(); j.events > 0 {
		j.logPack()
		r.Write(keys.Delete, j.id.Note(j.events, j.notedTables()), nil)
	}
}

// journal is one that is being written.
type journal struct {
	run           *Run
	id            keys.JournalID
	pack          []byte
	packs, events int
	// old and emptied are gathered for the next event.
	old     []byte
	emptied []keys.Table
	// tables are those of its events.
	tables map[keys.Table]bool
}

// notedTables let a reader that wants none of them pass over a large commit unread.
func (j *journal) notedTables() []keys.Table {
	if j.run.Catalog.Format < wire.Format12 || len(j.tables) > keys.MostNotedTables {
		return nil
	}
	return slices.Sorted(maps.Keys(j.tables))
}

func (j *journal) add(key keys.Key, value, text []byte) error {
	m := parseRemark(text)
	if j.run.Tick(); m.kind != nextEmptied {
		j.endTruncation()
	}
	switch m.kind {
	case oldPart:
		_, _, part := key.OldPart()
		j.old = append(j.old, part...)
	case firstEmptied, nextEmptied:
		j.emptied = append(j.emptied, m.table)
	case endOfDefinition:
		j.append(&keys.Event{Kind: keys.EndOfDefinition, Tables: []keys.Table{m.table}, Definition: m.definition})
	case plainWrite, furtherWrite:
		tables := []keys.Table{key.Table()}
		if m.op&moves != 0 {
			j.append(&keys.Event{Kind: keys.KeyChange, Tables: tables})
		}
		e := keys.Event{Kind: keys.FirstWrite, Write: keys.Write{Op: m.op &^ moves, Key: key, Value: value}, Old: j.old, Tables: tables, Definition: m.definition}
		if m.kind == furtherWrite {
			e.Kind, e.Old = keys.FurtherWrite, m.old
		}
		j.append(&e)
		j.old = j.old[:0]
	}
	return nil
}

func (j *journal) endTruncation() {
	if j.emptied != nil {
		j.append(&keys.Event{Kind: keys.Truncation, Tables: j.emptied})
		j.events, j.emptied = j.events+len(j.emptied), nil // Its tables may go in several messages.
	}
}

func (j *journal) append(e *keys.Event) {
	if len(j.pack) >= packBytes {
		j.logPack()
	}
	for _, table := range e.Tables {
		j.tables[table] = true
	}
	j.pack, j.events = e.AppendToPack(j.pack), j.events+1
}

func (j *journal) logPack() {
	if j.packs == 0 {
		j.id = keys.NewJournalID(j.pack)
	}
	for part := range keys.OldParts(j.id.Row(j.packs), j.pack, keys.JournalPartBytes) {
		j.run.Write(keys.Delete, part, nil)
	}
	j.pack, j.packs = j.pack[:0], j.packs+1
}
