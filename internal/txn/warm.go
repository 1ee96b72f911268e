package txn

import "tidewater/internal/base/cacheline"

const (
	// usualRows is how many rows of an attempt are worth warming, and usualBytes how much of their keys and values.
	usualRows, usualBytes = 6, 512
	// The frames from a connection's loop down to a call of the core take about waitingFrames.
	waitingFrames = 3 << 10
)

// Warm implements Session.
func (s *session) Warm() {
	cacheline.Prefetch(s)
	cacheline.Prefetch(s.reading)
	cacheline.Prefetch(s.submitting)
	cacheline.PrefetchSlice(s.rows, usualRows)
	cacheline.PrefetchSlice(s.program, usualBytes)
	s.arena.Warm(usualBytes)
	if s.submitting != nil {
		cacheline.PrefetchSlice(s.submitting.Accesses, usualRows)
	}
}

// warmAfter follows a call that may have taken a round trip between sites, in which thousands of other sessions have run.
func (s *session) warmAfter(call any) {
	switch call := call.(type) {
	case *submitCall:
		cacheline.PrefetchStack(waitingFrames, 0)
		cacheline.Prefetch(s)
		cacheline.Prefetch(call)
		cacheline.PrefetchSlice(s.rows, len(s.rows))
		cacheline.PrefetchSlice(call.Accesses, len(call.Accesses))
	case *awaitCall:
		s.Warm()
	}
}
