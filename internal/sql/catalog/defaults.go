package catalog

import "tidewater/internal/base/wire"

// DefaultGrants are what ALTER DEFAULT PRIVILEGES has said of the objects of one kind that one role creates.
// Those whose Schema is "" take the place of InitialGrants, and those for a schema add to that.
type DefaultGrants struct {
	Namespace
	OID   uint32
	Owner string
	// Kind is that of an Object. "table" covers views.
	Kind   string
	Grants Grants `json:",omitempty"`
}

// DefaultsKind is the kind of DefaultGrants as an Object.
const DefaultsKind = "default privileges for each new"

// Object returns the defaults as one, since they too name roles and a schema.
func (d *DefaultGrants) Object() Object {
	return Object{DefaultsKind, d.Kind, d.OID, &d.Namespace, &d.Owner, &d.Grants}
}

// InitialGrants returns those with which an object of a kind begins, if nobody has said otherwise.
func InitialGrants(kind string) Grants {
	switch kind {
	case "function":
		return ToPublic(Execute)
	case "type":
		return ToPublic(Usage)
	}
	return Grants{}
}

// DefaultsFor returns the defaults for exactly that place, role and kind, or nil.
func (c *Catalog) DefaultsFor(in Namespace, owner, kind string) *DefaultGrants {
	return Find(c.Defaults, func(d *DefaultGrants) bool { return d.Namespace == in && d.Owner == owner && d.Kind == kind })
}

// GrantDefaults gives a new object the grants with which it begins.
func (c *Catalog) GrantDefaults(o Object) {
	kind := o.Kind
	if o.HasColumns() {
		kind = "table"
	}
	grants := InitialGrants(kind)
	for _, schema := range []string{"", o.In.Schema} {
		d := c.DefaultsFor(Namespace{o.In.Database, schema}, *o.Owner, kind)
		if d == nil {
			continue
		}
		if schema == "" {
			clear(grants)
		}
		for grantee, g := range d.Grants {
			grants[grantee] |= Grant(g.Privileges())
		}
	}
	*o.Grants = c.ByAge(grants)
}

// ByAge puts grantees in the order in which they were created, after PUBLIC, as PostgreSQL does with default privileges.
func (c *Catalog) ByAge(grants Grants) Grants {
	sorted := Grants{}
	for grantee, g := range grants {
		sorted[grantee] = Grant(g.Privileges())
		if r := c.Role(grantee); r != nil && c.Format >= wire.Format10 {
			sorted[grantee] |= Grant(r.OID) << placeShift
		}
	}
	return sorted
}
