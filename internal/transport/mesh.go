package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport/datagram"
	"tidewater/internal/transport/listen"
	"tidewater/internal/transport/nowait"
)

const handshakeTimeout = 10 * time.Second

// Options configure a Mesh.
type Options struct {
	// Cluster is the cluster's name.
	Cluster string
	// Board gives the members' addresses, and the routes to them.
	Board *cluster.Board
	Dial  func(ctx context.Context, peer, address string) (net.Conn, error)
	// Port, if not nil, is for datagrams, and is closed with the mesh. Address is where peers reach it.
	Port    *nowait.UDP
	Address string
	// Path, if not nil, stands between the node and what sends its datagrams to a peer.
	Path func(peer string, send func([][]byte)) func([][]byte)
	// TLS, if not nil, secures connections in both roles. The dialer sets ServerName to the peer.
	TLS *tls.Config
	// Deliver takes each message for this node, and must not block.
	Deliver func(from cluster.Process, part actor.Part, message any)
	// Serve takes the place of Deliver for a message of class Normal that has none behind it. It may
	// use the goroutine to act on the message, but must not block either.
	Serve  func(from cluster.Process, part actor.Part, message any)
	Logger *slog.Logger
}

// Mesh connects a node to all others. A connection carries messages one way only, in order, and loses none
// while it lasts. Between sites they travel as datagrams where they can.
type Mesh struct {
	opts    Options
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup

	mu    sync.RWMutex
	links map[linkID]*link
	// complained is when a peer was last complained of, in seconds, to keep the log readable.
	complained atomic.Int64
	endpoint   datagram.Endpoint
}

type linkID struct {
	peer  cluster.NodeID
	class Class
}

// NewMesh returns a Mesh that accepts its peers on listener.
func NewMesh(opts Options, listener net.Listener) *Mesh {
	m := &Mesh{opts: opts, links: map[linkID]*link{}}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	context.AfterFunc(m.ctx, func() { listener.Close() })
	m.workers.Go(func() {
		for m.ctx.Err() == nil {
			if conn, err := listener.Accept(); err == nil {
				m.workers.Go(func() { m.receive(nowait.Wrap(conn)) })
			} else {
				m.sleep(redialPause)
			}
		}
	})
	if opts.Port != nil {
		context.AfterFunc(m.ctx, func() { opts.Port.Close() })
		m.workers.Go(func() { opts.Port.Serve(m.endpoint.Receive) })
	}
	m.workers.Go(m.measure)
	return m
}

// Close closes the listener and all connections.
func (m *Mesh) Close() {
	m.mu.Lock()
	m.cancel()
	m.mu.Unlock()
	m.workers.Wait()
}

// Send queues a message for another node, or drops it if too much is queued. It never blocks.
func (m *Mesh) Send(to cluster.NodeID, part actor.Part, message wire.Value) {
	class := ClassOf(message)
	hop := NextHop(m.opts.Board.View.Load(), to, class)
	if class == Probe {
		m.link(to, Normal) // Any node may be given a role at a moment when commits cannot wait for a handshake.
	}
	m.link(hop, class).push(Wrap(m.opts.Board, to, part, message))
}

func (m *Mesh) link(peer cluster.NodeID, class Class) *link {
	if class == Probe {
		class = Urgent
	}
	id := linkID{peer, class}
	m.mu.RLock()
	l := m.links[id]
	m.mu.RUnlock()
	if l != nil {
		return l
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if l = m.links[id]; l == nil {
		l = &link{mesh: m, peer: peer, class: class, wake: make(chan struct{}, 1)}
		m.links[id] = l
		if m.ctx.Err() == nil {
			m.workers.Go(l.run)
		}
	}
	return l
}

// forget drops a link whose peer is not a member. The next message to it makes a new one.
func (m *Mesh) forget(l *link) {
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.links, func(_ linkID, other *link) bool { return other == l })
}

// Connect opens all connections to a member ahead of need, since a handshake in the middle of a
// fail-over would add round trips to the pause.
func (m *Mesh) Connect(peer cluster.NodeID) {
	for class := range Probe {
		m.link(peer, class)
	}
}

// Trickling is the event that a large message from a node is arriving slowly. Whoever awaits one from
// there should go on waiting: to ask again would put a second copy on a link that is too narrow for one.
type Trickling struct{ Node cluster.NodeID }

// Carries reports whether the peer's messages come that way.
func (t *Trickling) Carries(peer *cluster.Peer) bool {
	return peer.Node == t.Node || peer.Via == t.Node
}

func (m *Mesh) receive(conn net.Conn) {
	defer conn.Close()
	raw := conn
	defer context.AfterFunc(m.ctx, func() { raw.Close() })()
	if m.opts.TLS != nil {
		conn = tls.Server(conn, m.opts.TLS)
	}
	conn.SetDeadline(time.Now().Add(handshakeTimeout))
	var theirs hello
	err := theirs.read(conn)
	if err == nil {
		ours := m.hello(theirs.from)
		if err = ours.write(conn); err == nil {
			err = ours.check(&theirs)
		}
	}
	if err == nil {
		listen.Trust(raw)
	}
	var terms offer
	if err == nil {
		err = (&frameReader{from: conn}).read(maxHello, &terms)
	}
	conn.SetDeadline(time.Time{})
	var frames io.Reader = conn
	if err == nil && len(terms.nonce) > 0 {
		var stream *datagram.Reader
		if stream, err = m.acceptStream(conn, raw, theirs.from, &terms); err == nil {
			frames = stream
			defer stream.Close()
		}
	}
	if err == nil {
		err = m.dispatch(frames, theirs.from)
	}
	m.complain(conn.RemoteAddr().String(), err)
}

// dispatch delivers or relays the messages that come from a peer, until that fails.
func (m *Mesh) dispatch(frames io.Reader, peer cluster.NodeID) error {
	buffer := bufio.NewReaderSize(frames, 64<<10)
	trickling := func() {
		for _, part := range []actor.Part{actor.CommitLog, actor.Frontier, actor.Gateway} {
			m.opts.Deliver(m.opts.Board.Self, part, &Trickling{peer})
		}
	}
	for in := (frameReader{from: buffer, trickling: trickling}); ; {
		var e Envelope
		if err := in.read(maxFrame, &e); err != nil {
			return err
		}
		if e.IsForeignTo(m.opts.Board) {
			continue
		}
		if here := e.To == m.opts.Board.Self.Node; here && buffer.Buffered()+len(in.unpacked) == 0 && ClassOf(e.Message) == Normal {
			m.opts.Serve(e.From, e.Part, e.Message)
		} else if here {
			m.opts.Deliver(e.From, e.Part, e.Message)
		} else if m.opts.Board.View.Load().Epoch.Member(e.To) != nil {
			m.link(e.To, ClassOf(e.Message)).push(&e)
		}
	}
}

// complain logs an error that an operator must mend. Broken links are control's to report.
func (m *Mesh) complain(peer string, err error) {
	_, badCertificate := errors.AsType[*tls.CertificateVerificationError](err)
	if !badCertificate && !errors.Is(err, errRefused) && !errors.Is(err, wire.ErrMalformed) {
		return
	}
	if now, last := time.Now().Unix(), m.complained.Load(); now >= last+10 && m.complained.CompareAndSwap(last, now) {
		m.opts.Logger.Warn("closed a connection between nodes", "peer", peer, "error", err)
	}
}

func (m *Mesh) sleep(d time.Duration) {
	select {
	case <-time.After(d):
	case <-m.ctx.Done():
	}
}
