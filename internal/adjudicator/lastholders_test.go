package adjudicator

import (
	"testing"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
)

func TestOnlyHoldersInItsTableAreRivalsOfALock(t *testing.T) {
	const busy, quiet = keys.FirstUserTable, keys.FirstUserTable + 1
	const began, snapshot clock.Timestamp = 10, 20
	rowOf := func(table keys.Table, n int) []lock.Lock {
		return []lock.Lock{{Mode: lock.Exclusive, Key: keys.Append(nil, table, []byte{byte(n), byte(n >> 8), byte(n >> 16)})}}
	}
	rangeOf := func(table keys.Table) []lock.Lock {
		return []lock.Lock{{Mode: lock.Exclusive, Span: &conflict.Predicate{Span: keys.Span{Table: table}}}}
	}
	h := newLastHolders(began)
	for n := range 3 * maxLastHolders { // The first of them are forgotten.
		h.note(rowOf(busy, n), snapshot+1+clock.Timestamp(n))
	}
	for table, want := range map[keys.Table]bool{busy: true, quiet: false} {
		for _, locks := range [][]lock.Lock{rowOf(table, 0), rangeOf(table)} {
			if got := h.lastRivalOfAny(locks, snapshot) > snapshot; got != want {
				t.Errorf("%v may have had another holder: %v, want %v", locks, got, want)
			}
		}
	}
}
