package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
)

// An ALTER TABLE of a partitioned table is carried out on its partitions too. These rules keep the two from coming apart.

// isInherited reports whether a partition's constraint is a copy of its table's. Checks go by their names.
func (c *Change) isInherited(t *catalog.Table, constraint string) (inherited bool) {
	own := t.ConstraintOID(constraint)
	t.EachInheritance(func(oid uint32, _ *uint32) { inherited = inherited || oid == own })
	return inherited || t.Bound != nil && checkNamed(c.Catalog.Partitioned(t), constraint) != nil
}

func isInPartitionKey(t *catalog.Table, column string) bool {
	return t.Partitioning != nil && slices.Contains(t.Partitioning.Columns, t.Column(column))
}

// requireOwnPart refuses a command on what a partition has from its table, or on the partition key.
func (c *Change) requireOwnPart(t *catalog.Table, cmd *pg.AlterTableCmd) {
	parent, i := c.Catalog.Partitioned(t), t.Column(cmd.Name)
	switch cmd.Subtype {
	case pg.AlterTableType_AT_AddColumn:
		if parent != nil {
			fail.With(wrongKind, "cannot add column to a partition")
		}
	case pg.AlterTableType_AT_DropColumn, pg.AlterTableType_AT_AlterColumnType, pg.AlterTableType_AT_DropExpression:
		if parent != nil && i >= 0 {
			fail.With(invalidTable, "cannot alter or drop inherited column %q", cmd.Name)
		} else if isInPartitionKey(t, cmd.Name) {
			fail.With(invalidTable, "cannot alter or drop column %q because it is part of the partition key of relation %q", cmd.Name, t.Name)
		}
	case pg.AlterTableType_AT_DropNotNull:
		if parent != nil && i >= 0 && parent.Columns[i].NotNull {
			fail.With(invalidTable, "column %q is marked NOT NULL in parent table", cmd.Name)
		}
	case pg.AlterTableType_AT_DropConstraint:
		if c.isInherited(t, cmd.Name) {
			fail.With(invalidTable, "cannot drop inherited constraint %q of relation %q", cmd.Name, t.Name)
		}
	case pg.AlterTableType_AT_AlterConstraint:
		if name := cmd.Def.GetConstraint().Conname; c.isInherited(t, name) {
			fail.With(wrongState, "cannot alter inherited constraint %q of relation %q", name, t.Name)
		}
	}
}

// requireInheritable refuses a constraint that a partitioned table's partitions could not have.
func requireInheritable(t *catalog.Table, k *pg.Constraint, only bool) {
	switch {
	case t.Partitioning == nil:
	case k.GetIsNoInherit():
		fail.With(invalidTable, "cannot add NO INHERIT constraint to partitioned table %q", t.Name)
	case k.GetPktable() != nil && (only || k.SkipValidation):
		fail.With(wrongKind, "cannot use ONLY or NOT VALID for a foreign key on partitioned table %q", t.Name)
	}
}

// needsPartition reports whether ALTER TABLE ONLY must be refused, since a partition would have to change too.
func needsPartition(p *catalog.Table, cmd *pg.AlterTableCmd) bool {
	nullable := func(name string) bool { return p.Column(name) >= 0 && !p.Columns[p.Column(name)].NotNull }
	switch k := cmd.Def.GetConstraint(); cmd.Subtype {
	case pg.AlterTableType_AT_AddColumn:
		return true
	case pg.AlterTableType_AT_DropColumn, pg.AlterTableType_AT_AlterColumnType, pg.AlterTableType_AT_DropExpression, pg.AlterTableType_AT_DropNotNull:
		return p.Column(cmd.Name) >= 0
	case pg.AlterTableType_AT_SetNotNull:
		return nullable(cmd.Name)
	case pg.AlterTableType_AT_AddConstraint:
		return k.Contype == pg.ConstrType_CONSTR_CHECK || k.Contype == pg.ConstrType_CONSTR_PRIMARY && slices.ContainsFunc(parse.Names(k.Keys), nullable)
	case pg.AlterTableType_AT_DropConstraint, pg.AlterTableType_AT_ValidateConstraint:
		return checkNamed(p, cmd.Name) != nil
	}
	return false
}

// reachOf returns the partitions that an ALTER TABLE changes with its table.
func (c *Change) reachOf(t *catalog.Table, n *pg.AlterTableStmt) []*catalog.Table {
	for node := range paced(c, n.Cmds) {
		cmd := node.GetAlterTableCmd()
		c.requireOwnPart(t, cmd)
		requireInheritable(t, cmd.Def.GetConstraint(), !n.Relation.Inh)
		if !n.Relation.Inh && slices.ContainsFunc(c.Catalog.PartitionsOf(t), func(p *catalog.Table) bool { return needsPartition(p, cmd) }) {
			refuseOnly(t)
		}
	}
	reaches := func(node *pg.Node) bool { return node.GetAlterTableCmd().Subtype != pg.AlterTableType_AT_ChangeOwner }
	if !n.Relation.Inh || !slices.ContainsFunc(n.Cmds, reaches) {
		return nil
	}
	return c.partitionsOf(t)
}

func refuseOnly(t *catalog.Table) {
	fail.With(invalidTable, "this change must be made to the partitions of %q too; leave out ONLY", t.Name)
}

// renamedWith returns the partitions in which a column or a check is renamed too.
func (c *Change) renamedWith(t *catalog.Table, name *pg.RangeVar) []*catalog.Table {
	partitions := c.partitionsOf(t)
	if !name.Inh && partitions != nil {
		refuseOnly(t)
	}
	return partitions
}

// commandFor returns what a command on a table is for one of its partitions, or nil. What it adds is left to passingOn,
// and the copies of most that it drops to dropOrphans.
func commandFor(t, p *catalog.Table, cmd *pg.AlterTableCmd) *pg.AlterTableCmd {
	switch cmd.Subtype {
	case pg.AlterTableType_AT_DropColumn, pg.AlterTableType_AT_ColumnDefault, pg.AlterTableType_AT_SetNotNull, pg.AlterTableType_AT_DropNotNull, pg.AlterTableType_AT_DropExpression:
		if t.Column(cmd.Name) >= 0 {
			return cmd
		}
	case pg.AlterTableType_AT_DropConstraint, pg.AlterTableType_AT_ValidateConstraint:
		if checkNamed(t, cmd.Name) != nil {
			return cmd
		} else if cmd.Name == t.KeyName && p.KeyInherits != 0 {
			return &pg.AlterTableCmd{Subtype: cmd.Subtype, Name: p.KeyName}
		}
	case pg.AlterTableType_AT_EnableTrig, pg.AlterTableType_AT_EnableAlwaysTrig, pg.AlterTableType_AT_EnableReplicaTrig, pg.AlterTableType_AT_DisableTrig:
		if g := t.Trigger(cmd.Name); g != nil && g.ForEachRow {
			return cmd
		}
	case pg.AlterTableType_AT_EnableTrigAll, pg.AlterTableType_AT_EnableTrigUser, pg.AlterTableType_AT_DisableTrigAll, pg.AlterTableType_AT_DisableTrigUser:
		return &pg.AlterTableCmd{Subtype: cmd.Subtype, Recurse: true}
	}
	return nil
}

// alterWith carries out a command on some partitions, and then on their table.
func (c *Change) alterWith(t *catalog.Table, partitions []*catalog.Table, cmd *pg.AlterTableCmd) {
	alter := func(t *catalog.Table, cmd *pg.AlterTableCmd) {
		old := catalog.Clone(t)
		c.reconcile(old, t, c.alter(t, cmd))
	}
	if cmd.Subtype == pg.AlterTableType_AT_DropConstraint && cmd.Name == t.KeyName {
		partitions = c.partitionsOf(t) // The copies of a primary key go with it in spite of ONLY.
	}
	for p := range paced(c, partitions) {
		if own := commandFor(t, p, cmd); own != nil {
			alter(p, own)
		}
	}
	c.passingOn(t, partitions, func() { alter(t, cmd) })
}

// giveColumn follows the adding of a column to the partition's table, whose rows would need this work.
func (h heritage) giveColumn(p *catalog.Table, work rowWork) {
	old := catalog.Clone(p)
	if len(p.Columns) == len(h.parent.Columns) { // IF NOT EXISTS has found it.
		return
	}
	column := h.parent.Columns[len(p.Columns)]
	if column.Identity != "" {
		fail.With(invalidTable, "cannot add an identity column to a table that has partitions")
	}
	h.followColumns(p.Object(), func() { inheritColumn(p, column) })
	h.giveTo(p)
	if work.stale = h.wholeRowIndexes(p); work.then != nil {
		work.then = func() { h.validateForeignKeys(p, len(old.ForeignKeys)) }
	}
	h.reconcile(old, p, work)
}
