package session

import "tidewater/internal/base/cacheline"

// usualBytes is how much of a buffer is worth warming, and usualReplies how many replies.
const usualBytes, usualReplies = 128, 4

// Warm tells the processor that a request is about to be handled. It changes nothing.
func (s *Session) Warm() {
	s.warmOwn()
	cacheline.PrefetchSlice(s.encoded, usualBytes)
	s.txn.Warm()
}

// warmOwn warms what both a request and its answer need.
func (s *Session) warmOwn() {
	cacheline.Prefetch(s)
	cacheline.Prefetch(s.unnamed)
	cacheline.Prefetch(s.settings)
	cacheline.PrefetchSlice(s.program.ops, 1)
	cacheline.PrefetchSlice(s.replies, usualReplies)
	cacheline.PrefetchSlice(s.answer, usualBytes)
}
