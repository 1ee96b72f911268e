package txn

import (
	"time"

	"tidewater/internal/base/cluster"
)

// A statement's waits are shares of the longest that the contract allows.
const (
	promisedWait = 10 * time.Second
	// waitTimeout is the time from a statement's arrival to its deadline. The rest is for its way to the gateway and back.
	waitTimeout = promisedWait - time.Second
	// A statement that has made progress for longStatement is charged for its waits alone.
	longStatement = waitTimeout / 2
	// leastStep is ample for a read or a commit in health. Two of them fit between the deadline and the promise.
	leastStep = (promisedWait - waitTimeout) * 2 / 5
	// A read that took less than ordinaryWait was progress.
	ordinaryWait = time.Second
	// verdictSlack is the part of waitTimeout that is kept for a verdict to come back. So a statement that has
	// waited until lastSubmission is not submitted again: its adjudicator would have no time left.
	verdictSlack   = time.Second
	lastSubmission = waitTimeout - 2*verdictSlack
)

// Large commits.
const (
	// preloadTimeout bounds the wait for a request's bytes to get ahead of it. As much is kept for its decision.
	preloadTimeout = waitTimeout / 3
	// maxBulkWait bounds the wait behind other large commits of the node, as long as those do end.
	maxBulkWait = 3 * promisedWait
)

// Locks and reservations.
const (
	// maxLockWait is how long a statement may be in the queue for rows.
	maxLockWait = promisedWait
	// Even a request that waits for nobody takes a round trip, which a lock_timeout is not meant to count.
	lockTrip = 300 * time.Millisecond
	// afterLockWait is the least time that a statement has left for its reads.
	afterLockWait = 900 * time.Millisecond
	// retryWait is how long one statement waits for a retry's reservation. After that it goes ahead without.
	retryWait = waitTimeout - 500*time.Millisecond

	// promisedAttempt is how long the contract allows an interactive attempt to take.
	promisedAttempt  = time.Second
	interactiveLease = promisedAttempt + 100*time.Millisecond
	// An attempt that took longer than hopelessAfter would outlast its lease, and have stopped others in vain.
	hopelessAfter = interactiveLease + 200*time.Millisecond
	// The lease of a one-message transaction is oneMessageLease, and twice what its last attempt took.
	oneMessageLease = 400 * time.Millisecond
	// A one-message transaction that has to reserve its rows counts as older by oneMessageHeadStart. Its client expects
	// an answer in a round trip or two, and interactive ones may have queued for seconds. They wait at most that much longer.
	oneMessageHeadStart = promisedWait / 2
	// keepPlaceFor is how long a client may stay away between two tries.
	keepPlaceFor = time.Minute
	// comeBackWithin is how long a reservation is kept for a client that is between two tries.
	comeBackWithin = 100 * time.Millisecond

	// In a new epoch, those who held locks get reassertGrace to ask for them again before anybody else does.
	reassertGrace = 300 * time.Millisecond
	// A lease is renewed in a new epoch unless it has been over for handOffTakes, since its client could not commit.
	handOffTakes = time.Second
)

// Snapshots.
const (
	// askEvery is the least time between questions for a fresh snapshot, which all reads that have arrived then share.
	askEvery = 4 * time.Millisecond
	// A question is put this often even if no read has arrived. That replaces any that was lost, and
	// dates the frontier for stale reads.
	probeEvery = 50 * time.Millisecond
	// Nodes that are in touch differ on the cluster's time by less than clockDoubt, even while they slew.
	clockDoubt = 20 * time.Millisecond
	// A date errs on the old side, by up to a round trip, probeEvery and the time between an idle log's entries.
	// It may pass the bound by dateSlack, which is within the 80 ms that the promise allows for clocks.
	dateSlack = probeEvery + 20*time.Millisecond

	pinEvery = 500 * time.Millisecond
	// maxPinned is when the stores stop keeping a snapshot for a transaction that only reads.
	maxPinned = time.Hour
	// A table that was written within quietFor of a snapshot is not worth caching.
	quietFor = 250 * time.Millisecond
)

// Faults.
const (
	// sweepEvery is how often the core looks for calls whose time is up.
	sweepEvery = 20 * time.Millisecond
	// A node whose frontier is maxLag old counts as catching up.
	maxLag = 6 * time.Second
	// blockedAfter is longer than a fail-over, which replaces the streams to the adjudicators.
	blockedAfter = maxLag / 2
	// A node that has been cut off for doubtAfter stops hoping to learn its requests' fates.
	doubtAfter = 2 * time.Second
	// Void requests start over in the order in which they came, restartSpeed times as fast, and all
	// within restartLimit. Woken together they would share the processors, and the oldest would end last.
	restartSpeed, restartLimit = 2, 150 * time.Millisecond
	// sentBackFor is how long a session counts as one whose reruns fail, after the last did.
	sentBackFor = 10 * time.Second

	// A holder of a log gets historyTimeout to answer. When all have been asked in vain, they are again after repeatEvery.
	historyTimeout = time.Second
	repeatEvery    = 200 * time.Millisecond
)

// Sending requests to the standby.
const (
	// The log counts as silent after leastSilence, or after three times the usual gap between its entries.
	leastSilence = 20 * time.Millisecond
	longestGap   = 100 * time.Millisecond
	// After awayAfter, the standby would have taken over. So the whole site may be lost.
	awayAfter = 200 * time.Millisecond
	// A copy counts if the cut is no more than aheadFor above the frontier at which the log fell silent.
	aheadFor = 60 * time.Millisecond
)

// farReadLag is how long a stalled cluster may keep a forwarded read from its ordinary way, and farReadWork how
// long its attempt may run.
const farReadLag, farReadWork = 700 * time.Millisecond, 50 * time.Millisecond

// The watchdog looks at a rerun every watchEvery, and distrusts a client for suspectFor after one of its reruns overran.
const watchEvery, suspectFor = 2 * time.Millisecond, 20 * time.Millisecond

// grace is how long clients wait out a node's trouble before they are refused at once. Catching up
// usually ends soon. Being cut off may not, and the clients are better off at another site.
var grace = map[cluster.Trouble]time.Duration{cluster.CatchingUp: maxLag / 2, cluster.CutOff: 500 * time.Millisecond}
