package types

import (
	"bytes"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/fail"
)

// AppendPatched gives what AppendPadded and Changed would, for a row that is as old encodes it but in the columns that are
// set. It looks at no others of row. The value is nil if old is corrupt, or has other columns than the codec.
func (c *RowCodec) AppendPatched(dst, old []byte, row []Value, set []bool) (value []byte, changed keys.ColumnMask, spaces int) {
	was := newFieldReader(old)
	if was.rest == nil || was.count != len(c.fields) {
		return nil, 0, 0
	}
	dst = append(dst, old[:len(old)-len(was.rest)]...)
	nulls, changed := len(dst)-len(was.nulls), keys.NoColumns
	var padding rowPadding
	// kept begins with the fields that have been passed and have yet to be copied.
	kept := was.rest
	for i := range c.fields {
		f := &c.fields[i]
		field := was.next(i, f.kind)
		if was.rest == nil || f.dropped() && len(field) > 0 {
			return nil, 0, 0
		}
		if !f.dropped() && set[f.ordinal] {
			dst, kept = append(dst, kept[:len(kept)-len(was.rest)-len(field)]...), was.rest
			start, bit := len(dst), byte(1)<<(i%8)
			if dst[nulls+i/8] |= bit; !row[f.ordinal].IsNull() {
				requireRoom(dst)
				dst[nulls+i/8] &^= bit
				dst = appendField(dst, row[f.ordinal])
			}
			if !bytes.Equal(field, dst[start:]) {
				changed = changed.Union(keys.Column(i))
			}
			field = dst[start:]
		}
		if f.kind.MayBePadded() {
			fail.If(padding.add(field, f.kind))
		}
	}
	if len(dst)+len(kept) > 2*MaxLen { // Only AppendPadded can tell whether that is too much.
		return nil, 0, 0
	}
	return append(dst, kept[:len(kept)-len(was.rest)]...), changed, int(padding)
}
