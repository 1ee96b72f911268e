package sequence

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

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

// Blocks are small there, and each takes a round trip between sites.
func TestOneClaimServesACrowdNearTheEndOfARange(t *testing.T) {
	const callers, values = 100, 2000
	db := txntest.New(txntest.Options{})
	source := Source{Series: Series{From: Position{Last: 1}}, Range: Range{Min: 1, Max: values, Increment: 1}}
	var early, crowded Allocator
	for range values - 3*callers {
		if _, err := early.Next(t.Context(), db, source); err != nil {
			t.Fatal(err)
		}
	}
	gated, drawn := &gatedDatabase{Database: db, opened: make(chan struct{})}, make([]int64, callers)
	var crowd sync.WaitGroup
	for i := range drawn {
		crowd.Go(func() {
			var err error
			if drawn[i], err = crowded.Next(t.Context(), gated, source); err != nil {
				t.Error(err)
			}
		})
	}
	for all, waiters := crowded.suppliesOf(source.Series), 0; waiters < callers; runtime.Gosched() {
		all.mu.Lock()
		waiters = all.supplyOf(source).waiters
		all.mu.Unlock()
	}
	close(gated.opened)
	crowd.Wait()
	if slices.Sort(drawn); len(slices.Compact(drawn)) != callers || gated.claims.Load() > 4 {
		t.Errorf("%d claims gave %v", gated.claims.Load(), drawn)
	}
}

func TestClaimForACrowdEndsWithTheRange(t *testing.T) {
	source := Source{Series: Series{From: Position{Last: 1}}, Range: Range{Min: 1, Max: 10, Increment: 3}}
	q := claim{Source: source, want: 1, waiters: 100}
	if taken, err := q.run(txntest.New(txntest.Options{})); err != nil || taken != (block{first: 1, count: 4}) {
		t.Errorf("got %+v and %v", taken, err)
	}
}
