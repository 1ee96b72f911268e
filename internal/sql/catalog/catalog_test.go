package catalog

import (
	"bytes"
	"slices"
	"testing"
)

func TestACloneSharesNothing(t *testing.T) {
	c := Empty()
	c.Tables, c.System[StatusFunction]["bob"] = []*Table{{Name: "t", Grants: Grants{"bob": 2}, Columns: []Column{{Name: "n"}}}}, Grant(Execute)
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
