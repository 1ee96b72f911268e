package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// rowWork is what a table's rows need after its definition has changed, beside new indexes.
type rowWork struct {
	validate, rewrite bool
	// using has the expressions by which a rewrite computes some columns.
	using map[string]string
	// stale has the OIDs of the indexes that must be filled anew.
	stale []uint32
	// then, if not nil, is run once the rows are in place.
	then func()
}

func (c *Change) alterTable(n *pg.AlterTableStmt) string {
	kind := kindName(n.Objtype)
	if kind == "type" {
		return c.alterComposite(n)
	}
	if !slices.Contains([]string{"table", "view", catalog.MaterializedKind, "sequence", "index"}, kind) {
		fail.Unsupported("ALTER %s", objectName(n.Objtype))
	}
	o, found := c.ownRelation(n.Relation, kind, n.MissingOk)
	switch {
	case found && o.Kind == "table" && c.alterPartitions(n.Relation, n.Cmds[0].GetAlterTableCmd()):
	case found && o.Kind == "table":
		t := c.table(n.Relation)
		c.requireNotInUse(t, "ALTER TABLE")
		c.alterInPasses(t, c.reachOf(t, n), n.Cmds)
	case found:
		for cmd := range paced(c, n.Cmds) {
			c.alterRelation(o, cmd.GetAlterTableCmd())
		}
	}
	return "ALTER " + objectName(n.Objtype)
}

// pass says when a command of an ALTER TABLE is carried out. As in PostgreSQL, that is by its kind, and only then by its place.
type pass uint8

const (
	dropPass pass = iota
	retypePass
	// lateDropPass is for a column that a USING still needs.
	lateDropPass
	addColumnPass
	notNullPass
	addKeyPass
	addOtherPass
	lastPass
)

func passOf(cmd *pg.AlterTableCmd, using string) pass {
	switch cmd.Subtype {
	case pg.AlterTableType_AT_DropColumn:
		if using != "" && mayMention(using, cmd.Name) {
			return lateDropPass
		}
		return dropPass
	case pg.AlterTableType_AT_DropConstraint, pg.AlterTableType_AT_DropNotNull, pg.AlterTableType_AT_DropIdentity, pg.AlterTableType_AT_DropExpression:
		return dropPass
	case pg.AlterTableType_AT_ColumnDefault:
		if cmd.Def == nil {
			return dropPass
		}
		return addOtherPass
	case pg.AlterTableType_AT_AlterColumnType:
		return retypePass
	case pg.AlterTableType_AT_AddColumn:
		return addColumnPass
	case pg.AlterTableType_AT_SetNotNull:
		return notNullPass
	case pg.AlterTableType_AT_AddConstraint:
		if kind := cmd.Def.GetConstraint().Contype; kind == pg.ConstrType_CONSTR_PRIMARY || kind == pg.ConstrType_CONSTR_UNIQUE {
			return addKeyPass
		}
		return addOtherPass
	case pg.AlterTableType_AT_AddIdentity:
		return addOtherPass
	}
	return lastPass
}

func (c *Change) alterInPasses(t *catalog.Table, partitions []*catalog.Table, list []*pg.Node) {
	var using strings.Builder
	for n := range paced(c, list) {
		if cmd := n.GetAlterTableCmd(); cmd.Subtype == pg.AlterTableType_AT_AlterColumnType {
			using.WriteString(" " + text(cmd.Def.GetColumnDef().RawDefault))
		}
	}
	var passes [lastPass + 1][]*pg.AlterTableCmd
	for n := range paced(c, list) {
		c.run.Spend(using.Len())
		p := passOf(n.GetAlterTableCmd(), using.String())
		passes[p] = append(passes[p], n.GetAlterTableCmd())
	}
	for p := range paced(c, partitions) {
		c.detachGenerated(p, passes[dropPass], slices.Clip(passes[lateDropPass]), using.String())
	}
	passes[lateDropPass] = c.detachGenerated(t, passes[dropPass], passes[lateDropPass], using.String())
	for p := range passes {
		cmds := passes[p]
		if pass(p) == addColumnPass {
			passes[addOtherPass] = append(c.addColumns(t, partitions, cmds, len(passes[addKeyPass]) > 0), passes[addOtherPass]...)
			continue
		}
		if pass(p) == retypePass && cmds != nil {
			c.retypeAll(append(slices.Clip(partitions), t), cmds, passes[lateDropPass])
			continue
		}
		for cmd := range paced(c, cmds) {
			c.alterWith(t, partitions, cmd)
			c.guardNumbering(t, cmd)
			c.dropDependents(cmd.Name+" of table "+t.Name, cmd.Behavior)
		}
	}
}

// retypeAll changes the types of columns in some partitions and their table.
func (c *Change) retypeAll(tables []*catalog.Table, cmds, lateDrops []*pg.AlterTableCmd) {
	var rechecks []func()
	for t := range paced(c, tables) {
		c.releaseColumns(t, lateDrops)
		rechecks = append(rechecks, c.retypeColumns(t, cmds))
	}
	for recheck := range paced(c, rechecks) {
		recheck()
	}
}

// detachGenerated makes plain columns of the generated ones that are to go, but that a USING may need, so that
// they can outlast their sources. It returns the late drops, with those that a cascade adds.
func (c *Change) detachGenerated(t *catalog.Table, early, late []*pg.AlterTableCmd, using string) []*pg.AlterTableCmd {
	drops := slices.DeleteFunc(slices.Concat(early, late), func(cmd *pg.AlterTableCmd) bool { return cmd.Subtype != pg.AlterTableType_AT_DropColumn })
	for i := range t.Columns {
		column := &t.Columns[i]
		if column.Generated == "" || len(drops) == 0 {
			continue
		}
		if c.run.Spend(len(using)); !mayMention(using, column.Name) {
			continue
		}
		c.payForTable(t)
		sources := plan.NewUnit(c.before).GeneratedFrom(exec.NewTable(t), i)
		names := func(cmd *pg.AlterTableCmd) bool { return cmd.Name == column.Name }
		cascades := func(cmd *pg.AlterTableCmd) bool {
			return cmd.Behavior == pg.DropBehavior_DROP_CASCADE && slices.Contains(sources, t.Column(cmd.Name))
		}
		if !slices.ContainsFunc(drops, names) {
			if !slices.ContainsFunc(drops, cascades) {
				continue
			}
			late = append(late, &pg.AlterTableCmd{Subtype: pg.AlterTableType_AT_DropColumn, Name: column.Name, Behavior: pg.DropBehavior_DROP_CASCADE})
		}
		c.dropExpression(t, &pg.AlterTableCmd{Name: column.Name})
	}
	return late
}

// addColumns returns the commands that add those of the columns' constraints which may need a later column, or a key
// that the statement has yet to add. The others come with their columns, which can spare them a scan.
func (c *Change) addColumns(t *catalog.Table, partitions []*catalog.Table, cmds []*pg.AlterTableCmd, addsKeys bool) (postponed []*pg.AlterTableCmd) {
	for i, cmd := range cmds {
		later := cmds[i+1:]
		postpone := func(k *pg.Constraint) (waits bool) {
			switch k.Contype {
			case pg.ConstrType_CONSTR_FOREIGN:
				waits = k.Pktable.Relname == t.Name && (len(later) > 0 || addsKeys)
			case pg.ConstrType_CONSTR_CHECK:
				check := text(k.RawExpr)
				c.run.Spend(len(check) * len(later))
				waits = slices.ContainsFunc(later, func(cmd *pg.AlterTableCmd) bool { return mayMention(check, cmd.Def.GetColumnDef().Colname) })
			}
			if waits {
				postponed = append(postponed, &pg.AlterTableCmd{Subtype: pg.AlterTableType_AT_AddConstraint, Def: &pg.Node{Node: &pg.Node_Constraint{Constraint: k}}})
			}
			return waits
		}
		c.payForSearch()
		old, added := catalog.Clone(t), heritage{Change: c, parent: t, since: c.Catalog.NextOID, vouched: true}
		work := c.alterAddColumn(t, cmd, postpone)
		c.reconcile(old, t, work)
		for p := range paced(c, partitions) {
			added.giveColumn(p, work)
		}
	}
	return postponed
}

// releaseColumns leaves only the values of the columns that are to be dropped late. Their constraints must not judge the new rows.
func (c *Change) releaseColumns(t *catalog.Table, drops []*pg.AlterTableCmd) {
	for cmd := range paced(c, drops) {
		if t.Column(cmd.Name) < 0 {
			continue
		}
		old := catalog.Clone(t)
		c.releaseColumn(t, cmd.Name, cmd.Behavior)
		c.reconcile(old, t, rowWork{rewrite: len(t.Columns) < len(old.Columns)})
		c.dropDependents(cmd.Name+" of table "+t.Name, cmd.Behavior)
	}
}

func (c *Change) alter(t *catalog.Table, cmd *pg.AlterTableCmd) rowWork {
	switch cmd.Subtype {
	case pg.AlterTableType_AT_DropColumn:
		return c.dropColumn(t, cmd)
	case pg.AlterTableType_AT_AddConstraint:
		return c.alterAddConstraint(t, cmd.Def.GetConstraint())
	case pg.AlterTableType_AT_ValidateConstraint:
		return c.validateConstraint(t, cmd.Name)
	case pg.AlterTableType_AT_AlterConstraint:
		c.alterConstraint(t, cmd.Def.GetConstraint())
	case pg.AlterTableType_AT_AddIdentity:
		c.addIdentity(t, cmd)
	case pg.AlterTableType_AT_SetIdentity:
		c.setIdentity(t, cmd)
	case pg.AlterTableType_AT_DropIdentity:
		c.dropIdentity(t, cmd)
	case pg.AlterTableType_AT_DropExpression:
		c.dropExpression(t, cmd)
	case pg.AlterTableType_AT_EnableTrig, pg.AlterTableType_AT_EnableAlwaysTrig, pg.AlterTableType_AT_EnableReplicaTrig, pg.AlterTableType_AT_EnableTrigAll, pg.AlterTableType_AT_EnableTrigUser,
		pg.AlterTableType_AT_DisableTrig, pg.AlterTableType_AT_DisableTrigAll, pg.AlterTableType_AT_DisableTrigUser:
		c.switchTriggers(t, cmd)
	case pg.AlterTableType_AT_DropConstraint:
		c.dropConstraint(t, cmd)
	case pg.AlterTableType_AT_ChangeOwner:
		c.giveAway(t.Object(), cmd.Newowner)
		for _, s := range c.sequencesOf(t) {
			s.Object().GiveTo(t.Owner)
		}
	case pg.AlterTableType_AT_ColumnDefault:
		column := &t.Columns[plan.ColumnOf(t, cmd.Name)]
		if column.Identity != "" || column.Generated != "" {
			fail.With(parse.SyntaxError, "column %q of relation %q is an identity column or a generated one", cmd.Name, t.Name)
		}
		column.Default = c.bindDefault(column.Type, cmd.Def)
	case pg.AlterTableType_AT_SetNotNull:
		t.Columns[plan.ColumnOf(t, cmd.Name)].NotNull = true
		return rowWork{validate: true}
	case pg.AlterTableType_AT_DropNotNull:
		i := plan.ColumnOf(t, cmd.Name)
		if slices.Contains(t.Key, i) {
			fail.With("42P16", "column %q is in a primary key", cmd.Name)
		}
		if t.Columns[i].Identity != "" {
			fail.With(parse.SyntaxError, "column %q of relation %q is an identity column", cmd.Name, t.Name)
		}
		requireNotInIdentityIndex(t, i)
		t.Columns[i].NotNull = false
	case pg.AlterTableType_AT_EnableRowSecurity, pg.AlterTableType_AT_DisableRowSecurity, pg.AlterTableType_AT_ForceRowSecurity, pg.AlterTableType_AT_NoForceRowSecurity:
		c.switchRowSecurity(t, cmd.Subtype)
	case pg.AlterTableType_AT_ReplicaIdentity:
		c.setReplicaIdentity(t, cmd.Def.GetReplicaIdentityStmt())
	default:
		if alterStorage(t, cmd) {
			break
		}
		var words strings.Builder
		for _, r := range strings.TrimPrefix(cmd.Subtype.String(), "AT_") {
			if r < 'a' {
				words.WriteByte(' ')
			}
			words.WriteRune(r)
		}
		fail.Unsupported("ALTER TABLE ...%s", strings.ToUpper(words.String()))
	}
	return rowWork{}
}

func (c *Change) alterAddConstraint(t *catalog.Table, k *pg.Constraint) (work rowWork) {
	if k.Indexname != "" {
		c.adoptIndex(t, k)
		return work
	}
	c.addConstraint(t, k)
	switch {
	case k.SkipValidation:
	case k.Contype == pg.ConstrType_CONSTR_CHECK:
		work.validate = true
	case k.Contype == pg.ConstrType_CONSTR_FOREIGN:
		work.then = func() { c.validateForeignKey(t, t.ForeignKeys[len(t.ForeignKeys)-1]) }
	}
	return work
}

// adoptIndex is USING INDEX. A primary key places the rows, so those are copied, and the key has only the name and the OID of the index.
func (c *Change) adoptIndex(t *catalog.Table, k *pg.Constraint) {
	_, index := c.Catalog.Index(t.Namespace, k.Indexname)
	plain := func(column catalog.IndexColumn) bool {
		return column.Expr == "" && column.Order == types.Order{} && column.Collation == ""
	}
	switch {
	case k.Deferrable || k.Initdeferred || t.Partitioning != nil:
		fail.Unsupported("USING INDEX for a deferrable constraint or a partitioned table")
	case index == nil && k.Indexname != t.KeyName || index != nil && index.Progress != 0:
		fail.With("42704", "index %q does not exist", k.Indexname)
	case !slices.Contains(t.Indexes, index) || index.Constraint:
		fail.With("55000", "index %q belongs to another table, or to a constraint", k.Indexname)
	case !index.Unique || index.Where != "" || slices.ContainsFunc(index.Columns, func(column catalog.IndexColumn) bool { return !plain(column) }):
		fail.With("42809", "index %q is not a unique index of plain columns and all rows", k.Indexname)
	}
	if k.Conname != "" && k.Conname != index.Name {
		c.claim(t.Namespace, k.Conname, false)
		index.Name = k.Conname
	}
	requireNoConstraint(t, index.Name)
	c.cancelSuccessor(t)
	if index.Constraint = true; k.Contype == pg.ConstrType_CONSTR_PRIMARY {
		c.makePrimary(t, index)
	}
}

func (c *Change) makePrimary(t *catalog.Table, index *catalog.Index) {
	c.requireFormat11("a primary key USING INDEX")
	if requireKeyless(t); index.Inherits != 0 {
		fail.Unsupported("a primary key USING an index that a partition has from its table")
	}
	t.Indexes, t.KeyName, t.KeyOID = without(t.Indexes, index), index.Name, index.OID
	for _, column := range index.Columns {
		if slices.Contains(t.Key, column.Ordinal) {
			fail.Unsupported("a primary key that has a column twice")
		}
		t.Key, t.Columns[column.Ordinal].NotNull = append(t.Key, column.Ordinal), true
	}
}

func requireKeyless(t *catalog.Table) {
	if len(t.Key) > 0 {
		fail.With("42P16", "multiple primary keys for table %q are not allowed", t.Name)
	}
}

func (c *Change) dropConstraint(t *catalog.Table, cmd *pg.AlterTableCmd) {
	_, index := c.Catalog.Index(t.Namespace, cmd.Name)
	switch {
	case !hasConstraint(t, cmd.Name) && cmd.MissingOk:
		c.skip("00000", "constraint %q of relation %q does not exist", cmd.Name, t.Name)
	case !hasConstraint(t, cmd.Name):
		fail.With("42704", "constraint %q of relation %q does not exist", cmd.Name, t.Name)
	case t.KeyName == cmd.Name:
		t.Key, t.KeyName, t.KeyOID, t.KeyInherits, c.gone = nil, "", 0, 0, append(c.gone, cmd.Name)
	case t.ForeignKey(cmd.Name) != nil:
		c.requireNotInUse(c.Catalog.TableByOID(t.ForeignKey(cmd.Name).Parent), "ALTER TABLE")
		c.dropForeignKey(t, t.ForeignKey(cmd.Name))
	case t.Trigger(cmd.Name) != nil && t.Trigger(cmd.Name).Constraint:
		c.dropTrigger(t, t.Trigger(cmd.Name))
	case slices.Contains(t.Indexes, index) && index.Constraint:
		c.dropIndex(t, index)
	default:
		t.Checks = slices.DeleteFunc(t.Checks, func(k catalog.Check) bool { return k.Name == cmd.Name })
	}
}

// reconcile brings the rows and indexes of a table from its old definition to its new.
func (c *Change) reconcile(old, t *catalog.Table, work rowWork) {
	schema := c.forRows()
	c.payForTable(t)
	c.verify(schema, t)
	c.run.Altered[old.ID] = true
	added := t.Indexes[min(len(old.Indexes), len(t.Indexes)):]
	rekeyed := !slices.EqualFunc(old.Key, t.Key, func(was, is int) bool { return old.Columns[was].Name == t.Columns[is].Name })
	switch {
	case rekeyed && c.stages(old):
		c.startSuccessor(old, t)
	case !rekeyed && len(added) == 1 && added[0].HasEntries() && c.stages(old):
		added[0].Progress, added[0].Builder = c.Catalog.NewIndexID(t), c.Builder
		c.Build = &Build{table: t.OID, progress: added[0].Progress, Contested: exec.IsBuiltByMarks(added[0])}
	case rekeyed || work.rewrite:
		c.announceEmptying(old)
		c.renew(t)
		t.RewrittenFrom, old.RewrittenTo = old.ID, t.ID
		c.noteRewritten(t)
		schema.BackfillTable(old, t, work.using).RunWhole(c.run)
		c.retire(old)
	default:
		if work.validate {
			c.validate(old, t)
		}
		for _, index := range added {
			if !index.Sparse {
				schema.BackfillIndex(t, index).RunWhole(c.run)
			}
		}
		c.refill(t, work.stale)
	}
	for _, index := range t.Indexes {
		if isNew := slices.Contains(added, index) && !index.Sparse; index.Deferral != catalog.NotDeferrable && (work.rewrite || isNew) {
			schema.ValidateUnique(c.run, t, index)
		}
	}
	if work.then != nil {
		work.then()
	}
}

// refill gives some indexes new ids, and fills them. One that is still being built is given up.
func (c *Change) refill(t *catalog.Table, stale []uint32) {
	for _, index := range slices.Clone(t.Indexes) {
		if !slices.Contains(stale, index.OID) {
			continue
		}
		c.discard(index.IDs()...)
		if !index.Exists() {
			t.Indexes = without(t.Indexes, index)
			continue
		}
		c.renewIndex(t, index)
		c.forRows().BackfillIndex(t, index).RunWhole(c.run)
	}
}

func (c *Change) rename(n *pg.RenameStmt) string {
	kind := objectName(n.RenameType)
	switch kind {
	case "SCHEMA":
		return c.renameSchema(n)
	case "DATABASE":
		return c.renameDatabase(n)
	case "FUNCTION", "PROCEDURE", "ROUTINE":
		return c.renameFunction(n)
	case "TABLE", "VIEW", "MATERIALIZED VIEW", "SEQUENCE", "INDEX":
		return c.renameRelation(n)
	case "COLUMN":
		return c.renameColumn(n)
	case "TABCONSTRAINT":
		return c.renameConstraint(n)
	case "TRIGGER":
		return c.renameTrigger(n)
	case "PUBLICATION":
		return c.renamePublication(n)
	case "TYPE", "DOMAIN":
		e := c.ownType(n.RenameType, n.Object.GetList().Items)
		c.moveEnum(e, e.Namespace, n.Newname)
		return "ALTER " + kind
	case "ATTRIBUTE":
		return c.renameAttribute(n)
	case "DOMCONSTRAINT":
		return c.renameDomainCheck(n)
	case "POLICY":
		return c.renamePolicy(n)
	}
	fail.Unsupported("RENAME of %s", kind)
	return ""
}
