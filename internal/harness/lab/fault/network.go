package fault

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/transport/nowait"
)

const (
	// batching is the least time between two rounds of deliveries. It bounds what the lab's delays
	// cost in CPU, and is the most by which a byte is late on purpose.
	batching = 400 * time.Microsecond
	// longestSleep bounds how long bytes stay under a delay that has been healed.
	longestSleep = 100 * time.Millisecond

	never = instant(math.MaxInt64)
)

// Network is one node's way to the others.
//
// Bytes wait out their delay in the sender's memory, and one goroutine, the courier, writes them to
// the real sockets when they are due. A proxy between the nodes would have cost two more trips through
// the kernel for each message. The price is that a node which is killed or paused takes the bytes that
// it had on their way with it, as if they had still been in its socket buffers.
type Network struct {
	board *Board
	self  int
	alarm *alarm

	mu      sync.Mutex
	loaded  []load  // what got bytes to deliver since the courier last looked
	alarmAt instant // when the courier looks next; 0 while it is looking
}

// load is a connection, or a path of datagrams.
type load interface {
	// deliver passes on what is due, without blocking, and returns when to call it again.
	deliver() instant
}

// Network starts a node's courier, which runs until Close.
func (b *Board) Network(node int) (*Network, error) {
	alarm, err := newAlarm()
	if err != nil {
		return nil, fmt.Errorf("make a timer for the lab's links: %w", err)
	}
	n := &Network{board: b, self: node, alarm: alarm, alarmAt: never}
	go n.courier()
	return n, nil
}

// Close stops the courier. Bytes that are on their way are lost.
func (n *Network) Close() error { return n.alarm.close() }

// Dial connects to node peer, which listens at address. Like TCP it takes a round trip, and hangs
// while either direction is cut.
func (n *Network) Dial(ctx context.Context, peer int, address string) (net.Conn, error) {
	out, back := &n.board.links[n.self][peer], &n.board.links[peer][n.self]
	for _, l := range []*link{out, back} {
		for sent := now(); l.remaining(sent) > 0; {
			select {
			case <-ctx.Done():
				return nil, &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()}
			case <-time.After(min(l.remaining(sent), recheck)):
			}
		}
	}
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	raw, err := socket.(*net.TCPConn).SyscallConn()
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return &conn{Conn: nowait.Wrap(socket), raw: raw, network: n, out: out, back: back, closed: make(chan struct{})}, nil
}

// remaining returns how long to wait before looking again for a byte that set out at sent. It has
// arrived if that is not above 0.
func (l *link) remaining(sent instant) time.Duration {
	if l.cut.Load() {
		return recheck
	}
	return sent.add(l.delay()).sub(now())
}

// bottleneck returns the busyUntil of the group that shares the cap on l.
func (n *Network) bottleneck(l *link) *atomic.Int64 {
	group := l.group.Load()
	return &n.board.links[group/MaxNodes][group%MaxNodes].busyUntil
}

// reserve takes the next turn to send size bytes under the cap on l, and returns when it begins and ends.
func (n *Network) reserve(l *link, size int, bitRate int64) (begin, end instant) {
	busyUntil := n.bottleneck(l)
	for {
		busy := busyUntil.Load()
		begin = max(instant(busy), now())
		end = begin.add(time.Duration(size) * 8 * time.Second / time.Duration(bitRate))
		if busyUntil.CompareAndSwap(busy, int64(end)) {
			return begin, end
		}
	}
}

// post hands the courier a load whose first bytes are due at the given time.
func (n *Network) post(c load, due instant) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.loaded = append(n.loaded, c)
	if due < n.alarmAt {
		n.setAlarm(due)
	}
}

func (n *Network) setAlarm(at instant) {
	t := now()
	n.alarmAt = min(at, t.add(longestSleep))
	n.alarm.set(n.alarmAt.sub(t))
}

func (n *Network) courier() {
	var busy []load
	for n.alarm.wait() {
		began := now()
		n.mu.Lock()
		busy, n.loaded, n.alarmAt = append(busy, n.loaded...), n.loaded[:0], 0
		n.mu.Unlock()

		next := never
		busy = slices.DeleteFunc(busy, func(c load) bool {
			due := c.deliver()
			next = min(next, due)
			return due == never
		})

		n.mu.Lock()
		if len(n.loaded) > 0 {
			next = began
		}
		n.alarmAt = never
		if next != never {
			n.setAlarm(max(next, began.add(batching)))
		}
		n.mu.Unlock()
	}
}
