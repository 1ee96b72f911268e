package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"tidewater/internal/base/poison"
	"tidewater/internal/base/shortcut"
	"tidewater/internal/harness/sim"
)

func init() { root.AddCommand(newSimulate()) }

func newSimulate() *cobra.Command {
	var batch sim.Batch
	var shortcuts shortcut.Modes
	var trace, messages bool
	cmd := &cobra.Command{
		Use:   "simulate",
		Short: "Run the protocol from seeds, with simulated clocks, networks and disks",
		Long: `Each seed makes a cluster, strikes it with faults while clients work, heals it, and checks every
promise. A seed replays its run exactly, on the same release. It exits 1 if any seed fails.`,
		Example: `  tidewater simulate --seeds 1000
  tidewater simulate --seed 4711 --trace`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			out := cmd.OutOrStdout()
			poison.Set(true)
			if cmd.Flags().Changed("shortcuts") {
				batch.Shortcuts = &shortcuts
			}
			if trace || messages {
				if result := batch.RunSeed(batch.First, sim.Trace{To: out, Messages: messages}); result.Violation != nil {
					return result.Violation
				}
				return nil
			}
			// A run keeps little and allocates much, so the default would collect all the time.
			// A limit on memory would do so too, for the few runs that keep more. The ballast is never touched, and takes none.
			debug.SetGCPercent(200)
			defer runtime.KeepAlive(make([]byte, (batch.Workers+1)*40<<20))
			report := batch.Run(cmd.Context(), out)
			report.Print(out)
			if len(report.Failures) > 0 {
				again := fmt.Sprintf("tidewater simulate --seed %d --trace", report.Failures[0].Seed)
				if batch.Lasting {
					again += " --lasting"
				} else if batch.Operator {
					again += " --operator"
				} else if batch.SQL {
					again += " --sql"
				}
				if batch.Shortcuts != nil {
					again += " --shortcuts " + shortcuts.String()
				}
				return fmt.Errorf("a promise was broken; see how with `%s`", again)
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&batch.First, "seed", 1, "the first seed")
	flags.IntVar(&batch.Seeds, "seeds", 100, "how many seeds to run")
	flags.IntVar(&batch.Workers, "workers", runtime.GOMAXPROCS(0), "how many to run at a time")
	flags.IntVar(&batch.MaxFailures, "max-failures", 10, "stop after this many have failed, or 0 for never")
	// These two find what the plain runs cannot: a cluster that goes on only once a fault heals, and a disk that is given up too
	// soon. They are off since each replaces the plain runs. Run both as well after a change to recovery. journal/runs/checks.md has
	// their runs. journal/simulator.md has the design, but only docs/internals/testing.md has these.
	flags.BoolVar(&batch.Lasting, "lasting", false, "leave faults in force, and require commits in spite of them")
	flags.BoolVar(&batch.Operator, "operator", false, "abandon and remove nodes, and destroy each disk that the cluster says it can spare")
	// One ordinary seed in four speaks SQL anyway. This is off since such seeds are slower, and seldom reach the cores' rarest
	// paths. Give it after a change to sessions, the planner or reruns. See journal/simulated-sql.md.
	flags.BoolVar(&batch.SQL, "sql", false, "have the clients of every seed speak SQL")
	shortcutsFlag(flags, &shortcuts)
	flags.Lookup("shortcuts").DefValue = "drawn by each seed"
	cmd.MarkFlagsMutuallyExclusive("sql", "lasting")
	cmd.MarkFlagsMutuallyExclusive("sql", "operator")
	// Off, since they run one seed and print much; for understanding a seed that has failed. See docs/internals/testing.md.
	flags.BoolVar(&trace, "trace", false, "run only the first seed, and print its faults, logs and transactions")
	flags.BoolVar(&messages, "messages", false, "like --trace, with every message between nodes")
	return cmd
}
