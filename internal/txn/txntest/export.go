package txntest

import (
	"tidewater/internal/base/keys"
	"tidewater/internal/txn"
)

// Export implements txn.Open, for a transaction that has not written.
func (t *tx) Export(tables []keys.Table, visit func(keys.Key, []byte) error) error {
	for _, table := range tables {
		for _, r := range t.visible(keys.Span{Table: table}, txn.Present) {
			if err := visit(r.Key, r.Value); err != nil {
				return err
			}
		}
	}
	return nil
}
