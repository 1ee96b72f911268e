package catalog

import (
	"bytes"
	"slices"
)

// OnlyAdds reports whether the catalog is an earlier one with new objects beside it, of which a transaction that uses only the
// older ones can notice nothing. Some materialized views, given by their OIDs, may also have been emptied for a refresh.
//
// It takes out what is known to be such an addition, and compares all the rest. So any other difference counts, whatever its kind.
func (c *Catalog) OnlyAdds(earlier *Catalog, refreshed []uint32) bool {
	if c == earlier {
		return true
	}
	isNew := func(oid uint32) bool { return oid >= earlier.NextOID }
	rest := Clone(c)
	rest.NextID, rest.NextOID, rest.Taken, rest.Narrowings = earlier.NextID, earlier.NextOID, earlier.Taken, earlier.Narrowings
	rest.Tables = slices.DeleteFunc(rest.Tables, func(t *Table) bool {
		attached := t.Bound != nil && !isNew(t.Bound.Of) || slices.ContainsFunc(t.ForeignKeys, func(k *ForeignKey) bool { return !isNew(k.Parent) })
		return isNew(t.OID) && !attached && !earlier.isHiddenBy(t.Namespace, t.Name)
	})
	rest.Views = slices.DeleteFunc(rest.Views, func(v *View) bool { return isNew(v.OID) && !earlier.isHiddenBy(v.Namespace, v.Name) })
	rest.Functions = slices.DeleteFunc(rest.Functions, func(f *Function) bool {
		// An overload may take the calls of an older function.
		return isNew(f.OID) && !slices.ContainsFunc(earlier.Functions, func(old *Function) bool { return old.Database == f.Database && old.Name == f.Name })
	})
	rest.Sequences = slices.DeleteFunc(rest.Sequences, func(s *Sequence) bool {
		return isNew(s.OID) && (s.OwnedBy == ColumnRef{} || isNew(s.OwnedBy.Table)) && !earlier.isHiddenBy(s.Namespace, s.Name)
	})
	rest.Enums = slices.DeleteFunc(rest.Enums, func(e *Enum) bool { return isNew(e.OID) })
	rest.Extensions = slices.DeleteFunc(rest.Extensions, func(e *Extension) bool { return isNew(e.OID) })
	rest.Roles = slices.DeleteFunc(rest.Roles, func(r *Role) bool { return isNew(r.OID) })
	for _, d := range rest.Databases {
		d.Schemas = slices.DeleteFunc(d.Schemas, func(s *Schema) bool { return isNew(s.OID) })
	}
	for _, oid := range refreshed {
		if view, was := rest.TableByOID(oid), earlier.TableByOID(oid); view != nil && was != nil {
			view.takePlaceOf(was)
		}
	}
	return bytes.Equal(marshal(rest), marshal(earlier))
}

// isHiddenBy reports whether a new relation would come before one of public in the default search path, which begins with a role's own schema.
func (c *Catalog) isHiddenBy(in Namespace, name string) bool {
	public := Namespace{in.Database, PublicSchema}
	return c.Role(in.Schema) != nil && (c.Table(public, name) != nil || c.View(public, name) != nil)
}

// takePlaceOf undoes what emptying a table does to its definition.
func (t *Table) takePlaceOf(was *Table) {
	t.ID, t.LastIndex, t.Renamings, t.Unpopulated = was.ID, was.LastIndex, was.Renamings, was.Unpopulated
	for _, index := range t.Indexes {
		if old := was.IndexByOID(index.OID); old != nil {
			index.ID, index.ByRow, index.Stale = old.ID, old.ByRow, old.Stale
		}
	}
}
