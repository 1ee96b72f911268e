package types

import (
	"bytes"
	"strings"
	"time"
	"unsafe"

	"tidewater/internal/base/pgerr"
)

// Row is a value of the type record, or of a composite type. Each says what its fields are.
type Row struct {
	Fields []Field
	Values []Value
	size   int
}

// Field is a field of a Row.
type Field struct {
	Name string
	Type Type
}

// maxRowSize bounds a row's Size. That counts a row inside another twice, as its text doubles the quotes.
const maxRowSize = 4 * MaxLen

// NewRow returns a row, and keeps both slices.
func NewRow(fields []Field, values []Value) (Value, error) {
	row := &Row{Fields: fields, Values: values, size: int(unsafe.Sizeof(Row{}))}
	for i, v := range values {
		size := v.Size()
		if t := fields[i].Type; t.IsRow() || t.Elem().IsRow() {
			size *= 2
		}
		row.size += size
	}
	if row.size > maxRowSize {
		return Null, pgerr.New(pgerr.LimitExceeded, "a row value may take %d MiB, in which a row inside another counts double", maxRowSize>>20)
	}
	return Value{kind: KindRow, p: unsafe.Pointer(row)}, nil
}

// Row returns a record, which the caller must not change.
func (v Value) Row() *Row { return (*Row)(v.pointer(KindRow)) }

func (r *Row) appendText(dst []byte, zone *time.Location) []byte {
	dst = append(roomForText(dst, Value{kind: KindRow, p: unsafe.Pointer(r)}), '(')
	var text []byte
	for i, v := range r.Values {
		if i > 0 {
			dst = append(dst, ',')
		}
		if v.IsNull() {
			continue
		}
		text = AppendText(text[:0], r.Fields[i].Type, v, zone)
		if len(text) > 0 && !bytes.ContainsAny(text, `(),"\`+spaces) {
			dst = append(dst, text...)
			continue
		}
		dst = append(dst, '"')
		for _, c := range text {
			if c == '"' || c == '\\' {
				dst = append(dst, c)
			}
			dst = append(dst, c)
		}
		dst = append(dst, '"')
	}
	return append(dst, ')')
}

// SplitRow reads the text of a row that has so many fields, and returns the text of each.
func SplitRow(text string, count int) (fields []Value, err error) {
	rest, ok := strings.CutPrefix(strings.TrimLeft(text, spaces), "(")
	for i := 0; ok && i < count; i++ {
		if i > 0 {
			if rest, ok = strings.CutPrefix(rest, ","); !ok {
				break
			}
		}
		var field Value
		field, rest = cutField(rest)
		fields = append(fields, field)
	}
	if !ok || strings.TrimRight(rest, spaces) != ")" {
		return nil, pgerr.New(codeBadText, `malformed record literal: "%s"`, text)
	}
	return fields, nil
}

// cutField reads up to a comma or a parenthesis that is outside quotes. A field without a character is NULL.
func cutField(s string) (field Value, rest string) {
	var b []byte
	for i, quoted := 0, false; i < len(s); i++ {
		switch c := s[i]; {
		case c == '\\' && i+1 < len(s), quoted && strings.HasPrefix(s[i:], `""`):
			i++
			b = append(b, s[i])
		case c == '"':
			quoted = !quoted
		case quoted || c != ',' && c != ')':
			b = append(b, c)
		case i == 0:
			return Null, s
		default:
			return NewText(string(b)), s[i:]
		}
	}
	return Null, ""
}

func (r *Row) appendBinary(dst []byte) []byte {
	dst = network.AppendUint32(dst, uint32(len(r.Values)))
	for i, v := range r.Values {
		dst = append(network.AppendUint32(dst, r.Fields[i].Type.OID), 0xff, 0xff, 0xff, 0xff)
		if start := len(dst); !v.IsNull() {
			dst = AppendBinary(dst, r.Fields[i].Type, v)
			network.PutUint32(dst[start-4:], uint32(len(dst)-start))
		}
	}
	return dst
}

func (r *Row) document(zone *time.Location) (_ *Document, err error) {
	fields := make(map[string]*Document, len(r.Fields))
	for i, field := range r.Fields {
		if fields[field.Name], err = ToDocument(field.Type, r.Values[i], zone); err != nil {
			return nil, err
		}
	}
	return ObjectDocument(fields), nil
}

// members returns an array's elements, or a row's fields.
func (v Value) members() []Value {
	if v.kind == KindRow {
		return v.Row().Values
	}
	return v.Array()
}
