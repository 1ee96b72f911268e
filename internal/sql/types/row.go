package types

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/cockroachdb/apd/v3"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/fail"
)

// Column is what a RowCodec must know of a column.
type Column struct {
	Type Type
	// Missing is the column's value in rows that were written before it was added.
	Missing Value
}

// RowCodec turns a table's rows into keys and values, and back. It is safe for concurrent use.
//
// A value is the number of fields, a bitmap of those that are NULL, and the others as varints or
// counted bytes. The fields are the columns in order, but for those that the key already holds. So
// a column can be added at the end without rewriting a row. One that is dropped keeps its field, which is NULL in later rows.
type RowCodec struct {
	key    []field
	fields []field
	// keyReads is how many leading columns of the key Decode has to pass.
	keyReads int
}

type field struct {
	Column
	kind    Kind
	ordinal int
	// inKey says that the column is decoded from the key.
	inKey bool
}

// DroppedColumn is a field that rows may still have, and that is only passed over.
type DroppedColumn struct {
	// Before is the ordinal of the next column that is left, or their count.
	Before int
	Kind   Kind
}

// noColumn is the ordinal of a DroppedColumn's field.
const noColumn = -1

func (f *field) dropped() bool { return f.ordinal < 0 }

// in returns the field's value in a row.
func (f *field) in(row []Value) Value {
	if f.dropped() {
		return Null
	}
	return row[f.ordinal]
}

// NewRowCodec returns the codec of a table whose primary key is these ordinals of columns. A table
// that makes its own keys may pass none.
func NewRowCodec(columns []Column, key []int, dropped ...DroppedColumn) *RowCodec {
	c := &RowCodec{}
	for i, ordinal := range key {
		t := columns[ordinal].Type
		f := field{Column: columns[ordinal], kind: t.Kind(), ordinal: ordinal, inKey: t.KeyKeepsValue()}
		c.key = append(c.key, f)
		if f.inKey {
			c.keyReads = i + 1
		}
	}
	passDropped := func(before int) {
		for ; len(dropped) > 0 && dropped[0].Before <= before; dropped = dropped[1:] {
			c.fields = append(c.fields, field{kind: dropped[0].Kind, ordinal: noColumn})
		}
	}
	for ordinal, column := range columns {
		passDropped(ordinal)
		if i := slices.Index(key, ordinal); i < 0 || !c.key[i].inKey {
			c.fields = append(c.fields, field{Column: column, kind: column.Type.Kind(), ordinal: ordinal})
		}
	}
	passDropped(len(columns))
	return c
}

// AppendKey appends the row's whole key. The table must have a primary key.
func (c *RowCodec) AppendKey(dst []byte, table keys.Table, row []Value) keys.Key {
	var first [48]byte
	dst = keys.Append(dst, table, AppendKey(first[:0], row[c.key[0].ordinal]))
	for i := 1; i < len(c.key); i++ {
		dst = AppendKey(dst, row[c.key[i].ordinal])
	}
	return dst
}

// AppendValue appends the row's value, which is never empty.
func (c *RowCodec) AppendValue(dst []byte, row []Value) []byte {
	dst, _ = c.AppendPadded(dst, row)
	return dst
}

// AppendPadded is AppendValue, and also returns the trailing spaces that it has counted instead of storing.
func (c *RowCodec) AppendPadded(dst []byte, row []Value) (_ []byte, spaces int) {
	dst = binary.AppendUvarint(dst, uint64(len(c.fields)))
	nulls := len(dst)
	for range (len(c.fields) + 7) / 8 {
		dst = append(dst, 0)
	}
	var padding rowPadding
	for i := range c.fields {
		if v := c.fields[i].in(row); v.IsNull() {
			dst[nulls+i/8] |= 1 << (i % 8)
		} else if v.kind.IsVarint() {
			dst = binary.AppendVarint(dst, v.n)
		} else {
			requireRoom(dst)
			start := len(dst)
			if dst = appendField(dst, v); v.kind.MayBePadded() {
				fail.If(padding.add(dst[start:], v.kind))
			}
		}
	}
	return dst, int(padding)
}

// Decode sets row[i] for each column i that is wanted, and leaves the rest alone. A nil want is all
// columns. The values share no memory with key or value. It returns the padding that they have beyond those.
func (c *RowCodec) Decode(row []Value, want []bool, key keys.Key, value []byte) (int, error) {
	if c.wantsKey(want) {
		if err := c.DecodeKey(row, want, key); err != nil {
			return 0, err
		}
	}
	return c.DecodeFields(row, want, value, nil)
}

func (c *RowCodec) wantsKey(want []bool) bool {
	for i := range c.keyReads {
		if want == nil || want[c.key[i].ordinal] {
			return true
		}
	}
	return false
}

// DecodeFields is Decode for just the columns that the value holds.
func (c *RowCodec) DecodeFields(row []Value, want []bool, value []byte, slab *Slab) (int, error) {
	count, nulls, src := splitRow(value)
	var padding rowPadding
	for i := 0; i < len(c.fields) && src != nil; i++ {
		f := &c.fields[i]
		wanted := !f.dropped() && (want == nil || want[f.ordinal])
		var v Value
		switch {
		case i >= count:
			v = f.Missing
		case nulls[uint(i)/8]&(1<<(uint(i)%8)) != 0:
		case f.kind.IsVarint():
			n, size := readVarint(src)
			if size <= 0 {
				return 0, corrupt("row")
			}
			v, src = Value{kind: f.kind, n: n}, src[size:]
		case wanted && f.kind.MayBePadded() && padding.add(src, f.kind) != nil:
			return 0, errRowTooLarge
		default:
			v, src = slab.ReadField(src, f.kind, wanted)
		}
		if wanted {
			row[f.ordinal] = v
		}
	}
	if src == nil {
		return 0, corrupt("row")
	}
	return int(padding), nil
}

// readVarint is binary.Varint, with no loop for the usual lengths.
func readVarint(src []byte) (n int64, size int) {
	var u uint64
	switch {
	case len(src) >= 1 && src[0] < 0x80:
		u, size = uint64(src[0]), 1
	case len(src) >= 2 && src[1] < 0x80:
		u, size = uint64(src[0]&0x7f)|uint64(src[1])<<7, 2
	default:
		return binary.Varint(src)
	}
	return int64(u>>1) ^ -int64(u&1), size
}

// EachField decodes the columns that a row's value holds, one at a time, so that they need not all be
// in memory at once. It leaves out those that only the key holds, and those added since it was written.
func (c *RowCodec) EachField(value []byte, visit func(ordinal int, v Value)) error {
	count, nulls, src := splitRow(value)
	var padding rowPadding
	for i := 0; src != nil && i < min(count, len(c.fields)); i++ {
		var v Value
		if nulls[i/8]&(1<<(i%8)) == 0 {
			if err := padding.add(src, c.fields[i].kind); err != nil {
				return err
			}
			v, src = readField(src, c.fields[i].kind, !c.fields[i].dropped())
		}
		if !c.fields[i].dropped() {
			visit(c.fields[i].ordinal, v)
		}
	}
	if src == nil {
		return corrupt("row")
	}
	return nil
}

// splitRow returns the parts of a row's value. fields is nil if it is corrupt.
func splitRow(value []byte) (count int, nulls, fields []byte) {
	stored, n := binary.Uvarint(value)
	if n <= 0 || stored > 8*uint64(len(value)-n) {
		return 0, nil, nil
	}
	return int(stored), value[n:], value[n+int(stored+7)/8:]
}

// DecodeKey is Decode for just the columns that the key holds. Those are the primary key's, if
// KeyKeepsValue is true of each.
func (c *RowCodec) DecodeKey(row []Value, want []bool, key keys.Key) error {
	src := key.Columns()
	for i := range c.keyReads {
		f := &c.key[i]
		if f.kind == KindUUID && want != nil && !want[f.ordinal] && len(src) >= uuidKeyLen {
			src = src[uuidKeyLen:]
			continue
		}
		var v Value
		if v, src = readKey(src, f.Type, f.kind); src == nil {
			return corrupt("key")
		}
		if f.inKey && (want == nil || want[f.ordinal]) {
			row[f.ordinal] = v
		}
	}
	return nil
}

// DecodeWholeKey sets every column of the primary key, as the function DecodeKey gives it.
func (c *RowCodec) DecodeWholeKey(row []Value, key keys.Key) (err error) {
	src := key.Columns()
	for i := 0; i < len(c.key) && err == nil; i++ {
		row[c.key[i].ordinal], src, err = DecodeKey(src, c.key[i].Type)
	}
	return err
}

// Lacks returns how many columns were added after value was written. It is negative if value has
// columns that the codec does not know.
func (c *RowCodec) Lacks(value []byte) int {
	count, _ := binary.Uvarint(value)
	lacks := len(c.fields) - int(count)
	for i := count; i < uint64(len(c.fields)); i++ {
		if c.fields[i].dropped() {
			lacks--
		}
	}
	return lacks
}

// AppendValue appends v in a form that says its own kind and loses nothing, for parameters that
// travel to another node and for constants in the catalog.
func AppendValue(dst []byte, v Value) []byte {
	dst = append(dst, byte(v.kind))
	if v.IsNull() {
		return dst
	}
	return appendField(dst, v)
}

// DecodeValue reads what AppendValue wrote from the front of src, and copies it.
func DecodeValue(src []byte) (v Value, rest []byte, err error) {
	if len(src) == 0 || Kind(src[0]) > KindArray || Padding(src) > MaxSize {
		return Null, nil, corrupt("value")
	}
	if Kind(src[0]) == KindNull {
		return Null, src[1:], nil
	}
	if v, rest = readField(src[1:], Kind(src[0]), true); rest == nil {
		return Null, nil, corrupt("value")
	}
	return v, rest, nil
}

// IsVarint reports whether a field of the kind is one varint, and its key that of an integer.
func (k Kind) IsVarint() bool {
	return 1<<k&(1<<KindInt|1<<KindBool|1<<KindDate|1<<KindTimestamp) != uint32(0)
}

// fromZero comes before the elements of an array that begins at 0. No element begins with it.
const fromZero = byte(KindArray)

func appendField(dst []byte, v Value) []byte {
	var body []byte
	switch v.kind {
	case KindInt, KindBool, KindDate, KindTimestamp:
		return binary.AppendVarint(dst, v.n)
	case KindFloat:
		return binary.LittleEndian.AppendUint64(dst, uint64(v.n))
	case KindPadded:
		// The spaces are counted instead of stored: they are often most of a row.
		text := v.significantText()
		return append(appendHeaded(dst, uint64(len(v.Text())-len(text)), len(text)), text...)
	case KindText, KindBytes, KindUUID:
		return append(binary.AppendUvarint(dst, uint64(v.n)), v.Text()...)
	case KindNumeric:
		if s, ok := v.small(); ok {
			return s.appendField(dst)
		}
		d := v.Numeric()
		header := numericHeader(-d.Exponent, d.Form, d.Negative)
		size := (d.Coeff.BitLen() + 7) / 8
		dst = append(appendHeaded(dst, header, size), make([]byte, size)...)
		d.Coeff.FillBytes(dst[len(dst)-size:])
		return dst
	case KindInterval:
		body = v.Interval().appendBinary(make([]byte, 0, 16))
	case KindJSON:
		if v.Size() > maxPlainJSON {
			body = v.appendJSON(nil)
			break
		}
		var length [binary.MaxVarintLen64]byte
		whole := v.appendJSON(dst)
		return slices.Insert(whole, len(dst), binary.AppendUvarint(length[:0], uint64(len(whole)-len(dst)))...)
	case KindArray:
		if v.FirstSubscript() == 0 {
			body = append(body, fromZero)
		}
		for _, elem := range v.Array() {
			body = AppendValue(body, elem)
		}
	}
	return append(binary.AppendUvarint(dst, uint64(len(body))), body...)
}

func numericHeader(scale int32, form apd.Form, negative bool) uint64 {
	return uint64(scale)<<3 | uint64(form)<<1 | uint64(NewBool(negative).n)
}

// appendHeaded begins counted bytes that are a varint and size bytes more.
func appendHeaded(dst []byte, header uint64, size int) []byte {
	var buf [binary.MaxVarintLen64]byte
	n := binary.PutUvarint(buf[:], header)
	return append(binary.AppendUvarint(dst, uint64(n+size)), buf[:n]...)
}

// readField passes one field, and decodes it if it is wanted. rest is nil if src is corrupt.
func readField(src []byte, kind Kind, wanted bool) (v Value, rest []byte) {
	return (*Slab)(nil).readField(src, kind, wanted)
}

func (s *Slab) readField(src []byte, kind Kind, wanted bool) (v Value, rest []byte) {
	switch kind {
	case KindInt, KindBool, KindDate, KindTimestamp:
		if n, size := binary.Varint(src); size > 0 {
			return Value{kind: kind, n: n}, src[size:]
		}
		return Null, nil
	case KindFloat:
		if len(src) < 8 {
			return Null, nil
		}
		return Value{kind: kind, n: int64(binary.LittleEndian.Uint64(src))}, src[8:]
	}
	body, rest := cutCounted(src)
	if wanted && rest != nil {
		if v = s.decodeBody(body, kind); v.IsNull() {
			return Null, nil
		}
	}
	return v, rest
}

// cutCounted passes counted bytes. rest is nil if src is corrupt.
func cutCounted(src []byte) (body, rest []byte) {
	length, size := binary.Uvarint(src)
	if size <= 0 || length > uint64(len(src)-size) {
		return nil, nil
	}
	return src[size : size+int(length)], src[size+int(length):]
}

// decodeBody decodes counted bytes, and returns NULL if they are corrupt.
func (s *Slab) decodeBody(body []byte, kind Kind) Value {
	switch kind {
	case KindPadded:
		spaces, n := binary.Uvarint(body)
		if n <= 0 || spaces > 2*MaxLen {
			return Null
		}
		if spaces == 0 {
			return NewPadded(string(body[n:]))
		}
		return NewPadded(string(body[n:]) + strings.Repeat(" ", int(spaces)))
	case KindNumeric:
		header, n := binary.Uvarint(body)
		if n <= 0 || header>>3 > maxScale {
			return Null
		}
		if v, ok := decodeSmall(header, body[n:]); ok {
			return v
		}
		d := &apd.Decimal{Exponent: -int32(header >> 3), Form: apd.Form(header >> 1 & 3), Negative: header&1 == 1}
		d.Coeff.SetBytes(body[n:])
		return NewNumeric(d)
	case KindInterval:
		if len(body) != 16 {
			return Null
		}
		return NewInterval(durationFromBinary(body))
	case KindJSON:
		doc, err := parseDocument(string(body))
		if err != nil {
			return Null
		}
		return NewJSON(doc)
	case KindArray:
		var elems []Value
		body, beginsAtZero := bytes.CutPrefix(body, []byte{fromZero})
		for len(body) > 0 {
			if Kind(body[0]) == KindArray {
				return Null
			}
			elem, rest, err := DecodeValue(body)
			if err != nil {
				return Null
			}
			elems, body = append(elems, elem), rest
		}
		if beginsAtZero {
			return NewArray(elems).FromZero()
		}
		return NewArray(elems)
	}
	if kind == KindUUID && len(body) != 16 {
		return Null
	}
	return newString(kind, s.string(body))
}
