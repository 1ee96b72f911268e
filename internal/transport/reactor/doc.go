// Package reactor serves many sockets and timers from one goroutine.
//
// Go wakes a second thread whenever a goroutine is made ready or a timer is set, and one for each further socket
// that has input. In a virtual machine each wake-up costs more than a message does. A reactor wakes one thread,
// which takes all that is due together: see journal/one-thread.md.
//
// A nil Reactor is valid. It watches nothing, and its timers are Go's.
package reactor

import "time"

func goTimer(ring func()) *time.Timer {
	timer := time.AfterFunc(time.Hour, ring)
	timer.Stop()
	return timer
}
