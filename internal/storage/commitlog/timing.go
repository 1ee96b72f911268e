package commitlog

import "time"

const (
	// A voter that has got no entry for stallAfter takes the log for stopped. An idle one still has
	// two entries in that time.
	stallAfter = 110 * time.Millisecond
	// Entries flow all the time, so heartbeats are only for finding out that the last messages were lost.
	heartbeatEvery = 100 * time.Millisecond
	idleWait       = heartbeatEvery
	// News that no commit waits for is sent every lazyNews at most.
	lazyNews = 20 * time.Millisecond
	// The third voter of a site is called on once a vote has found no second for mateOverdue.
	mateOverdue = 2 * time.Millisecond
	// A mate that has not answered within hedgeAfter is left for the other. Nobody is asked twice within
	// fetchTimeout, since one entry can be large.
	hedgeAfter   = 5 * time.Millisecond
	fetchTimeout = 5 * heartbeatEvery
	// unreadableLimit gives a seal time to get an entry elsewhere. It is well within the life of one that is given up.
	unreadableLimit = 3 * fetchTimeout
	// A site whose acknowledgements are spareLag old is behind, at any distance on earth.
	spareLag = 500 * time.Millisecond
	// catchUpPause comes between the messages to a voter that is behind. It is half the time between
	// entries, so the voter does catch up.
	catchUpPause = time.Millisecond

	// A small write that takes writeTimeout is stuck.
	writeTimeout = time.Second

	trimEvery = time.Second
)

const (
	messageBytes = 128 << 10
	// windowBytes bounds what a lane has sent and not heard to be synced.
	windowBytes = 16 << 20
	fetchBytes  = 2 << 20
)
