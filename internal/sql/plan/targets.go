package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/types"
)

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

// unlessUnread is apart for a column. One that acts is computed even if nothing reads it, and so is one
// with a set or a window, which its block computes by itself.
func (u *Unit) unlessUnread(s *scope, compile func()) *demand {
	effects := func() int { return u.volatiles + u.actingCalls() + len(u.lockedTables) + len(s.sets) + s.windowCalls }
	before := effects()
	whole := u.apart(compile)
	if effects() > before {
		u.dependOn(whole)
	}
	return whole
}

// lazyTarget is target, and gives each column a demand.
func (u *Unit) lazyTarget(target *pg.ResTarget, i int, s *scope, opts queryOptions) (columns []binding, parts []*demand) {
	whole := u.unlessUnread(s, func() { columns = u.target(target, i, s, opts) })
	for _, c := range columns {
		part := whole
		if isStar(target.Val.GetColumnRef()) {
			part = u.apart(func() { u.dependOnColumn(c.value) })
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
	if name == "" && e.ungrouped().kind == opaque {
		name = e.ungrouped().op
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
	case *pg.Node_GroupingFunc:
		return "grouping", true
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
