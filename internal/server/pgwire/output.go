package pgwire

import (
	"encoding/binary"
	"runtime"
	"strconv"
	"strings"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/notify"
	"tidewater/internal/sql/session"
	"tidewater/internal/sql/types"
	"tidewater/internal/transport/nowait"
)

// This file makes a conn a session.Output.

// open starts a message, and returns the place of its length, for finish.
func (c *conn) open(kind byte) int {
	c.out = append(c.out, kind, 0, 0, 0, 0)
	return len(c.out) - 4
}

// finish ends a message. A client that reads slowly blocks it, and so holds up only its own statement.
func (c *conn) finish(start int) {
	binary.BigEndian.PutUint32(c.out[start:], uint32(len(c.out)-start))
	if len(c.out) >= largeBuffer {
		c.flush()
	}
}

func (c *conn) message(kind byte, body []byte) {
	c.out = append(c.out, kind)
	c.int32(uint32(4 + len(body)))
	c.bytes(body)
}

// bytes adds to a message whose length has been written. It needs no room for all of it at once.
func (c *conn) bytes(data []byte) {
	for len(c.out)+len(data) >= largeBuffer {
		n := max(largeBuffer-len(c.out), 0)
		c.out, data = append(c.out, data[:n]...), data[n:]
		c.flush()
		runtime.Gosched() // A client that keeps up never makes it wait.
	}
	c.out = append(c.out, data...)
}

func (c *conn) int16(n int)    { c.out = binary.BigEndian.AppendUint16(c.out, uint16(n)) }
func (c *conn) int32(n uint32) { c.out = binary.BigEndian.AppendUint32(c.out, n) }

func (c *conn) string(s string) {
	c.out = append(append(c.out, strings.ReplaceAll(s, "\x00", "")...), 0)
}

func (c *conn) Signal(signal session.Signal) { c.message(byte(signal), nil) }
func (c *conn) CopyData(data []byte)         { c.message('d', data) }

// BeginCopyData implements replication.Output.
func (c *conn) BeginCopyData(size int) {
	c.out = append(c.out, 'd')
	c.int32(uint32(4 + size))
}

// ContinueCopyData implements replication.Output.
func (c *conn) ContinueCopyData(part []byte) { c.bytes(part) }

func (c *conn) Error(err *pgerr.Error) {
	if err.Code == pgerr.Overloaded {
		nowait.Unhurried(c.socket)
	}
	c.noteError(err)
	c.report('E', "ERROR", err)
}

func (c *conn) Notice(severity string, notice *pgerr.Error) { c.report('N', severity, notice) }

// Send writes the replies so far, in the middle of a statement.
func (c *conn) Send() { c.flush() }

func (c *conn) ParameterDescription(params []types.Type) {
	start := c.open('t')
	c.int16(len(params))
	for _, t := range params {
		c.int32(t.OID)
	}
	c.finish(start)
}

func (c *conn) RowDescription(columns []engine.Column, formats session.Formats) {
	start := c.open('T')
	c.int16(len(columns))
	for i, column := range columns {
		c.string(column.Name)
		c.int32(column.Origin.Table)
		if column.Origin.Table == 0 {
			c.int16(0)
		} else {
			c.int16(column.Origin.Ordinal + 1)
		}
		c.int32(column.Type.OID)
		c.int16(int(column.Type.Len()))
		c.int32(uint32(column.Type.Typmod()))
		c.int16(formatCode(formats.Binary(i)))
	}
	c.finish(start)
}

func formatCode(isBinary bool) int {
	if isBinary {
		return 1
	}
	return 0
}

func (c *conn) DataRow(row session.Row) {
	count, length := 0, 4+2
	for value := range row.Values() {
		count, length = count+1, length+4+len(value)
	}
	c.out = append(c.out, 'D')
	c.int32(uint32(length))
	c.int16(count)
	for value := range row.Values() {
		if value == nil {
			c.int32(^uint32(0))
		} else {
			c.int32(uint32(len(value)))
		}
		c.bytes(value)
	}
	if len(c.out) >= largeBuffer {
		c.flush()
	}
}

func (c *conn) CommandComplete(tag []byte) {
	start := c.open('C')
	c.out = append(append(c.out, tag...), 0)
	c.finish(start)
}

func (c *conn) CopyResponse(in, isBinary bool, columns int) {
	kind := byte('H')
	if in {
		kind = 'G'
	}
	start := c.open(kind)
	c.out = append(c.out, byte(formatCode(isBinary)))
	c.int16(columns)
	for range columns {
		c.int16(formatCode(isBinary))
	}
	c.finish(start)
}

func (c *conn) ParameterStatus(name, value string) {
	start := c.open('S')
	c.string(name)
	c.string(value)
	c.finish(start)
}

func (c *conn) Notification(n *notify.Notification) {
	start := c.open('A')
	c.int32(n.Sender)
	c.string(n.Name)
	c.string(n.Payload)
	c.finish(start)
}

func appendReady(out []byte, status byte) []byte { return append(out, 'Z', 0, 0, 0, 5, status) }

func (c *conn) Ready(status byte) {
	c.out = appendReady(c.out, status)
	c.flush()
	if c.noteAnswer(time.Since(c.server.started)); c.loan.loop != nil {
		c.learnRoutes()
	}
	c.recording.reset(status)
	c.flushWanted = false
	if cap(c.out) > smallBuffer {
		c.out = nil
	}
}

func (c *conn) noteAnswer(now time.Duration) {
	if onAnswer := c.server.opts.OnAnswer; onAnswer != nil && c.arrived != 0 {
		onAnswer(now-c.arrived, c.session.TakeCommitting())
	}
}

// report sends an error or a notice.
func (c *conn) report(kind byte, severity string, e *pgerr.Error) {
	start := c.open(kind)
	field := func(code byte, value string) {
		if value != "" {
			c.out = append(c.out, code)
			c.string(strings.ToValidUTF8(value, "?"))
		}
	}
	field('S', severity)
	field('V', severity)
	field('C', string(e.Code))
	c.out = append(c.out, 'M') // which drivers require, even if it is empty
	c.string(strings.ToValidUTF8(e.Message, "?"))
	field('D', e.Detail)
	field('H', e.Hint)
	if e.Position > 0 {
		field('P', strconv.Itoa(int(e.Position)))
	}
	field('s', e.Schema)
	if e.Message == session.ChangedShape {
		field('R', "RevalidateCachedQuery") // by which JDBC knows to prepare the statement again
	}
	field('t', e.Table)
	field('c', e.Column)
	field('n', e.Constraint)
	c.out = append(c.out, 0)
	c.finish(start)
}
