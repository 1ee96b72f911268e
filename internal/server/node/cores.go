package node

import (
	"errors"
	"maps"
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/config"
	"tidewater/internal/base/governor"
	"tidewater/internal/base/sched"
	"tidewater/internal/base/shortcut"
	"tidewater/internal/control"
	"tidewater/internal/sql/migrate"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/frontier"
	"tidewater/internal/storage/store"
	"tidewater/internal/storage/verify"
	"tidewater/internal/txn"
	"tidewater/internal/txn/admission"
	"tidewater/internal/txn/spill"
)

// Parts is what the cores of one process are made from. The simulator brings its own.
type Parts struct {
	Settings config.Cluster
	Board    *cluster.Board
	Clock    clock.Source
	FS       vfs.FS
	Dir      string
	// Env returns the world of one core.
	Env        func(actor.Part) actor.Env
	OpenEngine func() (store.Engine, error)
	// OpenScratch, if not nil, takes the place of memory for what large transactions keep.
	OpenScratch func() (spill.File, error)
	// Remnant is what the stores that were set aside tell.
	Remnant   cluster.Remnant
	Reruns    adjudicator.Reruns
	NewParker func() txn.Parker
	// Sched is the world of the sessions.
	Sched sched.Env
	// Measure returns the waits for processors and cores since it was last called.
	Measure func() admission.Node
	// SegmentBytes is the size of a log's files, or 0 for a sixteenth of the history.
	SegmentBytes int64
	RowLimits    adjudicator.RowLimits
	Threads      adjudicator.Threads
	VerifyPace   verify.Pace
	// ScanSlots is the width of the lane actor.Scans.
	ScanSlots int
	Summarize store.Summarize
}

// Cores are the state machines of one process.
type Cores struct {
	// All has them by part.
	All         [actor.Parts]actor.Core
	Adjudicator *adjudicator.Adjudicator
	Gateway     *txn.Gateway
	Verifier    *verify.Verifier
	// Gathered is that of the store.
	Gathered *atomic.Uint64

	control *control.Control
	logs    *commitlog.Logs
	store   *store.Store
	engine  store.Engine
}

// Assemble reads a node's disk, and returns its cores, which have yet to be run.
func Assemble(p Parts) (*Cores, error) {
	// Control comes first. It refuses a folder of another node or release before anything is changed.
	ctl, err := control.Open(p.Env(actor.Control), p.Board, p.Clock, p.FS, p.Dir, p.Settings)
	if err != nil {
		return nil, err
	}
	if err := migrate.Files(p.FS, p.Dir, ctl.Format()); err != nil {
		return nil, err
	}
	c := &Cores{control: ctl}
	retention := commitlog.Retention{Age: p.Settings.HistoryAge, Bytes: int64(p.Settings.HistoryMiB) << 20}
	disk := commitlog.Disk{FS: p.FS, Dir: p.FS.PathJoin(p.Dir, commitlog.Folder), SegmentBytes: p.SegmentBytes}
	if disk.SegmentBytes == 0 {
		disk.SegmentBytes = min(retention.Bytes/16, 32<<20)
	}
	if c.logs, err = commitlog.Open(p.Env(actor.CommitLog), p.Board, disk, retention); err != nil {
		return nil, err
	}
	if c.engine, err = p.OpenEngine(); err != nil {
		return nil, err
	}
	c.engine.SetBudget(&p.Board.Budget)
	if err = commitlog.SyncDir(p.FS, p.Dir); err == nil {
		c.store, err = store.Open(p.Env(actor.Frontier), c.engine, cluster.Forever) // The follower learns how long names live.
	}
	if err != nil {
		return nil, errors.Join(err, c.engine.Close())
	}
	found := control.Files{Owners: maps.Collect(c.logs.Owners), LastEpochs: c.logs.LastEpochs(), Voted: c.logs.Voted(), Remnant: p.Remnant}
	found.LogBoots, found.OtherLogBoots = c.logs.Boots()
	if c.store.Frontier() > 0 {
		found.Store = p.FS.PathJoin(p.Dir, "store")
		found.Owners[found.Store], found.StoreBoot = c.store.Owner()
	}
	if err := ctl.Begin(found); err != nil {
		return nil, errors.Join(err, c.close())
	}
	if err := c.logs.Begin(); err != nil {
		return nil, errors.Join(err, c.close())
	}
	follower := frontier.NewFollower(p.Env(actor.Frontier), p.Board, c.store, p.Reruns.Compile, p.Summarize)
	c.Verifier, c.Gathered = follower.Verifier(), &c.store.Gathered
	c.Verifier.SetPace(p.VerifyPace)
	c.Adjudicator = adjudicator.New(p.Env(actor.Adjudicator), p.Board, p.Reruns)
	c.Adjudicator.RowLimits, c.Adjudicator.Threads = p.RowLimits, p.Threads
	if p.Board.Shortcuts.Mode(shortcut.Threads) == shortcut.Forced {
		c.Adjudicator.Threads.Always = true
	}
	c.Gateway = txn.NewGateway(p.Env(actor.Gateway), p.Board, c.store, follower.Written(), p.NewParker)
	c.Gateway.Measure, c.Gateway.Sched = c.withAdjudicator(p.Measure), p.Sched
	c.Gateway.ScanSlots = p.ScanSlots
	if p.OpenScratch != nil {
		c.Gateway.Scratch = p.OpenScratch
	}
	c.All = [...]actor.Core{
		actor.Control: ctl, actor.CommitLog: c.logs, actor.Adjudicator: c.Adjudicator, actor.Frontier: follower, actor.Gateway: c.Gateway,
	}
	return c, nil
}

// withAdjudicator adds the adjudicator's load and queue to what measure returns.
func (c *Cores) withAdjudicator(measure func() admission.Node) func() admission.Node {
	var before uint64
	return func() admission.Node {
		n, counters := measure(), &c.Adjudicator.Counters
		decided := counters.Commits.Load()
		n.Decided, before = int64(decided-before), decided
		n.Parked = counters.Parked()
		n.CoreDelay = max(n.CoreDelay, time.Duration(counters.Delay.Load()))
		return n
	}
}

// close releases the files. The cores, their background work and all sessions must have stopped.
func (c *Cores) close() error {
	c.control.Close()
	c.logs.Close()
	c.store.Close()
	return c.engine.Close()
}

// rowMemory returns the most that the table of rows may take. It takes only what it fills, so the default also suits a lab.
func rowMemory(settings config.Cluster) int {
	if settings.RowMemoryMiB > 0 {
		return settings.RowMemoryMiB << 20
	}
	const unknownMachine = 8 << 30
	machine := governor.MachineMemory()
	if machine == math.MaxInt64 {
		machine = unknownMachine
	}
	return int(min(machine/4, machine-machine/16-governor.HeapCeiling(machine))) // The system keeps a sixteenth, however full both are.
}
