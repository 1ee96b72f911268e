package commitlog

import (
	"math/rand/v2"
	"testing"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

func TestPiecesAreKeptUntilReadersHavePassedTheirCommit(t *testing.T) {
	const begun, posted, linked, end = 100, 105, 200, 1000
	for seed := range uint64(200) {
		random, floor, reader := rand.New(rand.NewPCG(seed, 0)), pieceFloor{}, clock.Timestamp(0)
		for now := clock.Timestamp(1); now < end; now++ {
			staged := cluster.Never
			if posted <= now && now <= linked {
				staged = begun
			}
			if random.IntN(20) == 0 {
				reader = now - clock.Timestamp(random.Int64N(int64(now-reader)))
			}
			if after := floor.advance(reader, now, staged); now >= posted && reader < linked && after > begun {
				t.Fatalf("seed %d: at %d, with the reader at %d, the logs may be trimmed to %d", seed, now, reader, after)
			}
		}
		if floor.after <= linked {
			t.Fatalf("seed %d: with the reader at %d, all after %d is still kept", seed, reader, floor.after)
		}
	}
}
