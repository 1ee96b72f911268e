package governor

import (
	"os"
	"runtime"
	"runtime/metrics"
	"sync"
	"time"
)

// The processors that have no slot are not always free: the collector takes just that quarter while it marks. Go then looks at
// the network only every 10 ms, since a goroutine that yields, or hands on its slot, always leaves another that can run. Each message
// would wait for that, and the node's neighbours would find it slow. So while no processor is idle, the holders of slots see to the network.
//
// A timer belongs to a processor, and the collector may keep that for all of its marking. Only a processor with nothing to do runs
// another's timers. So now and then a holder leaves its processor idle.

const (
	// pollEvery is far below the delay for which a store is found slow.
	pollEvery = time.Millisecond
	// A rest is long enough for the scheduler to have looked everywhere else. The kernel may make a millisecond of it.
	restEvery, restFor = 5 * time.Millisecond, 50 * time.Microsecond
)

// giveWay lets small requests use the processor of a slot's holder.
func giveWay() {
	if !poller.visit() {
		runtime.Gosched()
	}
}

// pollerPipe is a way to wait for Go's poller, which then wakes all others that have input too.
type pollerPipe struct {
	mu              sync.Mutex
	visited, rested time.Time
	// These are nil until the first visit. Invariant: the pipe is empty while mu is free.
	in, out *os.File
}

var poller pollerPipe

// visit reports false at once if no visit is due or needed, or if there is no pipe to be had.
func (p *pollerPipe) visit() bool {
	if !p.mu.TryLock() {
		return false
	}
	defer p.mu.Unlock()
	if time.Since(p.visited) < pollEvery {
		return false
	}
	defer func() { p.visited = time.Now() }()
	if hasIdleProcessor() {
		return false
	}
	if time.Since(p.rested) >= restEvery {
		time.Sleep(restFor)
		p.rested = time.Now()
	}
	if p.in == nil {
		var err error
		if p.in, p.out, err = os.Pipe(); err != nil {
			return false
		}
	}
	var mark [1]byte
	sent := false
	raw, _ := p.in.SyscallConn() // It fails only for a nil file.
	// A plain Read would find the mark, and not wait. This calls once before it waits, and again when the poller has seen the mark.
	err := raw.Read(func(uintptr) (done bool) {
		if sent {
			return true
		}
		n, _ := p.out.Write(mark[:])
		sent = n > 0
		return !sent
	})
	if sent {
		_, _ = p.in.Read(mark[:]) // The mark is there.
	}
	return sent && err == nil
}

// hasIdleProcessor reports whether there is one to watch the network. A visit would then only wait for its thread to wake.
func hasIdleProcessor() bool {
	counts := [...]metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/gomaxprocs:threads"}}
	metrics.Read(counts[:])
	return counts[0].Value.Uint64() < counts[1].Value.Uint64()
}
