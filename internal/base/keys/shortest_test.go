package keys

import (
	"math/rand/v2"
	"testing"
)

func TestShortestInAgreesWithBucketOf(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		columns := make([]byte, 1+random.IntN(20))
		for i := range columns {
			columns[i] = byte(random.Uint32())
		}
		bucket, longerThan, want := BucketOf(columns[:1+random.IntN(len(columns))]), random.IntN(len(columns)+1)*random.IntN(2), 0
		for n := len(columns); n > longerThan; n-- {
			if BucketOf(columns[:n]) == bucket {
				want = n
			}
		}
		if got := bucket.ShortestIn(columns, longerThan); got != want {
			t.Fatalf("%x has bucket %d at %d beyond %d, and not at %d", columns, bucket, want, longerThan, got)
		}
	}
}
