package nowait

import "time"

// Keepalive says how soon a socket gives up on a peer that has vanished. A zero field stands for the default.
type Keepalive struct {
	// After Idle without traffic, Count probes are sent, Interval apart.
	Idle, Interval time.Duration
	Count          int
	// Unacknowledged is how long data that was sent may stay so.
	Unacknowledged time.Duration
}
