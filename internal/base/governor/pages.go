package governor

import (
	"context"
	"sync/atomic"
	"time"
)

// A store serves the pages of long scans in slots, and a gateway takes a store that is slow to answer for
// lost. So a gateway asks for only as many as keep the stores busy, and its other scans wait here.

// stalledAfter is how long no page must have come, before all go ahead to find out what is wrong.
const stalledAfter = 500 * time.Millisecond

var (
	pagesInFlight = make(chan struct{}, 2*Slots)
	pagesRead     atomic.Uint64
)

// ServePage makes a page for a long scan, perhaps of another node. Pages take turns with the statements of each
// role. One that gets no slot in time is made all the same.
func ServePage(serve func()) {
	if slot, err := sliced.Take(Caller{}, 0); err == nil {
		defer slot.Give()
	}
	serve()
}

// ReadPage calls read in its turn, or at once if the context has no task or has ended.
func ReadPage(ctx context.Context, read func() error) error {
	if t := taskOf(ctx); t != nil {
		t.Pause()
		if awaitPageTurn(ctx) {
			defer func() {
				pagesRead.Add(1)
				<-pagesInFlight
			}()
		}
	}
	return read()
}

func awaitPageTurn(ctx context.Context) bool {
	for {
		before := pagesRead.Load()
		select {
		case pagesInFlight <- struct{}{}:
			return true
		case <-ctx.Done():
			return false
		case <-time.After(stalledAfter):
			if pagesRead.Load() == before {
				return false
			}
		}
	}
}
