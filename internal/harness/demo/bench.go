package demo

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/harness/drill"
	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/fault"
	"tidewater/internal/harness/workload"
)

// BenchOptions add what Bench saves, and how it disturbs the lab.
type BenchOptions struct {
	Options
	// ResultFile, if set, gets the whole result as JSON.
	ResultFile string
	// ProfileDir, if set, gets each node's CPU profile of the measured time.
	ProfileDir string
	Slow       SlowSite
	// During, if set, names the chore that takes the place of the plan's duration.
	During string
	// Consoles has a console open at every node.
	Consoles bool
}

// SlowSite slows the links of one site, if it names one, for the first part of the measured time.
type SlowSite struct {
	Site  string
	Delay time.Duration
	Mbit  float64
	// Loss is a percentage.
	Loss float64
	For  time.Duration
}

func (s SlowSite) inflict(ctx context.Context, l *lab.Lab) error {
	lose := l.Disturb(s.Site, lab.Others, fault.Noise{Loss: s.Loss / 100})
	if err := errors.Join(l.Slow(s.Site, lab.Others, s.Delay), l.Cap(s.Site, lab.Others, s.Mbit), lose); err != nil {
		return err
	}
	select {
	case <-time.After(s.For):
	case <-ctx.Done():
	}
	return l.Heal()
}

// Bench starts a lab, loads it, measures a run and audits it. It prints the three figures that
// matter last, and none if the audit fails.
func Bench(ctx context.Context, o BenchOptions, out *os.File) error {
	if o.Plan.Duration < time.Second {
		return fmt.Errorf("the duration is %v; measure for a second or more", o.Plan.Duration)
	}
	if o.ProfileDir != "" {
		if err := os.MkdirAll(o.ProfileDir, 0o755); err != nil {
			return err
		}
	}
	if o.Slow.Site != "" {
		if !slices.Contains(lab.Sites[:], o.Slow.Site) || max(o.Slow.Delay.Seconds(), o.Slow.Mbit, o.Slow.Loss) <= 0 {
			return fmt.Errorf("cannot slow %q; give one of %v, and a delay, a cap or a loss", o.Slow.Site, lab.Sites)
		}
		// Otherwise its clients would move, and the other sites' figures would include their waits.
		o.Plan.Stay, o.Plan.Patience = true, 20*time.Second
	}
	chore, hasChore := chores[o.During]
	if hasChore {
		o.Plan.Duration = 0
	} else if o.During != "" {
		return fmt.Errorf("cannot measure during %q; give backup or restarts", o.During)
	}
	if hasChore && (o.ProfileDir != "" || o.Consoles) {
		return errors.New("profiles and consoles need a fixed duration; leave out --during")
	}
	return onStage(ctx, o.Options, out, func(s *stage) error {
		sending, endTraffic := context.WithCancel(ctx)
		defer endTraffic()
		s.printLines(out)
		var beside errgroup.Group
		printLine := s.traffic.OnSecond
		s.traffic.OnSecond = func(second workload.Second) {
			printLine(second)
			if second.At != max(1, int(o.Plan.Warmup.Seconds())) {
				return
			}
			if o.ProfileDir != "" {
				s.profile(ctx, &beside, o.ProfileDir, o.Plan.Duration)
			}
			if o.Slow.Site != "" {
				beside.Go(func() error { return o.Slow.inflict(ctx, s.lab) })
			}
			if o.Consoles {
				for _, n := range s.lab.Nodes {
					beside.Go(func() error { return watchConsole(ctx, n, o.Plan.Duration) })
				}
			}
			if hasChore {
				beside.Go(func() error {
					defer endTraffic()
					return chore.do(ctx, s, out)
				})
			}
		}
		records, err := drill.Run(sending, s.lab, s.traffic, out)
		if err != nil {
			return err
		}
		if err := beside.Wait(); err != nil {
			return err
		}
		for _, n := range s.lab.Nodes {
			if !n.Running() {
				return fmt.Errorf("node %s ended during the run:\n%s", n.Name, n.LogTail(10))
			}
		}
		result, err := s.judge(ctx, records, out)
		if err != nil {
			return err
		}
		var missed error
		if hasChore {
			missed = chore.judge(ctx, s, result, out)
		}
		fmt.Fprintf(out, "\n%.1f commits/s\n%v ms p99 above the floor, at the worst site\n%.1f us CPU/commit\n",
			result.CommitsPerSecond, result.P99AboveFloor, result.CPUPerCommit)
		if o.ResultFile == "" {
			return missed
		}
		text, err := json.Marshal(result)
		if err != nil {
			return err
		}
		return errors.Join(missed, os.WriteFile(o.ResultFile, append(text, '\n'), 0o644))
	})
}

func (s *stage) profile(ctx context.Context, group *errgroup.Group, dir string, d time.Duration) {
	for _, n := range s.lab.Nodes {
		group.Go(func() error {
			profile, err := n.Get(ctx, fmt.Sprintf("/debug/pprof/profile?seconds=%d", int(d.Seconds())))
			if err != nil {
				return fmt.Errorf("profile node %s: %w", n.Name, err)
			}
			return os.WriteFile(filepath.Join(dir, n.Name+".prof"), profile, 0o644)
		})
	}
}
