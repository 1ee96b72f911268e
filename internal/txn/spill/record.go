package spill

import (
	"encoding/binary"

	"tidewater/internal/base/keys"
)

// Record is one write of a key.
type Record struct {
	// Write is the net effect on the key so far. It has no Op if that is none, as after an insertion and a deletion.
	keys.Write
	// Command is the caller's stamp, which never falls.
	Command uint32
	// Number counts the writes before this one.
	Number int
	// Remark is the caller's, or empty.
	Remark []byte
}

func appendRecord(buf []byte, r *Record) []byte {
	buf = append(binary.AppendUvarint(buf, uint64(len(r.Key))), r.Key...)
	buf = binary.AppendUvarint(append(buf, byte(r.Op)), uint64(r.Changed))
	buf = binary.AppendUvarint(binary.AppendUvarint(buf, uint64(r.Command)), uint64(r.Number))
	buf = append(binary.AppendUvarint(buf, uint64(len(r.Value))), r.Value...)
	return append(buf, 0) // SetRemark replaces this length.
}

func number(data []byte) (uint64, []byte) {
	if data[0] < 0x80 {
		return uint64(data[0]), data[1:]
	}
	v, n := binary.Uvarint(data)
	return v, data[n:]
}

func keyAt(data []byte) keys.Key {
	n, data := number(data)
	return data[:n:n]
}

// parse fills the record from the start of data, and returns the rest.
func (r *Record) parse(data []byte) []byte {
	n, data := number(data)
	r.Key, r.Op = data[:n:n], keys.Op(data[n])
	changed, data := number(data[n+1:])
	command, data := number(data)
	count, data := number(data)
	r.Changed, r.Command, r.Number = keys.ColumnMask(changed), uint32(command), int(count)
	n, data = number(data)
	if r.Value = data[:n:n]; r.Op == 0 || r.Op == keys.Delete {
		r.Value = nil
	}
	n, data = number(data[n:])
	r.Remark = data[:n:n]
	return data[n:]
}

// numbers is a set of records.
type numbers []uint64

func (s numbers) has(n int) bool { return n/64 < len(s) && s[n/64]>>(n%64)&1 != 0 }

func (s *numbers) add(from, to int) {
	*s = append(*s, make([]uint64, max(to/64+1-len(*s), 0))...)
	for n := from; n < to; n++ {
		(*s)[n/64] |= 1 << (n % 64)
	}
}
