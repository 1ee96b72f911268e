package pgwire

import (
	"slices"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/charset"
	"tidewater/internal/sql/session"
)

// A session knows only UTF-8. For a client with another encoding, its connection converts all but the data of COPY, and is not lent to a loop.

func (c *conn) charset() *charset.Charset {
	if c.session == nil {
		return nil
	}
	return c.session.Charset()
}

// decode converts a text of the client's. If it cannot, it fails the request.
func (c *conn) decode(text *[]byte) (ok bool) {
	var err error
	if *text, err = c.charset().Decode(*text); err != nil {
		c.session.Fail(pgerr.From(err))
	}
	return err == nil
}

// decodeBind is decode for parameters. Only the types of binary values would tell whether they hold text.
func (c *conn) decodeBind(b bindMessage) bool {
	if c.charset() == nil {
		return true
	}
	if slices.ContainsFunc(b.results, func(format byte) bool { return format != 0 }) {
		c.session.Fail(pgerr.New(pgerr.NotSupported, "binary results are supported only under the client_encoding UTF8"))
		return false
	}
	for i := range b.params {
		if !b.params[i].Binary && !c.decode(&b.params[i].Data) {
			return false
		}
	}
	return true
}

// inCharset has question marks for what the encoding lacks. A statement has already failed if its rows would have any.
func inCharset(encoding *charset.Charset, text []byte) []byte {
	text, _ = encoding.Append(make([]byte, 0, len(text)), text)
	return text
}

func (c *conn) encodedRow(encoding *charset.Charset, row session.Row) {
	values, start := slices.Collect(row.Values()), c.open('D')
	c.int16(len(values))
	for _, value := range values {
		if value == nil {
			c.int32(^uint32(0))
			continue
		}
		value = inCharset(encoding, value)
		c.int32(uint32(len(value)))
		c.out = append(c.out, value...)
	}
	c.finish(start)
}
