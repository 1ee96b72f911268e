package admission

import "testing"

func TestTiming(t *testing.T) {
	for rule, holds := range map[string]bool{
		"the cap on one commit's wait leaves room for severe pressure":    maxExcess > severePressure*targetExcess,
		"a surge that does not fit is shed before its queue times out":    burstLength < longestQueueing,
		"a class outlives the limit on its queue":                         classLife > queueMemory,
		"a client that was held back is not taken for a closed loop":      longestDelay > BackToBack,
		"a stall's backlog is borne for longer than it is recovered from": backlogLimit > mostRecovery,
	} {
		if !holds {
			t.Errorf("it is not so that %s", rule)
		}
	}
}
