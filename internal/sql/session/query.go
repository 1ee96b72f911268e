package session

import (
	"iter"
	"slices"

	"tidewater/internal/base/governor"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/advisory"
	"tidewater/internal/sql/engine"
	"tidewater/internal/txn"
)

// A SELECT that is fetched in parts makes only the rows that are asked for, as in PostgreSQL, since its functions may
// write. Each fetch is an op, which runs in its turn like any statement, in whatever attempt runs the program. Between
// two of them the query is a coroutine, and three rules keep it and its transaction from disturbing each other:
//
//   - It stops only just after a row of its result. No function is under way there, so it holds no savepoint.
//   - It keeps its command number, and holds the snapshot, and so reads its tables as they were when it began.
//   - It is ended before its attempt is, so that all its scans are among the attempt's reads.
//
// Running it to its end and keeping the rows would be simpler. But that bounds the size of a result, and calls
// functions for rows that nobody asks for.

// suspendedCharge is for the stack, the page and the buffer of a query.
const suspendedCharge = 1 << 20

// parts ties together the ops of one portal's query.
type parts struct {
	// ops counts them, with any that an error has skipped.
	ops int
	// closed says that there will be no more.
	closed bool
	// exhausted says that some attempt has come to the query's last row.
	exhausted bool
}

// query is a SELECT between two of its ops.
type query struct {
	runner *runner
	// op is the one that opened it, with what differs in the present fetch.
	op op
	// resume and stop are nil until the first fetch.
	resume func() (struct{}, bool)
	stop   func()
	err    error
	// releaseSnapshot is nil unless it holds the snapshot of an open transaction.
	releaseSnapshot func()
	// stack is what its deepest call has needed, which its coroutine keeps.
	stack int
}

// queries are those of one attempt.
type queries struct {
	session *Session
	open    map[*parts]*query
	memory  governor.Account
}

func (qs *queries) account() error {
	stacks := 0
	for _, q := range qs.open {
		stacks += q.stack
	}
	return qs.memory.Set(qs.session.User(), stacks+len(qs.open)*suspendedCharge)
}

// end, like endAll, may be called on nil.
func (qs *queries) end(id *parts) {
	if qs == nil || qs.open[id] == nil {
		return
	}
	q := qs.open[id]
	delete(qs.open, id)
	if q.stop != nil {
		q.stop()
	}
	if q.releaseSnapshot != nil {
		q.releaseSnapshot()
	}
	q.runner.release(&qs.session.engine.runners)
	_ = qs.account() // It has shrunk.
}

func (qs *queries) endAll() {
	if qs != nil {
		for id := range qs.open {
			qs.end(id)
		}
		qs.memory.Close()
	}
}

// endClosed comes before a program. It ends the queries that this has closed without fetching from them, so that they hold
// no snapshot against its locks.
func (qs *queries) endClosed(p *program) {
	if qs == nil {
		return
	}
	for id := range qs.open {
		if id.closed && !slices.ContainsFunc(p.ops, func(o op) bool { return o.parts == id }) {
			qs.end(id)
		}
	}
}

// endQueries ends those of a program's attempt, unless that is the open transaction.
func (r *runner) endQueries() {
	if !r.interactive {
		r.queries.endAll()
	}
}

// goesOn reports whether an op's query may be wanted after it.
func (r *runner) goesOn(o *op) bool {
	return o.parts != nil && (o.part < o.parts.ops || r.interactive && !o.parts.closed)
}

// inParts reports whether an op needs a query. One that is only ever asked for its first rows simply stops there.
func (r *runner) inParts(o *op) bool {
	return o.kind == opFreeze || o.kind == opFetch || r.goesOn(o)
}

// runInParts runs an op that needs a query.
func (r *runner) runInParts(o *op) error {
	defer r.holdSnapshotFor(o.parts)
	if o.kind != opFetch {
		if err := r.freeze(o); err != nil {
			return err
		}
	}
	if o.kind == opFreeze {
		return r.endFreeze(o)
	}
	if err := r.assume(); err != nil {
		return err
	}
	if r.rows = 0; r.queries == nil || r.queries.open[o.parts] == nil {
		if !o.parts.exhausted {
			return pgerr.New(pgerr.Internal, "the portal's query was ended before its last row")
		}
		r.endResult(engine.Tag{Command: "SELECT", Counted: true})
		return nil
	}
	suspended, err := r.fetch(r.queries.open[o.parts], o)
	if !suspended && err == nil {
		o.parts.exhausted = true
	}
	if !suspended || !r.goesOn(o) {
		r.queries.end(o.parts)
	}
	return err
}

// holdSnapshotFor follows an op of a query. Within the op that opens it, its own locks may still move the snapshot, like any statement's.
func (r *runner) holdSnapshotFor(id *parts) {
	open := r.openTx()
	if open == nil || r.queries == nil {
		return
	}
	if q := r.queries.open[id]; q != nil && q.releaseSnapshot == nil {
		q.releaseSnapshot = open.HoldSnapshot()
	}
}

// endFreeze gives a DECLARE its answer. A portal that is only bound keeps any error until it is run.
func (r *runner) endFreeze(o *op) (err error) {
	if o.command != "" {
		if err = r.authorize(); err == nil {
			r.out = appendTag(r.out, engine.Tag{Command: o.command})
		}
	}
	if err != nil || !r.goesOn(o) {
		r.queries.end(o.parts)
	}
	return err
}

// authorize finds what would keep the running op's statement from starting.
func (r *runner) authorize() error {
	if err := r.assume(); err != nil {
		return err
	}
	plan, err := r.plan()
	if err == nil {
		err = r.bind(plan)
	}
	if err == nil {
		err = r.x.Authorize(plan)
	}
	return err
}

// freeze makes a query, which has the tables and their definitions as they are now.
func (r *runner) freeze(o *op) error {
	s := r.session
	if r.queries == nil {
		r.queries = &queries{session: s, open: map[*parts]*query{}, memory: s.engine.kept.Account()}
		if r.interactive {
			s.queries = r.queries
		}
	}
	if len(r.queries.open) > maxPortals { // The unnamed portal is not counted.
		return errTooManyPortals
	}
	q := &query{runner: s.takeRunner(), op: *o}
	q.op.kind, q.op.expect, q.op.index, q.op.parts = opExecute, r.expected(o), 0, nil
	q.op.args = slices.Clone(o.args)
	r.queries.open[o.parts] = q

	own := q.runner
	if q.err = own.begin(r.tx, &program{ops: []op{q.op}}, nil); q.err == nil {
		own.x.Newer, own.x.Opened = r.x.Newer, r.x.Opened
		q.err = own.assume()
	}
	if q.err == nil {
		own.x.NoteOrigin(asBound{own})
		// So the snapshot cannot move past a change of what it uses.
		_, q.err = own.plan()
	}
	if q.err != nil && own.fromTx(q.err) {
		r.x.Abort(own.x.TxErr())
		return q.err
	}
	if err := r.queries.account(); err != nil {
		r.queries.end(o.parts)
		return err
	}
	return nil
}

// fetch runs a query until it has made the op's rows, and reports whether it may have more.
func (r *runner) fetch(q *query, o *op) (suspended bool, err error) {
	own := q.runner
	if q.err != nil {
		return false, q.err
	}
	plan, err := own.x.Plan(q.op.statement.query)
	if err == nil {
		err = q.follow(plan, r.x.Schema())
	}
	if err != nil {
		r.x.Abort(own.x.TxErr())
		return false, err
	}
	formats, _ := o.args.split()
	if q.resume == nil {
		q.op.args = q.op.args.withFormats(formats)
	}
	q.op.readOnly, own.present = o.readOnly, o.identity
	own.x.GoOnAs(r.x)
	q.op.limit, q.op.command, q.op.shown, q.op.settings = o.limit, o.command, o.shown, o.settings

	// To all that the program's ops share, the query's runner is the same as this one.
	own.program, own.out, own.spill, own.startsOver = r.program, r.out, r.spill, r.startsOver
	own.random, own.seeded, own.freshSince = r.random, r.seeded, r.freshSince
	own.formats, own.rows = formats, 0
	own.overrides, q.op.precedesSettings = r.overrides, o.precedesSettings
	if !r.program.replays {
		r.session.startOp(o)
	}
	if open := r.openTx(); open == nil || !plan.Locks {
		suspended = q.run()
	} else if q.err = r.lockAhead(open, q); q.err == nil {
		open.SetLockTimeout(o.settings.lockTimeout)
		open.LockingOneByOne(func() { suspended = q.run() })
	}
	if suspended {
		q.err = own.keepOverrides(q.err)
	}
	r.overrides, own.overrides = own.overrides, nil
	r.out, r.random, r.seeded, r.needsGateway = own.out, own.random, own.seeded, r.needsGateway || own.needsGateway
	own.out, own.spill = nil, nil
	if stack := own.x.StackNeeded(); suspended && stack > q.stack && q.err == nil {
		q.stack = stack
		q.err = r.queries.account()
	}

	if q.err != nil {
		r.x.Abort(own.x.TxErr())
		return false, q.err
	}
	if suspended {
		r.rows = own.rows
		r.endResult(engine.Tag{})
	}
	if !plan.ReadOnly {
		err = r.x.Begin(r.tx, r) // Its functions may have changed the schema.
	}
	return suspended, err
}

// follow tells the query of what has become of the schema since its last fetch.
func (q *query) follow(plan *engine.Plan, present *engine.Schema) error {
	own := q.runner
	if own.session.temporary.schema != "" && q.op.identity.scope.Temp == "" {
		own.op, own.program = &q.op, new(program)
		own.renewIdentities()
	}
	return own.x.Follow(plan, present)
}

// run reports whether the query was suspended, rather than ended.
func (q *query) run() (suspended bool) {
	if q.resume == nil {
		q.resume, q.stop = iter.Pull(func(yield func(struct{}) bool) {
			q.runner.suspend = func() bool { return yield(struct{}{}) }
			q.err = q.runner.run(&q.op)
		})
	}
	_, suspended = q.resume()
	return suspended
}

// lockAhead gets the locks that a query will want, unless it has begun. To ask for many rows at once, or to move the
// snapshot, a statement must be able to start over, and one that has shown rows cannot. So the query is first run to its
// end unseen, and all but its locks is taken back.
func (r *runner) lockAhead(open txn.Open, q *query) error {
	if q.resume != nil {
		return nil
	}
	s, own, whole := r.session, q.runner, q.op
	whole.limit, whole.command = 0, moveCommand
	own.op, own.dryRun = &whole, &dryRun{open, q.op.limit}
	defer func() { own.dryRun = nil }()
	own.seed()
	before, start, random := own.tx.Savepoint(), len(own.out), own.random
	lockSteps := len(s.locks.steps)
	var err error
	s.rehearse(func() { err = s.runLocking(open, own, func() error { return own.run(&whole) }) })
	open.KeepingLocks(func() { own.tx.RollbackTo(before) })
	own.out, own.random = own.out[:start], random
	s.locks.rewind(lockSteps)
	// Any other error will come again, if the client asks for its row.
	if err != nil && (own.fromTx(err) || isLockRefusal(err)) {
		return err
	}
	return own.x.Begin(own.tx, own)
}

// dryRun is a run of lockAhead, which must leave out what no rollback undoes.
type dryRun struct {
	open txn.Open
	// asked is how many rows the client has asked for, or 0 for all.
	asked int
}

// unasked reports whether the runner is making a row that may never be fetched.
func (r *runner) unasked() bool {
	return r.dryRun != nil && r.dryRun.asked > 0 && r.rows >= r.dryRun.asked
}

func isLockRefusal(err error) bool {
	code := pgerr.From(err).Code
	return code == pgerr.LockNotAvailable || code == advisory.Deadlock
}
