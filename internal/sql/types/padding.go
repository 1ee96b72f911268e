package types

import (
	"bytes"
	"encoding/binary"
)

// A char's trailing spaces are stored as a count, so a field of ten bytes can decode to megabytes. Whatever bounds or
// pays for an encoded value must add its padding to its length, and do so before it decodes it.

// maxRowPadding bounds that of one row.
const maxRowPadding = 2 * MaxLen

// MaxMissingPadding bounds that of a Column's Missing, which every node decodes with each version of the catalog.
const MaxMissingPadding = 1 << 10

func (k Kind) MayBePadded() bool { return k == KindPadded || k == KindArray }

// fieldPadding returns the spaces that the field at the front of src leaves out. A corrupt field has none.
func fieldPadding(src []byte, kind Kind) (spaces int) {
	if !kind.MayBePadded() {
		return 0
	}
	length, n := binary.Uvarint(src)
	if n <= 0 || length > uint64(len(src)-n) {
		return 0
	}
	body := src[n:][:length]
	if kind == KindPadded {
		count, _ := binary.Uvarint(body)
		return int(min(count, 2*MaxLen))
	}
	body = bytes.TrimPrefix(body, []byte{fromZero})
	for len(body) > 0 && Kind(body[0]) < KindArray {
		kind, body = Kind(body[0]), body[1:]
		if kind != KindNull {
			spaces += fieldPadding(body, kind)
			_, body = readField(body, kind, false)
		}
	}
	return spaces
}

// Padding returns the spaces that what AppendValue wrote at the front of src leaves out.
func Padding(src []byte) int {
	if len(src) == 0 {
		return 0
	}
	return fieldPadding(src[1:], Kind(src[0]))
}

// rowPadding adds up the padding of a row's fields.
type rowPadding int

func (p *rowPadding) add(field []byte, kind Kind) error {
	if *p += rowPadding(fieldPadding(field, kind)); *p > maxRowPadding {
		return errRowTooLarge
	}
	return nil
}

// Padding returns the spaces that a row's value leaves out, without decoding them.
func (c *RowCodec) Padding(value []byte) (spaces int) {
	if len(value) == 0 {
		return 0
	}
	count, nulls, src := splitRow(value)
	for i := 0; src != nil && i < min(count, len(c.fields)); i++ {
		if kind := c.fields[i].kind; nulls[i/8]&(1<<(i%8)) == 0 {
			spaces += fieldPadding(src, kind)
			_, src = readField(src, kind, false)
		}
	}
	return spaces
}
