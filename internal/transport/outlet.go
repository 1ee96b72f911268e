package transport

import (
	"io"
	"net"

	"tidewater/internal/base/poison"
	"tidewater/internal/transport/nowait"
)

// outlet writes frames to a connection, with or without waiting. It has one user at a time.
type outlet struct {
	frameWriter
	// spill is where the frames end up, after TLS if there is any.
	spill *spill
}

// writeNow does not wait, and reports whether all has gone. If not, finish must come before the next write.
func (o *outlet) writeNow(frames []byte) bool {
	o.spill.hurried = true
	o.spill.err = o.write(frames)
	o.spill.hurried = false
	if s := o.spill; len(s.records) > 0 {
		s.pass(s.records)
		s.records = poison.Reuse(s.records)
	}
	return o.spill.err == nil && len(o.spill.rest) == 0
}

// finish writes what writeNow has left.
func (o *outlet) finish() error {
	s := o.spill
	if s.err == nil && len(s.rest) > 0 {
		_, s.err = s.to.Write(s.rest)
	}
	s.rest = nil
	return s.err
}

// spill lies under TLS, which cannot write in part. While it is hurried, it keeps what its connection has no room for.
type spill struct {
	to      io.Writer
	hurried bool
	rest    []byte
	err     error
	// underTLS has it gather a hurried write's records. Each has 16 KiB at most, and would take a system call, and wake the peer.
	underTLS bool
	records  []byte
}

func (s *spill) Write(p []byte) (int, error) {
	switch {
	case !s.hurried:
		return s.to.Write(p)
	case s.underTLS:
		s.records = append(s.records, p...)
	default:
		s.pass(p)
	}
	return len(p), nil
}

// pass writes what there is room for, and keeps the rest.
func (s *spill) pass(p []byte) {
	taken := 0
	if direct, can := s.to.(nowait.Writer); can && len(s.rest) == 0 {
		taken = direct.WriteNow(p)
	}
	s.rest = append(s.rest, p[taken:]...)
}

// spillingConn is a connection whose writes pass through a spill.
type spillingConn struct {
	net.Conn
	spill *spill
}

func (c spillingConn) Write(p []byte) (int, error) { return c.spill.Write(p) }
