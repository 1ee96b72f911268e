package plan

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// subquery compiles a query that stands in an expression.
func (u *Unit) subquery(stmt *pg.SelectStmt, s *scope, opts queryOptions) *query {
	if s != nil && s.noSubqueries {
		fail.Unsupported("a subquery in %s", s.clause)
	}
	uses := len(u.outerUses)
	q := u.query(stmt, s, opts)
	q.syntax, q.outerUses = stmt, slices.Clip(u.outerUses[uses:])
	label := "SubPlan"
	if len(q.outer) == 0 {
		label = "InitPlan"
	}
	u.subplans = append(u.subplans, &node{label: fmt.Sprint(label, " ", len(u.subplans)+1), children: []*node{q.explain}})
	return q
}

// opaqueExpr returns an expression that eval computes from the query's rows.
func (q *query) opaqueExpr(t types.Type, eval exec.Expr) *expr {
	return &expr{kind: opaque, typ: t, eval: paying(eval, builtin.TickWork), subquery: q.syntax, lead: q.lead, outerUses: q.outerUses, refs: q.outer, mutable: true, volatile: q.volatile && len(q.outer) > 0}
}

// result is opaqueExpr, computed only once if the query reads no outer row.
func (u *Unit) result(q *query, t types.Type, eval exec.Expr) *expr {
	if len(q.outer) == 0 {
		eval = exec.Once(&u.Layout, eval)
	}
	return q.opaqueExpr(t, eval)
}

func (u *Unit) subLink(n *pg.SubLink, s *scope) *expr {
	stmt := n.Subselect.GetSelectStmt()
	switch n.SubLinkType {
	case pg.SubLinkType_EXISTS_SUBLINK:
		q := u.subquery(stmt, s, queryOptions{existence: true, lazy: true})
		empty := q.source(func(*exec.Frame) bool { return false })
		return u.result(q, types.Bool, func(f *exec.Frame) types.Value { return types.NewBool(!empty(f)) })
	case pg.SubLinkType_EXPR_SUBLINK:
		return u.scalar(u.subquery(stmt, s, queryOptions{shown: s != nil && s.isShown}))
	case pg.SubLinkType_ARRAY_SUBLINK:
		q := u.subquery(stmt, s, queryOptions{})
		array := u.result(q, arrayType(q.onlyColumn().Base()), exec.Collect(&u.Layout, q.source, q.first)).in(q.output(0).collation)
		array.modified = arrayType(q.columns[0].StoredType())
		return array
	}
	op := "="
	if len(n.OperName) > 0 {
		op = lastName(n.OperName)
	}
	left := u.row(n.Testexpr, s)
	q := u.subquery(stmt, s, queryOptions{})
	if len(left) != len(q.columns) {
		u.failAt(n.Location, parse.SyntaxError, "subquery has %d columns, but %d are compared with it", len(q.columns), len(left))
	}
	isAny := n.SubLinkType == pg.SubLinkType_ANY_SUBLINK
	if len(left) == 1 && len(q.outer) == 0 && (op == "=" && isAny || op == "<>" && !isAny) {
		if test := u.binary("=", left[0], q.output(0), n.Location); test.kind == comparison {
			e := u.inSet(test.args[0], test.args[1], q)
			if !isAny {
				e = negate(e)
			}
			return e
		}
	}
	if len(q.outer) == 0 {
		q.source = exec.NewShared(&u.Layout, q.source, q.outputSlots()).Rows(q.first)
	}
	e := u.quantifiedRows(op, left, q, isAny, n.Location)
	if len(left) > 1 && len(q.outer) == 0 && op == "=" && isAny {
		return u.rowInSet(e, left, q, n.Location)
	}
	return e
}

func (q *query) onlyColumn() types.Type {
	if len(q.columns) != 1 {
		fail.With(parse.SyntaxError, "subquery must return only one column")
	}
	return q.columns[0].Type
}

func (u *Unit) scalar(q *query) *expr {
	q.onlyColumn()
	e := u.onlyRow(q)[0]
	e.op, e.fields, e.collation = q.columns[0].Name, u.records[q.first], q.output(0).collation
	e.modified, e.domain = q.columns[0].modified, q.columns[0].Domain
	return e
}

// countedScalar is scalar for PL/pgSQL, which counts all the rows before it finds them too many. The value is then NULL.
func (u *Unit) countedScalar(q *query) (e *expr, rows exec.Expr) {
	t, count := q.onlyColumn(), u.NewLastingSlots(2)
	value := count + 1
	run := q.source(func(f *exec.Frame) bool {
		f.Slots[count], f.Slots[value] = types.NewInt(f.Slots[count].Int()+1), f.Slots[q.first]
		return true
	})
	e = u.result(q, t, func(f *exec.Frame) types.Value {
		f.Slots[count] = types.NewInt(0)
		if run(f); f.Slots[count].Int() != 1 {
			return types.Null
		}
		return f.Slots[value]
	})
	e.op, e.fields = q.columns[0].Name, u.records[q.first]
	return e, func(f *exec.Frame) types.Value { return f.Slots[count] }
}

// onlyRow returns the columns of the query's only row, which are NULL if it has none. The first runs the
// query, and so must be evaluated before the others.
func (u *Unit) onlyRow(q *query) []*expr {
	width := len(q.columns)
	seen := u.NewLastingSlots(1 + width)
	first := seen + 1
	run := q.source(func(f *exec.Frame) bool {
		if f.Slots[seen].Bool() {
			fail.With("21000", "more than one row returned by a subquery used as an expression")
		}
		f.Slots[seen] = types.NewBool(true)
		copy(f.Slots[first:][:width], f.Slots[q.first:])
		return true
	})
	row := []*expr{u.result(q, q.columns[0].Type, func(f *exec.Frame) types.Value {
		clear(f.Slots[seen : first+width])
		run(f)
		return f.Slots[first]
	})}
	for i := 1; i < width; i++ {
		row = append(row, q.opaqueExpr(q.columns[i].Type, slotExpr(variable, first+i, q.columns[i].Type).eval))
	}
	return row
}

// compareWithQuery compiles a comparison of a row with a query's only row.
func (u *Unit) compareWithQuery(op string, left []*expr, q *query, location int32) *expr {
	requireSameLength(left, q.outputs())
	right := u.onlyRow(q)
	args := append(slices.Clone(left), right[0])
	first, run := u.hold(right[0])
	right[0] = first
	test := u.repeating(func() *expr { return u.compareRows(op, left, right, location) }, left)
	return compose("row "+op, test.typ, func(f *exec.Frame) types.Value {
		run(f)
		return test.eval(f)
	}, args...)
}

// inSet compiles left IN (a query that reads no outer row).
func (u *Unit) inSet(left, member *expr, q *query) *expr {
	set := exec.NewSet(&u.Layout, q.source, member.eval)
	e := compose("= any", types.Bool, func(f *exec.Frame) types.Value { return set.Contains(f, left.eval(f)) },
		left, q.opaqueExpr(types.Type{}, set.Array))
	if e.kind = membership; u.Statistics != nil {
		e.args[1].rows = q.rows
	}
	return e
}

// rowInSet gives the test of a row IN (a query that reads no outer row) a form that a key can use.
func (u *Unit) rowInSet(test *expr, left []*expr, q *query, location int32) *expr {
	var args []*expr
	for i := range left {
		equal := u.binary("=", left[i], q.output(i), location)
		if equal.kind != comparison {
			return test
		}
		slot := u.NewSlots(1)
		column := exec.Collect(&u.Layout, exec.Project(q.source, slot, []exec.Expr{equal.args[1].eval}), slot)
		args = append(args, equal.args[0], u.result(q, types.Type{}, column))
	}
	e := compose("row = any", types.Bool, test.eval, args...)
	e.kind = rowMembership
	return e
}

// quantifiedRows compiles left op ANY (query), or ALL, as a loop.
func (u *Unit) quantifiedRows(op string, left []*expr, q *query, isAny bool, location int32) *expr {
	held, fills := make([]*expr, len(left)), make([]exec.Expr, len(left))
	for i, e := range left {
		held[i], fills[i] = u.hold(e)
	}
	test := u.compareRows(op, held, q.outputs(), location)
	if test.typ != types.Bool {
		u.failAt(location, "42804", "row comparison operator must yield type boolean, not type %s", test.typ)
	}
	result := u.NewSlots(1)
	run := q.source(func(f *exec.Frame) bool {
		v := test.eval(f)
		if v.IsNull() || v.Bool() == isAny {
			f.Slots[result] = v
		}
		return v.IsNull() || v.Bool() != isAny
	})
	return compose(quantifiedOp(op, isAny)+" rows", types.Bool, func(f *exec.Frame) types.Value {
		for _, fill := range fills {
			fill(f)
		}
		f.Slots[result] = types.NewBool(!isAny)
		run(f)
		return f.Slots[result]
	}, append(left, q.opaqueExpr(types.Type{}, nil))...).mark(builtin.Stable)
}
