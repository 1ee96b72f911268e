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
		b.orderBy, b.keyers = append(b.orderBy, key), append(b.keyers, u.keyerOf(key.value))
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
