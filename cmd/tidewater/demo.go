package main

import (
	"os"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"tidewater/internal/harness/demo"
	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/workload"
)

func init() { root.AddCommand(newDemo(), newBench()) }

func newDemo() *cobra.Command {
	o := demo.Options{Lab: lab.Defaults(), Plan: workload.Plan{Workload: workload.Peak, Warmup: 2 * time.Second}}
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Watch a fare system run on three sites, and break things",
		Long: `Start a lab, load Ferrolink's cards, and send fares and top-ups from three sites, with a live table.
One key cuts a site off, kills a node or steps a clock, while the money is counted again and again.
At the end, every site is audited against what the clients were told.`,
		Example: "  tidewater demo\n  tidewater demo --duration 20s --rate 5000",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return demo.Run(cmd.Context(), o, os.Stdin, os.Stdout) },
	}
	f := cmd.Flags()
	f.DurationVar(&o.Plan.Duration, "duration", 0, "end by itself after this much traffic")
	f.Float64Var(&o.Plan.Rate, "rate", float64(min(100*runtime.NumCPU(), 2000)), "requests a second; the default goes by this machine's cores")
	f.Int64Var(&o.Cards, "cards", 20_000, "how many cards to load")
	labFlags(f, &o.Lab)
	return cmd
}

func newBench() *cobra.Command {
	o := demo.BenchOptions{Options: demo.Options{Lab: lab.Defaults()}}
	o.Lab.FewSpotChecks = true
	var mix mixFlags
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Start a lab, measure a workload on it, audit it and clean up",
		Long: `Start a lab, measure a workload on it, audit it and clean up. The last three lines are the commits a
second, the worst site's p99 above its floor, and the CPU a commit summed over all nodes.

` + workload.LoadsHelp,
		Example: "  tidewater bench --workload peak --rate 20000 --cards 1000000 --links 70,110,150 --duration 60s",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := mix.apply(&o.Plan, cmd.Flags().Changed); err != nil {
				return err
			}
			return demo.Bench(cmd.Context(), o, os.Stdout)
		},
	}
	f := cmd.Flags()
	mix.define(f)
	mix.defineRough(f, &o.Plan)
	f.Float64Var(&o.Plan.Rate, "rate", 1000, "requests a second")
	f.Float64Var(&o.Plan.Reads, "reads", 0, "reads for each request, on top of the rate; 9 makes 90% of all reads (default 0.1)")
	f.Int64Var(&o.Cards, "cards", 100_000, "how many cards to load")
	f.DurationVar(&o.Plan.Duration, "duration", 30*time.Second, "how long to measure, after the warm-up")
	f.DurationVar(&o.Plan.Warmup, "warmup", 5*time.Second, "how long to send traffic first")
	f.IntVar(&o.Plan.Connections, "connections", 0, "connections in all (default: enough for the rate)")
	// workload.Plan says what the storm, the surge and --drop-refused are for, and why they are off.
	f.IntVar(&o.Plan.StormClients, "storm-clients", 0, "clients of a storm, alone (default 3000) or beside the workload")
	f.Int64Var(&o.Plan.StormCards, "storm-cards", 0, "cards that they share (default: all 2000 fleet cards)")
	f.BoolVar(&o.Plan.StormForUpdate, "storm-for-update", false, "the storm reads each card FOR UPDATE")
	f.BoolVar(&o.Plan.DropRefused, "drop-refused", false, "do not retry a request that was refused as overload")
	f.Float64Var(&o.Plan.SurgeRate, "surge", 0, "send so many requests a second instead, as the measured time begins")
	f.DurationVar(&o.Plan.SurgeFor, "surge-for", 0, "how long the surge lasts")
	// Off, since the usual figures are for healthy links; for measuring what one slow site costs the others. See
	// journal/slow-site.md.
	f.StringVar(&o.Slow.Site, "slow", "", "slow this `site`'s links as the measured time begins; its clients stay there")
	f.DurationVar(&o.Slow.Delay, "slow-delay", 0, "by adding this to each direction")
	f.Float64Var(&o.Slow.Mbit, "slow-mbit", 0, "by capping each direction at so many Mbit/s")
	f.Float64Var(&o.Slow.Loss, "slow-loss", 0, "by losing this `percentage` of the packets, each way")
	f.DurationVar(&o.Slow.For, "slow-for", 20*time.Second, "how long they stay slow")
	// These two add an operator's work, and are off so that the usual figures are of the traffic alone. Give them to measure its
	// cost: metrics and consoles took 0.57% of the CPU (322075e, journal/runs/lab.md). See journal/operations.md.
	f.StringVar(&o.During, "during", "", "measure for as long as this `chore` takes, and judge it: backup, which is then restored, or restarts of all nodes")
	f.BoolVar(&o.Consoles, "consoles", false, "poll every node as an open console does")
	// These two only add files, and are off so that a run leaves none. Give them to plot a run, or to see where its CPU goes.
	f.StringVar(&o.ResultFile, "json", "", "also write the whole result to this `file`")
	f.StringVar(&o.ProfileDir, "profile", "", "save each node's CPU profile in this `folder`")
	generatorFlags(f, &o.Options)
	labFlags(f, &o.Lab)
	f.Var(f.Lookup("rtt").Value, "links", "the same as --rtt, in `ms`")
	f.Lookup("links").DefValue = f.Lookup("rtt").DefValue
	return cmd
}
