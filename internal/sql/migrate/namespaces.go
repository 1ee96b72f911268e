package migrate

import (
	"maps"

	"tidewater/internal/sql/catalog"
)

// addNamespaces completes a catalog that was backed up when a cluster had one database with one schema.
func addNamespaces(c *catalog.Catalog) {
	if c.Databases != nil {
		return
	}
	c.Databases, c.Naming = catalog.Empty().Databases, catalog.Bare
	only := c.Databases[0]
	for name, place := range map[string]*catalog.Grants{
		"database tidewater": &only.Grants, "schema public": &only.Schemas[0].Grants, "function tidewater.changes": &only.FeedGrants,
	} {
		if grants, changed := c.System[name]; changed {
			*place = grants
		}
	}
	// TEMPORARY permitted nothing then, so nobody chose to give it.
	for role := range only.Grants {
		only.Grants.Revoke(role, catalog.Temporary)
	}
	status := catalog.Grants{}
	maps.Copy(status, c.System[catalog.StatusFunction])
	c.System = map[string]catalog.Grants{catalog.StatusFunction: status}
	public := catalog.Namespace{Database: catalog.DefaultDatabaseOID, Schema: catalog.PublicSchema}
	for _, t := range c.Tables {
		for ; t != nil; t = t.Successor {
			t.Namespace = public
		}
	}
	for _, f := range c.Functions {
		// SET search_path was accepted and not stored, since a caller had no way to lead a body elsewhere.
		f.Namespace, f.SearchPath = public, new(catalog.PublicSchema+", "+catalog.TempSchema)
	}
}
