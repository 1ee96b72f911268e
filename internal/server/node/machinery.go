package node

import (
	"context"
	"log/slog"
	"sync"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/governor"
	"tidewater/internal/transport"
)

// maxInbox bounds the messages from other nodes that wait for a core. Events from this node are
// bounded by the connections and the windows behind them.
const maxInbox = 100_000

// machinery runs a process's cores: one goroutine for each, and some for their slow work.
type machinery struct {
	board  *cluster.Blackboard
	clock  clock.Source
	logger *slog.Logger
	// crash ends the process's run.
	crash func(error)
	mesh  *transport.Mesh

	loops   [actor.Parts]*loop
	pools   [actor.Pools]*pool
	workers sync.WaitGroup
}

func newMachinery(board *cluster.Blackboard, source clock.Source, logger *slog.Logger, crash func(error)) *machinery {
	m := &machinery{board: board, clock: source, logger: logger, crash: crash}
	for part := range m.loops {
		m.loops[part] = newLoop(m)
	}
	m.loops[actor.CommitLog].next, m.loops[actor.Frontier].next = m.loops[actor.Frontier], m.loops[actor.Gateway]
	m.loops[actor.Adjudicator].overtakes = adjudicator.Overtakes
	for id := range m.pools {
		p := &pool{workers: &m.workers, width: 1}
		m.pools[id], p.more.L = p, &p.mu
	}
	// Reads may wait for the disk, so there are more of them than cores.
	m.pools[actor.Reads].width = 4 * governor.Processors
	m.pools[actor.Scans].width = governor.Slots
	m.pools[actor.Compiles].width = max(governor.Processors/2, 2)
	return m
}

// run runs the cores until ctx ends.
func (m *machinery) run(ctx context.Context, cores [actor.Parts]actor.Core) {
	for part, l := range m.loops {
		m.workers.Go(func() { l.run(ctx, cores[part]) })
	}
}

func (m *machinery) deliver(from cluster.Process, part actor.Part, message any) {
	m.loops[part].push(mail{from, message}, maxInbox)
}

func (m *machinery) serve(from cluster.Process, part actor.Part, message any) {
	m.loops[part].serve(mail{from, message}, maxInbox)
}

// pool runs jobs in order, on up to width goroutines. They stay, since a new one would have to grow
// its stack again for every read of the store.
type pool struct {
	workers *sync.WaitGroup
	width   int

	mu            sync.Mutex
	more          sync.Cond
	jobs          []func()
	running, idle int
	stopped       bool
}

func (p *pool) add(job func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stopped {
		return
	}
	p.jobs = append(p.jobs, job)
	if p.idle > 0 {
		p.idle--
		p.more.Signal()
	} else if p.running < p.width {
		p.running++
		p.workers.Go(p.work)
	}
}

func (p *pool) work() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for !p.stopped {
		if len(p.jobs) == 0 {
			p.idle++
			p.more.Wait()
			continue
		}
		job := p.jobs[0]
		p.jobs[0], p.jobs = nil, p.jobs[1:]
		p.mu.Unlock()
		job()
		p.mu.Lock()
	}
}

// stop waits for the cores, whose context has ended, and for the work that has begun.
func (m *machinery) stop() {
	for _, p := range m.pools {
		p.mu.Lock()
		p.stopped = true
		p.more.Broadcast()
		p.mu.Unlock()
	}
	m.workers.Wait()
}
