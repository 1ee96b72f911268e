package commitlog

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/config"
	"tidewater/internal/knownbug"
)

// The pace alone gives the least time, whatever the links and the disks can do.
func TestHistoryIsFetchedWithinAMinute(t *testing.T) {
	var evidence error
	if least := restoreEvery * time.Duration(config.Defaults().HistoryMiB<<20/restoreBytes); least > time.Minute {
		evidence = fmt.Errorf("a full history takes at least %v", least)
	}
	knownbug.Always(t, "long-history-delays-healthy", evidence)
}
