// Package drill makes troubles on a lab while Ferrolink runs there, and judges what its clients feel.
//
// Run follows the schedule of a rough run. Table runs trials back to back, each of one of the cases in cases.go,
// and holds each part of a trial to the limits of its row in docs/operate/failures.md.
package drill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"sync"
	"time"

	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/workload"
)

// longestTrial sizes the room for a trial's requests. Growing it would hold up the clients.
const longestTrial = 2 * time.Minute

// A drill is a load on a lab, and one goroutine that disturbs it.
type drill struct {
	lab *lab.Lab
	rtt workload.RTT
	// rate is in requests a second.
	rate float64
	// start is when the load's warm-up began.
	start time.Time
	// lifted is when a fault last ended.
	lifted time.Time

	mu sync.Mutex
	// settled holds the requests that have ended since the last trial was judged.
	settled []workload.Settled
}

func (d *drill) now() time.Duration { return time.Since(d.start) }

func (d *drill) add(s workload.Settled) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.settled = append(d.settled, s)
}

// requests is valid until forget.
func (d *drill) requests() []workload.Settled {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.settled
}

// allNodesUsed reports whether each node has lately had a request. Clients take a while to come back to one.
func (d *drill) allNodesUsed() bool {
	used, since := make([]bool, len(d.lab.Nodes)), d.now()-time.Second
	for _, r := range slices.Backward(d.requests()) {
		if r.End < since {
			break
		}
		if r.Node >= 0 {
			used[r.Node] = true
		}
	}
	return !slices.Contains(used, false)
}

// forget keeps only what the next trial needs of the time before it.
func (d *drill) forget() {
	d.mu.Lock()
	defer d.mu.Unlock()
	since := d.now() - time.Second
	old := sort.Search(len(d.settled), func(i int) bool { return d.settled[i].End >= since })
	d.settled = append(d.settled[:0], d.settled[old:]...)
}

// beside runs the traffic, and disturb beside it. A plan with no duration lasts as long as disturb does.
func beside(ctx context.Context, l *lab.Lab, o workload.RunOptions, disturb func(context.Context, *drill, workload.Plan) error) ([]*workload.Record, error) {
	d := &drill{lab: l, rtt: o.RTT, rate: o.Rate, settled: make([]workload.Settled, 0, int(o.Rate*longestTrial.Seconds()))}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var plan workload.Plan
	var disturbing sync.WaitGroup
	var failure error
	announce := o.OnStart
	o.OnStart = func(p workload.Plan) {
		if plan = p; announce != nil {
			announce(p)
		}
	}
	o.OnSettled = d.add
	o.OnClock = func(start time.Time) {
		d.start = start
		disturbing.Go(func() {
			if failure = disturb(ctx, d, plan); failure != nil || plan.Duration == 0 {
				stop()
			}
		})
	}
	records, err := workload.RunAll(ctx, o)
	disturbing.Wait()
	// A node that was stopped or cut off may yet commit a request that its client gave up long ago.
	time.Sleep(time.Until(d.lifted.Add(o.Quiesce)))
	if errors.Is(failure, context.Canceled) {
		failure = nil // An interrupted run ends in order, and can be audited.
	}
	return records, errors.Join(err, failure)
}

// Traffic returns the options of a load on all of a lab's nodes, but for its plan.
func Traffic(l *lab.Lab) (o workload.RunOptions, err error) {
	o.RTT, o.HTTP = workload.RTTOf(l.RTT), l.HTTPClient()
	for _, n := range l.Nodes {
		err = errors.Join(err, o.Targets.Add(n.Site, n.SQL), o.Ready.Add(n.Site, n.HTTP+"/readyz"))
		o.Metrics = append(o.Metrics, n.HTTP+"/metrics")
	}
	return o, err
}

// Generator returns the command that starts one more process of a load on a lab.
func Generator(l *lab.Lab) ([]string, error) {
	program, err := l.Program()
	return []string{program, "workload", "generate", "--lab", l.Dir()}, err
}

// Run is workload.RunAll on a lab. If the plan is a rough one it makes the troubles, and prints what each did to the clients.
func Run(ctx context.Context, l *lab.Lab, o workload.RunOptions, out io.Writer) ([]*workload.Record, error) {
	if o.TroubleEvery == 0 {
		return workload.RunAll(ctx, o)
	}
	return beside(ctx, l, o, func(ctx context.Context, d *drill, plan workload.Plan) error {
		for _, trouble := range plan.Troubles {
			t := d.newTrial(ctx, 0)
			t.wait(trouble.At - d.now())
			if trouble.Target == workload.Adjudicator {
				trouble.Target = t.node(adjudicator)
			}
			var struck []string
			if trouble.Kind != workload.PacketLoss {
				struck = []string{trouble.Target}
			}
			t.watch(nil, trouble.String(), struck...)
			t.inflict(trouble)
			t.wait(trouble.At + trouble.Lasts - d.now())
			t.watch(nil, "its end", struck...)
			t.lift()
			t.wait(trouble.At + plan.TroubleEvery*5/6 - d.now())
			if err := t.finish(); err != nil {
				return fmt.Errorf("%v: %w", trouble, err)
			}
			for _, p := range t.parts {
				fmt.Fprintln(out, "trouble:", p)
			}
		}
		return nil
	})
}
