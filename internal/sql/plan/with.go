package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// cte is a query that WITH has named.
type cte struct {
	name  string
	query *query
	// owner is the scope of the query that has the WITH clause.
	owner *scope
	// references counts its uses. The only use of a plain query streams its rows; otherwise they are shared.
	references int
	shared     *exec.Shared
	// acts says that it writes, or calls a user's volatile function or a Native such as nextval, if only through another.
	acts bool
	// onDemand says that each row is made only when a reader comes to it. It is set once all of the statement is known.
	onDemand bool
	// mayBeEndless says that it is recursive, so that only its reader may stop it.
	mayBeEndless bool
	// notMaterialized says that it has been declared so.
	notMaterialized bool
	// target is the table that it writes, if it does.
	target *exec.Table
	// recursion is set while the recursive part of its own definition is compiled.
	recursion *exec.Recursion
	// definition is set until the compiling of a query of WITH RECURSIVE begins, and query once that has ended.
	definition *pg.CommonTableExpr
	demand     *demand
}

// runsOnce reports whether it is volatile and reads no outer row, in a subquery that runs for each. All of that must be compiled.
func (c *cte) runsOnce() bool {
	return c.query.volatile && len(c.query.outer) == 0 && c.owner.runsForEachOuterRow() && !c.mayBeEndless
}

// with compiles the queries of a clause. Each sees those before it, and under RECURSIVE all.
func (u *Unit) with(clause *pg.WithClause, s *scope) {
	var all []*cte
	for _, n := range clause.GetCtes() {
		def := n.GetCommonTableExpr()
		if s.ctes == nil {
			s.ctes = map[string]*cte{}
		}
		if s.ctes[def.Ctename] != nil {
			u.failAt(def.Location, "42712", "WITH query name %q specified more than once", def.Ctename)
		}
		if def.SearchClause != nil || def.CycleClause != nil {
			fail.Unsupported("SEARCH or CYCLE")
		}
		c := &cte{name: def.Ctename, owner: s, definition: def}
		if !clause.Recursive {
			u.defineCTE(c, s, false)
		}
		s.ctes[def.Ctename], all = c, append(all, c)
	}
	for _, c := range all {
		if c.definition != nil {
			u.defineCTE(c, s, true)
		}
	}
}

func (u *Unit) defineCTE(c *cte, s *scope, recursive bool) {
	def, outer := c.definition, s.defining
	c.definition, s.defining = nil, c
	callsBefore := u.actingCalls()
	switch stmt := def.Ctequery.GetSelectStmt(); {
	case stmt == nil:
		if s.parent != nil {
			fail.Unsupported("a WITH query that writes, below the top level of a statement,")
		}
		// Under RECURSIVE it may be compiled in the middle of another write, whose triggers are not its own.
		opening, closing := u.opening, u.closing
		u.opening, u.closing = nil, nil
		var q *query
		u.link(&u.root, u.apart(func() { _, q = u.change(def.Ctequery, s) }))
		u.opening, u.closing = opening, closing
		c.query, c.target = renamed(q, def), u.Table(targetOf(def.Ctequery))
		c.shared = exec.NewShared(&u.Layout, c.query.source, c.query.outputSlots())
		u.changing = append(u.changing, c)
	case recursive && stmt.Op == pg.SetOperation_SETOP_UNION:
		c.demand = u.apart(func() { u.recursive(c, def, s) })
	default:
		c.notMaterialized = def.Ctematerialized == pg.CTEMaterialize_CTEMaterializeNever
		lazy := def.Ctematerialized != pg.CTEMaterialize_CTEMaterializeAlways
		c.demand = u.apart(func() { c.query = renamed(u.query(stmt, s, queryOptions{lazy: lazy, defers: lazy}), def) })
	}
	s.defining = outer
	c.acts = c.target != nil || u.actingCalls() > callsBefore
	if c.acts || c.query.volatile && s.parent != nil {
		u.acting = append(u.acting, c)
	}
}

func renamed(q *query, def *pg.CommonTableExpr) *query {
	if len(def.Aliascolnames) > len(q.columns) {
		fail.With("42P10", "WITH query %q has %d columns available but %d columns specified", def.Ctename, len(q.columns), len(def.Aliascolnames))
	}
	for i, name := range parse.Names(def.Aliascolnames) {
		q.columns[i].Name = name
	}
	if def.Ctematerialized == pg.CTEMaterialize_CTEMaterializeAlways {
		q.columns = beforePlanning(q.columns)
	}
	return q
}

func (u *Unit) recursive(c *cte, def *pg.CommonTableExpr, s *scope) {
	stmt := def.Ctequery.GetSelectStmt()
	if stmt.WithClause != nil || stmt.LimitCount != nil || stmt.LimitOffset != nil || len(stmt.SortClause)+len(stmt.LockingClause) > 0 {
		fail.Unsupported("WITH, ORDER BY, LIMIT or FOR UPDATE on a recursive query")
	}
	start := renamed(u.query(stmt.Larg, s, queryOptions{}), def)
	q := &query{columns: slices.Clone(start.columns), first: u.NewSlots(len(start.columns))}
	for i := range q.columns {
		q.columns[i].modified = types.Type{} // Later rounds need not fit it.
	}
	// To the recursive part, the last round is a row of an outer query, so that nothing caches it.
	recursion, round := exec.NewRecursion(&u.Layout), slots{u.NewSlots(1)}
	self := &cte{name: c.name, query: &query{columns: q.columns, outer: round, rel: rel{rows: 10}}, recursion: &recursion}
	again := u.query(stmt.Rarg, &scope{parent: s, ctes: map[string]*cte{c.name: self}}, queryOptions{hints: start.types()})
	if self.references == 0 {
		c.query = renamed(u.query(stmt, s, queryOptions{}), def)
		return
	}
	if self.references > 1 {
		fail.With("42P19", "recursive reference to query %q must not appear more than once", c.name)
	}
	requireSameColumns("UNION", start, again)
	source := recursion.Rounds(u.conform(start, q), u.conformExactly(again, q, c.name), q.outputSlots())
	if !stmt.All {
		source = exec.Distinct(&u.Layout, source, q.outputSlots())
	}
	q.rel = rel{source: exec.Filter(source, recursion.Keep), rows: 100, explain: &node{label: "Recursive Union", children: []*node{start.explain, again.explain}}}
	q.outer, q.volatile = start.outer.union(again.outer).without(round), start.volatile || again.volatile
	c.query, c.mayBeEndless = q, true
}

// conformExactly is conform for a recursive term, and refuses a value that the first term's precision or length would change.
// PostgreSQL goes by the types alone. Here that would refuse a sound query wherever an expression loses a modifier that it keeps there.
func (u *Unit) conformExactly(again, whole *query, name string) exec.Source {
	var checks []exec.Step
	for i, e := range again.outputs() {
		to := whole.columns[i].Type
		if to == to.Base() || to == e.typ {
			continue
		}
		exact, fitted := u.coerce(e, to.Base(), builtin.Implicit, "the column").eval, u.coerce(e, to, builtin.Implicit, "the column").eval
		checks = append(checks, func(f *exec.Frame) bool {
			if !types.Identical(exact(f), fitted(f)) {
				fail.With("42804", "recursive query %q column %d has type %s in non-recursive term but type %s overall", name, i+1, to, to.Base())
			}
			return true
		})
	}
	if checks != nil {
		again.source = exec.Filter(again.source, func(f *exec.Frame) bool { return exec.All(f, checks) })
	}
	return u.conform(again, whole)
}

// cteReference returns the rows of the WITH query that n names, or nil.
func (u *Unit) cteReference(n *pg.RangeVar, s *scope) *query {
	owner := s
	for owner != nil && owner.ctes[n.Relname] == nil {
		owner = owner.parent
	}
	if owner == nil || n.Schemaname != "" {
		return nil
	}
	c := owner.ctes[n.Relname]
	switch {
	case c.definition != nil:
		u.defineCTE(c, owner, true)
	case c == owner.defining:
		u.failAt(n.Location, "42P19", "recursive query %q does not have the form non-recursive-term UNION [ALL] recursive-term", c.name)
	case c.query == nil:
		fail.Unsupported("mutual recursion between WITH queries")
	}
	if c.target != nil && len(c.query.columns) == 0 {
		fail.Unsupported("reading a WITH query that has no RETURNING clause")
	}
	c.references++
	u.dependOn(c.demand)
	if c.recursion == nil && (c.references > 1 && !c.notMaterialized || c.query.volatile) { // PostgreSQL then computes all its columns.
		u.dependOnSlots(c.query.outputSlots())
	}
	if c.acts {
		u.actingReads = append(u.actingReads, c)
	}
	s.reach(owner, c.query.outer)
	q := u.likeOther(c.query)
	q.callsVolatile = c.query.callsVolatile
	for i := range q.columns {
		if fields := u.records[c.query.first+i]; fields != nil && c.recursion == nil {
			u.records[q.first+i] = fields
		}
		if c.recursion == nil {
			u.setMaker(q.first+i, u.makers[c.query.first+i])
		}
	}
	if c.recursion != nil {
		q.source, q.explain = c.recursion.Previous(q.first), &node{label: "WorkTable Scan on " + c.name}
		return q
	}
	q.explain = &node{label: "CTE Scan on " + c.name}
	if c.references == 1 {
		q.explain = q.explain.with(c.query.explain)
	}
	// A use in a subquery is compiled before the later uses are known, so only one that is not can stream.
	direct := s == owner || s.isInserted && s.parent == owner
	q.source = func(next exec.Step) exec.Step {
		if direct && c.references == 1 && c.shared == nil && !c.runsOnce() {
			return c.query.copiedTo(q)(next)
		}
		if c.shared == nil {
			c.shared = exec.NewShared(&u.Layout, c.query.source, c.query.rowSlots())
		}
		return exec.Either(func() bool { return c.onDemand }, c.shared.RowsOnDemand(q.first), c.shared.Rows(q.first))(next)
	}
	return q
}

// forgetting makes each run of the scope's query compute afresh those WITH queries that read an outer row.
func (s *scope) forgetting(source exec.Source) exec.Source {
	for _, c := range s.ctes {
		if len(c.query.outer) > 0 {
			source = before(func(f *exec.Frame) {
				if c.shared != nil {
					c.shared.Forget(f)
				}
			}, source)
		}
	}
	return source
}

// onDemand has the WITH queries that act make each row when it is first read, as in PostgreSQL, if the order shows.
// So does one that runs once, since its readers may all stop early.
func (u *Unit) onDemand(source exec.Source) exec.Source {
	var acting []*cte
	shows := u.acting != nil && u.orderShows()
	for _, c := range u.acting {
		if c.acts && shows || c.runsOnce() {
			acting = append(acting, c)
		}
	}
	if acting == nil {
		return source
	}
	for _, c := range acting {
		c.onDemand = true
	}
	return func(next exec.Step) exec.Step {
		run := source(next)
		forget := func(f *exec.Frame) {
			for _, c := range acting {
				if c.shared != nil {
					c.shared.Forget(f)
				}
			}
		}
		return func(f *exec.Frame) bool {
			defer forget(f)
			more := run(f)
			forget(f)
			fail.If(f.TxErr)
			return more
		}
	}
}

// withChanging runs the WITH queries that write. As in PostgreSQL, what has not been read of them follows the rest of the
// statement, the last one first. But if the order does not show, one that is read comes first, which needs no coroutine.
func (u *Unit) withChanging(q *query) rel {
	r := q.rel
	var last []*exec.Shared
	for _, c := range slices.Backward(u.changing) {
		if u.writtenInWith != nil {
			u.writtenInWith[c.target] = true
		}
		if c.references == 0 || u.orderShows() {
			last = append(last, c.shared)
		} else {
			r.source = before(c.shared.Fill, r.source)
		}
	}
	if last == nil {
		return r
	}
	rest := r.source
	// No row is given before all is written, since its reader may never ask for the next.
	r.source = exec.Materialize(&u.Layout, func(next exec.Step) exec.Step {
		run := rest(next)
		return func(f *exec.Frame) bool {
			more := run(f)
			for _, c := range last {
				c.Fill(f)
			}
			return more
		}
	}, q.outputSlots())
	return r
}
