// Package staged says how a large transaction appears in the order, in which nothing is large [R14].
//
// Its gateway sorts its writes, and commits them a few at a time as pieces. A piece is an ordinary row of keys.PieceTable,
// in the bucket of its writes, so logs, stores and copies keep it as they do any row. No reader sees those writes.
// The transaction's own commit is small, and has a Link, by which all of its pieces' writes exist at its timestamp.
// journal/pieces.md has the reasons.
package staged

import (
	"encoding/binary"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

// ID names a stage: the pieces of one attempt at a commit. It is comparable, and sorts by its epoch.
type ID [24]byte

// NewID returns the id of a stage that can be linked only in an epoch, and whose pieces all commit above a timestamp.
func NewID(epoch cluster.EpochNumber, after clock.Timestamp, unique uint64) (id ID) {
	binary.BigEndian.PutUint64(id[0:], uint64(epoch))
	binary.BigEndian.PutUint64(id[8:], uint64(after))
	binary.BigEndian.PutUint64(id[16:], unique)
	return id
}

// Epoch returns the only epoch in which the stage can be linked.
func (id ID) Epoch() cluster.EpochNumber { return cluster.EpochNumber(binary.BigEndian.Uint64(id[:])) }

// After returns a timestamp below all of the stage's pieces.
func (id ID) After() clock.Timestamp { return clock.Timestamp(binary.BigEndian.Uint64(id[8:])) }

// Fields implements wire.Value.
func (id *ID) Fields(c *wire.Codec) {
	data := id[:]
	wire.Bytes(c, &data)
	if c.Require(len(data) == len(id)); c.Decoding() {
		copy(id[:], data)
	}
}

// Prefix returns what the keys of the stage's pieces in a bucket begin with.
func (id ID) Prefix(bucket keys.Bucket) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{byte(bucket)}, uint32(keys.PieceTable)), id[:]...)
}

// PieceKey returns the key of the piece that ends with a key. So the first piece from there on is the only one that can have that key.
func (id ID) PieceKey(last keys.Key) keys.Key { return append(id.Prefix(last.Bucket()), last[1:]...) }

// IDOf returns the stage that a key of keys.PieceTable or keys.EndingTable belongs to.
func IDOf(key keys.Key) (id ID) {
	copy(id[:], key.Columns())
	return id
}

// TableOf returns the table that a piece writes, given the piece's key.
func TableOf(piece keys.Key) keys.Table {
	return keys.Table(binary.BigEndian.Uint32(piece.Columns()[len(ID{}):]))
}

// FragmentKey returns the key of a fragment of a large value. Those sort before all pieces, as if they were of table 0.
func (id ID) FragmentKey(bucket keys.Bucket, number int) keys.Key {
	return binary.BigEndian.AppendUint64(append(id.Prefix(bucket), 0, 0, 0, 0), uint64(number))
}

// IsFragment reports whether a key of keys.PieceTable is a fragment's.
func IsFragment(key keys.Key) bool { return TableOf(key) == 0 }

// Link makes a stage's writes those of the commit that has it.
type Link struct {
	ID ID
	// Pieces counts the stage's, and its fragments, so that whoever has missed one can tell.
	Pieces int
	Tables []Table
}

// Table is one that a stage writes, and what that changes in the rows which the table had.
type Table struct {
	ID      keys.Table
	Changed keys.ColumnMask
}

// Fields implements wire.Value.
func (l *Link) Fields(c *wire.Codec) {
	l.ID.Fields(c)
	wire.Int(c, &l.Pieces)
	wire.Each(c, &l.Tables, func(c *wire.Codec, t *Table) {
		wire.Int(c, &t.ID)
		wire.Int(c, &t.Changed)
	})
}

// Writes reports whether the stage writes any table from first through last.
func (l *Link) Writes(first, last keys.Table) bool {
	return slices.ContainsFunc(l.Tables, func(t Table) bool { return first <= t.ID && t.ID <= last })
}

// Write returns the write that links the stage. It must be the last of its commit.
func (l *Link) Write() keys.Write {
	return keys.Write{Op: keys.Insert, Key: keys.Append(nil, keys.EndingTable, l.ID[:]), Value: wire.Append(nil, l)}
}

// Abandon returns the write that discards a stage's pieces. It is the only one of its commit.
func Abandon(id ID) keys.Write {
	return keys.Write{Op: keys.Delete, Key: keys.Append(nil, keys.EndingTable, id[:])}
}

// Role is what a commit has to do with stages.
type Role uint8

// A commit that Stages has only pieces, of one stage.
const (
	Ordinary Role = iota
	Stages
	Links
	Abandons
)

// RoleOf returns the role of the commit that has some writes.
func RoleOf(writes []keys.Write) Role {
	if len(writes) == 0 {
		return Ordinary
	}
	switch last := &writes[len(writes)-1]; {
	case last.Key.Table() == keys.PieceTable:
		return Stages
	case last.Key.Table() != keys.EndingTable:
		return Ordinary
	case last.Op == keys.Delete:
		return Abandons
	}
	return Links
}

// LinkIn returns the link among a commit's writes, or nil. An adjudicator commits none that is malformed.
func LinkIn(writes []keys.Write) *Link {
	if RoleOf(writes) != Links {
		return nil
	}
	l := new(Link)
	if wire.Decode(writes[len(writes)-1].Value, l) != nil {
		return nil
	}
	return l
}
