package catalog

import (
	"iter"
	"slices"
)

// View is a query with a name.
type View struct {
	Namespace
	OID    uint32
	Name   string
	Owner  string
	Grants Grants `json:",omitempty"`
	// Query has its names qualified, and its stars spelt out.
	Query string
	// Columns have a name and a type, and nothing else.
	Columns []Column
	// SecurityInvoker has the view's tables read with the privileges of its user, and not its owner's.
	SecurityInvoker bool `json:",omitempty"`
	// SecurityBarrier keeps a query's conditions from seeing the rows that the view's own leave out.
	SecurityBarrier bool `json:",omitempty"`
	// Uses has all that the query names.
	Uses    []Dependency `json:",omitempty"`
	Comment string       `json:",omitempty"`
}

// Dependency is a use of the relation, function or type with an OID, and of the columns that it names.
type Dependency struct {
	OID     uint32
	Columns []int `json:",omitempty"`
}

// View returns the view of that name, or nil.
func (c *Catalog) View(in Namespace, name string) *View {
	return Find(c.Views, func(v *View) bool { return v.Name == name && v.Namespace == in })
}

// Object returns the view as one.
func (v *View) Object() Object {
	return Object{"view", v.Name, v.OID, &v.Namespace, &v.Owner, &v.Grants}
}

// Use returns the view's use of an object, or nil.
func (v *View) Use(oid uint32) *Dependency {
	if i := slices.IndexFunc(v.Uses, func(use Dependency) bool { return use.OID == oid }); i >= 0 {
		return &v.Uses[i]
	}
	return nil
}

// MaterializedKind is the Kind of a materialized view's Object.
const MaterializedKind = "materialized view"

// Queries yields those of the views of both kinds, each with the view that has it.
func (c *Catalog) Queries() iter.Seq2[Object, *View] {
	return func(yield func(Object, *View) bool) {
		for _, v := range c.Views {
			if !yield(v.Object(), v) {
				return
			}
		}
		for _, t := range c.Tables {
			if t.Materialized != nil && !yield(t.Object(), t.Materialized) {
				return
			}
		}
	}
}

// HasColumns reports whether the object is a table, or a view of either kind. Privileges on tables cover all those.
func (o Object) HasColumns() bool {
	return o.Kind == "table" || o.Kind == "view" || o.Kind == MaterializedKind
}
