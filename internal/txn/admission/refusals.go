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

	// Beside bystanders, refusals may take refusalBudget of the work that a node under pressure serves. Beyond that each is held
	// back, by delayStep more with each tick, until the culprits' clients run out of connections and keep their own backlog.
	refusalBudget                  = 0.2
	delayStep, longestBackPressure = 40 * time.Millisecond, 1500 * time.Millisecond
	// A refusal costs a round trip, which is a part of an ordinary transaction's work. An interactive one has its BEGIN and ROLLBACK too.
	roundTripWork, interactiveRoundTrips = 0.3, 3
)

type refusals struct {
	// These are those of a sample.
	refused, repeated atomic.Int64
	// backPressure is the least delay, and is set by a tick.
	backPressure atomic.Int64
	// digests has some of the last requests refused, and is made for the first.
	digests atomic.Pointer[[rememberedRefusals]atomic.Uint32]
}

// refuse notes a refusal in a class of which share thousandths are admitted, and returns for how long to hold it back.
func (r *refusals) refuse(digest, share uint64) time.Duration {
	r.refused.Add(1)
	if r.digests.Load() == nil {
		r.digests.CompareAndSwap(nil, new([rememberedRefusals]atomic.Uint32))
	}
	least := time.Duration(r.backPressure.Load())
	if tag := uint32(digest >> 32); tag != 0 && r.digests.Load()[digest%rememberedRefusals].Swap(tag) == tag {
		r.repeated.Add(1)
		return max(longestDelay, least)
	}
	return max(longestDelay*time.Duration(flood-min(share, flood))/flood, least)
}

// pushBack sets the least delay of a refusal. Refusing more cannot help where refusals are what takes the time.
func (r *refusals) pushBack(classes []*class, served float64, harmful bool) {
	var work float64
	for _, c := range classes {
		refused := float64(c.arrivals) * float64(c.refusing.Load()) / thousand
		if c.interactive.Load() {
			refused *= interactiveRoundTrips
		}
		work += refused * roundTripWork
	}
	step := -delayStep / 2
	if harmful && work > refusalBudget*served {
		step = delayStep
	}
	r.backPressure.Store(int64(min(max(time.Duration(r.backPressure.Load())+step, 0), longestBackPressure)))
}
