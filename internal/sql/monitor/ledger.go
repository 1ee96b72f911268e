package monitor

import (
	"slices"
	"time"
	"unique"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/parse"
)

// Call is one execution of a statement.
type Call struct {
	Form *Form
	// Text is what the Form is of. Written is what the client sent, if that was anything else.
	Text, Written string
	// Lifted says that Text has parameters in place of the constants that were written.
	Lifted bool
	// Waits says that the statement may have to wait for the cluster, as BEGIN or SET never does.
	Waits bool
	// Resumed says that it fetches more rows of an earlier call.
	Resumed bool
	// HasSecret says that none of its strings may be shown, whatever its words.
	HasSecret bool
}

func (c *Call) shown() string {
	if c.HasSecret && c.Written != "" {
		return shorten(parse.WithoutStrings(c.Written), maxText)
	}
	if c.HasSecret && c.Form.hidden.Load() == nil {
		c.Form.hidden.Store(new(shorten(parse.WithoutStrings(c.Text), maxText)))
	}
	if c.Written != "" {
		return shorten(parse.WithoutPasswords(c.Written), maxText)
	}
	return c.Form.shown()
}

type call struct {
	entry                  *entry
	rows                   int64
	executing              time.Duration
	reruns                 int32
	waits, resumed, failed bool
}

// CallNumber counts a connection's calls, from 1.
type CallNumber uint32

// ledger has a connection's calls until their times are known.
//
// The statements of a one-message transaction are run together, perhaps several times, and wait for one
// commit. So a call's time is its own executions at this node, and an equal share of all else that passed
// until the client had its answer. The times of a request's calls thus add up to what the client waited.
type ledger struct {
	// calls are in the client's order, which is also that of the answers. Invariant: answered <= len(calls).
	calls    []call
	answered int
	// settled is how many calls came before those, and since is when the first of those began.
	settled CallNumber
	since   time.Duration
	// pending says that one of those that are not answered Waits.
	pending bool
	// announced says that the request began with Announce.
	announced bool
	// transaction has the first statements of the open transaction, which share the blame for a conflict.
	transaction []*entry
	owner       unique.Handle[owner]
	// room is where calls lie while there is only one.
	room [1]call
}

const (
	// maxAnswered bounds the ledger of a pipeline that goes on without a Sync.
	maxAnswered = 64
	maxBlamed   = 32
	// keptCalls is how much room an idle connection keeps.
	keptCalls = 8
)

// Begin notes a call. Each is ended by Answer, or by a Fail that ends all.
func (c *Connection) Begin(started Call) {
	at := Now()
	if c.answered == len(c.calls) && c.answered >= maxAnswered {
		c.settle(at)
	}
	if len(c.calls) == 0 && !c.announced {
		c.since = at
		c.Await(NoWait)
	}
	form := started.Form
	form.learn(started.Text, started.Lifted)
	// What the connection works on is the first statement that waits, and not the COMMIT behind it.
	if !c.pending && !c.announced {
		c.show(started.shown(), form.id, at)
	}
	c.pending = c.pending || started.Waits
	c.Add(form, started.Waits)
	c.calls[len(c.calls)-1].resumed = started.Resumed
}

// Announce begins a request that is sent off whole, and shows a Form that has been run before. Its calls
// follow when its answer has come, by Add or by Begin.
func (c *Connection) Announce(form *Form, at time.Duration) {
	c.since, c.announced = at, true
	c.wait.Store(uint32(CommitWait))
	c.show(form.shown(), form.id, c.since)
}

// Add is Begin for a Form that has been run before, and need not be shown.
func (c *Connection) Add(form *Form, waits bool) {
	e := form.latest.Load()
	if e == nil || e.owner != c.owner || e.removed.Load() {
		e = c.monitor.statements.entryOf(form, c.owner)
	}
	c.calls = append(c.calls, call{entry: e, waits: waits})
}

// Finish ends a request whose calls came by Add, and have all succeeded.
func (c *Connection) Finish(reruns int, at time.Duration) {
	c.answered = 0
	c.Rerun(reruns)
	c.answered = len(c.calls)
	c.ready(Idle, at)
}

// Latest returns the number of the last call that has begun.
func (c *Connection) Latest() CallNumber { return c.settled + CallNumber(len(c.calls)) }

// Execution is a stretch of time in which a call is being executed.
type Execution struct {
	call   CallNumber
	began  time.Duration
	before Wait
}

// Execute begins an Execution, which Executed ends.
func (c *Connection) Execute(number CallNumber) Execution {
	return Execution{number, Now(), c.Await(NoWait)}
}

// Executed ignores a call that has been settled, as those of a replay are.
func (c *Connection) Executed(x Execution) {
	c.Await(x.before)
	if i := x.call - c.settled - 1; i < CallNumber(len(c.calls)) {
		c.calls[i].executing += Now() - x.began
	}
}

// Rerun counts further attempts at the calls that have yet to be answered.
func (c *Connection) Rerun(times int) {
	for i := c.answered; i < len(c.calls); i++ {
		if c.calls[i].waits {
			c.calls[i].reruns += int32(times)
		}
	}
}

// Answer ends the oldest call that is not answered.
func (c *Connection) Answer(rows int64) {
	if c.answered == len(c.calls) {
		return
	}
	c.calls[c.answered].rows = rows
	c.answered++
	c.pending = c.pending && c.answered < len(c.calls)
}

// Fail ends that call with an error, and forgets the later ones, which never run. If all have been
// answered the error is that of their commit, and goes to the last.
func (c *Connection) Fail(code pgerr.Code) {
	c.answered, c.pending = min(c.answered+1, len(c.calls)), false
	c.calls = slices.Delete(c.calls, c.answered, len(c.calls))
	if c.answered > 0 {
		c.calls[c.answered-1].failed = true
	}
	if code == pgerr.SerializationFailure {
		c.noteTransaction()
		for _, e := range c.transaction {
			e.countConflict()
		}
		c.transaction = nil
	}
}

func (c *Connection) noteTransaction() {
	for i := range c.calls {
		if e := c.calls[i].entry; c.calls[i].waits && len(c.transaction) < maxBlamed && !slices.Contains(c.transaction, e) {
			c.transaction = append(c.transaction, e)
		}
	}
}

// Pause says that the client has its answers, and may take its time before it goes on with its request.
func (c *Connection) Pause() {
	if c.answered == len(c.calls) {
		c.noteTransaction()
		c.settle(Now())
		c.Await(ClientWait)
	}
}

// Ready ends a request.
func (c *Connection) Ready(state State) { c.ready(state, Now()) }

func (c *Connection) ready(state State, at time.Duration) {
	if state == IdleInTransaction {
		c.noteTransaction()
	} else {
		c.transaction = nil
	}
	c.settle(at)
	c.rest(state, at)
}

func (c *Connection) settle(at time.Duration) {
	answered, waited, waiters := c.calls[:c.answered], at-c.since, 0
	for i := range answered {
		waited -= answered[i].executing
		if answered[i].waits {
			waiters++
		}
	}
	for i := range answered {
		call, share := &answered[i], time.Duration(0)
		if call.waits {
			share = max(waited, 0) / time.Duration(waiters)
		}
		call.entry.count(call, share)
	}
	c.settled, c.answered, c.pending, c.announced = c.Latest(), 0, false, false
	if clear(c.calls); cap(c.calls) > keptCalls {
		c.calls = c.room[:]
	}
	c.calls = c.calls[:0]
}
