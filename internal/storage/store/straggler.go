package store

import (
	"math/bits"
	"time"

	"tidewater/internal/base/cluster"
)

// Avoiding a late store costs nothing, so that is done at the first sign. Taking a node's roles costs every site a pause,
// and pays only if the node delays commits by much, keeps doing so, and has neighbours that do not. So time is cut into
// periods, and a store is a straggler if it has stalled in enough of the last ones. Each period in which another store has
// stalled raises that number, since on noisy machines the role would be no better off there.

const (
	// A straggler has stalled in leastStalls of the recentPeriods. mostStalls are enough whatever its neighbours do.
	recentPeriods           = 16
	leastStalls, mostStalls = 5, 10
	// rememberedPeriods is how long another store's stalls count.
	rememberedPeriods = 64
)

// stalls are the periods in which a store has stalled.
type stalls struct {
	// periods has a bit for each. The lowest is for the period newest.
	periods uint64
	newest  int64
}

func (s *stalls) note(now time.Duration) {
	period := int64(now / stallPeriod)
	s.periods, s.newest = s.periods<<(period-s.newest)|1, period
}

// count returns how many of the last n periods are among them.
func (s *stalls) count(n int, now time.Duration) int {
	periods := s.periods << (int64(now/stallPeriod) - s.newest)
	return bits.OnesCount64(periods << (64 - n))
}

// Straggler returns the node of this site that should give up its roles for being slow, or "".
func (p *prober) Straggler(now time.Duration) (straggler cluster.NodeID) {
	most := 0
	for _, s := range p.stores {
		noise := 0
		for _, other := range p.stores {
			if other != s {
				noise = max(noise, other.stalls.count(rememberedPeriods, now))
			}
		}
		if n := s.stalls.count(recentPeriods, now); n > most && n >= min(leastStalls+noise, mostStalls) {
			straggler, most = s.node, n
		}
	}
	return straggler
}
