package txn

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater/internal/base/knownbug"
)

// roundTripsFor returns how many a window needs for some bytes, if nothing queues and each takes as long as took says.
func roundTripsFor(bytes int, took func() time.Duration) (trips int) {
	w, size := pieceWindow{size: firstWindow, promptest: waitTimeout}, UsualSizes.RequestBytes
	for now := time.Duration(0); bytes > 0; trips++ {
		call := &pieceCall{submitCall: &submitCall{size: size, submitted: now}}
		now, w.round.full = now+took(), true
		for range max(w.size/size, 1) {
			w.adapt(call, false, now)
			bytes -= size
		}
	}
	return trips
}

func TestWindowOpensThoughSyncsAreUneven(t *testing.T) {
	const bytes, floor, longestSync = 2 << 20, 70 * time.Millisecond, 200 * time.Millisecond
	random := rand.New(rand.NewPCG(1, 1))
	sync := func() time.Duration { return time.Duration(random.Int64N(int64(longestSync))) }
	var even, uneven int
	for range 100 {
		even += roundTripsFor(bytes, func() time.Duration { return floor + longestSync })
		uneven += roundTripsFor(bytes, func() time.Duration { return floor + sync() + sync() })
	}
	var crawled error
	if uneven > 2*even {
		crawled = fmt.Errorf("%d round trips, and %d with even syncs of the same mean", uneven, even)
	}
	knownbug.Always(t, "uneven-syncs-close-the-window-of-pieces", crawled)
}
