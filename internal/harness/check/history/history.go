// Package history is the record of a check: what clients sent, what came back, and which faults
// were in force meanwhile.
//
// Every row that the clients touch is a list, and every write appends the writer's id to one. The
// final list therefore names a row's writers in order, and a read names the exact version that it
// saw, without any help from the database's timestamps.
package history

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// Time is an instant on the checker's own monotonic clock, counted from the start of the run.
type Time = time.Duration

// Never stands for an event that did not happen.
const Never Time = math.MaxInt64

// History is everything that a run observed.
type History struct {
	Seed     uint64
	Duration time.Duration // how long the clients ran
	// Txns holds every attempt. Invariant: Txns[i].ID is i+1.
	Txns     []Txn
	Outcomes []OutcomeAnswer
	Faults   []Fault
	Attacks  []Attack `json:",omitempty"`
	// Load holds the longest wait of the load beside the check, for each second and node.
	Load  []LoadWait `json:",omitempty"`
	Feeds []Feed
	// NoFeed says that the changes were left unread, so that their order cannot be judged.
	NoFeed bool `json:",omitempty"`
	// Final has each site's rows after the last fault healed. It is empty if they could not be read.
	Final []State
	// Noticed holds answers that were wrong on their face, such as a row that does not parse.
	Noticed []Violation
	// ClockFalls are wrong only if all clocks were within their bound.
	ClockFalls []ClockFall `json:",omitempty"`
}

// ClockFall is an entry of a ledger whose clock_timestamp() is not later than that of the entry before it.
type ClockFall struct {
	Node  string
	Entry int64
	// Both entries read the clock between Begin and End.
	Begin, End Time
}

// TxnID is what a transaction appends. Zero is no transaction.
type TxnID int64

func (id TxnID) String() string { return fmt.Sprintf("T%d", int64(id)) }

// Key names a list. A negative key is a seat under a unique index: a list of at most one claimant.
type Key int64

// GroupSize is the number of adjacent keys that one predicate covers.
const GroupSize = 8

// The keys from FirstOfPair and from SecondOfPair on name lists that share their rows, two by two.
const FirstOfPair, SecondOfPair Key = 1 << 40, 2 << 40

// Paired reports whether k shares its row with another list.
func (k Key) Paired() bool { return k >= FirstOfPair }

// Seat reports whether k is a seat.
func (k Key) Seat() bool { return k < 0 }

// Mirrored reports whether each append to k also replaces a row in a second table, whose primary
// key includes the list's length. Which rows such a write touches depends on the value that it reads.
func (k Key) Mirrored() bool { return k >= 0 && !k.Paired() && k%4 == 1 }

func (k Key) String() string {
	if k.Seat() {
		return fmt.Sprintf("seat %d", -int64(k))
	}
	if k.Paired() {
		return fmt.Sprintf("list %d of pair %d", int64(k/FirstOfPair), int64(k%FirstOfPair))
	}
	return fmt.Sprintf("row %d", int64(k))
}

// Form is the way in which a transaction was sent.
type Form string

// The forms. All but Interactive are one message.
const (
	Interactive Form = "interactive"
	Statement   Form = "statement"
	Function    Form = "function"
	Script      Form = "script" // several statements in one simple query
	Pipeline    Form = "pipeline"
	Probe       Form = "probe"   // an uncontended write that measures pauses
	Schema      Form = "schema"  // a schema change, or the statement that looks for its effect
	Service     Form = "service" // a failed connection or a failed request outside any transaction
)

// Level is the isolation that a transaction asked for.
type Level string

// The levels. Stale is a read-only transaction under tidewater.max_staleness.
const (
	Serializable   Level = "serializable"
	RepeatableRead Level = "repeatable read"
	Stale          Level = "stale"
)

// MaxStaleness is what a Stale transaction accepts.
const MaxStaleness = time.Second

// Result is what the client could conclude from the answer.
type Result string

// The results.
const (
	OK      Result = "ok"
	Failed  Result = "failed"  // an error other than 40003, or a rollback: nothing may have committed
	Unknown Result = "unknown" // 40003, or no answer
)

// Codes for the endings that have no SQLSTATE.
const (
	Broken   = "broken connection"
	NoAnswer = "no answer"
	HungUp   = "hung up" // the client closed the connection on purpose
)

// Txn is one attempt at a transaction, as its client saw it.
type Txn struct {
	ID    TxnID
	Node  string
	Site  string
	Form  Form
	Level Level
	Name  string `json:",omitempty"`
	Steps string `json:",omitempty"` // the kinds of statement sent, for whoever reads a report

	Begin     Time // just before its first statement was sent
	Snapshot  Time // when the first result arrived, or Never
	Submitted Time // just before the message that commits it was sent, or Never
	End       Time
	Slowest   time.Duration // the longest wait for any one answer
	// Moved is when the last FOR UPDATE after its first result was answered, or 0. That may have moved its snapshot.
	Moved Time `json:",omitempty"`
	// FirstReads counts the Reads that came with its first result.
	FirstReads int `json:",omitempty"`

	Result  Result
	Code    string `json:",omitempty"`
	Message string `json:",omitempty"`
	// Invited is set when the transaction asked for the error that it got, as by breaking a constraint.
	Invited bool `json:",omitempty"`
	// MayConflict is set when it writes or reads FOR UPDATE.
	MayConflict bool `json:",omitempty"`
	// Replays is set under tidewater.replay, and Replayed if it then committed at a further attempt.
	Replays  bool `json:",omitempty"`
	Replayed bool `json:",omitempty"`
	// Attempt counts from 1 the consecutive tries of one connection on one fixed set of rows, each
	// shorter than a second. It is 0 for a transaction that has no claim to a place in line.
	Attempt int `json:",omitempty"`

	Reads  []Read  `json:",omitempty"`
	Writes []Write `json:",omitempty"`

	Lock *Lock `json:",omitempty"`

	// StartTS and CommitTS are what tidewater.last_transaction claimed, or 0.
	StartTS  int64 `json:",omitempty"`
	CommitTS int64 `json:",omitempty"`
}

func (t *Txn) String() string {
	ending := string(t.Result)
	if t.Code != "" {
		ending = t.Code
	}
	return fmt.Sprintf("%v (%s %s [%s] at %s, %s to %s, %s)",
		t.ID, t.Level, t.Form, t.Steps, t.Node, Format(t.Begin), Format(t.End), ending)
}

// Format prints an instant to the millisecond.
func Format(t Time) string {
	if t == Never {
		return "never"
	}
	return fmt.Sprintf("%.3fs", t.Seconds())
}

// TurnRows is how many rows there are for transactions that begin with a Lock. Their keys start at 1.
const TurnRows = 3

// LockPolicy is what follows FOR UPDATE.
type LockPolicy string

// The policies.
const (
	Waits      LockPolicy = ""
	NoWait     LockPolicy = "NOWAIT"
	SkipLocked LockPolicy = "SKIP LOCKED"
)

// Lock is the first statement of a transaction that then adds one to the count in the row that it has got.
type Lock struct {
	Policy LockPolicy
	// Wanted is 0 for SKIP LOCKED, which wants the first row that is free. Got is 0 if it got none.
	Wanted, Got int
	Saw         int64
	// Answered is Never if it failed.
	Answered Time
	// WentOn is when the next statement was sent, if that succeeded, and otherwise 0.
	WentOn Time
}

// Unbounded is the Max of a read that sets no upper bound.
const Unbounded = math.MaxInt32

// Read says that a list, less the reader's own append, had from Min to Max elements. An absent row
// has none. A row that was returned has Min equal to Max; a row that a predicate left out, a
// declined write and a violated constraint give only a bound.
type Read struct {
	Key      Key
	Min, Max int32
	// Digest and Last describe the elements, if they were returned. A digest keeps the record of a
	// long run small, and the final list gives the elements back.
	Digest Digest `json:",omitempty"`
	Last   TxnID  `json:",omitempty"`
	Locked bool   `json:",omitempty"` // read FOR UPDATE
}

// Saw describes a read that returned the whole list.
func Saw(key Key, list []TxnID) Read {
	r := Read{Key: key, Min: int32(len(list)), Max: int32(len(list))}
	for _, id := range list {
		r.Digest, r.Last = r.Digest.Add(id), id
	}
	return r
}

// Digest is a hash of a list's elements in order. The empty list's is 0.
type Digest uint64

// Add returns the digest of the list with id appended.
func (d Digest) Add(id TxnID) Digest {
	x := (uint64(d) ^ uint64(id)) * 0x9e3779b97f4a7c15
	return Digest(x ^ x>>29)
}

// Write is an append that a transaction makes if it commits.
type Write struct {
	Key Key
	// Maybe is set when the append had a condition, and the client never learned whether it held.
	Maybe bool `json:",omitempty"`
}

// OutcomeAnswer is one answer of tidewater.outcome.
type OutcomeAnswer struct {
	Name       string
	Node       string
	Begin, End Time
	Committed  bool
	CommitTS   int64
}

// Fault is one episode, from the first command that injects it until every node commits again.
type Fault struct {
	Kind     string
	Commands []string
	// Invariant: Begin <= Applied <= Lifted <= Recovered. It is fully in force from Applied to Lifted.
	Begin, Applied, Lifted, Recovered Time

	Excused  []string // nodes whose clients may get errors; the others may see only a pause
	Frozen   []string // nodes that were stopped, and so could not answer in time
	Isolated []string // nodes that could hear no answer from another site
	Fenced   []string // nodes whose clocks were provably out of bounds
	// BadClocks is set when some clock was out of bounds, which leaves staleness undefined.
	BadClocks bool
	// AllClocksBad is set when every clock was, so that the time of day went with them.
	AllClocksBad bool `json:",omitempty"`
	// PauseLimit is the longest that a client of a node that is not excused may wait, or 0 for any.
	PauseLimit time.Duration
}

// Overlaps reports whether the episode overlaps the span from begin to end.
func (f *Fault) Overlaps(begin, end Time) bool { return begin <= f.Recovered && f.Begin <= end }

// Excuses reports whether the episode excuses all of some nodes.
func (f *Fault) Excuses(nodes ...string) bool {
	return !slices.ContainsFunc(nodes, func(node string) bool { return !slices.Contains(f.Excused, node) })
}

// LoadWait is one request of an open-loop load, from when it was due.
type LoadWait struct {
	// Nodes holds the one to which it was first sent, or all of its site's if none of them could take it.
	Nodes      []string
	Begin, End Time
	Failed     bool `json:",omitempty"`
}

// Wait is Never for a request that failed.
func (w LoadWait) Wait() time.Duration {
	if w.Failed {
		return Never
	}
	return w.End - w.Begin
}

// Attack is one attempt of the hostile client's to harm the others.
type Attack struct {
	Name       string
	Begin, End Time
	// Answers counts what the hostile client was told, by SQLSTATE or other ending.
	Answers map[string]int
	// MustBeRefused says that the attack passes a stated limit.
	MustBeRefused bool
	Nodes         Processes
}

// Processes is the worst that was seen of the nodes' processes in some time. It is zero where there is no /proc.
type Processes struct {
	// PeakMemory is the most bytes that one had resident.
	PeakMemory int
	// OutOfFiles says that one had as many files open as it may, and Ended that one was gone.
	OutOfFiles, Ended bool
}

// Refusals counts the answers that say that a limit was reached. 54001 is PostgreSQL's for too much depth.
func Refusals(answers map[string]int) int {
	return answers["54000"] + answers["54001"] + answers["53000"]
}

// Feed is what one site showed through tidewater.changes, followed throughout the run.
type Feed struct {
	Site    string
	Commits []Commit
	// Heads holds the requests that reached the end of the order.
	Heads []Head
}

// Commit is one commit in a feed.
type Commit struct {
	TS, StartTS int64
	Name        string `json:",omitempty"`
	Digest      uint64 // of all its rows, and of another load's commits just before, to compare sites
	// Appends and MirrorRows are kept for the first feed only.
	Appends    []Append `json:",omitempty"`
	MirrorRows int      `json:",omitempty"`
}

// Append is a list as a commit left it.
type Append struct {
	Key    Key
	Len    int32
	Writer TxnID
}

// Head says that a request sent at Begin found nothing after TS.
type Head struct {
	Begin Time
	TS    int64
}

// State is one site's rows.
type State struct {
	Site    string
	Lists   map[Key][]TxnID
	Mirrors map[Key][]TxnID
}
