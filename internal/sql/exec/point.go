package exec

import (
	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/txn"
)

// These are the steps of typed programs that touch the Tx. They make the same calls of it as the ordinary code does.

// Start is the beginning of a statement.
type Start struct {
	Authorize func(*Frame)
	// Command, if not "", is the name by which a READ ONLY transaction refuses the statement.
	Command string
	// Target is the table that the statement writes to, or nil.
	Target *catalog.Table
}

// Run begins the statement.
func (s *Start) Run(f *Frame) {
	s.Admit(f)
	f.BeginStatement()
	f.Count = 0
}

// Admit is the part of that which only the role, the mode and the schema's keys decide.
func (s *Start) Admit(f *Frame) {
	if s.Authorize(f); s.Command != "" {
		f.RefuseInReadOnly(s.Command)
	}
	if s.Target != nil {
		f.AdmitWriter(s.Target)
	}
}

// Point is an Access of one row, whose equalities have been evaluated.
type Point struct {
	*Access
	// First is the ID of the Access.
	First keys.Table
	// Key has the slots of their values.
	Key []int
	// Decoded is what is needed of Want.
	Decoded []bool
	// Known says of each member of Key which column it is copied to, or -1. It is nil if the row's key must be decoded instead.
	Known []int
	// Keeps says that a Patch follows.
	Keeps bool
	// Parts has the Point of each partition, if the Access has a Split. Routed has the slots of the partition key.
	Parts  []*Point
	Routed []int
}

// Read puts the row in its slots, and reports whether there is one.
func (p *Point) Read(f *Frame) bool {
	if p.Routed != nil {
		place := p.Split.find(f.Run, f.Slots, p.Routed)
		return place != NoPartition && p.Parts[place].Read(f)
	}
	if f.snapshot.pinned && f.snapshot.catalog != f.Catalog {
		p.requireInSnapshot(f)
	}
	key := beginKey(f.key[:0], p.First)
	for i, slot := range p.Key {
		if f.Slots[slot].IsNull() {
			return false
		}
		if key = p.Orders[i].AppendKey(key, f.Slots[slot]); i == 0 {
			setBucket(key)
		}
	}
	if f.key = key; p.Index != nil {
		if key = f.read(key, txn.Plain, nil); key == nil {
			return false
		}
		p.Table.own(key)
	}
	value := f.read(key, p.Mode, p.Use)
	if value == nil {
		return false
	}
	if p.Keeps {
		f.found = storedRow{append(f.found.key[:0], key...), value}
	}
	if p.Known == nil || len(value) > smallValue {
		p.Table.decode(f, p.Row, p.Decoded, key, value)
		return true
	}
	row := f.Slots[p.Row:]
	for i, column := range p.Known {
		if column >= 0 {
			row[column] = f.Slots[p.Key[i]]
		}
	}
	if padding := fail.Must(p.Table.Codec.DecodeFields(row, p.Decoded, value, &f.slab)); padding > 0 {
		p.Table.noteDecoded(f, p.Row, p.Decoded, len(value), padding)
	}
	return true
}

// Patch is an update that encodes only the columns that it sets, so the others need not have been decoded.
type Patch struct {
	*Writer
	Set []bool
}

// Write is Writer.Update for the row that a Point has kept. It reports false, with nothing written, if the row lacks
// columns, or if a function has written anything since the statement began.
func (p *Patch) Write(f *Frame) bool {
	if f.anyWrites() {
		return false
	}
	value, changed, spaces := p.Table.Codec.AppendPatched(f.value[:0], f.found.value, f.Slots[p.New:], p.Set)
	if value == nil {
		return false
	}
	f.setValue(value, spaces)
	p.replace(f, f.found.key, changed)
	return true
}

// Complete gives the old row and the new all their columns, so that the ordinary code can take over.
func (p *Patch) Complete(f *Frame) bool {
	p.Table.decode(f, p.Old, nil, f.found.key, f.found.value)
	for i, set := range p.Set {
		if !set {
			f.Slots[p.New+i] = f.Slots[p.Old+i]
		}
	}
	return true
}
