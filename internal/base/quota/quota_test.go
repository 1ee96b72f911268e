package quota

import (
	"testing"
	"time"
)

func TestGreedyRolesLeaveSomethingForAModestOne(t *testing.T) {
	for _, step := range []int{1, 7, 100, 1599} {
		p := NewPool(1600)
		for _, role := range []string{"first", "second"} {
			for p.Take(role, step) == Granted {
			}
			for p.Take(role, 1) == Granted {
			}
		}
		if p.held["first"] != 1500 || p.Take("modest", 5) != Granted {
			t.Errorf("in steps of %d the roles took %v", step, p.held)
		}
		for role, held := range p.held {
			p.Return(role, held)
		}
		if p.Used() != 0 || len(p.held) != 0 {
			t.Errorf("%d are still used, by %v", p.Used(), p.held)
		}
	}
}

func TestBucket(t *testing.T) {
	var b Bucket
	rate, now := Rate{Burst: 100, PerSecond: 10}, time.Hour
	expect := func(amount int, want time.Duration) {
		t.Helper()
		if got := b.Wait(rate, amount, now); got != want {
			t.Errorf("%d must wait %v, want %v", amount, got, want)
		}
	}
	expect(100, 0)
	b.Take(rate, 100, now)
	expect(20, 2*time.Second)
	now += time.Second
	b.Add(rate, 10, now)
	expect(20, 0)
	b.Add(rate, 1000, now)
	expect(110, time.Second)
}
