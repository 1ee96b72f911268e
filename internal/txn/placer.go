package txn

import (
	"slices"

	"tidewater/internal/base/keys"
)

// Beside implements Placer. A large transaction spans adjudicators anyway, and its rows had better be spread over all stores.
func (a *attempt) Beside(key keys.Key) bool {
	if len(a.rows) > smallAttempt {
		return true
	}
	if !slices.Contains(a.placed, key.Table()) {
		a.placed = append(a.placed, key.Table())
	}
	switch b := a.backing.(type) {
	case *accepted:
		return b.source.Owns(key)
	case *session:
		owners := b.g.published.Load()
		for i := 0; owners != nil && i < len(a.rows); i++ {
			if r := &a.rows[i]; r.op != 0 {
				return owners.Of(r.Key) == owners.Of(key)
			}
		}
	}
	return true
}
