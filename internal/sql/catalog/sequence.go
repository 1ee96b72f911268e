package catalog

import (
	"tidewater/internal/sql/sequence"
	"tidewater/internal/sql/types"
)

// Sequence is the definition of a sequence. How far it has got is in rows of its own: see package sequence.
type Sequence struct {
	Namespace
	OID    uint32
	Name   string
	Owner  string
	Grants Grants `json:",omitempty"`
	Type   types.Type
	sequence.Range
	// A Cache above 1 is the least size of the blocks that nodes then take.
	Start, Cache int64
	// OwnedBy is the column with which it is dropped, and Identity says that it is part of that column.
	OwnedBy  ColumnRef `json:",omitzero"`
	Identity bool      `json:",omitempty"`
	Comment  string    `json:",omitempty"`
	// Birth is drawn at random when it is created, since its OID is given out again if that is rolled back.
	Birth int32 `json:",omitempty"`
}

// SequenceID names a sequence in a connection's memory, which outlasts a rollback.
type SequenceID uint64

// ID returns the sequence's.
func (s *Sequence) ID() SequenceID { return SequenceID(s.Birth)<<32 | SequenceID(s.OID) }

// OID returns that of the sequence.
func (id SequenceID) OID() uint32 { return uint32(id) }

// ColumnRef names a column of the table with an OID.
type ColumnRef struct {
	Table   uint32
	Ordinal int
}

// Identity says whether a column is an identity column. The values are those of pg_attribute.
type Identity string

// The kinds of identity column.
const (
	IdentityAlways    Identity = "a"
	IdentityByDefault Identity = "d"
)

// Sequence returns the sequence of that name, or nil.
func (c *Catalog) Sequence(in Namespace, name string) *Sequence {
	return Find(c.Sequences, func(s *Sequence) bool { return s.Name == name && s.Namespace == in })
}

// SequenceByOID returns a sequence, or nil.
func (c *Catalog) SequenceByOID(oid uint32) *Sequence {
	return Find(c.Sequences, func(s *Sequence) bool { return s.OID == oid })
}

// SequenceOf returns the sequence that belongs to a column, or nil.
func (c *Catalog) SequenceOf(t *Table, ordinal int) *Sequence {
	return Find(c.Sequences, func(s *Sequence) bool { return s.OwnedBy == ColumnRef{t.OID, ordinal} })
}

// TableByOID returns a table, or nil.
func (c *Catalog) TableByOID(oid uint32) *Table {
	return Find(c.Tables, func(t *Table) bool { return t.OID == oid })
}

// IdentitySequence returns the sequence of an identity column, or nil if it is none.
func (c *Catalog) IdentitySequence(t *Table, ordinal int) *Sequence {
	return Find(c.Sequences, func(s *Sequence) bool { return s.Identity && s.OwnedBy == ColumnRef{t.OID, ordinal} })
}

// Object returns the sequence as one.
func (s *Sequence) Object() Object {
	return Object{"sequence", s.Name, s.OID, &s.Namespace, &s.Owner, &s.Grants}
}
