package plan

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/wire"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// An expression gets its collation by the rules of PostgreSQL's manual. All collations compare alike, so only the
// functions that tell letters, and users' functions, ask for it. Where two named ones meet, either serves.

// collated is a collation, and whether it comes from a COLLATE clause, which prevails over any that comes from a column.
type collated struct {
	name     catalog.Collation
	explicit bool
}

func (c collated) with(other collated) collated {
	switch {
	case c.explicit && other.explicit && c != other:
		fail.With("42P21", "collation mismatch between explicit collations")
	case other.explicit, !c.explicit && c.name == "":
		return other
	}
	return c
}

func commonCollation(operands ...*expr) (common collated) {
	for _, e := range operands {
		common = common.with(e.collation)
	}
	return common
}

func isCollatable(t types.Type) bool {
	if t.IsArray() {
		t = t.Elem()
	}
	return t == types.Unknown || t.Category() == 'S'
}

// in returns the expression with another collation, or with none if its type has none.
func (e *expr) in(c collated) *expr {
	if c != (collated{}) && !isCollatable(e.typ) {
		c = collated{}
	}
	if e.collation == c {
		return e
	}
	changed := *e
	changed.collation = c
	return &changed
}

// CollationNamed resolves a COLLATE clause for a value of a type. With no name it returns the default.
func CollationNamed(name []*pg.Node, t types.Type) catalog.Collation {
	parts := parse.Names(name)
	if len(parts) == 0 {
		return ""
	}
	switch last := catalog.Collation(parts[len(parts)-1]); {
	case !isCollatable(t):
		fail.With("42804", "collations are not supported by type %s", t)
	case len(parts) > 1 && parts[len(parts)-2] != catalog.CatalogSchema, last != "default" && catalog.Collations[last] == 0:
		fail.Unsupported("collation %q", strings.Join(parts, "."))
	case last != "default":
		return last
	}
	return ""
}

// derive gives a newly compiled node the collation of its operands, which their nodes have been given before.
func (u *Unit) derive(node *pg.Node, e *expr) *expr {
	switch n := node.Node.(type) {
	case *pg.Node_CollateClause:
		e = e.in(collated{CollationNamed(n.CollateClause.Collname, e.typ), true})
	case *pg.Node_ColumnRef, *pg.Node_ParamRef, *pg.Node_SubLink:
		e = e.in(collated{name: e.collation.name})
	default:
		if len(u.collations) > 0 || e.collation != (collated{}) {
			common := collated{name: e.collation.name} // which a field of a row has
			for _, operand := range collatedOperands(node) {
				common = common.with(u.collations[operand])
			}
			e = e.in(common)
		}
	}
	if delete(u.collations, node); e.collation != (collated{}) {
		if u.collations == nil {
			u.collations = map[*pg.Node]collated{}
		}
		u.collations[node] = e.collation
	}
	return e
}

// collatedOperands returns the parts of a node from which its value comes. A condition or a sort key is none.
func collatedOperands(node *pg.Node) (operands []*pg.Node) {
	switch n := node.Node.(type) {
	case *pg.Node_TypeCast:
		return []*pg.Node{n.TypeCast.Arg}
	case *pg.Node_AExpr:
		return []*pg.Node{n.AExpr.Lexpr, n.AExpr.Rexpr}
	case *pg.Node_AIndirection:
		return []*pg.Node{n.AIndirection.Arg}
	case *pg.Node_AArrayExpr:
		return n.AArrayExpr.Elements
	case *pg.Node_CoalesceExpr:
		return n.CoalesceExpr.Args
	case *pg.Node_MinMaxExpr:
		return n.MinMaxExpr.Args
	case *pg.Node_CaseExpr:
		for _, when := range n.CaseExpr.Args {
			operands = append(operands, when.GetCaseWhen().Result)
		}
		return append(operands, n.CaseExpr.Defresult)
	case *pg.Node_FuncCall:
		for _, arg := range n.FuncCall.Args {
			operands = append(operands, arg, arg.GetNamedArgExpr().GetArg())
		}
	}
	return operands
}

// inCollation returns a built-in function as it works under a collation.
func (u *Unit) inCollation(fn *builtin.Func, c collated) *builtin.Func {
	if u.schema.before(wire.Spoken.Newest) {
		fn = builtin.InFormat(fn, u.schema.format())
	}
	if u.schema.before(wire.Format11) {
		fn = builtin.AsInFormat10(fn)
	}
	if c.name != "" || u.schema.Database != nil && u.schema.Database.ASCII {
		return builtin.InASCII(fn)
	}
	return fn
}

// under returns the form of a user's function whose parameters and variables have a collation.
func (r *Routine) under(c catalog.Collation) *Routine {
	if c == "" || r.native != nil || r.Def.Bound { // A body that is written as RETURN is settled when it is defined.
		return r
	}
	form, _ := r.collated.LoadOrStore(c, &Routine{Def: r.Def, schema: r.schema, collation: c})
	return form.(*Routine)
}
