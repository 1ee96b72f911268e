package ddl

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
)

// A temporary table is an ordinary one in a schema that only one connection can name. So it is as durable
// as any, and a transaction that uses it can be run again beside an adjudicator.

// tempSchema returns the connection's schema of temporary objects, and creates it with the first.
func (c *Change) tempSchema() catalog.Namespace {
	name, d := c.before.Scope().Temp, c.database()
	switch {
	case name == "":
		fail.Unsupported("creating a temporary object in this way")
	case !c.allows(catalog.Temporary, d.Object()):
		fail.With(plan.InsufficientPrivilege, "permission denied to create temporary tables in database %q; it needs GRANT TEMPORARY", d.Name)
	case d.Schema(name) == nil:
		d.Schemas = append(d.Schemas, &catalog.Schema{OID: c.Catalog.NewOID(), Name: name, Owner: catalog.Founder})
	}
	return c.before.Namespace(name)
}

func setOnCommit(t *catalog.Table, action pg.OnCommitAction) {
	switch {
	case t == nil || action <= pg.OnCommitAction_ONCOMMIT_NOOP:
	case !t.Temporary():
		fail.With("42P16", "ON COMMIT can only be used on temporary tables")
	case action == pg.OnCommitAction_ONCOMMIT_DELETE_ROWS:
		t.OnCommit = catalog.DeleteRows
	case action == pg.OnCommitAction_ONCOMMIT_DROP:
		t.OnCommit = catalog.DropTable
	}
}
