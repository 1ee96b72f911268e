package store

import (
	"testing"
	"time"
)

func TestDurationsAreInOrder(t *testing.T) {
	for _, c := range []struct {
		shorter, longer time.Duration
		otherwise       string
	}{
		{generationAge + maxLag, minKept, "a store that is ahead has dropped the snapshot at which one that lags is still read"},
		{minKept, maxUnpinned, "spare memory keeps no history"},
		{idleGenerationAge, FlushEvery, "an idle store has nothing new to flush, and its log is never trimmed"},
		{maxParked + reviewEvery, replyTimeout, "a read that waits for the frontier is taken for lost"},
		{copyPace, copyTimeout, "a copy is given up between two chunks"},
	} {
		if c.shorter >= c.longer {
			t.Errorf("%v is not less than %v, so %s", c.shorter, c.longer, c.otherwise)
		}
	}
}
