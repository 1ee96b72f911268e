package plan

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

func (u *Unit) values(lists []*pg.Node, s *scope, lazy bool) *query {
	s.clause = "VALUES"
	var parts []*demand
	var columns [][]*expr
	for i, list := range lists {
		var row []*expr
		if lazy && len(lists) == 1 { // PostgreSQL makes a select list of it.
			row, parts = u.lazyRow(list.GetList().Items, s)
		} else {
			row = u.exprs(list.GetList().Items, s)
		}
		if i == 0 {
			columns = make([][]*expr, len(row))
		}
		requireSameWidth(len(row), len(columns))
		for j, e := range row {
			columns[j] = append(columns[j], e)
		}
	}
	q := &query{first: u.NewSlots(len(columns)), outer: s.outer}
	rows := make([][]exec.Expr, len(lists))
	for j, column := range columns {
		collation, modified, domain := commonCollation(column...).name, sharedModifier(column...), sharedDomain(column...)
		column = u.unify("VALUES", column)
		q.columns = append(q.columns, Column{Name: fmt.Sprint("column", j+1), Type: column[0].typ, Collation: collation, Domain: domain, modified: modified})
		for i, e := range column {
			rows[i] = append(rows[i], e.eval)
		}
		if parts != nil {
			parts[j].folds, rows[0][j] = column[0].mayFold(), parts[j].ifWanted(rows[0][j])
			u.setMaker(q.first+j, parts[j])
		} else if len(column) == 1 && column[0].mayFold() {
			u.setMaker(q.first+j, &demand{folds: true})
		}
	}
	q.rel = valuesRel(q.first, rows)
	return q
}

// lazyRow is exprs, and gives each value a demand.
func (u *Unit) lazyRow(items []*pg.Node, s *scope) (row []*expr, parts []*demand) {
	for i := range items {
		whole := u.unlessUnread(s, func() { row = append(row, u.exprs(items[i:i+1], s)...) })
		for len(parts) < len(row) {
			parts = append(parts, u.apart(func() { u.dependOn(whole) }))
		}
	}
	return row, parts
}

func requireSameWidth(a, b int) {
	if a != b {
		fail.With(parse.SyntaxError, "VALUES lists must all be the same length")
	}
}

func valuesRel(first int, rows [][]exec.Expr) rel {
	return rel{source: exec.Values(first, rows), rows: float64(len(rows)), one: len(rows) == 1, explain: &node{label: "Values Scan"}}
}

func (q *query) types() []types.Type { return typesOf(q.outputs()) }

func (u *Unit) setOperation(stmt *pg.SelectStmt, s *scope, opts queryOptions) *query {
	name := strings.TrimPrefix(stmt.Op.String(), "SETOP_")
	lazy := opts.lazy && stmt.All && name == "UNION"
	left := u.query(stmt.Larg, s, queryOptions{open: true, lazy: lazy, inFrom: opts.inFrom})
	right := u.query(stmt.Rarg, s, queryOptions{open: true, lazy: lazy, inFrom: opts.inFrom, hints: left.types()})
	requireSameColumns(name, left, right)
	q := &query{first: u.NewSlots(len(left.columns)), outer: s.outer}
	u.typeOpenParams(left, right)
	u.typeOpenParams(right, left)
	for i, c := range left.columns {
		c.Type = commonType(name, []types.Type{c.Type, right.columns[i].Type})
		q.columns = append(q.columns, Column{Name: c.Name, Type: c.Type, Collation: collated{name: c.Collation}.with(collated{name: right.columns[i].Collation}).name})
		q.columns[i].modified, q.columns[i].Domain = sharedModifier(left.output(i), right.output(i)), sharedDomain(left.output(i), right.output(i))
		if !stmt.All || name != "UNION" {
			requireOrdered(c.Type)
		}
		if lazy {
			u.setMaker(q.first+i, u.either(left.first+i, right.first+i))
		}
	}
	if stmt.All && name == "UNION" {
		q.columns = beforePlanning(q.columns)
	}
	if left.pushdown != nil || right.pushdown != nil {
		q.pushdown = new(pushdown)
	}
	a, b := u.armOf(q, left), u.armOf(q, right)
	q.rel = rel{source: exec.Concat(a, b), rows: left.rows + right.rows, explain: &node{label: "Append", children: []*node{left.explain, right.explain}}}
	switch {
	case name != "UNION":
		if !stmt.All {
			a = exec.Distinct(&u.Layout, a, q.outputSlots())
		}
		q.source, q.explain.label = exec.Match(&u.Layout, a, b, q.outputSlots(), name == "INTERSECT"), "HashSetOp "+name
	case !stmt.All:
		q.rel = q.then("Unique", exec.Distinct(&u.Layout, q.source, q.outputSlots()))
	}
	return q
}

// hasExcept reports whether a tree of set operations has an EXCEPT. An arm with clauses of its own is a leaf.
func hasExcept(stmt *pg.SelectStmt) bool {
	inArm := func(arm *pg.SelectStmt) bool {
		return arm != nil && arm.WithClause == nil && len(arm.SortClause) == 0 && arm.LimitCount == nil && arm.LimitOffset == nil && hasExcept(arm)
	}
	return stmt.Op == pg.SetOperation_SETOP_EXCEPT || inArm(stmt.Larg) || inArm(stmt.Rarg)
}

// openParam is a parameter with no type as yet, which is a query's output in a slot.
type openParam struct {
	slot  int
	value *expr
}

// typeOpenParams gives those of one arm the types of the other's columns, or else text.
func (u *Unit) typeOpenParams(arm, other *query) {
	u.openParams = slices.DeleteFunc(u.openParams, func(p openParam) bool {
		i := p.slot - arm.first
		if i < 0 || i >= len(arm.columns) {
			return false
		}
		if param := &u.Params[p.value.value.Int()]; param.Type == types.Unknown && !other.columns[i].Type.IsAlias() {
			param.Type = other.columns[i].Type.Base()
		}
		arm.columns[i].Type = u.known(p.value).typ
		return true
	})
}

func requireSameColumns(operation string, left, right *query) {
	if len(left.columns) != len(right.columns) {
		fail.With(parse.SyntaxError, "each %s query must have the same number of columns", operation)
	}
}

// conform produces the rows of arm in the slots and types of whole.
func (u *Unit) conform(arm, whole *query) exec.Source {
	return exec.Project(arm.source, whole.first, evalsOf(u.conformed(arm, whole)))
}

func (u *Unit) conformed(arm, whole *query) []*expr {
	values := arm.outputs()
	for i, e := range values {
		values[i] = u.withinDomain(u.coerce(e, whole.columns[i].Type, builtin.Implicit, "the column"), whole.columns[i].Domain)
	}
	return values
}
