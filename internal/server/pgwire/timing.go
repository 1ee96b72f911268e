package pgwire

import "time"

const (
	// These stand in for Options that are not set.
	defaultLoginTimeout = 10 * time.Second
	defaultWriteTimeout = time.Minute
	// longestHash is more than a password takes to check, unless the node is kept from its processor meanwhile.
	longestHash = 10 * time.Millisecond
	// orphanPeriod is how often the server looks for statements whose client has gone.
	orphanPeriod = time.Second
	// After each failure to accept a client the pause doubles, from firstAcceptPause to longestAcceptPause.
	firstAcceptPause, longestAcceptPause = 5 * time.Millisecond, defaultLoginTimeout / 10
)
