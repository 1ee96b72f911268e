package sim

import (
	"testing"

	"tidewater/internal/base/knownbug"
)

// Any change of timing may give the seed another story. No script tells this one yet.
func TestLockersAndWritersDoNotStandStill(t *testing.T) {
	t.Parallel()
	var evidence error
	if violation := RunSQL(40183, Trace{}).Violation; violation != nil {
		evidence = violation
	}
	knownbug.Sometimes(t, "lockers-and-writers-stand-still", evidence)
}
