package main

import (
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater/internal/harness/demo"
	"tidewater/internal/harness/drill"
	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/workload"
)

func init() { root.AddCommand(newDrill()) }

func newDrill() *cobra.Command {
	o := demo.Options{Lab: lab.Defaults(), Plan: workload.Plan{Workload: workload.Peak, Warmup: 3 * time.Second, Sample: 10}}
	o.Lab.NodesPerSite = 4
	o.Lab.Cluster.RepairAfter = 30 * time.Second // Each trial of a repair waits that long.
	var trials drill.Options
	var jsonFile string
	cmd := &cobra.Command{
		Use:   "drill",
		Short: "Start a lab, and measure what each fault does to the clients of a load",
		Long: `Start a lab, run peak on all its nodes, and make faults back to back. Each trial is printed with what the
clients of the other nodes felt, and is held to its row's limits in docs/operate/failures.md. The run ends with an audit.

Cases: ` + strings.Join(drill.Cases(), ", ") + ".",
		Example: `  tidewater drill --rate 20000 --trials 10
  tidewater drill --cases '2,stutter-*' --trials 3 --explain
  tidewater drill --trials 0 --calm 10m`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if jsonFile != "" {
				file, err := os.Create(jsonFile)
				if err != nil {
					return err
				}
				defer file.Close()
				trials.JSON = file
			}
			if o.Plan.Connections == 0 {
				o.Plan.Connections = 60 + int(o.Plan.Rate*0.8) // so that one site can carry all
			}
			return demo.Drill(cmd.Context(), o, trials, os.Stdout)
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringSliceVar(&trials.Cases, "cases", nil, "rows by number, and cases by name or pattern (default: all)")
	f.IntVar(&trials.Trials, "trials", 10, "trials of each case")
	f.IntVar(&trials.First, "first", 1, "the number of the first trial, which decides targets and gaps")
	// Off, since it adds its length to the run; for seeing whether roles move with no fault. See docs/operate/failures.md, and
	// journal/hedging.md.
	f.DurationVar(&trials.Calm, "calm", 0, "first count the changes of role in this long with no fault")
	// These two only add output, and are off to keep it short. Give them to look into a miss, or to keep the trials.
	f.BoolVar(&trials.Explain, "explain", false, "print what the nodes logged during each miss")
	f.StringVar(&jsonFile, "json", "", "also write the trials to this `file`, one a line")
	f.Float64Var(&o.Plan.Rate, "rate", 2000, "requests a second")
	f.Int64Var(&o.Cards, "cards", 100_000, "how many cards to load")
	f.IntVar(&o.Plan.Connections, "connections", 0, "connections in all (default: four fifths of the rate, plus 60)")
	f.DurationVar(&o.Plan.Hedge, "hedge", workload.DefaultHedge, hedgeHelp)
	generatorFlags(f, &o)
	labFlags(f, &o.Lab)
	return cmd
}
