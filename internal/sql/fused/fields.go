package fused

import (
	"bytes"
	"encoding/binary"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/types"
)

// This file codes the usual row as a types.RowCodec does. That has all of its table's fields, and at most maxFields.

const maxFields = 64

// rowLayout has the number of a table's fields, and the length of that and of the bitmap of NULLs.
type rowLayout struct{ fields, header uint8 }

func layoutOf(fields int) rowLayout { return rowLayout{uint8(fields), uint8(1 + (fields+7)/8)} }

// nulls returns a row's bitmap, and reports whether that is a usual row.
func (l rowLayout) nulls(value []byte) (bitmap uint64, usual bool) {
	if len(value) < int(l.header) || len(value) > maxValue || value[0] != l.fields {
		return 0, false
	}
	for i := l.header - 1; i > 0; i-- {
		bitmap = bitmap<<8 | uint64(value[i])
	}
	return bitmap, true
}

// field is one of a row's. A read sets its registers, unless they are 0.
type field struct {
	kind   types.Kind
	varint bool
	// A write takes the field from value. old is as the row had it, and raw unless the field is a varint.
	value, old register
	// set says that an update may change it.
	set bool
}

// varintAt returns the number at a place, and the next place, which is beyond the value if that is corrupt.
func varintAt(value []byte, at int) (n int64, next int) {
	var u uint64
	for shift := 0; at < len(value); shift += 7 {
		b := value[at]
		if at, u = at+1, u|uint64(b&0x7f)<<(shift&63); b < 0x80 {
			return int64(u>>1) ^ -int64(u&1), at
		}
	}
	return 0, at + 1
}

// decode reports false unless it is a usual row.
func (r *registers) decode(o *operands, value []byte, slab *types.Slab) bool {
	nulls, usual := o.row.nulls(value)
	if !usual {
		return false
	}
	at := int(o.row.header)
	for _, f := range o.fields {
		kind, n := types.KindNull, int64(0)
		switch {
		case nulls&1 != 0:
			r.kind[f.old] = types.KindNull
		case f.varint:
			kind = f.kind
			n, at = varintAt(value, at)
		default:
			at, nulls = r.decodeOther(f, value, at, slab), nulls>>1
			continue
		}
		if nulls >>= 1; f.value != 0 {
			r.kind[f.value], r.n[f.value] = kind, n
		}
	}
	return at <= len(value)
}

func (r *registers) decodeOther(f field, value []byte, at int, slab *types.Slab) (next int) {
	v, rest := slab.ReadField(value[min(at, len(value)):], f.kind, f.value != 0)
	if rest == nil || f.value != 0 && !r.set(f.value, v) {
		return len(value) + 1
	}
	if next = len(value) - len(rest); f.old != 0 {
		r.kind[f.old], r.n[f.old] = raw, int64(at)<<32|int64(next)
	}
	return next
}

func (r *registers) decodeKey(fields []keyField, columns []byte) bool {
	for _, f := range fields {
		v, rest, err := types.DecodeKey(columns, f.typ)
		if columns = rest; err != nil || f.to != 0 && !r.set(f.to, v) {
			return false
		}
	}
	return true
}

// encode returns a row's new value, or nil if that is too long, and what it changes of the old.
func (r *registers) encode(t *Tx, o *operands, old []byte) (value []byte, changed keys.ColumnMask) {
	start, changed := len(t.bytes), keys.NoColumns
	dst := append(t.bytes, o.row.fields)
	for range o.row.header - 1 {
		dst = append(dst, 0)
	}
	for i, f := range o.fields {
		kind, n, made := r.kind[f.value], r.n[f.value], len(dst)
		switch kind {
		case types.KindNull:
			dst[start+1+i/8] |= 1 << (i % 8)
		case raw:
			dst = append(dst, r.rawIn(old, f.value)...)
		case boxed:
			dst = types.AppendField(dst, r.boxes[n])
		default:
			dst = binary.AppendVarint(dst, n)
		}
		switch {
		case !f.set:
		case f.varint && kind == r.kind[f.old] && n == r.n[f.old]:
		case !f.varint && bytes.Equal(dst[made:], r.rawIn(old, f.old)):
		default:
			changed |= keys.Column(i)
		}
	}
	if t.bytes = dst; len(dst)-start > maxValue {
		return nil, 0
	}
	return dst[start:len(dst):len(dst)], changed
}

func (r *registers) rawIn(value []byte, at register) []byte {
	if r.kind[at] != raw {
		return nil
	}
	return value[r.n[at]>>32 : uint32(r.n[at])]
}
