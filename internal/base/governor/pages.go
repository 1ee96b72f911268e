package governor

import (
	"context"
	"sync/atomic"
	"time"
)

// A store serves the pages of long scans in slots, and a gateway takes a store that is slow to answer for
// lost. So a gateway asks for only as many as keep the stores busy, and its other scans wait here.

var (
	pagesInFlight = make(chan struct{}, 2*Slots)
	pagesRead     atomic.Uint64
)

// ServePage makes a page for a long scan, perhaps of another node. It goes ahead of the statements, which
// get the slot between one page and the next.
func ServePage(serve func()) {
	noteLongWork()
	sliced.take(nil, 0)
	defer sliced.give()
	serve()
}

// ReadPage calls read in its turn, or at once if the context has no task or has ended.
// It returns in a slot, since the stores' parts have yet to be merged.
func ReadPage(ctx context.Context, read func() error) error {
	t := taskOf(ctx)
	if t == nil {
		return read()
	}
	t.Pause()
	counted := awaitPageTurn(ctx)
	err := read()
	if counted {
		pagesRead.Add(1)
		<-pagesInFlight
	}
	if err != nil {
		return err
	}
	return t.Spend(slice)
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
