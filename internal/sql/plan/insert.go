package plan

import (
	"cmp"
	"errors"
	"io"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

func (c *change) insert(n *pg.InsertStmt) *query {
	c.with(n.WithClause, c.scope)
	t := c.table(n.Relation, "INSERT")
	var visible names
	c.target, visible = c.tableItem(t, n.Relation.Alias)
	c.writing, c.command = t, "insert"
	newRow, sites := c.NewSlots(t.Width()), len(c.sites)
	r := c.insertedRows(n.SelectStmt.GetSelectStmt(), n.Cols, n.Override, newRow)
	c.making = c.since(sites)
	insertion := c.write(catalog.OnInsert, c.target.row, newRow, everyColumn(t, newRow))
	w, write := insertion.Writer, plainInsert(insertion.Writer)
	emit := insertion.inserting(write)
	c.updated = slotExpr(column, c.NewSlots(1), types.Bool)
	if n.OnConflictClause != nil {
		c.scope.names = visible
		write = c.onConflict(n.OnConflictClause, insertion)
		emit = stepping(write)
	}
	returning := c.returning(n.ReturningList, n.Relation, newRow)
	if c.upsert != nil {
		c.noteOverwrite(c.upsert, overwriting{c.upsert.set, c.upsertReads, refsOf(valuesOf(returning))})
	}
	write, emit = c.keptVisible(write, emit, newRow)
	return c.finish("Insert", c.batched(r, c.rereadsTarget(), w, everyColumn(t, newRow)), returning, write, emit)
}

// insertedRows is newRows for a list of columns and an OVERRIDING clause as they are written.
func (c *change) insertedRows(stmt *pg.SelectStmt, columns []*pg.Node, override pg.OverridingKind, row int) rel {
	var listed []int
	for _, col := range columns {
		listed = append(listed, c.targetColumn(col.GetResTarget()))
	}
	c.override = override
	r := c.newRows(stmt, listed, row)
	c.override = pg.OverridingKind_OVERRIDING_NOT_SET
	return r
}

func plainInsert(w *exec.Writer) exec.Step {
	if w.Table.Partitioning != nil {
		steps := make([]exec.Step, len(w.Parts))
		for place, part := range w.Parts {
			steps[place] = plainInsert(part)
		}
		return w.Routing(w.New, steps)
	}
	return func(f *exec.Frame) bool {
		if !exec.All(f, w.Before) {
			return false
		}
		w.Validate(f)
		w.Insert(f)
		return exec.All(f, w.After)
	}
}

// insertColumns returns the columns that get values: those listed, or else all.
func (c *change) insertColumns(listed []int) []int {
	for i, ordinal := range listed {
		if slices.Contains(listed[:i], ordinal) {
			fail.With("42701", "column %q specified more than once", c.target.table.Columns[ordinal].Name)
		}
	}
	if listed == nil {
		return exec.Span(0, len(c.target.table.Columns))
	}
	return listed
}

// newRows compiles the source of an INSERT, which puts whole rows in the slots from row on.
func (c *change) newRows(stmt *pg.SelectStmt, listed []int, row int) rel {
	columns := c.insertColumns(listed)
	given := func(n int) []int {
		if n > len(columns) {
			fail.With(parse.SyntaxError, "INSERT has more expressions than target columns")
		} else if n < len(listed) {
			fail.With(parse.SyntaxError, "INSERT has more target columns than expressions")
		}
		return columns[:n]
	}
	if stmt == nil {
		return c.completed(oneRow(), nil, nil, row)
	}
	if len(stmt.ValuesLists) == 0 || stmt.WithClause != nil || stmt.LimitCount != nil || stmt.LimitOffset != nil || len(stmt.SortClause) > 0 {
		var hints []types.Type
		for _, i := range columns {
			hints = append(hints, c.target.table.Columns[i].Type)
		}
		q := c.query(stmt, c.scope, queryOptions{hints: hints, inserted: true})
		return c.completed(q.rel, given(len(q.columns)), q.outputs(), row)
	}
	c.scope.clause = "VALUES"
	var defaults []*expr
	written := make([]*expr, len(c.target.table.Columns))
	rows, orderShows := make([][]exec.Expr, len(stmt.ValuesLists)), false
	var few [][]*expr
	overridden := map[cell]exec.Expr{}
	for r, list := range stmt.ValuesLists {
		items := c.expandRecords(list.GetList().Items)
		if r == 0 {
			columns = given(len(items))
			defaults = c.defaultsBeside(columns)
		}
		requireSameWidth(len(items), len(columns))
		rows[r] = make([]exec.Expr, len(defaults))
		for j, item := range items {
			i := columns[j]
			if len(rows) > 1 && item.GetSetToDefault() == nil && c.takesOnlyDefault(&c.target.table.Columns[i]) {
				given := c.expr(item, c.scope)
				if written[i] = c.store(given, i); given.volatile {
					overridden[cell{r, i}] = given.eval
				}
			} else {
				written[i] = c.assigned(item, i)
			}
			orderShows = orderShows || !written[i].effectless()
		}
		for i, byDefault := range defaults {
			rows[r][i] = cmp.Or(written[i], byDefault).eval
		}
		if len(rows) <= maxListedRows {
			few = append(few, slices.Clone(defaults))
			for _, i := range columns {
				few[r][i] = written[i]
			}
		}
	}
	if len(rows) == 1 {
		c.noteInsert(c.target, written)
		c.noteParents(c.target.table, written)
		return valuesRel(row, rows).does(assigning(row, few[0]))
	} else if orderShows {
		return c.inWrittenOrder(rows, columns, overridden, row)
	} else if few != nil {
		return valuesRel(row, rows).loops(c.listing(row, few))
	}
	return valuesRel(row, rows)
}

// cell is a row of VALUES, and a column of the table.
type cell struct{ row, column int }

// inWrittenOrder is valuesRel for several whole rows, of which some columns are listed. PostgreSQL evaluates those as they are
// written, even if a default overrides them, and then the defaults. Only a single row goes by the order of the table's columns.
func (c *change) inWrittenOrder(rows [][]exec.Expr, listed []int, overridden map[cell]exec.Expr, row int) rel {
	columns := c.target.table.Columns
	order := slices.DeleteFunc(slices.Clone(listed), func(i int) bool { return c.takesOnlyDefault(&columns[i]) })
	given := len(order)
	for i := range columns {
		if !slices.Contains(order, i) {
			order = append(order, i)
		}
	}
	first, values := c.NewSlots(len(order)), make([]*expr, len(order))
	for j, i := range order {
		values[i] = slotExpr(column, first+j, columns[i].Type)
	}
	for r, evals := range rows {
		byColumn := slices.Clone(evals)
		for j, i := range order {
			evals[j] = byColumn[i]
		}
		next := given
		for _, i := range slices.Backward(listed) {
			if !c.takesOnlyDefault(&columns[i]) {
				next--
			} else if unused, then := overridden[cell{r, i}], evals[next]; unused != nil {
				evals[next] = func(f *exec.Frame) types.Value {
					unused(f)
					return then(f)
				}
			}
		}
	}
	r := valuesRel(first, rows)
	r.source = exec.Project(r.source, row, evalsOf(values))
	return r
}

// takesOnlyDefault reports whether a column is an identity that the statement can give no value.
func (c *change) takesOnlyDefault(def *catalog.Column) bool {
	if c.override == pg.OverridingKind_OVERRIDING_USER_VALUE {
		return def.Identity != ""
	}
	return def.Identity == catalog.IdentityAlways && c.override != pg.OverridingKind_OVERRIDING_SYSTEM_VALUE
}

// expandRecords replaces each record.* in a list by the record's fields.
func (c *change) expandRecords(list []*pg.Node) []*pg.Node {
	if !slices.ContainsFunc(list, func(n *pg.Node) bool { return isStar(n.GetColumnRef()) }) {
		return list
	}
	var all []*pg.Node
	for _, n := range list {
		ref := n.GetColumnRef()
		if !isStar(ref) {
			all = append(all, n)
			continue
		}
		for _, field := range c.star(ref, c.scope) {
			all = append(all, pg.MakeColumnRefNode(append(slices.Clone(ref.Fields[:len(ref.Fields)-1]), pg.MakeStrNode(field.name)), ref.Location))
		}
	}
	return all
}

// defaultsBeside returns a row of expressions with the defaults of all columns but these.
func (c *change) defaultsBeside(columns []int) []*expr {
	row := make([]*expr, len(c.target.table.Columns))
	for i := range row {
		if !slices.Contains(columns, i) {
			row[i] = c.columnDefault(i)
		}
	}
	return row
}

// completed makes whole rows from values for some columns.
func (c *change) completed(r rel, columns []int, values []*expr, row int) rel {
	exprs := c.defaultsBeside(columns)
	for j, i := range columns {
		exprs[i] = c.store(values[j], i)
	}
	return r.followedBy(exec.Project(r.source, row, evalsOf(exprs)), assigning(row, exprs))
}

// CopyIn compiles a COPY FROM, which reads rows of its Columns from Run.Input.
func (u *Unit) CopyIn(source *parse.Statement, n *pg.CopyStmt) *Statement {
	s := u.begin(source)
	c := &change{Unit: u, scope: &scope{}, override: pg.OverridingKind_OVERRIDING_SYSTEM_VALUE}
	t := u.table(n.Relation, "INSERT")
	if c.target, _ = u.tableItem(t, nil); u.subjectTo(t) != nil {
		fail.With(pgerr.NotSupported, "COPY FROM not supported with row-level security; use INSERT")
	}
	listed := c.insertColumns(CopyColumns(t.Table, n.Attlist))
	input := &query{first: u.NewSlots(len(listed))}
	for _, i := range listed {
		column := columnsOf(t)[i]
		// A regclass and its kin come as names, which only a cast can look up.
		if scalarOf(column.Type).IsAlias() && !copiesBinary(n) {
			column.Type = types.Text
		}
		input.columns = append(input.columns, column)
	}
	number := u.NewSlots(1)
	input.rel = rel{explain: &node{}, source: func(next exec.Step) exec.Step {
		return func(f *exec.Frame) bool {
			for n := int64(1); ; n++ {
				f.Tick()
				values, err := f.Input()
				if errors.Is(err, io.EOF) {
					return true
				}
				fail.If(err)
				for _, v := range values {
					f.Parsed(v)
				}
				copy(f.Slots[input.first:][:len(listed)], values)
				f.Slots[number] = types.NewInt(n)
				next(f)
			}
		}
	}}
	input.source = exec.Blaming(input.source, number, false)
	row := u.NewSlots(t.Width())
	w := c.write(catalog.OnInsert, c.target.row, row, everyColumn(t, row)).Writer
	values, sites := input.outputs(), len(u.sites)
	for i, e := range values {
		if to := t.Columns[listed[i]].Type; scalarOf(to).IsAlias() {
			e = u.coerce(e, to, builtin.Explicit, "")
		}
		values[i] = u.ranked(e)
	}
	r := c.completed(input.rel, listed, values, row).filter(u.copyConditions(n.WhereClause, t, row))
	c.making = u.since(sites)
	r = c.batched(r, false, w, everyColumn(t, row).union(slots{number}))
	r.source = exec.Blaming(r.source, number, true)
	s.Command, s.Columns, s.Changes, s.rel = "COPY", input.columns, true, c.finish("Copy", r, nil, plainInsert(w), stepping(plainInsert(w))).rel
	u.settlePacing()
	if s.rel.source = u.whole(s.rel.source); !t.Temporary() {
		s.rel.source = before(func(f *exec.Frame) { f.RefuseInReadOnly("COPY FROM") }, s.rel.source)
	}
	return s
}

// copyConditions compiles the WHERE of a COPY, which sees a row after its defaults and before its triggers.
func (u *Unit) copyConditions(where *pg.Node, t *exec.Table, row int) []*expr {
	conditions := u.clause(where, &scope{names: tableNames(t, t.Name, row), noSubqueries: true}, "COPY FROM WHERE conditions")
	for _, slot := range refsOf(conditions) {
		u.need("SELECT", t)
		if t.Columns[slot-row].Generated != "" {
			fail.With("42P10", "generated columns are not supported in COPY FROM WHERE conditions")
		}
	}
	return conditions
}

func copiesBinary(n *pg.CopyStmt) bool {
	return slices.ContainsFunc(n.Options, func(option *pg.Node) bool {
		return option.GetDefElem().Defname == "format" && option.GetDefElem().Arg.GetString_().GetSval() == "binary"
	})
}

// CopyColumns returns the columns that a COPY carries: those listed, or else all that are not generated.
func CopyColumns(t *catalog.Table, listed []*pg.Node) []int {
	ordinals := []int{} // To an insertion, nil would mean all.
	for _, name := range parse.Names(listed) {
		i := ColumnOf(t, name)
		if t.Columns[i].Generated != "" {
			fail.With("42P10", "column %q is a generated column, and cannot be used in COPY", name)
		}
		ordinals = append(ordinals, i)
	}
	for i, column := range t.Columns {
		if len(listed) == 0 && column.Generated == "" {
			ordinals = append(ordinals, i)
		}
	}
	return ordinals
}

// conflicting returns the step that inserts a row into one target, unless it reports a conflict. named has the arbiters of the statement's table.
func (c *change) conflicting(n *pg.OnConflictClause, w *write, named []*exec.IndexWriter) exec.Step {
	arbiters := named
	if w.through != nil {
		arbiters = c.inheritedArbiters(n, w, named)
	}
	return func(f *exec.Frame) bool {
		w.Validate(f)
		for _, index := range arbiters {
			if w.Conflict(f, index, n.Action != pg.OnConflictAction_ONCONFLICT_NOTHING) {
				return true
			}
		}
		w.Insert(f)
		exec.All(f, w.After)
		return false
	}
}

// onConflict compiles the writing of one row of an INSERT ... ON CONFLICT.
func (c *change) onConflict(n *pg.OnConflictClause, w *write) exec.Step {
	arbiters := c.arbiters(n, w.Writer)
	if n.Action == pg.OnConflictAction_ONCONFLICT_NOTHING {
		return w.routing(w.New, func(w *write) exec.Step {
			conflicts := c.conflicting(n, w, arbiters)
			return func(f *exec.Frame) bool { return exec.All(f, w.Before) && !conflicts(f) }
		})
	}
	t := w.Table
	c.need("UPDATE", t)
	c.needSelect()
	excluded := c.NewSlots(len(t.Columns))
	c.scope.names, c.scope.clause = c.scope.and(namesOf("excluded", nil, columnsOf(t), excluded)), "UPDATE"
	list := c.assignments(n.TargetList)
	assign, changed := c.assign(list, w.New)
	where := c.clause(n.WhereClause, c.scope, "WHERE")
	wanted := allTrue(where)
	if refresh := c.refreshing(t, w.Old, c.usedOf(c.staleSlots(t, w.Old)), true); refresh != nil {
		condition := wanted
		wanted = func(f *exec.Frame) bool { return refresh(f) && condition(f) }
	}
	for _, command := range []string{"update", "select"} { // A row that is not the role's is an error here, and no condition may see it.
		if own := c.requiring(t, w.Old, command, false); own != nil {
			condition := wanted
			wanted = func(f *exec.Frame) bool { return own.eval(f).Bool() && condition(f) }
		}
	}
	c.command = "update"
	overwrite := c.write(catalog.OnUpdate, w.Old, w.New, changed)
	c.upsert, c.upsertReads = overwrite, refsOf(where).union(refsOfAssignments(list))
	updates := overwrite.targets()
	updated := c.updated.slot
	return w.routing(w.New, func(w *write) exec.Step {
		conflicts, update := c.conflicting(n, w, arbiters), c.updatingIn(updates[w.place], refuseToMove)
		return func(f *exec.Frame) bool {
			if !exec.All(f, w.Before) {
				return false
			}
			f.Slots[updated] = types.Null
			if conflicts(f) {
				f.Slots[updated] = types.NewBool(true)
				if w.Rewritten(f) {
					fail.With("21000", "ON CONFLICT DO UPDATE command cannot affect row a second time")
				}
				copy(f.Slots[excluded:][:len(t.Columns)], f.Slots[w.New:])
				if !wanted(f) {
					return false
				}
				if assign(f); !update(f) {
					return false
				}
			}
			return true
		}
	})
}

// xmaxOf returns the system column by which clients tell what an upsert did. It is 0 for a row that was inserted. In PostgreSQL
// an updated row has its transaction's id, of the type xid. There are neither here, so it has the least of those ids, as an oid.
func xmaxOf(updated *expr) binding {
	const firstTransactionID = 3
	return binding{"xmax", compose("xmax", types.OID, func(f *exec.Frame) types.Value {
		if updated.eval(f).Bool() {
			return types.NewInt(firstTransactionID)
		}
		return types.NewInt(0)
	}, updated)}
}

// arbiters returns the unique indexes in which a conflict is looked for. nil is the primary key.
func (c *change) arbiters(n *pg.OnConflictClause, w *exec.Writer) (found []*exec.IndexWriter) {
	if n.Infer == nil && n.Action == pg.OnConflictAction_ONCONFLICT_UPDATE {
		fail.With(parse.SyntaxError, "ON CONFLICT DO UPDATE requires inference specification or constraint name")
	}
	var named []*expr
	if n.Infer != nil { // Naming a key lets the statement probe for its values.
		c.needSelect()
	}
	c.namesIndex = true
	for _, elem := range n.Infer.GetIndexElems() {
		if len(elem.GetIndexElem().Opclass)+len(elem.GetIndexElem().Collation) > 0 {
			fail.Unsupported("an operator class or a collation in ON CONFLICT")
		}
		value := elem.GetIndexElem().Expr
		if value == nil {
			value = pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(elem.GetIndexElem().Name)}, n.Location)
		}
		named = append(named, c.expr(value, c.scope))
	}
	given := c.clause(n.Infer.GetWhereClause(), c.scope, "WHERE")
	c.namesIndex = false
	covers := func(a, b []*expr) bool {
		return !slices.ContainsFunc(b, func(e *expr) bool { return !slices.ContainsFunc(a, e.same) })
	}
	fits := func(index *catalog.Index) bool {
		if name := n.Infer.GetConname(); n.Infer == nil || name != "" {
			return n.Infer == nil || index.Constraint && index.Name == name
		}
		values, where := c.indexExprs(w.Table, index, c.target.row)
		return covers(values, named) && covers(named, values) && covers(given, where)
	}
	primary := &catalog.Index{Name: w.Table.KeyName, Constraint: true}
	for _, i := range w.Table.Key {
		primary.Columns = append(primary.Columns, catalog.IndexColumn{Ordinal: i})
	}
	if len(w.Table.Key) > 0 && fits(primary) {
		found = append(found, nil)
	}
	for _, x := range w.Indexes {
		if x.Index.Unique && fits(x.Index) {
			found = append(found, x)
		} else if x.Index.Deferral != catalog.NotDeferrable && fits(x.Index) {
			fail.With("55000", "ON CONFLICT does not support deferrable unique constraints as arbiters")
		}
	}
	switch {
	case found != nil || n.Infer == nil:
	case n.Infer.Conname != "":
		fail.With("42704", "constraint %q for table %q does not exist", n.Infer.Conname, w.Table.Name)
	default:
		refuseArbiter()
	}
	return found
}

func refuseArbiter() {
	fail.With("42P10", "there is no unique or exclusion constraint matching the ON CONFLICT specification")
}
