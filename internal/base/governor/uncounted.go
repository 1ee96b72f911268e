package governor

import (
	"context"
	"runtime"
	"sync/atomic"
)

// Some work cannot be counted beforehand, and is nearly always brief, as a short scan of this node's store is. While it is brief,
// no more goroutines are in it than there are processors. More show that it is being interrupted, and that the node's own cores wait behind it.

var (
	uncounted    atomic.Int32
	maxUncounted = int32(runtime.GOMAXPROCS(0))
)

// BeginUncounted comes before such work, and takes a slot for it if much is under way. Unless it fails, EndUncounted must follow.
func BeginUncounted(ctx context.Context) error {
	if uncounted.Load() >= maxUncounted {
		if err := taskOf(ctx).Spend(longAfter); err != nil {
			return err
		}
	}
	uncounted.Add(1)
	return nil
}

// EndUncounted follows the work.
func EndUncounted() { uncounted.Add(-1) }
