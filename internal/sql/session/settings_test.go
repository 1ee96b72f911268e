package session

import (
	"testing"
	"time"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/transport/nowait"
)

func TestEveryInitialValueCanBeSet(t *testing.T) {
	in, _, err := startupSettings(Login{User: "ann"}, nil)
	if err != nil {
		t.Fatal(err)
	}
	for name, d := range definitions {
		if d.apply == nil {
			continue
		}
		changed, err := in.with(name, d.initial)
		if err != nil {
			t.Error(err)
		} else if changed.values[name] != d.initial || changed.log != in.log || changed.minSeverity != in.minSeverity {
			t.Errorf("setting %s to its initial value %q changed something, and shows %q", name, d.initial, changed.values[name])
		}
	}
}

// Older releases stored any value for some parameters.
func TestStoredValueThatIsRefusedLocksNobodyOut(t *testing.T) {
	stored := []catalog.Setting{{Name: "lc_time", Value: "de_DE"}, {Name: "work_mem", Value: "lots"}, {Name: "tcp_keepalives_idle", Value: "2min"}}
	in, leftOut, err := startupSettings(Login{User: "ann", Settings: stored}, nil)
	if err != nil || len(leftOut) != 2 || in.keepalive != (nowait.Keepalive{Idle: 2 * time.Minute}) {
		t.Errorf("got %+v, left out %v, and failed with %v", in, leftOut, err)
	}
}
