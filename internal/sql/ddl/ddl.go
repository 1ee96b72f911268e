// Package ddl carries out the statements that change the schema. Each edits a copy of the catalog,
// and does whatever the rows need, inside the caller's transaction. Errors are raised through package fail.
package ddl

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// maxName is the longest name that PostgreSQL's parser lets through.
const maxName = 63

// Change is one statement's change to the schema.
type Change struct {
	// Catalog is the copy that is edited: see store.go.
	Catalog *catalog.Catalog
	Staging Staging
	// Build is what has been left to the caller, if anything, and Builder is the caller's name for it.
	Build   *Build
	Builder string
	// Prefilled is the id of a materialized view that Prefill has filled for this statement, or 0.
	Prefilled keys.Table

	run *exec.Run
	tx  Transaction
	// before is the transaction's schema, of whose catalog Catalog is a copy.
	before *plan.Schema
	// entries is the size of before's catalog: see work.go.
	entries int
	// gone has the names of what has been dropped since dropDependents was last called.
	gone []string
	// narrowed has the former definitions of the tables that have lost columns in a cascade, and are yet to be rewritten.
	narrowed []*catalog.Table
	// discarded has the ids whose rows the stores have been told to drop.
	discarded map[keys.Table]bool
	// rewritten has the number of columns with which the statement has filled each new id.
	rewritten map[keys.Table]int
}

// Statement carries out a statement, and returns its command tag.
type Statement func(c *Change) string

// Compile returns the work of a statement, or nil if it is none of this package's.
func Compile(source *parse.Statement) Statement {
	work := workOf(source)
	if work == nil {
		return nil
	}
	return func(c *Change) string {
		c.payForText(source.Text)
		return work(c)
	}
}

func workOf(source *parse.Statement) Statement {
	switch n := source.Node.Node.(type) {
	case *pg.Node_CreateStmt:
		return func(c *Change) string { return c.createTable(n.CreateStmt) }
	case *pg.Node_CreateTableAsStmt:
		return func(c *Change) string { return c.createTableAs(source, n.CreateTableAsStmt) }
	case *pg.Node_RefreshMatViewStmt:
		if !n.RefreshMatViewStmt.Concurrent {
			return func(c *Change) string { return c.refresh(n.RefreshMatViewStmt) }
		}
	case *pg.Node_IndexStmt:
		return func(c *Change) string { return c.createIndex(n.IndexStmt) }
	case *pg.Node_ReindexStmt:
		return func(c *Change) string { return c.reindex(n.ReindexStmt) }
	case *pg.Node_AlterTableStmt:
		return func(c *Change) string { return c.alterTable(n.AlterTableStmt) }
	case *pg.Node_RenameStmt:
		return func(c *Change) string { return c.rename(n.RenameStmt) }
	case *pg.Node_TruncateStmt:
		return func(c *Change) string { return c.truncate(n.TruncateStmt) }
	case *pg.Node_CreateFunctionStmt:
		return func(c *Change) string { return c.createFunction(n.CreateFunctionStmt) }
	case *pg.Node_CreateRoleStmt:
		return func(c *Change) string { return c.createRole(n.CreateRoleStmt) }
	case *pg.Node_AlterRoleStmt:
		return func(c *Change) string { return c.alterRole(n.AlterRoleStmt) }
	case *pg.Node_DropRoleStmt:
		return func(c *Change) string { return c.dropRole(n.DropRoleStmt) }
	case *pg.Node_DropOwnedStmt:
		return func(c *Change) string { return c.dropOwned(n.DropOwnedStmt) }
	case *pg.Node_ReassignOwnedStmt:
		return func(c *Change) string { return c.reassignOwned(n.ReassignOwnedStmt) }
	case *pg.Node_GrantRoleStmt:
		return func(c *Change) string { return c.grantRole(n.GrantRoleStmt) }
	case *pg.Node_GrantStmt:
		return func(c *Change) string { return c.grant(n.GrantStmt) }
	case *pg.Node_AlterOwnerStmt:
		return func(c *Change) string { return c.alterOwner(n.AlterOwnerStmt) }
	case *pg.Node_AlterFunctionStmt:
		return func(c *Change) string { return c.alterFunction(n.AlterFunctionStmt) }
	case *pg.Node_CreateSchemaStmt:
		return func(c *Change) string { return c.createSchema(n.CreateSchemaStmt) }
	case *pg.Node_AlterObjectSchemaStmt:
		return func(c *Change) string { return c.setSchema(n.AlterObjectSchemaStmt) }
	case *pg.Node_CreatedbStmt:
		return func(c *Change) string { return c.createDatabase(n.CreatedbStmt) }
	case *pg.Node_AlterDatabaseStmt:
		return func(c *Change) string { return c.alterDatabase(n.AlterDatabaseStmt) }
	case *pg.Node_AlterDatabaseSetStmt:
		return func(c *Change) string { return c.alterDatabaseSet(n.AlterDatabaseSetStmt) }
	case *pg.Node_AlterRoleSetStmt:
		return func(c *Change) string { return c.alterRoleSet(n.AlterRoleSetStmt) }
	case *pg.Node_CommentStmt:
		return func(c *Change) string { return c.comment(n.CommentStmt) }
	case *pg.Node_CreateExtensionStmt:
		return func(c *Change) string { return c.createExtension(n.CreateExtensionStmt) }
	case *pg.Node_AlterExtensionStmt:
		return func(c *Change) string { return c.updateExtension(n.AlterExtensionStmt) }
	case *pg.Node_AlterDefaultPrivilegesStmt:
		return func(c *Change) string { return c.alterDefaultPrivileges(n.AlterDefaultPrivilegesStmt) }
	case *pg.Node_DropdbStmt:
		return func(c *Change) string { return c.dropDatabase(n.DropdbStmt) }
	case *pg.Node_CreateSeqStmt:
		return func(c *Change) string { return c.createSequence(n.CreateSeqStmt) }
	case *pg.Node_AlterSeqStmt:
		return func(c *Change) string { return c.alterSequence(n.AlterSeqStmt) }
	case *pg.Node_ViewStmt:
		return func(c *Change) string { return c.createView(n.ViewStmt) }
	case *pg.Node_CreateEnumStmt:
		return func(c *Change) string { return c.createEnum(n.CreateEnumStmt) }
	case *pg.Node_AlterEnumStmt:
		return func(c *Change) string { return c.alterEnum(n.AlterEnumStmt, source.Text) }
	case *pg.Node_CreateTrigStmt:
		return func(c *Change) string { return c.createTrigger(n.CreateTrigStmt) }
	case *pg.Node_CreatePublicationStmt:
		return func(c *Change) string { return c.createPublication(n.CreatePublicationStmt) }
	case *pg.Node_AlterPublicationStmt:
		return func(c *Change) string { return c.alterPublication(n.AlterPublicationStmt) }
	case *pg.Node_DropStmt:
		return func(c *Change) string { return c.drop(n.DropStmt) }
	}
	return nil
}

// after returns the schema as edited so far.
func (c *Change) after() *plan.Schema { return c.before.With(c.Catalog) }

// forRows is after, for work on rows. The functions that it calls see the tables as the statement found them.
func (c *Change) forRows() *plan.Schema { return c.before.Editing(c.Catalog) }

// typeOf resolves a type for a definition, which makes the definition depend on it.
func (c *Change) typeOf(name *pg.TypeName) types.Type {
	t := plan.NewUnit(c.before).TypeOf(name)
	c.requireUsage(t)
	return t
}

func (c *Change) skip(code pgerr.Code, format string, args ...any) {
	c.run.Env.Notice("NOTICE", pgerr.New(code, format+", skipping", args...))
}

// table returns a table that is about to be changed. A change cancels the building of a successor,
// which could not follow it.
func (c *Change) table(name *pg.RangeVar) *catalog.Table { return c.owned(c.editable(name)) }

func (c *Change) owned(t *catalog.Table) *catalog.Table {
	c.requireOwner(t.Object())
	// The change could not commit, but an index's function or a constraint would have seen the rows by then.
	if c.run.Revoked(catalog.Select, t.Object()) {
		fail.With(plan.InsufficientPrivilege, "must be owner of table %s", t.Name)
	}
	c.cancelSuccessor(t)
	return t
}

// editable returns the table that a name means, in the catalog that is edited.
func (c *Change) editable(name *pg.RangeVar) *catalog.Table { return requirePlain(c.indexable(name)) }

// indexable is editable for a table or a materialized view.
func (c *Change) indexable(name *pg.RangeVar) *catalog.Table {
	t := c.before.Table(name)
	return c.Catalog.Table(t.Namespace, t.Name)
}

func (c *Change) cancelSuccessor(t *catalog.Table) {
	if next := t.Successor; next != nil {
		c.discard(next.Progress)
		c.discardTable(next)
		t.Successor = nil
	}
}

// claim reports whether a relation may take a name. If it is taken, that is an error or a notice.
func (c *Change) claim(in catalog.Namespace, name string, ifNotExists bool) bool {
	if c.Catalog.Enum(in, name) != nil {
		fail.With(duplicateObject, "type %q already exists", name)
	}
	if !c.Catalog.HasRelation(in, name) {
		return true
	}
	if !ifNotExists {
		fail.With("42P07", "relation %q already exists", name)
	}
	c.skip("42P07", "relation %q already exists", name)
	return false
}

// taken returns the test by which freeName finds a name for a relation.
func (c *Change) taken(in catalog.Namespace) func(string) bool {
	return func(name string) bool { return c.Catalog.HasRelation(in, name) }
}

// freeName makes up a name as PostgreSQL does.
func (c *Change) freeName(taken func(string) bool, suffix, table string, columns ...string) string {
	for n, end := 1, "_"+suffix; ; n, end = n+1, "_"+suffix+strconv.Itoa(n) {
		c.payForSearch()
		if name := joinWithin(maxName-len(end), table, strings.Join(columns, "_")) + end; !taken(name) {
			return name
		}
	}
}

// joinWithin joins two names, of which the second may be empty. It shortens whichever is longer, until they fit.
func joinWithin(room int, first, second string) string {
	clip := func(name string, n int) string { return strings.ToValidUTF8(name[:min(len(name), n)], "") }
	if second == "" {
		return clip(first, room)
	}
	room -= len("_")
	forSecond := min(len(second), max(room/2, room-len(first)))
	return clip(first, room-forSecond) + "_" + clip(second, forSecond)
}

// discard tells the stores that they may drop the rows of these ids.
func (c *Change) discard(ids ...keys.Table) {
	if c.discarded == nil {
		c.discarded = map[keys.Table]bool{}
	}
	for _, id := range ids {
		if id != 0 && !c.discarded[id] {
			c.discarded[id], c.run.Altered[id] = true, true
			c.run.Write(keys.Insert, keys.Dropped(id), []byte{})
		}
	}
}

func (c *Change) discardTable(t *catalog.Table) {
	c.discard(t.ID)
	for _, index := range t.Indexes {
		c.discard(index.IDs()...)
	}
}

// retire discards a table's rows, and keeps its definition for the change feed.
func (c *Change) retire(t *catalog.Table) {
	if !t.Temporary() {
		c.keepUnaltered(t)
		c.run.Write(keys.Insert, catalog.RetiredKey(t.ID), c.before.Catalog.EncodePast(t))
	}
	c.discardTable(t)
}

// keepUnaltered keeps the definition that the statement found, if it has altered a table before it retires its id.
func (c *Change) keepUnaltered(t *catalog.Table) {
	old := c.before.Catalog.TableByOID(t.OID)
	if old == nil || old.ID != t.ID || t.KeepsColumnsOf(old) && t.PublishedLike(old) {
		return
	}
	if old.Published() && c.Catalog.Format >= wire.Format10 && !t.KeepsColumnsOf(old) && c.hasChangesOf(old) {
		c.run.BeginEvents(t.ID, nil)
	}
	c.keepFormer(old, t)
}

// announceEmptying tells the change feed that all of a table's rows go.
func (c *Change) announceEmptying(t *catalog.Table) {
	if !t.Temporary() && (t.Partitioning == nil || t.Published()) {
		c.run.Write(keys.Delete, keys.Emptied(t.ID), nil)
	}
}

// announce tells the change feed what a reader that keeps a copy must know of a table. It reports whether that is news of
// a table which was there before the transaction.
func (c *Change) announce(t *catalog.Table, kind keys.RedefinitionKind) (isNews bool) {
	if t.Temporary() || t.Partitioning != nil || c.Catalog.Format < wire.Format10 {
		return false
	}
	note := keys.Redefinition{Table: t.ID, Kind: kind, OfNewTable: t.OID >= c.run.Pending().Committed.NextOID}
	if c.run.Tx.WrittenSince(note.Key(), txn.Outset) {
		return false
	}
	c.run.Write(keys.Delete, note.Key(), nil)
	return !note.OfNewTable
}

// keepFormerNames lets the change feed show old commits under the names that they used, and in the publications that they were in.
func (c *Change) keepFormerNames() {
	before := map[keys.Table]*catalog.Table{}
	for _, t := range c.before.Catalog.Tables {
		before[t.ID] = t
	}
	sameName := func(a, b catalog.Column) bool { return a.Name == b.Name }
	for _, t := range c.Catalog.Tables {
		old := before[t.ID]
		if width, is := c.rewritten[t.ID]; is && width < len(t.Columns)+len(t.Dropped) {
			c.announce(t, keys.Altered)
		}
		if old == nil || t.Temporary() {
			continue
		}
		kept := t.Columns[:min(len(old.Columns), len(t.Columns))]
		renamed := t.Name != old.Name || t.Schema != old.Schema || len(t.Dropped) != len(old.Dropped) || !slices.EqualFunc(old.Columns, kept, sameName)
		isNews := (renamed || len(kept) < len(t.Columns)) && c.announce(t, keys.Altered)
		if renamed || isNews || !t.PublishedLike(old) {
			c.keepFormer(old, t)
		}
	}
}

// keepFormer stores the definition that a table had before the statement.
func (c *Change) keepFormer(old, t *catalog.Table) {
	c.run.Write(keys.Insert, catalog.FormerKey(t.ID, t.Renamings), c.before.Catalog.EncodePast(old))
	if (t.Published() || old.Published()) && c.Catalog.Format >= wire.Format10 && c.hasChangesOf(old) {
		c.run.Write(keys.Insert, catalog.WrittenUnderKey(t.ID, t.Renamings), []byte{})
		c.run.EndDefinition(t.ID, t.Renamings)
		c.notePublishedLate(old)
	}
	t.Renamings++
}

func (c *Change) noteRewritten(t *catalog.Table) {
	if c.rewritten == nil {
		c.rewritten = map[keys.Table]int{}
	}
	c.rewritten[t.ID] = len(t.Columns) + len(t.Dropped)
}

// renew gives a table and its indexes new ids, under which there are no rows. Builds end.
func (c *Change) renew(t *catalog.Table) {
	t.Indexes = slices.DeleteFunc(t.Indexes, func(x *catalog.Index) bool { return !x.Exists() })
	t.ID, t.LastIndex, t.Predecessor, t.Progress, t.Renamings = c.Catalog.NewID(), 0, 0, 0, 0
	for _, index := range t.Indexes {
		c.renewIndex(t, index)
	}
}

// renewIndex gives an index new ids. One that is stale may call a user's function, and be from before ByRow.
func (c *Change) renewIndex(t *catalog.Table, index *catalog.Index) {
	needsByRow := index.ByRow != 0 || index.Stale
	if index.ID, index.Stale = c.Catalog.NewIndexID(t), false; needsByRow {
		index.ByRow = c.Catalog.NewIndexID(t)
	}
}

// requireDistinct refuses options of which one would undo another.
func requireDistinct(options []*pg.Node) {
	given := map[string]bool{}
	for _, n := range options {
		if given[n.GetDefElem().Defname] {
			fail.With(parse.SyntaxError, "conflicting or redundant options")
		}
		given[n.GetDefElem().Defname] = true
	}
}

func objectName(kind pg.ObjectType) string {
	if kind == pg.ObjectType_OBJECT_MATVIEW {
		return "MATERIALIZED VIEW"
	}
	return strings.ReplaceAll(strings.TrimPrefix(kind.String(), "OBJECT_"), "_", " ")
}

func (c *Change) drop(n *pg.DropStmt) string {
	kind := objectName(n.RemoveType)
	for object := range paced(c, n.Objects) {
		var err *pgerr.Error
		switch kind {
		case "TABLE", "INDEX", "VIEW", "MATERIALIZED VIEW", "SEQUENCE":
			err = c.dropRelation(kindName(n.RemoveType), parse.Names(object.GetList().Items))
		case "TYPE":
			err = c.dropType(object.GetTypeName())
		case "TRIGGER":
			err = c.dropTriggerNamed(parse.Names(object.GetList().Items))
		case "FUNCTION", "PROCEDURE", "ROUTINE":
			err = c.dropFunction(n.RemoveType, object.GetObjectWithArgs())
		case "EXTENSION":
			err = c.dropExtensionNamed(object.GetString_().GetSval())
		case "PUBLICATION":
			err = c.dropPublicationNamed(object.GetString_().GetSval())
		case "SCHEMA":
			err = c.dropSchema(object.GetString_().GetSval(), n.Behavior)
		default:
			fail.Unsupported("DROP %s", kind)
		}
		if err != nil && n.MissingOk {
			c.skip("00000", "%s", err.Message)
		} else if err != nil {
			fail.Raise(err)
		}
	}
	if len(c.gone) > 0 {
		c.dropDependents(kindName(n.RemoveType)+" "+c.gone[0], n.Behavior)
	}
	return "DROP " + kind
}

func (c *Change) dropTable(t *catalog.Table) {
	if c.discarded[t.ID] { // It has gone with its partitioned table.
		return
	}
	for p := range paced(c, c.Catalog.PartitionsOf(t)) {
		c.dropTable(p)
	}
	c.requireNotInUse(t, "DROP TABLE")
	c.cancelSuccessor(t)
	c.announce(t, keys.Removed)
	c.retire(t)
	c.Catalog.Tables, c.gone = without(c.Catalog.Tables, t), append(c.gone, t.Name)
	for _, s := range c.sequencesOf(t) {
		c.dropSequence(s)
	}
}

func (c *Change) dropIndex(t *catalog.Table, index *catalog.Index) {
	c.cancelSuccessor(t)
	c.discard(index.IDs()...)
	t.Indexes, c.gone = without(t.Indexes, index), append(c.gone, index.Name)
}

// text returns an expression as it was written, or "" for nil. Most are stored by bind.
func text(expr *pg.Node) string {
	if expr == nil {
		return ""
	}
	return fail.Must(parse.Deparse(expr))
}

// verify compiles every expression of a table's definition, and raises what is wrong with one.
func (c *Change) verify(schema *plan.Schema, t *catalog.Table) {
	requirePartitionKey(t)
	u := plan.NewUnit(schema)
	u.Interruptibly(c.run.Interrupt, func() {
		for i, column := range t.Columns {
			u.Default(column.Default, column.Type, column.Name)
			if column.Generated != "" {
				u.GeneratedFrom(exec.NewTable(t), i)
			}
		}
	})
	schema.Validator(t, c.run.Interrupt)
}

// requireIntact refuses a change that has broken an expression in a table's definition. What was broken before does not count.
func (c *Change) requireIntact(code pgerr.Code, action string) {
	schema := c.after()
	for _, t := range c.Catalog.Tables {
		if t.Database != schema.Database.OID {
			continue
		}
		c.payForTable(t)
		err := fail.Try(func() { c.verify(schema, t) })
		fail.IfTransient(err)
		if err != nil && fail.Try(func() { c.verify(c.before, c.before.Catalog.TableByOID(t.OID)) }) == nil {
			e := pgerr.New(code, "cannot %s because other objects depend on it", action)
			e.Detail = fmt.Sprintf("A default, constraint or index of table %s would fail: %s.", t.Name, pgerr.From(err).Message)
			fail.Raise(e)
		}
	}
}
