package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/audit"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/config"
	"tidewater/internal/base/governor"
	"tidewater/internal/base/sched"
	"tidewater/internal/base/shortcut"
	"tidewater/internal/base/wire"
	"tidewater/internal/server/pgwire"
	"tidewater/internal/server/status"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/session"
	"tidewater/internal/sql/types"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/frontier"
	"tidewater/internal/storage/store"
	"tidewater/internal/storage/verify"
	"tidewater/internal/transport"
	"tidewater/internal/transport/listen"
	"tidewater/internal/transport/nowait"
	"tidewater/internal/txn"
)

const (
	// closeLimit is how long a node that is ending waits for its files to close.
	closeLimit = 1500 * time.Millisecond
	// startOverLimit is the same for a node that is to start over. It exits if that is not enough.
	startOverLimit = 10 * time.Second
	// restartPause keeps a disk that fails every time from making the node spin.
	restartPause = 500 * time.Millisecond
)

// node outlasts the processes that it starts one after another, and serves HTTP meanwhile.
type node struct {
	Options
	// self has the addresses that it binds, and dialedAt is the one that its peers are told.
	self     config.Node
	dialedAt string
	fs       vfs.FS
	tls      tlsConfigs
	files    fileBudget
	// passwords is never nil.
	passwords atomic.Pointer[passwords]
	// operators counts the requests for lasting pages.
	operators atomic.Int32
	// current is nil while no process runs.
	current atomic.Pointer[process]
	// commitWaits are those of the requests that tried to commit, and otherWaits of all the rest.
	commitWaits, otherWaits waits
	diary                   status.Diary
	audit                   *audit.Log
	errors                  *errorCounts
	// diskUsage is nil until it has been measured.
	diskUsage atomic.Pointer[vfs.DiskUsage]
}

// process is one run of a node, under one cluster.Boot.
type process struct {
	*machinery
	*Cores
	clients *pgwire.Server
	sql     *session.Engine
	// scheduling is the latest wait for a processor, and usedPercent how much of its processors the process has lately used.
	scheduling, usedPercent atomic.Int64
	// alive ends when the process begins to stop. Backups and restores hold copies for reading.
	alive  context.Context
	copies sync.RWMutex
	// verifying is held by `tidewater verify`.
	verifying sync.Mutex
	// migrating is held while the catalog is brought to the cluster's format.
	migrating sync.Mutex
}

// crash is why a process stopped itself.
type crash struct{ error }

func (c crash) Unwrap() error { return c.error }

// Run runs a node until ctx ends, and then drains it. If its disk fails a write, it starts over as
// a new process would, and gets from the other sites whatever it has lost.
func Run(ctx context.Context, options Options) error {
	entry, err := options.Cluster.Node(options.Name)
	if err != nil {
		return err
	}
	self, err := bind(entry, options.Listen)
	if err != nil {
		return err
	}
	options.Logger = options.Logger.With("node", self.Name)
	defer ignoreTerminal(options.Logger)()
	n := &node{Options: options, self: self, dialedAt: entry.Peer, fs: patientFS{options.Machine.FS, ctx}, files: budgetFiles(len(options.Cluster.Nodes) - 1)}
	if n.tls, err = options.secure(self); err != nil {
		return err
	}
	if _, err := n.loadPasswords(); err != nil {
		return err
	}
	if err := makeFolder(n.fs, filepath.Clean(n.DataDir)); err != nil {
		return fmt.Errorf("node %s cannot make its data folder: %w", self.Name, err)
	}
	lock, err := n.fs.Lock(n.fs.PathJoin(n.DataDir, "lock"))
	if err != nil {
		return fmt.Errorf("node %s cannot lock %s, which another node may be using: %w", self.Name, n.DataDir, err)
	}
	defer lock.Close()
	if err := n.refuseMixedCluster(ctx); err != nil {
		return err
	}

	n.keepBallast(ctx)
	n.audit, n.errors = audit.Open(filepath.Join(n.DataDir, "audit"), n.Name, n.Logger), newErrorCounts()
	defer n.audit.Close()
	web, err := n.serveHTTP()
	if err != nil {
		return err
	}
	defer web.Close()
	governor.LimitHeap()
	preferHugeHeap()
	go paceCollector(ctx)

	for {
		err := n.runProcess(ctx)
		if ctx.Err() != nil {
			return nil
		}
		if errors.Is(err, frontier.ErrPastCut) {
			return err // It would find the same at every start.
		}
		if _, crashed := errors.AsType[crash](err); !crashed && !errors.Is(err, store.ErrDamaged) && !errors.Is(err, commitlog.ErrDisk) {
			return err
		}
		n.Logger.Error("the node starts over", "error", err)
		if errors.Is(err, store.ErrDamaged) {
			if err := store.SetAside(n.fs, n.storeDir()); err != nil {
				return err
			}
		}
		time.Sleep(restartPause)
	}
}

// makeFolder makes a folder whose name outlasts a power loss, as must those of all that it lies in. An earlier
// start may have made some of them, and been killed before it synced.
func makeFolder(fs vfs.FS, dir string) error {
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for parent := fs.PathDir(dir); parent != dir; dir, parent = parent, fs.PathDir(parent) {
		// What the node may not read, or what cannot be synced, is not of its making.
		err := commitlog.SyncDir(fs, parent)
		if err != nil && !errors.Is(err, os.ErrPermission) && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.EROFS) {
			return err
		}
	}
	return nil
}

func (n *node) listen(what, address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("node %s cannot listen for %s on %s; free the port, change it in the cluster file, or give --listen if the address is not this machine's: %w", n.Name, what, address, err)
	}
	return listener, nil
}

func (n *node) storeDir() string { return n.Machine.FS.PathJoin(n.DataDir, "store") }

// openEngine fails with a crash, so that the node tries again until its disk is well.
func (n *node) openEngine() (store.Engine, error) {
	engine, err := store.OpenEngine(n.fs, n.storeDir(), int64(n.Cluster.CacheMiB)<<20, n.Logger)
	if err != nil {
		return nil, crash{err}
	}
	return engine, nil
}

// runProcess runs the cores until ctx ends or one of them crashes.
func (n *node) runProcess(ctx context.Context) error {
	peers, err := n.listen("other nodes", n.self.Peer)
	if err != nil {
		return err
	}
	defer peers.Close()
	clients, err := n.listen("SQL", n.self.SQL)
	if err != nil {
		return err
	}
	defer clients.Close()
	poller, err := nowait.NewPoller()
	if err != nil {
		return fmt.Errorf("node %s cannot watch its clients' sockets: %w", n.Name, err)
	}

	alive, die := context.WithCancelCause(ctx)
	defer die(nil)
	board := cluster.NewBoard(cluster.Process{Node: cluster.NodeID(n.Name), Boot: cluster.Boot(rand.Uint64() | 1)}, n.Machine.Clock)
	p := &process{alive: alive, machinery: newMachinery(board, n.Machine.Clock, n.Logger, func(err error) { die(crash{err}) })}
	board.Shortcuts = shortcut.New(n.Shortcuts, uint64(board.Self.Boot))
	sql := session.NewEngine()
	sql.FollowShortcuts(board.Shortcuts)
	p.sql = sql
	sql.NameNode(n.Name)
	sql.FollowFormat(board.Format)
	types.FollowFormat(func() wire.Format {
		if view := board.View.Load(); view == nil || view.Epoch.Number == 0 { // A cluster has no format until it is founded.
			return wire.Spoken.Newest
		}
		return board.Format()
	})
	deciding := &deciding{sql: sql, logger: n.Logger}
	p.Cores, err = Assemble(Parts{
		Settings: n.Cluster, Board: board, Clock: n.Machine.Clock, FS: n.fs, Dir: n.DataDir, OpenScratch: n.openScratch,
		ScanSlots:  governor.Slots,
		Summarize:  plan.Summarize,
		Env:        func(part actor.Part) actor.Env { return p.loops[part] },
		OpenEngine: n.openEngine,
		Remnant:    store.ReadRemnant(n.Machine.FS, n.storeDir()),
		Reruns:     deciding.reruns(),
		Threads:    deciding.threads(threadCount(board.Shortcuts)),
		RowLimits:  adjudicator.RowLimitsFor(rowMemory(n.Cluster)),
		VerifyPace: verify.Usual,
		NewParker:  txn.NewParker,
		Sched:      sched.Real{},
		Measure:    p.measure,
	})
	if err != nil {
		deciding.stop()
		poller.Close()
		return err
	}
	if err := p.startReactor(); err != nil {
		n.Logger.Warn("this node gives each link and core a thread, which takes more CPU", "error", err)
	} else if err := p.startSyncers(); err != nil {
		n.Logger.Warn("this node syncs its commit log in goroutines, which takes more CPU", "error", err)
	}
	p.monitor = p.newMonitor()
	sql.SetMonitor(p.monitor)
	port, err := nowait.ListenUDP(n.self.Peer)
	if err != nil {
		n.Logger.Warn("this node takes no datagrams, and reaches other sites over TCP; free its peer port for UDP too", "error", err)
	}
	p.mesh = transport.NewMesh(transport.Options{
		Port: port, Address: n.dialedAt, Path: n.Machine.Path,
		Cluster: n.Cluster.Name, Board: board, Dial: n.Machine.Dial, Deliver: p.deliver, Reactor: p.reactor, TLS: n.tls.peers, Logger: n.Logger,
	}, listen.Guarded(peers, n.files.strangers))
	p.loops[actor.Gateway].pacer = &pacer{poller: poller, inFlight: p.Gateway.InFlight}
	p.clients = pgwire.NewServer(pgwire.Options{
		Shortcuts: board.Shortcuts,
		Engine:    sql, Database: p.Gateway, Logger: n.Logger, Poller: poller, MaxConnections: n.files.sessions, SpareLogins: n.files.strangers,
		OnAnswer: n.noteAnswer, Status: func() []byte { return n.statusJSON(p) }, TLS: n.tls.clients, Passwords: n.passwords.Load().list,
		Node: n.Name, ForwardCancel: p.cancels.forward, OnError: n.errors.count, Audit: n.audit,
	})
	p.cancels.clients.Store(p.clients)

	running, stop := context.WithCancel(context.Background())
	defer stop()
	board.Readers.Store(&cluster.Readers{Unknown: true})
	p.run(running, p.All)
	p.workers.Go(func() { p.watchScheduling(running) })
	p.workers.Go(func() { p.watchCores(running) })
	p.workers.Go(func() { p.connectAll(running) })
	p.workers.Go(func() { n.keepDiary(running, p) })
	p.workers.Go(func() { n.watchPasswords(running, p) })
	go p.migrate(running)
	go p.tidy(running, sql)         // It is a client of the cores, so they cannot wait for it.
	go n.watchSpace(running, board) // A bad disk may keep it for ever.
	go p.watchReaders(running)
	go n.spotCheck(running, p)
	go p.clients.Serve(clients)
	n.current.Store(p)
	defer n.current.Store(nil)
	n.Logger.Info("the node has started", "sql", n.self.SQL, "http", n.self.HTTP, "peer", n.self.Peer)

	<-alive.Done()
	if ctx.Err() != nil {
		p.drain()
	} else {
		n.Logger.Error("the node drops its clients", "error", context.Cause(alive))
		n.current.Store(nil) // Its view is about to freeze.
	}
	closed := awaitClosing(ctx, startOverLimit, func() {
		p.Gateway.Stop()
		p.clients.Close()
		poller.Close()
		p.copies.Lock()
		stop()
		p.mesh.Close()
		p.stop()
		deciding.stop()
		if ctx.Err() != nil && p.store.Steady() {
			p.engine.Flush() // Only so that the next start has less to replay.
		}
		p.close()
	})
	if !closed {
		// The cause is not wrapped, since another process cannot begin while this one has the files.
		return fmt.Errorf("node %s cannot start over, since its files have not closed in %v; check its disk: %v", n.Name, startOverLimit, context.Cause(alive))
	}
	return context.Cause(alive)
}

// awaitClosing runs closeAll, and reports whether that ended within the limit, or within closeLimit once ctx has
// ended. A bad disk must not keep the node from ending, and the node has nothing that a kill would lose.
func awaitClosing(ctx context.Context, limit time.Duration, closeAll func()) bool {
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		closeAll()
	}()
	select {
	case <-closed:
		return true
	case <-time.After(limit):
		return false
	case <-ctx.Done():
	}
	select {
	case <-closed:
		return true
	case <-time.After(closeLimit):
		return false
	}
}

// tidy has the temporary tables and the builds of lost nodes removed.
func (p *process) tidy(ctx context.Context, sql *session.Engine) {
	const every = 10 * time.Second
	for {
		select {
		case <-time.After(every):
		case <-ctx.Done():
			return
		}
		view := p.board.View.Load()
		var members, alive []string
		for _, m := range view.Epoch.Members {
			if members = append(members, string(m.ID)); view.Peer(m.ID).Alive {
				alive = append(alive, string(m.ID))
			}
		}
		sql.Tidy(ctx, p.Gateway, members, alive)
	}
}

// connectAll keeps every connection to every member open.
func (p *process) connectAll(ctx context.Context) {
	for ctx.Err() == nil {
		for _, peer := range p.board.View.Load().Peers[1:] {
			p.mesh.Connect(peer.Node)
		}
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
		}
	}
}
