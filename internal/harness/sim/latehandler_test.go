package sim

import (
	"testing"

	"tidewater/internal/base/knownbug"
)

// Any change of timing may give the seed another story. No script tells this one yet.
func TestCallWithAHandlerIsAnsweredWithinTenSeconds(t *testing.T) {
	t.Parallel()
	var evidence error
	if violation := RunLasting(77314209, Trace{}).Violation; violation != nil {
		evidence = violation
	}
	knownbug.Sometimes(t, "lock-timeout-with-a-handler-starts-the-time-anew", evidence)
}
