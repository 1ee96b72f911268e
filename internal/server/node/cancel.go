package node

import (
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
	"tidewater/internal/server/pgwire"
	"tidewater/internal/transport"
)

func init() {
	transport.Register[cancelRequest](70, transport.Urgent)
	transport.Register[cancelReply](71, transport.Urgent)
}

const (
	// cancelLife is how long a cancel request may take to reach its node. The client is kept waiting for twice that if there is
	// no reply, so that a request that was held up cannot hit the client's next statement.
	cancelLife = time.Second
	// maxForwarded bounds the requests that await a reply. Anybody can send them, and they share a connection with the pings.
	maxForwarded = 1024
)

// cancelRequest carries a client's cancel request to the node that may have its connection.
type cancelRequest struct {
	serial  uint64
	key     pgwire.CancelKey
	expires clock.Timestamp
}

// cancelReply says that a request has been dealt with, and not whether its key was right.
type cancelReply struct{ serial uint64 }

// Fields implements wire.Value.
func (m *cancelRequest) Fields(c *wire.Codec) {
	secret := binary.BigEndian.Uint32(m.key.Secret[:])
	wire.Int(c, &m.serial)
	wire.Int(c, &m.key.ID)
	wire.Int(c, &secret)
	wire.Fixed(c, &m.expires)
	if c.Decoding() {
		binary.BigEndian.PutUint32(m.key.Secret[:], secret)
	}
}

// Fields implements wire.Value.
func (m *cancelReply) Fields(c *wire.Codec) { wire.Int(c, &m.serial) }

// cancelRelay passes cancel requests between nodes. It is no core, since only real connections have any.
type cancelRelay struct {
	board *cluster.Board
	send  func(cluster.NodeID, wire.Value)
	// clients is nil until the process takes any.
	clients atomic.Pointer[pgwire.Server]

	mu         sync.Mutex
	lastSerial uint64
	awaited    map[uint64]chan struct{}
}

func newCancelRelay(m *machinery) *cancelRelay {
	send := func(to cluster.NodeID, message wire.Value) { m.mesh.Send(to, actor.Gateway, message) }
	return &cancelRelay{board: m.board, send: send, lastSerial: uint64(m.board.Self.Boot), awaited: map[uint64]chan struct{}{}}
}

// forward sends a request to the nodes that its key may belong to, and waits until they have dealt with it.
func (r *cancelRelay) forward(ctx context.Context, key pgwire.CancelKey) {
	var asking sync.WaitGroup
	for _, peer := range r.board.View.Load().Peers[1:] {
		if peer.Alive && key.MayBelongTo(string(peer.Node)) {
			asking.Go(func() { r.ask(ctx, peer.Node, key) })
		}
	}
	asking.Wait()
}

func (r *cancelRelay) ask(ctx context.Context, node cluster.NodeID, key pgwire.CancelKey) {
	serial, replied := r.await()
	if replied == nil {
		return // The protocol does not promise that a cancel request has any effect.
	}
	defer r.settle(serial)
	r.send(node, &cancelRequest{serial, key, r.board.Clock.Now().Add(cancelLife)})
	select {
	case <-replied:
	case <-time.After(2 * cancelLife):
	case <-ctx.Done():
	}
}

// await returns a new serial number, and a channel that settle closes. The channel is nil if too many are open.
func (r *cancelRelay) await() (uint64, chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.lastSerial++; len(r.awaited) < maxForwarded {
		r.awaited[r.lastSerial] = make(chan struct{})
	}
	return r.lastSerial, r.awaited[r.lastSerial]
}

func (r *cancelRelay) settle(serial uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if replied := r.awaited[serial]; replied != nil {
		close(replied)
		delete(r.awaited, serial)
	}
}

// take deals with a message from another node, and reports false if it is none of the relay's.
func (r *cancelRelay) take(from cluster.NodeID, message any) bool {
	switch m := message.(type) {
	case *cancelRequest:
		if clients := r.clients.Load(); clients != nil {
			if r.board.Clock.Now() < m.expires {
				clients.Cancel(m.key)
			}
			r.send(from, &cancelReply{m.serial})
		}
	case *cancelReply:
		r.settle(m.serial)
	default:
		return false
	}
	return true
}
