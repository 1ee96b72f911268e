package demo

import "time"

// The demo.
const (
	// unattended is how long traffic runs if there is neither a duration nor a keyboard to end it.
	unattended = 20 * time.Second
	clockStep  = 5 * time.Second
	// The money is counted every countPeriod at most. A count that is older than staleCount is shown to be.
	countPeriod       = time.Second
	staleCount        = 5 * countPeriod
	firstCountTimeout = time.Minute
)

// Benchmarks.
const (
	// healthyWithin is how long a restarted node may take to make the cluster healthy again.
	healthyWithin = 2 * time.Minute
	// pollPeriod is that of the runbook's loops, and of an open console, which asks for its lists every listPolls times.
	pollPeriod = time.Second
	listPolls  = 5
)
