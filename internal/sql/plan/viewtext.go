package plan

import (
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/parse"
)

// DescribeView returns a view's query as clients see it, whose outputs have the names of the view's columns.
func DescribeView(v *catalog.View) (string, error) {
	text := Untagged(v.Query)
	n, err := parse.Expr("(" + text + ")")
	if err != nil {
		return "", err
	}
	query := n.GetSubLink().Subselect.GetSelectStmt()
	first := query
	for first.Larg != nil {
		first = first.Larg
	}
	var wanted, outputs []string
	for i, column := range v.Columns {
		wanted, outputs = append(wanted, column.Name), append(outputs, "column"+strconv.Itoa(i+1))
		if len(first.TargetList) == len(v.Columns) {
			target := first.TargetList[i].GetResTarget()
			if outputs[i] = target.Name; target.Name == "" {
				outputs[i], _ = columnName(target.Val)
			}
			if outputs[i] != column.Name {
				target.Name = column.Name
			}
		}
	}
	if slices.Equal(wanted, outputs) {
		return text, nil
	}
	if len(first.TargetList) != len(v.Columns) || ordersByBareName(query) || ordersByBareName(first) {
		return "SELECT * FROM (" + text + ") " + quotedList(v.Name) + "(" + quotedList(wanted...) + ")", nil
	}
	text, err = parse.Deparse(n)
	return unbracketed(text), err
}

// ordersByBareName reports whether an output's new name could take over an entry of ORDER BY or DISTINCT ON.
func ordersByBareName(query *pg.SelectStmt) bool {
	return slices.ContainsFunc(slices.Concat(query.SortClause, query.DistinctClause), func(n *pg.Node) bool {
		return len(n.GetColumnRef().GetFields()) == 1 || len(n.GetSortBy().GetNode().GetColumnRef().GetFields()) == 1
	})
}

func quotedList(names ...string) string {
	quoted := make([]string, len(names))
	for i, name := range names {
		quoted[i] = builtin.QuoteIdentifier(name)
	}
	return strings.Join(quoted, ", ")
}
