package txn

import (
	"math/rand/v2"
	"testing"
	"time"
)

// roundTripsFor returns how many a window needs for some bytes, if nothing queues and each takes as long as took says.
func roundTripsFor(bytes int, syncing time.Duration, took func() time.Duration) (trips int) {
	w, size := pacer{size: firstWindow, promptest: waitTimeout, syncing: syncing}, UsualSizes.RequestBytes
	for now := time.Duration(0); bytes > 0; trips++ {
		submitted := now
		now, w.round.full = now+took(), true
		for range max(w.size/size, 1) {
			w.adapt(size, submitted, false, now)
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
		even += roundTripsFor(bytes, 2*longestSync, func() time.Duration { return floor + longestSync })
		uneven += roundTripsFor(bytes, 2*longestSync, func() time.Duration { return floor + sync() + sync() })
	}
	if uneven > 2*even {
		t.Errorf("%d round trips, and %d with even syncs of the same mean", uneven, even)
	}
}

// The disks are as slow as the pieces make them.
func TestWindowGivesWayToSyncsThatItSlows(t *testing.T) {
	const floor, diskRate = 70 * time.Millisecond, 10 << 20
	w := pacer{size: firstWindow, promptest: waitTimeout}
	for now := time.Duration(0); now < time.Minute; {
		submitted := now
		w.syncing = time.Duration(w.size) * time.Second / diskRate
		now, w.round.full = now+floor+w.syncing, true
		if w.adapt(UsualSizes.RequestBytes, submitted, false, now); w.size > 2*heavyWindow {
			t.Fatalf("the window has %d bytes, and syncs take %v", w.size, w.syncing)
		}
	}
}
