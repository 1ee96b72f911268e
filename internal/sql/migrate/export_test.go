package migrate

import (
	"slices"
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/txn"
)

// AddRowsStep lengthens the table until the test ends.
func AddRowsStep(t *testing.T, to wire.Format, rows func(txn.Tx, *catalog.Catalog) error) {
	before := steps
	steps = append(slices.Clip(steps), step{to: to, name: t.Name(), rows: rows})
	t.Cleanup(func() { steps = before })
}
