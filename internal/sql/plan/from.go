package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// joinSet is a FROM clause with its joins flattened, so that they can be made in any order.
type joinSet struct {
	items []*item
	where []*expr
}

// item is one input of a join: a table, a query, or joins that must be made apart.
type item struct {
	name   string
	table  *exec.Table
	row    int
	query  *query
	nested *joinSet
	full   *fullJoin

	// slots are those that it fills, and outer those of other inputs and levels that it reads.
	slots, outer slots
	// An optional item is the nullable side of an outer join, on these conditions.
	optional   bool
	on         []*expr
	isSubquery bool
	// witness is NULL only if an outer join has found no row. An item that no join can leave out may have none.
	witness *expr
	// inherited is what a table's columns must equal, because they are joined to others that do.
	inherited []fact
	// pushdown has what the readers of a volatile block ask of this input.
	pushdown *pushdown
	// views are those through which it is part of the join, the outermost first.
	views []*catalog.View
	// lock is how a table is locked, if its Mode says that it is.
	lock exec.Lock
	// stale has the slots of a table's columns whose stored values may not be used as they are.
	stale slots
	// guarded says that policies hide some of the table's rows, which no other condition may then see.
	guarded bool
	// isTarget says that the statement writes the table's rows.
	isTarget bool
	// access is how a table is read, once that has been compiled.
	access *exec.Access
	// patched is set on the target of an exec.Patch, and has the columns that must be decoded.
	patched []bool
}

func queryItem(q *query) *item {
	return &item{query: q, slots: q.outputSlots().union(q.failureSlots()), outer: q.outer}
}

func (it *item) column(i int) *expr { return slotExpr(column, it.row+i, it.table.Columns[i].Type) }

// useOf returns what the conflict check is to watch of a table's row, for some of its slots.
func (it *item) useOf(needed slots) *txn.Use { return it.table.UseOf(it.wanting(needed)) }

// wanting says of each of its slots whether that is among some.
func (it *item) wanting(needed slots) []bool {
	want := make([]bool, len(it.slots))
	for i, slot := range it.slots {
		want[i] = needed.has(slot)
	}
	return want
}

// keySlots returns the slots that make up a table row's key.
func (it *item) keySlots() slots {
	if it.table.Keyless() {
		return slots{it.row + len(it.table.Columns)}
	}
	var all slots
	for _, i := range it.table.Key {
		all = all.union(slots{it.row + i})
	}
	return all
}

func (j *joinSet) slots() slots {
	var all slots
	for _, it := range j.items {
		all = all.union(it.slots)
	}
	return all
}

// witness returns that of an item which is in every row of the set.
func (j *joinSet) witness() *expr {
	return j.items[slices.IndexFunc(j.items, func(it *item) bool { return !it.optional })].witness
}

// witnessed gives a query a witness, if an outer join may leave it out. Its own columns may all be NULL anyway.
func (u *Unit) witnessed(it *item) *item {
	if it.query == nil || u.nullable == 0 {
		return it
	}
	q, slot := *it.query, u.NewSlots(1)
	q.source = exec.Project(q.source, slot, []exec.Expr{constantExpr(types.NewBool(true), types.Bool).eval})
	it.query, it.slots, it.witness = &q, it.slots.union(slots{slot}), slotExpr(column, slot, types.Bool)
	return it
}

func (j *joinSet) eachTable(visit func(*item)) {
	for _, it := range j.items {
		if it.table != nil {
			visit(it)
		} else if it.nested != nil {
			it.nested.eachTable(visit)
		} else if it.full != nil {
			it.full.left.eachTable(visit)
			it.full.right.eachTable(visit)
		}
	}
}

func (j *joinSet) add(other *joinSet) {
	j.items, j.where = append(j.items, other.items...), append(j.where, other.where...)
	if len(j.items) > maxJoin {
		fail.With(pgerr.LimitExceeded, "a query may join at most %d tables", maxJoin)
	}
}

// outer returns the slots of other inputs and levels that the set reads.
func (j *joinSet) outer() slots {
	outer := refsOf(j.where)
	for _, it := range j.items {
		outer = outer.union(it.outer).union(refsOf(it.on))
	}
	return outer.without(j.slots())
}

// asOptional returns the set as the nullable side of an outer join with another.
func (j *joinSet) asOptional(other *joinSet, on []*expr) *joinSet {
	it := j.items[0]
	if len(j.items) > 1 {
		all, others := j.where, other.slots()
		j.where = nil
		for _, c := range all {
			if c.refs.meets(others) { // It is from a LATERAL subquery.
				on = append(on, c)
			} else {
				j.where = append(j.where, c)
			}
		}
		it = &item{nested: j, slots: j.slots(), outer: j.outer()}
	} else {
		on = slices.Concat(on, j.where)
	}
	it.optional, it.on = true, on
	return &joinSet{items: []*item{it}}
}

// from resolves a FROM clause, and adds its names to s.
func (u *Unit) from(list []*pg.Node, s *scope) *joinSet {
	all := &joinSet{}
	for _, n := range list {
		set, visible := u.fromEntry(n, s)
		all.add(set)
		s.names = s.and(visible)
		u.followShared(s.names)
	}
	return all
}

// fromEntry resolves one entry. s has the names that a LATERAL entry may use.
func (u *Unit) fromEntry(node *pg.Node, s *scope) (*joinSet, names) {
	var it *item
	var visible names
	switch n := node.Node.(type) {
	case *pg.Node_JoinExpr:
		return u.joinExpr(n.JoinExpr, s)
	case *pg.Node_RangeVar:
		if v := u.viewNamed(n.RangeVar, s); v != nil {
			u.countQuery()
			return u.viewEntry(v, n.RangeVar)
		}
		it, visible = u.namedEntry(n.RangeVar, s)
	case *pg.Node_RangeFunction:
		it, visible = u.functionEntry(n.RangeFunction, s)
	case *pg.Node_RangeSubselect:
		return u.subqueryEntry(n.RangeSubselect, s)
	default:
		fail.Unsupported("%s", feature(node))
	}
	return u.entryOf(it, visible), visible
}

// entryOf makes a set of one input, whose names are those of one relation.
func (u *Unit) entryOf(it *item, visible names) *joinSet {
	u.countQuery()
	u.noteFolding(valuesOf(visible.columns))
	if it.query != nil {
		it.query.raiseOnReading(valuesOf(visible.columns))
	}
	r := &visible.relations[0]
	it = u.witnessed(it)
	it.name, r.slots, r.witness = r.name, it.slots, it.witness
	return &joinSet{items: []*item{it}, where: u.rowFilter(it, "select")}
}

func (u *Unit) namedEntry(n *pg.RangeVar, s *scope) (*item, names) {
	q := u.cteReference(n, s)
	if q == nil {
		var view *Routine
		if u.at(n.Location, func() { view = u.systemView(n) }); view != nil {
			it, visible := u.systemEntry(view, n)
			in, _ := u.Locate(n)
			return it, visible.in(in.Schema, n.Alias)
		} else if sequence := u.findSequence(n); sequence != nil {
			q = u.sequenceRow(sequence)
			visible := namesOf(n.Relname, n.Alias, q.columns, q.first).in(sequence.Schema, n.Alias)
			u.followEntry(sequence.Object(), n, visible)
			return queryItem(q), visible
		}
	}
	if q != nil {
		return queryItem(q), namesOf(n.Relname, n.Alias, q.columns, q.first)
	}
	t := u.table(n, "SELECT")
	it, visible := u.tableItem(asNamed(t, n), n.Alias)
	u.followEntry(t.Object(), n, visible)
	return it, visible
}

// TableOID is the last result of a system catalog. It is the column tableoid, which a star leaves out.
const TableOID = "tableoid"

func (u *Unit) systemEntry(view *Routine, n *pg.RangeVar) (*item, names) {
	q := u.callRows(&call{name: n.Relname, routine: view})
	last := len(q.columns) - 1
	if q.columns[last].Name != TableOID {
		return queryItem(q), namesOf(n.Relname, n.Alias, q.columns, q.first)
	}
	visible := namesOf(n.Relname, n.Alias, q.columns[:last], q.first)
	visible.relations[0].hidden = []binding{{TableOID, q.output(last)}}
	return queryItem(q), visible
}

func columnsOf(t *exec.Table) []Column {
	columns := make([]Column, len(t.Columns))
	for i, c := range t.Columns {
		columns[i] = Column{Name: c.Name, Type: c.Type, Origin: Origin{t.OID, i}, Collation: c.Collation, Domain: c.Domain}
	}
	return columns
}

func (u *Unit) tableItem(t *exec.Table, alias *pg.Alias) (*item, names) {
	row := u.NewSlots(t.Width())
	visible := namesOf(t.Name, alias, columnsOf(t), row).of(t.OID).in(t.Schema, alias)
	it := &item{name: visible.relations[0].name, table: t, row: row, slots: exec.Span(row, t.Width()), stale: u.staleSlots(t, row)}
	if t.Keyless() {
		it.witness = slotExpr(column, it.keySlots()[0], types.Bytea)
	} else {
		it.witness = it.column(t.Key[0])
	}
	return it, u.withCTID(visible.withTableOID(t, row, it.witness), it)
}

func (u *Unit) functionEntry(n *pg.RangeFunction, s *scope) (*item, names) {
	if len(n.Functions) != 1 {
		fail.Unsupported("ROWS FROM")
	}
	written := n.Functions[0].GetList().Items[0]
	declared := slices.Concat(n.Coldeflist, n.Functions[0].GetList().Items[1].GetList().GetItems()) // the latter within ROWS FROM
	name, _ := columnName(written)
	var q *query
	var rowType uint32
	var ofJSON bool
	volatiles := u.volatiles
	s.clause = "functions in FROM"
	switch fn := written.GetFuncCall(); {
	case len(declared) > 0:
		q, ofJSON = u.declaredRows(fn, declared, s), true
	case name == "unnest" && len(fn.GetArgs()) > 1 && u.meansBuiltin(fn, s):
		q = u.unnestAll(fn, s)
	case fn != nil && fn.Over == nil && !(builtin.IsAggregate(name) && u.meansBuiltin(fn, s)) && !isAggregateSyntax(fn):
		c := u.resolve(fn, s)
		q, rowType, ofJSON = u.callRows(c), u.rowTypeOf(c.routine), c.record != nil
	default:
		e := u.known(u.expr(written, s))
		q = u.project(oneRow(), []binding{{value: e}})
		q.outer = e.refs
	}
	if s.clause = ""; u.volatiles > volatiles && len(q.outer) == 0 && (s.parent != nil || len(u.views) > 0) {
		q.source = u.onceIfCorrelated(*q, s)
	}
	q, spread := u.spreadComposite(q)
	if q.columns[0].Name == "" {
		q.columns[0].Name = name
		if n.Alias != nil {
			q.columns[0].Name = n.Alias.Aliasname
		}
	}
	if n.Ordinality {
		q = u.numbered(q)
	}
	visible := namesOf(name, n.Alias, q.columns, q.first)
	visible.relations[0].scalar = len(q.columns) == 1 && !ofJSON && !spread
	u.followFunctionEntry(n, visible.of(rowType).relations[0])
	return queryItem(q), visible
}

func oneRow() rel {
	return rel{source: exec.OneRow, rows: 1, one: true, explain: &node{label: "Result"}}.does(assigning(0, nil))
}

// numbered adds the column of WITH ORDINALITY.
func (u *Unit) numbered(q *query) *query {
	counter, r := u.NewSlots(1), q.rel
	r.source = before(func(f *exec.Frame) { f.Slots[counter] = types.NewInt(0) }, q.source)
	ordinality := compose("ordinality", types.Int8, func(f *exec.Frame) types.Value {
		f.Slots[counter] = types.NewInt(f.Slots[counter].Int() + 1)
		return f.Slots[counter]
	})
	result := u.project(r, append(namesOf("", nil, q.columns, q.first).columns, binding{"ordinality", ordinality}))
	result.outer = q.outer
	return result
}

// before calls start each time that source is run.
func before(start func(*exec.Frame), source exec.Source) exec.Source {
	return func(next exec.Step) exec.Step {
		run := source(next)
		return func(f *exec.Frame) bool {
			start(f)
			return run(f)
		}
	}
}

func (u *Unit) joinExpr(n *pg.JoinExpr, s *scope) (*joinSet, names) {
	if n.JoinUsingAlias != nil {
		fail.Unsupported("an alias for USING")
	}
	if n.Jointype != pg.JoinType_JOIN_INNER {
		defer func(was slots) { s.beyondOuterJoin = was }(s.beyondOuterJoin)
		s.beyondOuterJoin = s.slots()
	}
	keepsRight := n.Jointype == pg.JoinType_JOIN_RIGHT || n.Jointype == pg.JoinType_JOIN_FULL
	left, leftNames := u.joinSide(n.Larg, s, keepsRight)
	var right *joinSet
	var rightNames names
	lateral := s.names
	if !keepsRight {
		lateral = s.and(leftNames)
	}
	s.within(lateral, func() {
		right, rightNames = u.joinSide(n.Rarg, s, n.Jointype == pg.JoinType_JOIN_LEFT || n.Jointype == pg.JoinType_JOIN_FULL)
	})
	visible := leftNames.and(rightNames)
	u.followShared(visible)
	var on []*expr
	s.within(visible, func() { on = u.clause(n.Quals, s, "JOIN conditions") })
	if n.IsNatural || len(n.UsingClause) > 0 {
		visible.columns, on = u.using(n, leftNames.columns, rightNames.columns, s)
	}
	switch n.Jointype {
	case pg.JoinType_JOIN_LEFT:
		left.add(right.asOptional(left, on))
	case pg.JoinType_JOIN_RIGHT:
		right.add(left.asOptional(right, on))
		left = right
	case pg.JoinType_JOIN_FULL:
		left = newFullJoin(left, right, on)
	default:
		right.where = append(right.where, on...)
		left.add(right)
	}
	if n.Alias != nil {
		if len(n.Alias.Colnames) > 0 {
			fail.Unsupported("renaming the columns of a join")
		}
		visible.columns = slices.DeleteFunc(slices.Clone(visible.columns), func(b binding) bool { return isOutsideJoin(b.name) })
		join := relation{name: n.Alias.Aliasname, columns: visible.columns, slots: left.slots(), join: true}
		for _, r := range visible.relations {
			join.parts = append(append(join.parts, r.oid), r.parts...)
		}
		visible.relations = []relation{join}
	}
	return left, visible
}

// joinSide is fromEntry for a side of a join, which the join may fill with NULLs.
func (u *Unit) joinSide(n *pg.Node, s *scope, nullable bool) (*joinSet, names) {
	if nullable {
		u.nullable++
		defer func() { u.nullable-- }()
	}
	return u.fromEntry(n, s)
}

// using returns the columns and the conditions of a join with USING or NATURAL.
func (u *Unit) using(n *pg.JoinExpr, left, right []binding, s *scope) (columns []binding, on []*expr) {
	shared := parse.Names(n.UsingClause)
	for _, b := range left {
		if !n.IsNatural || u.cameLater(b.value) {
			continue
		}
		if other := u.pick(right, b.name, -1); other != nil && !u.cameLater(other) {
			shared = append(shared, b.name)
		}
	}
	u.followUsing(n, shared)
	for _, name := range shared {
		a, b := u.pick(left, name, -1), u.pick(right, name, -1)
		if a == nil || b == nil {
			fail.With("42703", "column %q specified in USING clause does not exist in both tables", name)
		}
		sides := []*expr{u.use(a, s, s), u.use(b, s, s)}
		merged := *u.mergedColumn(n.Jointype, sides[0], sides[1])
		if merged.kind != column {
			merged.rebuild = func(side func(*expr) *expr) *expr { return u.mergedColumn(n.Jointype, side(sides[0]), side(sides[1])) }
		}
		columns, on = append(columns, binding{name, &merged}), append(on, u.binary("=", a, b, -1))
	}
	for _, b := range slices.Concat(left, right) {
		if !slices.Contains(shared, b.name) {
			columns = append(columns, b)
		}
	}
	return columns, on
}

// mergedColumn returns the one column that USING makes of two.
func (u *Unit) mergedColumn(join pg.JoinType, a, b *expr) *expr {
	merged := u.unify("JOIN/USING", []*expr{a, b})
	// An inner join shows the side that needs no cast, as PostgreSQL does.
	rightFits := join == pg.JoinType_JOIN_INNER && a.typ != merged[0].typ && b.typ == merged[1].typ
	if join == pg.JoinType_JOIN_RIGHT || rightFits {
		slices.Reverse(merged)
	} else if join == pg.JoinType_JOIN_FULL {
		merged[0] = coalesceOf(slices.Clone(merged))
	}
	return merged[0].in(commonCollation(a, b)).ofDomain(sharedDomain(a, b))
}
