package sim

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tidewater/internal/base/shortcut"
)

// Batch is a range of seeds.
type Batch struct {
	First   uint64
	Seeds   int
	Workers int
	// MaxFailures, if not 0, ends the batch early.
	MaxFailures int
	// Lasting chooses the runs in which faults stay, and Operator those in which disks are given up.
	Lasting, Operator bool
	// SQL has the clients of every ordinary run speak SQL.
	SQL bool
	// Shortcuts, if not nil, take the place of those that each seed draws.
	Shortcuts *shortcut.Modes
}

// RunSeed runs one seed, as the batch would.
func (b Batch) RunSeed(seed uint64, trace Trace) Result {
	story := (*world).randomStory
	if b.Lasting {
		story = (*world).lastingStory
	} else if b.Operator {
		story = (*world).operatorStory
	}
	return run(seed, trace, func(random *rand.Rand) shape {
		s := b.draw(seed, random)
		if b.Shortcuts != nil {
			s.shortcuts = *b.Shortcuts
		}
		return s
	}, story)
}

const crowdedOneIn = 11

func (b Batch) draw(seed uint64, random *rand.Rand) (s shape) {
	switch {
	case b.Lasting, b.Operator:
		return drawLastingShape(random)
	case b.SQL, seed%4 == 3:
		s = drawSQLShape(random)
	default:
		s = drawShape(random)
	}
	if isCrossed(seed) {
		s.cross(random)
	} else if seed%crowdedOneIn == 0 {
		s.crowd(random)
	}
	return s
}

// Report sums up a batch.
type Report struct {
	Clean     int
	Failures  []Result
	Simulated time.Duration
	// Seeds counts the runs that reached each rare path, and Times how often in all.
	Seeds, Times map[string]int
}

// Run runs the batch until it is done or ctx ends, and tells out of each failure as it is found.
func (b Batch) Run(ctx context.Context, out io.Writer) *Report {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var (
		taken, running atomic.Int64
		mu             sync.Mutex
		workers        sync.WaitGroup
	)
	report := &Report{Seeds: map[string]int{}, Times: map[string]int{}}
	for range b.Workers {
		workers.Go(func() {
			for n := taken.Add(1); n <= int64(b.Seeds) && ctx.Err() == nil; n = taken.Add(1) {
				result := b.watch(b.First+uint64(n-1), &running)
				mu.Lock()
				report.add(result)
				if result.Violation != nil {
					headline, _, _ := strings.Cut(result.Violation.Error(), "\n")
					fmt.Fprintf(out, "seed %d: %s\n", result.Seed, headline)
				}
				if b.MaxFailures > 0 && len(report.Failures) >= b.MaxFailures {
					stop()
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	return report
}

// hangLimit is hundreds of times what a run takes. It is in processor time, since a busy machine may leave a batch waiting for longer.
const hangLimit = 2 * time.Minute

// watch runs a seed, and names it if a core loops for ever. Nothing can stop that but the process's end.
func (b Batch) watch(seed uint64, running *atomic.Int64) Result {
	running.Add(1)
	defer running.Add(-1)
	done := make(chan struct{})
	defer close(done)
	go func() {
		for share, before := time.Duration(0), processorTime(); share < hangLimit; {
			select {
			case <-done:
				return
			case <-time.After(hangLimit / 10):
			}
			now := processorTime()
			share, before = share+min((now-before)/time.Duration(max(running.Load(), 1)), hangLimit/10), now
		}
		debug.SetTraceback("all")
		panic(fmt.Sprintf("seed %d has run for %v", seed, hangLimit))
	}()
	return b.RunSeed(seed, Trace{})
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for bad arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (r *Report) add(result Result) {
	r.Simulated += result.Simulated
	if result.Violation != nil {
		r.Failures = append(r.Failures, result)
	} else {
		r.Clean++
	}
	for path, times := range result.Reached {
		r.Seeds[path] += min(times, 1)
		r.Times[path] += times
	}
}

// Print writes the paths that were reached, and the verdict.
func (r *Report) Print(out io.Writer) {
	fmt.Fprintf(out, "%8s %10s  %s\n", "seeds", "times", "reached")
	for _, path := range slices.Sorted(maps.Keys(r.Times)) {
		fmt.Fprintf(out, "%8d %10d  %s\n", r.Seeds[path], r.Times[path], path)
	}
	fmt.Fprintf(out, "%d seeds clean and %d failed, in %v of simulated time\n", r.Clean, len(r.Failures), r.Simulated.Round(time.Second))
}
