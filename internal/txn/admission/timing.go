package admission

import "time"

// TickEvery is how often a Gate should be ticked.
const TickEvery = 50 * time.Millisecond

// The waits that a node aims at.
const (
	// A core's queue that never gets shorter than targetDelay is a standing one, and only adds to the wait.
	targetDelay = 25 * time.Millisecond
	// When processors are short, a request waits a little at each of a dozen hops, and no one queue shows it. So its
	// whole wait beyond the floor is kept to targetExcess too. But that is blamed on the load only as far as work waits
	// busyDelay for a processor: otherwise a link, a disk or the transaction itself is slow.
	targetExcess = 80 * time.Millisecond
	busyDelay    = 3 * time.Millisecond
	// maxExcess caps what one commit adds to the mean, so that a few that are slow by nature do not sway it.
	maxExcess = 300 * time.Millisecond
	// queueTarget is for a class that waits behind itself. A one-message transaction keeps no row for a round trip, and so
	// has less reason to wait. And the longer it does, the more of what it read has changed, and the more a rerun costs.
	queueTarget, oneMessageQueueTarget = time.Second, 300 * time.Millisecond
)

// How long a state lasts.
const (
	// settleTime is several times as long as a change of the load takes to show as pressure.
	settleTime  = 20 * TickEvery
	burstLength = 14 * TickEvery
	// Shedding ends once it has admitted everything for calmLength.
	calmLength = settleTime
	// A class is used to a rate after a few times baselineSpan.
	baselineSpan, steadyAfter = 3 * settleTime / 2, settleTime
	// A queue's limit stays until it has kept under it for queueMemory. A class is forgotten after classLife without a request.
	queueMemory, classLife = 3 * settleTime, 5 * settleTime

	// Commits that stop for less than leastStall leave no backlog to speak of.
	leastStall                  = 400 * time.Millisecond
	leastRecovery, mostRecovery = 7 * time.Second, 25 * time.Second
	// Pressure that has lasted for backlogLimit since a stall is no backlog, but more load than the node can take.
	backlogLimit = 2 * time.Minute
)

// Clients, and their refusals.
const (
	// BackToBack is how soon after an answer a client in a closed loop sends again.
	BackToBack = 100 * time.Millisecond
	// A refusal must be prompt, so neither a slow start nor back pressure keeps it for longer than this.
	longestQueueing, longestBackPressure = 1500 * time.Millisecond, 1500 * time.Millisecond
	// Back pressure grows by delayStep with each tick, and falls half as fast.
	delayStep = 40 * time.Millisecond
	// A request that has been refused before waits longestDelay. Clients that tried again at once would use up the time
	// that is needed to work off their backlog.
	longestDelay = 500 * time.Millisecond
)
