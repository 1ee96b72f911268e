package fused

import (
	"bytes"
	"encoding/binary"
	"slices"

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
	// column is its own if an update may change it, and otherwise 0.
	column keys.ColumnMask
}

// varintAt returns the number at a place, and the next place, which is beyond the value if that is corrupt.
func varintAt(value []byte, at int) (n int64, next int) {
	var u uint64
	for shift := 0; uint(at) < uint(len(value)); shift += 7 {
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
	if nulls == 0 && o.onlyVarints {
		return r.decodeVarints(o.fields, value, at)
	}
	return r.decodeAny(o.fields, value, at, nulls, slab) <= len(value)
}

// decodeVarints calls nothing, so it keeps all in the processor's registers.
func (r *registers) decodeVarints(fields []field, value []byte, at int) bool {
	for i := range fields {
		if uint(at) >= uint(len(value)) {
			return false
		}
		u := uint64(value[at])
		at++
		for shift := uint(7); u>>(shift&63) != 0 && shift < 64; shift += 7 {
			if uint(at) >= uint(len(value)) {
				return false
			}
			u = u ^ 1<<(shift&63) | uint64(value[at])<<(shift&63)
			at++
		}
		if to := fields[i].value; to != 0 {
			r.kind[to], r.n[to] = fields[i].kind, int64(u>>1)^-int64(u&1)
		}
	}
	return true
}

func (r *registers) decodeAny(fields []field, value []byte, at int, nulls uint64, slab *types.Slab) (next int) {
	for i := range fields {
		f, kind, n := &fields[i], types.KindNull, int64(0)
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
	return at
}

func (r *registers) decodeOther(f *field, value []byte, at int, slab *types.Slab) (next int) {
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
	dst := binary.LittleEndian.AppendUint64(append(t.bytes, o.row.fields), 0)[:start+int(o.row.header)]
	for i := 0; ; i++ {
		var more keys.ColumnMask
		dst = slices.Grow(dst, len(o.fields)*binary.MaxVarintLen64)
		if dst, i, more = r.encodeVarints(dst, o.fields, i); i == len(o.fields) {
			changed |= more
			break
		}
		f, made := &o.fields[i], len(dst)
		switch kind := r.kind[f.value]; kind {
		case types.KindNull:
			dst[start+1+i/8] |= 1 << (i % 8)
		case raw:
			dst = append(dst, r.rawIn(old, f.value)...)
		default:
			dst = types.AppendField(dst, r.get(f.value))
		}
		if changed |= more; f.column != 0 && (f.varint && r.kind[f.old] != r.kind[f.value] || !f.varint && !bytes.Equal(dst[made:], r.rawIn(old, f.old))) {
			changed |= f.column
		}
	}
	if t.bytes = dst; len(dst)-start > maxValue {
		return nil, 0
	}
	return dst[start:len(dst):len(dst)], changed
}

// encodeVarints appends the fields from one on, as long as they are varints and not NULL, and returns the number of the next.
// dst must have room for them all. It calls nothing, so it keeps all in the processor's registers.
func (r *registers) encodeVarints(dst []byte, fields []field, i int) (_ []byte, next int, changed keys.ColumnMask) {
	room, at := dst[:cap(dst)], len(dst)
	for ; uint(i) < uint(len(fields)); i++ {
		f := &fields[i]
		kind, n := r.kind[f.value], r.n[f.value]
		if !f.varint || kind == types.KindNull || kind >= boxed {
			break
		}
		if n != r.n[f.old] || kind != r.kind[f.old] {
			changed |= f.column
		}
		u := uint64(n<<1 ^ n>>63)
		for ; u >= 0x80; u, at = u>>7, at+1 {
			room[at] = byte(u) | 0x80
		}
		room[at] = byte(u)
		at++
	}
	return room[:at], i, changed
}

func (r *registers) rawIn(value []byte, at register) []byte {
	if r.kind[at] != raw {
		return nil
	}
	return value[r.n[at]>>32 : uint32(r.n[at])]
}
