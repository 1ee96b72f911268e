//go:build !linux

package node

// relaxTimers does nothing where threads have no timer slack.
func relaxTimers() {}
