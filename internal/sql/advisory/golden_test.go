package advisory

import (
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/base/wire/wiretest"
)

func TestGoldenRecords(t *testing.T) {
	wiretest.Golden(t, "name", wire.Format4, wiretest.Always(&Name{Database: 1, Space: Relation, ID: -2}))
	wiretest.Golden(t, "queue", wire.Format4, wiretest.Always(&queue{held: []entry{{holderID{1, 2}, Share}}, waiting: []entry{{holderID{3, 4}, AccessExclusive}}}))
}
