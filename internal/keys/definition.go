package keys

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// Definition stands for one thing in the schema, such as a table with its indexes, or a function.
//
// A transaction names the definitions that it relies on, and a schema change writes the keys of those
// that it changes, so the two conflict only if they have one in common [R9]. Two names may share a
// definition. That can only add a conflict, and bounds the keys however many names come and go.
type Definition uint16

// DefinitionOf returns the definition of a name.
func DefinitionOf(name string) Definition { return Definition(xxhash.Sum64String(name)) }

// Key returns the key that a change of the definition writes.
func (d Definition) Key() Key {
	return Append(nil, SchemaTable, binary.BigEndian.AppendUint16(make([]byte, 0, 2), uint16(d)))
}
