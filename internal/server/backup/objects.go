package backup

import (
	"fmt"
	"maps"
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// A regclass and its kin are stored as OIDs, and shown as names. In another cluster the same OID may be another object's.

// namesByOID names all that a regclass or one of its kin can stand for.
func namesByOID(c *catalog.Catalog) map[uint32]string {
	names := map[uint32]string{}
	for o := range c.Objects() {
		if o.In != nil && o.OID != 0 {
			names[o.OID] = fmt.Sprintf("%s %q.%q", o.Kind, o.In.Schema, o.Name)
		}
	}
	for _, t := range c.Tables {
		for _, index := range t.Indexes {
			names[index.OID] = fmt.Sprintf("index %q.%q", t.Schema, index.Name)
		}
	}
	for _, role := range c.Roles {
		names[role.OID] = fmt.Sprintf("role %q", role.Name)
	}
	return names
}

// objectsNamedBy returns the part of namesByOID that some tables' rows hold. It reads them only if they have such a column.
func objectsNamedBy(m image, c *catalog.Catalog, defs []*catalog.Table) (map[uint32]string, error) {
	holdsOIDs := func(column catalog.Column) bool { return column.Type.IsAlias() || column.Type.Elem().IsAlias() }
	tables := map[keys.Table]*exec.Table{}
	for _, def := range defs {
		if slices.ContainsFunc(def.Columns, holdsOIDs) {
			tables[def.ID] = exec.NewTable(def)
		}
	}
	if len(tables) == 0 {
		return nil, nil
	}
	all, named := namesByOID(c), map[uint32]string{}
	note := func(t *exec.Table, r row) {
		values := make([]types.Value, t.Width())
		t.Decode(values, nil, r.key, r.value)
		for i, column := range t.Columns {
			if !holdsOIDs(column) || values[i].IsNull() {
				continue
			}
			oids := values[i : i+1]
			if column.Type.IsArray() {
				oids = values[i].Array()
			}
			for _, oid := range oids {
				if name := all[uint32(oid.Int())]; name != "" {
					named[uint32(oid.Int())] = name
				}
			}
		}
	}
	return named, m.each(func(b *batch) error {
		return fail.Try(func() {
			for _, r := range b.rows {
				if t := tables[r.key.Table()]; t != nil {
					note(t, r)
				}
			}
		})
	})
}

// checkObjects refuses values that would name other objects than they did. In the backup's own cluster an OID never changes its object.
func (p *tableCopy) checkObjects(c *catalog.Catalog, history History) error {
	if p.Objects == nil || p.History == history {
		return nil
	}
	names, taken := namesByOID(c), map[string]bool{}
	for _, name := range names {
		taken[name] = true
	}
	for _, oid := range slices.Sorted(maps.Keys(p.Objects)) {
		was := p.Objects[oid]
		if dropped := names[oid] == "" && oid < c.NextOID && !taken[was]; names[oid] != was && !dropped {
			return refusal(fmt.Sprintf("a column of the table holds OIDs as names, as a regclass does, and in this cluster that of the %s means something else; "+
				"restore all of the backup into a new cluster, and move the table with pg_dump", was))
		}
	}
	return nil
}
