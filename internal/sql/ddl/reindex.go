package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/option"
	"tidewater/internal/sql/parse"
	"tidewater/internal/txn"
)

// REINDEX computes all of an index's entries again, under new ids. For a large table it builds a twin while the index stays in
// use, and then gives the twin's ids to the index. A primary key has no entries beside its rows, and so needs nothing.

var reindexOptions = option.Set{"tablespace": option.Enum("pg_default")}.Add(option.Bool, "verbose", "concurrently")

func (c *Change) reindex(n *pg.ReindexStmt) string {
	concurrently := reindexOptions.Read(n.Params, parse.SyntaxError)["concurrently"] == "on"
	if (concurrently || n.Relation == nil) && c.run.Env.InBlock() {
		fail.With("25001", "REINDEX of a schema or a database, or with CONCURRENTLY, cannot run inside a transaction block")
	}
	switch n.Kind {
	case pg.ReindexObjectType_REINDEX_OBJECT_INDEX:
		c.ownRelation(n.Relation, "index", false)
		in, _ := c.before.Locate(n.Relation)
		if t, index := c.Catalog.Index(in, n.Relation.Relname); index != nil {
			c.rebuildWithPartitions(t, func(x *catalog.Index) bool { return x == index || x.Inherits == index.OID })
		}
	case pg.ReindexObjectType_REINDEX_OBJECT_TABLE:
		c.ownRelation(n.Relation, "table", false)
		c.rebuildWithPartitions(c.indexable(n.Relation), (*catalog.Index).Exists)
	case pg.ReindexObjectType_REINDEX_OBJECT_SCHEMA:
		c.ownSchema(n.Name)
		c.rebuildTables(func(t *catalog.Table) bool { return t.Schema == n.Name })
	default:
		d := c.database()
		if n.Name != "" && n.Name != d.Name {
			fail.With(pgerr.NotSupported, "can only reindex the currently open database")
		}
		c.requireOwner(d.Object())
		if n.Kind == pg.ReindexObjectType_REINDEX_OBJECT_DATABASE { // The system catalogs have no indexes.
			c.rebuildTables(func(t *catalog.Table) bool { return !t.Temporary() })
		}
	}
	return "REINDEX"
}

func (c *Change) rebuildTables(wanted func(*catalog.Table) bool) {
	for t := range paced(c, c.Catalog.Tables) {
		switch {
		case t.Database != c.before.Database.OID || !wanted(t) || len(t.Indexes) == 0:
		case c.actsFor(t.Owner):
			c.rebuild(t, (*catalog.Index).Exists)
		default: // An index's functions would run as its owner, by a search path that a stranger has chosen.
			c.run.Env.Notice("WARNING", pgerr.New("01000", "skipping table %s, which only its owner can reindex", t.Name))
		}
	}
}

func (c *Change) rebuildWithPartitions(t *catalog.Table, wanted func(*catalog.Index) bool) {
	for t := range paced(c, append(c.Catalog.PartitionsOf(t), t)) {
		c.rebuild(t, wanted)
	}
}

func (c *Change) rebuild(t *catalog.Table, wanted func(*catalog.Index) bool) {
	if c.requireNotInUse(c.owned(t), "REINDEX"); t.Partitioning != nil {
		return
	}
	c.run.Altered[t.ID] = true
	for index := range paced(c, slices.Clone(t.Indexes)) {
		switch {
		case !index.Exists() || !wanted(index):
		case c.stages(t):
			c.startTwin(t, index)
		default:
			c.refill(t, []uint32{index.OID})
		}
	}
}

func (c *Change) startTwin(t *catalog.Table, index *catalog.Index) {
	twin := catalog.Clone(t).IndexByOID(index.OID)
	c.renewIndex(t, twin)
	twin.OID, twin.Progress, twin.Builder = c.Catalog.NewOID(), c.Catalog.NewIndexID(t), c.Builder
	twin.Constraint, twin.Inherits, twin.Deferral = false, 0, catalog.NotDeferrable
	t.Indexes = append(t.Indexes, twin)
	part := Build{table: t.OID, progress: twin.Progress, Contested: exec.IsBuiltByMarks(twin), replaces: index.OID}
	if c.Build == nil {
		c.Build = new(part)
	}
	c.Build.parts = append(c.Build.parts, &part)
}

func (c *Change) publishRebuilt(parts []*Build) {
	for b := range paced(c, parts) {
		if c.Catalog.TableByOID(b.table) == nil {
			continue
		}
		t, twin := b.mustFind(c.run, c.Catalog)
		index := t.IndexByOID(b.replaces)
		exec.RequireUnspoiled(c.run, b.progress, txn.Guard)
		index.ID, twin.ID, index.ByRow, twin.ByRow, index.Stale = twin.ID, index.ID, twin.ByRow, index.ByRow, false
		c.dropIndex(t, twin)
	}
}
