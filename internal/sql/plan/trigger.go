package plan

import (
	"slices"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// A trigger's function is compiled once for each trigger, so that NEW and OLD have the table's columns
// in slots like any other variable. It runs in the writer's attempt and has no other effect, so a rerun
// fires it again.

// TriggerRows are the records of a trigger's function. Each has a slot that is NULL if there is no such
// row, and then a slot for each column. A function may return the first slot of NEW, which is no row, in place of that record.
type TriggerRows struct {
	Columns  []Column
	Old, New int
}

// triggerVariables are the first arguments of a trigger's function. The last one varies, and the rows follow it.
var triggerVariables = []catalog.Param{
	{Name: "tg_name", Type: types.Name}, {Name: "tg_when", Type: types.Text}, {Name: "tg_level", Type: types.Text},
	{Name: "tg_relid", Type: types.OID}, {Name: "tg_relname", Type: types.Name}, {Name: "tg_table_name", Type: types.Name},
	{Name: "tg_table_schema", Type: types.Name}, {Name: "tg_nargs", Type: types.Int4},
	{Name: "tg_argv", Type: fail.Must(types.ArrayOf(types.Text))}, {Name: "tg_op", Type: types.Text},
}

var eventNames = [...]string{catalog.OnInsert: "INSERT", catalog.OnDelete: "DELETE", catalog.OnUpdate: "UPDATE", catalog.OnTruncate: "TRUNCATE"}

// asTrigger returns a trigger's function with the arguments that it has for a table with these columns.
func asTrigger(fn *catalog.Function, columns []Column) (*catalog.Function, *TriggerRows) {
	def, rows := *fn, &TriggerRows{Columns: columns, Old: len(triggerVariables), New: len(triggerVariables) + 1 + len(columns)}
	def.Args = append(slices.Clone(triggerVariables), make([]catalog.Param, 2*(1+len(columns)))...)
	def.Results = []catalog.Param{{Type: types.Record}}
	return &def, rows
}

// trigger is a trigger, compiled.
type trigger struct {
	*catalog.Trigger
	table    *exec.Table
	function *Routine
	// fixed has the arguments that are the same in every call.
	fixed []types.Value
	react exec.Reaction
	// viewpoint is that of the schema in which function is compiled.
	viewpoint string
}

func (u *Unit) trigger(t *exec.Table, def *catalog.Trigger) *trigger {
	fn := catalog.Find(u.schema.Catalog.Functions, func(f *catalog.Function) bool { return f.OID == def.Function })
	u.relyOnName(catalog.FunctionName(fn.Name), fn.Namespace)
	fn, rows := asTrigger(fn, columnsOf(t))
	g := &trigger{Trigger: def, table: t, viewpoint: u.schema.Viewpoint}
	g.function = u.internalRoutine(internalKey{oid: def.OID}, fn, func(u *Unit) func(*exec.Frame) {
		u.Trigger = rows
		return u.compileBody(fn)
	})

	when, level, argv := "AFTER", "STATEMENT", types.Null
	if def.Before {
		when = "BEFORE"
	}
	if def.ForEachRow {
		level = "ROW"
	}
	var args []types.Value
	for _, arg := range def.Args {
		args = append(args, types.NewText(arg))
		argv = types.NewArray(args).FromZero()
	}
	name := types.NewText(t.Name)
	g.fixed = []types.Value{
		types.NewText(def.Name), types.NewText(when), types.NewText(level), types.NewInt(int64(t.OID)), name, name,
		types.NewText(t.Schema), types.NewInt(int64(len(args))), argv,
	}
	g.react = nowOrLater(g.deferrable(), nil)
	return g
}

func (g *trigger) fire(f *exec.Frame, varying []types.Value) types.Value {
	f.Triggers++
	defer func() { f.Triggers-- }()
	return g.function.call(f, g.fixed, varying)
}

// fireBefore gives the write the row that the function returns, and reports whether it is to go on.
func (g *trigger) fireBefore(f *exec.Frame, w *write) bool {
	f.Triggers++
	defer func() { f.Triggers-- }()
	function := g.function.here(f)
	callee, args, width := function.push(f), len(g.function.Def.Args), len(g.table.Columns)
	g.fillVarying(callee.Slots[copy(callee.Slots, g.fixed):], f, w)
	function.runVetted(callee)
	row := callee.Slots[args]
	fits := func(field types.Field, column catalog.Column) bool { return field.Type.Is(column.Type) }
	switch {
	case !g.ForEachRow || w.event == catalog.OnDelete || row.IsNull():
		f.Pop()
		return !g.ForEachRow || !row.IsNull()
	case row.Kind() != types.KindRow:
		copy(f.Slots[w.New:], callee.Slots[args-width:args])
	case slices.EqualFunc(row.Row().Fields, g.table.Columns, fits):
		copy(f.Slots[w.New:], row.Row().Values)
	default:
		fail.With("42804", "returned row structure does not match the structure of the triggering table")
	}
	f.Pop()
	for i := range g.table.Columns {
		if t := g.table.Columns[i].Type; t.Mod != 0 {
			f.Slots[w.New+i] = fail.Must(types.Conform(t, f.Slots[w.New+i], false))
		}
	}
	return true
}

// varying returns the rest of the function's arguments: the operation, the old row and the new.
func (g *trigger) varying(f *exec.Frame, w *write) []types.Value {
	return g.fillVarying(make([]types.Value, 1+2*(1+len(g.table.Columns))), f, w)
}

func (g *trigger) fillVarying(values []types.Value, f *exec.Frame, w *write) []types.Value {
	width := len(g.table.Columns)
	values[0] = types.NewText(eventNames[w.event])
	put := func(at, row int) {
		values[at] = types.NewInt(0)
		copy(values[at+1:], f.Slots[row:][:width])
	}
	if g.ForEachRow && w.event != catalog.OnInsert {
		put(1, w.Old)
	}
	if g.ForEachRow && w.event != catalog.OnDelete {
		put(2+width, w.New)
	}
	return values
}

// triggerCondition compiles a trigger's WHEN for the rows that start at two slots.
func (u *Unit) triggerCondition(t *exec.Table, def *catalog.Trigger, oldRow, newRow int) (e *expr) {
	if def.When == "" {
		return constantExpr(types.NewBool(true), types.Bool)
	}
	u.stored(nil, 0, "trigger WHEN conditions", func(s *scope) {
		s.names = namesOf("old", nil, columnsOf(t), oldRow).and(namesOf("new", nil, columnsOf(t), newRow))
		e = u.condition(u.schema.parse(def.When), s, "WHEN")
	})
	return e
}

// TriggerColumns compiles a trigger's WHEN, and returns the ordinals of the columns that it reads of each row.
func (u *Unit) TriggerColumns(t *exec.Table, def *catalog.Trigger) (ofOld, ofNew []int) {
	width := len(t.Columns)
	for _, slot := range u.triggerCondition(t, def, 0, width).refs {
		if slot < width {
			ofOld = append(ofOld, slot)
		} else {
			ofNew = append(ofNew, slot-width)
		}
	}
	return ofOld, ofNew
}

// triggers compiles those of a write's triggers that are chosen. For each it calls do if the
// condition holds. It returns the steps for each row, and adds those for the statement to perStatement.
func (u *Unit) triggers(w *write, chosen func(*catalog.Trigger) bool, perStatement *[]exec.Step, do func(g *trigger, f *exec.Frame) bool) (perRow []exec.Step) {
	for _, def := range w.Table.Triggers {
		if !chosen(def) || !w.fires(def, u.schema.at.Replica) {
			continue
		}
		g, wanted := u.trigger(w.Table, def), u.triggerCondition(w.Table, def, w.Old, w.New).eval
		step := func(f *exec.Frame) bool { return !wanted(f).Bool() || do(g, f) }
		if def.ForEachRow {
			perRow = append(perRow, step)
		} else {
			*perStatement = append(*perStatement, step)
		}
		if def.Before {
			u.volatileCalls = append(u.volatileCalls, g.function) // It runs before the statement's last read.
			u.sites = append(u.sites, site{routine: g.function})
		}
		u.hasAfterTrigger = u.hasAfterTrigger || !def.Before
	}
	return perRow
}

func (u *Unit) beforeTriggers(w *write) []exec.Step {
	defer u.asChildsOwner()()
	var opening []exec.Step
	perRow := u.triggers(w, func(def *catalog.Trigger) bool { return def.Before }, &opening, func(g *trigger, f *exec.Frame) bool { return g.fireBefore(f, w) })
	if len(opening) > 0 {
		subject := w.subject()
		u.opening, u.reacts = append(u.opening, func(f *exec.Frame) bool { return !f.Open(subject) || exec.All(f, opening) }), true
	}
	return perRow
}

func (w *write) subject() exec.Subject { return exec.Subject{Table: w.Table.OID, Event: w.event} }

// foreignKeyTriggers begins the names of the triggers that are PostgreSQL's foreign keys. They fire in the order of names among the rest.
const foreignKeyTriggers = "RI_ConstraintTrigger"

// afterTriggers returns the steps that queue a row's triggers: those that come before its foreign keys, and the others.
func (u *Unit) afterTriggers(w *write) (early, late []exec.Step) {
	var closing []exec.Step
	queue := func(g *trigger, f *exec.Frame) bool {
		f.Queue(g.react, g.varying(f, w))
		return true
	}
	early = u.triggers(w, func(def *catalog.Trigger) bool { return !def.Before && def.Name < foreignKeyTriggers }, &closing, queue)
	late = u.triggers(w, func(def *catalog.Trigger) bool { return !def.Before && def.Name >= foreignKeyTriggers }, &closing, queue)
	if len(closing) > 0 {
		// An upsert ends its UPDATE before its INSERT.
		u.closing, u.reacts = slices.Insert(u.closing, 0, exec.Closing(w.subject(), closing)), true
	}
	return early, late
}

func (g *trigger) deferrable() exec.Deferred {
	settle := func(f *exec.Frame, d exec.Deferred) {
		if len(d.Values) != 1+2*(1+len(g.table.Columns)) {
			fail.With("55006", "cannot change the columns of %q because it has pending trigger events", g.table.Name)
		}
		if g.Deferral != catalog.NotDeferrable { // It may run after its statement has ended.
			g.function.compile()
			defer HostOf(f).Enter(g.function.unit)()
		}
		g.fire(f, d.Values)
	}
	return exec.Deferred{
		Constraint: g.OID, Deferral: g.Deferral, Tables: [2]uint32{g.table.OID}, Settle: settle,
		Viewpoint: g.viewpoint, Stable: volatility(g.function.Def) != builtin.Volatile,
	}
}

// FireOnTruncate runs the triggers that come before a TRUNCATE of some tables, or those that come after.
func (s *Schema) FireOnTruncate(run *exec.Run, tables []*catalog.Table, before bool) {
	f := run.Push(&exec.Layout{})
	host, held := HostOf(f), NewUnit(s)
	for _, t := range tables {
		held.tableByOID(t.OID)
	}
	defer host.Enter(held)()
	for _, t := range tables {
		for _, def := range s.Catalog.TableByOID(t.OID).Triggers {
			if def.Before == before && def.Fires(catalog.OnTruncate, nil, s.at.Replica) {
				host.Latest(held).fireOnTruncate(run, t.OID, def) // The trigger before may have changed the schema.
			}
		}
	}
	run.Pop()
}

func (s *Schema) fireOnTruncate(run *exec.Run, table uint32, def *catalog.Trigger) {
	u := NewUnit(s)
	w := newWrite(u.tableByOID(table), catalog.OnTruncate, 0, 0, nil)
	g, wanted := u.trigger(w.Table, def), u.triggerCondition(w.Table, def, w.Old, w.New).eval
	f := run.Push(&u.Layout)
	defer HostOf(f).Enter(u)()
	if wanted(f).Bool() {
		g.fire(f, g.varying(f, w))
	}
	run.Pop()
}
