package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/typed"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// rel is a source of rows, and what the planner knows of it.
type rel struct {
	source exec.Source
	// rows is a guess, and one a promise that there is at most one.
	rows    float64
	one     bool
	explain *node
	form    relForm
}

// then puts an operator on top.
func (r rel) then(label string, source exec.Source) rel {
	r.source, r.explain = source, &node{label: label, children: []*node{r.explain}}
	return r.measuredBy(r.explain.analysis())
}

func (r rel) filter(conditions []*expr) rel {
	if len(conditions) > 0 {
		conditions := slices.Clone(conditions)
		r = r.followedBy(exec.Filter(r.source, allTrue(conditions)), func(m emitter, none *typed.Label) {
			for _, c := range conditions {
				m.branch(none, c, typed.True, false)
			}
		})
		r.explain = r.explain.note("Filter", conditions)
		r = r.measuredBy(r.explain.analysis())
	}
	return r
}

// query is a rel whose columns are in the slots from first on.
type query struct {
	rel
	columns []Column
	first   int
	// outer has the slots of enclosing queries that it reads.
	outer    slots
	volatile bool
	// callsVolatile says that it calls a user's volatile function.
	callsVolatile bool
	// shrinks says that it stands in SET and locks the target, so that each run leaves out the rows updated so far.
	shrinks bool
	// syntax is set on a subquery.
	syntax *pg.SelectStmt
}

func (q *query) output(i int) *expr {
	return slotExpr(column, q.first+i, q.columns[i].Type).in(collated{name: q.columns[i].Collation})
}
func (q *query) outputSlots() slots { return exec.Span(q.first, len(q.columns)) }

func (q *query) outputs() []*expr {
	all := make([]*expr, len(q.columns))
	for i := range all {
		all[i] = q.output(i)
	}
	return all
}

type queryOptions struct {
	// hints are the types for literals and parameters in the select list, which otherwise are text.
	hints []types.Type
	// open leaves the type of literals for which there is no hint to the caller.
	open bool
	// existence says that the caller only looks whether there is a row.
	existence bool
	// inserted says that it gives the rows of an INSERT.
	inserted bool
	// lazy says that the caller depends on each column that it reads: see demand.go.
	lazy bool
}

type sortKey struct {
	value *expr
	types.Order
}

// block is one SELECT, with its names resolved.
type block struct {
	scope      *scope
	from       *joinSet
	targets    []binding
	groupBy    []*expr
	having     []*expr
	distinctOn []*expr
	orderBy    []sortKey
	limit      *exec.Limit
	locked     []*item
	grouped    bool
	// summary is set if the stores may reduce the rows of the first table.
	summary *exec.Summary
	// demands has that of each target, if the query is lazy.
	demands []*demand
	// distinct is DISTINCT without ON, for which distinctOn is the whole select list.
	distinct bool
	// volatiles, volatileCalls and actingReads are the unit's counts from before the block.
	volatiles, volatileCalls, actingReads int
}

// later returns the places of the expressions that are evaluated after grouping.
func (b *block) later() []**expr {
	var places []**expr
	for i := range b.targets {
		places = append(places, &b.targets[i].value)
	}
	for i := range b.having {
		places = append(places, &b.having[i])
	}
	for i := range b.distinctOn {
		places = append(places, &b.distinctOn[i])
	}
	for i := range b.orderBy {
		places = append(places, &b.orderBy[i].value)
	}
	return places
}

func valuesOf(bindings []binding) []*expr {
	values := make([]*expr, len(bindings))
	for i, b := range bindings {
		values[i] = b.value
	}
	return values
}

func (u *Unit) query(stmt *pg.SelectStmt, parent *scope, opts queryOptions) *query {
	return u.finish(u.block(stmt, parent, opts), opts)
}

// block resolves the names of a query.
func (u *Unit) block(stmt *pg.SelectStmt, parent *scope, opts queryOptions) *block {
	switch {
	case stmt.IntoClause != nil:
		fail.With(parse.SyntaxError, "SELECT ... INTO is not allowed here")
	case stmt.LimitOption == pg.LimitOption_LIMIT_OPTION_WITH_TIES:
		fail.Unsupported("FETCH WITH TIES")
	}
	u.countQuery(len(stmt.TargetList), len(stmt.GroupClause), len(stmt.SortClause), len(stmt.DistinctClause))
	b := &block{volatiles: u.volatiles, volatileCalls: len(u.volatileCalls), scope: &scope{parent: parent, namedWindows: stmt.WindowClause, hasKeys: len(stmt.GroupClause) > 0}}
	b.scope.isInserted, b.actingReads = opts.inserted, len(u.actingReads)
	u.with(stmt.WithClause, b.scope)
	afterWhere := u.usesFrom()
	switch {
	case stmt.Larg != nil:
		u.over(b, u.setOperation(stmt, b.scope, opts.lazy))
	case len(stmt.ValuesLists) > 0:
		u.over(b, u.values(stmt.ValuesLists, b.scope))
	default:
		b.from = u.from(stmt.FromClause, b.scope)
		b.from.where = append(b.from.where, u.clause(stmt.WhereClause, b.scope, "WHERE")...)
		b.scope.allowSets, afterWhere = true, u.usesFrom()
		conditions := len(u.conditions)
		if !opts.existence || !selectsOnlyStar(stmt) {
			b.targets, b.demands = u.targets(stmt.TargetList, b.scope, opts)
			u.followTargets(stmt)
		}
		if parent == nil && len(u.views) == 0 && len(u.conditions) == conditions {
			for i := range afterWhere() {
				afterWhere()[i].listed = true
			}
		}
	}
	b.scope.ordering = true
	u.resolveOrdering(stmt, b)
	b.scope.allowSets, b.scope.ordering = false, false
	u.resolveGrouping(stmt, b)
	u.resolveLocking(stmt, b)
	b.limit = u.limit(stmt, b.scope)
	if opts.existence && b.onlyFindsRows(stmt) {
		b.targets, b.groupBy, b.orderBy, b.distinctOn, b.grouped, b.distinct = nil, nil, nil, nil, false, false
		b.demands = nil
		doubt(afterWhere())
	} else if opts.existence || b.distinct {
		for _, part := range b.demands {
			u.dependOn(part)
		}
	}
	return b
}

// onlyFindsRows reports whether the block has a row whenever its FROM and WHERE give one. As in PostgreSQL, EXISTS
// then evaluates no more than those.
func (b *block) onlyFindsRows(stmt *pg.SelectStmt) bool {
	if stmt.Larg != nil || stmt.LimitOffset != nil || stmt.HavingClause != nil {
		return false
	}
	// GROUP BY () has a group even of no rows.
	oneGroup := b.grouped && len(b.groupBy) == 0
	return !oneGroup && len(b.scope.aggregates)+len(b.scope.sets)+len(b.scope.windows)+len(b.locked) == 0
}

// finish plans a block.
func (u *Unit) finish(b *block, opts queryOptions) *query {
	origins := valuesOf(b.targets) // Sorting and grouping may put stand-ins in their places.
	r := u.assemble(b, opts)
	for i, part := range b.demands {
		value := *b.targets[i].value
		value.eval, b.targets[i].value = part.ifWanted(value.eval), &value
	}
	q := u.project(r, b.targets)
	for i, part := range b.demands {
		u.setMaker(q.first+i, part)
	}
	for i, e := range origins {
		q.columns[i].Origin = e.origin
	}
	q.source = b.scope.forgetting(q.source)
	q.outer, q.volatile = b.scope.outer, u.volatiles > b.volatiles
	q.callsVolatile = len(u.volatileCalls) > b.volatileCalls
	q.shrinks = u.assigning && slices.ContainsFunc(b.locked, func(it *item) bool { return it.table == u.writing })
	return q
}

// selectsOnlyStar recognises EXISTS (SELECT * …). To compile that list would make it conflict on every column.
func selectsOnlyStar(stmt *pg.SelectStmt) bool {
	if len(stmt.TargetList) != 1 || len(stmt.FromClause) == 0 || stmt.HavingClause != nil {
		return false
	}
	ref := stmt.TargetList[0].GetResTarget().Val.GetColumnRef()
	mayReferToList := len(stmt.GroupClause)+len(stmt.SortClause)+len(stmt.DistinctClause) > 0
	return isStar(ref) && len(ref.Fields) == 1 && !mayReferToList
}

// over makes the block a SELECT * from q.
func (u *Unit) over(b *block, q *query) {
	b.scope.names = namesOf("", nil, q.columns, q.first)
	b.from = &joinSet{items: []*item{queryItem(q)}}
	b.targets = slices.Clone(b.scope.columns)
	for _, slot := range q.outputSlots() {
		b.demands = append(b.demands, u.makers[slot])
	}
}

func (u *Unit) project(r rel, targets []binding) *query {
	requireNarrow(len(targets))
	q := &query{rel: r, first: u.NewSlots(len(targets))}
	for i, t := range targets {
		q.columns = append(q.columns, Column{t.name, t.value.typ, t.value.origin, t.value.collation.name})
		if fields := u.fieldsOf(t.value); fields != nil {
			u.records[q.first+i] = fields
		}
		if t.value.kind == untyped {
			u.openParams = append(u.openParams, openParam{q.first + i, t.value})
		}
	}
	if len(targets) > 0 {
		values := valuesOf(targets)
		q.rel = r.followedBy(exec.Project(r.source, q.first, evalsOf(values)), assigning(q.first, values))
	}
	return q
}

func (u *Unit) targets(list []*pg.Node, s *scope, opts queryOptions) (targets []binding, parts []*demand) {
	for _, n := range list {
		var columns []binding
		if opts.lazy {
			var own []*demand
			columns, own = u.lazyTarget(n.GetResTarget(), len(targets), s, opts)
			parts = append(parts, own...)
		} else {
			columns = u.target(n.GetResTarget(), len(targets), s, opts)
		}
		u.followTarget(n, columns, s)
		targets = append(targets, columns...)
		requireNarrow(len(targets))
	}
	return targets, parts
}

// lazyTarget is target, and gives each column a demand. One that acts is computed even if nothing reads it, and so is one
// with a set or a window, which its block computes by itself.
func (u *Unit) lazyTarget(target *pg.ResTarget, i int, s *scope, opts queryOptions) (columns []binding, parts []*demand) {
	effects := func() int { return u.volatiles + u.actingCalls() + len(u.lockedTables) + len(s.sets) + s.windowCalls }
	before := effects()
	whole := u.apart(func() { columns = u.target(target, i, s, opts) })
	if effects() > before {
		u.dependOn(whole)
	}
	for _, c := range columns {
		part := whole
		if isStar(target.Val.GetColumnRef()) {
			part = u.apart(func() { u.dependOnSlots(c.value.refs) })
		}
		part.folds, parts = c.value.mayFold(), append(parts, part)
	}
	return columns, parts
}

// target compiles the entry of a select list whose columns begin at position i.
func (u *Unit) target(target *pg.ResTarget, i int, s *scope, opts queryOptions) []binding {
	if ref := target.Val.GetColumnRef(); isStar(ref) {
		return u.star(ref, s)
	}
	if fields := u.expandRecord(target.Val.GetAIndirection(), s); fields != nil {
		return fields
	}
	e, name := u.expr(target.Val, s), target.Name
	switch {
	case e.typ != types.Unknown:
	case i < len(opts.hints) && opts.hints[i].Is(types.Interval): // whose modifier says what a bare number means
		e = u.coerce(e, opts.hints[i], builtin.Assignment, "the column")
	case i < len(opts.hints) && opts.hints[i].OID != 0 && opts.hints[i] != types.Unknown:
		e = u.coerce(e, opts.hints[i].Base(), builtin.Assignment, "the column")
	case opts.open && e.kind == quoted:
		e.needValue()
	case !opts.open || e.kind != constant && e.kind != untyped:
		e = u.known(e)
	}
	if name == "" && e.kind == opaque {
		name = e.op
	}
	if name == "" {
		name, _ = columnName(target.Val)
	}
	return []binding{{name, e}}
}

// columnName returns PostgreSQL's name for a column without AS, and whether a cast would keep it.
func columnName(node *pg.Node) (name string, firm bool) {
	switch n := node.GetNode().(type) {
	case *pg.Node_ColumnRef:
		if fields := n.ColumnRef.Fields; isStar(n.ColumnRef) && len(fields) > 1 {
			return lastName(fields[:len(fields)-1]), true
		}
		return lastName(n.ColumnRef.Fields), true
	case *pg.Node_FuncCall:
		return lastName(n.FuncCall.Funcname), true
	case *pg.Node_SqlvalueFunction:
		return valueFunctionName(n.SqlvalueFunction), true
	case *pg.Node_AIndirection:
		for _, step := range slices.Backward(n.AIndirection.Indirection) {
			if field := step.GetString_(); field != nil {
				return field.Sval, true
			}
		}
		return columnName(n.AIndirection.Arg)
	case *pg.Node_CollateClause:
		return columnName(n.CollateClause.Arg)
	case *pg.Node_TypeCast:
		if name, firm := columnName(n.TypeCast.Arg); firm {
			return name, true
		}
		return lastName(n.TypeCast.TypeName.Names), false
	case *pg.Node_CaseExpr:
		if name, firm := columnName(n.CaseExpr.Defresult); firm {
			return name, true
		}
		return "case", false
	case *pg.Node_CoalesceExpr:
		return "coalesce", true
	case *pg.Node_RowExpr:
		return "row", true
	case *pg.Node_AArrayExpr:
		return "array", true
	case *pg.Node_MinMaxExpr:
		return map[pg.MinMaxOp]string{pg.MinMaxOp_IS_GREATEST: "greatest", pg.MinMaxOp_IS_LEAST: "least"}[n.MinMaxExpr.Op], true
	case *pg.Node_AExpr:
		if n.AExpr.Kind == pg.A_Expr_Kind_AEXPR_NULLIF {
			return "nullif", true
		}
	case *pg.Node_SubLink:
		switch list := n.SubLink.Subselect.GetSelectStmt().TargetList; {
		case n.SubLink.SubLinkType == pg.SubLinkType_EXISTS_SUBLINK:
			return "exists", true
		case n.SubLink.SubLinkType == pg.SubLinkType_ARRAY_SUBLINK:
			return "array", true
		case n.SubLink.SubLinkType != pg.SubLinkType_EXPR_SUBLINK || len(list) == 0:
		case list[0].GetResTarget().Name != "":
			return list[0].GetResTarget().Name, true
		default:
			name, _ := columnName(list[0].GetResTarget().Val)
			return name, true
		}
	}
	return "?column?", false
}

// reference resolves an entry of ORDER BY, GROUP BY or DISTINCT ON, which may be a position in the
// select list or a name from it.
func (u *Unit) reference(n *pg.Node, b *block, clause string) *expr {
	e := u.selected(n, b, clause)
	if e == nil {
		e = u.expr(n, b.scope)
		e.needValue() // it may be a position
		e = b.asSelected(e)
	} else {
		u.followOutput(n, b, e)
	}
	for i, part := range b.demands {
		if b.targets[i].value == e {
			u.dependOn(part)
		}
	}
	e = u.known(e)
	requireOrdered(e.typ)
	return e
}

// asSelected returns the first entry of the select list that is written like a volatile expression, which
// then means that entry's value. It returns any other expression as it is.
func (b *block) asSelected(e *expr) *expr {
	for _, t := range b.targets {
		if e.volatile && t.value.same(e) {
			return t.value
		}
	}
	return e
}

func (u *Unit) selected(n *pg.Node, b *block, clause string) (found *expr) {
	if c := n.GetAConst(); c != nil {
		if c.GetIval() == nil {
			u.failAt(c.Location, parse.SyntaxError, "non-integer constant in %s", clause)
		}
		position := int(c.GetIval().Ival)
		if position < 1 || position > len(b.targets) {
			u.failAt(c.Location, "42P10", "%s position %d is not in select list", clause, position)
		}
		return b.targets[position-1].value
	}
	ref := n.GetColumnRef()
	if len(ref.GetFields()) != 1 {
		return nil
	}
	if clause == "GROUP BY" {
		if input := u.pick(b.scope.columns, lastName(ref.Fields), ref.Location); input != nil && !u.cameLater(input) {
			return nil
		}
	}
	for _, t := range b.targets {
		if t.name == lastName(ref.Fields) {
			if found != nil && !found.same(t.value) {
				u.failAt(ref.Location, "42702", "%s %q is ambiguous", clause, t.name)
			}
			found = t.value
		}
	}
	return found
}

// OrderOf returns the order that ASC, DESC and NULLS describe.
func OrderOf(direction pg.SortByDir, nulls pg.SortByNulls) types.Order {
	descending := direction == pg.SortByDir_SORTBY_DESC
	return types.Order{
		Descending: descending,
		NullsFirst: nulls == pg.SortByNulls_SORTBY_NULLS_FIRST || descending && nulls != pg.SortByNulls_SORTBY_NULLS_LAST,
	}
}

func orderOf(by *pg.SortBy) types.Order {
	if by.SortbyDir == pg.SortByDir_SORTBY_USING {
		fail.Unsupported("ORDER BY USING")
	}
	return OrderOf(by.SortbyDir, by.SortbyNulls)
}

func (u *Unit) resolveOrdering(stmt *pg.SelectStmt, b *block) {
	for _, n := range stmt.SortClause {
		key := sortKey{u.reference(n.GetSortBy().Node, b, "ORDER BY"), orderOf(n.GetSortBy())}
		if stmt.Larg != nil && key.value.kind != column {
			fail.Unsupported("an expression in the ORDER BY of a UNION, INTERSECT or EXCEPT")
		}
		b.orderBy = append(b.orderBy, key)
	}
	if b.distinct = len(stmt.DistinctClause) == 1 && stmt.DistinctClause[0].GetNode() == nil; b.distinct {
		for i := range b.targets {
			b.targets[i].value = u.known(b.targets[i].value)
			requireOrdered(b.targets[i].value.typ)
		}
		b.distinctOn = valuesOf(b.targets)
	} else {
		for _, n := range stmt.DistinctClause {
			b.distinctOn = append(b.distinctOn, u.reference(n, b, "DISTINCT ON"))
		}
	}
	for i, key := range b.orderBy {
		switch {
		case slices.ContainsFunc(b.distinctOn, key.value.same):
		case b.distinct:
			fail.With("42P10", "for SELECT DISTINCT, ORDER BY expressions must appear in select list")
		case i < len(b.distinctOn):
			fail.With("42P10", "SELECT DISTINCT ON expressions must match initial ORDER BY expressions")
		}
	}
}

func (u *Unit) resolveGrouping(stmt *pg.SelectStmt, b *block) {
	if stmt.HavingClause != nil {
		b.having = u.condition(stmt.HavingClause, b.scope, "HAVING").terms("and")
		u.conditions = append(u.conditions, b.having...)
	}
	b.scope.clause = "GROUP BY"
	for _, n := range stmt.GroupClause {
		entries := []*pg.Node{n}
		if row := n.GetRowExpr(); row != nil {
			entries = row.Args
		} else if n.GetGroupingSet().GetKind() == pg.GroupingSetKind_GROUPING_SET_EMPTY {
			entries = nil
		}
		for _, entry := range entries {
			b.groupBy = append(b.groupBy, u.reference(entry, b, "GROUP BY"))
		}
	}
	keyRefs := refsOf(b.groupBy)
	if slices.ContainsFunc(b.scope.aggregates, func(a *aggregate) bool { return keyRefs.has(a.Result) }) {
		fail.With("42803", "aggregate functions are not allowed in GROUP BY")
	}
	if keyRefs.meets(b.scope.windowResults()) {
		fail.With(windowingError, "window functions are not allowed in GROUP BY")
	}
	if slices.ContainsFunc(b.scope.sets, func(c setCall) bool { return keyRefs.has(c.slot) }) {
		fail.Unsupported("a set-returning function in GROUP BY")
	}
	if b.grouped = len(stmt.GroupClause)+len(b.having)+len(b.scope.aggregates) > 0; b.grouped {
		g := newGrouping(b.groupBy, b.from)
		for _, e := range b.later() {
			g.check(u, *e)
		}
		u.shareKeys(b)
		for _, key := range g.needed {
			u.uses(key)
		}
	}
}

// resolveLocking knows two strengths of lock: FOR KEY SHARE is FOR SHARE, and FOR NO KEY UPDATE is FOR UPDATE.
func (u *Unit) resolveLocking(stmt *pg.SelectStmt, b *block) {
	for _, n := range stmt.LockingClause {
		clause := n.GetLockingClause()
		if b.grouped || len(b.distinctOn) > 0 || stmt.Larg != nil || len(b.scope.sets)+len(b.scope.windows) > 0 {
			fail.Unsupported("FOR UPDATE with aggregates, GROUP BY, DISTINCT, set operations, windows or set-returning functions")
		}
		var named slots
		for _, of := range clause.LockedRels {
			name := of.GetRangeVar().Relname
			switch r := b.scope.relation(name); {
			case r == nil:
				fail.With("42P01", "relation %q in FOR UPDATE clause not found in FROM clause", name)
			case b.scope.isShared(name):
				fail.With("42P09", "table reference %q is ambiguous", name)
			case r.oid == 0:
				fail.Unsupported("FOR UPDATE OF %q, which is no table or view,", name)
			default:
				named = named.union(r.slots)
				u.followLocked(of.GetRangeVar(), r)
			}
		}
		for _, it := range b.from.items {
			switch {
			case len(clause.LockedRels) > 0 && !it.slots.meets(named):
			case it.optional || it.full != nil:
				fail.Unsupported("FOR UPDATE of the nullable side of an outer join")
			case it.isSubquery:
				fail.Unsupported("FOR UPDATE of a subquery (write it inside the subquery)")
			case it.table != nil:
				b.lock(it, clause)
				u.Writes, u.Locks = true, true
				u.needToLock(it.table, it.views)
			}
		}
	}
}

var lockModes = map[pg.LockClauseStrength]txn.ReadMode{
	pg.LockClauseStrength_LCS_FORKEYSHARE: txn.ForKeyShare, pg.LockClauseStrength_LCS_FORSHARE: txn.ForShare,
	pg.LockClauseStrength_LCS_FORNOKEYUPDATE: txn.ForNoKeyUpdate, pg.LockClauseStrength_LCS_FORUPDATE: txn.ForUpdate,
}

// lock has a table locked as a clause says. Of several clauses, the strongest and the least patient count.
func (b *block) lock(it *item, clause *pg.LockingClause) {
	if !it.lock.Mode.Locks() {
		b.locked, it.lock = append(b.locked, it), exec.Lock{Table: it.table, Row: it.row}
	}
	it.lock.Mode = it.lock.Mode.Stronger(lockModes[clause.Strength])
	switch clause.WaitPolicy {
	case pg.LockWaitPolicy_LockWaitSkip:
		it.lock.Policy = max(it.lock.Policy, txn.SkipLocked)
	case pg.LockWaitPolicy_LockWaitError:
		it.lock.Policy = txn.NoWait
	}
}

func (u *Unit) limit(stmt *pg.SelectStmt, s *scope) *exec.Limit {
	if stmt.LimitCount == nil && stmt.LimitOffset == nil {
		return nil
	}
	count := func(n *pg.Node, clause string) exec.Expr {
		if n == nil {
			return nil
		}
		s.clause = clause
		e := u.coerce(u.expr(n, s), types.Int8, builtin.Assignment, "the argument of "+clause)
		if !e.refs.within(s.outer) {
			fail.With("42P10", "argument of %s must not contain variables", clause)
		}
		return e.eval
	}
	return exec.NewLimit(&u.Layout, count(stmt.LimitCount, "LIMIT"), count(stmt.LimitOffset, "OFFSET"))
}
