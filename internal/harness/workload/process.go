package workload

import (
	"fmt"
	"math"
	"runtime"
	"runtime/debug"
	"sync"
	"syscall"
	"time"
)

// runtimeTuned is locked by the run, of any in this process, that changed the runtime's settings.
var runtimeTuned sync.Mutex

// tuneRuntime keeps Go's runtime out of the waits of so many requests a second, and off the servers'
// cores. It returns the function that undoes this.
//
// Requests allocate next to nothing, but even an idle heap is collected every two minutes, which scans
// the stacks of 20,000 clients. So it collects now, and then not until the process has grown by a
// gigabyte. And idle threads spin: 50,000 requests a second took 4.7 cores with 32 of them, and 2.0
// with four. A loop keeps its thread even while it naps, so it gets one more.
func tuneRuntime(rate float64, loops int) (restore func()) {
	if !runtimeTuned.TryLock() {
		return func() {}
	}
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	limit, percent := debug.SetMemoryLimit(int64(stats.Sys)+1<<30), debug.SetGCPercent(-1)
	threads := runtime.GOMAXPROCS(loops + min(runtime.GOMAXPROCS(0), 3+int(rate/20_000)))
	return func() {
		runtime.GOMAXPROCS(threads)
		debug.SetGCPercent(percent)
		debug.SetMemoryLimit(limit)
		runtimeTuned.Unlock()
	}
}

// connectionLimit is how many connections a process may open.
func connectionLimit() int {
	const otherFiles = 200
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32)) - otherFiles
}

func checkFileLimit(connections int) error {
	if limit := connectionLimit(); connections > limit {
		return fmt.Errorf("this process needs %d connections but has files for %d; split the run with --part, or under bench with --generators, or lower --connections",
			connections, limit)
	}
	return nil
}

func ownCPU() time.Duration {
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) != nil {
		return 0
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
