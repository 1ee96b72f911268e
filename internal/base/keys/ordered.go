package keys

import "encoding/binary"

// A subscriber knows tables and columns by their names. So once a transaction has changed a published table and then taken a name
// from it, net changes no longer tell which name each write went by. From there on the transaction logs each event of its published
// tables in order, under OldRowTable, and its commit has the note Ordered. See journal/bugs/commit-gives-a-renamed-table-one-name.md.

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
	// Truncation is one TRUNCATE.
	Truncation
	// EndOfDefinition comes when a table that the transaction has written gets another definition.
	EndOfDefinition
)

const eventTable Table = 0

// EventRow returns the row under which to log an Event. They sort by their order.
func EventRow(order uint32) Key {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte{0}, uint32(eventTable)), order)
}

// IsEventPart reports whether a key holds a part of an Event.
func (k Key) IsEventPart() bool {
	return k.Table() == OldRowTable && k[HeaderLen:].Table() == eventTable
}

// Encode returns the value to log.
func (e *Event) Encode() []byte {
	data := binary.AppendUvarint([]byte{byte(e.Kind), byte(e.Op)}, uint64(e.Definition))
	for _, field := range [][]byte{e.Key, e.Value, e.Old} {
		data = append(binary.AppendUvarint(data, uint64(len(field))), field...)
	}
	for _, id := range e.Tables {
		data = binary.AppendUvarint(data, uint64(id))
	}
	return data
}

// DecodeEvent undoes Encode. The result shares the data.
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
	e.Key, e.Value, e.Old = field(e.Op != 0), field(e.Op == Insert || e.Op == Update), field(e.Op == Update || e.Op == Delete)
	for len(data) > 0 {
		e.Tables = append(e.Tables, Table(number()))
	}
	return e
}
