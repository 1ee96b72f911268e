package copyio

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"
	"unicode/utf8"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

const badFormat pgerr.Code = "22P04"

// Reader decodes the whole input of a COPY FROM.
type Reader struct {
	*Format
	// Grown, if set, is told the size of the row so far after each of its values.
	Grown func(size int)

	// data is the next of the input, and left how many more bytes rest has.
	data []byte
	rest io.Reader
	left int64
	zone *time.Location
	line int
	// badColumn names the one whose value could not be read.
	badColumn string
	// ending is that of the first line.
	ending string
	row    []types.Value
	// size is that of the row's values so far.
	size int
}

// NewReader returns a reader of data, which it does not change.
func (f *Format) NewReader(data []byte, zone *time.Location) *Reader {
	return &Reader{Format: f, data: data, zone: zone, row: make([]types.Value, len(f.columns))}
}

// Continue says that the input goes on after the data, for so many bytes.
func (r *Reader) Continue(rest io.Reader, size int64) { r.rest, r.left = rest, size }

const (
	readAtOnce = 1 << 20
	maxLine    = 512 << 20
)

// fill makes data have at least n bytes, or all of the input that is left. What was taken from it stays valid.
func (r *Reader) fill(n int) error {
	if n <= len(r.data) || r.left == 0 {
		return nil
	}
	if n > maxLine {
		return pgerr.New(pgerr.LimitExceeded, "a row of COPY's data may have %d MiB", maxLine>>20)
	}
	more := min(int64(max(n, readAtOnce)), r.left)
	data := make([]byte, int64(len(r.data))+more)
	if _, err := io.ReadFull(r.rest, data[copy(data, r.data):]); err != nil {
		return pgerr.New("58030", "the node cannot read COPY's data back from its scratch file: %v; check its disk, or connect to another node", err)
	}
	r.data, r.left = data, r.left-more
	return nil
}

// Next returns a row that is valid until the next call, or io.EOF.
func (r *Reader) Next() ([]types.Value, error) {
	err := r.next()
	if err != nil && err != io.EOF {
		return nil, inLine(err, r.line, r.badColumn)
	}
	return r.row, err
}

// InRow adds to an error the line of the row that has caused it. The first row is 1.
func (r *Reader) InRow(err error, row int) error {
	if r.header {
		row++
	}
	return inLine(err, row, "")
}

func inLine(err error, line int, column string) error {
	if column != "" {
		column = ", column " + column
	}
	e := *pgerr.From(err)
	e.Detail = strings.TrimSpace(fmt.Sprintf("%s In line %d of the COPY's data%s.", e.Detail, line, column))
	return &e
}

// grow counts a value of the row. Padding can make it far larger than its input.
func (r *Reader) grow(v types.Value) error {
	if r.size += v.Size(); r.size > types.MaxSize {
		return types.ErrTooLarge
	}
	if r.Grown != nil {
		r.Grown(r.size)
	}
	return nil
}

func (r *Reader) next() error {
	if r.size = 0; r.Binary {
		return r.nextBinary()
	}
	if r.line == 0 && r.header {
		if err := r.readHeader(); err != nil {
			return err
		}
	}
	return r.readLine(len(r.columns), func(i int, null bool) (err error) {
		r.row[i] = types.Null
		if null {
			return nil
		}
		if !utf8.Valid(r.field) || bytes.IndexByte(r.field, 0) >= 0 {
			return pgerr.New("22021", `invalid byte sequence for encoding "UTF8"`)
		}
		if r.row[i], err = types.ParseInOrder(r.columns[i].Type, string(r.field), r.zone, r.dayFirst); err != nil {
			r.badColumn = r.columns[i].Name
			return err
		}
		return r.grow(r.row[i])
	})
}

func (r *Reader) readHeader() error {
	if !r.matchHeader {
		return r.readLine(-1, nil)
	}
	err := r.readLine(len(r.columns), func(i int, _ bool) error {
		if want := r.columns[i].Name; string(r.field) != want {
			return pgerr.New(badFormat, "column name mismatch in header line field %d: got %q, expected %q", i+1, r.field, want)
		}
		return nil
	})
	if errors.Is(err, io.EOF) {
		return pgerr.New(badFormat, "the data has no header line to match")
	}
	return err
}

// readLine passes each of a line's fields to visit, in r.field. If fields is negative it only skips the line.
func (r *Reader) readLine(fields int, visit func(i int, null bool) error) error {
	r.line++
	line, err := r.cutLine()
	if err == nil {
		line, err = r.charset.Decode(line)
	}
	if err != nil {
		return err
	}
	for i := 0; ; i++ {
		raw, err := r.readField(line)
		if err != nil {
			return err
		}
		if i == fields && (i > 0 || len(raw) > 0) {
			return pgerr.New(badFormat, "extra data after last expected column")
		}
		if i < fields {
			null := string(raw) == r.null && !r.forceNotNull[i] || r.forceNull[i] && string(r.field) == r.null && string(raw) != r.null
			if err := visit(i, null); err != nil {
				return err
			}
		}
		if len(raw) < len(line) {
			line = line[len(raw)+1:]
			continue
		}
		if i+1 < fields {
			return pgerr.New(badFormat, "missing data for column %q", r.columns[i+1].Name)
		}
		return nil
	}
}

// cutLine takes the next line, and returns it without its ending.
func (r *Reader) cutLine() ([]byte, error) {
	data, quoted := r.data, false
	for i := 0; i < len(data) || r.left > 0; i++ {
		const lookAhead = len("\\.\r\n")
		for !r.csv && i+lookAhead < len(data) && data[i] > '\r' && data[i] != '\\' { // most bytes
			i++
		}
		if i+lookAhead > len(data) {
			if err := r.fill(i + lookAhead); err != nil {
				return nil, err
			}
			data = r.data
		}
		switch c, more := data[i], i+1 < len(data); {
		case quoted && c == r.escape && more && (data[i+1] == r.quote || data[i+1] == r.escape):
			i++
		case r.csv && c == r.quote:
			quoted = !quoted
		case quoted:
		case c == '\n' || c == '\r':
			if !r.endsLine(data[i:]) {
				return nil, pgerr.New(badFormat, "found %q in the data, whose lines end in %q; quote it in CSV, and escape it in text", c, r.ending)
			}
			r.data = data[i+len(r.ending):]
			return data[:i], nil
		case c != '\\' || !more || r.csv && i > 0:
		case data[i+1] == '.' && r.endsLine(data[i+2:]):
			return r.lastLine(data[:i])
		case r.csv:
		case data[i+1] == '.':
			return nil, pgerr.New(badFormat, "end-of-copy marker corrupt")
		default:
			i++
		}
	}
	return r.lastLine(data)
}

func (r *Reader) lastLine(line []byte) ([]byte, error) {
	if r.data = nil; len(line) == 0 {
		return nil, io.EOF
	}
	return line, nil
}

// endsLine reports whether rest begins with the ending of a line. All must end as the first does, or a stray
// carriage return in a value would make two rows of one.
func (r *Reader) endsLine(rest []byte) bool {
	for _, ending := range [...]string{"\r\n", "\r", "\n"} {
		if (r.ending == "" || r.ending == ending) && bytes.HasPrefix(rest, []byte(ending)) {
			r.ending = ending
			return true
		}
	}
	return false
}

// readField decodes the first field of what is left of a line into r.field, and returns it as it was written.
func (r *Reader) readField(line []byte) (raw []byte, err error) {
	i := 0
	for !r.csv && i < len(line) && line[i] != r.delimiter && line[i] != '\\' { // mostly all of it
		i++
	}
	field, quoted := append(r.field[:0], line[:i]...), false
scan:
	for ; i < len(line); i++ {
		switch c, more := line[i], i+1 < len(line); {
		case quoted && c == r.escape && more && (line[i+1] == r.quote || line[i+1] == r.escape):
			i++
			field = append(field, line[i])
		case r.csv && c == r.quote:
			quoted = !quoted
		case !quoted && c == r.delimiter:
			break scan
		case r.csv || c != '\\':
			field = append(field, c)
		case more: // A backslash that ends the data is dropped.
			c, n := unescape(line[i+1:])
			field, i = append(field, c), i+n
		}
	}
	if quoted {
		return nil, pgerr.New(badFormat, "unterminated CSV quoted field")
	}
	r.field = field
	return line[:i], nil
}

// unescape decodes what follows a backslash, and returns how many bytes that took.
func unescape(data []byte) (c byte, n int) {
	if i := strings.IndexByte(controlLetters, data[0]); i >= 0 {
		return controls[i], 1
	}
	digits, first := "01234567", 0
	if data[0] == 'x' {
		digits, first = "0123456789abcdef", 1
	}
	for n = first; n < min(3, len(data)); n++ {
		letter := data[n]
		if letter >= 'A' && letter <= 'F' {
			letter += 'a' - 'A'
		}
		digit := strings.IndexByte(digits, letter)
		if digit < 0 {
			break
		}
		c = c*byte(len(digits)) + byte(digit)
	}
	if n == first {
		return data[0], 1
	}
	return c, n
}

var errShort = pgerr.New(badFormat, "unexpected EOF in COPY data")

func (r *Reader) take(n int) ([]byte, error) {
	if n < 0 || int64(n) > int64(len(r.data))+r.left {
		return nil, errShort
	}
	if err := r.fill(n); err != nil {
		return nil, err
	}
	taken := r.data[:n]
	r.data = r.data[n:]
	return taken, nil
}

func (r *Reader) readBinaryHeader() error {
	header, err := r.take(len(signature) + 8)
	if err != nil || !bytes.HasPrefix(header, []byte(signature)) {
		return pgerr.New(badFormat, "COPY file signature not recognized")
	}
	if header = header[len(signature):]; binary.BigEndian.Uint16(header) != 0 {
		return pgerr.New(badFormat, "unrecognized critical flags in COPY file header")
	}
	_, err = r.take(int(binary.BigEndian.Uint32(header[4:])))
	return err
}

func (r *Reader) nextBinary() error {
	if r.line++; r.line == 1 {
		if err := r.readBinaryHeader(); err != nil {
			return err
		}
	}
	if err := r.fill(len(r.Trailer()) + 1); err != nil {
		return err
	}
	if len(r.data) == 0 || string(r.data) == r.Trailer() {
		return io.EOF
	}
	count, err := r.take(2)
	if err != nil {
		return err
	}
	if n := int(int16(binary.BigEndian.Uint16(count))); n != len(r.columns) {
		return pgerr.New(badFormat, "row field count is %d, expected %d", n, len(r.columns))
	}
	for i, column := range r.columns {
		field, err := r.take(4)
		if err != nil {
			return err
		}
		size := int(int32(binary.BigEndian.Uint32(field)))
		r.row[i] = types.Null
		if size == -1 {
			continue
		}
		if field, err = r.take(size); err != nil {
			return err
		}
		r.row[i], err = types.ParseBinary(column.Type, field)
		if err = cmp.Or(err, r.grow(r.row[i])); err != nil {
			return err
		}
	}
	return nil
}
