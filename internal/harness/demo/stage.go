// Package demo runs Ferrolink on a lab of its own, from start to clean-up: for a person to watch and
// disturb (Run), or to measure (Bench).
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/term"

	"tidewater/internal/harness/drill"
	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/workload"
)

// Options say what to run, and on what lab.
type Options struct {
	Lab   lab.Options
	Plan  workload.Plan
	Cards int64
	// Generators is as in workload.RunOptions.
	Generators int
}

// A stage is a running lab with Ferrolink's data loaded.
type stage struct {
	lab *lab.Lab
	// traffic lacks only its callbacks.
	traffic workload.RunOptions
	// disturbed is whether someone caused a fault.
	disturbed bool
}

// onStage calls play with a stage that is gone afterwards. If anything fails, the nodes' logs are
// kept, since they are all that is left to say why. So is their data, if that is what is wrong.
func onStage(ctx context.Context, o Options, out *os.File, play func(*stage) error) (err error) {
	dir, err := os.MkdirTemp("", "tidewater-")
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "starting %d nodes in %s\n", len(lab.Sites)*o.Lab.NodesPerSite, dir)
	o.Lab.Tied = true
	l, err := lab.Up(ctx, dir, o.Lab)
	if err != nil {
		return errors.Join(err, os.RemoveAll(dir))
	}
	defer func() {
		if err == nil || errors.Is(err, context.Canceled) {
			err = errors.Join(err, l.Destroy())
			return
		}
		err = errors.Join(fmt.Errorf("%w\nthe nodes' logs are in %s", err, dir), l.Kill(lab.All))
		if errors.Is(err, workload.ErrAuditFailed) {
			return
		}
		for _, n := range l.Nodes {
			err = errors.Join(err, os.RemoveAll(n.Data))
		}
	}()
	fmt.Fprintf(out, "every site commits; round trips of %v, %v and %v ms; clocks off by up to %v (seed %d)\n",
		l.RTT[0], l.RTT[1], l.RTT[2], o.Lab.Skew, l.Seed)

	s := &stage{lab: l}
	if s.traffic, err = drill.Traffic(l); err != nil {
		return err
	}
	if o.Plan.RTT = s.traffic.RTT; o.Plan.Aged() && !filepath.IsAbs(o.Plan.Aging.Exports) {
		o.Plan.Aging.Exports = filepath.Join(dir, o.Plan.Aging.Exports)
	}
	s.traffic.Plan, s.traffic.Generators = o.Plan, o.Generators
	if s.traffic.Command, err = drill.Generator(l); err != nil {
		return err
	}
	if o.Plan.Hedge > 0 || o.Plan.TroubleEvery > 0 {
		s.traffic.Quiesce = workload.LongestWork
	}
	fmt.Fprintln(out, "loading the tables")
	err = workload.Init(ctx, workload.InitOptions{
		Targets: s.traffic.Targets, Workload: o.Plan.Workload, Guarded: o.Plan.Guarded, UUIDs: o.Plan.UUIDs, Aged: o.Plan.Aged(), Cards: o.Cards, Loads: o.Plan.Loads,
		Progress: workload.ProgressBar(out, isTerminal(out)),
	})
	if err != nil {
		return err
	}
	return play(s)
}

func targetsOf(l *lab.Lab) (targets workload.Targets, err error) {
	for _, n := range l.Nodes {
		err = errors.Join(err, targets.Add(n.Site, n.SQL))
	}
	return targets, err
}

func isTerminal(f *os.File) bool { return term.IsTerminal(int(f.Fd())) }

// printLines makes the traffic print its plan, and then a line a second.
func (s *stage) printLines(out io.Writer) {
	s.traffic.OnStart = func(p workload.Plan) { p.Announce(out) }
	s.traffic.OnSecond = func(second workload.Second) { fmt.Fprintln(out, second) }
}

// judge audits every site against the records of a run, and returns the result if they pass.
func (s *stage) judge(ctx context.Context, records []*workload.Record, out io.Writer) (*workload.Result, error) {
	result, err := workload.Summarize(records...)
	if err != nil {
		return nil, err
	}
	fmt.Fprintln(out, "auditing every site")
	if result.Audit, err = workload.Audit(ctx, workload.AuditOptions{Targets: s.traffic.Targets, Records: records}); err != nil {
		return nil, err
	}
	fmt.Fprintln(out)
	result.WriteTable(out)
	return result, nil
}
