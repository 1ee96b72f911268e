package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
)

func (c *Change) createComposite(n *pg.CompositeTypeStmt) string {
	c.requireFormat11("a composite type")
	name := plan.NameParts(n.Typevar)
	if in := c.namespaceForName(name); c.Catalog.Table(in, n.Typevar.Relname) == nil && c.Catalog.View(in, n.Typevar.Relname) == nil {
		c.claim(in, n.Typevar.Relname, false) // It is a relation too.
	}
	e := c.newType(name)
	for def := range paced(c, n.Coldeflist) {
		c.addAttribute(e, def.GetColumnDef())
	}
	if e.Fields == nil || !e.Type().IsComposite() {
		fail.Unsupported("a composite type without attributes, or in a cluster that has created half a billion objects,")
	}
	return "CREATE TYPE"
}

func (c *Change) addAttribute(e *catalog.Enum, def *pg.ColumnDef) {
	fields := &catalog.Table{Name: e.Name, Columns: e.Fields}
	appendColumn(fields, c.attribute(e, def.Colname, def))
	e.Fields = fields.Columns
}

func (c *Change) attribute(e *catalog.Enum, name string, def *pg.ColumnDef) catalog.Column {
	field := c.declaredColumn(name, def.TypeName, def.CollClause)
	switch requireStorable(field); {
	case c.Catalog.Holds(&field, e.OID):
		fail.With(invalidTable, "composite type %s cannot be made a member of itself", e.Name)
	case field.Domain != 0:
		fail.Unsupported("a domain in a composite type")
	}
	c.requireStorableRows(&catalog.Table{Columns: []catalog.Column{field}})
	return field
}

// requireStorableRows refuses the columns whose values could not follow their type, or be read back from a key.
func (c *Change) requireStorableRows(t *catalog.Table) {
	for i, column := range t.Columns {
		switch {
		case !column.Type.IsUsers() || column.Type.HasEnum():
		case c.Catalog.EnumOf(column.Type) == nil:
			fail.Unsupported("a table's row as the type of a column")
		case slices.Contains(t.Key, i) || isInPartitionKey(t, column.Name):
			fail.Unsupported("a composite type in a primary key or a partition key")
		}
	}
}

// requireUnstored refuses to change a composite type while some table has its values, each of which has the names and types of its fields.
func (c *Change) requireUnstored(e *catalog.Enum, action string) {
	for t := range paced(c, c.Catalog.Tables) {
		for i := range t.Columns {
			if column := &t.Columns[i]; column.Type.IsUsers() && c.Catalog.Holds(column, e.OID) {
				fail.With(pgerr.NotSupported, "cannot %s while column %s.%s uses the type %s; convert that column to a new type", action, t.Name, column.Name, e.Name)
			}
		}
	}
}

func (c *Change) ownComposite(name *pg.RangeVar) *catalog.Enum {
	var nodes []*pg.Node
	for _, part := range plan.NameParts(name) {
		nodes = append(nodes, pg.MakeStrNode(part))
	}
	e, _ := c.enum(nodes)
	if e == nil || e.Fields == nil {
		c.relation(name, anyKind, false)
		fail.With(wrongKind, "%q is not a composite type", name.Relname)
	}
	c.requireOwner("type", e.Name, e.Owner)
	return e
}

func attributeOf(e *catalog.Enum, name string) int {
	return plan.ColumnOf(&catalog.Table{Name: e.Name, Columns: e.Fields}, name)
}

// changeAttributes has the functions that return the type, and the texts that use it, follow a change.
func (c *Change) changeAttributes(e *catalog.Enum, change func(), names ...string) {
	c.requireUnstored(e, "alter its attributes")
	c.followColumns(e.Object(), change, names...)
}

func (c *Change) alterComposite(n *pg.AlterTableStmt) string {
	e := c.ownComposite(n.Relation)
	for node := range paced(c, n.Cmds) {
		cmd := node.GetAlterTableCmd()
		switch def := cmd.Def.GetColumnDef(); {
		case cmd.Subtype == pg.AlterTableType_AT_AddColumn:
			c.changeAttributes(e, func() { c.addAttribute(e, def) })
		case cmd.Subtype == pg.AlterTableType_AT_AlterColumnType:
			c.changeAttributes(e, func() { e.Fields[attributeOf(e, cmd.Name)] = c.attribute(e, cmd.Name, def) }, cmd.Name)
		case cmd.MissingOk && !slices.ContainsFunc(e.Fields, func(field catalog.Column) bool { return field.Name == cmd.Name }):
			c.skip("00000", "column %q of relation %q does not exist", cmd.Name, e.Name)
		default:
			c.dropAttribute(e, attributeOf(e, cmd.Name))
		}
	}
	return "ALTER TYPE"
}

func (c *Change) dropAttribute(e *catalog.Enum, i int) {
	if len(e.Fields) == 1 {
		fail.Unsupported("a composite type without attributes")
	}
	c.changeAttributes(e, func() { e.Fields = slices.Delete(e.Fields, i, i+1) }, e.Fields[i].Name)
}

func (c *Change) renameAttribute(n *pg.RenameStmt) string {
	e := c.ownComposite(n.Relation)
	i := attributeOf(e, n.Subname)
	if slices.ContainsFunc(e.Fields, func(field catalog.Column) bool { return field.Name == n.Newname }) {
		fail.With("42701", "column %q of relation %q already exists", n.Newname, e.Name)
	}
	c.changeAttributes(e, func() { e.Fields[i].Name = n.Newname }, n.Subname)
	return "ALTER TYPE"
}
