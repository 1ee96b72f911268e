package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/poison"
	"tidewater/internal/base/sched"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport/nowait"
)

const (
	// maxQueued bounds what waits for one connection. One more message of any size may pass it.
	maxQueued   = 32 << 20
	keptBuffer  = 1 << 20
	redialPause = 50 * time.Millisecond
	// A peer that keeps refusing connections is dialed at growing intervals, up to maxRedialPause. When it starts, it dials first.
	maxRedialPause = time.Second
	dialTimeout    = time.Second
	// A connection that has not got through for this long is replaced. TCP would go on trying, but
	// at ever longer intervals, and so would find out late that a cut has healed.
	giveUpAfter = 5 * time.Second
	// A new connection is asked every answerPoll whether it has been heard. Its time for that doubles up to maxUnanswered times.
	answerPoll, maxUnanswered = 100 * time.Millisecond, 3
)

// link is the queue for one connection to a peer, and the goroutine that writes it. Whatever
// gathers during one write goes out in the next, so batches grow with the load.
//
// While that goroutine has nothing to do, senders write for themselves up to quickBytes,
// since waking it costs more than the write.
type link struct {
	mesh *Mesh
	peer cluster.NodeID
	wake chan struct{}
	// called tells that the peer has connected to this node.
	called chan struct{}
	class  Class
	// far is the last stream that was opened, if the peer is at another site.
	far atomic.Pointer[farStream]
	// unanswered counts the last connections that were never heard, while pings needed no relay.
	unanswered atomic.Int32

	mu sync.Mutex
	// floor is the earliest format that the last handshake allowed.
	floor  wire.Format
	queued []byte
	// encoder saves an allocation for each message.
	encoder wire.Codec
	// idle is the connection while senders may write to it.
	idle *outlet
}

func (l *link) push(e *Envelope) {
	l.add(e)
	l.flush()
}

// add queues a message, which flush must follow.
func (l *link) add(e *Envelope) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e.Format = max(e.Format, l.floor)
	if start := len(l.queued); start < maxQueued {
		l.encoder = wire.Encoder(append(l.queued, make([]byte, frameHeader)...))
		e.Fields(&l.encoder)
		l.queued, l.encoder = l.encoder.Buffer(), wire.Codec{}
		fillHeader(l.queued[start:], 0)
	}
}

// flush writes what is queued if that is quick, and otherwise leaves it to the goroutine.
func (l *link) flush() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.idle != nil && len(l.queued) <= quickBytes {
		gone := l.idle.writeNow(l.queued)
		if l.queued = poison.Reuse(l.queued); gone {
			return
		}
	}
	l.idle = nil
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// take returns what is queued, in exchange for a buffer that is no longer needed. If there is
// nothing, it leaves out to the senders.
func (l *link) take(spare []byte, out *outlet) (queued []byte) {
	if cap(spare) > keptBuffer {
		spare = nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	queued = l.queued
	if l.queued = poison.Reuse(spare); len(queued) == 0 {
		l.idle = out
	}
	return queued
}

// reclaim takes the connection back from the senders.
func (l *link) reclaim() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.idle = nil
}

// discard empties the queue of a connection that has failed. Senders repeat what still matters.
func (l *link) discard() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queued, l.idle = nil, nil
}

func (l *link) run() {
	for pause := redialPause; l.mesh.ctx.Err() == nil; {
		began := time.Now()
		err := l.serve()
		l.mesh.complain(string(l.peer), err)
		if time.Since(began) > maxRedialPause {
			// The peer's process may have ended, which a refusal would show at once. Its listener can outlast the connection by a moment.
			pause = time.Millisecond
		} else if !errors.Is(err, syscall.ECONNREFUSED) {
			pause = min(pause, redialPause)
		}
		l.discard()
		select {
		case <-time.After(pause):
			pause = min(pause+pause/2, maxRedialPause)
		case <-l.called:
			pause = min(pause, redialPause)
		case <-l.mesh.ctx.Done():
		}
		if l.mesh.opts.Board.View.Load().Epoch.Member(l.peer) == nil {
			l.mesh.forget(l)
			return
		}
	}
}

// serve connects to the peer, and writes until the connection fails.
func (l *link) serve() error {
	epoch := l.mesh.opts.Board.View.Load().Epoch
	member := epoch.Member(l.peer)
	if member == nil {
		return errors.New("not a member")
	}
	dialing, cancel := context.WithTimeout(l.mesh.ctx, dialTimeout+l.rtt())
	raw, err := l.mesh.opts.Dial(dialing, string(l.peer), member.Peer)
	cancel()
	if errors.Is(err, syscall.ECONNREFUSED) {
		l.mesh.opts.Deliver(l.mesh.opts.Board.Self, actor.Control, &Refused{l.peer})
	}
	if err != nil {
		return err
	}
	raw = nowait.Wrap(raw)
	nowait.TolerateLoss(raw, false)
	ctx, hangUp := context.WithCancel(l.mesh.ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { raw.Close() })
	socket := spillingConn{raw, &spill{to: raw, underTLS: l.mesh.opts.TLS != nil}}
	conn, err := l.handshake(socket, hangUp)
	if err != nil {
		return err
	}
	l.mesh.workers.Go(func() { l.watch(ctx, hangUp) })
	if member.Site == epoch.SiteOf(l.mesh.opts.Board.Self.Node) {
		l.unanswered.Store(0)
		return l.serveNear(ctx, hangUp, conn, socket)
	}
	far, err := l.openStream(conn, raw)
	if err != nil {
		return err
	}
	l.far.Store(far)
	l.mesh.workers.Go(func() {
		if l.await(ctx, hangUp, 1, func() bool { return far.Totals().Answered }) {
			l.unanswered.Store(0)
		}
	})
	l.mesh.workers.Go(func() {
		l.mesh.complain(string(l.peer), far.Run())
		hangUp()
	})
	stream := &spill{to: far}
	out := &outlet{frameWriter{to: stream}, stream}
	if l.class == Normal {
		out.packer = &l.mesh.packer
	}
	return l.write(ctx, out)
}

// serveNear writes to a peer of the same site, where a loss costs TCP little. socket lies under conn.
func (l *link) serveNear(ctx context.Context, hangUp func(), conn net.Conn, socket spillingConn) error {
	l.mesh.workers.Go(func() {
		// It returns when the peer dies, so that we redial before the next write. A read through TLS might write too.
		io.Copy(io.Discard, socket)
		hangUp()
	})
	if _, err := conn.Write(appendFrame(nil, new(offer))); err != nil {
		return err
	}
	return l.write(ctx, &outlet{frameWriter{to: conn, plain: true}, socket.spill})
}

// write writes what is queued, until the connection fails or ctx ends.
func (l *link) write(ctx context.Context, out *outlet) error {
	var batch []byte
	for {
		l.reclaim()
		if err := out.finish(); err != nil {
			return err
		}
		for batch = l.take(batch, out); len(batch) > 0; batch = l.take(batch, out) {
			if err := out.write(batch); err != nil {
				return err
			}
		}
		select {
		case <-l.wake:
		case <-ctx.Done():
			return nil
		}
	}
}

// rtt returns the round trip to expect. It is generous for a peer that has not been reached, whose
// link may be very slow.
func (l *link) rtt() time.Duration {
	if peer := l.mesh.opts.Board.View.Load().Peer(l.peer); peer.Alive {
		return 2 * peer.RTT
	}
	return time.Second
}

func (l *link) handshake(conn net.Conn, hangUp func()) (net.Conn, error) {
	shaking, done := context.WithCancel(context.Background())
	defer done()
	l.mesh.workers.Go(func() { l.await(shaking, hangUp, 2, func() bool { return shaking.Err() != nil }) })
	conn = secured(conn, l.mesh.opts.TLS, l.peer)
	ours, theirs := l.mesh.hello(l.peer), new(hello)
	if err := ours.write(conn); err != nil {
		return nil, err
	}
	if err := theirs.read(conn); err != nil {
		return nil, err
	}
	if err := ours.check(theirs); err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.floor = ours.floor(theirs)
	return conn, nil
}

// await hangs up if a step of a new connection, which takes so many round trips, is not done in time. The link may have
// been losing nearly all, and TCP then backs off for seconds beyond the healing. That goes for the offer too, which
// ends the handshake: until it arrives the peer has no keys, and drops the stream's datagrams however well the link is.
//
// Pings have a connection of their own, and prove nothing about this one. But if they get through directly, the link
// may only have a long queue. So each try then gets twice as long as the last.
func (l *link) await(ctx context.Context, hangUp func(), trips time.Duration, done func() bool) (inTime bool) {
	ticker := time.NewTicker(answerPoll)
	defer ticker.Stop()
	for began := time.Now(); !done(); {
		peer, limit := l.mesh.opts.Board.View.Load().Peer(l.peer), handshakeTimeout
		if peer.Via != "" {
			l.unanswered.Store(0)
		}
		if peer.Alive {
			limit = min((dialTimeout+trips*l.rtt())<<l.unanswered.Load(), handshakeTimeout)
		}
		if time.Since(began) >= limit {
			if peer.Alive {
				l.unanswered.Store(min(l.unanswered.Load()+1, maxUnanswered))
			}
			hangUp()
			return false
		}
		select {
		case <-ctx.Done():
			return false
		case <-ticker.C:
		}
	}
	return true
}

// watch hangs up once the peer has not heard us directly for giveUpAfter.
func (l *link) watch(ctx context.Context, hangUp func()) {
	for unheard := time.Duration(0); unheard < giveUpAfter; {
		wait := sched.UntilTick(time.Second)
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
		unheard += wait
		peer := l.mesh.opts.Board.View.Load().Peer(l.peer)
		if us, _ := peer.Status.Link(l.mesh.opts.Board.Self.Node); peer.Alive && us.Direct {
			unheard = 0
		}
	}
	hangUp()
}
