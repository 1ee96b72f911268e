package engine

import (
	"cmp"
	"strconv"

	"tidewater/internal/base/governor"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/ddl"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/interrupt"
	"tidewater/internal/sql/monitor"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// Tag says what a statement did.
type Tag struct {
	Command string
	Rows    int64
	Counted bool
}

// Append appends the command tag.
func (t Tag) Append(dst []byte) []byte {
	dst = append(dst, t.Command...)
	if t.Counted {
		dst = strconv.AppendInt(append(dst, ' '), t.Rows, 10)
	}
	return dst
}

// Executor runs plans, one at a time. It keeps its buffers from one transaction to the next.
type Executor struct {
	// SmallBuildsOnly makes an Online plan fail with ErrLarge rather than read a large table.
	SmallBuildsOnly bool
	// CompiledOnly ends an attempt with txn.Unprepared rather than decode a catalog or plan a statement,
	// which cannot be metered.
	CompiledOnly bool
	// Unwatched ends an attempt rather than give it a plan whose time cannot be told from its count of work.
	Unwatched bool
	// MayCompile, if set, can refuse a function that compiles as it runs. A schema change's plan does not tell of those.
	MayCompile func() error

	// Newer is the node's latest schema, if that has changed since the snapshot. It takes effect at Begin.
	Newer *Schema
	// Opened is that of exec.Run.
	Opened *catalog.Catalog
	// Origin is set for a portal's query. Statements then run as acting, if that is set, and not as their Env's role.
	Origin *exec.Origin
	// onlyLooks is set during WithoutRelying.
	onlyLooks bool
	// asOf is set by KeepSnapshot.
	asOf   exec.Snapshot
	acting exec.Actor
	// AsPrepared, if set, is the environment of the statement's literals.
	AsPrepared builtin.Env
	// Procedure, if set, is for a plan that MayPause.
	Procedure *Procedure

	engine *Engine
	// schema is as viewer sees it, which seldom changes from one attempt to the next.
	schema *Schema
	viewer viewer
	run    *exec.Run
	// relied is the plan whose definitions the Tx was given last.
	relied *Plan
	host   host
}

// NewExecutor returns an executor.
func (e *Engine) NewExecutor() *Executor {
	x := &Executor{engine: e, schema: e.empty, run: e.newRun()}
	x.host.x, x.run.Host = x, &x.host
	return x
}

// Begin binds the executor to an attempt, and finds its schema. Call it again after Tx.RollbackTo.
func (x *Executor) Begin(tx txn.Tx, env Env) (err error) {
	defer fail.Catch(&err)
	x.run.Unwatched = x.Unwatched
	x.run.Start(tx, env)
	x.relied = nil
	x.forgetChanges()
	if x.use(x.engine.schemaOf(x.run, x.CompiledOnly)); x.Origin == nil {
		x.acting = exec.Actor{}
	} else if x.acting.User != "" {
		x.actAs(x.acting)
	}
	return nil
}

// Repeat is that of an exec.Run. The schema and the privileges stay as the last attempt had them.
func (x *Executor) Repeat(tx txn.Tx) { x.run.Repeat(tx) }

// forgetChanges comes before a statement. But a portal's query is compiled before its first fetch, and keeps what Follow has found.
func (x *Executor) forgetChanges() {
	if x.host.altered, x.run.Outdated = false, false; x.Origin == nil {
		x.run.Roles = nil
	}
}

// KeepSnapshot has queries read the present rows until release is called, as that of an EXECUTE does whatever its arguments write.
// A plan that changes rows gets a later one, as in PostgreSQL.
func (x *Executor) KeepSnapshot() (release func()) {
	x.asOf = x.run.Now()
	return func() { x.asOf = exec.Snapshot{} }
}

// NoteOrigin sets Origin to the present privileges and rows.
func (x *Executor) NoteOrigin(literals builtin.Env) {
	x.Origin = &exec.Origin{Actor: x.run.Actor, Newer: x.run.Newer, Literals: literals, Snapshot: x.run.Now()}
}

// GoOnAs gives a query's functions the role of a later statement, and all that has been revoked by then.
func (x *Executor) GoOnAs(later *Executor) {
	x.Newer, x.run.Newer = later.Newer, later.run.Newer
	x.Opened, x.run.Opened = later.Opened, later.Opened
	x.actAs(later.run.Actor)
}

func (x *Executor) actAs(present exec.Actor) {
	x.acting, x.run.Actor = present, x.schema.Actor(present.User)
	// The query's schema may be older than the role, and would then take it for a superuser.
	if x.run.Role == nil {
		x.run.Role = present.Role
	}
}

// use moves to a schema, and to the privileges that the user has in it.
func (x *Executor) use(schema *Schema) {
	if who := (viewer{x.run.Env.Scope(), x.admit(schema)}); who != x.viewer || schema.viewers != x.schema.viewers {
		x.schema, x.viewer = schema.In(who.Scope, who.user), who
	}
	x.run.Actor, x.run.Catalog, x.run.Newer = schema.Actor(x.viewer.user), schema.Catalog, nil
	if x.anonymous() {
		x.run.Role = noPrivileges
	}
	if x.Newer != nil {
		x.admit(x.Newer)
		x.run.Newer, x.run.Opened = x.Newer.Catalog, x.Opened
	}
}

// noPrivileges stands in for the role of an anonymous Env, since no role at all means a superuser.
var noPrivileges = new(catalog.Role)

// anonymous reports whether the Env is neither a role nor trusted. That is for work which needs no privileges.
func (x *Executor) anonymous() bool { return !x.run.Env.Trusted() && x.run.Env.UserOID() == 0 }

// admit returns the role that the connection acts as, and refuses one that a schema has no place for.
func (x *Executor) admit(schema *Schema) string {
	env := x.run.Env
	user, role := env.User(), env.Role()
	if x.anonymous() {
		return cmp.Or(role, user)
	}
	if database := env.Scope().Database; database != catalog.DefaultDatabaseOID && schema.Catalog.Database(database) == nil {
		x.refuse("3D000", "the database has been dropped since this connection began")
	}
	// The name may have been given to another role since, whose password the client has never shown.
	if !env.Trusted() && schema.RoleOID(user) != env.UserOID() {
		x.refuse("28000", "role %q does not exist; it has been dropped since this connection began", user)
	}
	if err := CheckRole(schema.Catalog, user, role); err != nil {
		x.run.RelyOnCatalog()
		fail.Raise(err)
	}
	return cmp.Or(role, user)
}

// CheckRole is the one rule for which role a user may act as. "" is the user's own. A user that the catalog lacks is a
// superuser, so the caller must have ruled out one that has been dropped.
func CheckRole(c *catalog.Catalog, user, role string) error {
	switch {
	case role == "" || role == user:
	case role != catalog.Founder && c.Role(role) == nil:
		return pgerr.New("22023", "role %q does not exist", role)
	case !c.Owns(c.Role(user), role):
		return pgerr.New(plan.InsufficientPrivilege, "permission denied to set role %q", role)
	}
	return nil
}

// refuse raises an error that the catalog's roles have caused.
func (x *Executor) refuse(code pgerr.Code, format string, args ...any) {
	x.run.RelyOnCatalog()
	fail.With(code, format, args...)
}

// Plan returns a query's plan for the attempt's schema, and makes the attempt rely on it. A failure to
// plan is an answer too, and any schema change might mend it.
func (x *Executor) Plan(q *Query) (p *Plan, err error) {
	defer fail.Catch(&err)
	if x.CompiledOnly {
		p, err = x.compiled(q)
	} else if p = x.schema.ready(q); p == nil {
		p, err = x.schema.plan(q, x.run.Interrupt)
	}
	if err != nil {
		x.relyOn(nil)
		return nil, err
	}
	if x.Unwatched && (p.Unpredictable != "" || p.definitions == nil) {
		x.run.Check(exec.ErrNeedsWatchdog)
	}
	x.relyOn(p)
	return p, nil
}

func (x *Executor) compiled(q *Query) (*Plan, error) {
	schema := x.schema
	if p := schema.ready(q); p != nil {
		return p, nil
	}
	if f := q.failed.Load(); f != nil && f.schema == schema {
		return nil, f.err
	}
	x.run.Check(&txn.Unprepared{Prepare: func() {
		if _, err := schema.Plan(q); err != nil && pgerr.From(err).Code != pgerr.Overloaded {
			q.failed.Store(&failure{schema, err})
			schema.dependents.add(q)
		}
	}})
	return nil, nil
}

// Spend counts work that the caller does for a statement, in about nanoseconds. It may raise the Tx's error.
func (x *Executor) Spend(work int) { x.run.Spend(work) }

// Parsed follows the reading of a parameter. It may raise the Tx's error.
func (x *Executor) Parsed(v types.Value) { x.run.Parsed(v) }

// Passing claims memory for the row that a Sink is making. It may raise an error.
func (x *Executor) Passing(bytes int) { x.run.Passing(bytes) }

// Interruptible is exec.Run.Interruptible.
func (x *Executor) Interruptible(size int) *interrupt.Scope { return x.run.Interruptible(size) }

// Govern makes the statements part of a task, or of none. It pauses the one before.
func (x *Executor) Govern(task *governor.Task) {
	x.run.Task.Pause()
	x.run.Task = task
}

// ShowProgress has the statements show their bulk work on a meter, or on none.
func (x *Executor) ShowProgress(meter *monitor.Meter) { x.run.Meter = meter }

// Finish gives back what Spend or Anticipate has taken, when no statement follows them.
func (x *Executor) Finish() { x.run.Finish() }

// WithoutRelying runs something that only looks at plans. A change of what those were made for is then no conflict, until Plan is called again.
func (x *Executor) WithoutRelying(look func()) {
	x.onlyLooks = true
	defer func() { x.onlyLooks = false }()
	look()
}

// relyOn takes nil for a statement that does not compile, which rests on the whole catalog.
func (x *Executor) relyOn(p *Plan) {
	switch {
	case x.onlyLooks:
		return
	case p == nil:
		x.run.RelyOnCatalog()
		return
	case p == x.relied:
	case p.definitions == nil:
		x.run.RelyOnCatalog()
	default:
		x.run.Tx.Rely(p.checked)
	}
	x.relied = p
}

// Schema returns the attempt's schema, with the changes that this executor has made to it.
func (x *Executor) Schema() *Schema { return x.schema }

// Actor returns whose privileges the statements have.
func (x *Executor) Actor() exec.Actor { return x.run.Actor }

// SetUser changes only what current_user gives, until the next Begin.
func (x *Executor) SetUser(name string) { x.run.User = name }

// TxErr returns the error with which the Tx ended the attempt, if it did. Such an error is no answer.
func (x *Executor) TxErr() error { return x.run.TxErr }

// StackNeeded is exec.Run.StackNeeded.
func (x *Executor) StackNeeded() int { return x.run.StackNeeded() }

// Tx returns what the statements run on.
func (x *Executor) Tx() txn.Tx { return x.run.Tx }

// SetTx puts a wrapper of that in its place, until the next Begin.
func (x *Executor) SetTx(wrapper txn.Tx) { x.run.Tx = wrapper }

// Abort ends the attempt with an error that the Tx has given to the caller.
func (x *Executor) Abort(err error) { x.run.TxErr = err }

// Run runs a plan of x.Schema(), with a value for each of its Params. sink may be nil. After an error
// the caller must drop the statement's writes.
func (x *Executor) Run(p *Plan, params []types.Value, sink Sink) (tag Tag, err error) {
	defer fail.Catch(&err)
	defer x.run.Finish()
	x.relyOn(p)
	x.forgetChanges()
	if p.needless != nil && p.needless(x.run) {
		pending := x.run.Pending()
		pending.Loads = true
		x.run.SetPending(pending, 0)
		return Tag{Command: "TRUNCATE TABLE"}, nil
	}
	if p.change != nil {
		x.change(func(c *ddl.Change) {
			if x.SmallBuildsOnly {
				c.Staging = ddl.UnlessSmall
			}
			tag.Command = p.change(c)
			if c.Build != nil {
				fail.Raise(ErrLarge)
			}
		})
		x.run.NoteStatement(tag.Command, p.changeText)
		return tag, nil
	}
	if p.query != nil && !x.CompiledOnly {
		p = x.customPlan(p, params)
	}
	if len(p.unit.Lookups) > 1 && x.run.Tx.Prefetches() {
		x.Anticipate(p, params)
		x.run.FetchAnticipated()
	}
	x.run.Sink = sink
	if p.Local {
		defer x.host.Enter(p.unit)()
	}
	f := x.frame(p, params)
	if f.Origin, f.AsPrepared = x.Origin, x.AsPrepared; x.Origin != nil {
		f.Pin(x.Origin.Snapshot)
	} else if x.run.OnlyRowsWrittenSince(x.asOf) && p.unit.ChangesNoRows() {
		f.Pin(x.asOf)
	} else if x.run.OnlyRowsWrittenSince(x.asOf) {
		f.Pin(x.run.Counted())
	}
	if x.Procedure != nil {
		x.runProcedure(p, f)
	} else {
		p.body(f)
	}
	if x.run.Pending().Checks != nil {
		f.LeaveUncounted(p.unit.UpdatesChild)
	}
	x.host.refresh()
	tag = p.tag
	tag.Rows = f.Count
	return tag, nil
}

// RunWithoutUsersCode is Run for a schema change that the database makes as the superuser, at a moment that a user has chosen.
// A table that a cascade rewrites may call no function, which would have the superuser as its session_user, and no time limit.
func (x *Executor) RunWithoutUsersCode(p *Plan) error {
	defer func() { x.run.Vet = nil }()
	x.run.Vet = func(o catalog.Object) {
		fail.Unsupported("dropping a temporary object in this way, when that rewrites a table which uses %s,", o)
	}
	_, err := x.Run(p, nil, nil)
	return err
}

// Follow comes before a query goes on after other statements, which have left its transaction with a schema. A query that
// only reads keeps its tables as they were. But writes and volatile functions need the present ones.
func (x *Executor) Follow(p *Plan, present *Schema) (err error) {
	defer fail.Catch(&err)
	if x.run.Roles != nil {
		x.run.Roles = x.host.catalog
	}
	if x.schema.SameVersion(present) {
		return nil
	}
	// Each value of an enum holds its label, so the old rows have the old ones.
	if present.Catalog.RenamesLabelOf(x.schema.Catalog) && meet(x.host.changed(x.schema, present), p.unit.Definitions()) {
		fail.With("55006", "a query cannot go on, because a label of an enum has been renamed since it began; open it again")
	}
	if p.ReadOnly && !p.unit.CallsFunctions() {
		return nil
	}
	concerned := meet(x.host.changed(x.schema, present), p.unit.Definitions())
	// Its functions are admitted at each call.
	reconsider := concerned || !x.schema.agreesGlobally(present) || x.run.Roles != nil
	switch {
	case p.ReadOnly && !p.unit.CallsVolatile():
		if reconsider {
			x.run.Roles = func() *catalog.Catalog { return present.Catalog }
		}
	case concerned:
		fail.With("55006", "a query with volatile functions cannot go on, because the definition of something that it uses has changed since it began")
	default:
		if x.host.adopt(present); reconsider {
			x.run.Roles = x.host.catalog
		}
	}
	return nil
}

// Authorize checks the privileges that a query needs, without running it.
func (x *Executor) Authorize(p *Plan) (err error) {
	defer fail.Catch(&err)
	defer x.run.Finish()
	p.authorize(x.run.Push(&p.unit.Layout))
	return nil
}

// SettlesByQuery reports whether it matters to Settle if the commit ends a simple query.
func (x *Executor) SettlesByQuery() bool {
	return x.run.Pending().HasStableTrigger() && x.run.Counted().HidesWrites()
}

// Settle comes before the commit, and runs the checks and the triggers that have been deferred. endsQuery says that the
// commit ends a simple query, whose last statement is an INSERT, UPDATE, DELETE, MERGE or SELECT.
func (x *Executor) Settle(endsQuery bool) (err error) {
	if x.run.Pending().Checks == nil {
		return nil
	}
	defer fail.Catch(&err)
	defer x.run.Finish()
	if !endsQuery {
		x.run.AdvanceCounter()
	}
	x.schema.Settle(x.run, x.run.Counted(), true)
	x.host.refresh()
	return nil
}

// FinishSurveys follows Settle, and brings up to date what schema changes have done with whole tables. It may move the snapshot.
func (x *Executor) FinishSurveys() (err error) {
	if !x.run.Pending().HasSurveys() {
		return nil
	}
	defer fail.Catch(&err)
	defer x.run.Finish()
	x.run.FinishSurveys(x.schema.Catalog)
	return nil
}

// WriteJournal follows FinishSurveys, and leaves for subscribers what the commit's writes would not tell them.
func (x *Executor) WriteJournal() (err error) {
	defer fail.Catch(&err)
	defer x.run.Finish()
	x.run.WriteJournal()
	return nil
}

func (x *Executor) frame(p *Plan, params []types.Value) *exec.Frame {
	f := x.run.Push(&p.unit.Layout)
	for i, param := range p.unit.Params {
		f.Slots[param.Slot] = params[i]
	}
	return f
}

// Anticipate notes the keys that a plan is going to read, as far as its parameters tell.
func (x *Executor) Anticipate(p *Plan, params []types.Value) {
	if len(p.unit.Lookups) > 0 {
		f := x.frame(p, params)
		for _, l := range p.unit.Lookups {
			f.Anticipate(&l.Lookup)
		}
		x.run.Pop()
	}
}

// Prefetch fetches the keys that Anticipate has noted, in one round trip.
func (x *Executor) Prefetch() error { return fail.Try(x.run.FetchAnticipated) }

// CopyIn runs a COPY FROM. next returns a value for each of p.Columns, or io.EOF.
func (x *Executor) CopyIn(p *Plan, next func() ([]types.Value, error)) (Tag, error) {
	x.run.Input = next
	return x.Run(p, nil, nil)
}

func (x *Executor) change(edit func(c *ddl.Change)) { x.edit(x.viewer.SearchPath, edit) }

// edit changes the transaction's schema, as it is seen from a search path.
func (x *Executor) edit(searchPath string, edit func(c *ddl.Change)) {
	x.run.RefuseInRebuild("change the schema")
	x.run.RelyOnCatalog()
	x.run.Check(catalog.Guard(x.run.Tx))
	x.run.NoteWrite()
	ddl.Apply(x.run, editor{&x.host, searchPath}, edit)
}
