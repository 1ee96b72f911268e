package workload

import (
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"
)

// newsInterval is how often a generator tells its parent what has happened.
const newsInterval = 20 * time.Millisecond

// An assignment is the first thing that a generator reads. The second is the time of the start, and the end of its
// input ends its run.
type assignment struct {
	Plan           Plan
	Targets, Ready Targets
	Part           int
	Metrics        []string
	Quiesce        time.Duration
	TellSettled    bool
}

// news is what a generator writes: first that it is Ready, and last its Record.
type news struct {
	Ready   bool
	Settled []Settled
	Seconds []secondCounts
	Record  *Record
}

// A reporter gathers news from any goroutine, so that no client waits for the parent.
type reporter struct {
	mu      sync.Mutex
	pending *news
}

func (r *reporter) add(change func(*news)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.pending == nil {
		r.pending = new(news)
	}
	change(r.pending)
}

func (r *reporter) flush(to *gob.Encoder) error {
	r.mu.Lock()
	n := r.pending
	r.pending = nil
	r.mu.Unlock()
	if n == nil {
		return nil
	}
	return to.Encode(n)
}

// Generate is one of the processes that RunAll starts. It talks with RunAll through in and out.
func Generate(ctx context.Context, in io.Reader, out io.Writer, client *http.Client) error {
	from, to := gob.NewDecoder(in), gob.NewEncoder(out)
	var a assignment
	if err := from.Decode(&a); err != nil {
		return fmt.Errorf("no assignment came (%w); this command is started by bench and drill, not by hand", err)
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	start := make(chan time.Time, 1)
	go func() {
		defer stop()
		var at time.Time
		if from.Decode(&at) == nil {
			start <- at
			from.Decode(&at) // returns as the input ends
		}
	}()

	var r reporter
	o := RunOptions{Plan: a.Plan, Targets: a.Targets, Ready: a.Ready, Part: a.Part, Metrics: a.Metrics, Quiesce: a.Quiesce, HTTP: client}
	o.onCounts = func(c secondCounts) { r.add(func(n *news) { n.Seconds = append(n.Seconds, c) }) }
	if a.TellSettled {
		o.OnSettled = func(s Settled) { r.add(func(n *news) { n.Settled = append(n.Settled, s) }) }
	}
	o.agreeOnStart = func() (time.Time, error) {
		r.add(func(n *news) { n.Ready = true })
		select {
		case at := <-start:
			return at, nil
		case <-ctx.Done():
			return time.Time{}, ctx.Err()
		}
	}

	reporting, stopReporting := context.WithCancel(context.WithoutCancel(ctx))
	var flushing sync.WaitGroup
	flushing.Go(func() {
		for sleep(reporting, newsInterval) {
			if r.flush(to) != nil {
				stop()
			}
		}
	})
	record, err := Run(ctx, o)
	stopReporting()
	flushing.Wait()
	if err != nil {
		return err
	}
	r.add(func(n *news) { n.Record = record })
	return r.flush(to)
}
