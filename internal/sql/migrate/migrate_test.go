package migrate

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
)

// The catalog of a cluster, or a backup, from before there were databases and schemas.
const singleDatabase = `{"NextID": 20, "NextOID": 16390,
	"Tables": [{"ID": 16, "OID": 16384, "Name": "t", "Owner": "ann", "Grants": {"bob": 2}, "Columns": [{"Name": "n", "Type": {"OID": 23}}]}],
	"Functions": [{"OID": 16385, "Name": "f", "Results": [{"Type": {"OID": 23}}]}],
	"System": {"schema public": {"ann": 512}, "database tidewater": {}, "function tidewater.changes": {"ann": 128}, "function tidewater.status": {"bob": 128}}}`

func TestAnOldCatalogBecomesTheDefaultDatabase(t *testing.T) {
	c, err := DecodeCatalog([]byte(singleDatabase))
	if err != nil {
		t.Fatal(err)
	}
	public, d, ann, bob := catalog.Namespace{Database: catalog.DefaultDatabaseOID, Schema: catalog.PublicSchema}, c.DatabaseNamed(catalog.DefaultDatabase), &catalog.Role{Name: "ann"}, &catalog.Role{Name: "bob"}
	for what, holds := range map[string]bool{
		"its objects are in public":        c.Table(public, "t") != nil && c.Function(public, "f", nil) != nil,
		"there is a database postgres":     c.DatabaseNamed("postgres") != nil,
		"the schema has its grants":        c.AllowsInSchema(ann, catalog.Create, public) && !c.AllowsInSchema(bob, catalog.Usage, public),
		"CONNECT stays revoked":            !c.AllowsOn(ann, catalog.Connect, d.Object()),
		"the change feed has its grants":   c.AllowsOn(ann, catalog.Execute, d.Feed()) && !c.AllowsOn(bob, catalog.Execute, d.Feed()),
		"the nodes' status has its grants": c.AllowsStatus(bob) && !c.AllowsStatus(ann),
	} {
		if !holds {
			t.Errorf("it is not so that %s", what)
		}
	}
}

func TestCatalogOfALaterFormatIsRefused(t *testing.T) {
	later := wire.Spoken.Newest + 1
	if _, err := DecodeCatalog(fmt.Appendf(nil, `{"Format": %d}`, later)); err == nil || !strings.Contains(err.Error(), fmt.Sprint("has format ", later)) {
		t.Error(err)
	}
}

func TestStepsAreInOrderAndDoOneThingEach(t *testing.T) {
	for i, s := range steps {
		unset := slices.DeleteFunc([]bool{s.files == nil, s.fields == nil, s.definitions == nil, s.rows == nil}, func(isNil bool) bool { return !isNil })
		if len(unset) != 3 || s.to > wire.Spoken.Newest || i > 0 && s.to < steps[i-1].to {
			t.Errorf("the step %q has %d functions, and leads to format %d", s.name, 4-len(unset), s.to)
		}
	}
}
