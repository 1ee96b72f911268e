package keys

import (
	"crypto/sha256"
	"encoding/binary"
)

// Definition stands for one thing in the schema, such as a table with its indexes, or a function.
//
// A transaction names the definitions that it relies on, and a schema change deletes the keys of those
// that it changes, so the two conflict only if they have one in common [R9]. No such key ever has a row,
// so they take no room however many names come and go.
type Definition uint64

// DefinitionOf returns the definition of a name. Two names that shared one would share their conflicts, so
// the hash is one with which nobody can make a name to match another's.
func DefinitionOf(name string) Definition {
	sum := sha256.Sum256([]byte(name))
	return Definition(binary.BigEndian.Uint64(sum[:])) &^ provisional
}

const provisional Definition = 1 << 63

// Provisional returns a twin that is checked whenever a snapshot moves, but not by an adjudicator. It is for code that was
// compiled with all of d, and that names the parts which it relies on as it runs.
func (d Definition) Provisional() Definition { return d | provisional }

// IsProvisional reports whether d is such a twin.
func (d Definition) IsProvisional() bool { return d&provisional != 0 }

// Key returns the key that a change of the definition deletes.
func (d Definition) Key() Key {
	return Append(nil, SchemaTable, binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(d)))
}
