package advisory

import "time"

// These are variables so that tests can shorten them.
var (
	renewEvery = time.Second
	// A node gives up a lease that it has failed to renew for giveUpAfter, which outlasts a fail-over. Others
	// wait somewhat longer, so that its clients are told before their locks are taken, unless it is frozen.
	giveUpAfter, revokeAfter = 10 * renewEvery, 12 * renewEvery
)

const (
	// watchEvery is how often a node looks whether its waiters have been given their locks.
	watchEvery = 5 * time.Millisecond
	// releaseWait is how long a client is kept waiting for a release, which otherwise goes on without it.
	releaseWait = 900 * time.Millisecond
)
