package ddl

import (
	"bytes"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// This file makes, attaches and detaches partitions. None of that waits for writers: one that was routed by other
// bounds cannot commit after the change [R9], and what commits before the change is seen by its survey.

const invalidTable, mismatch pgerr.Code = "42P16", "42804"

// partitionBy is the clause of that name. It follows the table's columns.
func partitionBy(t *catalog.Table, spec *pg.PartitionSpec) {
	by := &catalog.Partitioning{Strategy: catalog.ByRange}
	switch {
	case spec == nil:
		return
	case t.Bound != nil:
		fail.Unsupported("a partition that is itself partitioned")
	case spec.Strategy == pg.PartitionStrategy_PARTITION_STRATEGY_HASH:
		fail.Unsupported("PARTITION BY HASH (every table is spread over the nodes by a hash already)")
	case len(spec.PartParams) > maxIndexColumns:
		fail.With("54011", "cannot partition using more than %d columns", maxIndexColumns)
	case spec.Strategy == pg.PartitionStrategy_PARTITION_STRATEGY_LIST:
		if by.Strategy = catalog.ByList; len(spec.PartParams) > 1 {
			fail.With(invalidObject, `cannot use "list" partition strategy with more than one column`)
		}
	}
	for _, n := range spec.PartParams {
		by.Columns = append(by.Columns, partitionColumn(t, n.GetPartitionElem()))
	}
	t.Partitioning = by
}

func partitionColumn(t *catalog.Table, elem *pg.PartitionElem) int {
	i := bareColumn(t, elem.Expr)
	if elem.Expr == nil {
		i = plan.ColumnOf(t, elem.Name)
	} else if i < 0 {
		fail.Unsupported("an expression as a partition key")
	}
	column := t.Columns[i]
	requireOrdered(column.Type)
	plan.CollationNamed(elem.Collation, column.Type) // All order alike.
	switch {
	case column.Generated != "":
		fail.With(invalidObject, "cannot use generated column %q in partition key", column.Name)
	case column.Type.IsArray() || column.Type.IsAlias() || len(elem.Opclass) > 0:
		fail.Unsupported("a partition key with an operator class, or of an array, a regclass or its kin,")
	}
	return i
}

// partitioned returns a table that is about to get or lose a partition.
func (c *Change) partitioned(name *pg.RangeVar) *catalog.Table {
	t := c.table(name)
	if t.Partitioning == nil {
		fail.With(invalidObject, "table %q is not partitioned", t.Name)
	}
	c.requireNotInUse(t, "ALTER TABLE")
	return t
}

// partitionsOf returns the partitions of a table, which are about to be changed with it. Their expressions run as
// their owners, so it is not enough to own the table.
func (c *Change) partitionsOf(t *catalog.Table) []*catalog.Table {
	partitions := c.Catalog.PartitionsOf(t)
	for p := range paced(c, partitions) {
		c.requireNotInUse(c.owned(p), "ALTER TABLE")
	}
	return partitions
}

// makePartition is PARTITION OF, for a new table that has nothing yet.
func (c *Change) makePartition(t *catalog.Table, n *pg.CreateStmt) {
	parent := c.partitioned(n.InhRelations[0].GetRangeVar())
	for _, column := range parent.Columns {
		column.Missing = nil
		inheritColumn(t, column)
	}
	t.Dropped = slices.Clone(parent.Dropped) // So all partitions can be restored as one table.
	c.place(parent, t, n.Partbound)
	heritage{Change: c, parent: parent, vouched: true}.giveTo(t)
}

// attachPartition is ATTACH PARTITION.
func (c *Change) attachPartition(parent *catalog.Table, cmd *pg.PartitionCmd) {
	t := c.table(cmd.Name)
	switch {
	case t.Bound != nil:
		fail.With(wrongKind, "%q is already a partition", t.Name)
	case t == parent:
		fail.With("42P07", "circular inheritance not allowed")
	case t.Partitioning != nil:
		fail.Unsupported("a partition that is itself partitioned")
	case t.Staging():
		fail.With(objectInUse, "cannot attach table %q, since a restore is filling it", t.Name)
	}
	c.requireNotInUse(t, "ALTER TABLE")
	requireColumnsOf(parent, t)
	for _, check := range parent.Checks {
		if own := checkNamed(t, check.Name); own == nil || own.Expr != check.Expr {
			fail.With(mismatch, "child table %q is missing constraint %q, or has another definition for it", t.Name, check.Name)
		}
	}
	c.place(parent, t, cmd.Bound)
	c.validateBound(t, "partition constraint of relation %q is violated by some row")
	heritage{Change: c, parent: parent}.giveTo(t)
}

func requireColumnsOf(parent, t *catalog.Table) {
	for _, column := range t.Columns {
		if parent.Column(column.Name) < 0 {
			fail.With(mismatch, "table %q contains column %q not found in parent %q", t.Name, column.Name, parent.Name)
		}
	}
	for _, want := range parent.Columns {
		if t.Column(want.Name) < 0 {
			fail.With(mismatch, "child table is missing column %q", want.Name)
		}
		switch have := t.Columns[t.Column(want.Name)]; {
		case have.Type != want.Type:
			fail.With(mismatch, "child table %q has different type for column %q", t.Name, want.Name)
		case have.Collation != want.Collation:
			fail.With("42P21", "child table %q has different collation for column %q", t.Name, want.Name)
		case want.NotNull && !have.NotNull:
			fail.With(mismatch, "column %q in child table must be marked NOT NULL", want.Name)
		case want.Generated != "" && have.Generated != want.Generated:
			fail.With(mismatch, "column %q in child table must be generated as its parent's is", want.Name)
		case have.Stale:
			fail.With(wrongState, "column %q of table %q was generated by an earlier release; update the table, setting the column to DEFAULT, "+
				"and then alter the column to the type that it has", want.Name, t.Name)
		}
	}
	if !t.HasColumnsOf(parent) {
		fail.Unsupported("a partition whose columns are in another order than its table's (make it with LIKE %s)", parent.Name)
	}
}

// place gives a table its bound. The default partition must then have no rows within that.
func (c *Change) place(parent, t *catalog.Table, spec *pg.PartitionBoundSpec) {
	if t.Temporary() != parent.Temporary() {
		fail.With(wrongKind, "a partition of %q must be temporary if that is, and only then", parent.Name)
	}
	c.run.AdmitWriter(parent) // Whoever has locked that has no lock on this one.
	t.Bound = c.boundOf(parent, spec)
	c.Catalog.SetReactions(t, func(*catalog.ForeignKey) bool { return true })
	if r := catalog.RangesOf(t); len(r) == 1 && bytes.Compare(r[0].Start, r[0].End) >= 0 {
		fail.With(invalidObject, "empty range bound specified for partition %q", t.Name)
	}
	siblings := c.Catalog.PartitionsOf(parent)
	if both := catalog.Overlap(siblings); both != nil {
		fail.With(invalidObject, "partition %q would overlap partition %q", t.Name, without(both, t)[0].Name)
	}
	if rest := catalog.Find(siblings, func(p *catalog.Table) bool { return p.Bound.IsDefault() && p != t }); rest != nil {
		c.validateBound(rest, "updated partition constraint for default partition %q would be violated by some row")
	}
}

func (c *Change) validateBound(t *catalog.Table, problem string) {
	refusal := pgerr.New(exec.CheckViolation, problem, t.Name)
	refusal.Schema, refusal.Table = t.Schema, t.Name
	c.settled().ValidateBound(c.run, t.OID, refusal)
	c.run.Altered[t.ID] = true
}

func (c *Change) boundOf(parent *catalog.Table, spec *pg.PartitionBoundSpec) *catalog.Bound {
	b, by := &catalog.Bound{Of: parent.OID}, parent.Partitioning
	switch {
	case spec.IsDefault:
	case spec.Strategy != string(by.Strategy):
		fail.With(invalidTable, "invalid bound specification for a partition of %q", parent.Name)
	case by.Strategy == catalog.ByRange:
		b.From, b.To = c.limitOf(parent, spec.Lowerdatums), c.limitOf(parent, spec.Upperdatums)
	}
	listed := map[string]bool{}
	for n := range paced(c, spec.Listdatums) {
		d := c.datumOf(parent.Columns[by.Columns[0]], n)
		if key := string(types.AppendKey(nil, d.Decode())); !listed[key] {
			b.In, listed[key] = append(b.In, d), true
		}
	}
	return b
}

// limitOf reads one end of a range.
func (c *Change) limitOf(parent *catalog.Table, values []*pg.Node) (limit []catalog.Datum) {
	columns := parent.Partitioning.Columns
	if len(values) != len(columns) {
		fail.With(invalidTable, "FROM and TO must specify exactly one value per partitioning column")
	}
	for i, n := range values {
		var d catalog.Datum
		if name := parse.Names(n.GetColumnRef().GetFields()); len(name) == 1 {
			d.Infinite = map[string]int{"minvalue": -1, "maxvalue": 1}[name[0]]
		}
		if d.Infinite == 0 {
			if d = c.datumOf(parent.Columns[columns[i]], n); d.Decode().IsNull() {
				fail.With(invalidObject, "cannot specify NULL in range bound")
			}
		}
		if i > 0 && limit[i-1].Infinite != 0 && d.Infinite != limit[i-1].Infinite {
			fail.With(mismatch, "every bound following MINVALUE or MAXVALUE must be the same")
		}
		limit = append(limit, d)
	}
	return limit
}

func (c *Change) datumOf(column catalog.Column, n *pg.Node) catalog.Datum {
	u := plan.NewUnit(c.before)
	value, _ := u.Default(c.bindDefault(column.Type, n), column.Type, column.Name)
	v := value(c.run.Push(&u.Layout))
	c.run.Pop()
	return catalog.Datum{Value: types.AppendValue(nil, v)}
}

// relabelBounds follows the renaming of an enum's label, which its values hold.
func (c *Change) relabelBounds(e *catalog.Enum, label catalog.Label) {
	for _, t := range c.Catalog.Tables {
		for _, p := range c.Catalog.PartitionsOf(t) {
			key := t.Partitioning.Columns
			for _, list := range [][]catalog.Datum{p.Bound.From, p.Bound.To, p.Bound.In} {
				for i, d := range list {
					if d.Infinite == 0 && t.Columns[key[i%len(key)]].Type.OID == e.OID && !d.Decode().IsNull() && d.Decode().Rank() == label.Rank {
						list[i].Value = types.AppendValue(nil, types.NewEnum(label.Rank, label.Name))
					}
				}
			}
		}
	}
}

// detachPartition is DETACH PARTITION. It holds nobody up, so CONCURRENTLY adds nothing. The table keeps all that it has inherited but the triggers.
func (c *Change) detachPartition(parent *catalog.Table, cmd *pg.PartitionCmd) {
	t := c.editable(cmd.Name)
	if c.Catalog.Partitioned(t) != parent {
		fail.With("42P01", "relation %q is not a partition of relation %q", t.Name, parent.Name)
	}
	c.requireNotInUse(t, "ALTER TABLE")
	c.requireNothingDeferred(parent, "ALTER TABLE")
	c.run.AdmitWriter(parent) // It loses rows.
	c.cancelSuccessor(t)
	t.Bound, t.Triggers = nil, slices.DeleteFunc(t.Triggers, func(g *catalog.Trigger) bool { return g.Inherits != 0 })
	t.EachInheritance(func(oid uint32, inherits *uint32) {
		if index := t.IndexByOID(oid); index == nil || index.Exists() { // An unfinished one is left to dropOrphans.
			*inherits = 0
		}
	})
	for child, key := range c.Catalog.References(parent) {
		if key.NotValid {
			fail.Unsupported("detaching a partition while the foreign key %s is NOT VALID (validate or drop it first)", key.Name)
		}
		c.surveyForeignKey(child, key, false)
	}
}

// alterPartitions carries out a command that attaches or detaches, and reports whether it is one.
func (c *Change) alterPartitions(name *pg.RangeVar, cmd *pg.AlterTableCmd) bool {
	switch cmd.Subtype {
	case pg.AlterTableType_AT_AttachPartition:
		c.attachPartition(c.partitioned(name), cmd.Def.GetPartitionCmd())
	case pg.AlterTableType_AT_DetachPartition:
		c.detachPartition(c.partitioned(name), cmd.Def.GetPartitionCmd())
	case pg.AlterTableType_AT_DetachPartitionFinalize:
		fail.With(wrongState, "no partition of %q is being detached: DETACH PARTITION is one commit", c.partitioned(name).Name)
	default:
		return false
	}
	return true
}

// hasLostPartition reports whether the statement has dropped a partition of a table.
func (c *Change) hasLostPartition(table uint32, exists map[uint32]bool) bool {
	old := c.before.Catalog.TableByOID(table)
	return old != nil && slices.ContainsFunc(c.before.Catalog.PartitionsOf(old), func(p *catalog.Table) bool { return !exists[p.OID] })
}
