package system

import (
	"strings"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// standardViews are those of information_schema.
func standardViews() []plan.Native {
	const table, constraint = "table_catalog name, table_schema name, table_name name, ", "constraint_schema name, constraint_name name, "
	return []plan.Native{
		view("information_schema.tables", table+"table_type varchar", func(c *plan.Schema, emit func(row)) {
			for _, t := range tables(c) {
				emit(ofTable(t, row{"table_type": "BASE TABLE"}))
			}
		}),
		view("information_schema.columns", table+`column_name name, ordinal_position int4, column_default varchar, is_nullable varchar,
			data_type varchar, character_maximum_length int4, numeric_precision int4, numeric_scale int4, udt_name name`, columnRows),
		view("information_schema.table_constraints", constraint+table+"constraint_type varchar", func(c *plan.Schema, emit func(row)) {
			kinds := map[string]string{"c": "CHECK", "p": "PRIMARY KEY", "u": "UNIQUE"}
			for _, k := range constraints(c) {
				emit(ofConstraint(k, row{"constraint_type": kinds[k.kind]}))
			}
		}),
		view("information_schema.key_column_usage", constraint+table+"column_name name, ordinal_position int4", func(c *plan.Schema, emit func(row)) {
			for _, k := range constraints(c) {
				for i, ordinal := range choose(k.kind == "c", nil, k.key) {
					emit(ofConstraint(k, row{"column_name": k.table.Columns[ordinal-1].Name, "ordinal_position": i + 1}))
				}
			}
		}),
		view("information_schema.routines", "routine_schema name, routine_name name, routine_type varchar", func(c *plan.Schema, emit func(row)) {
			for _, f := range functions(c) {
				emit(row{"routine_schema": "public", "routine_name": f.Name, "routine_type": choose(f.Procedure, "PROCEDURE", "FUNCTION")})
			}
		}),
	}
}

func ofTable(t *catalog.Table, r row) row {
	r["table_catalog"], r["table_schema"], r["table_name"] = "tidewater", "public", t.Name
	return r
}

func ofConstraint(k constraint, r row) row {
	r["constraint_schema"], r["constraint_name"] = "public", k.name
	return ofTable(k.table, r)
}

func columnRows(c *plan.Schema, emit func(row)) {
	for _, t := range tables(c) {
		for i, column := range t.Columns {
			shown := column.Type.Base().String()
			r := row{
				"column_name": column.Name, "ordinal_position": i + 1, "column_default": nil, "is_nullable": choose(column.NotNull, "NO", "YES"),
				"data_type": choose(strings.HasSuffix(shown, "[]"), "ARRAY", shown), "udt_name": column.Type.Name(),
			}
			if column.Default != "" {
				r["column_default"] = c.Describe(nil, column.Default, column.Type, plan.Style{})
			}
			r["character_maximum_length"], r["numeric_precision"], r["numeric_scale"] = sizesOf(column.Type)
			emit(ofTable(t, r))
		}
	}
}

// sizesOf returns nil for a size that the type lacks. The precision of a binary number is in bits.
func sizesOf(t types.Type) (length, precision, scale any) {
	switch {
	case t.IsInteger():
		return nil, 8 * int(t.Len()), 0
	case t.Kind() == types.KindFloat:
		return nil, choose(t == types.Float4, 24, 53), nil
	case t.Mod != 0 && t.Is(types.Numeric):
		precision, scale := t.PrecisionAndScale()
		return nil, int(precision), int(scale)
	case t.Mod != 0 && (t.Is(types.Varchar) || t.Is(types.BPChar)):
		return t.MaxChars(), nil, nil
	}
	return nil, nil, nil
}
