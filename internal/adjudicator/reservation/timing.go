package reservation

import "time"

// All of these follow from how long the contract lets a client keep others waiting.
const (
	// usualLease is about the lease of an interactive transaction: its one second, and the round trips.
	usualLease = 1500 * time.Millisecond

	// A commit that has met a second reservation goes before the lock requests that came up to headStart before it.
	headStart = usualLease + usualLease/3
	// A client that needs more rows passes those who wait for it, until they have waited for it for passFor.
	passFor = usualLease + usualLease/3

	// A debt below allowance makes nobody rest, since one unlucky commit says little about a key.
	allowance = usualLease / 3
	maxDebt   = 20 * usualLease
	// A request that may not wait cannot rest either. It is refused instead, but only once the debt is more than any
	// one reservation can leave, since its client will take that to mean that somebody has the row.
	overdraft = maxCharge*usualLease + allowance
	// A rest ends early once nothing that it protects has been written for idleAfter.
	idleAfter = usualLease / 3
)
