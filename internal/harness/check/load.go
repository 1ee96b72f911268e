package check

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"tidewater/internal/harness/check/history"
	"tidewater/internal/harness/workload"
)

const (
	loadCards = 20_000
	// caughtUp is the longest wait in a second in which the load has no backlog.
	caughtUp = time.Second
)

// A load is Ferrolink's peak, sent beside the check's own clients. Those wait for each answer, and so send less
// when the cluster is slow. This one does not, and feels the backlog that a pause leaves.
type load struct {
	run     *run
	targets workload.Targets
	// nodes is in the order in which the workload counts them.
	nodes []*node
	start history.Time
	// wait returns once the traffic has ended.
	wait func() (*workload.Record, error)

	mu      sync.Mutex
	longest map[loadSlot]history.LoadWait
}

// A loadSlot keeps its longest wait. It is a second in which requests ended, and the node to which they were first
// sent, or their site if it could not take them.
type loadSlot struct {
	second int
	target string
}

// startLoad returns once the traffic has begun. It ends with ctx.
func (r *run) startLoad(ctx context.Context) (*load, error) {
	l := &load{run: r, longest: map[loadSlot]history.LoadWait{}}
	o := workload.RunOptions{OnSettled: l.note, Quiesce: workload.LongestWork}
	o.Workload, o.Rate, o.Hedge, o.Seed, o.Sample = workload.Peak, r.options.Load, workload.DefaultHedge, r.options.Seed, 10
	for _, site := range workload.Sites {
		for _, n := range r.lab.within(site) {
			l.nodes = append(l.nodes, n)
			if err := errors.Join(o.Targets.Add(site, n.SQL), o.Ready.Add(site, n.HTTP+"/readyz")); err != nil {
				return nil, err
			}
		}
	}
	l.targets = o.Targets
	if err := workload.Init(ctx, workload.InitOptions{Targets: o.Targets, Cards: loadCards, Drop: true}); err != nil {
		return nil, err
	}

	began, ended := make(chan struct{}), make(chan struct{})
	o.OnClock = func(start time.Time) {
		l.start = start.Sub(r.rec.start)
		close(began)
	}
	var record *workload.Record
	var err error
	l.wait = func() (*workload.Record, error) {
		<-ended
		return record, err
	}
	go func() {
		defer close(ended)
		record, err = workload.Run(ctx, o)
	}()
	select {
	case <-began:
		return l, nil
	case <-ended:
		return nil, err
	}
}

func (l *load) note(s workload.Settled) {
	w := history.LoadWait{Begin: l.start + s.Due, End: l.start + s.End, Failed: !s.Succeeded}
	slot := loadSlot{int(w.End / time.Second), workload.Sites[s.Origin]}
	if s.Node >= 0 && s.Site == s.Origin {
		slot.target = l.nodes[s.Node].Name
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if known, ok := l.longest[slot]; !ok || w.Wait() > known.Wait() {
		l.longest[slot] = w
	}
}

// behind reports whether the last whole second had a long wait, or no answer.
func (l *load) behind() bool {
	second, answered := int(l.run.rec.now()/time.Second)-1, false
	targets := append(l.run.lab.names("all"), l.run.lab.sites...)
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, target := range targets {
		w, ok := l.longest[loadSlot{second, target}]
		if ok && w.Wait() > caughtUp {
			return true
		}
		answered = answered || ok
	}
	return !answered
}

// awaitCatchUp keeps one fault's backlog from being charged to the next. It excuses nothing meanwhile.
func (l *load) awaitCatchUp(ctx context.Context, f history.Fault) error {
	for l.behind() && sleep(ctx, backOff) {
		if l.run.rec.now()-f.Recovered > recoveryLimit {
			l.run.rec.notice(history.Recovery, "%s at %s: the load had not caught up %v after every node served again",
				f.Kind, history.Format(f.Begin), recoveryLimit)
			return errStalled
		}
	}
	return nil
}

// finish audits the load once its traffic has ended, and adds its waits to the history.
func (l *load) finish(ctx context.Context) error {
	record, err := l.wait()
	if err != nil {
		return err
	}
	l.run.rec.update(func(h *history.History) {
		for slot, w := range l.longest {
			w.Nodes = l.run.lab.names(slot.target)
			h.Load = append(h.Load, w)
		}
	})
	report, err := workload.Audit(ctx, workload.AuditOptions{Targets: l.targets, Records: []*workload.Record{record}})
	if errors.Is(err, workload.ErrAuditFailed) {
		l.run.rec.notice(history.Audit, "the audit of the load %v", report)
		return nil
	} else if err == nil {
		fmt.Fprintln(l.run.out, "the audit of the load", report)
	}
	return err
}
