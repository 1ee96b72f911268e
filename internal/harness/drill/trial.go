package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/fault"
	"tidewater/internal/harness/workload"
	"tidewater/internal/server/status"
)

const (
	// recoveryLimit is how long the cluster has to become whole again.
	recoveryLimit = 90 * time.Second
	// calmFor is how long it must then stay so.
	calmFor = 1500 * time.Millisecond
	// lookEvery is how often a trial asks for the status, while it waits for something.
	lookEvery = 200 * time.Millisecond
)

// A trial is one disturbance, in parts that are judged apart. Its methods are the words in which cases.go
// tells each. After the first error they do nothing, except that lift still undoes what was done.
type trial struct {
	*drill
	ctx context.Context
	// number varies the target from one trial of a case to the next.
	number int
	parts  []*Part
	// away holds the targets that may be unable to tell the status.
	away []string
	undo []func() error
	err  error
}

func (d *drill) newTrial(ctx context.Context, number int) *trial {
	return &trial{drill: d, ctx: ctx, number: number}
}

// do takes a step, and leaves its undoing, if it has any, to lift.
func (t *trial) do(step, undo func() error) {
	if t.err != nil {
		return
	}
	if t.err = step(); undo != nil {
		t.undo = append(t.undo, undo)
	}
}

// on binds one of the lab's actions to a target.
func on(target string, action func(string) error) func() error {
	return func() error { return action(target) }
}

func (t *trial) lift() {
	for _, undo := range slices.Backward(t.undo) {
		t.err, t.lifted = errors.Join(t.err, undo()), time.Now()
	}
	t.undo = nil
}

func (t *trial) wait(d time.Duration) {
	t.do(func() error {
		select {
		case <-time.After(d):
			return nil
		case <-t.ctx.Done():
			return t.ctx.Err()
		}
	}, nil)
}

func (t *trial) kill(target string)  { t.do(on(target, t.lab.Kill), on(target, t.lab.Start)) }
func (t *trial) pause(target string) { t.do(on(target, t.lab.Pause), on(target, t.lab.Resume)) }

func (t *trial) cut(target string) {
	t.do(func() error { return t.lab.Cut(target, lab.Others) }, t.lab.Heal)
}

func (t *trial) stutter(target string) {
	ctx, stop := context.WithCancel(t.ctx)
	ended := make(chan error, 1)
	go func() { ended <- t.lab.Stutter(ctx, target, workload.StutterStop, workload.StutterEvery) }()
	t.undo = append(t.undo, func() error {
		stop()
		return <-ended
	})
}

func (t *trial) inflict(trouble workload.Trouble) {
	l, target := t.lab, trouble.Target
	switch trouble.Kind {
	case workload.Silence:
		t.pause(target)
	case workload.PowerLoss:
		t.do(on(target, l.PowerOff), on(target, l.Start))
	case workload.SlowNetwork:
		t.do(func() error { return l.SlowOneWay(target, lab.Others, workload.NetworkDelay) }, l.Heal)
	case workload.Stutter:
		t.stutter(target)
	case workload.SlowDisk:
		t.do(func() error { return l.SlowDisk(target, workload.SyncDelay) }, l.Heal)
	case workload.ClockStep:
		t.do(func() error { return l.StepClock(target, trouble.Step) }, func() error { return l.StepClock(target, -trouble.Step) })
	case workload.PacketLoss:
		t.do(func() error { return l.Disturb(target, trouble.OtherEnd, fault.Noise{Loss: workload.LossShare}) }, l.Heal)
	}
}

// status returns the cluster as some node sees it that the trial has left alone. An earlier trial may have struck
// that node, so it asks them in turn until one has read its disk and knows an epoch.
func (t *trial) status() *status.Report {
	struck := t.nodesOf(t.away)
	for began := t.now(); t.err == nil; t.wait(lookEvery) {
		var failures error
		for i, n := range t.lab.Nodes {
			if struck[i] {
				continue
			}
			report, err := t.statusAt(n)
			if err == nil {
				return report
			}
			failures = errors.Join(failures, err)
		}
		if t.now()-began > recoveryLimit {
			t.err = fmt.Errorf("after %v no node tells the status: %w", recoveryLimit, failures)
		}
	}
	return new(status.Report)
}

func (t *trial) statusAt(n lab.Node) (*status.Report, error) {
	client, err := t.lab.Admin(n)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(t.ctx, recoveryLimit)
	defer cancel()
	report, err := client.Status(ctx)
	if err == nil && report.Epoch == 0 {
		return nil, fmt.Errorf("node %s knows no epoch yet", n.Name)
	}
	return report, err
}

// nodesOf says of each of the lab's nodes whether it belongs to one of some targets.
func (d *drill) nodesOf(targets []string) []bool {
	within := make([]bool, len(d.lab.Nodes))
	for i, n := range d.lab.Nodes {
		within[i] = slices.Contains(targets, n.Name) || slices.Contains(targets, n.Site)
	}
	return within
}

// watch ends the part that is in progress, and begins one in which the targets' own clients are counted apart.
func (t *trial) watch(row *Row, what string, targets ...string) {
	t.away = append(t.away, targets...)
	report := t.endPart()
	t.parts = append(t.parts, &Part{Row: row, What: what, Targets: targets, Trial: t.number + 1, Begin: t.now(), opening: report})
}

func (t *trial) endPart() *status.Report {
	report := t.status()
	if len(t.parts) > 0 && t.err == nil {
		t.parts[len(t.parts)-1].end(t.now(), report)
	}
	return report
}

// await returns once a condition has held for some time, with no change of roles.
func (t *trial) await(what string, lasting time.Duration, holds func(*status.Report) bool) {
	began := t.now()
	since, last := began, t.status()
	for t.err == nil {
		report := t.status()
		switch {
		case !holds(report) || report.Revision != last.Revision:
			since, last = t.now(), report
		case t.now()-since >= lasting:
			return
		}
		if t.now()-began > recoveryLimit {
			t.err = errors.Join(t.err, fmt.Errorf("after %v there is still no %s:\n%v", recoveryLimit, what, report))
		}
		t.wait(lookEvery)
	}
}

// awaitCalm returns once the cluster is healthy and has clients at every node, as many voters as it had, and its
// adjudicators where they were.
func (t *trial) awaitCalm() {
	before := t.status()
	if len(t.parts) > 0 {
		before = t.parts[0].opening
	}
	t.await("calm", calmFor, func(r *status.Report) bool {
		asBefore := homeOf(r) == homeOf(before) && len(holders(r, voter)) >= len(holders(before, voter))
		return r.Health == status.Healthy && asBefore && t.allNodesUsed()
	})
}

// finish undoes what is left, and judges the parts.
func (t *trial) finish() error {
	t.lift()
	t.endPart()
	if t.err != nil {
		return t.err
	}
	for _, p := range t.parts {
		p.measure(t.drill)
	}
	t.forget()
	return nil
}
