// Package exec holds the pieces from which statements are compiled: frames, access paths, operators
// and writers. It knows no syntax.
//
// A compiled statement is a tree of closures that all goroutines share. Whatever varies is in a
// Frame, where every parameter, variable and column has a slot that was fixed at compile time. A
// row is not passed from operator to operator: it is put in its slots, and the next step is called.
// So a point query allocates nothing, and a correlated subquery simply reads the outer row's slots.
package exec

import (
	"iter"
	"net/netip"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/governor"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/advisory"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/monitor"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/sequence"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// The limits on running statements.
const (
	// maxStack bounds the Heights of the frames in use, each with frameHeight added. Plain functions
	// can then nest about 1,500 deep, and no statement comes near Go's own limit, which is fatal.
	maxStack    = 200_000
	frameHeight = 100

	slotBytes             = 24
	keptBytes             = 1 << 20
	keptFrames, keptSlots = 16, 4096
)

// Expr computes a value.
type Expr func(f *Frame) types.Value

func evaluate(f *Frame, list []Expr, into []types.Value) {
	for i, e := range list {
		into[i] = e(f)
	}
}

// Step does some work, and reports whether more rows are wanted.
type Step func(f *Frame) bool

// Source is a producer of rows. Given what to do with each, it returns the step that produces them
// all, which returns false only if next did.
type Source func(next Step) Step

// Env is all that a statement may know beside its parameters and its Tx.
type Env interface {
	builtin.Env
	Backends
	// Cluster tells of the clients of all nodes. Only Local plans ask.
	Cluster() *monitor.Reader
	// User is the role that logged in.
	User() string
	// UserOID is the OID that the role had then, or 0 if it is not in the catalog.
	UserOID() uint32
	// Scope says what names mean.
	Scope() Scope
	// Expect comes before a schema change that a function makes. It may give Scope a schema for temporary objects.
	Expect(change *parse.Statement)
	// TempSchema returns the name of the connection's schema for temporary objects, and chooses one if Scope has none.
	TempSchema() string
	// Role is the role that the user has asked to act as, or "". The executor checks that it may.
	Role() string
	// ISOIntervals says that IntervalStyle is iso_8601.
	ISOIntervals() bool
	// Trusted says that the user is a superuser unless the catalog has a role of that name.
	Trusted() bool
	// ReadOnly says that the transaction is READ ONLY.
	ReadOnly() bool
	// RowTime is the time for hidden keys. It is the same in all attempts at a transaction, so that
	// they write the same keys, and does not fall from one statement to the next.
	RowTime() int64
	// HasOpenQueryOf reports whether a cursor or a portal of the connection still reads a table.
	HasOpenQueryOf(table uint32) bool
	// Setting returns a run-time parameter, as SHOW would.
	Setting(name string) (value string, ok bool)
	// NoSuchSetting returns the error for a name that Setting does not know.
	NoSuchSetting(name string) error
	// Resumer keeps the role and the settings of the running statement, for work that it leaves for the commit.
	Resumer() Resumer
	// Settings lists those that SHOW ALL would.
	Settings() []Setting
	// CheckSetting returns a parameter's proper Name, and the Value that SHOW would give, if SET would take the value.
	CheckSetting(name, value string) (Setting, error)
	// PrivilegedSetting reports whether only a superuser may change a parameter.
	PrivilegedSetting(name string) bool
	// Configure changes a run-time parameter, as SET would, or RESET if the value is NULL. It returns the new one.
	Configure(name string, value types.Value, local bool) (string, error)
	// Notice queues a message for the client. It is part of the attempt's answer.
	Notice(severity string, notice *pgerr.Error)
	// InBlock says that the statement is one of a transaction block, or of a simple query that has several. Only Local plans call it.
	InBlock() bool
	// Last describes the connection's last transaction. Only Local plans call it.
	Last() txn.Summary
	// Outcome returns the commit timestamp of a named transaction, or 0 if it will never have one. The caller has the
	// privileges of actor, or all if that is nil. Only Local plans call it, and its errors are the Tx's.
	Outcome(name string, actor *catalog.Role) (clock.Timestamp, error)

	// Nextval draws from a sequence, and Setval moves it. No rollback undoes either.
	Nextval(def *catalog.Sequence, source sequence.Source) (int64, error)
	Setval(def *catalog.Sequence, source sequence.Source, to sequence.Position) error
	// Currval returns what the connection drew last from a sequence, or from any if id is 0.
	Currval(id catalog.SequenceID) (Drawn, bool)
	// Reached returns a place beyond which a sequence has given no value. shown says that the client is told.
	Reached(def *catalog.Sequence, source sequence.Source, shown bool) (sequence.Progress, error)
	// Retire says that the transaction drops a series, or replaces it by another.
	Retire(series sequence.Series) error

	// ProcessID is pg_backend_pid, and Channels are those on which the connection listens.
	ProcessID() uint32
	Channels() []string
	// ClientAddress is invalid if the client did not come over IP. Only Local plans call it.
	ClientAddress() netip.AddrPort
	// Cursors lists those that DECLARE has made.
	Cursors() []Cursor
	// Lock is for Run.Lock. Unlock reports whether the connection had the lock for its session.
	Lock(c advisory.Claim, lifetime Lifetime, wait bool) (bool, error)
	Unlock(advisory.Claim) bool
	UnlockAll()
	// NewestPartitions returns the OIDs of those that a table has now, whatever the snapshot. The transaction must have locked the table.
	NewestPartitions(table uint32) ([]uint32, error)
	// AdmitWriter is for Run.AdmitWriter.
	AdmitWriter(table advisory.Name) error
	// AwaitLoaders comes before a change of the definitions that have these locks.
	AwaitLoaders([]advisory.Name) error
}

// Cursor describes an open cursor.
type Cursor struct {
	Name, Query string
	Held        bool
}

// Setting describes a run-time parameter.
type Setting struct {
	Name, Value string
	// Unit is that of the values, or "".
	Unit string
	// Initial is the value of a new cluster, and Reset that of a new connection.
	Initial, Reset string
	// Type and Context are as vartype and context in pg_settings.
	Type, Context string
}

// Scope is where a connection looks names up.
type Scope struct {
	Database   uint32
	SearchPath string
	// Temp is the name of its schema of temporary tables, which need not exist, or "".
	Temp string
}

// Sink receives a statement's rows. A row is valid only during the call.
type Sink interface {
	Row(values []types.Value) error
}

// Actor is whose privileges a statement has: the user's, or the owner's in a SECURITY DEFINER function.
type Actor struct {
	User string
	// Role is nil for a superuser.
	Role *catalog.Role
}

// Run is the state of one goroutine's statements. It is reused, with its frames and buffers.
type Run struct {
	Tx  txn.Tx
	Env Env
	// Shortcuts never change.
	Shortcuts *Shortcuts
	Actor
	// Rebuilding is set while a table's expressions run as its owner, for another who rebuilds it.
	Rebuilding bool
	// Indexing is set while a user's function computes an index entry.
	Indexing bool
	// CaughtDenial tells an audit that a function has caught an error which DependsOnSession.
	CaughtDenial bool
	// Vet, if set, comes before each use of a user's function, table or view, and may refuse it.
	Vet func(catalog.Object)
	// Borrower is the role for which a foreign key's action, or a stale column, runs as its table's owner. It is nil for a superuser.
	Borrower *catalog.Role
	// Altered is not nil while a statement edits a copy of Catalog. It has the ids of the tables whose rows that
	// statement checks, copies or discards, and so would miss a write to.
	Altered map[keys.Table]bool
	// Catalog is the attempt's.
	Catalog *catalog.Catalog
	// Roles is set once the roles or the grants may have changed under the running code, until its statement ends. It returns the present catalog.
	Roles func() *catalog.Catalog
	// Outdated says that a function has changed something that a query under way has been compiled with.
	Outdated bool
	// Newer is set if the catalog has changed since the snapshot. What it has revoked is refused.
	Newer *catalog.Catalog
	// Opened goes with Newer, and is the snapshot's catalog. What Catalog has beyond that is this transaction's own work.
	Opened *catalog.Catalog
	// Scout is Tx, if that may say of a row that it lacks that there is none.
	Scout txn.Scout
	// Unwatched says that no watchdog can stop the attempt.
	Unwatched bool
	// Flat is set while a flat program runs. That has nothing to fetch, and no earlier attempt whose order of random draws it should keep.
	Flat bool
	// Builtin is Env, converted once.
	Builtin builtin.Env
	// Spender is the method Spend, bound once.
	Spender func(work int)
	// TxErr is the error with which Tx ended the attempt. No exception handler may catch it.
	TxErr error
	Sink  Sink
	// Input is the source of a COPY FROM.
	Input func() ([]types.Value, error)
	// Task makes a long statement give way to others. It is nil beside an adjudicator.
	Task *governor.Task
	// Meter shows how far bulk work has come. It may be nil.
	Meter       *monitor.Meter
	Termination Termination
	// Host is the plan.Host, and Triggers counts the triggers that are running.
	Host     any
	Triggers int

	commandCounter
	// resumed is set while the commit does the work of an earlier statement.
	resumed *order
	// admitted are the OIDs of tables whose barriers have been found open since Start, by attempts that repeat.
	admitted []uint32
	repeats  bool
	// routes counts the keys that have been routed to a partition, up to MaxRoutes.
	routes int

	frames []*Frame
	depth  int
	// deepestWrite is the depth of the deepest frame that has written: see Tolerate.
	deepestWrite int
	// remarkText is room for most remarks.
	remarkText [16]byte
	// tallest is the greatest stack that a frame of the statement has had: see stackGrownBy.
	tallest int
	// unreported is the work that the Tx has yet to be told of.
	unreported, sinceStackCheck int
	memory                      usage
	lastRowTime                 int64
	// events wait for the ends of the running statements.
	events     []event
	eventBytes int
	// subjects are those of the innermost of them that is Reacting.
	subjects map[Subject]*firing
	// queries are those of the running functions' open cursors, oldest first.
	queries       []*OpenQuery
	queriesOpened int
	// anticipated are keys to prefetch, which lie in anticipatedBytes.
	anticipated      []keys.Key
	anticipatedBytes []byte
	// These buffers are never in use while an expression is evaluated, since it may call a function.
	key, oldKey, entry, oldEntry, value []byte
	slab                                types.Slab
}

// Start binds the Run to an attempt.
func (r *Run) Start(tx txn.Tx, env Env) {
	r.Env, r.Builtin, r.Scout, r.admitted = env, env, nil, r.admitted[:0]
	r.Repeat(tx)
	r.repeats = false
	if !tx.Prefetches() {
		r.Scout, _ = tx.(txn.Scout)
	}
	if r.Spender == nil {
		r.Spender = r.Spend
	}
}

// Repeat is Start for another attempt with the same Env, while no key of keys.SchemaTable has been written.
func (r *Run) Repeat(tx txn.Tx) {
	if r.Scout != nil && tx != r.Tx {
		r.Scout, _ = tx.(txn.Scout)
	}
	r.Tx, r.TxErr, r.lastRowTime, r.unreported, r.routes, r.repeats = tx, nil, 0, 0, 0, true
}

// RefuseInRebuild is called for an act that would outlast a rebuild, and then meet the builder's privileges.
func (r *Run) RefuseInRebuild(act string) {
	if r.Rebuilding {
		fail.With("42501", "cannot %s while an index is built, a table is checked or rewritten, or a materialized view is refreshed", act)
	}
}

// ReadOnlyTransaction is the SQLSTATE of ErrReadOnly.
const ReadOnlyTransaction pgerr.Code = "25006"

// ErrReadOnly is the error for a command that a READ ONLY transaction may not run.
func ErrReadOnly(command string) error {
	return pgerr.New(ReadOnlyTransaction, "cannot execute %s in a read-only transaction", command)
}

// RefuseInReadOnly comes before a command that may write, whether or not it will. The Tx would refuse the write itself, but
// no exception handler may catch that.
func (r *Run) RefuseInReadOnly(command string) {
	if r.Env.ReadOnly() {
		fail.Raise(ErrReadOnly(command))
	}
}

// Present returns an object with the owner and the grants that it has in Roles, unless it has been dropped.
func (r *Run) Present(old catalog.Object) catalog.Object {
	const workPerObject = 32
	now := r.Roles()
	r.Spend(workPerObject * (len(now.Tables) + len(now.Functions)))
	if o, found := now.Find(old); found {
		return o
	}
	return old
}

// Layout is the size of a frame. It grows as a statement or a function is compiled.
type Layout struct {
	Slots, States int
	// Height estimates how deeply the frame's closures call each other.
	Height int
	// lasting is for NewLastingSlots.
	lasting []int
}

// NewSlots returns the first of n new slots.
func (l *Layout) NewSlots(n int) int {
	l.Slots += n
	return l.Slots - n
}

// NewState returns a new place for an operator's state, which is nil when its statement starts.
func (l *Layout) NewState() int {
	l.States++
	return l.States - 1
}

// Frame is one activation of a statement or a function.
type Frame struct {
	*Run
	Slots []types.Value
	State []any
	// Count is the number of rows that the frame's latest statement returned or changed.
	Count int64
	// HasRow says that a function's results are a row, and not the fields of one that is NULL.
	HasRow bool
	// Result holds the rows of a set-returning function, end to end.
	Result      []types.Value
	resultBytes int
	// Stream, if a set-returning function sets it, takes the place of Result. It makes each row when the
	// caller wants it, while the frame is still in use.
	Stream iter.Seq[[]types.Value]
	// Take is set by a caller that would like each row of a set as soon as it is made. The function may still fill Result instead.
	Take Taker
	// Origin is set on the frame of a portal's query, whose connection may have changed its settings since.
	Origin *Origin
	// AsPrepared is set if the frame's statement was prepared in another time zone.
	AsPrepared builtin.Env
	snapshot   Snapshot
	// outerReactions is for BeginReacting.
	outerReactions reactions
	// found is the row that the frame's statement is about to patch.
	found storedRow
	// stack is the sum of the heights up to this frame.
	stack int
}

// Origin is what a query began with. Its own privileges, literals and rows go by that, and all else by the present.
type Origin struct {
	Actor
	Newer    *catalog.Catalog
	Literals builtin.Env
	Snapshot Snapshot
}

// Literals returns the environment in which the statement's literals are read.
func (f *Frame) Literals() builtin.Env {
	if f.AsPrepared != nil {
		return f.AsPrepared
	}
	if f.Origin != nil {
		return f.Origin.Literals
	}
	return f.Builtin
}

// Push returns a frame whose slots are all NULL.
func (r *Run) Push(layout *Layout) *Frame {
	r.Spend(layout.Slots + layout.States)
	r.grow(layout.Slots*slotBytes + layout.Height)
	stack := 0
	if r.depth > 0 {
		if stack = r.frames[r.depth-1].stack + frameHeight + layout.Height + layout.Slots/16; stack > maxStack {
			fail.With("54001", "stack depth limit exceeded, with functions nested %d deep; look for endless recursion", r.depth)
		}
	}
	if r.depth == len(r.frames) {
		r.frames = append(r.frames, &Frame{Run: r})
	}
	f := r.frames[r.depth]
	r.depth, f.stack, r.tallest = r.depth+1, stack, max(r.tallest, stack)
	if cap(f.Slots) < layout.Slots {
		f.Slots = make([]types.Value, layout.Slots)
	}
	if cap(f.State) < layout.States {
		f.State = make([]any, layout.States)
	}
	f.Slots, f.State = f.Slots[:layout.Slots], f.State[:layout.States]
	return f
}

// Newest returns the frame that was pushed last.
func (r *Run) Newest() *Frame { return r.frames[r.depth-1] }

// Pop ends the newest frame.
func (r *Run) Pop() {
	r.depth--
	f := r.frames[r.depth]
	clear(f.Slots)
	clear(f.State)
	f.AsPrepared, f.snapshot, f.found.value, f.Take = nil, Snapshot{}, nil, nil
	f.Count, f.HasRow, f.Result, f.resultBytes, f.Stream, f.Origin = 0, false, nil, 0, nil, nil
}

// Mark is a point to which a Run can be unwound.
type Mark struct{ depth, memory int }

// Mark returns the present point.
func (r *Run) Mark() Mark { return Mark{r.depth, r.memory.charged} }

// Unwind drops the frames and the memory that were taken since the mark.
func (r *Run) Unwind(m Mark) {
	for r.depth > m.depth {
		r.Pop()
	}
	r.memory.charged = m.memory
}

// Finish ends a statement, however it went.
func (r *Run) Finish() {
	r.Unwind(Mark{})
	r.memory.account.Close()
	r.Sink, r.Input, r.memory, r.tallest = nil, nil, usage{account: r.memory.account}, 0
	// A Run is kept for long, and must not stay as large as its largest statement.
	if cap(r.value)+cap(r.key)+cap(r.oldKey)+cap(r.entry)+cap(r.oldEntry) > keptBytes {
		r.value, r.key, r.oldKey, r.entry, r.oldEntry = nil, nil, nil, nil, nil
	}
	if cap(r.events) > keptSlots {
		r.events = nil
	}
	if len(r.frames) > keptFrames || len(r.frames) > 0 && cap(r.frames[0].Slots) > keptSlots {
		r.frames = nil
	}
}

// Return adds a row to the result of a set-returning function.
func (f *Frame) Return(row ...types.Value) {
	size := types.NewArray(row).Size() - slotBytes
	f.resultBytes += size
	f.grow(size)
	f.Result = append(f.Result, row...)
}

// ResultBytes returns the size of the rows that Return has been given.
func (f *Frame) ResultBytes() int { return f.resultBytes }

// Retain counts bytes that a function keeps until it returns, or gives them back if negative.
func (f *Frame) Retain(bytes int) {
	f.resultBytes += bytes
	f.grow(max(bytes, 0))
}

// Keeping runs work while this many bytes count against the budgets.
func (r *Run) Keeping(bytes int, work func()) {
	defer r.charge(-bytes)
	r.charge(bytes)
	work()
}

// Check raises an error of the Tx, and remembers that it is one.
func (r *Run) Check(err error) {
	if timeout, ok := err.(*txn.LockTimeout); ok {
		fail.Raise(timeout.Cause)
	} else if err != nil {
		r.TxErr = err
		fail.Raise(err)
	}
}

// Get returns a key's value, or nil.
func (r *Run) Get(key keys.Key, mode txn.ReadMode) []byte {
	r.Spend(builtin.TickWork + len(key))
	value, err := r.Tx.Get(key, mode)
	r.Check(err)
	return value
}

// GetColumns is Get for a caller that uses only some columns.
func (r *Run) GetColumns(key keys.Key, mode txn.ReadMode, use *txn.Use) []byte {
	value, err := r.Tx.GetColumns(key, mode, use, txn.Present)
	r.Check(err)
	return value
}

// Exists reports whether a key has a row. That is checked at both levels, and no update conflicts with it.
func (r *Run) Exists(key keys.Key) bool { return r.GetColumns(key, txn.Guard, txn.Existence) != nil }

// RelyOnCatalog makes the attempt conflict with any schema change.
func (r *Run) RelyOnCatalog() { r.Get(keys.SchemaVersion, txn.Guard) }

// Write buffers a write.
func (r *Run) Write(op keys.Op, key keys.Key, value []byte) {
	if r.Altered != nil && r.Altered[key.Table()] {
		fail.With("55006", "a function cannot write to a table while the statement that calls it is altering that table")
	}
	r.NoteWrite()
	r.Spend(writeWork + len(key) + len(value))
	r.Check(r.Tx.Write(op, key, value))
}

// NoteWrite comes before any write to the Tx.
func (r *Run) NoteWrite() { r.deepestWrite = max(r.deepestWrite, r.depth) }

// Tolerate returns the error of work that the statement can do without. It raises the error instead if a function
// had written by then, whatever it is declared to be, since half of a write or a schema change would be committed.
func (r *Run) Tolerate(work func()) error {
	mark, outer := r.Mark(), r.deepestWrite
	r.deepestWrite = 0
	err := fail.Try(work)
	wrote := r.deepestWrite > mark.depth
	r.deepestWrite = max(r.deepestWrite, outer)
	if fail.If(r.TxErr); err == nil {
		return nil
	}
	if wrote {
		fail.Raise(err)
	}
	r.Unwind(mark)
	return err
}

// Put writes a key that may or may not exist.
func (r *Run) Put(key keys.Key, value []byte) {
	if r.Get(key, txn.Guard) == nil {
		r.Write(keys.Insert, key, value)
	} else {
		r.Write(keys.Update, key, value)
	}
}

// Prefetch fetches keys in one round trip.
func (r *Run) Prefetch(list []keys.Key) {
	if len(list) > 1 {
		r.Check(r.Tx.Prefetch(list))
	}
}

// Scan visits a span, and reports whether it reached the end. To the Tx, an error that visit raises
// is only an early stop: what was read still counts, for the error is an answer that rests on it.
func (r *Run) Scan(span keys.Span, opts txn.ScanOptions, visit func(key keys.Key, value []byte) bool) bool {
	var raised error
	more := true
	r.Spend(scanWork)
	r.Check(r.Tx.Scan(span, opts, func(key keys.Key, value []byte) (bool, error) {
		defer fail.Catch(&raised)
		r.Tick()
		more = visit(key, value)
		return more, nil
	}))
	fail.If(raised)
	return more
}
