package position

import (
	"math/rand/v2"
	"testing"

	"tidewater/internal/base/clock"
)

// The clock stands still, so commits are as close as they may be.
func TestNoTwoChangesShareAPosition(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, logs := range []int{1, 2, 3, 9, 150} {
		taken, last := map[uint64]bool{}, map[Lane]clock.Timestamp{}
		for range 600 {
			own, changes := Lane{logs, random.IntN(logs)}, random.IntN(1<<random.IntN(12))
			lane := own
			if logs == 1 && random.IntN(4) == 0 {
				lane = Staged
			}
			after := max(last[lane], 1<<60)
			commit := max(last[own], lane.Floor(after, changes)) | (BlockSize - 1) + 1 + clock.Timestamp(own.Number)
			last[own], last[lane] = commit, commit
			for n, before := changes, uint64(after)+1; n > 0; n-- {
				at := lane.Before(commit, n)
				if taken[at] || at <= before || at >= uint64(commit) || at%BlockSize <= uint64(logs) {
					t.Fatalf("in %v, change %d from the end of %d is at %d, after %d; taken: %v", lane, n, commit, at, before, taken[at])
				}
				taken[at], before = true, at
			}
		}
	}
}
