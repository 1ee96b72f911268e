package admission

import (
	"sync/atomic"
	"time"
)

// Refusing takes time too, so a refusal is held back if it is likely to be followed by many more.
const (
	// A request that has been refused before waits longestDelay. Clients that tried again at once would use up the time
	// that is needed to work off their backlog.
	longestDelay       = 500 * time.Millisecond
	rememberedRefusals = 1 << 20
	// Others wait the longer the further their class's share is below flood, as when clients send on without a pause.
	flood = thousand / 4
)

type refusals struct {
	// These are those of a sample.
	refused, repeated atomic.Int64
	// digests has some of the last requests refused, and is made for the first.
	digests atomic.Pointer[[rememberedRefusals]atomic.Uint32]
}

// refuse notes a refusal in a class of which share thousandths are admitted, and returns for how long to hold it back.
func (r *refusals) refuse(digest, share uint64) time.Duration {
	r.refused.Add(1)
	if r.digests.Load() == nil {
		r.digests.CompareAndSwap(nil, new([rememberedRefusals]atomic.Uint32))
	}
	if tag := uint32(digest >> 32); tag != 0 && r.digests.Load()[digest%rememberedRefusals].Swap(tag) == tag {
		r.repeated.Add(1)
		return longestDelay
	}
	return longestDelay * time.Duration(flood-min(share, flood)) / flood
}
