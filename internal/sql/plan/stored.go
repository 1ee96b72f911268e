package plan

import (
	"fmt"
	"slices"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

const defaultClause = "DEFAULT expressions"

// stored runs compile in the scope of an expression from the catalog, which sees one row of t in
// the slots from row on, or none if t is nil, and nothing of the statement.
func (u *Unit) stored(t *exec.Table, row int, clause string, compile func(s *scope)) {
	source, variables, within := u.source, u.Variables, u.inStoredExpr
	u.source, u.Variables, u.inStoredExpr = nil, nil, true
	defer func() { u.source, u.Variables, u.inStoredExpr = source, variables, within }()
	s := &scope{clause: clause, noSubqueries: true}
	if t != nil {
		s.names = namesOf(t.Name, nil, columnsOf(t), row).in(t.Schema, nil)
	}
	defer u.asChildsOwner()()
	u.AsStored(func() { compile(s) })
}

// forAllSessions keeps the session's styles out of what is compiled, until restore is called.
func (u *Unit) forAllSessions() (restore func()) {
	outer := u.sameForAll
	u.sameForAll = true
	return func() { u.sameForAll = outer }
}

func (u *Unit) defaultValue(text string, t types.Type, name string) *expr {
	e := constantExpr(types.Null, t)
	if text != "" {
		u.stored(nil, 0, defaultClause, func(s *scope) {
			e = u.coerce(u.expr(u.schema.parse(text), s), t, builtin.Assignment, fmt.Sprintf("column %q", name))
		})
	}
	return e
}

// Default compiles the default of a column or a parameter.
func (u *Unit) Default(text string, t types.Type, name string) (value exec.Expr, volatile bool) {
	e := u.defaultValue(text, t, name)
	return e.eval, e.volatile
}

// generatedValue compiles a generated column of the row that starts at a slot.
func (u *Unit) generatedValue(t *exec.Table, row, ordinal int) (e *expr) {
	defer u.forAllSessions()()
	column := &t.Columns[ordinal]
	u.stored(t, row, "column generation expressions", func(s *scope) {
		e = u.coerce(u.expr(u.schema.parse(column.Generated), s), column.Type, builtin.Assignment, fmt.Sprintf("column %q", column.Name))
	})
	return e
}

// GeneratedFrom compiles a generated column, and returns the ordinals of the columns that it reads.
func (u *Unit) GeneratedFrom(t *exec.Table, ordinal int) []int {
	e := u.generatedValue(t, 0, ordinal)
	if e.mutable {
		fail.With("42P17", "generation expression is not immutable")
	}
	if slices.ContainsFunc(e.refs, func(i int) bool { return t.Columns[i].Generated != "" }) {
		fail.With("42P17", "cannot use a generated column in a column generation expression")
	}
	return e.refs
}

func (u *Unit) storedCondition(t *exec.Table, row int, text, clause string) (e *expr) {
	u.stored(t, row, clause, func(s *scope) { e = u.condition(u.schema.parse(text), s, clause) })
	return e
}

// CheckColumns compiles a CHECK constraint, and returns the ordinals of the columns that it reads.
func (u *Unit) CheckColumns(t *exec.Table, text string) []int {
	return u.storedCondition(t, 0, text, "check constraints").refs
}

// IndexColumns returns the ordinals of the columns on which an index depends.
func (u *Unit) IndexColumns(t *exec.Table, index *catalog.Index) []int {
	values, where := u.indexExprs(t, index, 0)
	return refsOf(slices.Concat(values, where))
}

// IndexCallsFunctions reports whether an index's expressions or predicate call a user's function.
func (s *Schema) IndexCallsFunctions(t *catalog.Table, index *catalog.Index) bool {
	if !index.IsComputed() {
		return false
	}
	u := NewUnit(s)
	u.indexExprs(exec.NewTable(t), index, 0)
	return len(u.otherCalls) > 0
}

// IndexTakesWholeRow reports whether an index's expressions or predicate would use a column that was added to its table.
func (s *Schema) IndexTakesWholeRow(t *exec.Table, index *catalog.Index) bool {
	u := NewUnit(s)
	u.indexExprs(t, index, 0)
	return u.takesWholeRow
}

// indexExprs returns the values that an index holds of a row, and the conditions on which it does.
func (u *Unit) indexExprs(t *exec.Table, index *catalog.Index, row int) (values, where []*expr) {
	defer u.forAllSessions()()
	for _, c := range index.Columns {
		if c.Expr == "" {
			values = append(values, slotExpr(column, row+c.Ordinal, t.Columns[c.Ordinal].Type))
			continue
		}
		u.stored(t, row, "index expressions", func(s *scope) { values = append(values, u.known(u.expr(u.schema.parse(c.Expr), s))) })
	}
	if index.Where != "" {
		where = u.storedCondition(t, row, index.Where, "index predicates").terms("and")
	}
	return values, where
}

// IndexType returns the type of one of an index's columns.
func (u *Unit) IndexType(t *exec.Table, index *catalog.Index, column int) types.Type {
	values, _ := u.indexExprs(t, index, 0)
	return values[column].typ
}

// indexWriter also returns the slots of the new row on which the entry depends.
func (u *Unit) indexWriter(t *exec.Table, index *catalog.Index, oldRow, newRow int) (*exec.IndexWriter, slots) {
	w := &exec.IndexWriter{Table: t, Index: index}
	var all []*expr
	entry := func(row int) exec.Entry {
		calls := len(u.otherCalls)
		values, where := u.indexExprs(t, index, row)
		if index.Sparse {
			where = append(where, isNull(values[0], false))
		}
		w.Types, all = typesOf(values), slices.Concat(values, where)
		e := exec.Entry{Row: row, Columns: evalsOf(values), Scratch: u.NewSlots(len(values)), Calls: len(u.otherCalls) > calls}
		if where != nil {
			e.Where = and(where...).eval
		}
		return e
	}
	u.oldEntryOf = t
	w.Old = entry(oldRow)
	u.oldEntryOf = nil
	if u.cascading {
		w.Old.Where = u.lent(t, w.Old.Where)
		for i, value := range w.Old.Columns {
			w.Old.Columns[i] = u.lent(t, value)
		}
	}
	w.New = entry(newRow)
	if slices.ContainsFunc(all, func(e *expr) bool { return e.mutable }) {
		fail.With("42P17", "functions in an index's expressions and predicate must be marked IMMUTABLE")
	}
	for i, c := range index.Columns {
		if !w.Types[i].Ordered() {
			fail.With("42704", "data type %s has no default operator class for access method \"btree\"", w.Types[i])
		}
		w.Orders, w.Names = append(w.Orders, c.Order), append(w.Names, Untagged(c.Expr))
		if c.Expr == "" {
			w.Names[i] = t.Columns[c.Ordinal].Name
		}
	}
	return w, refsOf(all)
}

// writer compiles the upkeep of t for a statement that can change only these slots of the new row.
func (u *Unit) writer(t *exec.Table, oldRow, newRow int, changed slots) *exec.Writer {
	return u.upkeep(t, oldRow, newRow, changed).Writer
}

// upkeep is a Writer, with the expressions of its checks, and the slots of the new row that those and its indexes read.
type upkeep struct {
	*exec.Writer
	checks []*expr
	reads  slots
}

func (u *Unit) upkeep(t *exec.Table, oldRow, newRow int, changed slots) upkeep {
	u.Writes = true
	return u.bareUpkeep(t, oldRow, newRow, changed)
}

// bareUpkeep leaves the writing itself out of the unit's effects, which so are those of the expressions alone.
func (u *Unit) bareUpkeep(t *exec.Table, oldRow, newRow int, changed slots) upkeep {
	w := upkeep{Writer: &exec.Writer{Table: t, Old: oldRow, New: newRow}}
	w.KeyChanges = slices.ContainsFunc(t.Key, func(i int) bool { return changed.has(newRow + i) })
	for i, c := range t.Columns {
		if c.NotNull && changed.has(newRow+i) {
			w.NotNull = append(w.NotNull, i)
		}
	}
	for _, check := range t.Checks {
		e := u.storedCondition(t, newRow, check.Expr, "check constraints")
		// Values that stay need no test if they are sure to have passed it. A user's function may have been replaced.
		passed := !check.NotValid && !check.Doubted && !e.mutable && e.effectless() && len(e.refs) > 0
		if !passed || e.refs.meets(changed) {
			w.Checks = append(w.Checks, exec.Check{Name: check.Name, Expr: e.eval})
			w.checks, w.reads = append(w.checks, e), w.reads.union(e.refs)
		}
	}
	for _, index := range t.Indexes {
		switch x, reads := u.indexWriter(t, index, oldRow, newRow); {
		case !w.KeyChanges && !reads.meets(changed) && len(changed) < len(t.Columns):
		case !index.Exists():
			w.Builds = append(w.Builds, exec.Build{Progress: index.Progress, Index: x})
		default:
			w.Indexes, w.reads = append(w.Indexes, x), w.reads.union(reads)
		}
	}
	if next := t.Successor; next != nil {
		w.Builds = append(w.Builds, exec.Build{Progress: next.Progress, Successor: u.writer(exec.NewTable(next), oldRow, newRow, everyColumn(t, newRow))})
	}
	return w
}

func everyColumn(t *exec.Table, row int) slots { return exec.Span(row, len(t.Columns)) }

// Backfill fills an index or a table from the rows of another table.
type Backfill struct {
	exec.Backfill
	unit *Unit
	// keyFollows says that the key of a successor's row can be computed again from the old row.
	keyFollows bool
}

// BackfillIndex compiles the filling of an index.
func (s *Schema) BackfillIndex(def *catalog.Table, index *catalog.Index) *Backfill {
	def, index = settled(def, index)
	u, t := NewUnit(s.seenBy(def.Owner)), exec.NewTable(def)
	row := u.NewSlots(t.Width())
	x, _ := u.indexWriter(t, index, row, row)
	return &Backfill{Backfill: exec.Backfill{Build: exec.Build{Progress: index.Progress, Index: x}, From: t, Row: row, Prepare: proceed}, unit: u}
}

// BackfillTable compiles the copying of a table's rows into another table, whose constraints they
// must meet. A column is computed from the old row if using has an expression for it. Otherwise it is
// copied from that of the same name, or else is generated or gets its default.
func (s *Schema) BackfillTable(fromDef, toDef *catalog.Table, using map[string]string) *Backfill {
	u, from, to := NewUnit(s.seenBy(fromDef.Owner)), exec.NewTable(fromDef), exec.NewTable(catalog.Clone(toDef).Validated())
	row, newRow := u.NewSlots(from.Width()), u.NewSlots(to.Width())
	values := make([]*expr, len(to.Columns))
	for i, c := range to.Columns {
		switch j := from.Column(c.Name); {
		case using[c.Name] != "":
			u.stored(from, row, "transform expressions", func(in *scope) { values[i] = u.expr(s.parse(using[c.Name]), in) })
		case j >= 0:
			values[i] = u.relabeled(slotExpr(variable, row+j, from.Columns[j].Type))
		case c.Generated != "":
			values[i] = u.generatedValue(to, newRow, i)
		default:
			values[i] = u.defaultOf(toDef, i)
		}
		values[i] = u.coerce(values[i], c.Type, builtin.Assignment, fmt.Sprintf("column %q", c.Name))
	}
	unseen := u.unseen(u.since(0))
	w := u.bareUpkeep(to, newRow, newRow, everyColumn(to, newRow)).Writer
	build := exec.Build{Progress: to.Progress, Successor: w}
	prepare := exec.Assign(newRow, evalsOf(values), proceed)
	if refresh := u.refreshing(from, row, u.usedOf(u.staleSlots(from, row)), true); refresh != nil {
		prepare = exec.Filter(exec.OneRow, refresh)(prepare)
	}
	unsure := func(i int) bool {
		return from.Column(to.Columns[i].Name) < 0 || !values[i].effectless() || values[i].mutable
	}
	u.settlePacing()
	return &Backfill{exec.Backfill{Build: build, From: from, Row: row, Prepare: prepare, Unseen: unseen}, u, !to.Keyless() && !slices.ContainsFunc(to.Key, unsure)}
}

// Effects returns those of the expressions that it computes.
func (b *Backfill) Effects() Effects { return b.unit.AllEffects() }

// Acts reports whether those expressions may write, notify, or draw from a sequence.
func (b *Backfill) Acts() bool { return b.Effects().Writes || b.unit.ActsInFunctions() }

// CallsFunctions reports whether they call a function that a user has written.
func (b *Backfill) CallsFunctions() bool { return b.unit.CallsFunctions() }

// NeedsConnection reports whether they may use anything of their session beside its role and its time zone.
func (b *Backfill) NeedsConnection() bool {
	e := b.Effects()
	return e.Local || e.ReadsSettings || e.UsesTables || b.Acts() || b.unit.actingNatives > 0 || b.CallsFunctions()
}

// Run does a batch, and returns what is left and how many rows it has been through.
func (b *Backfill) Run(run *exec.Run, batch exec.Batch) (rest exec.Pass, rows int) {
	b.inFrame(run, func(f *exec.Frame) { rest, rows = b.Backfill.Run(f, batch) })
	return rest, rows
}

// RunAll does all the filling, with a scan that is checked like any other.
func (b *Backfill) RunAll(run *exec.Run) { b.inFrame(run, b.All) }

func (b *Backfill) inFrame(run *exec.Run, work func(*exec.Frame)) {
	b.unit.relyOnRelation(b.From.Namespace, b.From.Name)
	if b.unit.AllEffects().ReadsCatalog {
		run.RelyOnCatalog()
	}
	run.Tx.Rely(b.unit.Checked())
	defer b.unit.schema.ActAs(run, b.From.Owner)()
	work(run.Push(&b.unit.Layout))
	run.Pop()
}

// Validator compiles a check of all a table's rows against its NOT NULL and CHECK constraints.
func (s *Schema) Validator(def *catalog.Table, interrupt Interrupt) (layout *exec.Layout, w *exec.Writer) {
	u, t := NewUnit(s.seenBy(def.Owner)), exec.NewTable(def)
	row := u.NewSlots(t.Width())
	u.Interruptibly(interrupt, func() { w = u.writer(t, row, row, everyColumn(t, row)) })
	return &u.Layout, w
}

func proceed(*exec.Frame) bool { return true }
