package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// alterAddColumn touches no row if the default is the same for all: rows that lack the column get it
// when they are read. Nor does it read any, unless it must, for that would conflict with traffic.
func (c *Change) alterAddColumn(t *catalog.Table, cmd *pg.AlterTableCmd) (work rowWork) {
	def := cmd.Def.GetColumnDef()
	if cmd.MissingOk && t.Column(def.Colname) >= 0 {
		c.skip("42701", "column %q of relation %q already exists", def.Colname, t.Name)
		return work
	}
	oldChecks, oldIndexes := slices.Clone(t.Checks), len(t.Indexes)
	for _, k := range c.addColumn(t, def) {
		c.addConstraint(t, k)
	}
	u, column := plan.NewUnit(c.before), &t.Columns[len(t.Columns)-1]
	value, volatile := u.Default(column.Default, column.Type, column.Name)
	if volatile {
		return rowWork{rewrite: true}
	}
	v := value(c.run.Push(&u.Layout))
	c.run.Pop()
	column.Missing = types.AppendValue(nil, v)
	for _, index := range t.Indexes[oldIndexes:] {
		index.Sparse = v.IsNull()
	}
	checks := slices.DeleteFunc(slices.Clone(t.Checks), func(k catalog.Check) bool { return slices.Contains(oldChecks, k) })
	return rowWork{validate: !c.passesAlone(&catalog.Table{Name: t.Name, Columns: []catalog.Column{*column}, Checks: checks}, v)}
}

// passesAlone reports whether v meets the constraints of a table that has only its column. It does
// not if they mention another.
func (c *Change) passesAlone(t *catalog.Table, v types.Value) bool {
	mark := c.run.Mark()
	err := fail.Try(func() {
		layout, w := c.before.Validator(t)
		f := c.run.Push(layout)
		f.Slots[w.New] = v
		w.Validate(f)
	})
	c.run.Unwind(mark)
	fail.If(c.run.TxErr)
	return err == nil
}

// dropColumn also drops the constraints and indexes that mention the column.
func (c *Change) dropColumn(t *catalog.Table, cmd *pg.AlterTableCmd) rowWork {
	if cmd.MissingOk && t.Column(cmd.Name) < 0 {
		c.skip("00000", "column %q of relation %q does not exist", cmd.Name, t.Name)
		return rowWork{}
	}
	gone, u, table := plan.ColumnOf(t, cmd.Name), plan.NewUnit(c.before), exec.NewTable(t)
	t.Checks = slices.DeleteFunc(t.Checks, func(k catalog.Check) bool { return slices.Contains(u.CheckColumns(table, k.Expr), gone) })
	t.Indexes = slices.DeleteFunc(t.Indexes, func(x *catalog.Index) bool { return slices.Contains(u.IndexColumns(table, x), gone) })
	if slices.Contains(t.Key, gone) {
		t.Key, t.KeyName, t.KeyOID = nil, "", 0
	}
	t.Columns = slices.Delete(t.Columns, gone, gone+1)
	renumber := func(ordinal *int) {
		if *ordinal > gone {
			*ordinal--
		}
	}
	for i := range t.Key {
		renumber(&t.Key[i])
	}
	for _, index := range t.Indexes {
		for i := range index.Columns {
			renumber(&index.Columns[i].Ordinal)
		}
	}
	return rowWork{rewrite: true}
}

func (c *Change) retypeColumn(t *catalog.Table, cmd *pg.AlterTableCmd) rowWork {
	def, i := cmd.Def.GetColumnDef(), plan.ColumnOf(t, cmd.Name)
	plan.CheckCollation(def.CollClause.GetCollname())
	if def.RawDefault != nil {
		fail.Unsupported("ALTER COLUMN ... TYPE with USING")
	}
	column := &t.Columns[i]
	column.Type, column.Missing = c.typeOf(def.TypeName), nil
	requireStorable(*column)
	if slices.Contains(t.Key, i) {
		requireOrdered(column.Type)
	}
	return rowWork{rewrite: true}
}

func requireStorable(column catalog.Column) {
	if column.Type == types.Void || column.Type == types.Unknown {
		fail.With("42P16", "column %q has pseudo-type %s", column.Name, column.Type)
	}
}

func requireOrdered(t types.Type) {
	if !t.Ordered() {
		fail.With("42704", "data type %s has no default operator class for access method \"btree\"", t)
	}
}
