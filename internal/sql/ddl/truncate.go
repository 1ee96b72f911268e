package ddl

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
)

func (c *Change) truncate(n *pg.TruncateStmt) string {
	var tables []*catalog.Table
	add := func(t *catalog.Table) {
		if slices.Contains(tables, t) {
			return
		}
		if !c.allows(catalog.Truncate, t.Object()) {
			fail.With(plan.InsufficientPrivilege, "permission denied for table %s", t.Name)
		}
		partitions := slices.DeleteFunc(c.Catalog.PartitionsOf(t), func(p *catalog.Table) bool { return slices.Contains(tables, p) })
		tables = append(append(tables, t), partitions...)
	}
	for name := range paced(c, n.Relations) {
		t := c.editable(name.GetRangeVar())
		if t.Partitioning != nil && !name.GetRangeVar().Inh {
			fail.With(wrongKind, "cannot truncate only a partitioned table")
		}
		add(t)
	}
	for i := 0; i < len(tables); i++ {
		c.payForSearch()
		for _, child := range c.childrenOf(tables[i]) {
			if !slices.Contains(tables, child) && n.Behavior != pg.DropBehavior_DROP_CASCADE {
				err := pgerr.New(pgerr.NotSupported, "cannot truncate a table referenced in a foreign key constraint")
				err.Detail = fmt.Sprintf("Table %q references %q.", child.Name, tables[i].Name)
				err.Hint = fmt.Sprintf("Truncate table %q at the same time, or use TRUNCATE ... CASCADE.", child.Name)
				fail.Raise(err)
			}
			add(child)
		}
	}
	for t := range paced(c, tables) {
		c.requireNotInUse(t, "TRUNCATE")
		c.run.AdmitWriter(t)
	}
	c.fireOnTruncate(tables, true)
	if slices.ContainsFunc(tables, (*catalog.Table).Published) {
		c.run.BeginTruncation()
	}
	var published []keys.Table
	for t := range paced(c, tables) {
		t = c.Catalog.TableByOID(t.OID)
		c.requireNotInUse(t, "TRUNCATE") // A trigger may have written it.
		c.publishOptions(t, n)
		c.cancelSuccessor(t)
		if c.announceEmptying(t); t.Published() {
			c.run.RemarkEmptied(t.ID, published == nil)
			published = append(published, t.ID)
		}
		c.replaceEmptied(t, n.RestartSeqs)
	}
	if published != nil {
		c.run.LogEvent(keys.Event{Kind: keys.Truncation, Tables: published})
	}
	c.fireOnTruncate(tables, false)
	return "TRUNCATE TABLE"
}

// publishOptions lets subscribers empty their table in the same way.
func (c *Change) publishOptions(t *catalog.Table, n *pg.TruncateStmt) {
	var options catalog.TruncateOptions
	if n.Behavior == pg.DropBehavior_DROP_CASCADE {
		options |= catalog.TruncateCascade
	}
	if n.RestartSeqs {
		options |= catalog.TruncateRestartIdentity
	}
	if options != 0 && t.Published() && c.Catalog.Format >= wire.Format10 {
		c.run.Write(keys.Insert, catalog.TruncatedKey(t.ID), []byte{byte(options)})
	}
}

// childrenOf returns the tables whose foreign keys lead to rows of t. A partitioned one stands for its partitions.
func (c *Change) childrenOf(t *catalog.Table) (children []*catalog.Table) {
	for ; t != nil; t = c.Catalog.Partitioned(t) {
		for child, key := range c.Catalog.References(t) {
			if key.Inherits == 0 {
				children = append(children, child)
			}
		}
	}
	return children
}

func (c *Change) fireOnTruncate(tables []*catalog.Table, before bool) {
	fires := func(g *catalog.Trigger) bool { return g.Before == before && g.Fires(catalog.OnTruncate, nil) }
	if slices.ContainsFunc(tables, func(t *catalog.Table) bool { return slices.ContainsFunc(t.Triggers, fires) }) {
		c.outside(func() { c.tx.Schema().FireOnTruncate(c.run, tables, before) })
	}
}

func (c *Change) empty(t *catalog.Table) {
	c.cancelSuccessor(t)
	c.announceEmptying(t)
	c.replaceEmptied(t, false)
}

func (c *Change) replaceEmptied(t *catalog.Table, restartIdentity bool) {
	c.retire(t)
	c.renew(t)
	for _, s := range c.sequencesOf(t) {
		if restartIdentity {
			c.requireOwner(s.Object())
			c.restart(s, s.Start)
		}
	}
}
