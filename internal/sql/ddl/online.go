package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/txn"
)

// CanBeOnline reports whether a statement's work on the rows can be a Build.
func CanBeOnline(n *pg.Node) bool {
	if cmds := n.GetAlterTableStmt().GetCmds(); len(cmds) == 1 {
		k := cmds[0].GetAlterTableCmd().GetDef().GetConstraint()
		return k.GetContype() == pg.ConstrType_CONSTR_PRIMARY || k.GetContype() == pg.ConstrType_CONSTR_UNIQUE && !k.Deferrable && k.Indexname == ""
	}
	if refresh := n.GetRefreshMatViewStmt(); refresh != nil {
		return !refresh.Concurrent
	}
	return n.GetIndexStmt() != nil || n.GetReindexStmt() != nil
}

// Build is an index, or a copy of a table under a new primary key, that is filled while traffic runs.
//
// One transaction announces it, and from then on every writer keeps it up. Others Fill it, a batch
// at a time, and a last one Publishes it. No lease or wait is needed between the steps: a
// transaction that used the table's old definition cannot commit after the new one has.
//
// Until then no client can tell that it is there, and another statement may take its name.
type Build struct {
	table    uint32
	progress keys.Table
	// Contested says that its batches conflict with writers as a matter of course: see exec.Build.
	Contested bool
	// parts are all published with it. They are the builds of a partitioned table's partitions, or all those of a REINDEX.
	parts []*Build
	// replaces is set for a REINDEX, and is the OID of the index that is to have the new entries.
	replaces uint32
}

// Parts returns the builds that must be filled before b is published.
func (b *Build) Parts() []*Build {
	if b.parts != nil {
		return b.parts
	}
	return []*Build{b}
}

// Staging says whether the filling of an index or a table is left to the caller, as a Build.
type Staging uint8

// The choices of Staging.
const (
	Never Staging = iota
	UnlessSmall
	Always
)

func (c *Change) stages(t *catalog.Table) bool {
	return c.Staging == Always || c.Staging == UnlessSmall && !c.run.IsSmall(t.ID)
}

// startSuccessor moves the new definition t aside, to be filled, and puts old back in its place.
func (c *Change) startSuccessor(old, t *catalog.Table) {
	next := catalog.Clone(t)
	c.renew(next)
	next.Predecessor, next.Progress, next.Builder = old.ID, c.Catalog.NewID(), c.Builder
	old.LastIndex = t.LastIndex
	*t = *old
	t.Successor = next
	c.Build = &Build{table: t.OID, progress: next.Progress, Contested: true}
}

// find returns the table, and the index if the build is one's. The table is nil if the build is gone.
func (b *Build) find(c *catalog.Catalog) (*catalog.Table, *catalog.Index) {
	for _, t := range c.Tables {
		if t.OID != b.table {
			continue
		}
		if t.Successor != nil && t.Successor.Progress == b.progress {
			return t, nil
		}
		if i := slices.IndexFunc(t.Indexes, func(x *catalog.Index) bool { return x.Progress == b.progress }); i >= 0 {
			return t, t.Indexes[i]
		}
	}
	return nil, nil
}

// ErrOvertaken ends a build whose statement must start again.
var ErrOvertaken = pgerr.New("55006", "other statements changed the table while its index or key was being built; try again")

func (b *Build) mustFind(run *exec.Run, c *catalog.Catalog) (*catalog.Table, *catalog.Index) {
	t, index := b.find(c)
	if t == nil || b.replaces != 0 && t.IndexByOID(b.replaces) == nil {
		run.RelyOnCatalog()
		fail.Raise(ErrOvertaken)
	}
	return t, index
}

// Filled is what a batch has done.
type Filled struct {
	Rest exec.Pass
	Rows int
	// Detachable says that other sessions than the statement's could do such batches.
	Detachable bool
}

// Fill does a batch. Its transaction should be RepeatableRead, so that it conflicts only where it must.
func (b *Build) Fill(run *exec.Run, schema *plan.Schema, batch exec.Batch) Filled {
	if schema.Catalog.TableByOID(b.table) == nil { // A partition may be dropped meanwhile. Publish sees to any other table.
		return Filled{Rest: exec.Pass{Done: true}}
	}
	t, index := b.mustFind(run, schema.Catalog)
	exec.RequireUnspoiled(run, b.progress, txn.Plain)
	var fill *plan.Backfill
	if index != nil {
		fill = schema.BackfillIndex(t, index)
	} else {
		fill = schema.BackfillTable(t, t.Successor, nil)
	}
	rest, rows := fill.Run(run, batch)
	return Filled{rest, rows, !fill.NeedsConnection()}
}

// Table returns the OID of the build's table.
func (b *Build) Table() uint32 { return b.table }

// Publish puts what has been filled into use.
func (b *Build) Publish(c *Change) {
	if b.replaces != 0 {
		c.publishRebuilt(b.parts)
		return
	}
	t, index := b.mustFind(c.run, c.Catalog)
	exec.RequireUnspoiled(c.run, b.progress, txn.Guard)
	c.discard(b.progress)
	if index != nil {
		c.requireFree(t.Namespace, index.Name)
		if index.Constraint {
			requireNoConstraint(t, index.Name)
		}
		c.cancelSuccessor(t) // It would lack the index.
		index.Progress, index.Builder = 0, ""
		c.dropBuilds(t, index.Name)
		c.publishCopies(t, index)
		return
	}
	if !t.SuccessorFollows() {
		fail.Raise(ErrOvertaken)
	}
	next := t.Successor
	t.Successor, next.Builder = nil, ""
	if adopted := t.IndexByOID(next.KeyOID); adopted == nil || adopted.Name != next.KeyName {
		c.requireFree(t.Namespace, next.KeyName)
	}
	c.retire(t)
	*t = *next
	c.announce(t, keys.Rekeyed)
	for p := range paced(c, c.Catalog.PartitionsOf(t)) {
		if next := p.Successor; next != nil && next.KeyInherits == t.KeyOID {
			(&Build{table: p.OID, progress: next.Progress}).Publish(c)
		} else if !adoptKey(p, t) {
			fail.Raise(ErrOvertaken)
		}
	}
}

// publishCopies follows the publishing of a partitioned table's index. Only now does a partition's own index become a copy,
// which would go if the build failed.
func (c *Change) publishCopies(t *catalog.Table, original *catalog.Index) {
	for p := range paced(c, c.Catalog.PartitionsOf(t)) {
		if heir := p.IndexByOID(p.Heir(original.OID)); heir != nil {
			(&Build{table: p.OID, progress: heir.Progress}).Publish(c)
		} else if spare := spareIndex(p, original); spare != nil {
			spare.Inherits = original.OID
		} else {
			fail.Raise(ErrOvertaken)
		}
	}
}

func (c *Change) requireFree(in catalog.Namespace, name string) {
	if c.Catalog.HasRelation(in, name) {
		fail.Raise(ErrOvertaken)
	}
}

// dropBuilds ends the table's unfinished builds of a name, whose builders may be long gone.
func (c *Change) dropBuilds(t *catalog.Table, name string) {
	if t.Successor != nil && t.Successor.KeyName == name {
		c.cancelSuccessor(t)
	}
	for _, index := range slices.Clone(t.Indexes) {
		if index.Name == name && !index.Exists() {
			c.dropIndex(t, index)
		}
	}
}

// Abandon removes what is left of a build that has failed.
func (b *Build) Abandon(c *Change) {
	for i := 0; i < len(b.parts) && b.replaces != 0; i++ { // The builds of partitions go with their table's.
		b.parts[i].Abandon(c)
	}
	if t, index := b.find(c.Catalog); index != nil {
		c.dropIndex(t, index)
	} else if t != nil {
		c.cancelSuccessor(t)
	}
}

// AbandonBuilds removes the unfinished builds of some builders, in all databases.
func (c *Change) AbandonBuilds(builders []string) {
	for _, t := range c.Catalog.Tables {
		if t.Successor != nil && slices.Contains(builders, t.Successor.Builder) {
			c.cancelSuccessor(t)
		}
		for _, index := range slices.Clone(t.Indexes) {
			if !index.Exists() && slices.Contains(builders, index.Builder) {
				c.dropIndex(t, index)
			}
		}
	}
}
