//go:build quiet

// The tag quiet adds the test of how long pauses are, and is off since busy cores would fail it. Give it on 8 idle cores or more,
// as .ci/run does. It has no journal entry of its own: journal/hedging.md has the limits, and docs/testing.md the test.

package check

import (
	"testing"
	"time"

	"tidewater/internal/base/knownbug"
	"tidewater/internal/harness/check/history"
	"tidewater/internal/harness/lab/labtest"
)

// TestPausesKeepTheirLimits holds real processes to the promised pauses, and to all other promises of time, so it needs cores that nothing else uses.
func TestPausesKeepTheirLimits(t *testing.T) {
	executable := build(t)
	for placement, faults := range map[string][]string{
		"auto":   {"kill-node", "pause-node", "kill-site", "cut-site"},
		"spread": {"kill-site", "cut-site"},
	} {
		t.Run(placement, func(t *testing.T) {
			err := Run(t.Context(), Options{
				Executable: executable, Placement: placement, NodesPerSite: 3,
				Seed: 2, Faults: faults, Trials: 1, Hold: 4 * time.Second, Clients: 6, Hot: 0.1, Load: 150,
			}, labtest.Progress(t))
			switch {
			case err == nil:
			case placement == "spread" && onlyBroke(err, history.Pause):
				knownbug.Sometimes(t, "pauses-exceed-their-limits", err)
			default:
				t.Fatal(err)
			}
		})
	}
}
