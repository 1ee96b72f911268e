package sequence

import (
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/base/wire/wiretest"
)

func TestGoldenRecords(t *testing.T) {
	wiretest.Golden(t, "position", wire.Format4, wiretest.Always(&Position{Last: -5, Called: true}))
}
