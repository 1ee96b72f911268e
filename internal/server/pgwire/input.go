package pgwire

import (
	"bytes"
	"encoding/binary"
	"io"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/session"
)

// The messages that a client may send once it has logged in. They are decoded here rather than by
// pgproto3, which allocates for every name and list.
const (
	msgBind         = 'B'
	msgClose        = 'C'
	msgCopyData     = 'd'
	msgCopyDone     = 'c'
	msgCopyFail     = 'f'
	msgDescribe     = 'D'
	msgExecute      = 'E'
	msgFlush        = 'H'
	msgFunctionCall = 'F'
	msgParse        = 'P'
	msgQuery        = 'Q'
	msgSync         = 'S'
	msgTerminate    = 'X'
)

var knownMessages = [256]bool{
	msgBind: true, msgClose: true, msgCopyData: true, msgCopyDone: true, msgCopyFail: true, msgDescribe: true, msgExecute: true,
	msgFlush: true, msgFunctionCall: true, msgParse: true, msgQuery: true, msgSync: true, msgTerminate: true,
}

// decoded has room for the lists in most messages.
type decoded struct {
	params  [8]session.Param
	oids    [8]uint32
	formats [16]byte
}

var errMalformed = pgerr.New(protocolViolation, "invalid message format")

// handle passes one message to the session. An error ends the connection.
func (c *conn) handle(kind byte, body []byte) error {
	s, m := c.session, message{rest: body}
	if s.Streaming() {
		return c.handleInStream(kind, body)
	}
	if s.Copying() {
		return c.handleInCopy(kind, body)
	}
	switch kind {
	case msgQuery:
		if text, err := c.charset().Decode(m.string()); !m.whole() {
			s.FailRequest(errMalformed)
		} else if err != nil {
			s.FailRequest(pgerr.From(err))
		} else {
			s.Query(text)
		}
	case msgParse:
		name, text, oids := m.string(), m.string(), c.decoded.oids[:0]
		for n := m.count(); n > 0 && !m.malformed; n-- {
			oids = append(oids, uint32(m.int32()))
		}
		if c.wellFormed(&m) && c.decode(&text) {
			s.Parse(name, text, oids)
		}
	case msgBind:
		c.bind(&m)
	case msgDescribe, msgClose:
		c.describeOrClose(kind, &m)
	case msgExecute:
		if portal, limit := m.string(), m.int32(); c.wellFormed(&m) {
			s.Execute(portal, limit)
		}
	case msgSync:
		s.Sync()
	case msgFlush:
		c.flushWanted = true
	case msgFunctionCall:
		s.FunctionCall()
	case msgTerminate:
		c.flushSession()
		c.flush()
		return io.EOF
	case msgCopyData, msgCopyDone, msgCopyFail: // what a client had still to send when its COPY failed
	}
	return nil
}

func (c *conn) handleInCopy(kind byte, body []byte) error {
	switch s := c.session; kind {
	case msgCopyData:
		s.CopyData(body)
	case msgCopyDone:
		s.CopyDone()
	case msgCopyFail:
		s.CopyFail(pgerr.New(pgerr.QueryCanceled, "COPY from stdin failed: %s", bytes.ToValidUTF8((&message{rest: body}).string(), nil)))
	case msgSync, msgFlush: // sent by a client that did not know its statement for a COPY
	case msgTerminate:
		return io.EOF
	default:
		return pgerr.New(protocolViolation, "unexpected message type %d during COPY from stdin", kind)
	}
	return nil
}

// wellFormed reports whether the message had just the fields that were read, and fails the request if not.
func (c *conn) wellFormed(m *message) bool {
	if !m.whole() {
		c.session.Fail(errMalformed)
		return false
	}
	return true
}

func (c *conn) bind(m *message) {
	defer clear(c.decoded.params[:]) // so that they do not keep a large buffer alive
	if b := m.bind(c.decoded.params[:0], c.decoded.formats[:0]); c.wellFormed(m) && c.decodeBind(b) {
		c.session.Bind(b.portal, b.statement, b.params, b.results)
	}
}

type bindMessage struct {
	portal, statement []byte
	params            []session.Param
	results           session.Formats
}

// bind reads a Bind, whose lists it appends to those given.
func (m *message) bind(params []session.Param, formats []byte) bindMessage {
	portal, statement := m.string(), m.string()
	paramFormats := m.formats(formats)
	for n := m.count(); n > 0 && !m.malformed; n-- {
		param := session.Param{Binary: paramFormats.Binary(len(params))}
		if size := m.int32(); size != -1 {
			param.Data = m.take(size)
		}
		params = append(params, param)
	}
	if len(paramFormats) > 1 && len(paramFormats) != len(params) {
		m.malformed = true
	}
	return bindMessage{portal, statement, params, m.formats(paramFormats[:0])}
}

func (c *conn) describeOrClose(kind byte, m *message) {
	object, name := m.take(1), m.string()
	switch s := c.session; {
	case !c.wellFormed(m):
	case object[0] == 'S' && kind == msgDescribe:
		s.DescribeStatement(name)
	case object[0] == 'P' && kind == msgDescribe:
		s.DescribePortal(name)
	case object[0] == 'S':
		s.CloseStatement(name)
	case object[0] == 'P':
		s.ClosePortal(name)
	default:
		s.Fail(errMalformed)
	}
}

// message reads the fields of a message. Once one is missing or wrong it returns zeros, and malformed is set.
type message struct {
	rest      []byte
	malformed bool
}

// whole reports whether the message had just the fields that were read.
func (m *message) whole() bool { return !m.malformed && len(m.rest) == 0 }

func (m *message) take(n int) []byte {
	if n < 0 || n > len(m.rest) {
		m.rest, m.malformed = nil, true
		return nil
	}
	taken := m.rest[:n:n]
	m.rest = m.rest[n:]
	return taken
}

// string reads a field that ends with a zero byte. Like all fields, it points into the message.
func (m *message) string() []byte {
	s := m.take(bytes.IndexByte(m.rest, 0))
	m.take(1)
	return s
}

// count reads an unsigned 16-bit integer.
func (m *message) count() int {
	if b := m.take(2); !m.malformed {
		return int(binary.BigEndian.Uint16(b))
	}
	return 0
}

func (m *message) int32() int {
	if b := m.take(4); !m.malformed {
		return int(int32(binary.BigEndian.Uint32(b)))
	}
	return 0
}

func (m *message) formats(dst []byte) session.Formats {
	for n := m.count(); n > 0 && !m.malformed; n-- {
		code := m.count()
		m.malformed = m.malformed || code > 1
		dst = append(dst, byte(code))
	}
	return dst
}
