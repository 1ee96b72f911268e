package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/txn"
)

// rowWork is what a table's rows need after its definition has changed, beside new indexes.
type rowWork struct{ validate, rewrite bool }

func (c *Change) alterTable(n *pg.AlterTableStmt) string {
	if n.Objtype != pg.ObjectType_OBJECT_TABLE {
		fail.Unsupported("ALTER %s", objectName(n.Objtype))
	}
	if n.MissingOk && c.before.Find(n.Relation) == nil {
		c.skip("00000", "relation %q does not exist", n.Relation.Relname)
		return "ALTER TABLE"
	}
	t := c.table(n.Relation)
	for _, cmd := range n.Cmds {
		old := catalog.Clone(t)
		c.reconcile(old, t, c.alter(t, cmd.GetAlterTableCmd()))
	}
	return "ALTER TABLE"
}

func (c *Change) alter(t *catalog.Table, cmd *pg.AlterTableCmd) rowWork {
	switch cmd.Subtype {
	case pg.AlterTableType_AT_AddColumn:
		return c.alterAddColumn(t, cmd)
	case pg.AlterTableType_AT_DropColumn:
		return c.dropColumn(t, cmd)
	case pg.AlterTableType_AT_AlterColumnType:
		return c.retypeColumn(t, cmd)
	case pg.AlterTableType_AT_AddConstraint:
		c.addConstraint(t, cmd.Def.GetConstraint())
		return rowWork{validate: cmd.Def.GetConstraint().Contype == pg.ConstrType_CONSTR_CHECK}
	case pg.AlterTableType_AT_DropConstraint:
		c.dropConstraint(t, cmd)
	case pg.AlterTableType_AT_ChangeOwner:
		t.Owner = c.newOwner(cmd.Newowner)
	case pg.AlterTableType_AT_ColumnDefault:
		column := &t.Columns[plan.ColumnOf(t, cmd.Name)]
		column.Default = c.bindDefault(column.Type, cmd.Def)
	case pg.AlterTableType_AT_SetNotNull:
		t.Columns[plan.ColumnOf(t, cmd.Name)].NotNull = true
		return rowWork{validate: true}
	case pg.AlterTableType_AT_DropNotNull:
		i := plan.ColumnOf(t, cmd.Name)
		if slices.Contains(t.Key, i) {
			fail.With("42P16", "column %q is in a primary key", cmd.Name)
		}
		t.Columns[i].NotNull = false
	case pg.AlterTableType_AT_SetRelOptions, pg.AlterTableType_AT_ResetRelOptions, pg.AlterTableType_AT_SetStatistics:
	default:
		var words strings.Builder
		for _, r := range strings.TrimPrefix(cmd.Subtype.String(), "AT_") {
			if r < 'a' {
				words.WriteByte(' ')
			}
			words.WriteRune(r)
		}
		fail.Unsupported("ALTER TABLE ...%s", strings.ToUpper(words.String()))
	}
	return rowWork{}
}

func (c *Change) dropConstraint(t *catalog.Table, cmd *pg.AlterTableCmd) {
	_, index := c.Catalog.Index(t.Namespace, cmd.Name)
	switch {
	case !hasConstraint(t, cmd.Name) && cmd.MissingOk:
		c.skip("00000", "constraint %q of relation %q does not exist", cmd.Name, t.Name)
	case !hasConstraint(t, cmd.Name):
		fail.With("42704", "constraint %q of relation %q does not exist", cmd.Name, t.Name)
	case t.KeyName == cmd.Name:
		t.Key, t.KeyName, t.KeyOID = nil, "", 0
	case slices.Contains(t.Indexes, index):
		c.dropIndex(t, index)
	default:
		t.Checks = slices.DeleteFunc(t.Checks, func(k catalog.Check) bool { return k.Name == cmd.Name })
	}
}

// reconcile brings the rows and indexes of a table from its old definition to its new.
func (c *Change) reconcile(old, t *catalog.Table, work rowWork) {
	verify(c.before, t)
	added := t.Indexes[min(len(old.Indexes), len(t.Indexes)):]
	rekeyed := !slices.Equal(old.Key, t.Key)
	switch {
	case rekeyed && c.stages(old):
		c.startSuccessor(old, t)
	case !rekeyed && len(added) == 1 && c.stages(old):
		added[0].Progress = c.Catalog.NewIndexID(t)
		c.Build = &Build{table: t.OID, progress: added[0].Progress, Contested: added[0].Unique}
	case rekeyed || work.rewrite:
		c.renew(t)
		c.before.BackfillTable(old, t).Run(c.run, nil, 0)
		c.retire(old)
	default:
		if work.validate {
			c.validate(t)
		}
		for _, index := range added {
			if !index.Sparse {
				c.before.BackfillIndex(t, index).Run(c.run, nil, 0)
			}
		}
	}
}

func (c *Change) validate(t *catalog.Table) {
	layout, w := c.before.Validator(t)
	defer c.before.ActAs(c.run, t.Owner)()
	f := c.run.Push(layout)
	f.Scan(keys.Span{Table: t.ID}, txn.ScanOptions{Mode: txn.Guard}, func(key keys.Key, value []byte) bool {
		w.Table.Decode(f.Slots[w.New:], nil, key, value)
		w.Validate(f)
		return true
	})
	c.run.Pop()
}

func (c *Change) rename(n *pg.RenameStmt) string {
	switch kind := objectName(n.RenameType); {
	case kind == "SCHEMA":
		return c.renameSchema(n)
	case kind == "DATABASE":
		return c.renameDatabase(n)
	case kind == "FUNCTION" || kind == "PROCEDURE" || kind == "ROUTINE":
		return c.renameFunction(n)
	case kind != "TABLE" && kind != "COLUMN":
		fail.Unsupported("RENAME of %s", strings.TrimPrefix(kind, "TAB"))
	case n.MissingOk && c.before.Find(n.Relation) == nil:
		c.skip("00000", "relation %q does not exist", n.Relation.Relname)
	default:
		c.renameInTable(c.table(n.Relation), n)
	}
	return "ALTER TABLE"
}

// renameInTable refuses what an expression in the catalog mentions, since those are kept as text.
func (c *Change) renameInTable(t *catalog.Table, n *pg.RenameStmt) {
	if n.Subname == "" {
		c.claim(t.Namespace, n.Newname, false)
		t.Name = n.Newname
	} else {
		i := plan.ColumnOf(t, n.Subname)
		if t.Column(n.Newname) >= 0 {
			fail.With("42701", "column %q of relation %q already exists", n.Newname, t.Name)
		}
		t.Columns[i].Name = n.Newname
	}
	c.requireIntact("0A000", "rename it")
}
