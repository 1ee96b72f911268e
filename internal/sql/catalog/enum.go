package catalog

import (
	"slices"

	"tidewater/internal/sql/types"
)

// Enum is a type whose values are a list of labels.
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
}

// Label is one value of an Enum.
type Label struct {
	OID  uint32
	Name string
	// Rank orders the values, and is stored in each: see types.NewEnum.
	Rank string
}

// Type returns the enum as a type.
func (e *Enum) Type() types.Type { return types.Type{OID: e.OID} }

// Enum returns the enum of that name, or nil.
func (c *Catalog) Enum(in Namespace, name string) *Enum {
	return Find(c.Enums, func(e *Enum) bool { return e.Name == name && e.Namespace == in })
}

// EnumOf returns the enum that t is, or is an array of, or nil.
func (c *Catalog) EnumOf(t types.Type) *Enum {
	return Find(c.Enums, func(e *Enum) bool { return e.OID == t.OID || e.OID+1 == t.OID })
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
