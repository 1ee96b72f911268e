package control

import (
	"testing"
	"time"
)

func TestDurationsAreInOrder(t *testing.T) {
	for _, c := range []struct {
		shorter, longer time.Duration
		otherwise       string
	}{
		{2 * heartbeatEvery, leastSilence, "one lost heartbeat deposes an adjudicator"},
		{2 * pingEvery, siteSilence, "one lost ping from each node gives a site up"},
		{siteSilence, quietAfter, "a whole site is missed no sooner than one node"},
		{ownPause, quietAfter, "a node that has stalled takes the others for quiet"},
		{unheardAfter, deadAfter, "confirmation speeds nothing up"},
		{deadAfter, holdOff, "a node judges the cluster before it can have heard all of it"},
		{deadAfter, staggerStep, "a proposer steps in before it can tell whether the one before it is dead"},
		{unheardAfter, chokedLag + chokedAfter, "one lost adjudicator makes its site seem choked"},
		{sealLimit, stallLimit, "a slow seal counts as a stall"},
		{settleTime, chokeMemory, "the adjudicators go back to a choked site as soon as to any other"},
		{ClockBound, threshold, "healthy clocks are fenced"},
		{slowProbes * slowSync, stuckAfter, "syncs that are not slow add up to a stuck disk"},
	} {
		if c.shorter >= c.longer {
			t.Errorf("%v is not less than %v, so %s", c.shorter, c.longer, c.otherwise)
		}
	}
}
