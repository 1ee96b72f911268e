package lab

import "time"

// Starting a lab.
const (
	upTimeout = 2 * time.Minute
	// A node whose clock is further off than clockBound may rightly refuse commits for good, so Up
	// waits only fencedWait for it.
	clockBound = 40 * time.Millisecond
	fencedWait = 10 * time.Second
	// commitTimeout is longer than a node takes to give up on a commit, and retryPause is the time between tries.
	commitTimeout   = 15 * time.Second
	retryPause      = 50 * time.Millisecond
	certificateLife = 365 * 24 * time.Hour
)

// Its processes.
const (
	// drainWait is how long Down lets nodes drain before it kills them.
	drainWait = 5 * time.Second
	// listenWait is how long Start waits for a node to listen. A slow disk may keep it from that.
	listenWait = 5 * time.Second
	// signalWait is how long a signal that cannot be refused may take.
	signalWait = 30 * time.Second
	// ownerPeriod is how often a node looks whether its lab is still there.
	ownerPeriod = time.Second
)
