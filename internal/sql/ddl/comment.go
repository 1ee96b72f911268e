package ddl

import (
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
)

// maxComment bounds a comment, since every schema change copies the whole catalog.
const maxComment = 64 << 10

func (c *Change) comment(n *pg.CommentStmt) string {
	if len(n.Comment) > maxComment {
		fail.With(pgerr.LimitExceeded, "a comment may have %d bytes", maxComment)
	}
	name, parts := n.Object.GetString_().GetSval(), parse.Names(n.Object.GetList().GetItems())
	switch kind := kindName(n.Objtype); kind {
	case "table", "view", catalog.MaterializedKind, "sequence", "index":
		c.commentOnRelation(kind, plan.RelationName(parts), n.Comment)
	case "column", "tabconstraint", "trigger":
		if len(parts) < 2 {
			fail.With(parse.SyntaxError, "column name must be qualified")
		}
		c.commentInRelation(kind, plan.RelationName(parts[:len(parts)-1]), parts[len(parts)-1], n.Comment)
	case "function", "procedure", "routine":
		c.ownFunction(n.Objtype, n.Object.GetObjectWithArgs()).Comment = n.Comment
	case "type":
		c.ownEnum(n.Object.GetTypeName().Names).Comment = n.Comment
	case "schema":
		c.ownSchema(name).Comment = n.Comment
	case "database":
		c.ownDatabase(name).Comment = n.Comment
	case "role":
		c.requireSuperuser("comment on a role")
		c.role(name).Comment = n.Comment
	case catalog.PublicationKind:
		c.ownPublication(name).Comment = n.Comment
	case "extension":
		c.commentOnExtension(name, n.Comment)
	default:
		fail.Unsupported("COMMENT ON %s", objectName(n.Objtype))
	}
	return "COMMENT"
}

func (c *Change) commentOnRelation(kind string, name *pg.RangeVar, text string) {
	o, _ := c.ownRelation(name, kind, false)
	switch {
	case o.Kind != kind:
		fail.With(wrongKind, "%q is not a %s", o.Name, kind)
	case kind == "table" || kind == catalog.MaterializedKind:
		c.owned(c.indexable(name)).Comment = text
	case kind == "view":
		c.Catalog.View(*o.In, o.Name).Comment = text
	case kind == "sequence":
		c.Catalog.SequenceByOID(o.OID).Comment = text
	default:
		t, _ := c.Catalog.Index(*o.In, o.Name)
		c.commentOnPart(t, o.OID, text)
	}
}

func (c *Change) commentInRelation(kind string, relation *pg.RangeVar, name, text string) {
	o, _ := c.ownRelation(relation, anyKind, false)
	if kind == "column" && (o.Kind == "view" || o.Kind == catalog.MaterializedKind) {
		columns := c.Catalog.ColumnsOf(o.OID)
		columns[plan.ColumnOf(&catalog.Table{Name: o.Name, Columns: columns}, name)].Comment = text
		return
	}
	switch t := c.table(relation); {
	case kind == "column":
		t.Columns[plan.ColumnOf(t, name)].Comment = text
	case kind == "trigger" && t.Trigger(name) == nil:
		fail.With(undefinedObject, "trigger %q for table %q does not exist", name, t.Name)
	case kind == "trigger":
		c.commentOnPart(t, t.Trigger(name).OID, text)
	default:
		requireConstraint(t, name)
		c.numberChecks(t)
		c.commentOnPart(t, t.ConstraintOID(name), text)
	}
}

// numberChecks gives OIDs to the checks that are older than those.
func (c *Change) numberChecks(t *catalog.Table) {
	for i := range t.Checks {
		if t.Checks[i].OID == 0 {
			t.Checks[i].OID = c.Catalog.NewOID()
		}
	}
}

// commentOnPart also forgets the comments on parts that have been dropped.
func (c *Change) commentOnPart(t *catalog.Table, oid uint32, text string) {
	c.cancelSuccessor(t)
	comments, parts := map[uint32]string{}, t.PartOIDs()
	maps.Copy(comments, t.Comments)
	comments[oid] = text
	maps.DeleteFunc(comments, func(oid uint32, text string) bool { return text == "" || !slices.Contains(parts, oid) })
	t.Comments = comments
}

func (c *Change) commentOnExtension(name, text string) {
	switch e := c.extension(name); {
	case e != nil:
		c.requireOwner(e.Object())
		e.Comment = text
	case name != alwaysInstalled:
		fail.With(undefinedObject, "extension %q does not exist", name)
	case text != catalog.KnownExtensions[name].Comment: // which old dumps restate
		fail.Unsupported("another comment on the extension %s", name)
	}
}
