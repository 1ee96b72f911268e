package node

import (
	"context"

	"tidewater/internal/adjudicator/reservation"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/monitor"
)

func (p *process) newMonitor() *monitor.Monitor {
	return monitor.New(monitor.Options{Board: p.board, Send: p.sendToMonitor, Measure: p.measureTable, RowLocks: p.rowLocks})
}

func (p *process) sendToMonitor(to cluster.NodeID, message wire.Value) {
	// A question may come while the mesh is still being made, which is before the process takes clients.
	if p.cancels.clients.Load() != nil {
		p.mesh.Send(to, actor.Gateway, message)
	}
}

func (p *process) measureTable(table keys.Table, buckets keys.Set) (rows, bytes int64, ok bool) {
	if !p.copies.TryRLock() {
		return 0, 0, false
	}
	defer p.copies.RUnlock()
	return p.store.Measure(table, buckets)
}

// rowLocks looks at the adjudicator between two of its turns.
func (p *process) rowLocks(ctx context.Context) ([]reservation.RowLock, bool) {
	answer := make(chan []reservation.RowLock, 1)
	p.loops[actor.Adjudicator].push(mail{message: finished(func() { answer <- p.Adjudicator.RowLocks() })}, maxInbox)
	select {
	case locks := <-answer:
		return locks, true
	case <-ctx.Done():
		return nil, false
	}
}
