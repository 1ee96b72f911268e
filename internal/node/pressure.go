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
	v := valve{share: 1}
	var lastCount uint64
	for {
		var due time.Time
		select {
		case due = <-ticker.C:
		case <-ctx.Done():
			return
		}
		runtime.Gosched() // To the back of the queue in which clients' goroutines wait.
		signs := signs{scheduling: time.Since(due), epoch: p.board.View.Load().Epoch.Number}
		signs.answered, signs.excess = p.Gateway.TakeExcess()
		for _, part := range []actor.Part{actor.Adjudicator, actor.CommitLog, actor.Frontier, actor.Gateway} {
			signs.queue = max(signs.queue, time.Duration(p.loops[part].leastDelay.Swap(0)))
		}
		count := p.Gateway.Counters.Commits.Load() + p.Gateway.Counters.Refused.Load() + p.Adjudicator.Counters.Commits.Load()
		signs.requests, lastCount = count-lastCount, count
		p.board.Admit.Store(uint32(v.adjust(signs) * cluster.AdmitAll))
	}
}
