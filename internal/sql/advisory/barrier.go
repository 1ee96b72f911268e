package advisory

import (
	"context"
	"encoding/binary"
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/txn"
)

// Barrier stands in for the ROW EXCLUSIVE lock of a table's writers, which would cost each of them two commits. It
// counts how often the table's lock has begun or ceased to exclude writers. A writer that finds it open takes no
// lock, and is checked for it at its commit. One that finds it closed takes the lock after all.
//
// It is a row of its own, and not the lock's, so that the comings and goings of waiters abort nobody. And it is in
// keys.SchemaTable, which every gateway caches and every adjudicator owns, so that it costs a writer no message.
type Barrier uint64

// Closed reports whether someone holds the table's lock in a mode that excludes writers.
func (b Barrier) Closed() bool { return b%2 == 1 }

// Fields implements wire.Value.
func (b *Barrier) Fields(c *wire.Codec) { wire.Int(c, b) }

// Writing returns the lock that a table's writer takes, if it takes any.
func (n Name) Writing() Claim { return Claim{n, RowExclusive} }

// ExcludesWriters reports whether the claim closes a table's barrier.
func (c Claim) ExcludesWriters() bool { return c.Space == Relation && c.Mode >= Share }

// BarrierKey appends the key of a table's barrier. It shares the bucket of the schema's version, which every
// transaction needs anyway.
func (n Name) BarrierKey(dst []byte) keys.Key {
	dst = binary.BigEndian.AppendUint32(append(dst, keys.SchemaVersion...), n.Database)
	return binary.BigEndian.AppendUint32(dst, uint32(n.ID))
}

// ReadBarrier reads the barrier with a key.
func ReadBarrier(tx txn.Tx, key keys.Key, mode txn.ReadMode) (Barrier, error) {
	value, err := tx.Get(key, mode)
	if value == nil || err != nil {
		return 0, err
	}
	var b Barrier
	err = wire.Decode(value, &b)
	return b, err
}

// FreshBarrier reads a table's barrier apart from any transaction.
func FreshBarrier(ctx context.Context, db txn.Database, table Name) (Barrier, error) {
	session := db.NewSession()
	defer session.Close()
	tx, err := session.Begin(ctx, txn.Options{ReadOnly: true})
	if err != nil {
		return 0, err
	}
	return ReadBarrier(tx, table.BarrierKey(nil), txn.Plain)
}

// setBarrier makes a table's barrier agree with its queue.
func (q *queue) setBarrier(tx txn.Tx, table Name) error {
	key := table.BarrierKey(nil)
	closed := slices.ContainsFunc(q.held, func(e entry) bool { return Claim{table, e.mode}.ExcludesWriters() })
	b, err := ReadBarrier(tx, key, txn.Guard)
	if err != nil || b.Closed() == closed {
		return err
	}
	b++
	return save(tx, key, wire.Append(nil, &b))
}
