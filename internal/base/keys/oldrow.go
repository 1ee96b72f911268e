package keys

import (
	"encoding/binary"
	"iter"
)

// OldRowTable has no rows. A transaction that must tell what a row was before it deletes keys of this table that never
// were, and that hold the old value in parts. So the commit log has that value, and no store keeps it. The id is that
// of an index, so that a large commit stages these writes like any others. See journal/replication.md.
const OldRowTable = EmptiedTable + 1<<familyBits

// OldPartBytes is how much of a value one such key holds.
const OldPartBytes = 4 << 10

// AppendOldPart appends the key that holds part number n of a row's old value. A table's parts are in the order of their rows.
func AppendOldPart(dst []byte, row Key, n int, part []byte) Key {
	dst = binary.BigEndian.AppendUint32(append(dst, row[0]), uint32(OldRowTable))
	dst = binary.BigEndian.AppendUint32(append(dst, row...), uint32(n))
	return binary.BigEndian.AppendUint16(append(dst, part...), uint16(len(part)))
}

// OldParts returns the keys that hold a row's old value. An empty one takes one part.
func OldParts(row Key, value []byte, partBytes int) iter.Seq[Key] {
	return func(yield func(Key) bool) {
		for n, rest := 0, value; n == 0 || len(rest) > 0; n++ {
			part := rest[:min(len(rest), partBytes)]
			if rest = rest[len(part):]; !yield(AppendOldPart(make([]byte, 0, 16+len(row)+len(part)), row, n, part)) {
				return
			}
		}
	}
}

// OldPart returns what AppendOldPart was given for a key of OldRowTable.
func (k Key) OldPart() (row Key, n int, part []byte) {
	end := len(k) - 2
	start := end - int(binary.BigEndian.Uint16(k[end:]))
	return k[HeaderLen : start-4], int(binary.BigEndian.Uint32(k[start-4:])), k[start:end:end]
}

// A commit has only the net change of each row, and no order of those will do for a subscriber whose rows have swapped unique values.
// So in format 10 a published table also logs its steps: each write after which a row has another unique value. A step goes as the old value of
// a row of OldRowTable itself, which no reader of old rows asks for.

// Step returns the row under which to log a step. A table's steps sort by their order.
func Step(row Key, order uint32) Key {
	step := binary.BigEndian.AppendUint32([]byte{byte(row.Table())}, uint32(OldRowTable))
	return append(binary.BigEndian.AppendUint32(step, order), row...)
}

// SteppedRow returns the row that Step was given, and false for any other key.
func (k Key) SteppedRow() (Key, bool) {
	if k.Table() != OldRowTable {
		return nil, false
	}
	return k[HeaderLen+4:], true
}

// SincePublished returns the row under which to log the Op of a row's first write after its table was published, if the transaction
// had written that table before. Subscribers are sent none of the earlier updates and deletions.
func SincePublished(row Key) Key { return Append(nil, EmptiedTable, row) }

// RowSincePublished returns the row that SincePublished was given, and false for any other key under which a value is logged.
func (k Key) RowSincePublished() (Key, bool) { return k.Columns(), k.Table() == EmptiedTable }
