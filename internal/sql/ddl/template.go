package ddl

import (
	"cmp"
	"slices"
	"sync"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// copyDatabase fills a new database from a template, in this one transaction. Rows and index entries are
// copied as they are stored, but for OIDs. So no trigger runs, and no function but those of an index that holds OIDs.
func (c *Change) copyDatabase(template, d *catalog.Database) {
	all := c.Catalog
	copied, originals, renumbered := all.CopyOf(template.OID, d.OID)
	for _, s := range (&Change{Catalog: copied}).textsIn(d.OID) {
		*s.text = plan.Retagged(*s.text, renumbered)
	}
	d.Schemas = copied.Databases[0].Schemas
	for _, t := range copied.Tables {
		original, sources := t.ID, map[*catalog.Index]catalog.Index{}
		for _, index := range t.Indexes {
			sources[index] = *index
		}
		t.Successor = nil
		c.renew(t)
		c.copyRows(original, t, renumbered)
		markGeneratedFromOIDs(t)
		for _, index := range t.Indexes {
			if holdsOIDs(t, index) { // It is left to refillCopy.
				continue
			}
			index.Stale = sources[index].Stale // Its entries are no better than those that they copy.
			c.copyKeys(sources[index].ID, index.ID, func(key []byte) []byte { return keys.Key(key).In(t.ID) })
			if sources[index].ByRow != 0 {
				c.copyKeys(sources[index].ByRow, index.ByRow, func(entry []byte) []byte { return keys.Key(entry).In(index.ID) })
			}
		}
	}
	for _, s := range copied.Sequences {
		exec.NewSequence(s).Create(c.run, exec.NewSequence(originals[s]).Reached(c.run).Position)
	}
	all.Tables, all.Functions = append(all.Tables, copied.Tables...), append(all.Functions, copied.Functions...)
	all.Sequences, all.Views, all.Enums = append(all.Sequences, copied.Sequences...), append(all.Views, copied.Views...), append(all.Enums, copied.Enums...)
	all.Extensions, all.Defaults = append(all.Extensions, copied.Extensions...), append(all.Defaults, copied.Defaults...)
	all.Publications = append(all.Publications, copied.Publications...)
}

// namesObjects reports whether a column is a regclass or one of its kin, or an array of them.
func namesObjects(column catalog.Column) bool {
	return column.Type.IsAlias() || column.Type.Elem().IsAlias()
}

// copyRows has the columns that name the template's objects name those of the copy, which have other OIDs.
func (c *Change) copyRows(from keys.Table, def *catalog.Table, renumbered map[uint32]uint32) {
	if !slices.ContainsFunc(def.Columns, namesObjects) {
		c.copyKeys(from, def.ID, func(row []byte) []byte { return row })
		return
	}
	renumber := func(v types.Value) (types.Value, error) {
		return types.NewInt(cmp.Or(int64(renumbered[uint32(v.Int())]), v.Int())), nil
	}
	t := exec.NewTable(def)
	row := make([]types.Value, t.Width())
	c.run.Scan(keys.Span{Table: from}, txn.ScanOptions{Mode: txn.Guard}, func(key keys.Key, value []byte) bool {
		c.run.Spend(len(value) + t.Decode(row, nil, key, value))
		for i, column := range t.Columns {
			switch {
			case row[i].IsNull() || !namesObjects(column):
			case column.Type.IsArray():
				row[i] = fail.Must(types.MapArray(row[i], renumber))
			default:
				row[i] = fail.Must(renumber(row[i]))
			}
		}
		if key = key.In(t.ID); !t.Keyless() {
			key = t.Codec.AppendKey(nil, t.ID, row)
		}
		c.run.Write(keys.Insert, key, t.Codec.AppendValue(nil, row))
		return true
	})
}

// markGeneratedFromOIDs marks as stale the columns whose stored values may have been computed from the template's OIDs.
func markGeneratedFromOIDs(t *catalog.Table) {
	for i, column := range t.Columns {
		isSource := func(other catalog.Column) bool {
			return namesObjects(other) && mayMention(column.Generated, other.Name)
		}
		if !namesObjects(column) && slices.ContainsFunc(t.Columns, isSource) {
			t.Columns[i].Stale = true
		}
	}
}

// holdsOIDs reports whether an index's entries may depend on a literal or a column that names objects. Each has its row's key.
func holdsOIDs(t *catalog.Table, index *catalog.Index) bool {
	if plan.HasBoundAlias(index.Where) || slices.ContainsFunc(index.Columns, func(x catalog.IndexColumn) bool { return plan.HasBoundAlias(x.Expr) }) {
		return true
	}
	for i, column := range t.Columns {
		inText := func(text string) bool {
			return text != "" && (mayMention(text, column.Name) || mayMention(text, t.Name))
		}
		inIndex := func(x catalog.IndexColumn) bool { return x.Expr == "" && x.Ordinal == i || inText(x.Expr) }
		if namesObjects(column) && (slices.Contains(t.Key, i) || inText(index.Where) || slices.ContainsFunc(index.Columns, inIndex)) {
			return true
		}
	}
	return false
}

// refillCopy computes the entries that copyDatabase has left out, once the copy is in the catalog.
func (c *Change) refillCopy(d *catalog.Database) {
	after, vet := sync.OnceValue(c.after), c.run.Vet
	defer func() { c.run.Vet = vet }()
	for t := range paced(c, c.Catalog.Tables) {
		for _, index := range t.Indexes {
			if t.Database != d.OID || !holdsOIDs(t, index) {
				continue
			}
			fill := after().In(exec.Scope{Database: d.OID, SearchPath: strangersPath}, t.Owner).BackfillIndex(t, index)
			c.requireHarmless(fill, t, index)
			c.run.Vet = func(o catalog.Object) { // The template's owner may have planted it, whoever makes the copy.
				if c.wouldLend(t, o) {
					fail.Unsupported("a template with a regclass or its kin under an index that would run %s as another role (%s)", o, index.Name)
				}
			}
			fill.RunAll(c.run)
		}
	}
}

// requireHarmless refuses an index of a copy whose functions might do more than compute its entries.
func (c *Change) requireHarmless(fill *plan.Backfill, t *catalog.Table, index *catalog.Index) {
	var fault string
	switch effects := fill.Effects(); {
	case effects.Local || effects.ReadsCatalog || effects.ReadsSettings: // They would be found in the connection's database.
		fault = "looks up names as it runs"
	case fill.Acts(): // The copy would differ from its template.
		fault = "writes"
	case effects.UsesTables: // Their indexes may not be filled yet.
		fault = "reads tables"
	case fill.CallsFunctions() && !c.actsFor(t.Owner): // The template's owner can plant a function in that role's search path.
		fault = "would run as another role"
	default:
		return
	}
	fail.Unsupported("a template with a regclass or its kin under an index whose function %s (%s)", fault, index.Name)
}

func (c *Change) copyKeys(from, to keys.Table, convert func(value []byte) []byte) {
	c.run.Scan(keys.Span{Table: from}, txn.ScanOptions{Mode: txn.Guard}, func(key keys.Key, value []byte) bool {
		c.run.Write(keys.Insert, key.In(to), convert(value))
		return true
	})
}
