package sequence

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

const cache = 1024

// gatedDatabase counts the claims, and lets none begin before it is opened.
type gatedDatabase struct {
	txn.Database
	opened chan struct{}
	claims atomic.Int64
}

func (d *gatedDatabase) NewSession() txn.Session {
	<-d.opened
	d.claims.Add(1)
	return d.Database.NewSession()
}

// drawTogether has so many callers wait at one node for a value each. It returns once the node's last claim has ended.
func drawTogether(t *testing.T, node *Allocator, db txn.Database, source Source, callers int) (drawn []int64, claims int64) {
	gated, drawn := &gatedDatabase{Database: db, opened: make(chan struct{})}, make([]int64, callers)
	var crowd sync.WaitGroup
	for i := range drawn {
		crowd.Go(func() {
			var err error
			if drawn[i], err = node.Next(t.Context(), gated, source, cache); err != nil {
				t.Error(err)
			}
		})
	}
	await := func(holds func(*supply) bool) {
		for all, held := node.suppliesOf(source.Series), false; !held; runtime.Gosched() {
			all.mu.Lock()
			held = holds(all.supplyOf(source))
			all.mu.Unlock()
		}
	}
	await(func(s *supply) bool { return s.waiters == callers })
	close(gated.opened)
	crowd.Wait()
	await(func(s *supply) bool { return s.pending == nil })
	return drawn, gated.claims.Load()
}

// Blocks are small there, and each takes a round trip between sites.
func TestOneClaimServesACrowdNearTheEndOfARange(t *testing.T) {
	const callers, values = 100, 2000
	db := txntest.New(txntest.Options{})
	source := Source{Series: Series{From: Position{Last: 1}}, Range: Range{Min: 1, Max: values, Increment: 1}}
	var early, crowded Allocator
	for range values - 3*callers {
		if _, err := early.Next(t.Context(), db, source, cache); err != nil {
			t.Fatal(err)
		}
	}
	drawn, claims := drawTogether(t, &crowded, db, source, callers)
	if slices.Sort(drawn); len(slices.Compact(drawn)) != callers || claims > 4 {
		t.Errorf("%d claims gave %v", claims, drawn)
	}
}

func TestClaimForACrowdEndsWithTheRange(t *testing.T) {
	source := Source{Series: Series{From: Position{Last: 1}}, Range: Range{Min: 1, Max: 10, Increment: 3}}
	q := Claim{Source: source, Want: 1, Need: 100}
	if taken, _, err := Commit(t.Context(), txntest.New(txntest.Options{}), txn.Options{}, q); err != nil || taken[0].First != 1 || taken[0].Count != 4 {
		t.Errorf("got %+v and %v", taken, err)
	}
}

// A node that kept values of one lap would give them while the others give the same ones of the next.
func TestCrowdLeavesNoValueOfAShortCycleWithItsNode(t *testing.T) {
	const callers, values = 50, 100
	db := txntest.New(txntest.Options{})
	source := Source{Series: Series{From: Position{Last: 1}}, Range: Range{Min: 1, Max: values, Increment: 1, Cycle: true}}
	var crowded, other Allocator
	drawn, _ := drawTogether(t, &crowded, db, source, callers)
	for len(drawn) < values {
		v, err := other.Next(t.Context(), db, source, cache)
		if err != nil {
			t.Fatal(err)
		}
		drawn = append(drawn, v)
	}
	if slices.Sort(drawn); len(slices.Compact(slices.Clone(drawn))) != values {
		t.Errorf("one lap gave %v", drawn)
	}
}

// They are cancelled while their claim is under way. Their node must not give its values when the others have come round to them.
func TestCancelledCallersLeaveNoValueOfAShortCycleWithTheirNode(t *testing.T) {
	const values = 10
	db := txntest.New(txntest.Options{})
	source := Source{Series: Series{From: Position{Last: 1}}, Range: Range{Min: 1, Max: values, Increment: 1, Cycle: true}}
	var left, other Allocator
	gated := &gatedDatabase{Database: db, opened: make(chan struct{})}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := left.Next(ctx, gated, source, cache); err == nil {
		t.Fatal("a cancelled caller got a value")
	}
	pending := left.find(source.Series).bySource[source].pending
	close(gated.opened)
	<-pending.done
	var last int64
	for range values {
		last, _ = other.Next(t.Context(), db, source, cache)
	}
	if v, err := left.Next(t.Context(), db, source, cache); err != nil || v != last+1 {
		t.Errorf("%d was followed by %d, with the error %v", last, v, err)
	}
}
