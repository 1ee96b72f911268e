package pacer

import (
	"math/rand/v2"
	"testing"
	"time"
)

const firstWindow, partBytes = 128 << 10, 64 << 10

// roundTripsFor returns how many a window needs for some bytes, if nothing queues and each takes as long as took says.
func roundTripsFor(bytes int, syncing time.Duration, took func() time.Duration) (trips int) {
	w, size := Window{Size: firstWindow, promptest: unmeasured, Syncing: syncing}, partBytes
	for now := time.Duration(0); bytes > 0; trips++ {
		submitted := now
		now, w.round.full = now+took(), true
		for range max(w.Size/size, 1) {
			w.Adapt(size, submitted, false, now)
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

// The disks are as slow as the parts make them.
func TestWindowGivesWayToSyncsThatItSlows(t *testing.T) {
	const floor, diskRate = 70 * time.Millisecond, 10 << 20
	w := Window{Size: firstWindow, promptest: unmeasured}
	for now := time.Duration(0); now < time.Minute; {
		submitted := now
		w.Syncing = time.Duration(w.Size) * time.Second / diskRate
		now, w.round.full = now+floor+w.Syncing, true
		if w.Adapt(partBytes, submitted, false, now); w.Size > 2*heavyWindow {
			t.Fatalf("the window has %d bytes, and syncs take %v", w.Size, w.Syncing)
		}
	}
}
