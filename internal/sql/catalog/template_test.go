package catalog

import (
	"reflect"
	"testing"
)

// A reference that eachOID misses would, in a copied database, still lead into the template.
func TestEveryOIDInADatabaseIsVisited(t *testing.T) {
	var c Catalog
	unvisited := map[*uint32]string{}
	for i, v := 0, reflect.ValueOf(&c).Elem(); i < v.NumField(); i++ {
		switch name := v.Type().Field(i).Name; name {
		case "NextOID", "Databases", "Roles", "Settings": // these are the cluster's
		default:
			populate(v.Field(i), name, unvisited)
		}
	}
	if len(unvisited) == 0 {
		t.Fatal("no OID was found")
	}
	const before, after = 100_000, 200_000
	for oid := range unvisited {
		*oid = before
	}
	c.eachOID(func(oids ...*uint32) {
		for _, oid := range oids {
			*oid = after
		}
	})
	for oid, path := range unvisited {
		if *oid != after {
			t.Errorf("eachOID does not visit %s", path)
		}
	}
}

// populate gives every list in v one element, and notes where there are OIDs.
func populate(v reflect.Value, path string, oids map[*uint32]string) {
	switch v.Type() {
	case reflect.TypeFor[uint32]():
		oids[v.Addr().Interface().(*uint32)] = path
		return
	case reflect.TypeFor[Namespace]():
		return
	}
	switch v.Kind() {
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		populate(v.Elem(), path, oids)
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		populate(v.Index(0), path, oids)
	case reflect.Struct:
		for i := range v.NumField() {
			// A copy leaves a rewrite in progress behind.
			if name := v.Type().Field(i).Name; name != "Successor" {
				populate(v.Field(i), path+"."+name, oids)
			}
		}
	}
}
