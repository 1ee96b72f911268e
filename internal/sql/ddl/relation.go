package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
)

// This file has what tables, views, sequences and indexes have in common. As in PostgreSQL, ALTER TABLE
// serves for them all.

const anyKind = "table"

func kindName(kind pg.ObjectType) string { return strings.ToLower(objectName(kind)) }

// ownRelation is relation for one that is about to be changed.
func (c *Change) ownRelation(name *pg.RangeVar, kind string, missingOK bool) (o catalog.Object, found bool) {
	if o, found = c.relation(name, kind, missingOK); found {
		c.requireOwner(o)
	}
	return o, found
}

// relation returns a relation of a kind, unless it is missing and may be.
func (c *Change) relation(name *pg.RangeVar, kind string, missingOK bool) (o catalog.Object, found bool) {
	in, _ := c.before.Locate(name)
	switch o, found = c.Catalog.Relation(in, name.Relname); {
	case !found && missingOK:
		c.skip("00000", "relation %q does not exist", name.Relname)
		return o, false
	case !found:
		c.before.Table(name) // which says why not
	case kind != anyKind && kind != o.Kind:
		fail.With(wrongKind, "%q is not a %s", name.Relname, kind)
	}
	return o, true
}

// alterRelation carries out a command on a relation that is no table.
func (c *Change) alterRelation(o catalog.Object, cmd *pg.AlterTableCmd) {
	if o.Kind == catalog.MaterializedKind && alterStorage(c.Catalog.TableByOID(o.OID), cmd) {
		return
	}
	switch cmd.Subtype {
	case pg.AlterTableType_AT_ChangeOwner:
		owner := c.newOwner(cmd.Newowner)
		if s := c.Catalog.SequenceByOID(o.OID); s != nil && s.OwnedBy.Table != 0 && owner != s.Owner {
			fail.Unsupported("changing the owner of sequence %q apart from that of its table", s.Name)
		}
		if o.Kind != "index" { // which is its table's
			c.giveAway(o, cmd.Newowner)
		}
	case pg.AlterTableType_AT_SetRelOptions, pg.AlterTableType_AT_ResetRelOptions:
		if v := c.Catalog.View(*o.In, o.Name); v != nil {
			applyViewOptions(v, cmd.Def.GetList().Items, cmd.Subtype == pg.AlterTableType_AT_SetRelOptions)
		} else if o.Kind != "index" {
			fail.With(wrongKind, "%s has no storage parameters", o)
		} else if _, index := c.Catalog.Index(*o.In, o.Name); cmd.Subtype == pg.AlterTableType_AT_SetRelOptions {
			checkIndexStorage(index != nil && index.Hash, "", cmd.Def.GetList().Items)
		}
	case pg.AlterTableType_AT_AttachPartition:
		c.attachIndex(o, cmd.Def.GetPartitionCmd().Name)
	case pg.AlterTableType_AT_SetTableSpace:
		checkTablespace(cmd.Name)
	case pg.AlterTableType_AT_SetLogged, pg.AlterTableType_AT_SetUnLogged, pg.AlterTableType_AT_SetStatistics:
	case pg.AlterTableType_AT_ColumnDefault:
		fail.Unsupported("a default for a column of a %s", o.Kind)
	default:
		fail.With(wrongKind, "this ALTER action cannot be performed on %s", o)
	}
}

func (c *Change) renameRelation(n *pg.RenameStmt) string {
	kind := kindName(n.RenameType)
	if kind == "index" {
		kind = anyKind
	}
	o, found := c.ownRelation(n.Relation, kind, n.MissingOk)
	if !found {
		return "ALTER " + objectName(n.RenameType)
	}
	c.requireCreate(*o.In)
	c.claim(*o.In, n.Newname, false)
	switch o.Kind {
	case "table", catalog.MaterializedKind:
		t := c.Catalog.TableByOID(o.OID)
		c.cancelSuccessor(t)
		t.Name = n.Newname
	case "view":
		c.Catalog.View(*o.In, o.Name).Name = n.Newname
	case "sequence":
		c.Catalog.SequenceByOID(o.OID).Name = n.Newname
	case "index":
		t, index := c.Catalog.Index(*o.In, o.Name)
		if index == nil || index.Constraint {
			requireNoConstraint(t, n.Newname)
		}
		c.cancelSuccessor(t)
		if index == nil {
			t.KeyName = n.Newname
		} else {
			index.Name = n.Newname
		}
	}
	c.followRenaming(o.Name)
	return "ALTER " + objectName(n.RenameType)
}

func (c *Change) renameColumn(n *pg.RenameStmt) string {
	tag := "ALTER " + objectName(n.RelationType)
	o, found := c.ownRelation(n.Relation, kindName(n.RelationType), n.MissingOk)
	if !found {
		return tag
	}
	var partitions []*catalog.Table
	if t := c.Catalog.TableByOID(o.OID); t != nil {
		if t.Bound != nil {
			fail.With(invalidTable, "cannot rename inherited column %q", t.Columns[plan.ColumnOf(t, n.Subname)].Name)
		}
		c.cancelSuccessor(t)
		partitions = c.renamedWith(t, n.Relation)
	}
	columns := &catalog.Table{Name: o.Name, Columns: c.Catalog.ColumnsOf(o.OID)}
	i := plan.ColumnOf(columns, n.Subname)
	if columns.Column(n.Newname) >= 0 {
		fail.With("42701", "column %q of relation %q already exists", n.Newname, o.Name)
	}
	c.followColumns(o, func() { columns.Columns[i].Name = n.Newname }, n.Subname)
	for p := range paced(c, partitions) {
		c.followColumns(p.Object(), func() { p.Columns[i].Name = n.Newname }, n.Subname)
	}
	return tag
}

func (c *Change) renameConstraint(n *pg.RenameStmt) string {
	if _, found := c.ownRelation(n.Relation, anyKind, n.MissingOk); !found {
		return "ALTER TABLE"
	}
	t := c.table(n.Relation)
	requireConstraint(t, n.Subname)
	c.constraintName(t, n.Newname, "")
	switch check := slices.IndexFunc(t.Checks, func(k catalog.Check) bool { return k.Name == n.Subname }); {
	case check >= 0 && c.isInherited(t, n.Subname):
		fail.With(invalidTable, "cannot rename inherited constraint %q", n.Subname)
	case check >= 0:
		for _, t := range append(c.renamedWith(t, n.Relation), t) {
			requireNoConstraint(t, n.Newname)
			checkNamed(t, n.Subname).Name = n.Newname
			sortChecks(t)
		}
	case t.ForeignKey(n.Subname) != nil:
		t.ForeignKey(n.Subname).Name = n.Newname
	case t.Trigger(n.Subname) != nil:
		fail.Unsupported("RENAME CONSTRAINT of a trigger (use ALTER TRIGGER)")
	default:
		index := plan.RelationName([]string{t.Schema, n.Subname})
		c.renameRelation(&pg.RenameStmt{RenameType: pg.ObjectType_OBJECT_INDEX, Relation: index, Newname: n.Newname})
	}
	return "ALTER TABLE"
}

// moveRelation is SET SCHEMA.
func (c *Change) moveRelation(o catalog.Object, to catalog.Namespace) {
	if *o.In == to {
		return
	}
	moved := []catalog.Object{o}
	switch s := c.Catalog.SequenceByOID(o.OID); {
	case o.In.Temporary() || to.Temporary():
		fail.Unsupported("moving an object into or out of a temporary schema")
	case o.Kind == "index":
		fail.With(wrongKind, "cannot change schema of index %q", o.Name)
	case s != nil && s.OwnedBy.Table != 0:
		fail.Unsupported("moving an owned sequence into another schema")
	case o.Kind == "table" || o.Kind == catalog.MaterializedKind:
		t := c.Catalog.TableByOID(o.OID)
		c.cancelSuccessor(t)
		c.claimIndexes(t, to)
		for _, s := range c.sequencesOf(t) {
			moved = append(moved, s.Object())
		}
	}
	var names []string
	for o := range paced(c, moved) {
		c.claim(to, o.Name, false)
		*o.In, names = to, append(names, o.Name)
	}
	c.followRenaming(names...)
}

func (c *Change) claimIndexes(t *catalog.Table, in catalog.Namespace) {
	if t.KeyName != "" {
		c.claim(in, t.KeyName, false)
	}
	for _, index := range t.Indexes {
		c.claim(in, index.Name, false)
	}
}

// dropRelation returns an error only if there is no such relation.
func (c *Change) dropRelation(kind string, parts []string) *pgerr.Error {
	name, path := parts[len(parts)-1], c.before.Path(c.before.Qualifier(parts))
	for _, t := range c.Catalog.Tables {
		if kind == "index" && slices.Contains(path, t.Namespace) && c.Catalog.Owns(c.run.Role, t.Owner) {
			c.dropBuilds(t, name)
		}
	}
	in, existed := c.before.Locate(plan.RelationName(parts))
	o, found := c.Catalog.Relation(in, name)
	dropped := !found && existed && !catalog.IsSystemSchema(in.Schema) // by this very statement
	if dropped {
		o, found = c.before.Catalog.Relation(in, name)
	}
	switch {
	case !found && kind == "index":
		return pgerr.New(undefinedObject, "index %q does not exist", name)
	case !found:
		return pgerr.New("42P01", "%s %q does not exist", kind, name)
	case kind != o.Kind:
		fail.With(wrongKind, "%q is no %s; use DROP %s", name, kind, strings.ToUpper(o.Kind))
	case dropped:
		return nil
	}
	c.requireDrop(o)
	switch kind {
	case "table", catalog.MaterializedKind:
		t := c.Catalog.TableByOID(o.OID)
		if parent := c.Catalog.Partitioned(t); parent != nil {
			c.run.AdmitWriter(parent) // It loses rows.
		}
		c.dropTable(t)
	case "view":
		c.dropView(c.Catalog.View(in, name))
	case "sequence":
		s := c.Catalog.SequenceByOID(o.OID)
		if s.Identity {
			fail.With("2BP01", "cannot drop sequence %s because an identity column requires it", name)
		}
		c.dropSequence(s)
	case "index":
		t, index := c.Catalog.Index(in, name)
		if index == nil || index.Constraint {
			fail.With("2BP01", "cannot drop index %s because constraint %s on table %s requires it", name, name, t.Name)
		}
		if index.Inherits != 0 {
			fail.With("2BP01", "cannot drop index %s because an index of its partitioned table requires it", name)
		}
		c.dropIndex(t, index)
	}
	return nil
}
