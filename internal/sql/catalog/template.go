package catalog

import (
	"maps"
	"slices"

	"tidewater/internal/sql/types"
)

// CopyOf returns a catalog that has only the lasting objects of one database, moved to another and
// numbered anew from c. The tables keep their IDs, originals has each sequence's source, and renumbered each OID's successor.
func (c *Catalog) CopyOf(from, to uint32) (copied *Catalog, originals map[*Sequence]*Sequence, renumbered map[uint32]uint32) {
	copied, originals = Clone(c), map[*Sequence]*Sequence{}
	for i, s := range copied.Sequences {
		originals[s] = c.Sequences[i]
	}
	copied.DropTemporary()
	copied.Databases = []*Database{copied.Database(from)}
	copied.Tables, copied.Functions, copied.Sequences = moved(copied.Tables, from, to), moved(copied.Functions, from, to), moved(copied.Sequences, from, to)
	copied.Views, copied.Enums = moved(copied.Views, from, to), moved(copied.Enums, from, to)
	copied.Extensions, copied.Defaults = moved(copied.Extensions, from, to), moved(copied.Defaults, from, to)
	copied.Publications = moved(copied.Publications, from, to)

	renumbered = map[uint32]uint32{}
	for _, e := range copied.Enums {
		oid := c.NewEnumOID()
		renumbered[e.OID], renumbered[e.OID+1] = oid, oid+1
	}
	copied.eachOID(func(oids ...*uint32) {
		for _, oid := range oids {
			if *oid < types.FirstUserOID {
				continue
			}
			if renumbered[*oid] == 0 {
				renumbered[*oid] = c.NewOID()
			}
			*oid = renumbered[*oid]
		}
	})
	return copied, originals, renumbered
}

func moved[T interface{ Object() Object }](list []T, from, to uint32) []T {
	list = slices.DeleteFunc(list, func(v T) bool { return v.Object().In.Database != from })
	for _, v := range list {
		v.Object().In.Database = to
	}
	return list
}

// eachOID visits every OID of, and every reference by OID between, the things in databases. It leaves out those in stored text.
func (c *Catalog) eachOID(visit func(...*uint32)) {
	for _, t := range c.Tables {
		t.eachOID(visit)
	}
	for _, f := range c.Functions {
		visit(&f.OID, &f.RowType, &f.Extension)
		for _, params := range [][]Param{f.Args, f.Results} {
			for i := range params {
				visit(&params[i].Table, &params[i].Domain)
				visitType(visit, &params[i].Type)
			}
		}
	}
	for _, s := range c.Sequences {
		visit(&s.OID, &s.Type.OID, &s.OwnedBy.Table)
	}
	for _, v := range c.Queries() {
		visit(&v.OID)
		for i := range v.Columns {
			v.Columns[i].eachOID(visit)
		}
		for i := range v.Uses {
			visit(&v.Uses[i].OID)
		}
	}
	for _, e := range c.Enums {
		visit(&e.OID)
		for i := range e.Labels {
			visit(&e.Labels[i].OID)
		}
		for _, part := range e.Parts() {
			part.eachOID(visit)
		}
		for i := range e.Checks {
			visit(&e.Checks[i].OID)
		}
	}
	c.eachPublishedOID(visit)
	for _, e := range c.Extensions {
		visit(&e.OID)
	}
	for _, d := range c.Defaults {
		visit(&d.OID)
	}
}

func (t *Table) eachOID(visit func(...*uint32)) {
	visit(&t.OID, &t.KeyOID, &t.KeyInherits)
	for i := range t.Columns {
		t.Columns[i].eachOID(visit)
	}
	for i := range t.Checks {
		visit(&t.Checks[i].OID)
	}
	for _, index := range t.Indexes {
		visit(&index.OID, &index.Inherits)
	}
	for _, key := range t.ForeignKeys {
		visit(&key.OID, &key.Parent, &key.ParentIndex, &key.Inherits)
	}
	for _, p := range t.Policies {
		visit(&p.OID)
	}
	for _, g := range t.Triggers {
		visit(&g.OID, &g.Function, &g.Inherits)
	}
	if t.Bound != nil {
		visit(&t.Bound.Of)
	}
	comments := map[uint32]string{}
	for _, oid := range slices.Sorted(maps.Keys(t.Comments)) {
		text := t.Comments[oid]
		visit(&oid)
		comments[oid] = text
	}
	t.Comments = comments
}

func (c *Column) eachOID(visit func(...*uint32)) {
	visit(&c.Domain)
	visitType(visit, &c.Type)
}

func visitType(visit func(...*uint32), t *types.Type) {
	if oid := t.Definition(); oid != 0 {
		visit(&oid)
		*t = t.Redefined(oid)
	}
}
