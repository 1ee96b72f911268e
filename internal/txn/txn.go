// Package txn is the gateway's side of a transaction: the snapshot, the write buffer and the way
// to commit. It knows keys and values, and no SQL. This file is all that SQL sees of the database.
package txn

import (
	"context"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/position"
	"tidewater/internal/base/sched"
	"tidewater/internal/txn/spill"
)

// The limits on one transaction. Passing one is error 54000.
const (
	// It may store MaxRows and delete as many, and have MaxWrites with their index entries.
	MaxRows, MaxWrites = 10_000_000, 50_000_000
	MaxWriteBytes      = 4 << 30
	// Several adjudicators take no pieces. A commit is then one log entry, and one of 250 MB or three million rows kept its
	// adjudicator so busy that it was taken for dead.
	maxWholeWrites, MaxWholeBytes = 1_500_000, 96 << 20
	// MaxPadding has room for 100,000 rows of char(10000).
	MaxPadding = 1 << 30
	// All commits wait behind such an entry, for a time that goes by its keys. So it may have more than maxUsualWrites only
	// for the indexes of up to maxIndexedRows, which is as many as an update of 100,000 primary keys writes.
	maxUsualWrites, maxIndexedRows = 400_000, 200_000

	MaxAge = 5 * time.Minute
	// AgeGrace is added to MaxAge, so that a client that times itself can use all of that.
	AgeGrace = 30 * time.Second
	// MaxReadAge is how long the stores keep the snapshot of a client that only reads.
	MaxReadAge = maxPinned
)

// Isolation says which of a transaction's reads are checked at commit.
type Isolation uint8

const (
	// Serializable checks every read.
	Serializable Isolation = iota
	// RepeatableRead checks writes, and reads that are not Plain.
	RepeatableRead
)

// ReadMode says why a key or span is read.
type ReadMode uint8

const (
	// Plain reads are checked under Serializable, if the transaction has to be adjudicated.
	Plain ReadMode = iota
	// Guard reads are of the schema, or of what an index build relies on. They are checked at both
	// levels, if the transaction has to be adjudicated. Uniqueness needs none: a key that is found free
	// is then written, and writes are always checked.
	Guard
	// ForUpdate reads are checked at both levels, even if the transaction writes nothing.
	// In a statement that is run by Open.Locking, they wait for their rows, and lock them.
	ForUpdate
	// Unchecked reads are never checked. A rerun may see the first attempt's value, or a later one.
	// They are for what is guarded by other means, as the catalog is by Rely. Only Get takes this mode.
	Unchecked
	// ForShare is ForUpdate, but its lock does not exclude others of its kind.
	ForShare
	// ForNoKeyUpdate is ForUpdate, but does not exclude ForKeyShare.
	ForNoKeyUpdate
	// ForKeyShare is a Plain read of the columns, and a Guard of the row's being there. Its lock excludes only ForUpdate and the row's deletion.
	ForKeyShare
)

// Locks reports whether a read in this mode locks its row.
func (m ReadMode) Locks() bool { return m.strength() != unlocked }

// Stronger returns the mode whose lock excludes more.
func (m ReadMode) Stronger(other ReadMode) ReadMode {
	if other.strength() > m.strength() {
		return other
	}
	return m
}

var strengths = [...]strength{ForKeyShare: keyShare, ForShare: share, ForNoKeyUpdate: noKeyUpdate, ForUpdate: update}

func (m ReadMode) strength() strength { return strengths[m] }

// LockPolicy says what a read for update does about a row that another transaction has locked.
type LockPolicy uint8

// The policies, from the most patient to the least.
const (
	Wait LockPolicy = iota
	SkipLocked
	NoWait
)

// Tx is one attempt at a transaction: a snapshot, overlaid by the attempt's own writes. It belongs
// to one goroutine.
//
// An error from a Tx ends the attempt. It is not the transaction's answer: the caller must hand it
// up unchanged, and must not let an exception handler swallow it.
//
// A Tx copies the keys, spans and values that it is given. Those that it returns must not be
// changed, and stay valid until the attempt ends.
type Tx interface {
	// Get returns the key's value, or nil if there is none. It may cross the site's network, except
	// for a key that Get, Prefetch or a write has touched before in this attempt.
	Get(key keys.Key, mode ReadMode) ([]byte, error)
	// GetColumns is Get for a caller that uses only some columns. A commit that changes none of
	// them, nor whether the row is there, is then no conflict, unless the attempt also writes or locks the row.
	// It sees the attempt's own writes as of a command.
	GetColumns(key keys.Key, mode ReadMode, use *Use, asOf Command) ([]byte, error)
	// Prefetch fetches many keys in one round trip, ahead of their Gets. It is only a hint.
	Prefetch(keys []keys.Key) error
	// Prefetches reports whether Prefetch does anything. Beside an adjudicator it does not.
	Prefetches() bool
	// Scan visits the span's rows in the order of their columns, until visit returns false. Only
	// the part of the span that was visited counts as read. visit may use the Tx, and what it writes
	// is not seen by this scan. Rows are fetched in pages, so a scan of any size needs little memory.
	// Under ForUpdate the rows visited are read for update, and the gaps between them as Plain.
	Scan(span keys.Span, opts ScanOptions, visit func(key keys.Key, value []byte) (bool, error)) error
	// Write buffers a write. The caller has made sure, by a read or by the key's construction, that
	// the row is absent for an Insert and present otherwise. Only an index entry may be Updated unseen.
	Write(op keys.Op, key keys.Key, value []byte) error
	// Command returns the number as of which a read sees the writes so far, and no later one. It is the same until the next write.
	Command() Command
	// WrittenSince reports whether the key has a write that a command does not see, and that has not been rolled back. That is no read of the key.
	WrittenSince(key keys.Key, command Command) bool
	// HasWrites reports whether the attempt has any.
	HasWrites() bool
	// HasWritten reports whether the attempt may have a write to a table.
	HasWritten(table keys.Table) bool
	// Padded comes before a Write whose value stands for so many bytes more, which every reader of the change feed must go through.
	Padded(bytes int) error
	// Updated says of the Write just before it, an Update, that it changed only some columns.
	Updated(changed keys.ColumnMask)
	// Remark keeps some bytes with the Write just before it, and reports whether that was not the key's first. A commit that is
	// not in pieces lists such keys in the order of their first writes.
	Remark(text []byte) (repeats bool)
	// KeepsOrder comes after the last write to a user's table. It reports whether the commit will list the keys with remarks
	// in that order, as one in pieces does not. If so, no later write makes it one in pieces.
	KeepsOrder() bool
	// EachRemark visits in their order the writes that have one and have not been rolled back, even if others have replaced them.
	// None of those is Commutative afterwards. visit may write, but makes no remark.
	EachRemark(visit RemarkVisitor) error
	// Commutative says of the key's last Get and Write that the value which was read went into the one
	// that was written and nowhere else, in a way that adjudicator.ApplyDelta can repeat from delta. It is
	// only a hint, which lapses if the attempt uses the key in any other way. delta must never change.
	Commutative(key keys.Key, delta []byte)

	// MayCount reports whether the attempt may draw values by WriteCounter: it is of a one-message transaction, which has not lost over a counter.
	MayCount() bool
	// WriteCounter is Write for a table that Counts. It comes last in an attempt, and commits even if the rest of the attempt does not.
	WriteCounter(op keys.Op, key keys.Key, value []byte) error
	// Snapshot returns the timestamp at which a gateway's attempt reads.
	Snapshot() clock.Timestamp
	// UsedClaim says that the attempt has used values that were the next ones as of a timestamp, or of its snapshot if that
	// is later. It then commits with that start or not at all.
	UsedClaim(asOf clock.Timestamp)
	// Clock returns the time of day, which is later than any that a commit in the snapshot has seen.
	// It is not before began, the time of day at which the transaction began.
	Clock(began int64) int64

	// TryLock reads a row that exists ForUpdate or ForShare, unless another transaction has it locked.
	TryLock(key keys.Key, mode ReadMode, policy LockPolicy) (locked bool, err error)
	// Skim is GetColumns in the mode Plain, for a row or an index entry among which SKIP LOCKED chooses.
	Skim(by *Skims, key keys.Key, use *Use, asOf Command) ([]byte, error)
	// Skipped says that SKIP LOCKED has skipped a row. A write of it is no conflict for what that run has read.
	Skipped(by *Skims, key keys.Key)
	// Sorted says that SKIP LOCKED is about to choose among rows by an order that rests on opts.Use. A write of one that
	// it does not come to is a conflict only if it changes those columns, and leaves a row that passes opts.Match.
	Sorted(rows []keys.Key, opts ScanOptions)

	// NeedLocks comes before the statement spends time on purpose. An attempt takes rows to be free, and asks for their locks
	// afterwards. This ends a run that lacks some, which is then made again with them.
	NeedLocks() error

	// Rely makes the attempt conflict with a change of any of the definitions since its snapshot, at
	// both levels, if it has to be adjudicated.
	Rely(definitions []keys.Definition)

	// Savepoint marks the writes so far. RollbackTo drops later writes and locks, and keeps all reads.
	Savepoint() Savepoint
	RollbackTo(Savepoint)

	// Pending is whatever the caller has put off until the commit, or nil. It never leaves the attempt.
	// RollbackTo restores it, so a value that has been set must not change.
	Pending() any
	SetPending(any)

	// Step counts work in units of StepWork, and must be called every few dozen of them. It fails when the
	// statement is cancelled, or when an attempt beside an adjudicator has used its allowance.
	Step(n int) error

	// Surveyor returns a new one, or nil beside an adjudicator.
	Surveyor() Surveyor
	// Resources returns those of the gateway, or nil where a statement has to be brief.
	Resources() Resources

	// Changes returns up to limit commits that wrote user tables, in order, with timestamps above
	// after and not above a fresh snapshot. It stops early after a few megabytes, but returns none only
	// if there are none.
	Changes(after clock.Timestamp, limit int) ([]Commit, error)
	// Version returns the timestamp of the commit that wrote a key's row in the snapshot, or 0 if that has none. The read
	// is not checked.
	Version(key keys.Key) (clock.Timestamp, error)
	// Outcomes asks after named transactions, apart from this one. If it returns none, then none has
	// committed, and none ever will if this attempt's answer counts. Otherwise it has settled nothing about those that it leaves out.
	// Even with no names, it ends a run that is only a guess, which is then made again. In an open transaction it then makes the earlier answers final.
	Outcomes(names ...string) (Committed, error)
}

// Scout is a Tx that does not wait for the rows that it lacks. It says that they are absent, and its attempt
// is then made again. The more of them that one attempt asks for, the fewer attempts it takes.
type Scout interface {
	// Missed reports whether that has happened, so that nothing that the attempt goes on to do will count.
	Missed() bool
}

// Stale is a Tx that can read under Options.MaxStaleness.
type Stale interface {
	// MayBeStale reports whether it does, so that nothing which it reads need be fresh.
	MayBeStale() bool
}

// Committed has the commit timestamps of named transactions.
type Committed map[string]clock.Timestamp

// ScanOptions tune a Scan.
type ScanOptions struct {
	Mode    ReadMode
	Reverse bool
	// AsOf says which of the attempt's own writes the scan sees.
	AsOf Command
	// Expect is how many rows the caller will probably visit, or 0 if it cannot tell.
	Expect int
	// Fixed is as in a store.Scan.
	Fixed int
	// Buckets, if not empty, has the bucket of every key that the span could hold.
	Buckets keys.Set
	// Version, if not nil, is set before each visit to the timestamp of the row's last commit, or to a later one. A Tx may leave it as it is.
	Version *clock.Timestamp
	// Leads says that the values are keys, which visit is going to Get one by one.
	Leads bool
	// Match, if not nil, picks the rows to visit, and only those count as read, with any that come to
	// match later. It must be a pure function. Filter says the same in a form that any node can compile.
	Match  Match
	Filter []byte
	// Use is as for GetColumns. It must include all that Match looks at.
	Use *Use
	// Filtered are the columns that Match looks at, or more.
	Filtered keys.ColumnMask
	// Skims is set if SKIP LOCKED chooses among the rows. The Mode is then Plain.
	Skims *Skims
	// Summarizer, if not nil, is only a hint.
	Summarizer Summarizer
}

// Match reports whether a scan wants a row.
type Match = adjudicator.Match

// Savepoint is a position in a transaction's writes.
type Savepoint int

// Commit is a transaction as the change feed shows it.
type Commit struct {
	Start, Timestamp clock.Timestamp
	Name             string
	// Writes are those to user tables and their indexes, in the order first made. A large commit has more, if Staged is not nil: see Parts.
	Writes []keys.Write
	Staged *Staged
	// Lane has the positions of its changes. It is the zero value before format 10.
	Lane position.Lane
	// InOrder says that the Writes with remarks are in the order of their first writes, as they are from format 11.
	InOrder bool
}

// Options are the settings of one transaction.
type Options struct {
	Isolation Isolation
	// Name, if not empty, commits at most once: a second commit is error 23505.
	Name string
	// NameRule, if not nil, judges that name and those that the transaction asks after.
	NameRule NameRule
	// Role is who logged in. What it takes of the node's memory and of the stores counts against its share.
	Role string
	// Bulk lets it commit maxWholeWrites whole, whatever they are, and more than a role's share of the disks. It is for the operator, who loads dumps and rewrites tables.
	Bulk bool
	// ReadOnly says that the transaction cannot write, and so is no retry of one that conflicted.
	ReadOnly bool
	// MaxStaleness, if not 0, lets Begin use the site's newest snapshot if it is that recent. Set it
	// only for a transaction that cannot write.
	MaxStaleness time.Duration
	// Since, if not 0, is a commit that was made after the client's request arrived. Every snapshot that
	// has it is fresh, so none need be asked for. Begin takes that very snapshot, if it can.
	Since clock.Timestamp
	// At, if not 0, is an earlier snapshot for Begin to take, which another transaction keeps in the stores. It needs ReadOnly.
	At clock.Timestamp
	// MaxLag, if not 0, makes Run give up once the node's frontier is that old, or a read has taken that
	// long. It is for one of several transactions that make up a statement.
	MaxLag time.Duration
	// LockTimeout, if not 0, is how long a statement or a commit may wait for rows that others have locked, in place of 10 s.
	LockTimeout time.Duration
	// Replays says that it will end in CommitOrReplay, to which a conflict is then left unless it would be shown outdated columns of a locked row.
	Replays bool
	// Shown, if not nil, returns all that the last run within Locking would show its client.
	Shown func() string
	// FirstLocks, if not nil, runs the first statement of an interactive transaction, which locks rows. Begin calls it
	// to learn which, and takes the snapshot after waiting for them. Its results must be thrown away.
	FirstLocks func(Tx) error
	// Admission control goes by these. Fingerprint is a hash of the first statement, without its values. Digest, if not 0, is
	// the same when a client sends a request again.
	Fingerprint, Digest uint64
	// Preamble, if not nil, is read after each attempt of Run, and put before the program. It lets an
	// attempt leave something for its reruns.
	Preamble *[]byte
	// TemplateBytes, if not 0, is how much of Run's program is its template. It says that the program can do with no
	// attempt here and no Preamble, and so lets Run send it as a call.
	TemplateBytes int
	// Repeats says that its client's next transactions of that template could come by StartCall.
	Repeats bool
	// Resumes says that StartCall has begun this very transaction, and that Run, or for a read Begin, is to go on from there.
	Resumes bool
	// Continues says that the session's last transaction was run for the same statement, whose one deadline they share.
	Continues bool
	// IsRepeated, if not nil, reports whether an answer of Run is not for the client, since an open transaction will give that. It needs what time is left.
	IsRepeated func(answer []byte) bool
	// Waited says that it was admitted before, and has waited as a RetryAfter asked. It is too late to refuse it.
	Waited bool
	// Upkeep is for what the node does to keep a promise, which admission control lets in whatever the load.
	Upkeep bool
}

// RetryAfter is the error with which a statement asks to wait for something outside its transaction, and then
// to be run again, in a snapshot that has the timestamp that Wait returns. Locking sees to that, as far as
// it can move the snapshot. Run returns it, and has then committed nothing.
type RetryAfter struct {
	// Unasked says that the client has asked for no such wait, so that its request's time goes on.
	Unasked bool
	Wait    func() (clock.Timestamp, error)
}

func (*RetryAfter) Error() string { return "the statement must wait, and be run again" }

// LockTimeout is the one error of a Tx that does not end the attempt. A read that locks gives it if the wait for
// its row has run out, and a statement may catch it.
type LockTimeout struct{ Cause *pgerr.Error }

func (t *LockTimeout) Error() string { return t.Cause.Error() }
func (t *LockTimeout) Unwrap() error { return t.Cause }

// Open is a transaction that shows its results before it commits.
type Open interface {
	Tx
	// SetContext sets the context of the calls that follow. Its end is error 57014, or its cause if
	// that is a *pgerr.Error.
	SetContext(context.Context)
	// SetLockTimeout changes Options.LockTimeout.
	SetLockTimeout(time.Duration)
	// SetIsolation changes Options.Isolation, for earlier reads too.
	SetIsolation(Isolation)
	// SetName changes Options.Name.
	SetName(string)
	// Locking runs a statement that may lock rows. It calls run until that wants only rows that it has been granted,
	// and takes back what all but the last call did to the Tx. Only the last one's results may be shown. run returns
	// only errors of the Tx. Between two calls the snapshot may move forward, if all earlier reads still hold there.
	// Its errors include 40001, and 55P03, after which the transaction can go on.
	Locking(run func() error) error
	// LockingOneByOne runs a statement that Locking has run unseen, and that cannot start over now. It skips the same rows.
	// As anywhere outside Locking, each row that it lacks is asked for on the spot, which takes a round trip and never moves the snapshot.
	LockingOneByOne(run func())
	// HasOutdatedRows reports whether it has locked rows that its snapshot has old versions of, as only one that Replays may.
	// Locking must then run all of its statements, to see that they show nothing of those.
	HasOutdatedRows() bool
	// WaitOut comes before a client is told of a lock timeout that no handler has caught. The wait was cut short for the handler's sake, and 55P03 must not come early.
	WaitOut()
	// HoldSnapshot keeps the snapshot where it is, whatever is locked, until release is first called.
	HoldSnapshot() (release func())
	// NoteQuery says that the client has run a query in the snapshot, at the level that it has asked for. At RepeatableRead only the lock
	// of a row that has changed moves that from then on.
	NoteQuery(Isolation)
	// HasQueried reports whether NoteQuery has been called.
	HasQueried() bool
	// Refresh moves the snapshot to a fresh one, if a lock could.
	Refresh() error
	// KeepingLocks calls a function whose RollbackTo unlocks no row.
	KeepingLocks(rollBack func())
	// CheckLocks must come before each statement but the first. It gives 40001 if others may have had the rows that the
	// transaction has locked. It costs nothing while the node is in touch.
	CheckLocks() error
	// PeekOutcome is Outcomes for a run that is only a guess. It forbids nothing, so its 0 is not final.
	PeekOutcome(name string) (clock.Timestamp, error)
	// Export visits every row that some tables have in the snapshot, roughly in the order of the buckets. It does not
	// show the transaction's own writes, and a commit does not check it.
	Export(tables []keys.Table, visit func(keys.Key, []byte) error) error
	// Commit ends the transaction. If it neither wrote nor read for update, that costs nothing.
	Commit() error
	// CommitOrReplay is Commit, but after a conflict it makes other attempts as Session.Run does, and keeps
	// the client's place in line. They have no answers. One that may not commit leaves the error 40001:
	// replay says so with commit false, and a Rerun of program with any error.
	CommitOrReplay(program []byte, replay Attempt) error
	// Rollback ends the transaction, and does nothing if it has ended. Like RollbackTo, it returns when others can have the rows that it unlocks.
	Rollback()
}

// Attempt runs a one-message transaction once, and has no effect but on tx and its results.
//
// The answer is everything that the client is to be told, in an encoding of the caller's choice. An
// error in the SQL is an answer too, with commit false. err is only for errors that tx returned.
type Attempt func(tx Tx) (answer []byte, commit bool, err error)

// Rerun runs a program on another node than the one that received it, as its Attempt would. It
// appends the answer to buf. Rerun is the hottest path in the system, and must never block:
// see Unprepared.
type Rerun func(tx Tx, program, buf []byte) (answer []byte, commit bool, err error)

// Summary describes a finished transaction.
type Summary struct {
	Start clock.Timestamp
	// Commit is 0 if the transaction committed no write. OnlyName says that it wrote just its name.
	Commit   clock.Timestamp
	OnlyName bool
	Attempts int
	// Called says that its answer is that of a call.
	Called bool
	// Simple says that others of its template are likely to be calls, though it was none.
	Simple bool
}

// Session is one client connection. It runs one transaction at a time, and keeps the client's place
// in line from one try to the next. Its errors are *pgerr.Error.
type Session interface {
	Caller
	// Begin takes a fresh snapshot, which costs a round trip to the nearest site. It is for
	// interactive transactions, and for one-message transactions that are known not to write.
	Begin(ctx context.Context, opts Options) (Open, error)
	// Run decides a one-message transaction, in one round trip, and returns the answer of the attempt
	// that counted. It may call attempt many times. program describes the same work to a Rerun, or is
	// nil if only this node can do it. Run never returns 40001.
	Run(ctx context.Context, opts Options, program []byte, attempt Attempt) (answer []byte, err error)
	// Last describes the last transaction that finished. It is zero if there was none.
	Last() Summary
	// Waited returns how long the present statement has made no progress.
	Waited() time.Duration
	// NoteWait tells of a wait of the present statement in another Session. Like a read, it was progress only if it was short.
	NoteWait(took time.Duration)
	// UntilDeadline returns a context for such a wait, which ends when the statement's time is up.
	UntilDeadline(ctx context.Context) (_ context.Context, stop func())
	// NoteLockWait tells of its wait for a lock that it has not asked for, which counts like a wait for rows.
	NoteLockWait(took time.Duration)
	// FollowHolders tells the running attempt of a lock, and returns once this site has all that its earlier holders committed. If a serializable
	// snapshot may lack some of that, an open transaction ends with ErrMissedHolder, and an attempt of Run counts only if its reads still hold.
	// Its errors are those of a Tx.
	FollowHolders(Grant) error
	// BeforeDelay is for an attempt of Run that holds acts back until it counts. If the transaction must first wait for a row, or sleeps,
	// act is called then, since the wait may be for their effect. It is also told if the attempt works on for long. It is dropped when another run begins.
	BeforeDelay(act func(Delay))
	// Close rolls back what is open.
	Close()
}

// Database is a node's gateway, as SQL sees it. It is safe for concurrent use.
type Database interface {
	NewSession() Session
	// NewBatch returns a Batch. wake is called on any goroutine when it has something to Deliver, and must not block.
	NewBatch(wake func()) Batch
	// OpenScratch returns a file for what is too large for memory.
	OpenScratch() (spill.File, error)
	// Env is where sessions get their timers, goroutines and randomness.
	Env() sched.Env
	// Now is the cluster's time, which does not follow this machine's clock when that is wrong.
	Now() clock.Timestamp
	// TimeOfDay is the time to tell a client, in nanoseconds since 1970. It is about Now, unless wrong clocks have led that astray.
	TimeOfDay() int64
	// History returns the number that the cluster drew when it was founded, and one more than how often it has abandoned members.
	History() (id uint64, timeline int)
	// Stalled returns error 57P03 if the node can make no progress just now, and otherwise nil.
	Stalled() error
	// Peek reads this site's newest snapshot without crossing a wide-area link, for what need not
	// be fresh, such as checking a password. It fails with 57P03 if the node has no snapshot yet.
	Peek(ctx context.Context, read func(Tx) error) error
	// Behind returns error 57P03 if the node has yet to catch up with what it missed, so that Peek may be of any age.
	Behind() error
	// Age returns how old a commit may be that the snapshot of Peek lacks. That is without bound until the node has been in touch with the others.
	Age() time.Duration
	// Forbid sees that a name can never commit. It fails with 23505 if it has.
	Forbid(ctx context.Context, by Options, name string, waited time.Duration) error
	// Written returns that snapshot's timestamp, and one above which the table has no write in it. It costs nothing.
	Written(table keys.Table) (last, frontier clock.Timestamp)
	// Notifications returns in order the commits in (after, through] that wrote keys.NotificationTable, with those
	// writes alone. through is this site's newest snapshot, unless there are very many.
	Notifications(ctx context.Context, after clock.Timestamp) (commits []Commit, through clock.Timestamp, err error)
}
