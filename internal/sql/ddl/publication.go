package ddl

import (
	"maps"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/option"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
	"tidewater/internal/txn"
)

const invalidArgument pgerr.Code = "22023"

var publishedActions = map[string]catalog.Events{
	"insert": catalog.OnInsert, "update": catalog.OnUpdate, "delete": catalog.OnDelete, "truncate": catalog.OnTruncate,
}

func (c *Change) createPublication(n *pg.CreatePublicationStmt) string {
	c.requireCreateInDatabase()
	if n.ForAllTables {
		c.requireSuperuser("create FOR ALL TABLES publication")
	}
	c.claimPublication(n.Pubname)
	p := &catalog.Publication{
		OID: c.Catalog.NewOID(), Namespace: c.before.Namespace(""), Name: n.Pubname, Owner: c.run.User, AllTables: n.ForAllTables,
		Actions: catalog.OnInsert | catalog.OnUpdate | catalog.OnDelete | catalog.OnTruncate,
	}
	c.Catalog.Publications = append(c.Catalog.Publications, p)
	c.setPublicationOptions(p, n.Options)
	c.addToPublication(p, n.Pubobjects)
	return "CREATE PUBLICATION"
}

func (c *Change) claimPublication(name string) {
	if c.Catalog.Publication(c.before.Database.OID, name) != nil {
		fail.With(duplicateObject, "publication %q already exists", name)
	}
}

func errNoPublication(name string) *pgerr.Error {
	return pgerr.New(undefinedObject, "publication %q does not exist", name)
}

func (c *Change) ownPublication(name string) *catalog.Publication {
	p := c.Catalog.Publication(c.before.Database.OID, name)
	if p == nil {
		fail.Raise(errNoPublication(name))
	}
	c.requireOwner(p.Object())
	return p
}

func (c *Change) alterPublication(n *pg.AlterPublicationStmt) string {
	p := c.ownPublication(n.Pubname)
	if len(n.Pubobjects) > 0 && p.AllTables {
		fail.With("55000", "publication %q is defined as FOR ALL TABLES", p.Name)
	}
	c.setPublicationOptions(p, n.Options)
	switch {
	case n.Action == pg.AlterPublicationAction_AP_DropObjects:
		c.dropFromPublication(p, n.Pubobjects)
	case n.Action == pg.AlterPublicationAction_AP_SetObjects && len(n.Pubobjects) > 0:
		p.Schemas = nil
		for _, t := range c.Catalog.Tables {
			leave(t, p.OID)
		}
		fallthrough
	default:
		c.addToPublication(p, n.Pubobjects)
	}
	return "ALTER PUBLICATION"
}

func leave(t *catalog.Table, publication uint32) {
	t.Replication.Memberships = slices.DeleteFunc(t.Replication.Memberships, func(m catalog.Membership) bool { return m.Publication == publication })
}

func (c *Change) setPublicationOptions(p *catalog.Publication, options []*pg.Node) {
	requireDistinct(options)
	for n := range paced(c, options) {
		def, value := n.GetDefElem(), "true"
		switch arg := def.Arg; {
		case arg.GetInteger() != nil:
			value = strconv.Itoa(int(arg.GetInteger().Ival))
		case arg.GetTypeName() != nil:
			value = parse.Names(arg.GetTypeName().Names)[0]
		case arg != nil:
			value = arg.GetString_().GetSval()
		}
		switch def.Defname {
		case "publish":
			p.Actions = actionsNamed(value)
		case "publish_via_partition_root":
			var err error
			if p.ViaRoot, err = option.ParseBool(value); err != nil {
				fail.With(parse.SyntaxError, "%s requires a Boolean value", def.Defname)
			}
		default:
			fail.With(parse.SyntaxError, "unrecognized publication parameter: %q", def.Defname)
		}
	}
}

func actionsNamed(list string) (actions catalog.Events) {
	names, ok := parse.SplitNames(list, ',')
	if !ok {
		fail.With(parse.SyntaxError, `invalid list syntax in parameter "publish"`)
	}
	for _, name := range names {
		if publishedActions[name] == 0 {
			fail.With(parse.SyntaxError, `unrecognized value for publication option "publish": %q`, name)
		}
		actions |= publishedActions[name]
	}
	return actions
}

// addToPublication also checks the publication as a whole.
func (c *Change) addToPublication(p *catalog.Publication, objects []*pg.Node) {
	// One statement may name a table or a schema twice.
	added := map[uint32]bool{}
	for n := range paced(c, objects) {
		c.payForSearch()
		spec := n.GetPublicationObjSpec()
		if spec.Pubtable == nil {
			c.requireSuperuser("add or set schemas")
			if s := c.publishedSchema(spec); !p.HasSchema(s) {
				p.Schemas, added[s.OID] = append(p.Schemas, catalog.SchemaOID(s.OID)), true
			} else if !added[s.OID] {
				fail.With(duplicateObject, "schema %q is already member of publication %q", s.Name, p.Name)
			}
			continue
		}
		t := c.publishedTable(spec.Pubtable)
		c.requireOwner(t.Object())
		part := catalog.Selection{Columns: c.publishedColumns(t, spec.Pubtable.Columns), Filter: c.bind(t, spec.Pubtable.WhereClause)}
		if part.Filter != "" {
			c.before.RowFilter(exec.NewTable(t), part.Filter)
		}
		if m := t.Membership(p); m == nil {
			t.Replication.Memberships, added[t.OID] = append(t.Replication.Memberships, catalog.Membership{Publication: p.OID, Selection: part}), true
		} else if !added[t.OID] || len(part.Columns)+len(m.Columns) > 0 || part.Filter+m.Filter != "" {
			fail.With(duplicateObject, "relation %q is already member of publication %q", t.Name, p.Name)
		}
	}
	for _, t := range c.Catalog.Tables {
		if m := t.Membership(p); m != nil && len(m.Columns) > 0 && (len(p.Schemas) > 0 || t.Partitioning != nil && !p.ViaRoot) {
			e := pgerr.New(invalidArgument, "cannot use column list for relation \"%s.%s\" in publication %q", t.Schema, t.Name, p.Name)
			e.Detail = "A publication with column lists can have no whole schemas, and needs publish_via_partition_root for a partitioned table."
			fail.Raise(e)
		} else if m != nil && m.Filter != "" && t.Partitioning != nil && !p.ViaRoot {
			fail.With(invalidArgument, "cannot use publication WHERE clause for relation %q, which is partitioned, without publish_via_partition_root", t.Name)
		}
	}
}

func (c *Change) dropFromPublication(p *catalog.Publication, objects []*pg.Node) {
	for n := range paced(c, objects) {
		c.payForSearch()
		spec := n.GetPublicationObjSpec()
		if spec.Pubtable == nil {
			s := c.publishedSchema(spec)
			if !p.HasSchema(s) {
				fail.With(undefinedObject, "tables from schema %q are not part of the publication", s.Name)
			}
			p.Schemas = slices.DeleteFunc(p.Schemas, func(oid catalog.SchemaOID) bool { return uint32(oid) == s.OID })
			continue
		}
		t := c.publishedTable(spec.Pubtable)
		if len(spec.Pubtable.Columns) > 0 || spec.Pubtable.WhereClause != nil {
			fail.With(parse.SyntaxError, "a column list or a WHERE clause must not be specified in ALTER PUBLICATION ... DROP")
		} else if t.Membership(p) == nil {
			fail.With(undefinedObject, "relation %q is not part of the publication", t.Name)
		}
		leave(t, p.OID)
	}
}

func (c *Change) publishedSchema(spec *pg.PublicationObjSpec) *catalog.Schema {
	name := spec.Name
	if path := c.before.ShownPath(false); name == "" && len(path) > 0 {
		name = path[0]
	}
	s := c.database().Schema(name)
	if catalog.IsSystemSchema(name) || c.before.Namespace(name).Temporary() {
		fail.With(invalidArgument, "cannot add schema %q to publication", name)
	} else if s == nil {
		fail.With(undefinedSchema, "schema %q does not exist", name)
	}
	return s
}

func (c *Change) publishedTable(n *pg.PublicationTable) *catalog.Table {
	var t *catalog.Table
	err := fail.Try(func() { t = c.editable(n.Relation) })
	if err == nil && (t.Temporary() || t.Unlogged) || err != nil && pgerr.From(err).Code == wrongKind {
		fail.With(invalidArgument, "cannot add relation %q to publication, since it is temporary, unlogged or no table", n.Relation.Relname)
	}
	return fail.Must(t, err)
}

func (c *Change) publishedColumns(t *catalog.Table, names []*pg.Node) (ordinals []int) {
	for name := range paced(c, parse.Names(names)) {
		i := plan.ColumnOf(t, name)
		if t.Columns[i].Generated != "" {
			fail.With("42P10", "cannot use generated column %q in publication column list", name)
		} else if slices.Contains(ordinals, i) {
			fail.With(duplicateObject, "duplicate column %q in publication column list", name)
		}
		ordinals = append(ordinals, i)
	}
	slices.Sort(ordinals)
	return ordinals
}

func (c *Change) publishersOf(t *catalog.Table, names func(catalog.Membership) bool) (all []dependent) {
	for _, p := range c.Catalog.Publications {
		if m := t.Membership(p); m != nil && names(*m) {
			all = append(all, dependent{"publication of table " + t.Name + " in publication " + p.Name, func() { leave(t, p.OID) }})
		}
	}
	return all
}

func (c *Change) filtersOf(t *catalog.Table, ordinal int) []dependent {
	return c.publishersOf(t, func(m catalog.Membership) bool {
		return c.namesColumn(plan.Stored{Table: t.OID}, m.Filter, t.Columns[ordinal].Name)
	})
}

// unlistColumn comes before a column is dropped. A cascade takes the table out of the publications that list the column.
func (c *Change) unlistColumn(t *catalog.Table, gone int, behavior pg.DropBehavior) {
	for _, d := range c.publishersOf(t, func(m catalog.Membership) bool { return slices.Contains(m.Columns, gone) }) {
		c.cascade("column "+t.Columns[gone].Name+" of table "+t.Name, behavior, d)
	}
}

func (c *Change) dropPublicationNamed(name string) *pgerr.Error {
	if c.Catalog.Publication(c.before.Database.OID, name) == nil {
		return errNoPublication(name)
	}
	c.dropPublication(c.ownPublication(name))
	return nil
}

func (c *Change) dropPublication(p *catalog.Publication) {
	c.Catalog.Publications = without(c.Catalog.Publications, p)
}

func (c *Change) renamePublication(n *pg.RenameStmt) string {
	p := c.ownPublication(n.Object.GetString_().GetSval())
	c.requireCreateInDatabase()
	c.claimPublication(n.Newname)
	p.Name = n.Newname
	return "ALTER PUBLICATION"
}

func (c *Change) givePublication(p *catalog.Publication, heir string) {
	if role := c.Catalog.Role(heir); c.run.Role != nil && heir != p.Owner {
		if !c.Catalog.AllowsOn(role, catalog.Create, c.database().Object()) {
			fail.With(plan.InsufficientPrivilege, "permission denied for database %s", c.database().Name)
		}
		if (p.AllTables || len(p.Schemas) > 0) && !c.Catalog.Owns(role, catalog.Founder) {
			fail.With(plan.InsufficientPrivilege, "permission denied to change owner of publication %q", p.Name)
		}
	}
	p.Owner = heir
}

func (c *Change) setReplicaIdentity(t *catalog.Table, n *pg.ReplicaIdentityStmt) {
	r := &t.Replication
	if r.Identity, r.IdentityIndex = catalog.ReplicaIdentity(n.IdentityType), 0; n.IdentityType == "d" {
		r.Identity = catalog.ByPrimaryKey
	}
	if r.Identity != catalog.ByIndex {
		return
	}
	of, index := c.Catalog.Index(t.Namespace, n.Name)
	switch {
	case of == nil:
		fail.With(undefinedObject, "index %q for table %q does not exist", n.Name, t.Name)
	case of != t:
		fail.With(wrongKind, "%q is not an index for table %q", n.Name, t.Name)
	case index == nil:
		r.IdentityIndex = t.KeyOID
		return
	case index.Deferral != catalog.NotDeferrable:
		fail.With(pgerr.NotSupported, "cannot use non-immediate index %q as replica identity", n.Name)
	case !index.Unique:
		fail.With(wrongKind, "cannot use non-unique index %q as replica identity", n.Name)
	case index.Where != "":
		fail.With(pgerr.NotSupported, "cannot use partial index %q as replica identity", n.Name)
	}
	for _, column := range index.Columns {
		if column.Expr != "" {
			fail.With(pgerr.NotSupported, "cannot use expression index %q as replica identity", n.Name)
		} else if own := t.Columns[column.Ordinal]; !own.NotNull {
			fail.With(wrongKind, "index %q cannot be used as replica identity because column %q is nullable", n.Name, own.Name)
		}
	}
	r.IdentityIndex = index.OID
}

func requireNotInIdentityIndex(t *catalog.Table, ordinal int) {
	if t.Replication.Identity == catalog.ByIndex && slices.Contains(t.IdentityColumns(), ordinal) {
		fail.With(invalidTable, "column %q is in index used as replica identity", t.Columns[ordinal].Name)
	}
}

// setOutlets refuses to change where a published table's changes go, once the transaction has made some. A commit is sent
// by the definitions that it leaves, so those changes would go the new way.
func (c *Change) setOutlets() {
	c.Catalog.SetOutlets()
	committed := c.run.Pending().Committed
	if len(committed.Publications) == 0 {
		return
	}
	wasPublished, before := map[uint32]bool{}, map[keys.Table]*catalog.Table{}
	for _, t := range committed.Tables {
		wasPublished[t.OID] = t.Published()
	}
	for _, t := range c.before.Catalog.Tables {
		before[t.ID] = t
	}
	for _, t := range c.Catalog.Tables {
		if old := before[t.ID]; old != nil && wasPublished[t.OID] && !t.RoutedLike(old) && c.hasChangesOf(old) {
			fail.With(pgerr.NotSupported, "cannot change how table %q is published in a transaction that has written to it; commit the writes first", t.Name)
		}
	}
}

// hasChangesOf reports whether the transaction has written rows of a table other than by a rewrite, which is never sent. A published
// table takes no writes after one.
func (c *Change) hasChangesOf(t *catalog.Table) bool {
	onlyCopied := t.Published() && t.RewrittenFrom != 0 && c.run.Tx.WrittenSince(keys.Emptied(t.RewrittenFrom), txn.Outset)
	return !onlyCopied && c.run.Tx.HasWritten(t.ID)
}

// notePublishedLate takes the former definition of a published table that the transaction has written.
func (c *Change) notePublishedLate(old *catalog.Table) {
	if !old.Published() {
		c.run.NotePublishedLate(old.ID)
	}
}

// keepPublicationNames lets a slot's reader tell which publication had a name at each commit.
func (c *Change) keepPublicationNames() {
	same := func(a, b *catalog.Publication) bool { return a.OID == b.OID && a.Name == b.Name }
	if c.Catalog.Format < wire.Format10 || slices.EqualFunc(c.before.Catalog.Publications, c.Catalog.Publications, same) {
		return
	}
	exists := func(key keys.Key) bool { return c.run.Get(key, txn.Plain) != nil }
	for d := range paced(c, c.Catalog.Databases) {
		before, after := c.before.Catalog.PublicationNames(d.OID), c.Catalog.PublicationNames(d.OID)
		all := maps.Clone(before)
		maps.Copy(all, after)
		for _, oid := range slices.Sorted(maps.Keys(all)) {
			if before[oid] != after[oid] {
				key := catalog.FormerNameKey(d.OID, catalog.CountFormerNames(d.OID, exists))
				c.run.Write(keys.Insert, key, catalog.FormerName{Publication: oid, Name: before[oid]}.Encode())
			}
		}
	}
}
