package keys

import "encoding/binary"

// Redefinition is what a commit has done to a table, of which a reader that keeps a copy must know. The change feed finds it in
// the log, as the deletion of a key that never was. There are none before format 10.
type Redefinition struct {
	Table Table
	Kind  RedefinitionKind
	// OfNewTable says that the same commit has created the table.
	OfNewTable bool
}

// RedefinitionKind tells Redefinitions apart.
type RedefinitionKind byte

const (
	// Altered is a change of the table's name, or of which columns it has, or of their names.
	Altered RedefinitionKind = 'a'
	// Rekeyed says that the table has taken the place of its predecessor.
	Rekeyed RedefinitionKind = 'k'
	// Removed is a drop.
	Removed RedefinitionKind = 'r'
	// Ordered says that the commit has logged Events, for the sake of the table.
	Ordered RedefinitionKind = 'o'
	// Journaled says that the commit has a journal. It is of no table: see JournalID.
	Journaled RedefinitionKind = 'j'
	// Emitted stands for a Message, which is in the journal. It too is of no table.
	Emitted RedefinitionKind = 'm'
	// FoundEmpty says that the commit began with a TRUNCATE of the table, which had no row and so kept its id.
	FoundEmpty RedefinitionKind = 'e'
)

// Key returns the key to delete.
func (r Redefinition) Key() Key {
	if r.OfNewTable {
		return append(Emptied(r.Table), byte(r.Kind), 1)
	}
	return append(Emptied(r.Table), byte(r.Kind), 0)
}

// Redefinition undoes Redefinition.Key, and returns false for any other key.
func (k Key) Redefinition() (Redefinition, bool) {
	c := k.Columns()
	if k.Table() != EmptiedTable || len(c) < 6 {
		return Redefinition{}, false
	}
	return Redefinition{Table(binary.BigEndian.Uint32(c)), RedefinitionKind(c[4]), c[5] != 0}, true
}
