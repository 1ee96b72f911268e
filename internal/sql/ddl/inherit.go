package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
)

// heritage is what a partitioned table's partitions must have copies of.
type heritage struct {
	*Change
	parent *catalog.Table
	// since leaves out the parts with lower OIDs, which the table had before the present command.
	since uint32
	// vouched says that the rows need no work, as when there are none.
	vouched bool
}

func inheritColumn(t *catalog.Table, column catalog.Column) {
	column.Identity, column.Comment = "", ""
	appendColumn(t, column)
}

func checkNamed(t *catalog.Table, name string) *catalog.Check {
	if i := slices.IndexFunc(t.Checks, func(k catalog.Check) bool { return k.Name == name }); i >= 0 {
		return &t.Checks[i]
	}
	return nil
}

// passingOn runs a change to a table, and gives its partitions what that has added.
func (c *Change) passingOn(t *catalog.Table, partitions []*catalog.Table, change func()) {
	h := heritage{Change: c, parent: t, since: c.Catalog.NextOID}
	change()
	whole := c.Build
	for p := range paced(c, partitions) {
		c.Build = nil
		switch h.giveTo(p); {
		case whole == nil:
			whole = c.Build // which tells a caller that has asked for UnlessSmall to ask for Always
		case c.Build != nil:
			whole.parts = append(whole.parts, c.Build)
		}
	}
	c.Build = whole
}

func (h heritage) giveTo(t *catalog.Table) {
	h.payForTable(h.parent)
	model := catalog.Clone(h.parent)
	for _, check := range model.Checks {
		if check.OID >= h.since {
			h.giveCheck(t, check)
		}
	}
	if next := model.Successor; next != nil && !hasSpareKey(t, next) {
		h.giveKey(t, next)
	} else if model.KeyOID != 0 && model.KeyOID >= h.since && !adoptKey(t, model) {
		h.giveKey(t, model)
	}
	for _, index := range model.Indexes {
		switch spare := spareIndex(t, index); {
		case index.OID < h.since:
		case spare != nil && index.Exists():
			spare.Inherits = index.OID
		case spare == nil && (index.Exists() || h.vouched || h.since > 0): // A table that is attached during a build makes that begin again.
			h.giveIndex(t, index)
		}
	}
	for _, key := range model.ForeignKeys {
		if key.OID >= h.since {
			h.giveForeignKey(t, key)
		}
	}
	for _, g := range model.Triggers {
		if g.OID >= h.since && g.ForEachRow {
			h.inheritTrigger(t, *g)
		}
	}
}

func (h heritage) edit(t *catalog.Table, work rowWork, edit func()) {
	old := catalog.Clone(t)
	if edit(); !h.vouched {
		h.reconcile(old, t, work)
	}
}

func (h heritage) giveCheck(t *catalog.Table, check catalog.Check) {
	if own := checkNamed(t, check.Name); own != nil && own.Expr == check.Expr {
		if own.NotValid && !check.NotValid {
			fail.With(invalidObject, "constraint %q conflicts with NOT VALID constraint on child table %q", check.Name, t.Name)
		}
		return
	}
	requireNoConstraint(t, check.Name)
	h.edit(t, rowWork{validate: true}, func() {
		check.OID = h.Catalog.NewOID()
		t.Checks = append(t.Checks, check)
		sortChecks(t)
	})
}

func hasSpareKey(t, parent *catalog.Table) bool {
	return slices.Equal(t.Key, parent.Key) && t.KeyInherits == 0
}

// adoptKey makes a partition's own primary key the copy of its table's, and reports whether it could.
func adoptKey(t, parent *catalog.Table) bool {
	if hasSpareKey(t, parent) {
		t.KeyInherits = parent.KeyOID
	}
	return t.KeyInherits == parent.KeyOID
}

func (h heritage) giveKey(t, model *catalog.Table) {
	if len(t.Key) > 0 {
		fail.With(invalidTable, "multiple primary keys for table %q are not allowed", t.Name)
	}
	h.edit(t, rowWork{}, func() {
		t.Key, t.KeyName, t.KeyOID, t.KeyInherits = model.Key, h.nameFor(t, "pkey"), h.Catalog.NewOID(), model.KeyOID
		for _, i := range t.Key {
			t.Columns[i].NotNull = true
		}
	})
}

// nameFor makes up the name of an index. Long names are cut short, so it must not be one that a sibling's build is waiting to take.
func (h heritage) nameFor(t *catalog.Table, suffix string, columns ...string) string {
	return h.freeName(func(name string) bool {
		return h.Catalog.HasRelation(t.Namespace, name) || hasConstraint(t, name) || slices.ContainsFunc(h.Catalog.PartitionsOf(h.parent), func(p *catalog.Table) bool {
			builds := func(x *catalog.Index) bool { return x.Name == name && x.OID >= h.since }
			return p.Namespace == t.Namespace && (p.Successor != nil && p.Successor.KeyName == name || slices.ContainsFunc(p.Indexes, builds))
		})
	}, suffix, t.Name, columns...)
}

// canInherit reports whether a partition's own index will do as its copy of another.
func canInherit(x, original *catalog.Index) bool {
	return x.Inherits == 0 && x.Exists() && !x.Stale && x.HasEntriesOf(original) && x.Hash == original.Hash &&
		slices.Equal(x.Include, original.Include) && x.Deferral == original.Deferral && (x.Constraint || !original.Constraint)
}

func spareIndex(t *catalog.Table, original *catalog.Index) *catalog.Index {
	return catalog.Find(t.Indexes, func(x *catalog.Index) bool { return canInherit(x, original) })
}

// giveIndex is given a clone of the original.
func (h heritage) giveIndex(t *catalog.Table, index *catalog.Index) {
	suffix, names := "idx", []string(nil)
	if index.Constraint {
		suffix = "key"
	}
	for _, column := range index.Columns {
		if column.Expr == "" {
			names = append(names, t.Columns[column.Ordinal].Name)
		} else {
			names = append(names, indexedName(fail.Must(parse.Expr(column.Expr))))
		}
	}
	for _, i := range index.Include {
		names = append(names, t.Columns[i].Name)
	}
	h.edit(t, rowWork{}, func() {
		unfinished := h.vouched && !index.Exists()
		index.Name, index.Inherits, index.Progress = h.nameFor(t, suffix, numberRepeats(names)...), index.OID, 0
		if h.addIndex(t, index, suffix, names); unfinished {
			index.Progress = h.Catalog.NewIndexID(t) // Its writers fill it, and it is published with the original.
		} else {
			index.Builder = ""
		}
	})
}

// giveForeignKey is given a clone of the original.
func (h heritage) giveForeignKey(t *catalog.Table, key *catalog.ForeignKey) {
	for _, own := range t.ForeignKeys {
		if own.Inherits == 0 && !own.NotValid && own.Parent == key.Parent && slices.Equal(own.Columns, key.Columns) && slices.Equal(own.ParentColumns, key.ParentColumns) &&
			own.OnDelete == key.OnDelete && own.OnUpdate == key.OnUpdate && own.MatchFull == key.MatchFull && own.Deferral == key.Deferral {
			own.Inherits = key.OID
			return
		}
	}
	if hasConstraint(t, key.Name) {
		key.Name = h.constraintName(t, "", "fkey", t.Columns[key.Columns[0]].Name)
	}
	key.OID, key.Inherits, key.OnInChild = h.Catalog.NewOID(), key.OID, t.TriggersOff
	if t.ForeignKeys = append(t.ForeignKeys, key); !h.vouched {
		h.validateForeignKey(t, key)
	}
}

func (c *Change) inheritTrigger(t *catalog.Table, g catalog.Trigger) {
	if t.Trigger(g.Name) != nil {
		fail.With(duplicateObject, "trigger %q for relation %q already exists", g.Name, t.Name)
	}
	g.OID, g.Inherits, g.Columns = c.Catalog.NewOID(), g.OID, slices.Clone(g.Columns)
	t.Triggers = append(t.Triggers, &g)
	sortTriggers(t)
}

// passOnTrigger follows the making or the replacing of a trigger.
func (c *Change) passOnTrigger(t *catalog.Table, g *catalog.Trigger) {
	for p := range paced(c, c.Catalog.PartitionsOf(t)) {
		c.cancelSuccessor(p)
		p.Triggers = slices.DeleteFunc(p.Triggers, func(heir *catalog.Trigger) bool { return heir.Inherits == g.OID })
		if g.ForEachRow {
			c.requireTriggers(p)
			c.inheritTrigger(p, *g)
		}
	}
}

// attachIndex is ALTER INDEX ... ATTACH PARTITION.
func (c *Change) attachIndex(o catalog.Object, name *pg.RangeVar) {
	parent, original := c.Catalog.Index(*o.In, o.Name)
	if parent == nil || parent.Partitioning == nil {
		fail.With(wrongKind, "%q is not a partitioned index", o.Name)
	}
	heir, _ := c.ownRelation(name, "index", false)
	t, index := c.Catalog.Index(*heir.In, heir.Name)
	refuse := func(why string) {
		fail.With(wrongState, "cannot attach index %q as a partition of index %q: %s", heir.Name, o.Name, why)
	}
	switch c.cancelSuccessor(t); {
	case t.Heir(o.OID) == heir.OID:
	case c.Catalog.Partitioned(t) != parent:
		refuse("it is not on a partition of " + parent.Name)
	case t.Heir(o.OID) != 0:
		refuse("another is attached for that partition")
	case index != nil && index.Inherits != 0:
		refuse("it is attached to another index")
	case index != nil && original != nil && canInherit(index, original):
		index.Inherits = original.OID
	case index != nil || original != nil || !adoptKey(t, parent):
		fail.With(invalidObject, "cannot attach index %q as a partition of index %q: their definitions do not match", heir.Name, o.Name)
	}
}

// dropOrphans drops the copies whose originals have gone, and ends the builds of such.
func (c *Change) dropOrphans() {
	for _, t := range c.Catalog.Tables {
		var originals []uint32
		if parent := c.Catalog.Partitioned(t); parent != nil {
			if originals = parent.PartOIDs(); parent.Successor != nil {
				originals = append(originals, parent.Successor.KeyOID)
			}
		}
		orphan := func(inherits uint32) bool { return inherits != 0 && !slices.Contains(originals, inherits) }
		if t.Successor != nil && orphan(t.Successor.KeyInherits) {
			c.cancelSuccessor(t)
		}
		for _, index := range slices.Backward(t.Indexes) {
			if orphan(index.Inherits) {
				c.dropIndex(t, index)
			}
		}
		t.ForeignKeys = slices.DeleteFunc(t.ForeignKeys, func(key *catalog.ForeignKey) bool { return orphan(key.Inherits) })
		t.Triggers = slices.DeleteFunc(t.Triggers, func(g *catalog.Trigger) bool { return orphan(g.Inherits) })
	}
}

// requirePartitionKey refuses a unique key that no one partition could enforce.
func requirePartitionKey(t *catalog.Table) {
	if t.Partitioning == nil {
		return
	}
	fits := len(t.Key) == 0 || isSubset(t.Partitioning.Columns, t.Key)
	for _, index := range t.Indexes {
		lacks := func(ordinal int) bool {
			return !slices.ContainsFunc(index.Columns, func(x catalog.IndexColumn) bool { return x.Expr == "" && x.Ordinal == ordinal })
		}
		fits = fits && !((index.Unique || index.Constraint) && slices.ContainsFunc(t.Partitioning.Columns, lacks))
	}
	if !fits {
		fail.With("0A000", "unique constraint on partitioned table %q must include all partitioning columns", t.Name)
	}
}
