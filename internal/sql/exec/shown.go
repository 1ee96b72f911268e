package exec

import (
	"slices"
	"sync"

	"tidewater/internal/base/keys"
	"tidewater/internal/txn"
)

// This file has what a transaction at READ COMMITTED must be told to find a lost update: see txn/looks.go.

// Shown is what a query returns of a table's row.
type Shown struct {
	row Lock
	// uses has a Use for the table, or for each partition. Few plans ever need them.
	uses func() map[keys.Table]*txn.Use
}

// NewShown describes some columns of the row that starts at a slot. The slots of its key must be read too.
func NewShown(t *Table, row int, columns []bool) *Shown {
	return &Shown{Lock{Table: t, Row: row}, sync.OnceValue(func() map[keys.Table]*txn.Use {
		uses := map[keys.Table]*txn.Use{t.ID: t.UseOf(columns)}
		if all := t.Partitions(); all != nil {
			for _, partition := range all.Tables {
				uses[partition.ID] = partition.UseOf(columns)
			}
		}
		return uses
	})}
}

// Tell says that the present row is returned.
func (s *Shown) Tell(f *Frame) {
	if f.ByStatement == nil {
		return
	}
	to, isCursors := f.Tx.(txn.Shower)
	if !isCursors {
		to = f.ByStatement
	}
	for _, key := range s.row.Keys(f, nil) {
		if use := s.uses()[key.Table()]; use != nil {
			to.Show(key, use)
		}
	}
}

// ChangedFields implements txn.Layout.
func (t *Table) ChangedFields(among keys.FieldSet, was, is []byte) keys.FieldSet {
	return t.Codec.ChangedFields(among, was, is)
}

// NamesOf implements txn.Layout.
func (t *Table) NamesOf(fields keys.FieldSet) (names []string) {
	for _, ordinal := range t.Codec.Ordinals(fields) {
		names = append(names, t.Columns[ordinal].Name)
	}
	return names
}

// FieldsNamed implements txn.Layout. If a column has been renamed or dropped, any may be the one.
func (t *Table) FieldsNamed(names []string) keys.FieldSet {
	want := make([]bool, t.Width())
	for _, name := range names {
		ordinal := t.Column(name)
		if ordinal < 0 {
			return t.Codec.FieldSet(slices.Repeat([]bool{true}, len(want)))
		}
		want[ordinal] = true
	}
	return t.Codec.FieldSet(want)
}

// Lineage implements txn.Layout.
func (t *Table) Lineage() (table, root uint32) { return t.OID, t.rootOID() }
