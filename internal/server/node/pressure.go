package node

import (
	"context"
	"runtime"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/txn/admission"
)

// watchScheduling measures how long a goroutine waits for a processor.
func (p *process) watchScheduling(ctx context.Context) {
	ticker := time.NewTicker(admission.TickEvery)
	defer ticker.Stop()
	for {
		select {
		case due := <-ticker.C:
			runtime.Gosched() // To the back of the queue in which clients' goroutines wait.
			p.scheduling.Store(int64(time.Since(due)))
		case <-ctx.Done():
			return
		}
	}
}

// measure implements Parts.Measure.
func (p *process) measure() admission.Node {
	n := admission.Node{Scheduling: time.Duration(p.scheduling.Load())}
	for _, part := range []actor.Part{actor.Adjudicator, actor.CommitLog, actor.Frontier, actor.Gateway} {
		n.CoreDelay = max(n.CoreDelay, p.loops[part].takeDelay())
	}
	return n
}

// measureBusy implements Parts.MeasureBusy. It is called within a step, which counts towards the next load.
func (p *process) measureBusy(d *cluster.Deciding, elapsed time.Duration) {
	l := p.loops[actor.Adjudicator]
	d.Busy, l.busy = cluster.ShareOf(l.busy, elapsed), 0
}

// takeDelay returns the least delay since the last call. If no step has ended, that is the age of the oldest mail.
func (l *loop) takeDelay() time.Duration {
	if least := l.leastDelay.Swap(0); least != 0 {
		return time.Duration(least)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.inbox) == 0 {
		return 0
	}
	return l.clock.Mono() - l.waitingSince
}
