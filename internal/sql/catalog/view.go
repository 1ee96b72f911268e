package catalog

import "slices"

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
