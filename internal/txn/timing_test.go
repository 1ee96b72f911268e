package txn

import (
	"testing"
	"time"
)

func TestDurationsAreInOrder(t *testing.T) {
	for _, c := range []struct {
		shorter, longer time.Duration
		otherwise       string
	}{
		{waitTimeout + sweepEvery, promisedWait, "a statement is told too late that its time is up"},
		{waitTimeout / 2, lastSubmission, "a request that has waited for its quota is never submitted twice"},
		{preloadTimeout, lastSubmission, "a request that was preloaded in vain is never submitted again"},
		{leastSilence, awayAfter, "requests go to another site before the standby has been tried"},
		{farReadLag, waitTimeout, "a forwarded read that stalls is never made the ordinary way"},
		{retryWait, waitTimeout, "a retry fails instead of going ahead without its reservation"},
		{promisedAttempt, interactiveLease, "an attempt that keeps to the contract loses its reservation"},
		{comeBackWithin, interactiveLease, "an absent client stops others for longer than a present one"},
		{askEvery, probeEvery, "reads wait for the next probe"},
		{dateSlack, 80 * time.Millisecond, "stale reads are older than promised"},
		{handOffTakes, blockedAfter, "a node calls itself blocked in every fail-over"},
		{maxLag, waitTimeout, "a client times out before it is told that its node lags"},
		{doubtAfter, waitTimeout, "a node that is cut off keeps its clients for their whole timeout"},
		{MaxAge + AgeGrace, maxPinned, "a transaction that may still commit loses its snapshot"},
	} {
		if c.shorter >= c.longer {
			t.Errorf("%v is not less than %v, so %s", c.shorter, c.longer, c.otherwise)
		}
	}
}
