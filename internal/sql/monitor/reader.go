package monitor

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
)

// maxSignals bounds a node's signals that others have yet to acknowledge, for each kind of Sender.
const maxSignals = 128

// Sender is who sends a signal. Superusers have room of their own, so that they can end a client that floods.
type Sender uint8

// The senders.
const (
	Ordinary Sender = iota
	Superuser
	senders
)

// Reader is one request's picture of the cluster. It asks for each thing once, so a query that joins a
// view to itself sees it stand still, and costs one round trip.
type Reader struct {
	monitor     *Monitor
	ctx         context.Context
	connections *Connections
	// answered is when connections came.
	answered   time.Duration
	statements *Statements
	sizes      map[keys.Table]Size

	// Signals go out side by side, since a query may send one to each of a thousand connections.
	signals sync.WaitGroup

	mu      sync.Mutex
	missing []cluster.NodeID
}

// NewReader returns a Reader whose waits end with ctx. It is for one goroutine, which must call Finish.
func (m *Monitor) NewReader(ctx context.Context) *Reader {
	return &Reader{monitor: m, ctx: ctx, sizes: map[keys.Table]Size{}}
}

// Finish waits until the signals have arrived. It returns the nodes that left any question unanswered.
func (r *Reader) Finish() (missing []cluster.NodeID) {
	r.signals.Wait()
	slices.Sort(r.missing)
	return r.missing
}

func (r *Reader) miss(nodes ...cluster.NodeID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, node := range nodes {
		if !slices.Contains(r.missing, node) {
			r.missing = append(r.missing, node)
		}
	}
}

// Forget makes the Reader ask again.
func (r *Reader) Forget() {
	r.signals.Wait()
	r.connections, r.statements = nil, nil
	clear(r.sizes)
}

// Connections is Monitor.Connections.
func (r *Reader) Connections() (_ *Connections, err error) {
	if r.connections == nil || Now()-r.answered > pictureLife {
		defer func() { r.answered = Now() }()
		if r.connections, err = r.monitor.Connections(r.ctx); err == nil {
			r.miss(r.connections.Missing...)
		}
	}
	return r.connections, err
}

// Statements is Monitor.Statements.
func (r *Reader) Statements() (_ *Statements, err error) {
	if r.statements == nil {
		if r.statements, err = r.monitor.Statements(r.ctx); err == nil {
			r.miss(r.statements.Missing...)
		}
	}
	return r.statements, err
}

// ResetStatements has every node forget the statistics that match a filter.
func (r *Reader) ResetStatements(filter Key) {
	r.statements = nil
	r.miss(r.monitor.askAll(r.ctx, question{topic: resetStatements, key: filter}).Missing...)
}

// Size returns that of a table or an index.
func (r *Reader) Size(table keys.Table) (Size, error) {
	if _, known := r.sizes[table]; !known {
		sizes, err := r.monitor.Sizes(r.ctx, []keys.Table{table})
		if err != nil {
			return Size{}, err
		}
		r.sizes[table] = sizes[0]
	}
	return r.sizes[table], nil
}

// Find returns the connection with an id, or nil.
func (r *Reader) Find(id uint32) (*Activity, error) {
	if id == 0 {
		return nil, nil
	}
	if own := r.monitor.describeConnections(id); len(own) > 0 && r.connections == nil {
		own[0].Node = r.monitor.self()
		return &own[0], nil
	}
	all, err := r.Connections()
	if err != nil {
		return nil, err
	}
	switch found := all.withID(id); len(found) {
	case 0:
		return nil, nil
	case 1:
		return &found[0], nil
	default:
		return nil, pgerr.New("55000", "nodes %s and %s each have a connection with the process id %d; connect to the one that you mean, and give the number itself",
			found[0].Node, found[1].Node, id)
	}
}

// Signal sends a signal to a connection that Find has returned.
func (r *Reader) Signal(from Sender, to *Activity, signal Signal) error {
	q := question{topic: signalConnection, process: to.ID, key: Key{User: to.User}, signal: signal}
	if to.Node == r.monitor.self() {
		r.monitor.answer(&q)
		return nil
	}
	slots := r.monitor.signalling[from]
	if err := slots.take(r.ctx); err != nil {
		return err
	}
	r.signals.Go(func() {
		if r.monitor.ask(r.ctx, to.Node, q) == nil {
			r.miss(to.Node)
		}
		slots.free()
	})
	return nil
}
