// Package clock turns machine clocks that may be wrong into timestamps that are close to right.
package clock

import "time"

// Timestamp is a place in the global order, close to nanoseconds since 1970.
type Timestamp int64

// Add returns the timestamp that lies d later.
func (t Timestamp) Add(d time.Duration) Timestamp { return t + Timestamp(d) }

// Sub returns about how much time passed from u to t.
func (t Timestamp) Sub(u Timestamp) time.Duration { return time.Duration(t - u) }

// Source is a machine's two clocks. It is safe for concurrent use.
type Source interface {
	// Wall is the time of day in nanoseconds since 1970. It may be wrong, drift and jump.
	Wall() Timestamp
	// Mono is the time since some moment before the process began. It never jumps.
	Mono() time.Duration
}

// System returns the clocks of this machine.
func System() Source { return system{origin: time.Now().Add(-time.Hour)} }

type system struct{ origin time.Time }

func (system) Wall() Timestamp       { return Timestamp(time.Now().UnixNano()) }
func (s system) Mono() time.Duration { return time.Since(s.origin) }
