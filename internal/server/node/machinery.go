package node

import (
	"context"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/governor"
	"tidewater/internal/base/syncer"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/monitor"
	"tidewater/internal/transport"
	"tidewater/internal/transport/reactor"
)

// maxInbox bounds the messages from other nodes that wait for a core. Events from this node are
// bounded by the connections and the windows behind them.
const maxInbox = 100_000

// machinery runs a process's cores: a reactor for their quick turns, a goroutine for each, and some for their slow work.
type machinery struct {
	board  *cluster.Board
	clock  clock.Source
	logger *slog.Logger
	// crash ends the process's run.
	crash   func(error)
	mesh    *transport.Mesh
	cancels *cancelRelay
	monitor *monitor.Monitor
	// reactor may be nil. inRound says that it has yet to look for the turns that are due.
	reactor *reactor.Reactor
	inRound atomic.Bool
	// syncers may be nil too.
	syncers *syncer.Pool

	loops   [actor.Parts]*loop
	lanes   [actor.Lanes]*lane
	workers sync.WaitGroup
}

func newMachinery(board *cluster.Board, source clock.Source, logger *slog.Logger, crash func(error)) *machinery {
	m := &machinery{board: board, clock: source, logger: logger, crash: crash}
	m.cancels = newCancelRelay(m)
	for part := range m.loops {
		m.loops[part] = newLoop(m, actor.Part(part))
	}
	for id := range m.lanes {
		l := &lane{workers: &m.workers, width: 1}
		m.lanes[id], l.more.L = l, &l.mu
	}
	// Reads may wait for the disk, so there are more of them than cores.
	m.lanes[actor.Reads].width = 4 * runtime.GOMAXPROCS(0)
	m.lanes[actor.Scans].width = governor.Slots
	m.lanes[actor.Compiles].width = max(runtime.GOMAXPROCS(0)/2, 2)
	return m
}

// run runs the cores until ctx ends.
func (m *machinery) run(ctx context.Context, cores [actor.Parts]actor.Core) {
	for part, l := range m.loops {
		m.workers.Go(func() { l.run(ctx, cores[part]) })
	}
}

func (m *machinery) deliver(from cluster.Process, part actor.Part, message any) {
	if sent, ok := message.(wire.Value); ok && part == actor.Control && transport.ClassOf(sent) == transport.Probe {
		m.loops[part].serve(mail{from, message}, maxInbox) // A ping is less work than to wake the core's goroutine.
	} else if !m.cancels.take(from.Node, message) && !m.monitor.Handle(from.Node, message) {
		m.loops[part].push(mail{from, message}, maxInbox)
	}
}

// commitPath has the cores in the order in which a commit passes them.
var commitPath = [...]actor.Part{actor.Adjudicator, actor.CommitLog, actor.Frontier, actor.Gateway}

// startReactor must come before run. stop ends the reactor.
func (m *machinery) startReactor() (err error) {
	m.reactor, err = reactor.New(func() { m.inRound.Store(true) }, m.takeTurns)
	return err
}

// takeTurns ends a round of the reactor. The second pass is for what a later core has posted to an earlier one.
func (m *machinery) takeTurns() {
	for pass, took := 0, true; pass < 2 && took; pass++ {
		took = false
		for _, part := range commitPath {
			took = m.loops[part].attend() || took
		}
	}
	m.inRound.Store(false)
	for _, part := range commitPath {
		m.loops[part].rouseIfNeeded()
	}
}

// stop waits for the cores, whose context has ended, and for the work that has begun.
func (m *machinery) stop() {
	for _, l := range m.lanes {
		l.mu.Lock()
		l.stopped = true
		l.more.Broadcast()
		l.mu.Unlock()
	}
	m.workers.Wait()
	if m.reactor.Close(); m.syncers != nil {
		m.syncers.Close()
	}
}
