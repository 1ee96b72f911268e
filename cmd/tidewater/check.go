package main

import (
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater/internal/harness/check"
)

func init() { root.AddCommand(newCheck()) }

func newCheck() *cobra.Command {
	var options check.Options
	var saved string
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Test every promise from outside, under load and faults",
		Long: `Starts a lab, records what stock clients at three sites send and get back while faults happen,
and judges the record against each promise in docs/guarantees.md. If one is broken it exits 1, and
keeps the history and the lab's logs.

Faults: ` + strings.Join(check.FaultKinds(), ", ") + `.

With --aimed, more clients send the kinds of request behind past bugs, and the faults are the aimed ones:
those from late-node on, which "all" leaves out.

With --hostile there are no faults. A client with no privilege on the others' tables attacks a secure
lab instead, and the others' p99 must stay under 300 ms during each attack.

Attacks: ` + strings.Join(check.Attacks(), ", ") + ".",
		Example: `  tidewater check
  tidewater check --duration 30m --placement spread --clients 64
  tidewater check --faults kill-node,kill-site --trials 10
  tidewater check --aimed --trials 1
  tidewater check --aimed --faults all,aimed --duration 30m
  tidewater check --hostile
  tidewater check --hostile=names,parser --duration 1m
  tidewater check --dir /tmp/lab --faults none
  tidewater check --history /tmp/lab/history-7.jsonl.gz`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if saved != "" {
				return check.ReportFile(saved, cmd.OutOrStdout())
			}
			if !cmd.Flags().Changed("seed") {
				options.Seed = uint64(rand.Int32())
			}
			if options.Aimed && !cmd.Flags().Changed("faults") {
				options.Faults = []string{"aimed"}
			}
			if len(options.Hostile) > 0 && !cmd.Flags().Changed("faults") {
				options.Faults = []string{"none"}
			}
			if (len(options.Hostile) > 0 || options.Dir != "") && !cmd.Flags().Changed("load") {
				options.Load = 0
			}
			if options.Executable, err = os.Executable(); err != nil {
				return err
			}
			return check.Run(cmd.Context(), options, cmd.OutOrStdout())
		},
	}
	flags := cmd.Flags()
	flags.DurationVar(&options.Duration, "duration", 2*time.Minute, "how long new faults keep coming")
	// Off, so that a run has a known length; for a run that must meet every kind of fault. It has no journal entry; see
	// internal/harness/check/README.md.
	flags.IntVar(&options.Trials, "trials", 0, "instead of a duration, make each kind of fault this many times")
	flags.StringSliceVar(&options.Faults, "faults", []string{"all"}, "kinds of fault, or all, aimed or none")
	// With this the check caught past bugs that were put back, each in one run of 45 s.
	// It is off since it also replaces the usual faults. Give it in a second run, after a change to locks, portals or schema
	// changes. It has no journal entry.
	flags.BoolVar(&options.Large, "large", false, "add clients whose commits go in pieces, and others that must never see a part of one")
	flags.BoolVar(&options.Aimed, "aimed", false, "add clients that use queues, portals, named pipelines and nested schema changes; the faults are then aimed, unless given")
	// Off, since the check makes its own faults; for real machines, where it cannot. It has no journal entry; see
	// internal/harness/check/README.md.
	flags.StringArrayVar(&options.Outside, "outside", nil, "with --faults none, expect a fault that you make: `KIND,TARGET,TIME,DURATION`, as in lost,east-1,1800000000,40s; the kinds are lost, clock and slow")
	// This judges whether one client can harm the rest. It is off since it takes the place of the faults, and needs quiet cores.
	// Give it after a change to a limit. journal/neighbours.md has what it found, and journal/runs/checks.md its runs.
	flags.StringSliceVar(&options.Hostile, "hostile", nil, "instead of faults, have a hostile client make these attacks, or all")
	flags.Lookup("hostile").NoOptDefVal = "all"
	// This lets the check run beside a load whose feed no one client could follow. It is off since less is then judged. No gain
	// was measured, and it has no journal entry; see internal/harness/check/README.md.
	flags.BoolVar(&options.NoFeed, "no-feed", false, "do not read or judge tidewater.changes, as beside a heavy load")
	flags.DurationVar(&options.Hold, "hold", 12*time.Second, "the longest that a fault stays in force; the shortest is a third of it")
	flags.Uint64Var(&options.Seed, "seed", 0, "decides the faults and the transactions (default: random)")
	flags.IntVar(&options.Clients, "clients", 18, "connections that send transactions at each site")
	flags.Float64Var(&options.Load, "load", 500, "requests a second of Ferrolink's peak, held to the same pauses and audited; with --dir or --hostile, none unless given")
	flags.Float64Var(&options.Hot, "hot", 0.1, "the share of row accesses that go to a few hot rows")
	// config.Cluster says what spread is for, and why it is off. See journal/placement.md.
	flags.StringVar(&options.Placement, "placement", "auto", "the lab's placement: auto or spread")
	shortcutsFlag(flags, &options.Shortcuts)
	flags.IntVar(&options.NodesPerSite, "nodes-per-site", 3, "the lab's size")
	flags.StringVar(&options.Dir, "dir", "", "use this running lab instead of starting one; its check_* tables are replaced")
	flags.StringVar(&saved, "history", "", "judge this saved history again, and run nothing")
	cmd.MarkFlagsMutuallyExclusive("duration", "trials")
	cmd.MarkFlagsMutuallyExclusive("dir", "placement")
	cmd.MarkFlagsMutuallyExclusive("dir", "nodes-per-site")
	cmd.MarkFlagsMutuallyExclusive("dir", "shortcuts")
	return cmd
}
