package catalog

import (
	"bytes"
	"slices"
	"testing"
)

// The catalog of a cluster, or a backup, from before there were databases and schemas.
const singleDatabase = `{"NextID": 20, "NextOID": 16390,
	"Tables": [{"ID": 16, "OID": 16384, "Name": "t", "Owner": "ann", "Grants": {"bob": 2}, "Columns": [{"Name": "n", "Type": {"OID": 23}}]}],
	"Functions": [{"OID": 16385, "Name": "f", "Results": [{"Type": {"OID": 23}}]}],
	"System": {"schema public": {"ann": 512}, "database tidewater": {}, "function tidewater.changes": {"ann": 128}, "function tidewater.status": {"bob": 128}}}`

func TestAnOldCatalogBecomesTheDefaultDatabase(t *testing.T) {
	c, err := Decode[Catalog]([]byte(singleDatabase))
	if err != nil {
		t.Fatal(err)
	}
	public, d, ann, bob := Namespace{DefaultDatabaseOID, PublicSchema}, c.DatabaseNamed(DefaultDatabase), &Role{Name: "ann"}, &Role{Name: "bob"}
	for what, holds := range map[string]bool{
		"its objects are in public":        c.Table(public, "t") != nil && c.Function(public, "f", nil) != nil,
		"there is a database postgres":     c.DatabaseNamed("postgres") != nil,
		"the schema has its grants":        c.AllowsInSchema(ann, Create, public) && !c.AllowsInSchema(bob, Usage, public),
		"CONNECT stays revoked":            !c.AllowsOn(ann, Connect, d.Object()),
		"the change feed has its grants":   c.AllowsOn(ann, Execute, d.Feed()) && !c.AllowsOn(bob, Execute, d.Feed()),
		"the nodes' status has its grants": c.AllowsStatus(bob) && !c.AllowsStatus(ann),
	} {
		if !holds {
			t.Errorf("it is not so that %s", what)
		}
	}
}

func TestACloneSharesNothing(t *testing.T) {
	c, err := Decode[Catalog]([]byte(singleDatabase))
	if err != nil {
		t.Fatal(err)
	}
	before, clone := Encode(c), Clone(c)
	if !bytes.Equal(Encode(clone), before) {
		t.Fatalf("the clone is %s", Encode(clone))
	}
	clone.Tables[0].Columns[0].Name, clone.Databases[0].Schemas[0].Name = "changed", "changed"
	clone.Tables[0].Grants["bob"], clone.System[StatusFunction]["bob"] = 0, 0
	if !bytes.Equal(Encode(c), before) {
		t.Errorf("changing the clone made the original %s", Encode(c))
	}
}

func TestParametersOfAFunctionFromBeforeTheyHadNumbers(t *testing.T) {
	// It was declared (OUT x, INOUT b, a, OUT y).
	f := &Function{Args: []Param{{Name: "b"}, {Name: "a"}}, Results: []Param{{Name: "x"}, {Name: "b"}, {Name: "y"}}, Outputs: true}
	want := []Parameter{{f.Results[0], -1, 0}, {f.Args[0], 0, 1}, {f.Args[1], 1, -1}, {f.Results[2], -1, 2}}
	if got := f.Parameters(); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
