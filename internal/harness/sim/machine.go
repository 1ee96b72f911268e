package sim

import (
	"cmp"
	"context"
	"crypto/md5"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/config"
	"tidewater/internal/base/shortcut"
	"tidewater/internal/base/wire"
	"tidewater/internal/server/node"
	"tidewater/internal/sql/session"
	"tidewater/internal/storage/frontier"
	"tidewater/internal/storage/store"
	"tidewater/internal/txn"
)

// dawn is the time of day at which every run begins.
const dawn = clock.Timestamp(1_800_000_000 * time.Second)

// clockBound is how far from true time the contract lets a clock be.
const clockBound = 40 * ms

// machine is what outlasts a node's processes: its disk and its wall clock.
type machine struct {
	*world
	id          cluster.NodeID
	index, site int
	disk        *disk
	// formats are those of the release that it has installed, or zero for this one.
	formats wire.Range
	// process is nil while the node is down.
	process *process
	// away keeps it from being started.
	away bool
	// offRecord says that it has a disk of a history which an operator has given up.
	offRecord bool

	// The wall clock was off by offset at offsetAt, and gains drift seconds a second.
	offset, offsetAt time.Duration
	drift            float64
	// slowSync is added to every sync, and no write ends before stuckUntil.
	slowSync, stuckUntil time.Duration
	// full holds up every write for as long as it is set.
	full bool
	// decayed says that a script has damaged a log while the node ran.
	decayed bool
	// editFile, if set, makes its cluster file differ from the others.
	editFile func(*config.Cluster)
}

func (m *machine) clockError() time.Duration {
	return m.offset + time.Duration(m.drift*float64(m.now-m.offsetAt))
}

func (m *machine) setClock(offset time.Duration, drift float64) {
	m.offset, m.offsetAt, m.drift = offset, m.now, drift
	m.clocksErred = m.clocksErred || offset.Abs() > clockBound || drift != 0
}

// process is one run of a node.
type process struct {
	*machine
	board *cluster.Board
	cores *node.Cores
	// sql is nil unless the run is one of SQL.
	sql    *session.Engine
	logger *slog.Logger
	loops  [actor.Parts]loop
	lanes  [actor.Lanes][]job
	// origin is the monotonic clock's reading at the dawn, and rate how much too fast it runs.
	origin time.Duration
	rate   float64

	// loop is nil until a connection needs it.
	loop         *clientsLoop
	clients      []*client
	dead, paused bool
	// ending says that a core has crashed.
	ending bool
	// frozen is what came due during the pause, and stalled when a pause or a stall last ended.
	frozen  []func()
	stalled time.Duration
	// served says that it has caught up since it started.
	served   bool
	frontier clock.Timestamp
	// rowsChecked counts the keys that checkRows has looked at.
	rowsChecked int
}

// Wall implements clock.Source.
func (p *process) Wall() clock.Timestamp { return dawn.Add(p.now + p.clockError()) }

// Mono implements clock.Source.
func (p *process) Mono() time.Duration {
	now := p.now - p.disk.ahead
	return p.origin + now + time.Duration(p.rate*float64(now))
}

// start starts a process, unless one is running.
func (m *machine) start() {
	if m.process != nil || m.away {
		return
	}
	m.tracef("%s starts", m.id)
	p := &process{machine: m, origin: m.between(time.Hour, 2*time.Hour), rate: (m.rand.Float64() - 0.5) / 5000}
	p.board = cluster.NewBoard(cluster.Process{Node: m.id, Boot: cluster.Boot(m.rand.Uint64() | 1)}, p)
	p.board.Formats = cmp.Or(m.formats, m.spoken, wire.Spoken)
	p.board.Shortcuts = shortcut.New(m.shortcuts, uint64(p.board.Self.Boot))
	p.board.Room.Store(new(m.room))
	if m.busy {
		p.board.Figures.Store(&cluster.Figures{Commits: 1000})
	}
	p.logger = slog.New(logTap{p})
	for part := range p.loops {
		p.loops[part].init(p)
	}
	settings := m.settings
	if m.editFile != nil {
		m.editFile(&settings)
	}
	if !slices.Contains(settings.Nodes, m.entry()) {
		settings.Nodes = append(slices.Clone(settings.Nodes), m.entry())
	}
	m.disk.onSync = func(data []byte) { m.record.noteSynced(m.site, data) }
	m.disk.failing = nil // At the start that would be for an operator to see to.
	if m.disk.engine.corrupt {
		m.disk.engine.setAside() // A node does so with a store that it cannot open.
	}
	var err error
	p.cores, err = node.Assemble(node.Parts{
		Settings: settings, Board: p.board, Clock: p, FS: m.disk, Dir: "data", SegmentBytes: m.segmentBytes,
		Env:        func(part actor.Part) actor.Env { return &p.loops[part] },
		OpenEngine: func() (store.Engine, error) { return m.openEngine(p.board.Self.Boot) },
		Remnant:    m.disk.engine.remnant,
		Reruns:     p.reruns(),
		RowLimits:  p.rowLimits(),
		Threads:    p.adjudicatorThreads(),
		VerifyPace: p.verifyPace(),
		NewParker:  func() txn.Parker { return &parker{client: m.current} },
		Sched:      scheduler{p},
		Measure:    p.measure,
		ScanSlots:  4 << (p.board.Self.Boot % 3),
		Summarize:  p.summarize,
	})
	if err != nil {
		m.fail("progress", "%s cannot start: %v", m.id, err)
		return
	}
	p.checkLogsAreKept()
	if p.rows == (adjudicator.RowLimits{}) && p.board.Self.Boot%2 == 0 {
		p.cores.Adjudicator.TurnRecords = 1 // A drawn run has too few clients to fill a real turn.
	}
	if sizes := &p.cores.Gateway.Sizes; p.rows == (adjudicator.RowLimits{}) && p.board.Self.Boot%3 == 0 {
		sizes.BroughtBytes, sizes.MoreBrought.Burst = int(p.board.Self.Boot%5*8), 0 // A drawn run has only narrow rows.
		sizes.NarrowBytes, sizes.LeastWindow = 100, 3000
	}
	p.cores.Gateway.UseAnswerKey(md5.Sum(fmt.Append(nil, p.board.Self.Boot))) // A seed must give the same bytes each time.
	if m.tinyPieces && !m.calm {
		p.useTinyPieces()
	}
	if m.crossed {
		p.stageWideCommits()
	}
	if m.busyStores {
		p.cores.All[actor.Frontier].(*frontier.Follower).AlwaysFlushInTurn()
	}
	m.process, p.frontier = p, p.board.Store.Load().Frontier
	for part := range p.loops {
		p.loops[part].core = p.cores.All[part]
		p.loops[part].check = p.cores.All[part].(actor.Checked).Invariants()
		p.loops[part].wake()
	}
	for range m.clientsPerNode {
		p.spawn((*client).work)
	}
	if m.sqlShape != nil && m.spotChecks {
		p.launch(func(*client) { p.cores.Gateway.SpotCheck(context.Background(), p.sql.NewPlainSQL(), math.MaxInt32) })
	}
	if m.staleReaders {
		p.spawn((*client).readStale)
	}
	if m.crossed {
		p.spawn((*client).keepFollowing)
	}
}

// kill ends the process, if there is one, part of the way through whatever it is writing.
func (m *machine) kill() {
	p := m.process
	if p == nil {
		return
	}
	m.tracef("%s is killed", m.id)
	p.dead, m.process, m.disk.logged = true, nil, p.logs().Stretches()
	for _, c := range p.clients {
		c.kill()
	}
	for _, jobs := range p.lanes {
		if len(jobs) > 0 && m.now >= m.stuckUntil && !m.full {
			m.disk.failAfter(oneOf(m.rand, 0, 1, 2, 2, m.rand.IntN(10)), jobs[0].work)
		}
	}
	m.disk.engine.crash(m.rand)
	p.count()
}

// losePower also loses some or all of what was not synced.
func (m *machine) losePower() {
	m.kill()
	m.tracef("%s loses power", m.id)
	m.disk.losePower(m.rand)
}

func (m *machine) pause() {
	if m.process != nil {
		m.process.paused = true
	}
}

func (m *machine) resume() {
	if p := m.process; p != nil && p.paused {
		p.paused, p.stalled = false, max(p.stalled, m.now)
		for _, do := range p.frozen {
			p.later(m.between(0, m.lag), do)
		}
		p.frozen = nil
	}
}

// later has the process do something, if it is still there by then, once it is not paused.
func (p *process) later(delay time.Duration, do func()) { p.after(delay, p.guard(do)) }

func (p *process) guard(do func()) func() {
	return func() {
		switch {
		case p.dead:
		case p.paused:
			p.frozen = append(p.frozen, do)
		default:
			do()
		}
	}
}

func (m *machine) serving() bool {
	return m.process != nil && m.process.board.View.Load().Trouble == ""
}
