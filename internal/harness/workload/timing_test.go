package workload

import "testing"

func TestTiming(t *testing.T) {
	for claim, holds := range map[string]bool{
		"a hedge is sent before the gate gives up":      DefaultHedge+hedgeInterval < GateTime,
		"a request can be moved before it is given up":  DefaultPatience+watchInterval < LongestWork && LongestWork < DefaultGiveUp,
		"a connection outwaits a node that is at work":  connectTimeout > LongestWork,
		"the queue holds what a node's silence gathers": backlog > LongestWork,
	} {
		if !holds {
			t.Errorf("it is no longer so that %s", claim)
		}
	}
}
