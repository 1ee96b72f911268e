package session

import (
	"errors"
	"math/rand/v2"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/sched"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/advisory"
	"tidewater/internal/sql/copyio"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/sequence"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

const (
	// maxAnswer bounds the results that are held back until their transaction is decided.
	maxAnswer = 64 << 20
	// maxRow bounds one row of a result. One above largeRow is measured before it is made.
	largeRow, maxRow = 128 << 10, types.MaxText
	// spillAt is how much of a streamed result is made at a time.
	spillAt = 32 << 10

	// These are the work of an op, of each byte of its parameters, and of each value and byte of a result.
	opWork, argumentWork, valueWork, resultWork = 256, 4, 32, 2
)

// runner runs a program's ops in a Tx, and records what they answer. It is their engine.Env and their
// engine.Sink. The same code runs in a session and beside an adjudicator.
type runner struct {
	x   *engine.Executor
	env sched.Env
	// session is nil beside an adjudicator.
	session *Session
	tx      txn.Tx
	program *program
	marks   []txn.Savepoint
	// overrides are the settings that the functions of the ops so far have left.
	overrides []override
	// assumed is the identity whose role and scope x has.
	assumed *identity
	// interactive says that tx is the session's open transaction, which outlasts the program.
	interactive bool
	// queries is nil until the attempt has had a query that runs in parts.
	queries *queries
	// suspend is set on the runner of a query. It reports whether more rows are wanted.
	suspend func() bool
	// present is set on it too, and is the identity of the latest fetch. That of op is the one that the query began with.
	present *identity
	// repeats says that a routine has run the whole program since the schema's keys last changed, so that its role and plans still hold.
	repeats bool
	// dryRun is set while that runs only to learn its locks.
	dryRun *dryRun

	// out holds whole records only.
	out []byte
	// spill, if set, takes the records so far. Its error ends the statement.
	spill func([]byte) error
	// own is the buffer that the runner brings along for streaming.
	own []byte

	// key is for the keys of barriers.
	key []byte
	// passed has the tables whose barriers a one-message attempt at its gateway has found open.
	passed []advisory.Name

	// The op that is running.
	op      *op
	columns []engine.Column
	formats Formats
	copy    *copyio.Format
	params  []types.Value
	slab    types.Slab
	rows    int
	guesses guesses
	// ownersChecked is used beside an adjudicator.
	ownersChecked ownersCheck
	// comparison is used by replays.
	comparison comparison

	random rand.ChaCha8
	seeded bool
	// needsGateway is set when an attempt beside an adjudicator asks for what only the session knows.
	needsGateway bool
	// startsOver says that whoever runs the statement will heed a txn.RetryAfter.
	startsOver bool
	// lacks is set if that was a value of a sequence.
	lacks sequence.Source
	// rollsBack says that the last op has paused at a ROLLBACK.
	rollsBack bool
	// freshSince, if not 0, is a fresh snapshot that was taken while the program ran.
	freshSince clock.Timestamp
}

func newRunner(e *engine.Engine, env sched.Env) *runner {
	r := &runner{x: e.NewExecutor(), env: env}
	r.x.MayCompile = func() error {
		if r.session == nil {
			return r.sendBack()
		}
		return nil
	}
	return r
}

func (r *runner) begin(tx txn.Tx, p *program, out []byte) error {
	r.tx, r.program, r.out, r.op, r.overrides, r.passed = tx, p, out, &idleOp, nil, r.passed[:0]
	if len(p.ops) > 0 {
		r.op = &p.ops[0]
	}
	if r.marks, r.seeded, r.needsGateway = r.marks[:0], false, false; r.repeats {
		r.x.Repeat(tx)
		return nil
	}
	if r.assumed = r.identity(); r.assumed.role != "" { // A role that is refused must fail its statement, and not the whole transaction.
		r.assumed = nobody
	}
	r.x.Newer, r.freshSince = nil, 0
	if r.interactive = r.session != nil && tx == txn.Tx(r.session.open); r.interactive {
		if r.x.Newer = r.session.newer; r.x.Newer != nil {
			r.x.Opened = r.session.openedIn.Catalog
		}
		r.queries = r.session.queries
	}
	r.x.SmallBuildsOnly = p.mayBuildOnline
	return r.x.Begin(r.tx, r)
}

// identity returns that of the running op. A savepoint, or a query that is answered locally, touches nothing
// and needs no role.
func (r *runner) identity() *identity {
	if r.op.statement == nil || r.op.statement.local != nil {
		return nobody
	}
	return r.op.identity
}

// assume takes the privileges and the search path of the running op.
func (r *runner) assume() (err error) {
	if id := r.identity(); id != r.assumed {
		r.assumed = id
		if err = r.x.Begin(r.tx, r); err != nil {
			r.assumed = nil
		} else if r.session != nil && id.role != "" {
			r.session.acted = r.x.Actor()
		}
	}
	return err
}

// nobody is neither a role nor trusted, and so has no privileges.
var nobody = &identity{traits: traits{scope: engine.DefaultScope}}

// idleOp gives an empty program an environment.
var idleOp = op{identity: nobody}

// attempt is a txn.Attempt, which appends its answer to buf.
func (r *runner) attempt(tx txn.Tx, p *program, buf []byte) (answer []byte, commit bool, err error) {
	r.rollsBack, err = false, r.begin(tx, p, buf)
	drawn := r.draws()
	drawn.beginAttempt(finalAtCommit, tx.MayCount())
	defer drawn.endCounting()
	if err == nil {
		err = r.prefetch()
	}
	for i := 0; i < len(p.ops) && err == nil; i++ {
		err = r.run(&p.ops[i])
	}
	r.endQueries()
	ran, commits := err == nil, p.commit && !r.rollsBack
	if ran && commits && exec.LeavesWorkForCommit(tx) {
		err = r.settleAndFinish()
	}
	if failure := r.endSets(err); failure != nil {
		r.out = nil
		return nil, false, failure
	}
	// A setval commits even if its transaction fails, but not once the connection has lost its locks.
	if drawn.setsCounters() && (err == nil || !r.fromTx(err)) {
		if shut := r.passFence(); shut != nil {
			r.out = nil
			return nil, false, shut
		}
	}
	if err == nil && commits {
		err = r.passFence()
	}
	if err == nil && commits && r.op.identity.tidies {
		err = r.tidy()
	}
	answer, r.out = r.out, nil
	switch {
	case err != nil && r.fromTx(err):
		return nil, false, r.x.TxErr()
	case errors.Is(err, engine.ErrLarge):
		return nil, false, err
	case r.needsGateway:
		return r.giveBack(buf), false, nil
	case err == nil:
		if commit = commits; commit {
			answer = appendChanges(answer, tx)
		}
	case ran:
		answer = appendReport(answer, recordRefusal, "", pgerr.From(err))
	case r.op.guarded:
		return appendRecord(buf, recordRecoverable, ""), false, nil
	default:
		answer = r.appendError(answer, err)
	}
	if r.session == nil && (p.hasDrawn || len(drawn.latest) > 0) {
		answer = drawn.appendLatest(answer)
	}
	return answer, commit, drawn.writeCounters(tx)
}

// settle runs what the transaction has deferred, with the settings of its commit, which may not be its last statement's.
func (r *runner) settle() error {
	if s := r.session; s != nil && (r.op.settings != s.settings || r.op.readOnly != s.readOnly) {
		last := *r.op
		last.identity, last.settings, last.readOnly = s.identityFor(nil), s.settings, s.readOnly
		r.op = &last
	} else if s == nil && r.program.endsOtherwise && exec.PendingOf(r.tx).Checks != nil {
		return r.sendBack()
	} else if s == nil && r.x.SettlesByQuery() {
		return r.sendBack() // A program does not say how its statements were sent.
	}
	if len(r.overrides) > 0 {
		r.op = new(*r.op)
		if err := fail.Try(func() { r.applyOverrides(r.op) }); err != nil {
			return err
		}
	}
	if r.assumed != r.op.identity {
		r.assumed = r.op.identity
		if err := r.x.Begin(r.tx, r); err != nil {
			return err
		}
	}
	return r.endOverrides(r.x.Settle(r.op.endsQuery))
}

// settleAndFinish is settle, and then finishes the surveys and writes any journal.
func (r *runner) settleAndFinish() error {
	if err := r.settle(); err != nil {
		return err
	}
	if err := r.x.FinishSurveys(); err != nil {
		return err
	}
	return r.writeJournal()
}

func (r *runner) writeJournal() error {
	r.x.SetTx(r.tx) // The transaction may have become READ ONLY since it wrote.
	return r.x.WriteJournal()
}

// giveBack returns the answer of a rerun that needs its gateway.
func (r *runner) giveBack(buf []byte) []byte {
	lacks := r.lacks
	if r.lacks = (sequence.Source{}); lacks != r.lacks {
		return appendRecord(buf, recordNeedsValues, string(wire.Append(nil, &lacks)))
	}
	return appendRecord(buf, recordNeedsGateway, "")
}

// prefetch fetches together the rows that the program's statements name by key. It stops at one that
// fails or may change the schema, and leaves any error to be raised in its turn.
func (r *runner) prefetch() error {
	executes := 0
	for i := range r.program.ops {
		if r.program.ops[i].kind == opExecute {
			executes++
		}
	}
	if executes < 2 || !r.tx.Prefetches() {
		return nil
	}
	first := r.op
	_ = fail.Try(func() {
		for i := range r.program.ops {
			if r.op = &r.program.ops[i]; r.op.kind != opExecute || r.op.statement.local != nil || r.op.argsBy != nil {
				continue
			}
			fail.If(r.assume())
			plan := fail.Must(r.plan())
			if r.notePlace(plan); plan.Local || plan.ChangesSchema() || r.bind(plan) != nil {
				return
			}
			r.x.Anticipate(plan, r.params)
		}
	})
	r.op, r.needsGateway = first, false
	return r.x.Prefetch()
}

// fromTx reports whether err is a failure of the transaction, rather than the answer of a statement.
func (r *runner) fromTx(err error) bool {
	return r.x.TxErr() != nil && pgerr.From(err).Code != exec.ReadOnlyTransaction
}

// appendError records the failure of the running op. The position is given within the statement,
// because another node has not seen the rest of the query.
func (r *runner) appendError(dst []byte, err error) []byte {
	e := *pgerr.From(err)
	if st := r.op.statement; st != nil && e.Position > 0 {
		e.Position -= st.offset
	}
	return appendReport(dst, recordError, "", &e)
}

// ChangedShape is the message by which drivers know to prepare a statement again.
const ChangedShape = "cached plan must not change result type"

var errChangedShape = &pgerr.Error{Code: pgerr.NotSupported, Message: ChangedShape}

func (r *runner) run(o *op) (err error) {
	defer fail.Catch(&err)
	if s := r.session; s != nil && r.suspend == nil {
		defer s.monitored.Executed(s.monitored.Execute(o.call))
	}
	r.op = o
	if o.shown != nil {
		r.seeded = false
	}
	switch o.kind {
	case opSavepoint:
		r.marks = append(r.marks[:o.index], r.tx.Savepoint())
		return nil
	case opRollbackTo:
		r.tx.RollbackTo(r.marks[o.index])
		r.assumed = r.identity()
		return r.x.Begin(r.tx, r)
	case opDiscardSequences:
		r.draws().discard()
		return nil
	}
	if len(r.overrides) > 0 && r.suspend == nil {
		defer r.applyOverrides(o)()
	}
	r.x.Spend(opWork + argumentWork*(len(o.args)+len(o.copyData)))
	if r.inParts(o) {
		return r.runInParts(o)
	}
	if fail.If(r.assume()); r.repeats && o.kind == opExecute {
		return r.execute(*o.planned)
	}
	if r.session == nil && !o.meanings.holdIn(r.x.Schema().Catalog) {
		return r.sendBack()
	}
	plan, err := r.plan()
	if err != nil {
		return err
	}
	if o.prepared != nil || o.noting != nil {
		r.noteEnums(o, plan)
	}
	if o.binds != nil {
		fail.If(r.bind(plan))
	}
	if o.kind == opDescribe && o.announced != nil {
		fail.If(r.x.Authorize(plan))
		o.announced.note(plan, r.x.Schema().Catalog)
	}
	if o.kind == opDescribe {
		r.describe(o.statement.shapeOf(plan))
		return nil
	}
	if !r.isAsTold(o, plan) {
		return errChangedShape
	}
	if o.planned != nil {
		*o.planned = plan
	}
	return r.execute(plan)
}

// isAsTold reports whether a plan agrees with what the op's client has been told.
func (r *runner) isAsTold(o *op, plan *engine.Plan) bool {
	if o.announced != nil && o.announced.layout != plan.Copy.Layout {
		return false
	}
	expect := r.expected(o)
	if expect == 0 {
		return true
	}
	hash := o.statement.shapeOf(plan).hash
	return expect == hash || r.session == nil && plan.Copy != nil && expect == hash^plan.Copy.Layout
}

// expected returns the hash of the shape that the client has been told, or 0.
func (r *runner) expected(o *op) uint32 {
	if o.index > 0 {
		return r.program.ops[o.index-1].seen.hash
	}
	return o.expect
}

func (r *runner) describe(sh *shape) {
	out, start := openRecord(r.out, recordShape)
	r.op.seen = sh.hashes
	if sh.wholeHash != r.op.expect {
		out = sh.append(out)
	}
	r.out = closeSized(out, start, 0)
}

var errNeedsGateway = errors.New("the statement can run only at its gateway")

// sendBack ends a rerun, so that its gateway makes the next attempt.
func (r *runner) sendBack() error {
	r.needsGateway = true
	return errNeedsGateway
}

// notePlace is told of each plan of the program, as early as that is known.
func (r *runner) notePlace(plan *engine.Plan) {
	if plan.Local && r.session != nil {
		r.session.draws.staysHere = true
	}
}

func (r *runner) execute(plan *engine.Plan) error {
	r.notePlace(plan)
	switch {
	case r.session == nil && plan.Local:
		return r.sendBack()
	case r.session != nil && r.session.procedure.resumes(): // Its statement_timeout goes on too.
		plan = r.session.procedure.from.Plan
	case r.session != nil && !r.program.replays: // A replay is a part of its COMMIT.
		r.session.startOp(r.op)
	}
	if plan.Local && r.suspend == nil { // A query that has shown rows cannot take a guess back.
		return r.runGuessing(plan)
	}
	return r.runPlan(plan)
}

func (r *runner) runPlan(plan *engine.Plan) (err error) {
	if r.op.readOnly && !plan.ReadOnly {
		if err := r.refuseInReadOnly(r.op.statement); err != nil {
			return err
		}
		fail.If(r.x.Begin(r.readOnlyTx(), r))
	} else if r.suspend != nil && !plan.ReadOnly {
		r.x.SetTx(r.readOnlyTx()) // The transaction may become READ ONLY between two fetches.
	}
	r.watchGuesses()
	if r.op.argsBy != nil {
		defer r.x.KeepSnapshot()()
	}
	if err := r.bind(plan); err != nil && r.session == nil && r.op.statement.Lifted {
		return r.sendBack()
	} else if err != nil {
		return err
	}
	if r.op.argsBy != nil {
		if plan, err = r.replan(plan); err != nil {
			return err
		}
	}
	if err := r.bringBarriers(plan); err != nil {
		return err
	}
	if r.op.preparedIn != nil {
		r.x.AsPrepared = asPrepared{r}
		defer func() { r.x.AsPrepared = nil }()
	} else if plan.Local && r.op.statement.Node.GetDoStmt() == nil { // Its literals must not heed a zone that its functions set.
		r.x.AsPrepared = asBound{r}
		defer func() { r.x.AsPrepared = nil }()
	}
	r.forgetOwnOverrides()
	var tag engine.Tag
	r.columns, r.copy, r.rows = plan.Columns, nil, 0
	if plan.MayPause() {
		return r.runProcedure(plan)
	} else if plan.Copy != nil {
		tag, err = r.runCopy(plan)
	} else {
		tag, err = r.x.Run(plan, r.params, r)
	}
	if err = r.keepOverrides(r.keepPending(err)); err == nil {
		r.endResult(tag)
	}
	return err
}

// replan follows the arguments of an EXECUTE, which may have changed the schema.
func (r *runner) replan(old *engine.Plan) (*engine.Plan, error) {
	plan, err := r.plan()
	if err != nil || plan == old {
		return plan, err
	}
	if st := r.op.statement; !slices.Equal(plan.Params, old.Params) || st.shapeOf(plan).hash != st.shapeOf(old).hash {
		return nil, errChangedShape
	}
	return plan, nil
}

// endResult appends the record that ends the op's. The tag of a SELECT counts the rows of this op alone.
func (r *runner) endResult(tag engine.Tag) {
	switch {
	case r.op.command != "":
		tag = engine.Tag{Command: r.op.command, Rows: int64(r.rows), Counted: true}
	case r.op.limit > 0 && r.rows == r.op.limit:
		r.out = appendRecord(r.out, recordSuspended, "")
		return
	case r.suspend != nil:
		tag.Rows = int64(r.rows)
	}
	r.out = appendTag(r.out, tag)
}
