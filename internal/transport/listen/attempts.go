package listen

import (
	"math/bits"
	"time"
)

const (
	// Sources share these counters by a hash, so that no number of them takes more memory.
	counters = 1 << 16
	// Counts are halved this often, so an address is soon forgiven.
	halfLife = 10 * time.Second
	// levels is how many a count can have.
	levels = 17
)

// attempts counts the connections of each source that have lately failed to prove who they are, or have yet to. Before
// its handshake, nothing else tells a client from a flood that is spread over many addresses.
type attempts struct {
	counts [counters]uint16
	halved time.Time
}

func (a *attempts) add(source uint16, now time.Time) {
	if periods := now.Sub(a.halved) / halfLife; periods > 0 {
		a.halved = now
		for i := range a.counts {
			a.counts[i] >>= periods
		}
	}
	a.counts[source] = max(a.counts[source]+1, a.counts[source])
}

// forgive takes back one attempt and no more, or a flood could clear its record by logging in now and then.
func (a *attempts) forgive(source uint16) { a.counts[source] -= min(a.counts[source], 1) }

// level rises by one each time that a source's count doubles.
func (a *attempts) level(source uint16) int { return bits.Len16(a.counts[source]) }
