package keys

import (
	"encoding/binary"

	"tidewater/internal/base/wire"
)

// Fields implements wire.Value.
func (k *Key) Fields(c *wire.Codec) {
	wire.Bytes(c, k)
	c.Require(len(*k) >= HeaderLen)
}

// Fields implements wire.Value.
func (s *Span) Fields(c *wire.Codec) {
	wire.Int(c, &s.Table)
	wire.Bytes(c, &s.Start)
	wire.Bytes(c, &s.End)
	wire.Bool(c, &s.Narrow)
	wire.Int(c, &s.Bucket)
}

// Fields implements wire.Value.
func (s *Set) Fields(c *wire.Codec) {
	for i := range s {
		wire.Int(c, &s[i])
	}
}

// An update of only some columns has an op of its own, which they follow. Older logs have none of these.
const updateOfColumns = Delete + 1

// Fields implements wire.Value.
func (w *Write) Fields(c *wire.Codec) {
	if c.Decoding() {
		c.Scan(w.DecodeAt)
		return
	}
	c.Print(w.appendTo)
}

// AppendWrites appends what wire.Slice makes of some writes. All commits wait for that.
func AppendWrites(dst []byte, writes []Write) []byte {
	size := binary.MaxVarintLen32
	for i := range writes {
		size += writes[i].EncodedSize()
	}
	if size > cap(dst)-len(dst) {
		dst = wire.Grow(dst, size)
	}
	dst = binary.AppendUvarint(dst, uint64(len(writes)))
	for i := range writes {
		dst = writes[i].appendTo(dst)
	}
	return dst
}

func (w *Write) appendTo(dst []byte) []byte {
	if w.Op == Update && w.Changed != Whole {
		dst = binary.AppendUvarint(append(dst, byte(updateOfColumns)), uint64(w.Changed))
	} else {
		dst = append(dst, byte(w.Op))
	}
	// In most writes each length takes one byte.
	const maxShort = 0x7f - 1
	if key, value := w.Key, w.Value; len(key) <= maxShort && len(value) <= maxShort && key != nil && value != nil {
		return append(append(append(append(dst, byte(len(key)+1)), key...), byte(len(value)+1)), value...)
	}
	return wire.AppendBytes(wire.AppendBytes(dst, w.Key), w.Value)
}

// DecodeAt reads the write at a place in data, and returns the next place, or wire.Bad.
func (w *Write) DecodeAt(data []byte, at int) int {
	op, at := wire.IntAt(data, at)
	if w.Op, w.Changed = Op(op), Whole; w.Op == updateOfColumns {
		var changed uint64
		changed, at = wire.IntAt(data, at)
		w.Op, w.Changed = Update, ColumnMask(changed)
	}
	if keyEnd, end := shortEnds(data, at); end > 0 {
		w.Key, w.Value, at = data[at+1:keyEnd:keyEnd], data[keyEnd+1:end:end], end
	} else {
		w.Key, at = wire.BytesAt(data, at)
		w.Value, at = wire.BytesAt(data, at)
	}
	if !w.IsWellFormed() {
		return wire.Bad
	}
	return at
}

// shortEnds returns where a key and its value end, if both are there and their lengths take a byte each. Otherwise it returns zeros.
func shortEnds(data []byte, at int) (keyEnd, end int) {
	if uint(at) < uint(len(data)) && int8(data[at]) > 0 {
		if keyEnd = at + int(data[at]); keyEnd < len(data) && int8(data[keyEnd]) > 0 {
			if end = keyEnd + int(data[keyEnd]); end <= len(data) {
				return keyEnd, end
			}
		}
	}
	return 0, 0
}

// IsWellFormed reports whether the write can be decoded once it has been encoded.
func (w *Write) IsWellFormed() bool {
	return len(w.Key) >= HeaderLen && Insert <= w.Op && w.Op <= Delete && (w.Op == Delete) == (w.Value == nil)
}
