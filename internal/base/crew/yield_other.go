//go:build !linux

package crew

// yieldCore leaves it to the system.
func yieldCore() {}
