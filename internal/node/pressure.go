package node

import (
	"context"
	"runtime"
	"time"

	"tidewater/internal/actor"
	"tidewater/internal/cluster"
)

const pressureEvery = 50 * time.Millisecond

// watchPressure posts the share of requests that this node has the time for.
func (p *process) watchPressure(ctx context.Context) {
	ticker := time.NewTicker(pressureEvery)
	defer ticker.Stop()
	var v valve
	var decidedBefore uint64
	for {
		var due time.Time
		select {
		case due = <-ticker.C:
		case <-ctx.Done():
			return
		}
		runtime.Gosched() // To the back of the queue in which clients' goroutines wait.
		signs := signs{Traffic: p.Gateway.TakeTraffic(), scheduling: time.Since(due), epoch: p.board.View.Load().Epoch.Number}
		for _, part := range []actor.Part{actor.Adjudicator, actor.CommitLog, actor.Frontier, actor.Gateway} {
			signs.queue = max(signs.queue, time.Duration(p.loops[part].leastDelay.Swap(0)))
		}
		signs.connections = p.clients.Connections()
		decided := p.Adjudicator.Counters.Commits.Load()
		signs.decided, decidedBefore = int64(decided-decidedBefore), decided
		now, usual := v.adjust(signs)
		p.Gateway.Admit(uint32(now * cluster.AdmitAll))
		p.board.Admit.Store(uint32(usual * cluster.AdmitAll))
		p.board.Queue.Store(int64(v.standingQueue()))
	}
}
