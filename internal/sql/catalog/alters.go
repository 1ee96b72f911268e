package catalog

import (
	"bytes"
	"reflect"
	"slices"
)

// Alters reports whether an object of an earlier catalog is still there and has changed. To add or drop objects alters none.
// Materialized views do not count, since nobody can take one for the present state of anything.
func (c *Catalog) Alters(earlier *Catalog) bool {
	tables := slices.DeleteFunc(slices.Clone(earlier.Tables), func(t *Table) bool { return t.Materialized != nil })
	return altered(tables, c.Tables, func(t *Table) uint32 { return t.OID }) ||
		altered(earlier.Functions, c.Functions, func(f *Function) uint32 { return f.OID }) ||
		altered(earlier.Views, c.Views, func(v *View) uint32 { return v.OID }) ||
		altered(earlier.Sequences, c.Sequences, func(s *Sequence) uint32 { return s.OID }) ||
		altered(earlier.Enums, c.Enums, func(e *Enum) uint32 { return e.OID }) ||
		altered(earlier.Roles, c.Roles, func(r *Role) uint32 { return r.OID }) ||
		altered(schemasOf(earlier), schemasOf(c), func(s *Schema) uint32 { return s.OID })
}

func altered[T any](earlier, present []*T, oid func(*T) uint32) bool {
	byOID := make(map[uint32]*T, len(earlier))
	for _, object := range earlier {
		byOID[oid(object)] = object
	}
	for _, object := range present {
		// An empty list may have been decoded as none.
		if was := byOID[oid(object)]; was != nil && !reflect.DeepEqual(was, object) && !bytes.Equal(marshal(was), marshal(object)) {
			return true
		}
	}
	return false
}

func schemasOf(c *Catalog) (schemas []*Schema) {
	for _, d := range c.Databases {
		schemas = append(schemas, d.Schemas...)
	}
	return schemas
}
