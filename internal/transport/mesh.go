package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport/datagram"
	"tidewater/internal/transport/listen"
	"tidewater/internal/transport/nowait"
	"tidewater/internal/transport/reactor"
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
	// Reactor, if not nil, reads the port and the connections of class Normal. It must outlast the Mesh.
	Reactor *reactor.Reactor
	Logger  *slog.Logger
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
	packer     packer
}

type linkID struct {
	peer  cluster.NodeID
	class Class
}

// NewMesh returns a Mesh that accepts its peers on listener.
func NewMesh(opts Options, listener net.Listener) *Mesh {
	m := &Mesh{opts: opts, links: map[linkID]*link{}, endpoint: datagram.Endpoint{Reactor: opts.Reactor}}
	if opts.Port != nil {
		m.endpoint.Buffer = opts.Port.Buffer()
	}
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
		m.workers.Go(func() { opts.Port.Serve(m.ctx, opts.Reactor, m.endpoint.Receive) })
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
	m.route(to, message).push(Wrap(m.opts.Board, to, part, message))
}

// Batch gathers messages, so that each peer gets its share in one write. It is not safe for concurrent use.
type Batch struct{ links []*link }

// Add is Mesh.Send, but the message may wait for Flush.
func (b *Batch) Add(m *Mesh, to cluster.NodeID, part actor.Part, message wire.Value) {
	l := m.route(to, message)
	l.add(Wrap(m.opts.Board, to, part, message))
	if !slices.Contains(b.links, l) {
		b.links = append(b.links, l)
	}
}

// Flush sends what has been added. It never blocks.
func (b *Batch) Flush() {
	for _, l := range b.links {
		l.flush()
	}
	b.links = b.links[:0]
}

// route returns the link by which a message leaves.
func (m *Mesh) route(to cluster.NodeID, message wire.Value) *link {
	class := ClassOf(message)
	hop := NextHop(m.opts.Board.View.Load(), to, class)
	if class == Probe {
		m.link(to, Normal) // Any node may be given a role at a moment when commits cannot wait for a handshake.
	}
	return m.link(hop, class)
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
		l = &link{mesh: m, peer: peer, class: class, wake: make(chan struct{}, 1), called: make(chan struct{}, 1)}
		m.links[id] = l
		if m.ctx.Err() == nil {
			m.workers.Go(l.run)
		}
	}
	return l
}

// redial ends the pauses of the links to a peer that has shown itself to be up.
func (m *Mesh) redial(peer cluster.NodeID) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for class := range Probe {
		if l := m.links[linkID{peer, class}]; l != nil {
			select {
			case l.called <- struct{}{}:
			default:
			}
		}
	}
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
		m.redial(theirs.from)
	}
	var terms offer
	if err == nil {
		err = (&frameReader{from: conn}).read(maxHello, &terms)
	}
	conn.SetDeadline(time.Time{})
	var frames io.Reader = conn
	lend := func(ready func()) func() { return nowait.Under(raw).Lend(m.opts.Reactor, ready) }
	if err == nil && len(terms.nonce) > 0 {
		var stream *datagram.Reader
		if stream, err = m.acceptStream(conn, raw, theirs.from, &terms); err == nil {
			frames, lend = stream, stream.Lend
			defer stream.Close()
		}
	}
	if err == nil {
		err = m.dispatch(frames, lend, theirs.from)
	}
	m.complain(conn.RemoteAddr().String(), err)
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
