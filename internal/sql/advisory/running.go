package advisory

import (
	"cmp"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/txn"
)

// A transaction's id is the timestamp of the commit that gave it its lock in the space Transaction. Nothing of it commits once that lock
// is gone. So a snapshot has the locks of all that have an id below its timestamp, and may yet commit. See journal/transaction-ids.md.

// HeldSince returns the timestamp of the commit that last changed who holds or awaits a lock, or 0 if it is free.
func HeldSince(tx txn.Tx, name Name) (clock.Timestamp, error) { return tx.Version(name.key()) }

// Running returns in order the ids that are in use in a database, as of the snapshot. That read is not checked. abandoned has
// the locks among them whose node has fallen silent. To ask for one revokes it.
func Running(tx txn.Tx, database uint32) (ids []int64, abandoned []Name, err error) {
	first := Name{Database: database, Space: Transaction}.key().Columns()
	prefix := first[:len(first)-1] // without the ID, of which 0 is one byte
	var rows []keys.Write
	err = tx.Scan(keys.Span{Table: keys.LockTable, Start: prefix, End: keys.PrefixEnd(prefix)}, txn.ScanOptions{Mode: txn.Unchecked},
		func(key keys.Key, value []byte) (bool, error) {
			rows = append(rows, keys.Write{Key: slices.Clone(key), Value: slices.Clone(value)})
			return true, nil
		})
	if err != nil {
		return nil, nil, err
	}
	for _, row := range rows {
		var name Name
		var line queue
		since, err := tx.Version(row.Key)
		if err = cmp.Or(err, wire.Decode(row.Key.Columns()[1:], &name), wire.Decode(row.Value, &line)); err != nil {
			return nil, nil, err
		}
		if ids = append(ids, int64(since)); tx.Snapshot().Sub(since) <= revokeAfter {
			continue
		}
		gone, err := silentBy(tx, txn.Unchecked, line.held[0].holder.lease, moment(tx.Snapshot()))
		if err != nil {
			return nil, nil, err
		} else if gone {
			abandoned = append(abandoned, name)
		}
	}
	slices.Sort(ids)
	return ids, abandoned, nil
}
