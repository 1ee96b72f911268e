package catalog

import (
	"cmp"
	"slices"

	"tidewater/internal/sql/types"
)

// Enum is a type that a user has defined: by its Labels, or from format 11 by its Fields or its Base.
type Enum struct {
	Namespace
	// The OID after this one is that of its arrays: see types.FirstUserOID.
	OID   uint32
	Name  string
	Owner string
	// Grants are only shown: whoever may use the schema may use the type.
	Grants Grants `json:",omitempty"`
	// Labels are in the type's order.
	Labels  []Label `json:",omitempty"`
	Comment string  `json:",omitempty"`
	// Fields are those of a composite type.
	Fields []Column `json:",omitempty"`
	// Base is set on a domain, and has its type, default and so on. No value has a domain for its type: see Column.Domain.
	Base   *Column `json:",omitempty"`
	Checks []Check `json:",omitempty"`
}

// Label is one value of an Enum.
type Label struct {
	OID  uint32
	Name string
	// Rank orders the values, and is stored in each: see types.NewEnum.
	Rank string
}

// Type returns it as a type. That of a domain only serves to name it.
func (e *Enum) Type() types.Type {
	if e.Fields != nil {
		return types.RowOf(e.OID)
	}
	return types.Type{OID: e.OID}
}

// HasLabels reports whether it is an enum indeed.
func (e *Enum) HasLabels() bool { return e.Fields == nil && e.Base == nil }

// Parts returns the fields of a composite type, or the base of a domain.
func (e *Enum) Parts() (parts []*Column) {
	if e.Base != nil {
		parts = append(parts, e.Base)
	}
	for i := range e.Fields {
		parts = append(parts, &e.Fields[i])
	}
	return parts
}

// Holds reports whether a column's type is, or is made of, one that has some definition.
func (c *Catalog) Holds(column *Column, definition uint32) bool {
	return slices.ContainsFunc([]uint32{column.Type.Definition(), column.Domain}, func(oid uint32) bool {
		e := c.EnumByOID(oid)
		return oid == definition || e != nil && slices.ContainsFunc(e.Parts(), func(part *Column) bool { return c.Holds(part, definition) })
	})
}

// EnumByOID returns a user's type, or nil.
func (c *Catalog) EnumByOID(oid uint32) *Enum {
	return Find(c.Enums, func(e *Enum) bool { return e.OID == oid })
}

// Declared returns the type by which the column is shown.
func (c *Column) Declared() types.Type { return cmp.Or(types.Type{OID: c.Domain}, c.Type) }

// Declared returns the type by which the parameter is shown.
func (p Param) Declared() types.Type {
	if p.Table != 0 {
		return types.RowOf(p.Table)
	}
	return cmp.Or(types.Type{OID: p.Domain}, p.Type)
}

// DefinerOf returns the type, the table or the view that defines a user's type.
func (c *Catalog) DefinerOf(t types.Type) (o Object, found bool) {
	oid := t.Definition()
	if e := c.EnumByOID(oid); e != nil {
		return e.Object(), t.IsUsers()
	}
	if !t.IsUsers() || t.HasEnum() {
		return o, false
	}
	if table := c.TableByOID(oid); table != nil {
		return table.Object(), true
	}
	if v := Find(c.Views, func(v *View) bool { return v.OID == oid }); v != nil {
		return v.Object(), true
	}
	return o, false
}

// Enum returns the enum of that name, or nil.
func (c *Catalog) Enum(in Namespace, name string) *Enum {
	return Find(c.Enums, func(e *Enum) bool { return e.Name == name && e.Namespace == in })
}

// EnumOf returns the enum that t is, or is an array of, or nil.
func (c *Catalog) EnumOf(t types.Type) *Enum {
	return c.EnumByOID(t.Definition())
}

// Object returns the enum as one.
func (e *Enum) Object() Object {
	return Object{"type", e.Name, e.OID, &e.Namespace, &e.Owner, &e.Grants}
}

// Label returns the place of a label in the enum, or -1.
func (e *Enum) Label(name string) int {
	return slices.IndexFunc(e.Labels, func(l Label) bool { return l.Name == name })
}

// NewEnumOID returns the OID for an enum, and takes the next for its arrays.
func (c *Catalog) NewEnumOID() uint32 {
	if c.NextOID%2 != 0 {
		c.NewOID()
	}
	oid := c.NewOID()
	c.NewOID()
	return oid
}

// RenamesLabelOf reports whether some value of an enum has another label than in an earlier catalog.
func (c *Catalog) RenamesLabelOf(earlier *Catalog) bool {
	names := map[uint32]string{}
	for _, e := range earlier.Enums {
		for _, label := range e.Labels {
			names[label.OID] = label.Name
		}
	}
	for _, e := range c.Enums {
		for _, label := range e.Labels {
			if name, ok := names[label.OID]; ok && name != label.Name {
				return true
			}
		}
	}
	return false
}

// Relabel translates the text of a value of t, which is the enum or an array of it, to a later version of the enum. That may be nil.
func (e *Enum) Relabel(text string, t types.Type, later *Enum) string {
	if later == nil || later == e {
		return text
	}
	changed := false
	relabel := func(v types.Value) (types.Value, error) {
		if i := e.Label(v.Text()); i >= 0 {
			if j := slices.IndexFunc(later.Labels, func(l Label) bool { return l.OID == e.Labels[i].OID }); j >= 0 && later.Labels[j].Name != v.Text() {
				v, changed = types.NewText(later.Labels[j].Name), true
			}
		}
		return v, nil
	}
	if t.IsEnum() {
		v, _ := relabel(types.NewText(text))
		return v.Text()
	}
	texts, _ := types.ArrayOf(types.Text)
	array, err := types.ParseText(texts, text, nil)
	if err == nil {
		array, err = types.MapArray(array, relabel)
	}
	if err != nil || !changed {
		return text
	}
	return types.Format(texts, array, nil)
}
