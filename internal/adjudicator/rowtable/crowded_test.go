package rowtable

import (
	"fmt"
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/knownbug"
)

func TestFiltersOfSeveralTablesWithRisingKeysNeverFill(t *testing.T) {
	const rounds, perRound = 10, 48_000
	missedInLastRound := func(tables keys.Table) (missed int) {
		table, each := New(0, smallLimit), perRound/uint64(tables)
		for i := range tables {
			table.beginEmpty(entries + i)
		}
		for n := range rounds * each {
			if n%each == 0 {
				missed = 0
			}
			for i := range tables {
				missed += table.insertAll(bySenders, entries+i, n, n+1)
			}
		}
		return missed
	}
	if missed := missedInLastRound(1); missed > perRound/50 {
		t.Fatalf("in one table, %d of %d new keys missed", missed, perRound)
	}
	var evidence error
	if missed := missedInLastRound(8); missed > perRound/10 {
		evidence = fmt.Errorf("in eight tables, %d of %d new keys missed", missed, perRound)
	}
	knownbug.Always(t, "filters-of-several-tables-are-given-up", evidence)
}
