package session

import (
	"context"
	"log/slog"
	"net/netip"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/audit"
	"tidewater/internal/base/governor"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/poison"
	"tidewater/internal/base/sched"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/monitor"
	"tidewater/internal/sql/notify"
	"tidewater/internal/sql/replication"
	"tidewater/internal/sql/types"
	"tidewater/internal/transport/nowait"
	"tidewater/internal/txn"
)

const protocolViolation pgerr.Code = "08P01"

// Signal is a reply with no content. Its value is the type of PostgreSQL's message.
type Signal byte

// The signals.
const (
	ParseComplete   Signal = '1'
	BindComplete    Signal = '2'
	CloseComplete   Signal = '3'
	NoData          Signal = 'n'
	EmptyQuery      Signal = 'I'
	PortalSuspended Signal = 's'
	CopyDone        Signal = 'c'
)

// Output takes a session's replies, and keeps none of their arguments. If it cannot reach the client
// it calls Abandon.
type Output interface {
	Signal(Signal)
	ParameterDescription(params []types.Type)
	RowDescription(columns []engine.Column, formats Formats)
	DataRow(Row)
	CommandComplete(tag []byte)
	CopyResponse(in, binary bool, columns int)
	CopyData([]byte)
	Notice(severity string, notice *pgerr.Error)
	Error(*pgerr.Error)
	ParameterStatus(name, value string)
	Notification(*notify.Notification)
	// Ready ends the replies to a request. status is I, T or E.
	Ready(status byte)
}

// Options describe a client that has logged in.
type Options struct {
	Database txn.Database
	Output   Output
	Login    Login
	// Parameters are the settings of the startup message.
	Parameters map[string]string
	// MaxConnections is the node's limit, which is only shown.
	MaxConnections int
	// Address is the client's, if it came over IP.
	Address netip.AddrPort
	// Kill, if not nil, closes the connection from any goroutine.
	Kill func()
	// Status returns the JSON that tidewater.status() shows.
	Status func() []byte
	// ProcessID is what the client has been told to cancel requests with.
	ProcessID uint32
	// Wake, if not nil, is called on any goroutine when Attend has something to do, or a loan must end. It must not block.
	Wake func()
	// Logger, if not nil, gets what log_statement and its kin ask for.
	Logger *slog.Logger
	// Audit, if not nil, gets the schema changes that commit.
	Audit *audit.Log
	// CopyBoth is set for a replication connection, and tells its client that a stream begins.
	CopyBoth func()
	// Reader takes the messages that follow.
	Reader replication.Output
	// SetKeepalive, if not nil, changes the client's socket.
	SetKeepalive func(nowait.Keepalive) error
}

// Session serves one client. Only Cancel and Abandon may be called from a second goroutine.
type Session struct {
	// A shortcut touches only the end of loan, the start of monitored, and what lies between. Each line of that is a cache miss.
	loan   loan
	engine *Engine
	db     txn.Database
	txn    txn.Session
	out    Output
	// last leaves out the snapshots that only served to describe a statement.
	last txn.Summary
	// committing says that the request has tried to commit. See TakeCommitting.
	committing bool
	tag        [32]byte
	monitored  monitored

	neighbours engine.Backends
	// received is when the latest Query or Execute came, or 0 if that began its transaction.
	received int64
	// status is nil if the user may not see it.
	status func() []byte

	state
	// defaults are the settings that RESET returns to, and reported those that the client has been told.
	defaults, reported *settings
	// provisional is the login, until confirmLogin has found that it was right.
	provisional *Login
	// notInEffect says why some settings could not be applied, until the client has been warned.
	notInEffect  []error
	setKeepalive func(nowait.Keepalive) error
	// idleUntil, unless zero, is when the connection ends if no request has come.
	idleUntil    time.Time
	logger       *slog.Logger
	databaseName string
	address      netip.AddrPort
	audit        *audit.Log
	submitted    submission
	// requestText has the request's statements, if the settings may log them later.
	requestText []byte
	// hasPassword says that a statement of the request, or of its transaction, mentions one.
	hasPassword bool
	// acted is what the latest statement under SET ROLE found its role to be.
	acted exec.Actor
	// deallocated has the hashOfText of the statements that SQL has lately dropped, by that of their names.
	deallocated map[uint64]uint64
	// counts says that the present transaction is more than a SET or a SHOW, and summed that last is its own.
	counts, summed bool

	wake func()
	// showsProcess says that a statement has asked for process, and usedProcess that one of this transaction has.
	process      uint32
	showsProcess bool
	usedProcess  bool
	listening    listening
	locks        advisoryLocks

	// discarded is what DISCARD TEMP has taken from temporary in this transaction.
	temporary, discarded temporary
	// dropped, if not nil, is closed when the janitor has dropped what was discarded last.
	dropped <-chan struct{}
	draws   draws
	habits  map[uint64]*habit
	// currvals has what earlier transactions drew last from each sequence, and lastDrawn is the latest one.
	currvals  map[catalog.SequenceID]int64
	lastDrawn catalog.SequenceID

	prepared      map[string]*prepared
	preparedBytes int
	portals       map[string]*portal
	unnamed       *portal

	trail trail

	// walsender is nil but for a replication connection, and slotSnapshot but in a transaction that has one.
	walsender    *walsender
	slotSnapshot *slotSnapshot

	// procedure is nil unless the running statement has come to a COMMIT or a ROLLBACK.
	procedure *procedure
	// cluster is nil unless the request has looked at other connections, which it signals as sender.
	cluster *monitor.Reader
	sender  monitor.Sender

	// What is waiting to run, and the replies that wait for it.
	program  program
	executes int
	replies  []reply
	sent     int
	undo     []undo
	// held estimates the memory of what is waiting, which is counted in buffered. kept is for checkKept.
	held           int
	buffered, kept governor.Account
	// task is the work of the present request.
	task governor.Task

	// open is the interactive transaction, once it has a snapshot.
	open     txn.Open
	openedAt time.Time
	// openedStale says that open was begun under max_staleness.
	openedStale bool
	marks       []txn.Savepoint
	queries     *queries
	// savepointsMade counts all of the transaction's, also those that are gone.
	savepointsMade int
	// openedIn is the schema of its snapshot, and newer is the node's latest if that is another.
	openedIn, newer *engine.Schema
	// lost is why the transaction cannot go on, even from a savepoint.
	lost error
	// expired says that the transaction was ended for its age, and the client has yet to hear.
	expired bool

	// busy is set from the first message of a request to its Ready.
	busy bool
	// loginChecked says that the request has called checkLogin.
	loginChecked bool
	// skipping is set from an error to the end of the request.
	skipping bool
	// simple is set in a simple query, and rest holds its statements that have yet to start.
	simple, several bool
	// lastTag is the tag of a simple query's last statement, while it waits for the commit.
	lastTag []byte
	// requested counts the statements that the request has had so far.
	requested int
	rest      []piece
	copying   *copyIn
	// pipelined counts the Executes of the request since a transaction last ended.
	pipelined int
	// copyFiles are those of the transaction's COPYs.
	copyFiles     []*copyFile
	copyFileBytes int64
	// transcript is set if the open transaction may be replayed.
	transcript *transcript

	// standsIn says that it has no client: see owners.go.
	standsIn bool
	// alteredFrom is the catalog that the present Run first tried to change, if any.
	alteredFrom *catalog.Catalog
	// attempts counts the calls of attemptFunc in the present Run.
	attempts    int
	attemptFunc txn.Attempt
	// continues says that a transaction has been begun for the present statement, whose deadline the next one shares.
	continues bool
	// showPass is txn.Options.Shown, while a statement is run in passes.
	showPass func() string
	// arrived is when the present request did, as a time since the engine started.
	arrived atomic.Int64
	// timeoutAt is when the timer goes off. interrupted says that it runs for an op that waits for a retry, and
	// timeoutLeft is what that had left when the next run began.
	timeoutAt   time.Time
	interrupted bool
	timeoutLeft time.Duration
	// unseeded says that the program has been encoded without its seed.
	unseeded bool
	// spilled says that the client has been sent part of what the present query has made.
	spilled   bool
	spillFunc func([]byte) error
	// Buffers that last from one request to the next.
	scratch, encoded, preamble, answer []byte
	// settingsRead names the settings that the transaction has read, for its preamble.
	settingsRead []string

	// ctx is replaced only after it has been cancelled, so that a request needs none of its own.
	ctx       context.Context
	mu        sync.Mutex
	cancel    context.CancelCauseFunc
	abandoned bool
	timer     sched.Timer
	timing    bool
	// fatal is why the connection must end.
	fatal atomic.Pointer[pgerr.Error]
}

// NewSession starts a session. Nothing is sent to the client before the first Sync.
func (e *Engine) NewSession(opts Options) (*Session, error) {
	defaults, leftOut, err := startupSettings(opts.Login, opts.Parameters)
	if err == nil {
		err = e.checkStartupRole(opts.Database, defaults.identity)
	}
	if err == nil {
		err = admitWalsender(&opts)
	}
	if err != nil {
		return nil, err
	}
	defaults.values["max_connections"] = strconv.Itoa(opts.MaxConnections)
	s := &Session{
		engine: e, db: opts.Database, txn: opts.Database.NewSession(), out: opts.Output, status: opts.Status,
		defaults: defaults, prepared: map[string]*prepared{}, buffered: e.Buffer(), kept: e.kept.Account(),
	}
	s.logger, s.databaseName, s.setKeepalive, s.notInEffect = opts.Logger, opts.Login.DatabaseName, opts.SetKeepalive, leftOut
	s.address, s.audit = opts.Address, opts.Audit
	if s.process, s.wake = opts.ProcessID, opts.Wake; s.wake == nil {
		s.wake = func() {}
	}
	if opts.Login.Provisional {
		s.provisional = new(opts.Login)
	}
	if !opts.Login.Monitor {
		s.status = nil
	}
	s.attemptFunc, s.spillFunc = s.attempt, s.spill
	s.task.SetRole(s.User())
	s.resetState(defaults)
	s.renewContext()
	s.startMonitoring(opts)
	s.becomeWalsender(&opts)
	return s, nil
}

// Close rolls back whatever has not been committed.
func (s *Session) Close() {
	defer s.closeCopyFiles()
	defer s.giveBack()
	defer s.monitored.Close()
	s.walsender.close()
	s.stopTimer()
	s.copying = nil
	s.forgetPending()
	s.unlockAll()
	s.endTransaction(false)
	s.stopListening()
	s.txn.Close()
	s.discardTemporary()
}

// giveBack frees all that the session has of the node's.
func (s *Session) giveBack() {
	s.task.End()
	s.kept.Close()
	for name := range s.prepared {
		s.replacePrepared(name, nil)
	}
}

// Busy reports whether a request has begun, and not ended.
func (s *Session) Busy() bool { return s.busy }

// Idle reports whether the session is between transactions.
func (s *Session) Idle() bool { return !s.busy && s.block == noBlock }

var errCancelled = pgerr.New(pgerr.QueryCanceled, "canceling statement due to user request")

// Cancel ends the request that is running, if there is one.
func (s *Session) Cancel() {
	s.mu.Lock()
	s.cancel(errCancelled)
	s.mu.Unlock()
	s.wake() // A session that is lent must not start another call with this context.
}

// Abandon cancels the request that is running, and all later ones, because the client is gone.
func (s *Session) Abandon() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.abandoned = true
	s.cancel(errCancelled)
}

// terminate, which any goroutine may call, ends the connection.
func (s *Session) terminate(why error) {
	s.fatal.CompareAndSwap(nil, pgerr.From(why))
	s.mu.Lock()
	s.abandoned = true
	s.cancel(why)
	s.mu.Unlock()
	s.wake()
}

// Attend sends what has come for the client since its last request. If it returns an error the connection must end.
func (s *Session) Attend() error {
	if why := s.fatal.Load(); why != nil {
		return why
	}
	s.deliverNotifications()
	return nil
}

func (s *Session) renewContext() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.abandoned {
		return
	}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	s.ctx, s.timer = txn.WithAge(s.task.Attach(s.ctx), s.requestAge), nil
}

// requestAge may be called on any goroutine.
func (s *Session) requestAge() time.Duration {
	return sched.Since(s.engine.env, s.engine.started) - time.Duration(s.arrived.Load())
}

// EndWait follows a wait for the client's input. A cancel request or a timeout that came meanwhile was too late for the statements
// that have been answered, and must not hit the next one.
func (s *Session) EndWait() {
	if s.busy && s.executes == 0 && s.copying == nil {
		if s.stopTimer(); s.ctx.Err() != nil {
			s.renewContext()
		}
	}
}

// enter begins the handling of a message, and reports whether it is to be carried out.
func (s *Session) enter() bool {
	if !s.busy {
		s.beginRequest()
	}
	return !s.skipping
}

func (s *Session) beginRequest() {
	s.busy = true
	if s.beginTrail(); s.loan.resumes {
		s.arrived.Store(int64(s.loan.began))
		return
	}
	s.arrived.Store(int64(sched.Since(s.engine.env, s.engine.started)))
	if s.ctx.Err() != nil {
		s.renewContext()
	}
}

// ready ends a request.
func (s *Session) ready() {
	s.stopTimer()
	if s.skipping {
		s.cleanUpAfterError()
	} else if len(s.lastTag) > 0 {
		s.out.CommandComplete(s.lastTag)
	}
	s.lastTag, s.endsQuery, s.pipelined = s.lastTag[:0], false, 0
	if s.settings != s.reported {
		s.report()
	}
	s.busy, s.skipping, s.simple, s.several, s.rest = false, false, false, false, nil
	s.endRequested()
	s.scratch, s.loginChecked = reuse(s.scratch), false
	if t := s.transcript; t != nil && t.oneMessage { // The message has ended, and its transaction has not.
		if t.oneMessage = false; !s.settings.replay {
			s.dropTranscript()
		}
	}
	if s.locks.holder != nil {
		s.releaseLocks()
	}
	s.task.End()
	s.awaitDrop()
	if l := s.listening.listener; l != nil && s.block == noBlock {
		// As in PostgreSQL, what the client has seen committed is delivered before it may go on.
		l.CatchUp(s.ctx, max(s.last.Start, s.last.Commit))
		s.deliverNotifications()
	}
	if s.kept.Counted() {
		_ = s.checkKept() // What has passed a limit has been refused already.
	}
	if s.requestText != nil {
		s.logRequest()
	}
	s.hasPassword = s.hasPassword && s.block != noBlock
	s.startIdling()
	if s.block == noBlock && s.copyFiles != nil {
		s.closeCopyFiles()
	}
	s.out.Ready("ITE"[s.block])
}

// maxKept bounds each buffer that an idle session keeps, since a node has very many.
const maxKept = 1 << 10

func reuse(buf []byte) []byte {
	if cap(buf) > maxKept {
		return nil
	}
	return poison.Reuse(buf)
}

var errTimeout = pgerr.New(pgerr.QueryCanceled, "canceling statement due to statement timeout")

// startStatement starts statement_timeout afresh, unless the statement is being tried again.
func (s *Session) startStatement(in *settings) { s.startTimer(in.statementTimeout) }

// startOp is startStatement, but one that resumes gets only what it had left when its wait for a retry ended.
func (s *Session) startOp(o *op) {
	if s.interrupted {
		s.interrupted, s.timeoutLeft = false, max(s.timeoutAt.Sub(s.engine.env.Now()), 1)
	}
	if o.resumes {
		s.startTimer(min(o.settings.statementTimeout, s.timeoutLeft))
	} else {
		s.startTimer(o.settings.statementTimeout)
	}
}

func (s *Session) startTimer(limit time.Duration) {
	if s.attempts > 1 {
		return
	}
	if limit > 0 {
		s.timeoutAt = s.engine.env.Now().Add(limit)
	}
	switch {
	case limit == 0:
		if s.timing {
			s.timing = !s.timer.Stop()
		}
	case s.timer == nil:
		cancel := s.cancel
		s.timer, s.timing = s.engine.env.AfterFunc(limit, func() { cancel(errTimeout) }), true
	default:
		s.timer.Reset(limit)
		s.timing = true
	}
}

func (s *Session) stopTimer() {
	if s.timing && !s.timer.Stop() {
		s.renewContext()
	}
	s.timing = false
}

// TakeCommitting reports whether, since the last call, the client has waited for a commit to be decided,
// whatever came of that. A request that was refused by admission control has not.
func (s *Session) TakeCommitting() bool {
	was := s.committing
	s.committing = false
	return was
}
