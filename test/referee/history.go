package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// A tick is a reading of the referee's one monotonic clock, counted from the start of the run.
type tick = time.Duration

const never = tick(1) << 62

// Meta opens a history.
type Meta struct {
	Seed      uint64
	Plain     bool            // no Tidewater SQL, and PostgreSQL's rules for 40001
	Epoch     int64           // the wall clock at tick 0, in nanoseconds
	Duration  tick            // of the load, at least
	Recover   tick            // how long a repaired cluster may take to commit at every node
	Nodes     []string        // SITE-N
	Rate      int             `json:",omitempty"` // of the background load
	Extras    bool            `json:",omitempty"` // the clients of extras.go ran too
	Later     []string        `json:",omitempty"` // those of laterLoads and trialLoads that ran too
	Huge      int64           `json:",omitempty"` // the rows of one very large commit
	Crowd     int             `json:",omitempty"` // heavy clients at each site
	Quiet     bool            `json:",omitempty"` // the lab had its cores to itself
	Spread    bool            `json:",omitempty"` // the lab has that placement, under which epochs end with no fault
	Till      int             `json:",omitempty"` // the clients of till.go at each site
	TillThink tick            `json:",omitempty"`
	Shapes    []Shape         `json:",omitempty"`
	Chores    tick            `json:",omitempty"` // the longest time between large commits and schema changes on the till's tables
	NoCalls   bool            `json:",omitempty"` // the lab has its calls turned off, or several adjudicators
	Floor     map[string]tick `json:",omitempty"` // round trip to the nearest other site, in a lab
}

func siteOf(node string) string { return node[:max(strings.LastIndexByte(node, '-'), 0)] }

func (m *Meta) sites() (sites []string) {
	for _, n := range m.Nodes {
		if !slices.Contains(sites, siteOf(n)) {
			sites = append(sites, siteOf(n))
		}
	}
	return sites
}

func (m *Meta) nodesOf(target string) []string {
	return filter(m.Nodes, func(n string) bool { return n == target || siteOf(n) == target })
}

// A Call is one exchange with a node, of one request or several.
type Call struct {
	Node         string
	Start, End   tick
	WaitAt, Wait tick   // when its slowest request was sent, and how long that took
	Code, Msg    string `json:",omitempty"` // SQLSTATE, or broken
}

// What a client knows of its transaction.
const (
	acked   = "ok"
	failed  = "fail"
	unknown = "unknown"

	broken = "broken" // in place of a SQLSTATE: the connection broke or timed out
)

// An Op is one attempt at a transaction.
type Op struct {
	Call
	ID       int64
	Load     string // list, si, pair, storm, turn, canary, stale, card, share or keyshare; or one of deedLoads, laterDeeds or trialLoads
	Form     string // interactive, or in one message: statement, function, simple, pipeline, block
	Status   string
	Steps    []Step
	First    tick   `json:",omitempty"` // interactive: when the first statement was answered
	Submit   tick   `json:",omitempty"` // when the request that commits was sent
	Attempt  int    `json:",omitempty"` // storm: its place in a run of retries, from 1
	Since    tick   `json:",omitempty"` // storm: when that run began
	Name     string `json:",omitempty"`
	Ending   string `json:",omitempty"` // rollback, or poison: a last statement that violates a CHECK
	Disputed bool   `json:",omitempty"` // its name was used before, or is asked about while it runs
	Chaser   bool   `json:",omitempty"` // sent as soon as another site acknowledged a write to its row
	StartTS  int64  `json:",omitempty"` // from tidewater.last_transaction
	CommitTS int64  `json:",omitempty"`
	Stamped  bool   `json:",omitempty"` // tidewater.last_transaction answered

	Replay   bool    `json:",omitempty"` // tidewater.replay was on
	Moves    []Move  `json:",omitempty"` // interactive: its FOR UPDATEs
	Snapshot bool    `json:",omitempty"` // a deed under REPEATABLE READ
	Unnamed  bool    `json:",omitempty"` // a deed that writes, and is not to be named
	Saw      []int64 `json:",omitempty"` // a deed: the numbers that it was shown
	Ballast  bool    `json:",omitempty"` // it also wrote over 1 MiB to another table
	Span     *Span   `json:",omitempty"` // a deed of bulk or partition: its rows
	Trial    *Trial  `json:",omitempty"` // a deed of trialLoads
	Idle     string  `json:",omitempty"` // SQL that is sent between its name and its work
}

// A Move is a FOR UPDATE, which may move the snapshot up to At, when Steps[Step] was answered.
type Move struct {
	Step int
	At   tick
	Mode string `json:",omitempty"` // UPDATE, or a weaker lock
}

// snapshotBy is a time at which an interactive op had the snapshot by which its write of k is checked.
func (o *Op) snapshotBy(k int64) tick {
	by, touched := o.First, slices.IndexFunc(o.Steps, func(s Step) bool { return s.K == k })
	for _, m := range o.Moves {
		if m.Step <= touched {
			by = max(by, m.At)
		}
	}
	return by
}

// A Step touches the row K; no two tables share a key. On lists, F is read or lock (which saw V) or
// append (of the element V). For cards, see applyCard: N is the amount and V the answer.
type Step struct {
	F string
	K int64
	V string `json:",omitempty"`
	N int64  `json:",omitempty"`
}

func (o *Op) String() string {
	var b strings.Builder
	if o.Ballast {
		b.WriteString(" ballast")
	}
	for _, s := range o.Steps {
		fmt.Fprintf(&b, " %s(%d", s.F, s.K)
		if s.N != 0 {
			fmt.Fprintf(&b, ", %d", s.N)
		}
		fmt.Fprintf(&b, ")=%s", tail(s.V))
	}
	return fmt.Sprintf("#%d{%s/%s at %s %.3f..%.3fs %s:%s}", o.ID, o.Load, o.Form, o.Node,
		o.Start.Seconds(), o.End.Seconds(), strings.TrimSpace(o.Status+" "+o.Code), &b)
}

func tail(v string) string {
	if len(v) > 30 {
		v = "…" + v[len(v)-30:]
	}
	return "[" + v + "]"
}

// mayWrite says whether the op asked to write; wrote, whether the client was told that it did.
func (o *Op) mayWrite() bool {
	return slices.ContainsFunc(o.Steps, func(s Step) bool { return s.F != "read" && s.F != "lock" && s.F != "balance" })
}

func (o *Op) wrote() bool {
	return o.Status == acked && o.mayWrite() && (o.Load != "card" || o.Steps[0].V != declined)
}

// answered says whether the client got a verdict on the data, be it a violated constraint.
func (o *Op) answered() bool {
	return o.Status == acked || o.Load == "card" && o.Steps[0].V == declined
}

// A Page is one call of tidewater.changes.
type Page struct {
	Call
	After int64
	Max   int
	Rows  []Change `json:",omitempty"`
}

// A Change is a row of tidewater.changes. K is 0 if the table is not one of this run's.
type Change struct {
	CommitTS, StartTS int64
	Name, Op          string
	K                 int64
	V                 string
}

func (c Change) ours() bool { return c.K != 0 }

// An Outcome is one call of tidewater.outcome.
type Outcome struct {
	Call
	Name      string
	Committed bool
	CommitTS  int64
}

// A Final is every row as one node shows it after the load has stopped.
type Final struct {
	Call
	Rows map[int64]string
}

// A Fault is one episode of the nemesis. It begins at Start, is wholly in effect from Held to
// Release, is repaired at End, and at Settled every node has committed again or time has run out.
type Fault struct {
	Kind                               string
	Log                                []string
	Start, Held, Release, End, Settled tick

	Isolated []string `json:",omitempty"` // nodes that may answer nothing while it is held
	Halved   []string `json:",omitempty"` // nodes cut off one way, which may acknowledge no write
	Fenced   []string `json:",omitempty"` // nodes that must refuse commits for their clock
	Suspect  []string `json:",omitempty"` // nodes that may do so
	Stalled  []string `json:",omitempty"` // nodes excused from answering in time
	Spared   []string `json:",omitempty"` // sites that still form a healthy majority
	Benign   bool     `json:",omitempty"` // only moves clocks within the bound
	Admitted bool     `json:",omitempty"` // the contract allows that the spared sites wait for the third
	Awaited  string   `json:",omitempty"` // if Admitted: that site
	Said     string   `json:",omitempty"` // if Admitted: the problems that status gave, just before Release
	Limit    tick     `json:",omitempty"` // the longest pause that docs/promises.md allows at the spared sites
	Lead     string   `json:",omitempty"` // in the set back: who adjudicated before
	Back     string   `json:",omitempty"` // and who did after
	Tenure   *Tenure  `json:",omitempty"` // in the set roles
	Err      string   `json:",omitempty"`
}

// A Background is how the load that ran beside the referee's ended.
type Background struct{ Err string }

// A Verified is what `tidewater verify` said at the end.
type Verified struct{ Said string }

// An event is one line of history.jsonl. It has one field set.
type event struct {
	Meta    *Meta            `json:",omitempty"`
	Op      *Op              `json:",omitempty"`
	Page    *Page            `json:",omitempty"`
	Outcome *Outcome         `json:",omitempty"`
	Final   *Final           `json:",omitempty"`
	Fault   *Fault           `json:",omitempty"`
	Deed    *Op              `json:",omitempty"`
	Hearing *Hearing         `json:",omitempty"`
	Stock   *Stock           `json:",omitempty"`
	Stream  *Stream          `json:",omitempty"`
	Tally   *Tally           `json:",omitempty"`
	Glance  *Glance          `json:",omitempty"`
	Press   *Press           `json:",omitempty"`
	Sale    *Sale            `json:",omitempty"`
	Inquiry *Inquiry         `json:",omitempty"`
	Tape    *Tape            `json:",omitempty"`
	Count   *Count           `json:",omitempty"`
	Metrics map[string]int64 `json:",omitempty"`

	Background *Background `json:",omitempty"`
	Verified   *Verified   `json:",omitempty"`
}

// A History is all that the checks know.
type History struct {
	*Meta
	Ops      []*Op
	Pages    []*Page
	Outcomes []*Outcome
	Finals   []*Final
	Faults   []*Fault
	Deeds    []*Op
	Hearings []*Hearing
	Stocks   []*Stock
	Streams  []*Stream
	Tallies  []*Tally
	Glances  []*Glance
	Presses  []*Press

	Sales     []*Sale
	Inquiries []*Inquiry
	Tapes     []*Tape
	Counts    []*Count
	Metrics   map[string]int64 // what the nodes' counters of calls gained in all

	Background *Background
	Verified   *Verified
}

func readHistory(path string) (*History, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	h := &History{}
	for dec := json.NewDecoder(f); ; {
		var e event
		switch err := dec.Decode(&e); {
		case err == io.EOF && h.Meta == nil:
			return nil, fmt.Errorf("%s is not a history", path)
		case err == io.EOF:
			return h, nil
		case err != nil:
			return nil, fmt.Errorf("%s: %w", path, err)
		case e.Meta != nil:
			h.Meta = e.Meta
		case e.Op != nil:
			h.Ops = append(h.Ops, e.Op)
		case e.Page != nil:
			h.Pages = append(h.Pages, e.Page)
		case e.Outcome != nil:
			h.Outcomes = append(h.Outcomes, e.Outcome)
		case e.Final != nil:
			h.Finals = append(h.Finals, e.Final)
		case e.Fault != nil:
			h.Faults = append(h.Faults, e.Fault)
		case e.Deed != nil:
			h.Deeds = append(h.Deeds, e.Deed)
		case e.Hearing != nil:
			h.Hearings = append(h.Hearings, e.Hearing)
		case e.Stock != nil:
			h.Stocks = append(h.Stocks, e.Stock)
		case e.Stream != nil:
			h.Streams = append(h.Streams, e.Stream)
		case e.Tally != nil:
			h.Tallies = append(h.Tallies, e.Tally)
		case e.Glance != nil:
			h.Glances = append(h.Glances, e.Glance)
		case e.Press != nil:
			h.Presses = append(h.Presses, e.Press)
		case e.Sale != nil:
			h.Sales = append(h.Sales, e.Sale)
		case e.Inquiry != nil:
			h.Inquiries = append(h.Inquiries, e.Inquiry)
		case e.Tape != nil:
			h.Tapes = append(h.Tapes, e.Tape)
		case e.Count != nil:
			h.Counts = append(h.Counts, e.Count)
		case e.Metrics != nil:
			h.Metrics = e.Metrics
		case e.Verified != nil:
			h.Verified = e.Verified
		case e.Background != nil:
			h.Background = e.Background
		}
	}
}

// A recorder owns the clock and the history file.
type recorder struct {
	zero time.Time
	mu   sync.Mutex
	file *os.File
	buf  *bufio.Writer
}

func newRecorder(path string) (*recorder, error) {
	f, err := os.Create(path)
	return &recorder{zero: time.Now(), file: f, buf: bufio.NewWriter(f)}, err
}

func (r *recorder) now() tick { return time.Since(r.zero) }

func (r *recorder) record(e event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	json.NewEncoder(r.buf).Encode(e) // a write error sticks, and close reports it
}

func (r *recorder) close() error { return errors.Join(r.buf.Flush(), r.file.Close()) }

func filter[T any](all []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), func(x T) bool { return !keep(x) })
}
