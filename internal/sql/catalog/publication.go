package catalog

import (
	"bytes"
	"slices"
)

// Publication names a set of tables whose changes a slot can send.
type Publication struct {
	OID uint32
	// Its Namespace has no Schema.
	Namespace
	Name    string
	Owner   string
	Actions Events
	// AllTables and Schemas add to the tables that have a Membership.
	AllTables bool        `json:",omitempty"`
	Schemas   []SchemaOID `json:",omitempty"`
	// ViaRoot sends the changes of a partition as those of its table.
	ViaRoot bool   `json:",omitempty"`
	Comment string `json:",omitempty"`
}

// SchemaOID is a schema's OID. Unlike any other, it stays the same in a copy of its database.
type SchemaOID uint32

// HasSchema reports whether the publication has all the tables of a schema.
func (p *Publication) HasSchema(s *Schema) bool { return slices.Contains(p.Schemas, SchemaOID(s.OID)) }

// PublicationKind is the Kind of a publication's Object.
const PublicationKind = "publication"

// Object returns the publication as one. Nothing can be granted on it.
func (p *Publication) Object() Object {
	return Object{PublicationKind, p.Name, p.OID, &p.Namespace, &p.Owner, new(Grants)}
}

// Publication returns a database's publication of that name, or nil.
func (c *Catalog) Publication(database uint32, name string) *Publication {
	return Find(c.Publications, func(p *Publication) bool { return p.Name == name && p.Database == database })
}

// Replication is the part of a table's definition that says how its changes go out.
type Replication struct {
	Identity ReplicaIdentity `json:",omitempty"`
	// IdentityIndex is the OID of the index for ByIndex, which may have been dropped since.
	IdentityIndex uint32       `json:",omitempty"`
	Memberships   []Membership `json:",omitempty"`
	// Outlets follow from the rest of the catalog: see SetOutlets.
	Outlets []Outlet `json:",omitempty"`
}

// ReplicaIdentity says by which columns a subscriber finds a row.
type ReplicaIdentity string

// The identities, as in pg_class.relreplident but for the first.
const (
	ByPrimaryKey ReplicaIdentity = ""
	ByWholeRow   ReplicaIdentity = "f"
	ByIndex      ReplicaIdentity = "i"
	ByNothing    ReplicaIdentity = "n"
)

// Letter returns the identity as PostgreSQL names it.
func (r ReplicaIdentity) Letter() byte { return (r + "d")[0] }

// Membership says that a table has been added to a publication by name.
type Membership struct {
	Publication uint32
	Selection
}

// Selection is the part of a table that a publication has. The zero value is all of it.
type Selection struct {
	// Columns are ordinals, in order.
	Columns []int  `json:",omitempty"`
	Filter  string `json:",omitempty"`
}

// Outlet is what one publication sends of a table, for whatever reason it has that table.
type Outlet struct {
	Publication string
	// OID is that of the publication, or 0. Only EncodePast sets it.
	OID     uint32 `json:",omitempty"`
	Actions Events
	Selection
	// Root is set if the changes go out as those of a partitioned table.
	Root *Root `json:",omitempty"`
}

// Root names a partitioned table.
type Root struct {
	OID          uint32
	Schema, Name string
}

// SetOutlets must end every schema change. With its Outlets a table's definition says all that its writers and
// readers need. So the former definitions, which the change feed keeps, tell what was published at each commit.
func (c *Catalog) SetOutlets() {
	for _, t := range c.Tables {
		r := &t.Replication
		if r.Outlets = nil; len(c.Publications) == 0 || !t.Publishable() {
			r.Memberships = nil
			continue
		}
		r.Memberships = slices.DeleteFunc(r.Memberships, func(m Membership) bool {
			return Find(c.Publications, func(p *Publication) bool { return p.OID == m.Publication && p.Database == t.Database }) == nil
		})
		parent := c.Partitioned(t)
		for _, p := range c.Publications {
			if o, has := c.outlet(p, t, parent); has {
				r.Outlets = append(r.Outlets, o)
			}
		}
	}
}

func (c *Catalog) outlet(p *Publication, t, parent *Table) (_ Outlet, has bool) {
	o := Outlet{Publication: p.Name, Actions: p.Actions}
	o.Selection, has = c.includes(p, t)
	if parent == nil {
		return o, has && (t.Partitioning == nil || p.ViaRoot)
	}
	ofParent, hasParent := c.includes(p, parent)
	if hasParent && p.ViaRoot {
		// To empty one partition is not to empty the table.
		o.Selection, o.Actions, o.Root = ofParent, p.Actions&^OnTruncate, &Root{parent.OID, parent.Schema, parent.Name}
	}
	return o, has || hasParent
}

// includes reports whether a publication has a table by itself, and not as a partition.
func (c *Catalog) includes(p *Publication, t *Table) (whole Selection, has bool) {
	if p.Database != t.Database {
		return whole, false
	}
	if schema := c.Database(t.Database).Schema(t.Schema); p.AllTables || schema != nil && p.HasSchema(schema) {
		return whole, true
	}
	if m := t.Membership(p); m != nil {
		return Selection{slices.Clone(m.Columns), m.Filter}, true
	}
	return whole, false
}

// Membership returns nil unless the table has been added to the publication by name.
func (t *Table) Membership(p *Publication) *Membership {
	all := t.Replication.Memberships
	if i := slices.IndexFunc(all, func(m Membership) bool { return m.Publication == p.OID }); i >= 0 {
		return &all[i]
	}
	return nil
}

// Publishable reports whether a publication may have the table.
func (t *Table) Publishable() bool {
	return !t.Temporary() && !t.Unlogged && !t.Staging() && t.Materialized == nil
}

// Published reports whether any publication sends the table's changes.
func (t *Table) Published() bool { return len(t.Replication.Outlets) > 0 }

// PublishesTruncate reports whether any publication sends a TRUNCATE of the table.
func (t *Table) PublishesTruncate() bool {
	return slices.ContainsFunc(t.Replication.Outlets, func(o Outlet) bool { return o.Actions&OnTruncate != 0 })
}

// PartlyPublished reports whether a publication sends some of the table's insertions, updates and deletions, and not all three.
func (t *Table) PartlyPublished() bool {
	const writes = OnInsert | OnUpdate | OnDelete
	return slices.ContainsFunc(t.Replication.Outlets, func(o Outlet) bool { return o.Actions&writes != 0 && o.Actions&writes != writes })
}

// LogsOldRows reports whether an update or a deletion must leave the old row in the commit log. Subscribers also need it
// where the stored key does not tell how the row's key was written, as 1.50 or 1.5.
func (t *Table) LogsOldRows() bool {
	inexact := func(ordinal int) bool { return !t.Columns[ordinal].Type.KeyKeepsValue() }
	return t.IdentifiedByOldRow() || t.Published() && slices.ContainsFunc(t.Key, inexact)
}

// IdentifiedByOldRow reports whether the replica identity has columns beyond the primary key.
func (t *Table) IdentifiedByOldRow() bool {
	return (t.Replication.Identity == ByWholeRow || t.Replication.Identity == ByIndex && t.Replication.IdentityIndex != t.KeyOID) && !t.Temporary()
}

// HasUniqueIndex reports whether the table has one beside its primary key.
func (t *Table) HasUniqueIndex() bool {
	return slices.ContainsFunc(t.Indexes, func(x *Index) bool { return x.Unique })
}

// IdentityIndex returns the OID of the primary key or the index that is the replica identity, or 0.
func (t *Table) IdentityIndex() uint32 {
	switch {
	case t.Replication.Identity == ByPrimaryKey:
		return t.KeyOID
	case t.Replication.Identity == ByIndex && t.IdentityColumns() != nil:
		return t.Replication.IdentityIndex
	}
	return 0
}

// IdentityColumns returns the ordinals of the replica identity's columns, or none.
func (t *Table) IdentityColumns() (ordinals []int) {
	switch r := &t.Replication; {
	case r.Identity == ByPrimaryKey, r.Identity == ByIndex && r.IdentityIndex == t.KeyOID:
		return t.Key
	case r.Identity == ByWholeRow:
		for i := range t.Columns {
			ordinals = append(ordinals, i)
		}
	case r.Identity == ByIndex:
		if index := Find(t.Indexes, func(x *Index) bool { return x.OID == r.IdentityIndex }); index != nil {
			for _, column := range index.Columns {
				ordinals = append(ordinals, column.Ordinal)
			}
		}
	}
	return ordinals
}

// PublishedLike reports whether readers would be told the same of the table's changes under an earlier one of its definitions.
func (t *Table) PublishedLike(other *Table) bool {
	if !t.Published() && !other.Published() {
		return t.IdentifiedByOldRow() == other.IdentifiedByOldRow() // tidewater.changes shows old rows by that.
	}
	for _, former := range other.Indexes { // The order of a commit's changes goes by the indexes that it wrote.
		isKept := func(x *Index) bool {
			return x.ID == former.ID && x.Unique == former.Unique && x.Progress == former.Progress
		}
		if !slices.ContainsFunc(t.Indexes, isKept) {
			return false
		}
	}
	isUnique := func(x *Index) bool { return x.Unique }
	if slices.ContainsFunc(t.Indexes, isUnique) != slices.ContainsFunc(other.Indexes, isUnique) { // With one, deletions go first.
		return false
	}
	told := func(t *Table) []byte {
		return marshal([]any{t.Replication.Outlets, t.Replication.Identity, t.IdentityColumns()})
	}
	alike := func(a, b Column) bool {
		return a.Name == b.Name && a.Type == b.Type && (a.Generated == "") == (b.Generated == "")
	}
	return slices.EqualFunc(t.Columns, other.Columns, alike) && bytes.Equal(told(t), told(other))
}

// RoutedLike reports whether the same changes go to the same publications, with the same identity, under another of the table's definitions.
func (t *Table) RoutedLike(other *Table) bool {
	alike := func(a, b Outlet) bool {
		return a.Publication == b.Publication && a.Actions == b.Actions && (a.Root == nil) == (b.Root == nil)
	}
	a, b := &t.Replication, &other.Replication
	return a.Identity == b.Identity && t.IdentityIndex() == other.IdentityIndex() && slices.EqualFunc(a.Outlets, b.Outlets, alike)
}

// eachPublishedOID is the part of eachOID for publications.
func (c *Catalog) eachPublishedOID(visit func(...*uint32)) {
	for _, p := range c.Publications {
		visit(&p.OID)
	}
	for _, t := range c.Tables {
		r := &t.Replication
		visit(&r.IdentityIndex)
		for i := range r.Memberships {
			visit(&r.Memberships[i].Publication)
		}
		for i, o := range r.Outlets {
			if visit(&r.Outlets[i].OID); o.Root != nil {
				visit(&o.Root.OID)
			}
		}
	}
}
