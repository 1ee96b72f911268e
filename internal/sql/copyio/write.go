package copyio

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

const signature = "PGCOPY\n\xff\r\n\x00"

// The control characters that the text format escapes, and the letters that stand for them.
const controls, controlLetters = "\b\f\n\r\t\v", "bfnrtv"

// Header returns what comes before the rows.
func (f *Format) Header() string {
	if f.Binary {
		return signature + "\x00\x00\x00\x00\x00\x00\x00\x00"
	}
	if !f.header {
		return ""
	}
	var line []byte
	for i, c := range f.columns {
		if i > 0 {
			line = append(line, f.delimiter)
		}
		line = f.appendField(line, []byte(c.Name), false)
	}
	return string(f.encoded(line, 0)) + "\n"
}

// Trailer returns what comes after the rows.
func (f *Format) Trailer() string {
	if f.Binary {
		return "\xff\xff"
	}
	return ""
}

// AppendRow appends a row.
func (f *Format) AppendRow(dst []byte, values []types.Value, zone *time.Location) []byte {
	if f.Binary {
		return f.appendBinaryRow(dst, values)
	}
	start := len(dst)
	for i, v := range values {
		if i > 0 {
			dst = append(dst, f.delimiter)
		}
		if v.IsNull() {
			dst = append(dst, f.null...)
			continue
		}
		f.field = types.AppendText(f.field[:0], f.columns[i].Type, v, zone)
		dst = f.appendField(dst, f.field, f.forceQuote[i])
	}
	return append(f.encoded(dst, start), '\n')
}

// encoded converts the end of dst from UTF-8. It raises its error.
func (f *Format) encoded(dst []byte, start int) []byte {
	if f.charset == nil {
		return dst
	}
	return fail.Must(f.charset.Append(dst[:start], dst[start:]))
}

func (f *Format) appendBinaryRow(dst []byte, values []types.Value) []byte {
	dst = binary.BigEndian.AppendUint16(dst, uint16(len(values)))
	for i, v := range values {
		dst = append(dst, 0xff, 0xff, 0xff, 0xff)
		if !v.IsNull() {
			start := len(dst)
			dst = types.AppendBinary(dst, f.columns[i].Type, v)
			binary.BigEndian.PutUint32(dst[start-4:], uint32(len(dst)-start))
		}
	}
	return dst
}

func (f *Format) appendField(dst, field []byte, forceQuote bool) []byte {
	if f.csv {
		return f.appendCSVField(dst, field, forceQuote)
	}
	for _, c := range field {
		if c < ' ' {
			if i := strings.IndexByte(controls, c); i >= 0 {
				dst = append(dst, '\\', controlLetters[i])
				continue
			}
		}
		if c == '\\' || c == f.delimiter {
			dst = append(dst, '\\')
		}
		dst = append(dst, c)
	}
	return dst
}

func (f *Format) appendCSVField(dst, field []byte, forceQuote bool) []byte {
	special := func(c byte) bool { return c == f.delimiter || c == f.quote || c == '\n' || c == '\r' }
	endMarker := len(f.columns) == 1 && bytes.Equal(field, []byte(`\.`))
	if !forceQuote && !endMarker && string(field) != f.null && !slices.ContainsFunc(field, special) {
		return append(dst, field...)
	}
	dst = append(dst, f.quote)
	for _, c := range field {
		if c == f.quote || c == f.escape {
			dst = append(dst, f.escape)
		}
		dst = append(dst, c)
	}
	return append(dst, f.quote)
}
