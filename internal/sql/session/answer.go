package session

import (
	"encoding/binary"
	"iter"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/engine"
)

// An answer is a series of records: a kind, the length of the body as a varint, and the body. It
// crosses wide-area links and is stored in the commit log, so it leaves out what the gateway knows.
type recordKind byte

const (
	// recordShape answers a describe. It is empty if the gateway guessed the shape.
	recordShape recordKind = iota + 1
	recordRow
	recordNotice
	recordCopyOut
	recordCopyData
	recordCopyDone

	// One of the next four ends the records of each statement.
	recordTag
	// recordSelected is the tag of a SELECT, as the count alone.
	recordSelected
	recordError
	// recordSuspended says that a SELECT has stopped at its op's limit.
	recordSuspended

	// The next three are whole answers, which commit nothing and are not for the client.

	// recordNeedsGateway says that the program used something that only its own session knows.
	recordNeedsGateway
	// recordRecoverable says that a statement failed after a savepoint, to which the client may return.
	recordRecoverable
	// recordNeedsValues says that a rerun wanted more values of a sequence than the program had.
	recordNeedsValues

	// The rest follow the records of the last statement.

	// recordDrawn has the values that a rerun drew last.
	recordDrawn
	// recordRefusal is the error of a constraint or a trigger that was deferred until the commit.
	recordRefusal
	// recordChanges has the schema changes of an attempt that commits.
	recordChanges
	// recordPaused takes the place of the last tag, if a DO or a CALL has ended the transaction. It has a number among procedure.ends.
	recordPaused
)

func (k recordKind) ends() bool { return k >= recordTag }

// repeats reports whether the record is a whole answer, after which the program is run again.
func (k recordKind) repeats() bool {
	return k == recordNeedsGateway || k == recordRecoverable || k == recordNeedsValues
}

func appendRecord(dst []byte, kind recordKind, body string) []byte {
	return appendString(append(dst, byte(kind)), body)
}

// openRecord starts a record. Its body is to be appended, and start given to closeSized.
func openRecord(dst []byte, kind recordKind) (_ []byte, start int) {
	return append(dst, byte(kind), 0), len(dst) + 2
}

// closeSized writes the length of dst[start:], plus bias, into the byte that was left free before
// start. Most lengths fit there, and a longer one moves the data.
func closeSized(dst []byte, start int, bias uint64) []byte {
	size := uint64(len(dst)-start) + bias
	if size < 0x80 {
		dst[start-1] = byte(size)
		return dst
	}
	var varint [binary.MaxVarintLen64]byte
	n, end := binary.PutUvarint(varint[:], size), len(dst)
	dst = append(dst, varint[1:n]...)
	copy(dst[start+n-1:], dst[start:end])
	copy(dst[start-1:], varint[:n])
	return dst
}

func nextRecord(records []byte) (kind recordKind, body, rest []byte) {
	r := reader{data: records}
	kind, body = recordKind(r.byte()), r.bytes()
	return kind, body, r.data
}

func appendTag(dst []byte, tag engine.Tag) []byte {
	if tag.Counted && tag.Command == "SELECT" {
		dst, start := openRecord(dst, recordSelected)
		return closeSized(binary.AppendUvarint(dst, uint64(tag.Rows)), start, 0)
	}
	dst, start := openRecord(dst, recordTag)
	return closeSized(tag.Append(dst), start, 0)
}

// appendReport appends an error or a notice.
func appendReport(dst []byte, kind recordKind, severity string, e *pgerr.Error) []byte {
	dst, start := openRecord(dst, kind)
	for _, field := range [...]string{severity, string(e.Code), e.Message, e.Detail, e.Hint, e.Table, e.Column, e.Constraint} {
		dst = appendString(dst, field)
	}
	dst = binary.AppendUvarint(dst, uint64(max(e.Position, 0)))
	if e.Schema != "" {
		dst = appendString(dst, e.Schema)
	}
	return closeSized(dst, start, 0)
}

func decodeReport(body []byte) (severity string, e *pgerr.Error) {
	r, e := reader{data: body}, new(pgerr.Error)
	for _, field := range [...]*string{&severity, (*string)(&e.Code), &e.Message, &e.Detail, &e.Hint, &e.Table, &e.Column, &e.Constraint} {
		*field = string(r.bytes())
	}
	if e.Position = int32(r.uvarint()); len(r.data) > 0 {
		e.Schema = string(r.bytes())
	}
	return severity, e
}

// Row is a row of a result, with each value in the format that the client asked for. A value is its
// length plus one as a varint, or 0 for NULL, and then its bytes.
type Row []byte

// Values yields the row's values. NULL is nil.
func (row Row) Values() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for r := (reader{data: row}); len(r.data) > 0; {
			var value []byte
			if size := r.uvarint(); size > 0 {
				value = r.take(size - 1)
			}
			if !yield(value) {
				return
			}
		}
	}
}

func appendTextRow(dst []byte, values ...string) []byte {
	dst, start := openRecord(dst, recordRow)
	for _, v := range values {
		dst = appendTextValue(dst, v)
	}
	return closeSized(dst, start, 0)
}

func appendTextValue(row []byte, v string) []byte {
	return append(binary.AppendUvarint(row, uint64(len(v))+1), v...)
}

func appendString[S string | []byte](dst []byte, s S) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(s))), s...)
}

// reader decodes programs and answers. Past the end of its data it returns zeros, and sets short.
type reader struct {
	data  []byte
	short bool
}

func (r *reader) take(n uint64) []byte {
	if n > uint64(len(r.data)) {
		r.data, r.short = nil, true
		return nil
	}
	taken := r.data[:n:n]
	r.data = r.data[n:]
	return taken
}

func (r *reader) byte() byte {
	if b := r.take(1); len(b) == 1 {
		return b[0]
	}
	return 0
}

func (r *reader) uvarint() uint64 {
	v, n := binary.Uvarint(r.data)
	if n <= 0 {
		r.data, r.short = nil, true
		return 0
	}
	r.data = r.data[n:]
	return v
}

func (r *reader) uint32() uint32 {
	if b := r.take(4); len(b) == 4 {
		return binary.LittleEndian.Uint32(b)
	}
	return 0
}

func (r *reader) bytes() []byte { return r.take(r.uvarint()) }
