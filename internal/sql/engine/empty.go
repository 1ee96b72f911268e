package engine

import (
	"bytes"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/txn"
)

// Empty is ON COMMIT DELETE ROWS for one table. It removes rows and index entries as they are stored, and so
// runs no trigger or other function of a user's, which would have the rights of whoever tidies.
func (x *Executor) Empty(t *catalog.Table) (err error) {
	defer fail.Catch(&err)
	defer x.run.Finish()
	for child := range x.schema.Catalog.References(t) {
		if child.OnCommit != catalog.DeleteRows {
			fail.With(pgerr.NotSupported, "unsupported ON COMMIT and foreign key combination: table %q references %q, but is not emptied with it", child.Name, t.Name)
		}
	}
	for _, id := range t.IDs() {
		x.deleteKeys(id)
	}
	return nil
}

// deleteKeys keeps all the keys at once. They are this transaction's own writes, which are bounded.
func (x *Executor) deleteKeys(table keys.Table) {
	var all []keys.Key
	x.run.Scan(keys.Span{Table: table}, txn.ScanOptions{}, func(key keys.Key, _ []byte) bool {
		all = append(all, bytes.Clone(key))
		return true
	})
	for _, key := range all {
		x.run.Write(keys.Delete, key, nil)
	}
}
