package node

import (
	"sync"
	"sync/atomic"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport"
)

// outbox keeps a core's messages while it is open, so that a turn wakes each peer once. It is safe for concurrent use.
type outbox struct {
	// isOpen is cleared only under mu.
	isOpen atomic.Bool
	mu     sync.Mutex
	batch  transport.Batch
}

func (o *outbox) open() { o.isOpen.Store(true) }

func (o *outbox) send(mesh *transport.Mesh, to cluster.NodeID, part actor.Part, message wire.Value) {
	if !o.isOpen.Load() {
		mesh.Send(to, part, message)
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.batch.Add(mesh, to, part, message); !o.isOpen.Load() {
		o.batch.Flush()
	}
}

// flush sends all, and closes the outbox.
func (o *outbox) flush() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.isOpen.Store(false)
	o.batch.Flush()
}
