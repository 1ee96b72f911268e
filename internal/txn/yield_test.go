package txn

import (
	"testing"
	"time"

	"tidewater/internal/base/pacer"
)

func TestBulkReadsRestOnlyAfterABadSign(t *testing.T) {
	const work, usual = time.Millisecond, 70 * time.Millisecond
	p, now := readPacer{rows: 2 * freeRows}, time.Hour
	step := func(age time.Duration, behind bool) time.Duration {
		rest := p.rest(now+work, age, behind)
		now += work + rest
		return rest
	}
	for name, sign := range map[string]func() time.Duration{
		"late commits":  func() time.Duration { return step(usual+2*maxFrontierDelay, false) },
		"a site behind": func() time.Duration { return step(usual, true) },
	} {
		for until := now + yieldFor; now < until; {
			step(usual, false)
		}
		if rest := step(usual+pacer.MaxQueueing, false); rest != 0 {
			t.Errorf("a healthy cluster made it rest for %v", rest)
		}
		if first, next := sign(), step(usual, false); first != restFactor*work || next != first {
			t.Errorf("%s made it rest for %v, and then for %v", name, first, next)
		}
	}
}
