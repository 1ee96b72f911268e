package fault

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/knownbug"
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
	restarted := originAt(time.Now())
	restarted.wall = restarted.wall.add(time.Hour)
	var evidence error
	if apart := restarted.now().sub(now()); apart > time.Minute {
		evidence = fmt.Errorf("a node that started after the step is %v ahead of the others", apart.Round(time.Minute))
	}
	knownbug.Always(t, "host-clock-step-splits-a-lab", evidence)
}
