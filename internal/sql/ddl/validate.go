package ddl

import (
	"slices"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/plan"
)

// validate tests a table's rows against those of its NOT NULL and CHECK constraints which old does not vouch for.
func (c *Change) validate(old, t *catalog.Table) {
	fresh := catalog.Clone(t).Validated()
	if sameTypes(old, t) {
		fresh.Checks = slices.DeleteFunc(fresh.Checks, func(k catalog.Check) bool { return slices.Contains(old.Checks, k) })
	}
	addsToColumn := false
	for i := range fresh.Columns {
		column := &fresh.Columns[i]
		column.NotNull = column.NotNull && (i >= len(old.Columns) || !old.Columns[i].NotNull)
		if i < len(old.Columns) && old.Columns[i].Domain == column.Domain {
			column.Domain = 0
		}
		addsToColumn = addsToColumn || column.NotNull || column.Domain != 0
	}
	if !addsToColumn && len(fresh.Checks) == 0 {
		return
	}
	committed := c.asCommitted(t)
	enforced := !addsToColumn && committed != nil && !slices.ContainsFunc(fresh.Checks, func(k catalog.Check) bool {
		k.NotValid = true
		return !slices.Contains(committed.Checks, k)
	})
	c.before.ValidateChecks(c.run, fresh, enforced)
}

// sameTypes reports whether t has all of old's columns, in their places and with their types and collations.
func sameTypes(old, t *catalog.Table) bool {
	same := func(a, b catalog.Column) bool { return a.Type == b.Type && a.Collation == b.Collation }
	return len(old.Columns) <= len(t.Columns) && slices.EqualFunc(old.Columns, t.Columns[:len(old.Columns)], same)
}

// asCommitted returns the definition by which other transactions write a table, unless this one has changed its columns or its rows' place.
func (c *Change) asCommitted(t *catalog.Table) *catalog.Table {
	committed := c.run.Pending().Committed.TableByOID(t.OID)
	sameName := func(a, b catalog.Column) bool { return a.Name == b.Name }
	if committed == nil || committed.ID != t.ID || !sameTypes(committed, t) || !slices.EqualFunc(committed.Columns, t.Columns, sameName) {
		return nil
	}
	return committed
}

// settled returns the schema for a survey, which keeps its definitions until the commit while this change goes on editing its own.
func (c *Change) settled() *plan.Schema { return c.before.With(catalog.Clone(c.Catalog)) }

// validateForeignKeys validates all but the first few of a table's.
func (c *Change) validateForeignKeys(t *catalog.Table, older int) {
	for _, key := range t.ForeignKeys[older:] {
		c.validateForeignKey(t, key)
	}
}

func (c *Change) validateForeignKey(t *catalog.Table, key *catalog.ForeignKey) {
	key.NotValid = false
	c.surveyForeignKey(t, key, c.isEnforced(t, c.Catalog.TableByOID(key.Parent), key))
}

func (c *Change) surveyForeignKey(t *catalog.Table, key *catalog.ForeignKey, enforced bool) {
	if t.Partitioning != nil { // Its partitions have keys of their own.
		return
	}
	parent, settled := c.Catalog.TableByOID(key.Parent), c.settled()
	child := settled.Catalog.TableByOID(t.OID)
	settled.ValidateForeignKey(c.run, child, child.ForeignKey(key.Name), enforced)
	// A function that is called later would check its writes against the tables as the statement found them.
	c.run.Altered[t.ID], c.run.Altered[parent.ID] = true, true
	for _, p := range c.Catalog.PartitionsOf(parent) {
		c.run.Altered[p.ID] = true
	}
}

// isEnforced reports whether other transactions are held to a foreign key already, in every table that has its children or its parents.
func (c *Change) isEnforced(child, parent *catalog.Table, key *catalog.ForeignKey) bool {
	partitions := c.Catalog.PartitionsOf(parent)
	if slices.ContainsFunc(append(partitions, child, parent), func(t *catalog.Table) bool { return c.run.Tx.HasWritten(t.ID) }) {
		return false // It may have had the triggers off meanwhile, and the others cannot see those writes.
	}
	if child, parent = c.asCommitted(child), c.asCommitted(parent); child == nil || parent == nil || child.TriggersOff {
		return false
	}
	key = catalog.Find(child.ForeignKeys, func(k *catalog.ForeignKey) bool { return k.OID == key.OID })
	return key != nil && parent.ReactsTo(key, parent) && !slices.ContainsFunc(partitions, func(p *catalog.Table) bool {
		p = c.asCommitted(p)
		return p == nil || p.Bound == nil || p.Bound.Of != parent.OID || !p.ReactsTo(key, parent)
	})
}
