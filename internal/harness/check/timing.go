package check

import "time"

// Limits, which the cluster is held to.
const (
	// The longest that the rest of the cluster may pause when it loses a node or a site.
	nodePauseLimit = 2 * time.Second
	sitePauseLimit = 3 * time.Second
	// longAbsence outlasts a lab's default --repair-after, so that a lost node's data is taken over.
	longAbsence = 35 * time.Second
	// recoveryLimit is how long the cluster has to serve again once a fault has ended.
	recoveryLimit = 60 * time.Second
)

// The course of a run.
const (
	// calm is the time without faults before each episode, in which no error is excused.
	calm = 3 * time.Second
	// aftermath follows each attack and counts as part of it, since a node may go on with what it was given.
	aftermath = 1500 * time.Millisecond
	// leastAttack gives a p99 enough requests to stand on.
	leastAttack = 4 * time.Second
	visitEvery  = 200 * time.Millisecond
	// commandLimit ends a lab command that hangs.
	commandLimit = 2 * time.Minute
	// caughtUp is the longest wait in a second in which the load has no backlog.
	caughtUp = time.Second
)

// How a client waits.
const (
	// answerTimeout is how long a client waits for an answer: well past the contract's 10 s, so that a
	// late answer can be told from none.
	answerTimeout = 15 * time.Second
	// slowAnswer is the wait above which even a request that succeeded outside a transaction is recorded.
	slowAnswer = 5 * time.Second
	// backOff keeps the clients of a node that is down from spinning.
	backOff = 100 * time.Millisecond
)

// The pauses between the requests of each kind of client.
const (
	probeGap  = 20 * time.Millisecond
	schemaGap = 700 * time.Millisecond
	feedGap   = 200 * time.Millisecond
	objectGap = 50 * time.Millisecond
	lockGap   = 800 * time.Millisecond
	// One transaction in overstayEvery stays open for overstay, which is longer than its rows are reserved.
	overstayEvery, overstay = 16, 2500 * time.Millisecond
)
