package governor

import (
	"context"
	"runtime"
	"time"
)

// Long statements make garbage, and while the collector marks, it takes a quarter of Go's processors: the very share
// that the slots leave free. A commit then waits 10 to 30 ms at each of its goroutines. Fewer slots would halve the
// long statements' speed on a small node. So while there are any, Go is given more processors than the node has cores
// for, and it is the kernel that chooses. That prefers a thread which has just woken to one that has been running.

// Processors is how many the process began with, and has when it does no long work.
var Processors = runtime.GOMAXPROCS(0)

var longWork = make(chan struct{}, 1)

func noteLongWork() {
	select {
	case longWork <- struct{}{}:
	default:
	}
}

// AddProcessors adds the spare processors whenever there is long work, until ctx ends. It is for a process that is
// a node. They are not kept all the time, since idle ones spin and so make every small request dearer.
func AddProcessors(ctx context.Context) {
	for {
		select {
		case <-longWork:
		case <-ctx.Done():
			return
		}
		runtime.GOMAXPROCS(Processors + max(Processors/2, 2))
		for workGoesOn(ctx) {
		}
		runtime.GOMAXPROCS(Processors)
	}
}

func workGoesOn(ctx context.Context) bool {
	select {
	case <-time.After(spareFor):
	case <-ctx.Done():
		return false
	}
	select {
	case <-longWork:
		return true
	default:
		return false
	}
}
