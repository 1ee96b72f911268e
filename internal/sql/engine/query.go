package engine

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/sched"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/ddl"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/option"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// Column is a column of a result.
type Column = plan.Column

// Copy describes a COPY, whose format is the caller's business.
type Copy struct {
	In      bool
	Options []*pg.Node
	// Table is an OID, or 0 for a query.
	Table uint32
	// Layout is set if In. It changes if the table's rows are converted, or a name comes to mean another column. It is even.
	Layout uint32
}

// Plan is a statement compiled for one Schema, and good for all that agree with it on its definitions.
// Goroutines may share it.
type Plan struct {
	// Serial tells plans apart without keeping them alive.
	Serial uint64
	Params []types.Type
	// Columns are those of the result, or those that a COPY carries.
	Columns     []Column
	ReturnsRows bool
	// ReadOnly says that neither the statement nor any function that it calls can write or lock.
	ReadOnly bool
	// Locks says that one of them may have FOR UPDATE or FOR SHARE.
	Locks bool
	// Targets are the OIDs of some of the tables that it may write to.
	Targets []uint32
	// Local plans can run only on the client's own node.
	Local bool
	Copy  *Copy
	// Online plans should be given to RunOnline, if they are a transaction by themselves.
	Online bool
	// NeedsValues says that the plan is of a template, and must not be used.
	NeedsValues bool
	// Keys are some that it is going to read, and InKeys says which of Params they need.
	Keys   []exec.ParamKey
	InKeys []bool
	// Unpredictable is as for a plan.Unit.
	Unpredictable string

	schema *Schema
	// definitions is nil for a plan that relies on the whole catalog. checked is what a transaction relies on of those.
	definitions, checked []keys.Definition
	// A plan either changes the schema, or is a body to run in a frame of its unit.
	change ddl.Statement
	// changeText is its source.
	changeText string
	unit       *plan.Unit
	body       func(f *exec.Frame)
	// statement is set if body gives each of its rows to send, and does no more.
	statement *plan.Statement
	// needless, if set, reports whether a TRUNCATE can do without its change. Only the change relies on the whole catalog.
	needless func(*exec.Run) bool
	// authorize is the part of a query's body that checks privileges.
	authorize func(f *exec.Frame)
	tag       Tag
	enums     []enumParam

	// query is set if a run may need a custom plan. analysis is that of an EXPLAIN ANALYZE, which always does.
	query    *Query
	analysis plan.Analysis
	// genericSince is the time of the last transaction in which statistics made no difference.
	genericSince atomic.Int64
}

// enumParam is a parameter whose value comes with only its label.
type enumParam struct {
	index int
	rank  func(types.Value) (types.Value, error)
}

var serials atomic.Uint64

// Query is a statement and its plans. Goroutines may share it.
type Query struct {
	Statement *parse.Statement
	params    []types.Type
	// plans has two, since transactions on either side of a schema change overlap.
	plans [2]atomic.Pointer[fitted]
	// others has a plan for each other viewpoint than theirs, as where every tenant has a schema. It is
	// replaced, not changed.
	others atomic.Pointer[map[string]*fitted]
	// planning makes those who meet a new schema together wait for one compilation.
	planning sync.Mutex
	// failed is kept only for executors that may not plan.
	failed atomic.Pointer[failure]
}

// failure is why a query has no plan for a schema.
type failure struct {
	schema *Schema
	err    error
}

// maxViewpoints bounds a query's plans for other viewpoints.
const maxViewpoints = 32

// fitted is a plan, and a schema for which it is known to be good.
type fitted struct {
	schema *Schema
	// A plan that is far larger than its statement, or whose functions are not paid for, is only in large, and lasts until the next collection.
	// So whoever keeps a statement can tell from that how much memory it keeps.
	usual *Plan
	large sched.Weak[Plan]
}

// A usual plan has at most leastPlan, and planFactor times the memory of its statement.
const leastPlan, planFactor = 64 << 10, 8

// plan may return nil.
func (f *fitted) plan() *Plan {
	if f.usual != nil {
		return f.usual
	}
	return f.large.Value()
}

// NewQuery takes the declared types of the parameters. The zero Type, or too few, leaves them to be inferred.
func NewQuery(statement *parse.Statement, params []types.Type) *Query {
	return &Query{Statement: statement, params: params}
}

// Plan returns a query's plan, for a guess. An answer may rest only on Executor.Plan.
func (s *Schema) Plan(q *Query) (*Plan, error) { return s.plan(q, nil) }

// PlanUntil is Plan, but gives up when ctx ends.
func (s *Schema) PlanUntil(ctx context.Context, q *Query) (*Plan, error) {
	if p := s.ready(q); p != nil {
		return p, nil
	}
	return s.plan(q, func() {
		if ctx.Err() != nil {
			fail.With(pgerr.QueryCanceled, "canceling statement while it was being compiled")
		}
	})
}

func (s *Schema) plan(q *Query, interrupt plan.Interrupt) (*Plan, error) {
	if p := s.ready(q); p != nil {
		return p, nil
	}
	q.planning.Lock()
	defer q.planning.Unlock()
	if p := s.ready(q); p != nil {
		return p, nil
	}
	p := &Plan{Serial: serials.Add(1), schema: s, unit: plan.NewUnit(s.Schema)}
	if err := fail.Try(func() { p.unit.Interruptibly(interrupt, func() { p.compile(q, interrupt) }) }); err != nil {
		return nil, err
	}
	if p.authorize != nil && (p.analysis != 0 || p.wantsStatistics()) {
		p.query = q
	}
	q.keep(s, p)
	return p, nil
}

// ready returns a query's plan if that needs no compiling, and otherwise nil.
func (s *Schema) ready(q *Query) *Plan {
	p := q.planned(s)
	if p == nil {
		if p = q.undisturbed(s); p != nil {
			q.keep(s, p)
		}
	}
	return p
}

func (q *Query) keep(s *Schema, p *Plan) {
	f := &fitted{schema: s, usual: p}
	if p.unit.Memory() > leastPlan+planFactor*q.Statement.Memory || !p.unit.PayForCalls() {
		f.usual, f.large = nil, sched.MakeWeak(p)
	}
	if last := q.plans[0].Load(); last != nil && last.schema.Viewpoint != s.Viewpoint {
		others := map[string]*fitted{}
		if before := q.others.Load(); before != nil && len(*before) < maxViewpoints {
			maps.Copy(others, *before)
		}
		others[s.Viewpoint] = f
		q.others.Store(&others)
	} else if last := q.plans[0].Swap(f); last != nil && last.schema != s {
		q.plans[1].Store(last)
	}
	s.dependents.add(q)
}

func (q *Query) other(schema *Schema) *fitted {
	if others := q.others.Load(); others != nil {
		return (*others)[schema.Viewpoint]
	}
	return nil
}

func (q *Query) planned(schema *Schema) *Plan {
	for i := range q.plans {
		if f := q.plans[i].Load(); f != nil && f.schema.Schema == schema.Schema {
			return f.plan()
		}
	}
	if f := q.other(schema); f != nil && f.schema.Schema == schema.Schema {
		return f.plan()
	}
	return nil
}

// undisturbed returns a plan of another schema that has the same definitions in this one, or nil.
func (q *Query) undisturbed(schema *Schema) *Plan {
	for _, f := range [...]*fitted{q.plans[0].Load(), q.plans[1].Load(), q.other(schema)} {
		if p := f.suited(schema); p != nil {
			return p
		}
	}
	return nil
}

// suited returns the plan if it is good for a schema, and otherwise nil.
func (f *fitted) suited(schema *Schema) *Plan {
	if f == nil || f.schema.Viewpoint != schema.Viewpoint {
		return nil
	}
	p := f.plan()
	switch {
	case p == nil || f.schema.SameVersion(schema):
		return p
	case p.definitions != nil && f.schema.image.Digests.Agree(schema.image.Digests, p.definitions):
		return p
	}
	return nil
}

func (p *Plan) compile(q *Query, interrupt plan.Interrupt) {
	for _, t := range q.params {
		if t == (types.Type{}) {
			t = types.Unknown
		}
		p.unit.Params = append(p.unit.Params, plan.Variable{Slot: p.unit.NewSlots(1), Type: t})
	}
	source, analyzed := q.Statement, true
	switch n := source.Node; {
	case n.GetCopyStmt() != nil:
		p.compileCopy(source, n.GetCopyStmt())
	case n.GetExplainStmt() != nil:
		analyzed = p.compileExplain(source, n.GetExplainStmt())
	case n.GetDoStmt() != nil:
		def := &catalog.Function{Language: "plpgsql", Volatility: "volatile", Owner: source.Author, Results: []catalog.Param{{Type: types.Void}}}
		ddl.ApplyOptions(def, n.GetDoStmt().Args)
		p.unit, p.body = p.schema.Verify(def, interrupt)
		p.tag.Command = "DO"
	case n.GetVacuumStmt() != nil:
		p.compileVacuum(n.GetVacuumStmt())
	default:
		if p.change, p.changeText = ddl.Compile(source), source.Text; p.change == nil {
			p.statement = p.unit.Compile(source)
			p.output(p.statement)
		}
		p.needless = p.unit.NeedlessTruncate(n.GetTruncateStmt())
	}
	p.NeedsValues = p.unit.NeedsValues || source.Lifted && p.change != nil
	for _, param := range p.unit.Params[:len(p.unit.Params)-len(p.unit.Conversions)] {
		if param.Type == types.Unknown {
			param.Type = types.Text
		}
		if rank := p.unit.Ranker(param.Type); rank != nil {
			p.enums = append(p.enums, enumParam{len(p.Params), rank})
		}
		p.Params = append(p.Params, param.Type)
	}
	p.unit.CompileCalls(interrupt)
	p.listKeys()
	p.Unpredictable = p.unit.Unpredictable()
	effects := p.unit.AllEffects()
	p.ReadOnly, p.Local, p.Online = p.change == nil && !(effects.Writes && analyzed), effects.Local, ddl.CanBeOnline(source.Node)
	// A plan that is shown must be the gateway's: another engine may have other statistics and shortcuts.
	p.Local = p.Local || source.Node.GetExplainStmt() != nil
	// The query of CREATE TABLE AS, or of a plain REFRESH, is compiled only as it runs.
	p.Locks = effects.Locks && analyzed || source.Node.GetCreateTableAsStmt() != nil || p.change != nil && source.Node.GetRefreshMatViewStmt() != nil
	if (p.change == nil || p.needless != nil) && !effects.ReadsCatalog {
		p.definitions, p.checked, p.Targets = p.unit.Definitions(), p.unit.Checked(), p.unit.Targets()
	}
}

func (p *Plan) listKeys() {
	p.Keys, p.InKeys = p.unit.ParamKeys(), make([]bool, len(p.Params))
	for _, k := range p.Keys {
		for _, c := range k.Columns {
			if c.Param >= 0 {
				p.InKeys[c.Param] = true
			}
		}
	}
}

// ReadsCatalog reports whether the statement may depend on any definition.
func (p *Plan) ReadsCatalog() bool { return p.definitions == nil }

// CallsOnly reports whether the statement can reach no functions but the built-in ones of pure computation, and these.
func (p *Plan) CallsOnly(names []string) bool { return p.unit.CallsOnly(names) }

// StaysReadOnly reports whether the statement only reads, whatever has become of users' functions since its catalog.
func (p *Plan) StaysReadOnly() bool {
	return p.ReadOnly && !p.unit.CallsByName && !p.unit.CallsNextval()
}

// EnumLiterals returns the type of each literal that stands for a value of an enum, or for an array of them.
func (p *Plan) EnumLiterals() map[*pg.String]types.Type { return p.unit.EnumLiterals }

// NamesTables reports whether the statement itself, or a view that it reads, names a user's table.
func (p *Plan) NamesTables() bool { return p.unit.UsesTables }

// Mentions reports whether the statement itself, or a view that it reads, names a table.
func (p *Plan) Mentions(table uint32) bool { return p.unit.Mentions(table) }

// ChangesSchema reports whether the statements after this one may have to be planned anew.
func (p *Plan) ChangesSchema() bool { return p.change != nil }

// CastLiterals completes the values of Params, and appends the others that a template's plan needs.
func (p *Plan) CastLiterals(x *Executor, env builtin.Env, params []types.Value) (_ []types.Value, err error) {
	for _, e := range p.enums {
		if params[e.index], err = e.rank(params[e.index]); err != nil {
			return params, err
		}
	}
	for _, c := range p.unit.Conversions {
		if x.Unwatched && types.Expands(p.unit.Params[len(params)].Type, []byte(params[c.From].Text()), false) {
			x.run.Check(exec.ErrNeedsWatchdog)
		}
		v, err := c.Convert(env, params[c.From])
		if err != nil {
			return params, err
		}
		x.Parsed(v)
		params = append(params, v)
	}
	return params, nil
}

// output makes the plan send a statement's rows to the sink.
func (p *Plan) output(s *plan.Statement) {
	s.ShowNames()
	p.Columns, p.ReturnsRows, p.tag = s.Columns, s.ReturnsRows, Tag{Command: s.Command, Counted: s.Changes && !p.unit.Refreshes || s.Command == "SELECT"}
	first, end, sends := s.First, s.First+len(s.Columns), s.ReturnsRows
	run := s.Bind(func(f *exec.Frame) bool { return !sends || send(f, f.Slots[first:end]) })
	p.body, p.authorize = func(f *exec.Frame) { run(f) }, s.Authorize
}

// ErrEnough is how a Sink ends a SELECT early, as a LIMIT would. The statement succeeds.
var ErrEnough = errors.New("no more rows are wanted")

// send reports whether more rows are wanted.
func send(f *exec.Frame, row []types.Value) bool {
	if f.Sink == nil || f.Termination.Pause != nil {
		return true
	}
	err := f.Sink.Row(row)
	if err == ErrEnough {
		return false
	}
	fail.If(err)
	return true
}

func (p *Plan) compileCopy(source *parse.Statement, n *pg.CopyStmt) {
	switch {
	case n.Filename != "":
		fail.Unsupported(`COPY with a file or a program on the server (use STDIN, STDOUT or psql's \copy)`)
	case n.IsFrom:
		p.output(p.unit.CopyIn(source, n))
	case n.Query != nil:
		p.output(p.unit.CompileNode(source, n.Query))
		if !p.ReturnsRows {
			fail.Unsupported("COPY of a statement without RETURNING")
		}
	case p.unit.Table(n.Relation).Materialized != nil:
		fail.With("42809", "cannot copy from materialized view %q; use COPY (SELECT ...) TO", n.Relation.Relname)
	case p.unit.Table(n.Relation).Partitioning != nil:
		fail.With("42809", "cannot copy from partitioned table %q; use COPY (SELECT ...) TO", n.Relation.Relname)
	default:
		p.output(p.unit.CompileNode(source, selectColumns(n.Relation, p.unit.Table(n.Relation).Table, n.Attlist)))
	}
	p.Copy, p.ReturnsRows, p.tag.Command = &Copy{In: n.IsFrom, Options: n.Options}, false, "COPY"
	if n.Relation != nil {
		p.Copy.Table = p.unit.Table(n.Relation).OID
	}
	if n.IsFrom {
		p.Copy.Layout = layoutOf(p.unit.Table(n.Relation).Table, n.Attlist)
	}
}

func layoutOf(t *catalog.Table, listed []*pg.Node) uint32 {
	layout := binary.AppendUvarint(nil, uint64(t.RewrittenFrom))
	for _, ordinal := range plan.CopyColumns(t, listed) {
		field := ordinal
		for _, dropped := range t.Dropped {
			if dropped.Before <= ordinal {
				field++
			}
		}
		layout = binary.AppendUvarint(layout, uint64(field))
	}
	return crc32.ChecksumIEEE(layout) &^ 1
}

func selectColumns(name *pg.RangeVar, t *catalog.Table, listed []*pg.Node) *pg.Node {
	stmt := &pg.SelectStmt{FromClause: []*pg.Node{{Node: &pg.Node_RangeVar{RangeVar: name}}}}
	for _, i := range plan.CopyColumns(t, listed) {
		column := pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(t.Columns[i].Name)}, -1)
		stmt.TargetList = append(stmt.TargetList, pg.MakeResTargetNodeWithVal(column, -1))
	}
	return &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: stmt}}
}

// Of these, costs, settings, buffers and wal add figures to PostgreSQL's plans which Tidewater's do not have.
var explainOptions = option.Set{"format": option.Enum("text", "xml", "json", "yaml")}.
	Add(option.Bool, "analyze", "verbose", "costs", "settings", "buffers", "wal", "timing", "summary")

// compileExplain reports whether the statement is also run.
func (p *Plan) compileExplain(source *parse.Statement, n *pg.ExplainStmt) (analyze bool) {
	options := explainOptions.Read(n.Options, parse.SyntaxError)
	if format := options["format"]; format != "" && format != "text" {
		fail.Unsupported("EXPLAIN (FORMAT %s)", format)
	} else if n.Query.GetRefreshMatViewStmt() != nil {
		fail.Unsupported("EXPLAIN of REFRESH")
	}
	if analyze = options["analyze"] == "on"; analyze {
		// Its figures need a custom plan, which only a gateway may compile.
		if p.analysis, p.unit.Local = plan.AnalyzeTimes, true; options["timing"] == "off" {
			p.analysis = plan.AnalyzeRows
		}
	}
	s := p.unit.CompileNode(source, n.Query)
	p.authorize = s.Authorize
	run := s.Bind(func(*exec.Frame) bool { return true })
	p.Columns, p.ReturnsRows, p.tag = []Column{{Name: "QUERY PLAN", Type: types.Text}}, true, Tag{Command: "EXPLAIN"}
	p.body = func(f *exec.Frame) {
		s.Authorize(f)
		line := func(text string) { send(f, []types.Value{types.NewText(text)}) }
		start := time.Now()
		if analyze {
			run(f)
		}
		took := time.Since(start)
		for _, text := range s.Explain(f) {
			line(text)
		}
		if options["verbose"] == "on" {
			for _, text := range append([]string{explainFlat(p.unit, s)}, s.ExplainTyped()...) {
				line(text)
			}
		}
		if analyze && options["summary"] != "off" {
			line(fmt.Sprint("Rows: ", f.Count))
			line(fmt.Sprintf("Execution Time: %.3f ms", took.Seconds()*1000))
		}
	}
	return analyze
}

var (
	analyzeOptions = option.Set{}.Add(option.Bool, "verbose", "skip_locked")
	vacuumOptions  = option.Set{"index_cleanup": option.Enum("auto", "on", "off"), "parallel": option.Integer("", 0, 1024)}.
			Add(option.Bool, "verbose", "skip_locked", "analyze", "freeze", "full", "disable_page_skipping", "process_toast", "truncate")
)

// compileVacuum accepts VACUUM and ANALYZE, which have nothing to do here. The stores drop old versions unasked, and samples are drawn as they are needed.
func (p *Plan) compileVacuum(n *pg.VacuumStmt) {
	known := analyzeOptions
	if p.body, p.tag.Command = func(*exec.Frame) {}, "ANALYZE"; n.IsVacuumcmd {
		p.tag.Command, known = "VACUUM", vacuumOptions
	}
	known.Read(n.Options, parse.SyntaxError)
	for _, name := range n.Rels {
		t := p.unit.Table(name.GetVacuumRelation().Relation)
		for _, column := range parse.Names(name.GetVacuumRelation().VaCols) {
			plan.ColumnOf(t.Table, column)
		}
	}
}
