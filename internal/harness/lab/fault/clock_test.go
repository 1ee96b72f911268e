package fault

import (
	"path/filepath"
	"testing"
	"time"
)

func TestClockSettingsReachAnotherMapping(t *testing.T) {
	b := newBoard(t)
	other, err := OpenBoard(b.file.Name())
	check(t, err)
	defer other.Close()
	c := other.Clock(3)
	expect := func(offset time.Duration) {
		t.Helper()
		if before, wall, after := now(), instant(c.Wall()).add(-offset), now(); wall < before || wall > after {
			t.Fatalf("the clock is off by %v, not by %v", wall.add(offset).sub(before), offset)
		}
	}

	check(t, b.SetClock(3, ClockError{Offset: time.Second, Wander: time.Millisecond, Phase: 1}))
	check(t, b.OffsetClocks([]int{3}, -40*time.Millisecond))
	expect(-40 * time.Millisecond)
	mono := c.Mono()
	check(t, b.StepClocks([]int{3}, -24*time.Hour))
	expect(-24*time.Hour - 40*time.Millisecond)
	if passed := c.Mono() - mono; passed < 0 || passed > time.Hour {
		t.Fatalf("a step moved the monotonic clock by %v", passed)
	}

	check(t, b.DriftClocks([]int{3}, -2e6))
	wall, mono := c.Wall(), c.Mono()
	time.Sleep(time.Millisecond)
	if c.Wall() >= wall || c.Mono() <= mono {
		t.Fatal("at a drift of -2 the wall clock must run backward, and the monotonic clock must not")
	}
}

func TestWanderMovesWithinItsBound(t *testing.T) {
	e := ClockError{Offset: 30 * time.Millisecond, Wander: 4 * time.Millisecond}
	least, most := e.Offset, e.Offset
	for s := range 3600 {
		at := e.at(instant(s) * instant(time.Second))
		least, most = min(least, at), max(most, at)
	}
	if least < e.Offset-e.Wander || most > e.Offset+e.Wander || most-least < e.Wander {
		t.Fatalf("in an hour %+v went from %v to %v", e, least, most)
	}
}

func TestProcessesAgreeAfterAStepOfTheHostsClock(t *testing.T) {
	path, first := filepath.Join(t.TempDir(), "faults"), booted.Load()
	defer booted.Store(first)
	// start opens the board as a process would that had found the host's clock so far ahead.
	start := func(step, want time.Duration) *Board {
		booted.Store(first + int64(step))
		b, err := OpenBoard(path)
		check(t, err)
		if ahead := time.Duration(int64(b.Clock(0).Wall())-started.UnixNano()) - time.Since(started); (ahead - want).Abs() > time.Minute {
			t.Fatalf("its node is %v ahead, not %v", ahead.Round(time.Minute), want)
		}
		return b
	}
	running, restarted := start(0, 0), start(time.Hour, 0)
	check(t, running.Close())
	check(t, start(time.Hour, 0).Close())
	check(t, restarted.Close())
	// A lab that was down goes by the host's clock again.
	check(t, start(time.Hour, time.Hour).Close())
}
