package exec

import (
	"encoding/binary"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// MaxKeyBytes bounds the key of a row or an index entry.
const MaxKeyBytes = 8 << 10

// Table is a table's definition, ready for use.
//
// In a frame a row takes Width slots: its columns, and then its key if that is hidden.
type Table struct {
	*catalog.Table
	Codec *types.RowCodec
	// partitions is set by WithPartitions.
	partitions func() *Partitions
}

// NewTable prepares a definition.
func NewTable(def *catalog.Table) *Table { return &Table{Table: def, Codec: fail.Must(def.Codec())} }

// Keyless reports whether the table's rows have hidden keys. Those of a partitioned table are the keys that they have in their partitions.
func (t *Table) Keyless() bool { return len(t.Key) == 0 || t.partitions != nil }

// Width returns the number of slots that a row takes.
func (t *Table) Width() int {
	if t.Keyless() {
		return len(t.Columns) + 1
	}
	return len(t.Columns)
}

// appendKey appends the key of the row that starts at row[0].
func (t *Table) appendKey(dst []byte, row []types.Value) keys.Key {
	if t.Keyless() {
		return append(dst, row[len(t.Columns)].Text()...)
	}
	return t.Codec.AppendKey(dst, t.ID, row)
}

// TID returns the ctid of the row that starts at row[0].
func (t *Table) TID(row []types.Value) types.Value { return types.NewTID(t.appendKey(nil, row)) }

// Decode sets the wanted slots of the row that starts at row[0]. A nil want is all of them. It returns how many bytes
// they have beyond those that are stored.
func (t *Table) Decode(row []types.Value, want []bool, key keys.Key, value []byte) int {
	padding := fail.Must(t.Codec.Decode(row, want, key, value))
	if n := len(t.Columns); want == nil && t.Keyless() || len(want) > n && want[n] {
		row[n] = types.NewBytes(string(key))
	}
	return padding
}

// UseOf returns what a read uses that decodes the wanted slots.
func (t *Table) UseOf(want []bool) *txn.Use {
	return &txn.Use{Columns: t.Codec.Mask(want), Changed: t.Codec.ChangedValues, Fields: t.Codec.FieldSet(want), Layout: t}
}

// own returns the key to which an index's entry leads, if it is one of this table's. Privileges are
// checked by the table, so an entry that is damaged must not lead out of it.
func (t *Table) own(key keys.Key) keys.Key {
	if len(key) < keys.HeaderLen || key.Table() != t.ID {
		fail.With("XX001", "an index of table %q has an entry that leads to none of its rows; drop the index and create it again", t.Name)
	}
	return key
}

// decode is Decode into the slots from first on, and is paid for.
func (t *Table) decode(f *Frame, first int, want []bool, key keys.Key, value []byte) {
	f.Handle(len(value))
	t.noteDecoded(f, first, want, len(value), t.Decode(f.Slots[first:], want, key, value))
}

func (t *Table) noteDecoded(f *Frame, first int, want []bool, stored, padding int) {
	for i := 0; stored+padding > smallValue && f.memory.looks > 0 && i < len(t.Columns); i++ {
		if v := f.Slots[first+i]; want == nil || want[i] {
			f.noteMade(v, v.Size())
		}
	}
	f.Handle(padding)
}

// newHiddenKey returns a key that is unique without a read: the time, and 64 random bits. The time
// comes first so that a scan returns rows roughly in the order of their insertion.
func (r *Run) newHiddenKey(table keys.Table) types.Value {
	r.lastRowTime = max(r.lastRowTime+1, r.Env.RowTime())
	var id [16]byte
	binary.BigEndian.PutUint64(id[:], uint64(r.lastRowTime))
	binary.BigEndian.PutUint64(id[8:], r.Env.Random())
	r.key = keys.Append(r.key[:0], table, id[:])
	return types.NewBytes(string(r.key))
}

// appendKey appends the key, or the start of the keys, with these leading columns.
func appendKey(dst []byte, table keys.Table, orders []types.Order, values []types.Value) keys.Key {
	const usualKey = 32
	if dst == nil {
		dst = make([]byte, 0, usualKey)
	}
	start := len(dst)
	dst = beginKey(dst, table)
	for i, v := range values {
		dst = orders[i].AppendKey(dst, v)
		if i == 0 {
			setBucket(dst[start:])
		}
	}
	return dst
}

func beginKey(dst []byte, table keys.Table) keys.Key {
	return binary.BigEndian.AppendUint32(append(dst, 0), uint32(table))
}

// setBucket completes the header of a key that has just its first column.
func setBucket(key keys.Key) { key[0] = byte(keys.BucketOf(key.Columns())) }

func checkKeySize(key keys.Key, index string) {
	if len(key) > MaxKeyBytes {
		fail.With(pgerr.LimitExceeded, "index row size %d exceeds maximum %d for index %q", len(key), MaxKeyBytes, index)
	}
}

// checkKeyValue refuses what keys cannot keep in order: see types.AppendKey.
func checkKeyValue(v types.Value, index string) {
	if v.FirstSubscript() != 1 {
		fail.With(pgerr.NotSupported, "index %q cannot hold an array that begins at 0; the slice [:] of it begins at 1", index)
	}
}

func hasNull(values []types.Value) bool {
	for i := range values {
		if values[i].IsNull() {
			return true
		}
	}
	return false
}
