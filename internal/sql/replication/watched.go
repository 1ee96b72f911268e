package replication

import (
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/txn"
)

// Watched is a Tx that remembers its last error. Slots raise the errors of a Tx like their own, but those end the attempt, and are not its answer.
type Watched struct {
	txn.Tx
	Err error
}

// Get implements txn.Tx.
func (w *Watched) Get(key keys.Key, mode txn.ReadMode) (value []byte, _ error) {
	value, w.Err = w.Tx.Get(key, mode)
	return value, w.Err
}

// Scan implements txn.Tx.
func (w *Watched) Scan(span keys.Span, opts txn.ScanOptions, visit func(keys.Key, []byte) (bool, error)) error {
	w.Err = w.Tx.Scan(span, opts, visit)
	return w.Err
}

// Write implements txn.Tx.
func (w *Watched) Write(op keys.Op, key keys.Key, value []byte) error {
	w.Err = w.Tx.Write(op, key, value)
	return w.Err
}

// Changes implements txn.Tx.
func (w *Watched) Changes(after clock.Timestamp, limit int) (commits []txn.Commit, _ error) {
	commits, w.Err = w.Tx.Changes(after, limit)
	return commits, w.Err
}
