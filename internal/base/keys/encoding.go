package keys

import "tidewater/internal/base/wire"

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
	if len(w.Key) <= maxShort && len(w.Value) <= maxShort && w.Changed < 0x80 {
		c.Print(func(dst []byte) []byte { return w.appendShort(dst) })
		return
	}
	op := w.Op
	if op == Update && w.Changed != Whole {
		op = updateOfColumns
	}
	if wire.Int(c, &op); op == updateOfColumns {
		wire.Int(c, &w.Changed)
	}
	wire.Bytes(c, &w.Key)
	wire.Bytes(c, &w.Value)
}

// In most writes every number takes one byte, as the length of up to maxShort bytes does.
const maxShort = 0x7f - 1

// appendShort encodes such a one. All commits wait for that.
func (w *Write) appendShort(dst []byte) []byte {
	if w.Op == Update && w.Changed != Whole {
		dst = append(dst, byte(updateOfColumns), byte(w.Changed), shortLength(w.Key))
	} else {
		dst = append(dst, byte(w.Op), shortLength(w.Key))
	}
	return append(append(append(dst, w.Key...), shortLength(w.Value)), w.Value...)
}

func shortLength(b []byte) byte {
	if b == nil {
		return 0
	}
	return byte(len(b) + 1)
}

// DecodeAt reads the write at a place in data, and returns the next place, or wire.Bad.
func (w *Write) DecodeAt(data []byte, at int) int {
	op, at := wire.IntAt(data, at)
	if w.Op, w.Changed = Op(op), Whole; w.Op == updateOfColumns {
		var changed uint64
		changed, at = wire.IntAt(data, at)
		w.Op, w.Changed = Update, ColumnMask(changed)
	}
	w.Key, at = wire.BytesAt(data, at)
	w.Value, at = wire.BytesAt(data, at)
	if !w.IsWellFormed() {
		return wire.Bad
	}
	return at
}

// IsWellFormed reports whether the write can be decoded once it has been encoded.
func (w *Write) IsWellFormed() bool {
	return len(w.Key) >= HeaderLen && Insert <= w.Op && w.Op <= Delete && (w.Op == Delete) == (w.Value == nil)
}
