package catalog

import (
	"encoding/binary"
	"slices"
	"sort"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

// Like those of RetiredKey and FormerKey, these rows let a slot's reader go by the definitions that a commit was made under.
// Each tells how the past differed from the present. They are written since format 10.

// FormerName says what a publication was called until the commit that wrote this row.
type FormerName struct {
	Publication uint32
	// Name is "" if that commit created it.
	Name string `json:",omitempty"`
}

// Encode returns the row's value.
func (f FormerName) Encode() []byte {
	return append(binary.BigEndian.AppendUint32(nil, f.Publication), f.Name...)
}

// DecodeFormerName undoes Encode.
func DecodeFormerName(value []byte) FormerName {
	return FormerName{binary.BigEndian.Uint32(value), string(value[4:])}
}

// FormerNameKey is the row of a database's FormerName number n, counted from 0.
func FormerNameKey(database uint32, n int) keys.Key {
	const noTable = 0
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(RetiredKey(noTable), database), uint32(n))
}

// CountFormerNames returns how many of those rows a database has.
func CountFormerNames(database uint32, exists func(keys.Key) bool) int {
	absent := func(n int) bool { return !exists(FormerNameKey(database, n)) }
	most := 0
	for !absent(most) {
		most = 2*most + 1
	}
	return sort.Search(most, absent)
}

// PublicationNames returns those of a database, by their OIDs.
func (c *Catalog) PublicationNames(database uint32) map[uint32]string {
	names := map[uint32]string{}
	for _, p := range c.Publications {
		if p.Database == database {
			names[p.OID] = p.Name
		}
	}
	return names
}

// TruncateOptions are those of a TRUNCATE, with the bits that pgoutput gives them.
type TruncateOptions uint8

// The options.
const (
	TruncateCascade TruncateOptions = 1 << iota
	TruncateRestartIdentity
)

// TruncatedKey is the row whose one byte has the options with which a published table was emptied, unless there were none.
func TruncatedKey(id keys.Table) keys.Key { return append(RetiredKey(id), 0) }

// WrittenUnderKey is a row that is there if the commit which wrote FormerKey(id, n) had written rows under that definition.
func WrittenUnderKey(id keys.Table, n int) keys.Key { return append(FormerKey(id, n), 0) }

// EncodePast returns the row for a definition that ends. It has the OIDs of the table's publications, which the same commit may go on to rename.
func (c *Catalog) EncodePast(t *Table) []byte {
	past := *t
	past.Replication.Outlets = slices.Clone(t.Replication.Outlets)
	for i, o := range past.Replication.Outlets {
		if p := c.Publication(t.Database, o.Publication); p != nil && c.Format >= wire.Format10 {
			past.Replication.Outlets[i].OID = p.OID
		}
	}
	return Encode(&past)
}

// KeepsRootsOf reports whether the table as which a partition goes out has kept its name since an earlier definition.
func (t *Table) KeepsRootsOf(old *Table) bool {
	for _, o := range t.Replication.Outlets {
		renamed := func(was Outlet) bool { return was.Root != nil && was.Root.OID == o.Root.OID && *was.Root != *o.Root }
		if o.Root != nil && slices.ContainsFunc(old.Replication.Outlets, renamed) {
			return false
		}
	}
	return true
}

// KeepsColumnsOf reports whether no column has been added, dropped or renamed since an earlier definition.
func (t *Table) KeepsColumnsOf(old *Table) bool {
	return len(t.Dropped) == len(old.Dropped) && slices.EqualFunc(t.Columns, old.Columns, func(a, b Column) bool { return a.Name == b.Name })
}

// KeepsSelectionsOf reports whether no publication has changed its filter or its columns for the table since an earlier definition.
func (t *Table) KeepsSelectionsOf(old *Table) bool {
	for _, o := range t.Replication.Outlets {
		differs := func(was Outlet) bool {
			return was.Publication == o.Publication && (was.Filter != o.Filter || !slices.Equal(was.Columns, o.Columns))
		}
		if slices.ContainsFunc(old.Replication.Outlets, differs) {
			return false
		}
	}
	return true
}
