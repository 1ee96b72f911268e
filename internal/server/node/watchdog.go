package node

import (
	"context"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/sched"
)

const (
	watchEvery = 100 * time.Millisecond
	// stuckAfter leaves time for the largest transaction. If that cost its adjudicator the role, it would
	// do the same to the next, and never commit.
	stuckAfter = 3 * time.Second
)

var coreNames = [actor.Parts]string{
	actor.Control: "control", actor.CommitLog: "commit log", actor.Adjudicator: "adjudicator", actor.Frontier: "frontier", actor.Gateway: "gateway",
}

// watchdog finds a core that does not return from a call. Pings come from another core, so to its peers
// such a node looks well, and would keep its roles.
//
// It counts its own looks instead of reading a clock. A process that was paused, or that has no
// processor, then blames none of its cores.
type watchdog struct {
	*machinery
	progress [actor.Parts]uint64
	idle     [actor.Parts]time.Duration
}

func (m *machinery) watchCores(ctx context.Context) {
	for w := (watchdog{machinery: m}); ; {
		select {
		case <-time.After(sched.UntilTick(watchEvery)):
			w.look()
		case <-ctx.Done():
			return
		}
	}
}

func (w *watchdog) look() {
	stuck := ""
	for part, l := range w.loops {
		if progress := l.progress.Load(); progress != w.progress[part] || !l.inTurn() {
			w.progress[part], w.idle[part] = progress, 0
		} else if w.idle[part] += watchEvery; w.idle[part] >= stuckAfter {
			stuck = coreNames[part]
		}
	}
	switch was := w.board.Stuck.Swap(stuck != ""); {
	case stuck != "" && !was:
		w.logger.Error("a core is stuck, so this node gives up its roles; /debug/pprof/goroutine shows where", "core", stuck)
	case stuck == "" && was:
		w.logger.Info("all cores make progress again")
	}
}

func (l *loop) inTurn() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.taken
}
