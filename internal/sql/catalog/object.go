package catalog

import "iter"

// Object is anything that has an owner and grants. Its pointers lead into the catalog.
type Object struct {
	// Kind is as SQL calls it, such as "table".
	Kind, Name string
	OID        uint32
	// In is nil for a database. A schema is in itself.
	In     *Namespace
	Owner  *string
	Grants *Grants
}

// String names the object as an error does.
func (o Object) String() string { return o.Kind + " " + o.Name }

// GiveTo changes the object's owner. What the former one was granted was part of owning it, and goes too.
func (o Object) GiveTo(owner string) {
	if owner != *o.Owner {
		delete(*o.Grants, *o.Owner)
		*o.Owner = owner
	}
}

// Object returns the table as one.
func (t *Table) Object() Object {
	kind := "table"
	if t.Materialized != nil {
		kind = MaterializedKind
	}
	return Object{kind, t.Name, t.OID, &t.Namespace, &t.Owner, &t.Grants}
}

// Object returns the function as one.
func (f *Function) Object() Object {
	return Object{"function", f.Name, f.OID, &f.Namespace, &f.Owner, &f.Grants}
}

// Object returns the database as one.
func (d *Database) Object() Object {
	return Object{"database", d.Name, d.OID, nil, &d.Owner, &d.Grants}
}

// SchemaObject returns one of the database's schemas as an object.
func (d *Database) SchemaObject(s *Schema) Object {
	return Object{"schema", s.Name, s.OID, &Namespace{d.OID, s.Name}, &s.Owner, &s.Grants}
}

// Feed returns the database's function tidewater.changes. It has no OID of its own.
func (d *Database) Feed() Object {
	owner := Founder
	return Object{"function", "tidewater.changes", 0, &Namespace{d.OID, TidewaterSchema}, &owner, &d.FeedGrants}
}

// Objects yields those of all databases. A table whose Successor is being built comes twice.
func (c *Catalog) Objects() iter.Seq[Object] {
	return func(yield func(Object) bool) {
		var all []Object
		for _, t := range c.Tables {
			for ; t != nil; t = t.Successor {
				all = append(all, t.Object())
			}
		}
		for _, f := range c.Functions {
			all = append(all, f.Object())
		}
		for _, s := range c.Sequences {
			all = append(all, s.Object())
		}
		for _, v := range c.Views {
			all = append(all, v.Object())
		}
		for _, e := range c.Enums {
			all = append(all, e.Object())
		}
		for _, e := range c.Extensions {
			all = append(all, e.Object())
		}
		all = append(all, objectsOf(c.Publications)...)
		for _, d := range c.Defaults {
			all = append(all, d.Object())
		}
		for _, d := range c.Databases {
			all = append(all, d.Object(), d.Feed())
			for _, s := range d.Schemas {
				all = append(all, d.SchemaObject(s))
			}
		}
		for _, o := range all {
			if !yield(o) {
				return
			}
		}
	}
}

// Find returns what has become of an object of another version of the catalog.
func (c *Catalog) Find(old Object) (Object, bool) {
	for o := range c.Objects() {
		if o.OID == old.OID && o.Kind == old.Kind && (o.In == nil || o.In.Database == old.In.Database) {
			return o, true
		}
	}
	return Object{}, false
}

// OwnerOf returns the role that owns an object.
func (c *Catalog) OwnerOf(o Object) string {
	if *o.Owner == DatabaseOwner {
		return c.Database(o.In.Database).Owner
	}
	return *o.Owner
}

// AllowsOn is Allows for an object of this catalog.
func (c *Catalog) AllowsOn(r *Role, wanted Privileges, o Object) bool {
	return c.Allows(r, wanted, c.OwnerOf(o), *o.Grants)
}
