package pgwire

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/audit"
	"tidewater/internal/base/governor"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/poison"
	"tidewater/internal/sql/session"
	"tidewater/internal/transport/listen"
)

const (
	protocolViolation pgerr.Code = "08P01"

	// smallBuffer is the size of the buffers that an idle connection keeps.
	smallBuffer = 1 << 10
	// largeBuffer is the size to which they grow while a client sends or takes a lot.
	largeBuffer = 64 << 10
	// maxMessage bounds one message from a client that has logged in.
	maxMessage = 128 << 20
	// headerLen is a message's type and length.
	headerLen = 5
)

// conn is one client.
type conn struct {
	served
	// inRoom is where in lies while it is small, and so mostly in the same page as the rest.
	inRoom [smallBuffer]byte
	socket net.Conn
	// id and secret are the key of a cancel request.
	id     uint32
	secret [4]byte
	// It counts as a stranger until role is set, which is when the client has logged in.
	stranger *listen.Stranger
	role     string
	// login ends when the connection is killed, so that it does not keep its file while it waits for a catalog.
	login    context.Context
	endLogin context.CancelFunc
	killed   atomic.Bool
	// seenPhase is what the server's slowConns last saw of phase.
	seenPhase uint32
	// running is session, for other goroutines.
	running atomic.Pointer[session.Session]

	// buffer counts in against the node's memory for requests.
	buffer governor.Account
	// flushWanted is a Flush that is put off while more input is at hand, which may well be its Sync.
	flushWanted bool
	// deadline is when the session has a timeout to enforce, or zero.
	deadline      time.Time
	writeDeadline time.Time
	decoded       decoded
}

// served is all of a connection that a request in a loop touches. It is in one piece, since each line of it is a cache miss.
type served struct {
	loan    loan
	server  *Server
	session *session.Session
	// stream is the socket, or TLS over it.
	stream net.Conn
	// phase counts up when the handling of some input begins and when it ends, so it is odd meanwhile.
	phase atomic.Uint32

	// reading is held to read the stream after the login, and guards the next two. readAhead was read while a statement
	// ran, and lastRead is how the input so far ends.
	reading   sync.Mutex
	lastRead  [headerLen]byte
	readAhead []byte
	// in[taken:] has been read and not yet handled.
	in    []byte
	taken int
	// arrived is when input was last read, since the server started, or 0 before the first request.
	arrived time.Duration

	out []byte
	// writeErr ends the connection.
	writeErr  error
	recording recording
}

func newConn(server *Server, nc net.Conn, id uint32) *conn {
	c := &conn{served: served{server: server, stream: nc}, socket: nc, id: id}
	c.in, c.loan.routes = c.inRoom[:0], c.loan.routesRoom[:0]
	c.login, c.endLogin = context.WithCancel(context.Background())
	rand.Read(c.secret[:])
	c.joinLoop()
	return c
}

// wake makes a connection that is waiting for its client look at the server's state.
func (c *conn) wake() {
	_ = c.socket.SetReadDeadline(time.Unix(1, 0)) // it fails only if closed
	c.loan.recall()
}

// kill ends a connection from another goroutine, which may not close its socket.
func (c *conn) kill() {
	c.killed.Store(true)
	c.endLogin()
	_ = c.socket.SetDeadline(time.Unix(1, 0)) // it fails only if closed
	if s := c.running.Load(); s != nil {
		s.Abandon()
	}
	c.loan.recall()
}

// close keeps c.reading for good, since the socket's file number may go to another client.
func (c *conn) close() {
	c.reading.Lock()
	c.socket.Close()
}

func (c *conn) serve() {
	defer c.close()
	defer func() {
		if r := recover(); r != nil {
			c.logPanic(r)
		}
		c.buffer.Close()
	}()
	c.buffer = c.server.opts.Engine.Buffer()
	var claimed audit.Client
	err := c.logIn(&claimed)
	if c.auditLogin(claimed, err); err == nil {
		defer c.session.Close()
		err = c.loop()
	}
	if e, ok := errors.AsType[*pgerr.Error](err); ok {
		c.noteError(e)
		c.report('E', "FATAL", e)
		c.flush()
	}
}

func (c *conn) logPanic(cause any) {
	c.server.opts.Logger.Error("a connection met a bug, and was closed", "panic", cause, "stack", string(debug.Stack()))
}

var errShutdown = pgerr.New("57P01", "terminating connection because this node is shutting down; connect to another node")

// loop serves requests, and returns why the connection ends.
func (c *conn) loop() error {
	for {
		// This undoes any wake, so what a wake would say is looked at afterwards.
		if err := c.socket.SetReadDeadline(c.deadline); err != nil {
			return err
		}
		if err := c.pump(); !errors.Is(err, os.ErrDeadlineExceeded) || c.writeErr != nil {
			return err
		}
		if !c.deadline.IsZero() && !time.Now().Before(c.deadline) {
			c.deadline = time.Time{}
			if err := c.session.Expire(); err != nil {
				return err
			}
		}
	}
}

// pump handles the client's input, until there is an error or the read deadline passes.
func (c *conn) pump() error {
	for {
		c.phase.Add(1)
		if err := c.handleBuffered(); err != nil {
			return err
		}
		if err := c.lookForSync(); err != nil {
			return err
		}
		c.flushSession()
		c.phase.Add(1)
		c.flush()
		if c.writeErr != nil {
			return c.writeErr
		}
		if deadline := c.session.Deadline(); !deadline.Equal(c.deadline) {
			c.deadline = deadline
			if err := c.socket.SetReadDeadline(deadline); err != nil {
				return err
			}
		}
		if err := c.session.Attend(); err != nil {
			return err
		}
		if c.flush(); c.killed.Load() || c.writeErr != nil {
			return io.EOF
		}
		if c.server.draining.Load() && (c.session.Idle() || c.session.Streaming()) {
			return errShutdown
		}
		if c.lend() {
			continue
		}
		if err := c.fill(); err != nil {
			return err
		}
		c.session.EndWait()
	}
}

// handleBuffered handles the whole messages that have been read.
func (c *conn) handleBuffered() error {
	for c.writeErr == nil {
		buffered := c.in[c.taken:]
		if len(buffered) < headerLen {
			break
		}
		size, err := messageSize(buffered)
		if err != nil {
			return err
		}
		if len(buffered) < size {
			break
		}
		c.taken += size
		c.recording.addMessage(buffered[:size])
		if err := c.handle(buffered[0], buffered[headerLen:size]); err != nil {
			return err
		}
		poison.Bytes(buffered[:size])
	}
	return c.writeErr
}

// messageSize checks the header at the start of data, and returns the size of the whole message.
func messageSize(data []byte) (int, error) {
	switch length := binary.BigEndian.Uint32(data[1:]); {
	case !knownMessages[data[0]]:
		return 0, pgerr.New(protocolViolation, "invalid frontend message type %d", data[0])
	case length < 4:
		return 0, pgerr.New(protocolViolation, "invalid message length %d", length)
	case length > maxMessage:
		return 0, pgerr.New(pgerr.LimitExceeded, "a message has %d bytes, and the limit is %d MiB", length, maxMessage>>20)
	default:
		return int(length) + 1, nil
	}
}

// fill reads once. The buffer grows only as data arrives, whatever length a message claims.
func (c *conn) fill() error {
	unread, wasFull := c.in[c.taken:], len(c.in) == cap(c.in)
	size := cap(c.in)
	switch {
	case len(unread) == size, wasFull && size < largeBuffer:
		size = max(min(2*size, maxMessage+1), smallBuffer)
	case len(unread) == 0 && (size > largeBuffer || !c.session.Busy()):
		size = smallBuffer
	}
	if size != cap(c.in) {
		if err := c.buffer.Set(c.session.User(), size); err != nil {
			return err
		}
		room := c.inRoom[:0]
		if size != smallBuffer {
			room = make([]byte, 0, size)
		}
		c.in = append(room, unread...)
	} else if c.taken > 0 {
		c.in = append(c.in[:0], unread...)
	}
	c.taken = 0
	return c.readMore()
}

// readMore reads once, into the room that the buffer has.
func (c *conn) readMore() error {
	n, err := c.read(c.in[len(c.in):cap(c.in)])
	c.in = c.in[:len(c.in)+n]
	if n > 0 {
		c.arrived = time.Since(c.server.started)
		return nil
	}
	return err
}

// flush writes the output. After a failure it drops it, and stops the statement that is making it.
func (c *conn) flush() {
	if len(c.out) == 0 {
		return
	}
	if c.recording.addReplies(c.out); c.writeErr == nil {
		c.writeErr = c.write()
	}
	poison.Bytes(c.out)
	c.out = c.out[:0]
	if c.writeErr != nil && c.session != nil {
		c.session.Abandon()
	}
}

func (c *conn) write() error {
	if holder(c.loan.holder.Load()) == ownGoroutine {
		if err := c.extendWriteDeadline(); err != nil {
			return err
		}
	}
	_, err := c.stream.Write(c.out)
	return err
}

func (c *conn) extendWriteDeadline() error {
	// Moving a deadline costs more than reading the clock, so it is moved only when half spent.
	if timeout := c.server.opts.WriteTimeout; time.Until(c.writeDeadline) < timeout {
		c.writeDeadline = time.Now().Add(2 * timeout)
		if err := c.socket.SetWriteDeadline(c.writeDeadline); err != nil {
			return err
		}
		if c.killed.Load() {
			return io.EOF
		}
	}
	return nil
}
