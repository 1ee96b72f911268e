// Package keys defines the key space that every other layer shares.
//
// A key is a bucket, a table and the row's encoded columns:
//
//	bucket (1 byte) | table (4 bytes, big-endian) | columns, in an order-preserving encoding
//
// The bucket is a hash of the first column alone. So load spreads evenly, rising ids make no hot
// range, and rows of different tables that begin with the same value lie on the same node.
package keys

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Bucket is the unit of placement, for adjudicators and stores alike.
type Bucket uint8

// Buckets is how many buckets there are.
const Buckets = 256

// Table identifies a table or an index. An id is never used twice.
type Table uint32

// A table and its indexes are a family, whose ids differ only above familyBits.
const (
	familyBits = 24
	// LastFamily is the highest id that can begin one.
	LastFamily Table = 1<<familyBits - 1
	// When those have run out, each table and each index takes one of these ids, and is a family by itself.
	FirstLoneTable Table = 1 << 31
	LastLoneTable  Table = 1<<32 - 3
)

// Family returns the id that a table has in common with its indexes.
func (t Table) Family() Table {
	if t >= FirstLoneTable {
		return t
	}
	return t & LastFamily
}

// Place returns how many ids of the family come before this one.
func (t Table) Place() int { return int((t - t.Family()) >> familyBits) }

// Sibling returns the next id of the family, and false if there is none.
func (t Table) Sibling() (Table, bool) { return t + 1<<familyBits, t < FirstLoneTable-1<<familyBits }

// Tables below FirstUserTable belong to the database itself.
const (
	// SchemaTable holds SchemaVersion, the key of each Definition, and the barriers of LOCK TABLE. Every adjudicator owns all of it,
	// so that checking it costs no hop [R9].
	SchemaTable Table = 1
	// CatalogTable holds the definitions of tables, functions and roles.
	CatalogTable Table = 2
	// NameTable holds the fates of named transactions.
	NameTable Table = 3
	// DroppedTable has a row for each table whose rows the stores may discard: see Dropped.
	DroppedTable Table = 4
	// SeriesTable says, of each sequence, from where it was last started, and CounterTable how far it
	// has come since. They are apart because the first is seldom written, and so is cached.
	SeriesTable  Table = 5
	CounterTable Table = 6
	// NotificationTable has no rows. A notification is the deletion of a key, which its listeners find in the log.
	NotificationTable Table = 7
	// LockTable holds advisory locks, and FenceTable the holders that have lost theirs, which is seldom written.
	LockTable  Table = 8
	FenceTable Table = 9
	// Table 10 may have rows of format 8, which nothing reads.

	// PieceTable holds the writes of large transactions until they are in place. EndingTable has no rows: see package staged.
	PieceTable  Table = 11
	EndingTable Table = 12
	// GenerationTable counts the calls of setval on each sequence. It too is seldom written.
	GenerationTable Table = 13
	// BackupTable says how far the last backup, the archive and each replication slot reach.
	BackupTable Table = 14
	// EmptiedTable has no rows: see Emptied.
	EmptiedTable Table = 15

	FirstUserTable Table = 16
)

// Counts reports whether the table says how far sequences have come. Its rows are no part of what a transaction has done:
// they are written even if it fails, and only a setval waits in line for them.
func (t Table) Counts() bool { return t == CounterTable || t == GenerationTable }

// HeaderLen is the length of the bucket and the table together.
const HeaderLen = 5

// Key is the address of a row or an index entry.
type Key []byte

// SchemaVersion names the catalog. Every schema change writes it.
var SchemaVersion = Append(nil, SchemaTable, nil)

// Restoring begins the value of SchemaVersion while a backup is being loaded. Only a cluster that has no
// version yet can come to have such a one.
const Restoring = "restoring "

// Append starts a key at the end of dst, given the encoding of its first column. The caller
// appends any further columns.
func Append(dst []byte, table Table, first []byte) Key {
	dst = append(dst, byte(BucketOf(first)))
	dst = binary.BigEndian.AppendUint32(dst, uint32(table))
	return append(dst, first...)
}

// Dropped is the key to insert in the transaction that makes a table or an index unreachable.
func Dropped(table Table) Key {
	return Append(nil, DroppedTable, binary.BigEndian.AppendUint32(nil, uint32(table)))
}

// DroppedTable returns the table that a key made by Dropped names, and false for any other key.
func (k Key) DroppedTable() (Table, bool) {
	if k.Table() != DroppedTable || len(k.Columns()) != 4 {
		return 0, false
	}
	return Table(binary.BigEndian.Uint32(k.Columns())), true
}

// Emptied is the key to delete in the transaction that removes all of a table's rows at once. The change feed finds it in the log.
func Emptied(table Table) Key {
	return Append(nil, EmptiedTable, binary.BigEndian.AppendUint32(nil, uint32(table)))
}

// EmptiedTable returns the table that a key made by Emptied names, and false for any other key.
func (k Key) EmptiedTable() (Table, bool) {
	if k.Table() != EmptiedTable || len(k.Columns()) != 4 {
		return 0, false
	}
	return Table(binary.BigEndian.Uint32(k.Columns())), true
}

// InChangeFeed reports whether the change feed needs a table's writes.
func (t Table) InChangeFeed() bool { return t >= FirstUserTable || t == EmptiedTable }

// BucketOf returns the bucket of all keys whose first column has this encoding.
func BucketOf(first []byte) Bucket { return Bucket(xxhash.Sum64(first)) }

// BucketOfShort is BucketOf for a column of up to seven bytes, which are in a word from its lowest on. It is the end of xxHash.
func BucketOfShort(first uint64, size int) Bucket {
	const prime1, prime2, prime3, prime5 = 11400714785074694791, 14029467366897019727, 1609587929392839161, 2870177450012600261
	h := prime5 + uint64(size)
	if size >= 4 {
		h, first, size = bits.RotateLeft64(h^uint64(uint32(first))*prime1, 23)*prime2+prime3, first>>32, size-4
	}
	for ; size > 0; size-- {
		h, first = bits.RotateLeft64(h^uint64(uint8(first))*prime5, 11)*prime1, first>>8
	}
	h = (h ^ h>>33) * prime2
	h = (h ^ h>>29) * prime3
	return Bucket(h ^ h>>32)
}

// Bucket returns the key's bucket.
func (k Key) Bucket() Bucket { return Bucket(k[0]) }

// Table returns the key's table.
func (k Key) Table() Table { return Table(binary.BigEndian.Uint32(k[1:])) }

// Columns returns the encoded columns, by which the keys of a table are ordered.
func (k Key) Columns() []byte { return k[HeaderLen:] }

// Span is the keys of one table whose columns lie in [Start, End).
type Span struct {
	Table Table
	// An empty Start or End is no bound.
	Start, End []byte
	// Narrow says that the span fixes the first column, so that all its keys are in Bucket.
	Narrow bool
	Bucket Bucket
}

// Contains reports whether k is in the span.
func (s Span) Contains(k Key) bool {
	if k.Table() != s.Table || s.Narrow && k.Bucket() != s.Bucket {
		return false
	}
	columns := k.Columns()
	return bytes.Compare(columns, s.Start) >= 0 && (len(s.End) == 0 || bytes.Compare(columns, s.End) < 0)
}

// Buckets returns the buckets that the span touches.
func (s Span) Buckets() Set {
	if !s.Narrow {
		return All
	}
	var set Set
	set.Add(s.Bucket)
	return set
}

// PrefixEnd returns the End of the span of all columns that begin with prefix.
func PrefixEnd(prefix []byte) []byte {
	for i := len(prefix) - 1; i >= 0; i-- {
		if prefix[i] != 0xff {
			end := bytes.Clone(prefix[:i+1])
			end[i]++
			return end
		}
	}
	return nil
}

// IsPrefixEnd reports whether end is a bound, and the PrefixEnd of prefix.
func IsPrefixEnd(end, prefix []byte) bool {
	last := len(prefix) - 1
	for last >= 0 && prefix[last] == 0xff {
		last--
	}
	return last >= 0 && len(end) == last+1 && end[last] == prefix[last]+1 && bytes.Equal(end[:last], prefix[:last])
}

// In returns the key with the same columns in another table.
func (k Key) In(table Table) Key {
	other := slices.Clone(k)
	binary.BigEndian.PutUint32(other[1:], uint32(table))
	return other
}

// Match reports whether a scan wants a row.
type Match func(key Key, value []byte) bool
