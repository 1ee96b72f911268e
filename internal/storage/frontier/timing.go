package frontier

import "time"

const tendEvery = 50 * time.Millisecond

// Subscriptions.
const (
	// A holder that has sent nothing for silence, plus two round trips, is left for another.
	silence   = 20 * tendEvery
	keepAlive = silence
	// retryPause comes after all holders have been tried.
	retryPause = 2 * tendEvery
	// returnAfter is how long a far holder is used before the nearest gets another chance.
	returnAfter = 5 * silence
	// A holder that is away is waited for, and for longer if a rebuild would leave rows in one site.
	awaitHolder, awaitLastHolder = 3 * silence, 20 * silence

	// A second subscription races the first after a gap of a few entries, and of leastSilence at least, and every raceEvery anyway.
	leastSilence, raceEvery = 8 * time.Millisecond, silence / 2
	// Gaps beyond longestGap are pauses, and say nothing of the log's pace.
	longestGap = 2 * tendEvery
)

// The store.
const (
	// rebuildAfter is how long a store looks for the log that it needs before it gives up its rows.
	rebuildAfter = silence
	// A store that takes over a bucket must be within successorLag before the old one lets go.
	successorLag = 2 * silence
	// A short round of flushes takes leastRound where a site has a lone voter, and siteRound for a site one of whose nodes
	// waits to serve. For a drain, which is in no hurry, each store has flushTurn.
	leastRound, siteRound, flushTurn = silence, 2 * silence, silence / 2
)
