package system

import (
	"encoding/json"
	"slices"
	"strings"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// This file turns definitions back into the SQL that PostgreSQL would show for them.

func (r reader) style(pretty bool) plan.Style {
	return plan.Style{Pretty: pretty, Zone: r.frame.Env.Zone(), ISOIntervals: r.frame.Env.ISOIntervals()}
}

func (r reader) expression(t *catalog.Table, text string, to types.Type, pretty bool) string {
	return r.schema.Describe(t, text, to, r.style(pretty))
}

// treeText is pg_get_expr.
func (r reader) treeText(encoded string, of *relation, pretty bool) string {
	var tree []nodeTree
	fail.If(json.Unmarshal([]byte(encoded), &tree))
	if partition := tree[0].BoundOf; partition != 0 {
		return r.boundText(r.relation[partition])
	}
	var t *catalog.Table
	if of != nil {
		t = of.table
	}
	if tree[0].Policy && t != nil {
		return r.schema.DescribePolicy(t, tree[0].Expr, r.style(pretty))
	}
	return strings.Join(each(tree, func(n nodeTree) string { return r.expression(t, n.Expr, n.Type, pretty) }), ", ")
}

// tableName has the schema unless it is to be pretty, and the search path finds the table.
func (r reader) tableName(t *catalog.Table, pretty bool) string {
	if pretty {
		return r.schema.RelationText(t.Namespace, t.Name)
	}
	return plan.FullName(t.Namespace, t.Name)
}

func columnList(t *catalog.Table, ordinals []int) string {
	return strings.Join(each(ordinals, func(i int) string { return builtin.QuoteIdentifier(t.Columns[i].Name) }), ", ")
}

// expressionName returns the name that an index gives a column that is computed.
func expressionName(expr string) string {
	if call := fail.Must(parse.Expr(expr)).GetFuncCall(); call != nil {
		return parse.Names(call.Funcname)[len(call.Funcname)-1]
	}
	return "expr"
}

func (r reader) indexColumn(x *relation, i int, pretty bool) string {
	if i >= len(x.index.Columns) || x.index.Columns[i].Expr == "" {
		return builtin.QuoteIdentifier(x.columns[i].Name)
	}
	// Only what looks like a function's call stands without brackets.
	expr := x.index.Columns[i].Expr
	text, node := r.expression(x.table, expr, types.Type{}, pretty), fail.Must(parse.Expr(expr))
	if node.GetFuncCall() != nil && !strings.HasPrefix(text, "(") || node.GetCoalesceExpr() != nil || node.GetMinMaxExpr() != nil {
		return text
	}
	return "(" + text + ")"
}

func includeClause(x *relation) string {
	return choose(len(x.index.Include) == 0, "", " INCLUDE ("+columnList(x.table, x.index.Include)+")")
}

func (r reader) indexDefinition(x *relation, pretty bool) string {
	var columns []string
	for i, column := range x.index.Columns {
		text := r.indexColumn(x, i, pretty)
		if column.Collation != "" && collationOf(x.columns[i].Type) != 0 {
			text += " COLLATE " + builtin.QuoteIdentifier(string(column.Collation))
		}
		if class := x.operatorClass(i); !class.Default {
			text += " " + r.classText(class)
		}
		text += choose(column.Order.Descending, " DESC", "")
		if column.Order.NullsFirst != column.Order.Descending {
			text += choose(column.Order.NullsFirst, " NULLS FIRST", " NULLS LAST")
		}
		columns = append(columns, text)
	}
	text := "CREATE " + choose(x.index.Unique || x.index.Constraint, "UNIQUE ", "") + "INDEX " + builtin.QuoteIdentifier(x.name) + " ON " +
		choose(x.table.Partitioning == nil, "", "ONLY ") + r.tableName(x.table, pretty) +
		" USING " + x.index.AccessMethod() + " (" + strings.Join(columns, ", ") + ")" + includeClause(x) + choose(x.index.NullsEqual, " NULLS NOT DISTINCT", "")
	if x.index.Where != "" {
		text += " WHERE " + r.expression(x.table, x.index.Where, types.Bool, pretty)
	}
	return text
}

var actionWords = map[catalog.Action]string{
	catalog.NoAction: "NO ACTION", catalog.Restrict: "RESTRICT", catalog.Cascade: "CASCADE", catalog.SetNull: "SET NULL", catalog.SetDefault: "SET DEFAULT",
}

func (r reader) constraintDefinition(k *constraint, pretty bool) string {
	var text string
	switch columns := "(" + columnList(k.table, k.columns) + ")"; k.kind {
	case checkKind:
		text = "CHECK (" + r.expression(k.table, k.check, types.Bool, pretty) + ")"
	case primaryKind:
		text = "PRIMARY KEY " + columns
	case uniqueKind:
		text = "UNIQUE " + choose(k.index.index.NullsEqual, "NULLS NOT DISTINCT ", "") + columns + includeClause(k.index)
	case foreignKind:
		text = "FOREIGN KEY " + columns + r.references(k)
	case triggerKind:
		text = "TRIGGER"
	}
	return text + choose(k.deferral != catalog.NotDeferrable, " DEFERRABLE", "") +
		choose(k.deferral == catalog.InitiallyDeferred, " INITIALLY DEFERRED", "") + choose(k.notValid, " NOT VALID", "")
}

func (r reader) references(k *constraint) string {
	key, parent := k.foreign, r.relation[k.foreign.Parent].table
	text := " REFERENCES " + r.tableName(parent, true) + "(" + columnList(parent, key.ParentColumns) + ")" + choose(key.MatchFull, " MATCH FULL", "")
	if key.OnUpdate != catalog.NoAction {
		text += " ON UPDATE " + actionWords[key.OnUpdate]
	}
	if key.OnDelete != catalog.NoAction {
		text += " ON DELETE " + actionWords[key.OnDelete]
	}
	if len(key.DeleteSets) > 0 {
		text += " (" + columnList(k.table, key.DeleteSets) + ")"
	}
	return text
}

// eventWords returns the statements that fire a trigger.
func eventWords(g *catalog.Trigger) (words []string) {
	for i, word := range []string{"INSERT", "DELETE", "UPDATE", "TRUNCATE"} {
		if g.Events&(catalog.OnInsert<<i) != 0 {
			words = append(words, word)
		}
	}
	return words
}

func (r reader) triggerAction(g *catalog.Trigger) string {
	return "EXECUTE FUNCTION " + r.schema.FunctionText(r.function[g.Function]) + "(" + strings.Join(each(g.Args, quoteLiteral), ", ") + ")"
}

func (r reader) triggerDefinition(t *catalog.Table, g *catalog.Trigger, pretty bool) string {
	events := eventWords(g)
	if len(g.Columns) > 0 {
		events[slices.Index(events, "UPDATE")] += " OF " + columnList(t, g.Columns)
	}
	text := "CREATE " + choose(g.Constraint, "CONSTRAINT ", "") + "TRIGGER " + builtin.QuoteIdentifier(g.Name) + choose(g.Before, " BEFORE ", " AFTER ") +
		strings.Join(events, " OR ") + " ON " + r.tableName(t, pretty)
	if g.Constraint {
		text += choose(g.Deferral == catalog.NotDeferrable, " NOT", "") + " DEFERRABLE INITIALLY " + choose(g.Deferral == catalog.InitiallyDeferred, "DEFERRED", "IMMEDIATE")
	}
	text += " FOR EACH " + choose(g.ForEachRow, "ROW ", "STATEMENT ")
	if g.When != "" {
		text += "WHEN (" + r.schema.DescribeWhen(t, g.When, r.style(pretty)) + ") "
	}
	return text + r.triggerAction(g)
}

// viewDefinition is the query as it is stored, which is not laid out as PostgreSQL would.
// The names are the relation's, since a materialized view's query keeps none.
func viewDefinition(rel *relation) string {
	return " " + fail.Must(plan.DescribeView(&catalog.View{Name: rel.name, Columns: rel.columns, Query: rel.view.Query})) + ";"
}

// standardBody returns the body of a function that has been written as RETURN.
func standardBody(f *catalog.Function) string {
	value := fail.Must(parse.One(plan.Untagged(f.Body))).Node.GetSelectStmt().TargetList[0].GetResTarget().Val
	return "RETURN " + fail.Must(parse.Deparse(value))
}
