package admin

import "time"

const (
	// answerTimeout is more than a node takes to answer anything that needs no other node.
	answerTimeout = 10 * time.Second
	// Control keeps a membership change only for a while, so a command repeats it this often until it is fulfilled.
	repeatEvery = 500 * time.Millisecond
	// finalizeWithin outlasts a fail-over.
	finalizeWithin = 30 * time.Second
	finalizePoll   = 50 * time.Millisecond
)
