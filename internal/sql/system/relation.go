package system

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// relation is a table or an index, as PostgreSQL sees them: there a primary key is an index too.
type relation struct {
	oid   uint32
	name  string
	table *catalog.Table
	// index is nil for a table.
	index   *catalog.Index
	primary bool
}

func tables(s *plan.Schema) []*catalog.Table {
	return slices.DeleteFunc(slices.Clone(s.Catalog.Tables), func(t *catalog.Table) bool { return t.Database != s.Database.OID })
}

func functions(s *plan.Schema) []*catalog.Function {
	return slices.DeleteFunc(slices.Clone(s.Catalog.Functions), func(f *catalog.Function) bool { return f.Database != s.Database.OID })
}

func relations(c *plan.Schema) iter.Seq[relation] {
	return func(yield func(relation) bool) {
		for _, t := range tables(c) {
			all := []relation{{oid: t.OID, name: t.Name, table: t}}
			if len(t.Key) > 0 {
				key := &catalog.Index{Unique: true, Constraint: true}
				for _, ordinal := range t.Key {
					key.Columns = append(key.Columns, catalog.IndexColumn{Ordinal: ordinal})
				}
				all = append(all, relation{t.KeyOID, t.KeyName, t, key, true})
			}
			for _, index := range t.Indexes {
				if index.Exists() {
					all = append(all, relation{index.OID, index.Name, t, index, false})
				}
			}
			for _, r := range all {
				if !yield(r) {
					return
				}
			}
		}
	}
}

func findRelation(c *plan.Schema, match func(relation) bool) (relation, bool) {
	for r := range relations(c) {
		if match(r) {
			return r, true
		}
	}
	return relation{}, false
}

func relationByOID(c *plan.Schema, oid types.Value) (relation, bool) {
	return findRelation(c, func(r relation) bool { return int64(r.oid) == oid.Int() })
}

// columns returns those of a table, or those that an index holds.
func (r relation) columns(c *plan.Schema) []catalog.Column {
	if r.index == nil {
		return r.table.Columns
	}
	var columns []catalog.Column
	for i, column := range r.index.Columns {
		if column.Expr == "" {
			columns = append(columns, catalog.Column{Name: r.table.Columns[column.Ordinal].Name, Type: r.table.Columns[column.Ordinal].Type})
		} else {
			columns = append(columns, catalog.Column{Name: "expr", Type: r.expressionType(c, i)})
		}
	}
	return columns
}

func (r relation) expressionType(c *plan.Schema, column int) types.Type {
	return plan.NewUnit(c).IndexType(exec.NewTable(r.table), r.index, column)
}

// ordinals returns an index's columns, counted from 1, with 0 for an expression.
func (r relation) ordinals() (list []int) {
	for _, column := range r.index.Columns {
		list = append(list, choose(column.Expr == "", column.Ordinal+1, 0))
	}
	return list
}

// options returns an index's orders, with 1 for DESC and 2 for NULLS FIRST.
func (r relation) options() (list []int) {
	for _, column := range r.index.Columns {
		list = append(list, choose(column.Order.Descending, 1, 0)+choose(column.Order.NullsFirst, 2, 0))
	}
	return list
}

func (r relation) indexColumn(column catalog.IndexColumn) string {
	if column.Expr == "" {
		return builtin.QuoteIdentifier(r.table.Columns[column.Ordinal].Name)
	}
	// As in PostgreSQL, only a function's call stands without brackets.
	if node, err := parse.Expr(column.Expr); err == nil && node.GetFuncCall() != nil {
		return column.Expr
	}
	return "(" + column.Expr + ")"
}

func (r relation) indexColumns() string {
	var list []string
	for _, column := range r.index.Columns {
		text := r.indexColumn(column) + choose(column.Order.Descending, " DESC", "")
		if column.Order.NullsFirst != column.Order.Descending {
			text += choose(column.Order.NullsFirst, " NULLS FIRST", " NULLS LAST")
		}
		list = append(list, text)
	}
	return "(" + strings.Join(list, ", ") + ")"
}

func (r relation) indexDefinition(schema string) string {
	return fmt.Sprintf("CREATE %sINDEX %s ON %s%s USING btree %s%s", choose(r.index.Unique, "UNIQUE ", ""), builtin.QuoteIdentifier(r.name),
		schema, builtin.QuoteIdentifier(r.table.Name), r.indexColumns(), choose(r.index.Where == "", "", " WHERE "+r.index.Where))
}

// constraint is a row of pg_constraint.
type constraint struct {
	oid                    uint32
	name, kind, definition string
	table                  *catalog.Table
	index                  uint32
	key                    []int
}

// firstCheckOID begins the numbers of CHECK constraints, which have none in the catalog. They hold
// for one version of it.
const firstCheckOID = 1 << 31

func constraints(c *plan.Schema) (all []constraint) {
	for r := range relations(c) {
		if r.index == nil {
			for _, check := range r.table.Checks {
				var key []int
				for _, ordinal := range plan.NewUnit(c).CheckColumns(exec.NewTable(r.table), check.Expr) {
					key = append(key, ordinal+1)
				}
				all = append(all, constraint{key: key, oid: firstCheckOID + uint32(len(all)), name: check.Name, kind: "c", definition: "CHECK (" + check.Expr + ")", table: r.table})
			}
		} else if r.index.Constraint {
			definition := choose(r.primary, "PRIMARY KEY ", "UNIQUE ") + r.indexColumns()
			all = append(all, constraint{r.oid, r.name, choose(r.primary, "p", "u"), definition, r.table, r.oid, r.ordinals()})
		}
	}
	return all
}
