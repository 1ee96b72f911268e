// Package monitor knows what the clients of a cluster are doing: their connections, what their statements
// have cost, their locks, and how large their tables are.
//
// Each node counts for its own clients, in memory, and sends nothing until somebody looks. The node at which
// somebody looks then asks the others (ask.go), and makes do without those that are away.
package monitor

import (
	"context"
	"sync"
	"time"

	"tidewater/internal/adjudicator/reservation"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

// Options configure a Monitor. The zero value is for a node that is alone, and has no store.
type Options struct {
	// Board and Send reach the other nodes. Their messages must be given to Monitor.Handle.
	Board *cluster.Board
	Send  func(to cluster.NodeID, message wire.Value)
	// Measure returns how much the node's store has of a table or an index, in some buckets.
	Measure func(keys.Table, keys.Set) (rows, bytes int64, ok bool)
	// RowLocks returns what the node's adjudicator has, or false if that does not answer before the context ends.
	RowLocks func(context.Context) ([]reservation.RowLock, bool)
}

// Monitor is one node's. It is safe for concurrent use.
type Monitor struct {
	opts       Options
	statements statementTable

	mu          sync.Mutex
	connections map[uint32]*Connection

	questions questions
	// Whoever wants all connections or all statements shares a survey with the others who do.
	connectionSurveys, statementSurveys sharedSurvey
	// Questions share a connection with the pings, so the other kinds are bounded too.
	signalling [senders]semaphore
	sizing     semaphore
	// measuring is held while the store is measured.
	measuring semaphore
}

// New returns a Monitor that has counted nothing.
func New(opts Options) *Monitor {
	m := &Monitor{opts: opts, connections: map[uint32]*Connection{}}
	m.sizing, m.measuring = make(semaphore, maxSizing), make(semaphore, 1)
	for sender := range m.signalling {
		m.signalling[sender] = make(semaphore, maxSignals)
	}
	m.statements.entries, m.statements.since = map[Key]*entry{}, time.Now()
	m.questions.open, m.questions.answering = map[uint64]chan *answer{}, map[cluster.NodeID]int{}
	return m
}

func (m *Monitor) self() cluster.NodeID {
	if m.opts.Board == nil {
		return ""
	}
	return m.opts.Board.Self.Node
}

// members are in the epoch's order, which is the same at every node.
func (m *Monitor) members() (nodes []cluster.NodeID) {
	if m.opts.Board == nil {
		return []cluster.NodeID{""}
	}
	for _, member := range m.opts.Board.View.Load().Epoch.Members {
		nodes = append(nodes, member.ID)
	}
	return nodes
}
