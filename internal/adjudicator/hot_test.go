package adjudicator

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
)

func TestHotKeyIsFoundByFewSamplesAtAnyRate(t *testing.T) {
	const commits = 100_000
	for _, gap := range []time.Duration{time.Microsecond, time.Millisecond} {
		var h HotKeys
		samples := 0
		for n := range commits {
			if h.picks(1, clock.Timestamp(0).Add(time.Duration(n)*gap)) {
				samples++
				h.note(slices.Values([]keys.Key{keys.Key("hot"), {byte(n), byte(n >> 8), byte(n >> 16)}}))
			}
		}
		most := min(commits/hotSample, int(commits*gap/hotEvery))
		if top := h.Top(1); samples > most || samples < most*9/10 || string(top[0].Key) != "hot" || top[0].Share < 0.9 {
			t.Errorf("commits %v apart gave %d samples, and %v", gap, samples, top)
		}
	}
}
