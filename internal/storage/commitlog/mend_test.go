package commitlog

import (
	"testing"

	"tidewater/internal/base/clock"
)

// Entries 2 to 4 were missing before the fragment, and have come back in two runs. No other node has entry 5 to compare it with.
func TestFragmentIsPlacedAfterAGapThatWasFilledInTwoRuns(t *testing.T) {
	const size = 40
	closing := func(timestamps ...clock.Timestamp) (places []place) {
		for _, closed := range timestamps {
			places = append(places, place{closed: closed, size: size})
		}
		return places
	}
	// It is being written, so nothing is read from disk for it yet.
	second := &run{first: 3, after: 20, places: closing(30, 40), writingSince: 1}
	r := &replica{runs: []*run{{first: 1, places: closing(10, 20)}, second, {first: 9, after: 80}}}
	g := &fragment{places: closing(50, 60), from: 2, gap: 3 * (recordHeader + size)}
	r.attach(g)
	if first, ok := g.firstIn(second); !ok || first != 5 {
		t.Errorf("the fragment's first index is %d (known: %t), want 5", first, ok)
	}
}
