package replication

import (
	"bytes"
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/changefeed"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// relation is one definition of a table, as a reader's publications show it.
type relation struct {
	table *exec.Table
	// shown is the table itself, or the one whose partition it is.
	shown   catalog.Root
	actions catalog.Events
	columns []column
	// showers has one for each column, which is nil for most.
	showers []plan.Shower
	// filters has, for each kind of write, those of which a row must pass one. With none, every row is sent.
	filters [keys.Delete + 1][]plan.RowFilter
	// writesAlike says that insertions, updates and deletions are all sent, under the same filters.
	writesAlike bool
	// row and oldRow are room for a change's values.
	row, oldRow []types.Value
	// description is the Relation message, or empty until it is needed.
	description string
}

type column struct {
	ordinal    int
	typ        types.Type
	inIdentity bool
}

func newRelation(s *plan.Schema, t *exec.Table, asked publications) *relation {
	r := &relation{table: t, shown: catalog.Root{OID: t.OID, Schema: t.Schema, Name: t.Name}}
	outlets := slices.DeleteFunc(slices.Clone(t.Replication.Outlets), func(o catalog.Outlet) bool { return !asked.have(o) })
	for _, o := range outlets {
		if r.actions |= o.Actions; o.Root != nil {
			r.shown = *o.Root
		}
	}
	if r.shown.OID != t.OID {
		r.actions &^= catalog.OnTruncate
		outlets = slices.DeleteFunc(outlets, func(o catalog.Outlet) bool { return o.Root == nil })
	}
	for i, o := range outlets {
		columns := columnsOf(t, o)
		if i > 0 && !slices.Equal(columns, r.columns) {
			fail.With(pgerr.NotSupported, "cannot use different column lists for table \"%s.%s\" in different publications", t.Schema, t.Name)
		}
		r.columns, r.row, r.oldRow = columns, make([]types.Value, t.Width()), make([]types.Value, t.Width())
	}
	for _, c := range r.columns {
		r.showers = append(r.showers, s.Shower(c.typ))
	}
	r.writesAlike = true
	for _, op := range []keys.Op{keys.Insert, keys.Update, keys.Delete} {
		texts := filtersOf(outlets, actions[op])
		for _, text := range texts {
			r.filters[op] = append(r.filters[op], s.RowFilter(t, text))
		}
		if r.actions&actions[op] == 0 || !slices.Equal(texts, filtersOf(outlets, catalog.OnUpdate)) {
			r.writesAlike = false
		}
	}
	return r
}

func filtersOf(outlets []catalog.Outlet, action catalog.Events) (filters []string) {
	for _, o := range outlets {
		if o.Actions&action == 0 {
			continue
		} else if o.Filter == "" {
			return nil
		}
		filters = append(filters, o.Filter)
	}
	return filters
}

// load decodes a change into row and oldRow, and returns what it is to a reader that sees only the rows which pass
// the filters, or 0 if it is nothing. An update may move a row into those, or out of them.
func (r *relation) load(run *exec.Run, c *changefeed.Change) keys.Op {
	if c.Value != nil {
		fail.Must(r.table.Codec.Decode(r.row, nil, c.Key, c.Value))
	}
	oldKey := c.Key
	if c.OldKey != nil {
		oldKey = c.OldKey
	}
	if c.Old != nil {
		fail.Must(r.table.Codec.Decode(r.oldRow, nil, oldKey, c.Old))
	} else if hasOldRow(c) {
		clear(r.oldRow)
		fail.If(r.table.Codec.DecodeWholeKey(r.oldRow, oldKey))
	}
	filters := r.filters[c.Op]
	if filters == nil {
		return c.Op
	}
	passes := func(row []types.Value) bool {
		return slices.ContainsFunc(filters, func(f plan.RowFilter) bool { return f(run, row) })
	}
	is := c.Value != nil && passes(r.row)
	was := is && c.Op == keys.Update // Without an old row the filter reads only the key, which stays.
	if hasOldRow(c) {
		was = passes(r.oldRow)
	}
	switch {
	case was && is:
		return keys.Update
	case was:
		return keys.Delete
	case is:
		return keys.Insert
	}
	return 0
}

// hasOldRow reports whether load fills oldRow, if only with the key.
func hasOldRow(c *changefeed.Change) bool {
	return c.Old != nil || c.OldKey != nil || c.Op == keys.Delete
}

func columnsOf(t *exec.Table, o catalog.Outlet) (columns []column) {
	identity := t.IdentityColumns()
	for i, c := range t.Columns {
		if c.Generated == "" && (len(o.Columns) == 0 || slices.Contains(o.Columns, i)) {
			columns = append(columns, column{i, c.Type, slices.Contains(identity, i)})
		}
	}
	return columns
}

func appendName(dst []byte, name string) []byte { return append(append(dst, name...), 0) }

func (r *relation) describe() string {
	if r.description != "" {
		return r.description
	}
	m := network.AppendUint32([]byte{'R'}, r.shown.OID)
	m = appendName(appendName(m, r.shown.Schema), r.shown.Name)
	m = network.AppendUint16(append(m, r.table.Replication.Identity.Letter()), uint16(len(r.columns)))
	for _, c := range r.columns {
		flags := byte(0)
		if c.inIdentity {
			flags = 1
		}
		m = appendName(append(m, flags), r.table.Columns[c.ordinal].Name)
		m = network.AppendUint32(network.AppendUint32(m, c.typ.OID), uint32(c.typ.Typmod()))
	}
	r.description = string(m)
	return r.description
}

// identityChanged compares oldRow with row. As in PostgreSQL, 1.5 is a change from 1.50.
func (r *relation) identityChanged() bool {
	return slices.ContainsFunc(r.columns, func(c column) bool {
		return c.inIdentity && !bytes.Equal(types.AppendValue(nil, r.oldRow[c.ordinal]), types.AppendValue(nil, r.row[c.ordinal]))
	})
}
