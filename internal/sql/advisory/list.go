package advisory

import (
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/txn"
)

// Listed is a lock that a connection has been granted, or waits for.
type Listed struct {
	Lock
	ProcessID uint32
	Granted   bool
}

// List visits the locks of the whole cluster, as a transaction's snapshot has them. It causes no conflict.
func List(tx txn.Tx, visit func(Listed)) error {
	return tx.Scan(keys.Span{Table: keys.LockTable}, txn.ScanOptions{Mode: txn.Unchecked}, func(key keys.Key, value []byte) (bool, error) {
		if key.Columns()[0] != queueRow {
			return true, nil
		}
		var name Name
		var line queue
		if err := wire.Decode(key.Columns()[1:], &name); err != nil {
			return false, err
		}
		err := wire.Decode(value, &line)
		for _, e := range line.held {
			visit(Listed{Lock{name, e.mode}, e.holder.process, true})
		}
		for _, e := range line.waiting {
			visit(Listed{Lock{name, e.mode}, e.holder.process, false})
		}
		return true, err
	})
}
