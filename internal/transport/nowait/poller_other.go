//go:build !linux

package nowait

import (
	"errors"
	"net"
)

// Poller leaves all sockets to Go's poller, since it needs epoll to do better.
type Poller struct{}

// NewPoller returns a Poller.
func NewPoller() (*Poller, error) { return new(Poller), nil }

// Close has nothing to release.
func (*Poller) Close() {}

// Poll finds no socket waiting for it.
func (*Poller) Poll() int { return 0 }

// Listen changes nothing, since all sockets hear of input at once.
func (*Poller) Listen() {}

// Adopt returns a connection to use instead of conn.
func (*Poller) Adopt(conn net.Conn) net.Conn { return Wrap(conn) }

// Unhurried changes nothing either.
func Unhurried(net.Conn) {}

// HungUp reports whether the peer has closed a connection. It misses one that has left something to read.
func HungUp(conn net.Conn) bool { return peekEnd(conn) }

// Set needs epoll, so here there is none, and no connection is Lendable.
type Set struct{}

// NewSet returns errors.ErrUnsupported.
func (*Poller) NewSet(func()) (*Set, error) { return nil, errors.ErrUnsupported }

// Listen has nothing to listen to.
func (*Set) Listen() {}

// Poll finds nothing.
func (*Set) Poll() (more bool) { return false }
