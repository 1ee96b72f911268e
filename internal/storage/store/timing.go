package store

import "time"

// Generations.
const (
	// generationAge is how long writes gather in memory. A row that is written often in that time costs the Engine one write.
	generationAge     = time.Second
	idleGenerationAge = 10 * generationAge
	// Every generation is kept for minKept, which is time enough for a gateway's pin to arrive. After that it is
	// kept for maxUnpinned while memory is plenty, or while it is pinned and memory is not short.
	minKept     = 3 * generationAge
	maxUnpinned = 30 * generationAge
	// A store's owner has it flushed every FlushEvery, which bounds the log that a restart has to replay. If the frontier
	// stands still or is far behind, it flushes by itself after flushOverdue.
	FlushEvery   = 30 * generationAge
	flushOverdue = FlushEvery + idleGenerationAge
	// tombstoneAge is longer than any transaction, so only a leap of time makes one meet the horizon.
	tombstoneAge = 10 * time.Minute
)

// Reads of other nodes' stores.
const (
	// maxLag is how far a store's reported frontier may trail a read before others are preferred.
	maxLag = time.Second
	// maxParked is how long a read waits for the frontier before it is sent to try another store.
	maxParked = maxLag / 2
	// replyTimeout, plus two round trips, is when a request to a live store is taken for lost. It is
	// long, since asking again makes an overload worse. A store that falls quiet is left sooner.
	replyTimeout = maxParked + time.Second
	// maxTrickle is how long one page may take to arrive.
	maxTrickle  = 40 * replyTimeout
	reviewEvery = 50 * time.Millisecond
)

// Probes of the site's other stores.
const (
	// A read inside a site takes well under a millisecond. After overdueAfter the stores are probed, and a probe
	// is given at least as long again.
	overdueAfter = 6 * time.Millisecond
	// Probes are probeEvery apart while there is cause, and patrolEvery otherwise.
	probeEvery, patrolEvery = 20 * time.Millisecond, 110 * time.Millisecond
	// One answer counts for longestAnswer at most, so that a single stall does not make a store seem slow for long.
	longestAnswer = 3 * probeEvery
	// A store that is late again within relapseWithin is avoided for longer.
	relapseWithin = time.Second
	// A store has stalled if a late probe takes stallAfter more. Less than that leaves a commit within its target.
	stallAfter  = 15 * time.Millisecond
	stallPeriod = 5 * probeEvery
)

// Copies from other nodes' stores.
const (
	// copyPace is the least time between two chunks of a bucket.
	copyPace    = 100 * time.Millisecond
	copyTimeout = 5 * time.Second
)
