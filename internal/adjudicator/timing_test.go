package adjudicator

import (
	"testing"
	"time"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/adjudicator/rangecache"
	"tidewater/internal/base/cluster"
)

func TestDurationsAreInOrder(t *testing.T) {
	for _, c := range []struct {
		why         string
		short, long time.Duration
	}{
		{"a log that waits for others closes no faster than a busy one", entryEvery, slowestClose},
		{"nor as slowly as an idle one", slowestClose, idleClose},
		{"a log that is in use says so again before that is forgotten", stampedEvery + maxUsualRTT, activeFor},
		{"a cache entry can be checked for as long as it lasts", rangecache.Life + maxUsualRTT, conflict.RememberFor},
		{"so can what a slow store has answered", fetchTimeout + maxUsualRTT, conflict.RememberFor},
		{"owners remember enough to vouch for a quiet table", tableQuietFor + maxUsualRTT, conflict.RememberFor},
		{"a table intent that is asked for in vain is not forgotten before it may be asked for again", tableQuietFor, tableIdleFor},
		{"the load is posted about on time", 10 * sweepEvery, cluster.DecidingEvery},
		{"a gateway that has gone keeps its locks for less than a lease", abandonAfter, MaxLease},
	} {
		if c.short >= c.long {
			t.Errorf("%s: %v should be less than %v", c.why, c.short, c.long)
		}
	}
}
