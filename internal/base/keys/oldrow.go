package keys

import "encoding/binary"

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

// OldPart returns what AppendOldPart was given for a key of OldRowTable.
func (k Key) OldPart() (row Key, n int, part []byte) {
	end := len(k) - 2
	start := end - int(binary.BigEndian.Uint16(k[end:]))
	return k[HeaderLen : start-4], int(binary.BigEndian.Uint32(k[start-4:])), k[start:end:end]
}
