package plpgsql

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/sched"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/ddl"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// Most functions are compiled whole, with their caller's plan. That cannot be done for one that runs
// EXECUTE, uses a cursor or changes the schema: its tables, or the fields of its records, are known only
// as it runs. Such a function is bound late. Each of its statements and expressions is compiled when it is
// reached, into a frame of its own to which the variables that it reads are copied. A RECORD is then one
// slot, which holds a row. It relies on the whole catalog, and runs only at its gateway: see early.go.

// errBindLate abandons a compilation, to begin again with late set.
var errBindLate = pgerr.New(pgerr.Internal, "the function must be bound late")

func (c *compiler) requireLate() {
	if !c.late {
		fail.Raise(errBindLate)
	}
}

// result is the rows of a statement. It has them all, unless it has a query.
type result struct {
	fields      []types.Field
	rows        [][]types.Value
	bytes       int
	count       int64
	returnsRows bool
	changes     bool

	// query goes on until there are as many rows as are wanted. err is what keeps it from making more.
	query  *exec.OpenQuery
	wanted int
	err    error
	// suspend is for the query, between two rows. It reports whether more are wanted.
	suspend func() bool
	// whole says that the query cannot stop between two rows.
	whole bool
}

// producer runs a statement. It may stop after limit rows, unless that is 0.
type producer func(f *exec.Frame, limit int) *result

// onDemand is the limit of a cursor, whose result has a query.
const onDemand = -1

// inTurns is onDemand for a FOR loop. Only a query that Acts, or whose functions do or use tables, waits for the loop.
const inTurns = -2

// lateUnit is a statement or an expression, compiled for one schema and for the rows that its RECORDs had.
type lateUnit struct {
	*plan.Unit
	schema *plan.Schema
	names  *compiler
	// outer is the function's frame, while the unit is compiled.
	outer   *exec.Frame
	imports []imported
	shapes  []shape

	value exec.Expr
	typ   types.Type
	// statement is run by rows, which adds to a result that begins as empty.
	statement *plan.Statement
	empty     result
	rows      func(f *exec.Frame, r *result, limit int)
}

// imported is a variable, or a field of a RECORD unless that is noField.
type imported struct {
	from, field, to int
	typ             types.Type
}

const noField = -1

// shape is the fields that the RECORD in a slot had, or nil if it was NULL.
type shape struct {
	slot   int
	fields []types.Field
}

func fieldsOf(v types.Value) []types.Field {
	if v.IsNull() {
		return nil
	}
	return v.Row().Fields
}

func (l *lateUnit) fits(f *exec.Frame, schema *plan.Schema) bool {
	differs := func(s shape) bool { return !slices.Equal(s.fields, fieldsOf(f.Slots[s.slot])) }
	return l != nil && l.schema == schema && !slices.ContainsFunc(l.shapes, differs)
}

func (l *lateUnit) bring(v plan.Variable, field int) plan.Variable {
	l.imports = append(l.imports, imported{v.Slot, field, l.NewSlots(1), v.Type})
	v.Slot = l.imports[len(l.imports)-1].to
	return v
}

func (l *lateUnit) shapeOf(record *variable) []types.Field {
	fields := fieldsOf(l.outer.Slots[record.slot])
	l.shapes = append(l.shapes, shape{record.slot, fields})
	return fields
}

// Lookup implements plan.Variables.
func (l *lateUnit) Lookup(name []string) (plan.Variable, bool) {
	if _, record := l.names.find(name); record != nil && record.holdsRow() {
		fields := l.shapeOf(record)
		i := record.fieldIndex(fields, name[len(name)-1])
		return l.bring(plan.Variable{Slot: record.slot, Type: fields[i].Type}, i), true
	}
	if v, _ := l.names.find(name); v != nil && v.holdsRow() && l.shapeOf(v) == nil {
		return l.bring(plan.Variable{Slot: v.slot, Type: types.Record}, noField), true
	}
	v, ok := l.names.Lookup(name)
	if ok {
		v = l.bring(v, noField)
	}
	return v, ok
}

// Fields implements plan.Variables.
func (l *lateUnit) Fields(name []string) (names []string, fields []plan.Variable) {
	if v, _ := l.names.find(name); v != nil && v.holdsRow() {
		for i, field := range l.shapeOf(v) {
			names, fields = append(names, field.Name), append(fields, l.bring(plan.Variable{Slot: v.slot, Type: field.Type}, i))
		}
		return names, fields
	}
	names, fields = l.names.Fields(name)
	for i := range fields {
		fields[i] = l.bring(fields[i], noField)
	}
	return names, fields
}

// Marker implements plan.Variables.
func (l *lateUnit) Marker(name []string) (plan.Variable, bool) {
	v, ok := l.names.Marker(name)
	if ok {
		v = l.bring(v, noField)
	}
	return v, ok
}

// Conflict implements plan.Variables.
func (l *lateUnit) Conflict() string { return l.names.conflict }

// site is a place in a function at which something is compiled late.
type site struct {
	// names is the compiler as it stood there.
	names   *compiler
	compile func(l *lateUnit)
	// last is kept only until the next collection, since nothing pays for it or for the functions that it calls.
	last atomic.Pointer[sched.Weak[lateUnit]]
}

func (c *compiler) site(compile func(l *lateUnit)) *site {
	for b := c.block; b != nil && !c.running; b = b.parent {
		c.unit.Grow(nameBytes * len(b.variables))
	}
	return &site{names: &compiler{unit: c.unit, def: c.def, block: c.block.frozen(), conflict: c.conflict, late: true, running: true}, compile: compile}
}

func (s *site) lastUnit() *lateUnit {
	if last := s.last.Load(); last != nil {
		return last.Value()
	}
	return nil
}

// frozen returns the names as they are now, before the rest of a block's declarations.
func (b *block) frozen() *block {
	if b == nil {
		return nil
	}
	return &block{parent: b.parent, label: b.label, variables: maps.Clone(b.variables)}
}

// enter calls run in a frame of the site's unit, which is good for the present schema.
func (s *site) enter(f *exec.Frame, run func(l *lateUnit, inner *exec.Frame)) {
	host := plan.HostOf(f)
	schema, l := host.Current(s.names.unit), s.lastUnit()
	if !l.fits(f, schema) {
		l = &lateUnit{Unit: plan.NewUnit(schema), schema: schema, names: s.names, outer: f}
		l.Variables = l
		l.CompileVetted(f, func() { l.Interruptibly(f.Interrupt, func() { s.compile(l) }) })
		l.outer = nil
		f.Spend(compileWork)
		s.last.Store(new(sched.MakeWeak(l)))
	}
	if l.VetTypes(f); l.Local {
		f.Env.NeedGateway()
	}
	defer host.Enter(l.Unit)()
	inner := f.Push(&l.Layout)
	if f.Pinned() {
		inner.Pin(f.Snapshot())
	}
	for _, v := range l.imports {
		if inner.Slots[v.to] = f.Slots[v.from]; v.field != noField {
			inner.Slots[v.to] = f.Slots[v.from].Row().Values[v.field]
		}
		if host.Altered() {
			inner.Slots[v.to] = schema.Relabel(inner, inner.Slots[v.to], v.typ)
		}
	}
	run(l, inner)
	f.Pop()
}

// relabeling gives a function's results the labels that their enums have when it returns.
func (c *compiler) relabeling(function func(f *exec.Frame)) func(f *exec.Frame) {
	unit, def, results := c.unit, c.def, c.resultTypes()
	if !def.Set && !def.Outputs { // RETURN has just computed its value.
		return function
	}
	return func(f *exec.Frame) {
		function(f)
		host := plan.HostOf(f)
		if !host.Altered() {
			return
		}
		schema, values := host.Latest(unit), f.Result
		if !def.Set {
			values = f.Slots[len(def.Args):][:len(results)]
		}
		for i, v := range values {
			values[i] = schema.Relabel(f, v, results[i%len(results)])
		}
	}
}

// compileWork is about what a small statement costs to compile, in nanoseconds.
const compileWork = 20_000

// lateValue compiles an expression. If to is the zero Type, it gives its own type too.
func (c *compiler) lateValue(source *parse.Statement, to types.Type) func(f *exec.Frame) (types.Value, types.Type) {
	return c.valueSite(func(l *lateUnit) { l.value, l.typ = l.Value(source, to) })
}

// valueSite is site for an expression. One that runs a query sets the row count.
func (c *compiler) valueSite(compile func(l *lateUnit)) func(f *exec.Frame) (types.Value, types.Type) {
	s, rowCount := c.site(compile), c.rowCount
	return func(f *exec.Frame) (v types.Value, t types.Type) {
		count := types.Null
		s.enter(f, func(l *lateUnit, inner *exec.Frame) {
			if v, t = l.value(inner), l.typ; l.ValueRows != nil {
				count = l.ValueRows(inner)
			}
		})
		if !count.IsNull() {
			f.Slots[rowCount] = count
			refuseSeveral(count.Int())
		}
		return v, t
	}
}

// lateStatement compiles a statement of any kind.
func (c *compiler) lateStatement(source *parse.Statement) producer {
	if ddl.Compile(source) != nil {
		unit, volatile := c.unit, c.def.Volatility == "volatile"
		return func(f *exec.Frame, _ int) *result {
			if !volatile {
				fail.With(pgerr.NotSupported, "%s is not allowed in a non-volatile function", strings.ToUpper(strings.Fields(source.Text)[0]))
			}
			// Only the tag of CREATE TABLE AS has a count.
			count, _ := strconv.ParseInt(strings.TrimPrefix(plan.HostOf(f).Alter(unit, source), "SELECT "), 10, 64)
			return &result{count: count}
		}
	}
	if n := source.Node.GetVariableSetStmt(); n != nil && c.def.Volatility == "volatile" {
		set := deferred(c.unit, func() func(*exec.Frame) bool { return plan.SetInFunction(n) })
		return func(f *exec.Frame, _ int) *result {
			f.Env.NeedGateway()
			set(f) // in the function's own frame, whose depth tells a DO block
			return new(result)
		}
	}
	s := c.site(func(l *lateUnit) {
		l.Late = true
		l.collect(l.names.statementIn(l.Unit, source))
	})
	return func(f *exec.Frame, limit int) *result {
		switch limit {
		case onDemand:
			return s.open(f, (*lateUnit).ActsForEachRow)
		case inTurns:
			return s.open(f, func(l *lateUnit) bool {
				return l.statement.Acts || l.MayCallForEachRow() && (l.CallsVolatile() || l.ActsInFunctions())
			})
		}
		r := new(result)
		s.enter(f, func(l *lateUnit, inner *exec.Frame) {
			*r = l.empty
			l.rows(inner, r, limit)
		})
		return r
	}
}

func (l *lateUnit) collect(s *plan.Statement) {
	type collector struct {
		*result
		limit int
	}
	l.statement, l.empty = s, result{returnsRows: s.ReturnsRows, changes: s.Changes}
	for _, column := range s.Columns {
		l.empty.fields = append(l.empty.fields, types.Field{Name: column.Name, Type: column.Type})
	}
	var state int
	step := s.Bind(func(f *exec.Frame) bool {
		r := f.State[state].(*collector)
		if s.ReturnsRows && (r.limit == 0 || len(r.rows) < r.limit) {
			row := append([]types.Value{}, f.Slots[s.First:][:len(s.Columns)]...)
			size := types.NewArray(row).Size()
			if r.rows = append(r.rows, row); r.query != nil {
				r.query.Retain(size)
				return len(r.rows) < r.wanted || r.suspend()
			}
			f.Retain(size)
			r.bytes += size
		}
		return s.Changes || len(r.rows) != r.limit || r.limit == 0
	})
	state = l.NewState() // It comes after the statement's own, which each run clears.
	l.rows = func(f *exec.Frame, r *result, limit int) {
		f.State[state] = &collector{r, limit}
		step(f)
		if s.Command != "CALL" || s.ReturnsRows { // Otherwise the row that stands for the call is no result.
			r.count = f.Count
		}
	}
}

// convert returns a value as another type, as an assignment does.
func convert(f *exec.Frame, unit *plan.Unit, v types.Value, from, to types.Type, context builtin.Context) types.Value {
	if from == to || v.IsNull() {
		return v
	}
	conversion, ok := plan.NewUnit(plan.HostOf(f).Current(unit)).Cast(from, to, context)
	switch {
	case !ok:
		fail.With("42804", "structure of query does not match function result type: it has %s in the place of %s", from, to)
	case conversion.Convert == nil:
		return v
	}
	return f.Convert(f.Builtin, conversion.Convert, builtin.CastWork(from, to), v)
}

// storeLate moves a row into variables. It is nil if there is none.
func storeLate(f *exec.Frame, unit *plan.Unit, targets []*variable, fields []types.Field, row []types.Value) {
	if row == nil {
		row = make([]types.Value, len(fields))
	}
	switch v := targets[0]; {
	case v.holdsRow():
		f.Slots[v.slot] = fail.Must(types.NewRow(fields, row))
		return
	case v.record:
		values := make([]types.Value, len(v.fields)) // All are converted before any is set.
		for i := range min(len(values), len(row)) {
			values[i] = testedLate(f, v.fields[i].fieldTest, convert(f, unit, row[i], fields[i].Type, v.fields[i].typ, builtin.PLAssignment))
		}
		for i, field := range v.fields {
			field.set(f, values[i])
		}
		f.Slots[v.slot] = types.NewInt(0)
		return
	}
	for i, v := range targets {
		value, t := types.Null, v.typ
		if i < len(row) {
			value, t = row[i], fields[i].Type
		}
		v.setLate(f, unit, value, t)
	}
}

// holdsRow reports whether v is a RECORD of a function that is bound late.
func (v *variable) holdsRow() bool { return v.record && v.typ == types.Record }

func (v *variable) fieldIndex(fields []types.Field, name string) int {
	i := slices.IndexFunc(fields, func(field types.Field) bool { return field.Name == name })
	if fields == nil {
		v.failUnassigned()
	} else if i < 0 {
		v.failWithout(name)
	}
	return i
}

// setLate assigns a value of any type, also to a field of a RECORD that holds a row.
func (v *variable) setLate(f *exec.Frame, unit *plan.Unit, value types.Value, t types.Type) {
	if v.within == nil {
		v.set(f, convert(f, unit, value, t, v.typ, builtin.PLAssignment))
		return
	}
	old := f.Slots[v.within.slot]
	i := v.within.fieldIndex(fieldsOf(old), v.name)
	fields, values := old.Row().Fields, slices.Clone(old.Row().Values)
	values[i] = convert(f, unit, value, t, fields[i].Type, builtin.PLAssignment)
	f.Slots[v.within.slot] = fail.Must(types.NewRow(fields, values))
}

// lateInto is query, or discard if there are no targets. rules says which errors and effects it has.
func (c *compiler) lateInto(produce producer, targets []*variable, rules intoRules) action {
	unit, record := c.unit, c.recorder(rules.tally)
	return func(f *exec.Frame) signal {
		r := produce(f, rules.limit(targets))
		count := r.count
		if targets != nil && !rules.dynamic {
			count = min(count, 2) // PostgreSQL fetches no more.
		}
		record(f, count)
		switch {
		case targets == nil && r.returnsRows && rules.tally == setsNothing:
			refuseINOUT()
		case targets == nil && r.returnsRows && !rules.discards:
			fail.With(parse.SyntaxError, "query has no destination for result data; use PERFORM to discard it")
		case targets == nil:
		case !r.returnsRows:
			fail.With(parse.SyntaxError, "INTO used with a command that cannot return data")
		case r.count > 1 && (rules.strict || r.changes && !rules.dynamic):
			fail.With("P0003", "query returned more than one row")
		case len(r.rows) > 0:
			storeLate(f, unit, targets, r.fields, r.rows[0])
		case rules.strict:
			fail.With("P0002", "query returned no rows")
		default:
			storeLate(f, unit, targets, r.fields, nil)
		}
		return proceed
	}
}

type intoRules struct {
	tally                     tally
	strict, discards, dynamic bool
}

// limit returns the rows after which a query stops, or 0. As in PostgreSQL, EXECUTE runs its command to the end.
func (r intoRules) limit(targets []*variable) int {
	switch {
	case targets == nil || r.dynamic:
		return 0
	case r.strict:
		return 2
	}
	return 1
}

// batches says how many rows a loop fetches at first, and how many at a time after that.
type batches struct{ first, next int }

func oneByOne(*exec.Frame) batches { return batches{1, 1} }

// batches returns PostgreSQL's, which fetches nothing ahead where a body could commit.
func (c *compiler) batches() func(*exec.Frame) batches {
	isFunction := c.def.Name != "" && !c.def.Procedure
	return func(f *exec.Frame) batches {
		if isFunction || f.Env.InBlock() {
			return batches{10, 50}
		}
		return oneByOne(f)
	}
}

// lateLoop runs a loop's body for each row.
func (c *compiler) lateLoop(l *loop, targets []*variable, produce producer, batchesOf func(*exec.Frame) batches) action {
	unit, found := c.unit, c.found
	return func(f *exec.Frame) (s signal) {
		r, fetch := produce(f, inTurns), batchesOf(f)
		if !r.returnsRows {
			fail.With("42P11", "cannot loop over a statement that returns no rows")
		}
		f.Retain(r.bytes)
		defer f.Retain(-r.bytes)
		if r.reach(fetch.first); len(r.rows) == 0 {
			storeLate(f, unit, targets, r.fields, nil)
		}
		c := &course{loop: l, hold: r.hold}
		c.next = func(f *exec.Frame, i int) bool {
			if i == len(r.rows) {
				r.reach(i + fetch.next)
			}
			if r.reach(i + 1) {
				storeLate(f, unit, targets, r.fields, r.rows[i])
			}
			return i < len(r.rows)
		}
		c.end = func(f *exec.Frame) {
			if r.query != nil {
				r.query.Close()
			}
			f.Slots[found] = types.NewBool(len(r.rows) > 0)
		}
		return c.from(f, 0, nil)
	}
}

// hold makes the rest of a loop's rows, before the transaction of its query ends.
func (r *result) hold(f *exec.Frame) {
	if r.whole || r.changes {
		fail.With("55000", "cannot perform transaction commands inside a cursor loop that is not read-only")
	}
	if r.reach(math.MaxInt); r.query != nil {
		r.bytes += r.query.Retained()
		r.query.Close()
		r.query = nil
	}
	f.Termination.Held += r.bytes
}

// lateYield makes a statement's rows the function's result, or more rows of it.
func (c *compiler) lateYield(produce producer, context builtin.Context) exec.Step {
	yield := c.yieldingLate(context)
	return func(f *exec.Frame) bool {
		r := produce(f, 0)
		yield(f, r)
		f.Count = r.count
		return true
	}
}

func (c *compiler) yieldingLate(context builtin.Context) func(f *exec.Frame, r *result) {
	unit, def := c.unit, c.def
	var tests []plan.DomainTest
	for _, domain := range unit.DomainsOfRow(def) {
		tests = append(tests, unit.DomainTest(domain))
	}
	return func(f *exec.Frame, r *result) {
		if len(r.fields) != len(def.Results) {
			fail.With("42804", "structure of query does not match function result type: it has %d columns, not %d", len(r.fields), len(def.Results))
		}
		for _, row := range r.rows {
			f.Tick()
			for i, p := range def.Results {
				row[i] = testedLate(f, tests[i], convert(f, unit, row[i], r.fields[i].Type, p.Type, context))
			}
			if def.Set {
				f.Return(row...)
			} else {
				copy(f.Slots[len(def.Args):], row)
				f.HasRow = true
			}
		}
	}
}

// testedLate tests a field whose source is not known. NULL passes, since it may stand for a row that was not found.
func testedLate(f *exec.Frame, test plan.DomainTest, v types.Value) types.Value {
	if test == nil || v.IsNull() {
		return v
	}
	return test(f, v)
}
