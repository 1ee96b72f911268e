package txn

import (
	"testing"
	"time"

	"tidewater/internal/cluster"
)

func TestDoorHoldsBackOnlyRepeatsAndFloods(t *testing.T) {
	var d door
	d.own.Store(cluster.AdmitAll)
	const request, other = 1<<32 | 7, 2<<32 | 8
	for _, c := range []struct {
		name   string
		share  uint32
		digest uint64
		want   time.Duration
	}{
		{"a first refusal", flood, request, 0},
		{"another request", flood, other, 0},
		{"a repeat", flood, request, longestPause},
		{"a request without a digest", flood, 0, 0},
		{"another of those", flood, 0, 0},
		{"one of a flood", flood / 2, 0, longestPause / 2},
	} {
		if d.others.Store(c.share); d.pause(c.digest) != c.want {
			t.Errorf("%s is not held back for %v", c.name, c.want)
		}
	}

	early, late := make(channelParker, 1), make(channelParker, 1)
	d.held = []*refusalCall{{late, 2 * time.Second}, {early, time.Second}}
	if d.release(time.Second); len(early) != 1 || len(late) != 0 || len(d.held) != 1 {
		t.Error("of two refusals, not just the one that was due was released")
	}
}
