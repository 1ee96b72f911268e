package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/typed"
	"tidewater/internal/sql/types"
)

// rel is a source of rows, and what the planner knows of it.
type rel struct {
	source exec.Source
	// rows is a guess, and one a promise that there is at most one.
	rows    float64
	one     bool
	explain *node
	form    relForm
	// lead is set if it begins with one.
	lead *lead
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
	// locksAfter, if not nil, gives its rows that meet some conditions, and as in PostgreSQL locks no others.
	locksAfter func(conditions []*expr) rel
	// syntax and outerUses are set on a subquery.
	syntax    *pg.SelectStmt
	outerUses []*expr
	// failures is for a query in FROM: see failure.go.
	failures []failure
	// pushdown is set on a volatile query in FROM. onlyFilters is then that of its block.
	pushdown    *pushdown
	onlyFilters bool
}

func (q *query) output(i int) *expr {
	e := slotExpr(column, q.first+i, q.columns[i].Type).in(collated{name: q.columns[i].Collation})
	e.modified, e.domain = q.columns[i].modified, q.columns[i].Domain
	return e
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
	// defers says that the caller heeds the query's failures.
	defers bool
	// filteredLater says that it is an entry of FROM, whose rows the conditions of its reader may be tested on early.
	filteredLater bool
	// inFrom says that it is a view or a subquery in FROM, or an arm of one.
	inFrom bool
	// shown says that its rows go to the client, or to a function's variables, unless it reads an outer row: see returned.go.
	shown bool
	// beside is for its scope.
	beside slots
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
	// keyers has that of each entry of orderBy.
	keyers  []*keyer
	limit   *exec.Limit
	locked  []*item
	grouped bool
	// returned has the tables of which it tells the rows that it returns.
	returned []*item
	// pushdown is set on a volatile block in FROM, and is about the rows of its join.
	pushdown *pushdown
	// isBarrier says that no function of its reader may see a row that it leaves out.
	isBarrier bool
	// hasExcept says that one of its set operations is an EXCEPT. PostgreSQL then pushes no condition into any arm.
	hasExcept bool
	// runsOnce says that its rows are also kept from one lookup to the next. Only the other volatile arms of a UNION ALL run anew.
	runsOnce bool
	// locksLast says that assemble has left the locks to finish.
	locksLast bool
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
	defer func(outer *scope) { u.exprScope = outer }(u.exprScope)
	u.exprScope = nil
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
	b := &block{volatiles: u.volatiles, volatileCalls: len(u.volatileCalls), scope: &scope{parent: parent, namedWindows: u.namedWindows(stmt.WindowClause), hasKeys: len(stmt.GroupClause) > 0}}
	b.scope.isInserted, b.scope.beside, b.actingReads = opts.inserted, opts.beside, len(u.actingReads)
	u.with(stmt.WithClause, b.scope)
	afterWhere := u.usesFrom()
	switch {
	case stmt.Larg != nil:
		b.hasExcept = hasExcept(stmt)
		opts.inFrom = opts.inFrom && (!b.hasExcept || stmt.All && stmt.Op == pg.SetOperation_SETOP_UNION)
		q := u.setOperation(stmt, b.scope, opts)
		b.runsOnce = b.hasExcept && q.pushdown == nil
		u.over(b, q)
	case len(stmt.ValuesLists) > 0:
		q := u.values(stmt.ValuesLists, b.scope, opts.lazy)
		if opts.inFrom && u.volatiles > b.volatiles {
			q.pushdown = new(pushdown)
		}
		u.over(b, q)
	default:
		b.from = u.from(stmt.FromClause, b.scope)
		b.from.where = append(b.from.where, u.clause(stmt.WhereClause, b.scope, "WHERE")...)
		b.scope.allowSets, afterWhere = true, u.usesFrom()
		conditions := len(u.conditions)
		if hasGroupingSets(stmt) {
			u.resolveSets(stmt, b, opts)
		}
		if !opts.existence || !selectsOnlyStar(stmt) {
			b.scope.isShown = opts.shown
			b.targets, b.demands = u.targets(stmt.TargetList, b.scope, opts)
			b.scope.isShown = false
			u.followTargets(stmt)
			u.takeSelectedKeys(b)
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
	if stmt.Larg != nil || stmt.LimitOffset != nil || stmt.HavingClause != nil || b.scope.groupingSets != nil {
		return false
	}
	// GROUP BY () has a group even of no rows.
	oneGroup := b.grouped && len(b.groupBy) == 0
	return !oneGroup && len(b.scope.aggregates)+len(b.scope.sets)+len(b.scope.windows)+len(b.locked) == 0
}

// finish plans a block.
func (u *Unit) finish(b *block, opts queryOptions) *query {
	origins := valuesOf(b.targets) // Sorting and grouping may put stand-ins in their places.
	var early []*expr
	if opts.inFrom && !b.runsOnce && u.volatiles > b.volatiles {
		b.pushdown, early = new(pushdown), b.earlyColumns()
	}
	onlyFilters := b.pushdown != nil && b.onlyFilters()
	u.chooseReturned(b, opts)
	r := u.assemble(b, opts)
	var late []*expr
	var having *pushdown
	if b.pushdown != nil {
		late, having = u.having(b, &r, early)
	}
	for i, part := range b.demands {
		value := *b.targets[i].value
		value.eval, b.targets[i].value = part.ifWanted(value.eval), &value
	}
	failures := u.deferFailures(b, opts)
	q := u.project(b.tellingReturned(u.forecastingTargets(r, b), origins), b.targets)
	if q.failures, q.onlyFilters = failures, onlyFilters; b.pushdown != nil {
		b.takePushdown(q, early)
	}
	if having != nil {
		b.takeHaving(q, late, having)
	}
	for i, part := range b.demands {
		u.setMaker(q.first+i, part)
	}
	for i, e := range origins {
		q.columns[i].Origin, q.columns[i].modified, q.columns[i].Domain = e.origin, e.modified, e.domain
	}
	q.source = b.scope.forgetting(q.source)
	if unlocked := q.rel; b.locksLast {
		q.rel = b.lockRows(unlocked)
		q.locksAfter = func(conditions []*expr) rel {
			return b.lockRows(b.filterBeforeLocks(u.measured(unlocked), conditions, origins, q.first))
		}
	}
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
		q.columns = append(q.columns, t.column())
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
