package check

import (
	"testing"

	"tidewater/internal/base/config"
	"tidewater/internal/harness/workload"
)

func TestTiming(t *testing.T) {
	for claim, holds := range map[string]bool{
		"a late answer can be told from none":       slowAnswer < workload.LongestWork && workload.LongestWork < answerTimeout,
		"a long absence brings a repair":            longAbsence > config.Defaults().RepairAfter,
		"a pause that is allowed is no slow answer": nodePauseLimit <= sitePauseLimit && sitePauseLimit < slowAnswer,
		"a client gets several tries at a recovery": 2*answerTimeout < recoveryLimit,
	} {
		if !holds {
			t.Errorf("it is no longer so that %s", claim)
		}
	}
}
