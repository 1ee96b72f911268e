package keys

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// Net changes do not always tell what a subscriber must get: not once a transaction has changed a published table and then given it
// another name or other columns, and not where a publication sends only some kinds of write. In format 10, from there on the transaction logs each
// event of its published tables in order, under OldRowTable, and its commit has the note Ordered. See journal/bugs/commit-gives-a-renamed-table-one-name.md.

// Event is one of those.
type Event struct {
	Kind EventKind
	// Write is that of a row. Old is the value that it replaces, if any.
	Write
	Old []byte
	// Tables has those that are emptied, or else the one that is written or redefined.
	Tables []Table
	// Definition counts the earlier definitions of that one.
	Definition int
}

// EventKind tells Events apart.
type EventKind byte

const (
	// FirstWrite is of a row that the transaction had not written, and FurtherWrite of any other.
	FirstWrite EventKind = iota + 1
	FurtherWrite
	// KeyChange says that the next two events, a deletion and an insertion, are one update.
	KeyChange
	// Truncation is one TRUNCATE.
	Truncation
	// EndOfDefinition comes when a table that the transaction has written gets another definition.
	EndOfDefinition
)

const eventTable Table = 0

// Row returns the one under which to log the event. Those sort by their order. Like OrderedNote, it has the hash of the row that is written,
// so that writers of different rows do not conflict.
func (e *Event) Row(order uint32) Key {
	row := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte{0}, uint32(eventTable)), order)
	return binary.BigEndian.AppendUint64(row, xxhash.Sum64(e.Key))
}

// OrderedNote returns the key to delete before the first Event, given the table and any row that are its cause.
func OrderedNote(table Table, row Key) Key {
	return binary.BigEndian.AppendUint64(Redefinition{Table: table, Kind: Ordered}.Key(), xxhash.Sum64(row))
}

// IsEventPart reports whether a key holds a part of an Event.
func (k Key) IsEventPart() bool {
	return k.Table() == OldRowTable && k[HeaderLen:].Table() == eventTable
}

// Bounds returns copies of two keys between which k lies, for an index in memory. Those are k itself, unless it IsEventPart:
// then they leave out its contents, and still enclose no other part.
func (k Key) Bounds() (lower, upper Key) {
	if k.IsEventPart() {
		if _, _, part := k.OldPart(); len(part) > 0 {
			name := len(k) - len(part) - 2
			return bytes.Clone(k[:name+1]), PrefixEnd(k[:name])
		}
	}
	lower = bytes.Clone(k)
	return lower, lower
}

// Append appends the value to log.
func (e *Event) Append(data []byte) []byte {
	data = binary.AppendUvarint(append(data, byte(e.Kind), byte(e.Op)), uint64(e.Definition))
	for _, field := range [][]byte{e.Key, e.Value, e.Old} {
		data = append(binary.AppendUvarint(data, uint64(len(field))), field...)
	}
	for _, id := range e.Tables {
		data = binary.AppendUvarint(data, uint64(id))
	}
	return data
}

// DecodeEvent undoes Append. The result shares the data.
func DecodeEvent(data []byte) Event {
	number := func() int {
		n, size := binary.Uvarint(data)
		data = data[size:]
		return int(n)
	}
	field := func(isThere bool) (value []byte) {
		if n := number(); isThere {
			value, data = data[:n:n], data[n:]
		}
		return value
	}
	var e Event
	e.Kind, e.Op, e.Definition = EventKind(number()), Op(number()), number()
	e.Key, e.Value, e.Old = field(true), field(e.Op == Insert || e.Op == Update), field(e.Op == Update || e.Op == Delete)
	for len(data) > 0 {
		e.Tables = append(e.Tables, Table(number()))
	}
	return e
}
