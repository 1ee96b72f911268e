package pgwire

import (
	"context"
	"crypto/subtle"

	"github.com/cespare/xxhash/v2"
)

// A connection's number has a hash of its node's name in its high bits. A load balancer may take a cancel request to any node,
// and that one must know where to send it.
const (
	serialBits = 22
	nodeBits   = 9
)

// CancelKey is what a client is given to cancel its requests with.
type CancelKey struct {
	ID     uint32
	Secret [4]byte
}

// MayBelongTo reports whether a node may have given out the key. Two names can have one hash, so that may be true of several.
func (k CancelKey) MayBelongTo(node string) bool { return k.ID>>serialBits == nodeHash(node) }

func nodeHash(node string) uint32 { return uint32(xxhash.Sum64String(node) % (1 << nodeBits)) }

// nextID returns a number that no connection has. The caller holds s.mu.
func (s *Server) nextID() uint32 {
	for {
		s.lastSerial = s.lastSerial%(1<<serialBits-1) + 1
		if id := nodeHash(s.opts.Node)<<serialBits | s.lastSerial; s.conns[id] == nil {
			return id
		}
	}
}

// Cancel ends the running request of the connection that has the key, and reports whether this node has that connection.
func (s *Server) Cancel(key CancelKey) bool {
	s.mu.Lock()
	c := s.conns[key.ID]
	s.mu.Unlock()
	if c == nil || subtle.ConstantTimeCompare(key.Secret[:], c.secret[:]) != 1 {
		return false
	}
	if running := c.running.Load(); running != nil {
		running.Cancel()
	}
	return true
}

// serveCancel returns only when the request has had its effect. A client waits for the connection to close, and then sends its next statement.
func (s *Server) serveCancel(ctx context.Context, m *message) {
	key := CancelKey{ID: uint32(m.int32())}
	copy(key.Secret[:], m.take(len(key.Secret)))
	if m.whole() && !s.Cancel(key) && s.opts.ForwardCancel != nil {
		s.opts.ForwardCancel(ctx, key)
	}
}
