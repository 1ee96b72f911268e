package sim

import "testing"

// A clean run says little unless it got there.
func TestCrossedRunsReachWhatTheyAreFor(t *testing.T) {
	t.Parallel()
	missing := map[string]bool{
		"an adjudicator that had been replaced got its role back": true, "an adjudicator began with a warm table of rows": true,
		"a commit linked its pieces": true, "a call was committed by its routine": true, "a reader kept up with the change feed": true,
	}
	for seed := uint64(1); seed < 100 && len(missing) > 0; seed++ {
		if !isCrossed(seed) {
			continue
		}
		for path, times := range Run(seed, Trace{}).Reached {
			if times > 0 {
				delete(missing, path)
			}
		}
	}
	for path := range missing {
		t.Errorf("no run reached: %s", path)
	}
}
