package commitlog

import (
	"errors"
	"testing"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/knownbug"
)

// smallEntryWaits reports whether an entry of ten bytes is held up by one of 32 MiB, on a link of 50 Mbit/s.
func smallEntryWaits(t *testing.T) bool {
	const size, rate = 32 << 20, 50e6 / 8
	v := newVoters(t, 1<<30, "c1", "e1")
	v.trip = func(_, _ cluster.NodeID, bytes int) time.Duration {
		return step + time.Duration(bytes)*time.Second/rate
	}
	v.add(size)
	v.add(10)
	v.run(3*time.Second, 0)
	leader := v.nodes[0].log()
	return leader.durable < leader.synced()
}

func TestSmallEntryDoesNotWaitForOneThatIsWhole(t *testing.T) {
	var evidence error
	if smallEntryWaits(t) {
		evidence = errors.New("an entry of ten bytes is not durable after 3 s")
	}
	knownbug.Always(t, "some-large-commits-cross-whole", evidence)
}
