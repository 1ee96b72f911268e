package ddl

import (
	"tidewater/internal/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/plan"
	"tidewater/internal/txn"
)

// copyDatabase fills a new database from a template, in this one transaction. Rows and index entries are
// copied as they are stored, so none of the template's functions or triggers runs.
func (c *Change) copyDatabase(template, d *catalog.Database) {
	all := c.Catalog
	copied, originals, renumbered := all.CopyOf(template.OID, d.OID)
	for _, s := range (&Change{Catalog: copied}).textsIn(d.OID) {
		*s.text = plan.Retagged(*s.text, renumbered)
	}
	d.Schemas = copied.Databases[0].Schemas
	for _, t := range copied.Tables {
		rows, sources := t.ID, map[*catalog.Index]catalog.Index{}
		for _, index := range t.Indexes {
			sources[index] = *index
		}
		t.Successor = nil
		c.renew(t)
		c.copyKeys(rows, t.ID, func(row []byte) []byte { return row })
		for _, index := range t.Indexes {
			index.Stale = sources[index].Stale // Its entries are no better than those that they copy.
			c.copyKeys(sources[index].ID, index.ID, func(key []byte) []byte { return keys.Key(key).In(t.ID) })
		}
	}
	for _, s := range copied.Sequences {
		exec.NewSequence(s).Create(c.run, exec.NewSequence(originals[s]).Reached(c.run).Position)
	}
	all.Tables, all.Functions = append(all.Tables, copied.Tables...), append(all.Functions, copied.Functions...)
	all.Sequences, all.Views, all.Enums = append(all.Sequences, copied.Sequences...), append(all.Views, copied.Views...), append(all.Enums, copied.Enums...)
	all.Extensions, all.Defaults = append(all.Extensions, copied.Extensions...), append(all.Defaults, copied.Defaults...)
}

func (c *Change) copyKeys(from, to keys.Table, convert func(value []byte) []byte) {
	c.run.Scan(keys.Span{Table: from}, txn.ScanOptions{Mode: txn.Guard}, func(key keys.Key, value []byte) bool {
		c.run.Write(keys.Insert, key.In(to), convert(value))
		return true
	})
}
