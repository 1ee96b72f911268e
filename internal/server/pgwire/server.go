// Package pgwire serves PostgreSQL's wire protocol: sockets, logging in, and the framing of messages.
// What the messages mean is the business of package session.
//
// A node holds tens of thousands of connections, so each has one goroutine and two small buffers, and
// a request costs one read, one write and no allocation. Requests that are calls, and come again and again, do not even
// wake that goroutine: pattern.go learns them, loan.go lends their connection to a loop, and loop.go serves them.
package pgwire

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/audit"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/quota"
	"tidewater/internal/base/shortcut"
	"tidewater/internal/sql/session"
	"tidewater/internal/transport/listen"
	"tidewater/internal/transport/nowait"
	"tidewater/internal/txn"
)

// maxLogins bounds the memory of the connections that are logging in. Up to that, they may use every place
// that no session has, since all of a failed node's clients come at once.
const maxLogins = 16 << 10

// Options configure a Server.
type Options struct {
	Engine   *session.Engine
	Database txn.Database
	Logger   *slog.Logger
	// Shortcuts is nil but in a lab.
	Shortcuts *shortcut.Switches
	// Poller, if set, watches the clients' sockets.
	Poller *nowait.Poller
	// Status returns the JSON that SELECT tidewater.status() shows. It must not wait for other nodes.
	Status func() []byte
	// OnAnswer, if set, is told of each request how long it took, from when its last bytes were read until
	// its answer was written, and whether it tried to commit.
	OnAnswer func(wait time.Duration, commit bool)
	// OnError, if set, is told of each error that a client is sent.
	OnError func(pgerr.Code)
	// Audit, if set, gets logins, refusals and schema changes.
	Audit *audit.Log
	// Node is the node's name. ForwardCancel, if set, takes a cancel request for no connection of this node to the right one.
	Node          string
	ForwardCancel func(context.Context, CancelKey)
	// TLS, if set, is required of every client.
	TLS *tls.Config
	// Passwords are those of the superuser tidewater. If there is any, every client needs a password. If not,
	// none does, and any user who is not a role is a superuser.
	Passwords []string
	// MaxConnections bounds the clients that have logged in. SpareLogins more may be logging in, since a
	// full node must still take cancel requests, and tell a new client why it is refused.
	MaxConnections, SpareLogins int
	// LoginTimeout is how long a client may take to log in, by default 10 s. WriteTimeout is how long
	// it may leave its results unread, by default a minute.
	LoginTimeout, WriteTimeout time.Duration
}

// Server accepts clients.
type Server struct {
	opts    Options
	started time.Time
	// founder is nil if clients need no password.
	founder  atomic.Pointer[founder]
	draining atomic.Bool
	// warnedAt is the second in which a wrong password was last logged, so that a flood cannot fill the log.
	warnedAt atomic.Int64
	// handlers counts the goroutines of Serve and of the connections.
	handlers sync.WaitGroup
	// sessions counts the connections that have logged in, and strangers the others.
	sessions  *quota.Pool
	strangers *listen.Guard
	// hashing is held while a password that came in the clear is checked.
	hashing chan struct{}
	// loops never changes once the server is made. looping counts their goroutines.
	loops        []*loop
	looping      sync.WaitGroup
	loopsStopped atomic.Bool
	patterns     patterns
	routes       sharedRoutes

	mu         sync.Mutex
	listeners  []net.Listener
	conns      map[uint32]*conn
	lastSerial uint32
}

// NewServer returns a server that has yet to be given a listener.
func NewServer(opts Options) *Server {
	if opts.Logger == nil {
		opts.Logger = slog.New(slog.DiscardHandler)
	}
	opts.MaxConnections, opts.SpareLogins = cmp.Or(opts.MaxConnections, 1000), cmp.Or(opts.SpareLogins, 128)
	if opts.LoginTimeout == 0 {
		opts.LoginTimeout = 10 * time.Second
	}
	if opts.WriteTimeout == 0 {
		opts.WriteTimeout = time.Minute
	}
	s := &Server{lastSerial: rand.Uint32(), opts: opts, started: time.Now(), conns: map[uint32]*conn{}}
	s.SetPasswords(opts.Passwords)
	s.opts.Passwords, s.opts.TLS = nil, withALPN(opts.TLS)
	s.sessions, s.hashing = quota.NewPool(opts.MaxConnections), make(chan struct{}, 1)
	s.strangers = listen.NewGuard(func() int { return min(opts.MaxConnections-s.Connections(), maxLogins) + opts.SpareLogins })
	s.startLoops()
	return s
}

// Serve accepts clients until Shutdown or Close, and then returns nil. It closes the listener.
func (s *Server) Serve(listener net.Listener) error {
	defer listener.Close()
	s.mu.Lock()
	if s.draining.Load() {
		s.mu.Unlock()
		return nil
	}
	s.listeners = append(s.listeners, listener)
	s.handlers.Add(1)
	s.mu.Unlock()
	defer s.handlers.Done()
	done := make(chan struct{})
	defer close(done)
	s.handlers.Go(func() { s.stopOrphans(done) })

	for pause := time.Duration(0); ; time.Sleep(pause) {
		s.strangers.MakeRoom()
		nc, err := listener.Accept()
		switch {
		case err == nil:
			pause = 0
			s.admit(s.adopt(nc))
		case s.draining.Load():
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			pause = min(2*pause+5*time.Millisecond, time.Second)
			s.opts.Logger.Warn("cannot accept a client", "error", err, "retry_in", pause)
		}
	}
}

func (s *Server) adopt(nc net.Conn) net.Conn {
	if s.opts.Poller == nil {
		return nowait.Wrap(nc)
	}
	return s.opts.Poller.Adopt(nc)
}

// admit starts a connection's goroutine.
func (s *Server) admit(nc net.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.draining.Load() {
		nc.Close()
		return
	}
	c := newConn(s, nc, s.nextID())
	s.conns[c.id], c.stranger = c, s.strangers.Admit(nc.RemoteAddr(), c.kill)
	s.handlers.Go(func() {
		c.serve()
		c.stranger.Release()
		if c.role != "" {
			s.sessions.Return(c.role, 1)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if delete(s.conns, c.id); c.loan.loop != nil {
			c.loan.loop.members--
		}
	})
}

// countSession counts a connection that has logged in against the limits.
func (s *Server) countSession(c *conn, role string) error {
	switch s.sessions.Take(role, 1) {
	case quota.Exhausted:
		return pgerr.New("53300", "this node already has its limit of %d connections; close some, or connect to another node", s.opts.MaxConnections)
	case quota.OverShare:
		return pgerr.New(pgerr.Overloaded, "role %q has its share of this node's limit of %d connections, and the rest are kept for other roles; "+
			"close some, or connect to another node", role, s.opts.MaxConnections)
	}
	c.stranger.Trust()
	c.role = role
	return nil
}

// Connections returns how many clients are logged in.
func (s *Server) Connections() int { return s.sessions.Used() }

// stop closes the listeners, and returns the connections.
func (s *Server) stop() []*conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.draining.Store(true)
	for _, listener := range s.listeners {
		listener.Close()
	}
	conns := make([]*conn, 0, len(s.conns))
	for _, c := range s.conns {
		conns = append(conns, c)
	}
	return conns
}

// Shutdown accepts no more clients, and ends each connection with 57P01 once it is between
// transactions. If ctx ends first, it closes the rest and returns ctx's error.
func (s *Server) Shutdown(ctx context.Context) error {
	for _, c := range s.stop() {
		c.wake()
	}
	stop := context.AfterFunc(ctx, func() { s.Close() })
	s.handlers.Wait()
	s.stopLoops()
	if !stop() {
		return ctx.Err()
	}
	return nil
}

// Close ends every connection at once, and waits for their goroutines.
func (s *Server) Close() error {
	for _, c := range s.stop() {
		c.kill()
	}
	s.handlers.Wait()
	s.stopLoops()
	return nil
}
