package node

import (
	"context"
	"os"
	"runtime"
	"time"

	"tidewater/internal/base/cpuwait"
	"tidewater/internal/txn/admission"
)

// watchScheduling measures how long a goroutine waits for a processor, and whether the process gets those that it wants.
func (p *process) watchScheduling(ctx context.Context) {
	ticker := time.NewTicker(admission.TickEvery)
	defer ticker.Stop()
	meter := cpuwait.Meter{Proc: os.DirFS("/proc")}
	for {
		select {
		case due := <-ticker.C:
			runtime.Gosched() // To the back of the queue in which clients' goroutines wait.
			p.scheduling.Store(int64(time.Since(due)))
			p.board.Supply.Store(uint32(meter.Supply(p.clock.Mono(), runtime.GOMAXPROCS(0))))
			p.usedPercent.Store(int64(100 * meter.Used()))
		case <-ctx.Done():
			return
		}
	}
}

// measure implements Parts.Measure.
func (p *process) measure() admission.Node {
	n := admission.Node{Scheduling: time.Duration(p.scheduling.Load()), Used: float64(p.usedPercent.Load()) / 100}
	for _, part := range commitPath {
		n.CoreDelay = max(n.CoreDelay, p.loops[part].takeDelay())
	}
	return n
}

// takeDelay returns the least delay since the last call. If no turn has ended, that is the age of the oldest mail.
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
