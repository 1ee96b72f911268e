package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tidewater/internal/base/shortcut"
	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/fault"
)

var labCommand = &cobra.Command{
	Use:   "lab",
	Short: "Run a whole cluster on this machine, with faults on demand",
	Long: `Run a whole cluster on this machine, with faults on demand.

Each node is its own process, with real sockets and files, behind links as slow as those between real
sites and with a clock that is really wrong. A TARGET is a node (east-1), a site (east) or all.
Commands may run beside each other, and return once they have taken effect.`,
	Example: `  tidewater lab up --dir /tmp/lab
  tidewater lab cut --dir /tmp/lab central
  tidewater lab heal --dir /tmp/lab
  tidewater lab down --dir /tmp/lab`,
	Args: cobra.NoArgs, // so that a misspelt command fails
	RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
}

var labDir = labCommand.PersistentFlags().String("dir", "tidewater-lab", "the lab's folder")

func init() {
	root.AddCommand(labCommand)
	labCommand.AddCommand(
		newLabUp(), newLabKill(), newLabCut(), newLabSlow(), newLabStutter(), newLabDisk(), newLabClock(),
		labAction("down", "Stop every node, and keep the data", "", cobra.NoArgs,
			func(l *lab.Lab, _, _ string) error { return l.Down() }),
		labAction("start TARGET", "Start nodes again on the same ports, without waiting for them to catch up", "east-1", cobra.ExactArgs(1),
			func(l *lab.Lab, target, _ string) error { return l.Start(target) }),
		labAction("pause TARGET", "Stop nodes with SIGSTOP", "east-1", cobra.ExactArgs(1),
			func(l *lab.Lab, target, _ string) error { return l.Pause(target) }),
		labAction("resume TARGET", "Wake nodes with SIGCONT", "all", cobra.ExactArgs(1),
			func(l *lab.Lab, target, _ string) error { return l.Resume(target) }),
		labAction("heal", "End all cuts, slowness and disk faults", "", cobra.NoArgs,
			func(l *lab.Lab, _, _ string) error { return l.Heal() }),
	)
}

// labAction returns a command that acts on an existing lab and up to two targets.
func labAction(use, short, example string, args cobra.PositionalArgs, act func(l *lab.Lab, first, second string) error) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: args, RunE: func(_ *cobra.Command, targets []string) error {
		l, err := lab.Open(*labDir)
		if err != nil {
			return err
		}
		targets = append(targets, lab.Others, lab.Others)
		return act(l, targets[0], targets[1])
	}}
	cmd.Example = strings.TrimRight(fmt.Sprintf("  tidewater lab %s --dir /tmp/lab %s", cmd.Name(), example), " ")
	return cmd
}

// labFlags adds the flags that describe a new lab.
func labFlags(f *pflag.FlagSet, o *lab.Options) {
	f.IntVar(&o.NodesPerSite, "nodes-per-site", o.NodesPerSite, "nodes in each of the three sites")
	f.Float64SliceVar(&o.RTT, "rtt", o.RTT, "round trips in `ms`: east to central, central to west, east to west")
	f.Lookup("rtt").DefValue = fmt.Sprintf("%v,%v,%v", o.RTT[0], o.RTT[1], o.RTT[2])
	f.DurationVar(&o.Skew, "skew", o.Skew, "how far clocks are from true time, at most")
	f.Uint64Var(&o.Seed, "seed", o.Seed, "decides how each clock is wrong (default: a fresh one)")
	// Off, so that a lab has the whole machine; for overloading one with a load that the rest can send, as in journal/overload.md.
	f.IntVar(&o.Cores, "cores", o.Cores, "confine all nodes together to so many cores")
	// Off, so that clients need no password or certificate; for testing logins, or measuring what production pays. node.Security
	// has the figures, from journal/runs/lab.md and journal/wake-ups.md.
	f.BoolVar(&o.Secure, "secure", o.Secure, "use TLS everywhere, and a password; lab.json has it")
	shortcutsFlag(f, &o.Shortcuts)
	c := &o.Cluster
	// config.Cluster says what the other values of these three gain and cost, and names their journal entries.
	f.StringVar(&c.Placement, "placement", c.Placement, "auto gathers the adjudicators where commits are fastest; spread makes every node one")
	f.StringVar(&c.SecondCopies, "second-copies", c.SecondCopies, "which sites keep each row on two nodes: home, everywhere or nowhere")
	f.IntVar(&c.Adjudicators, "adjudicators", c.Adjudicators, "how many nodes adjudicate under auto")
	f.DurationVar(&c.RepairAfter, "repair-after", c.RepairAfter, "how long a node may be away before others take over its data")
	f.DurationVar(&c.HistoryAge, "history-age", c.HistoryAge, "how long history is kept for the change feed")
	f.IntVar(&c.HistoryMiB, "history-mib", c.HistoryMiB, "how much history a node keeps")
	f.IntVar(&c.RowMemoryMiB, "row-memory-mib", c.RowMemoryMiB, "the most memory for an adjudicator's table of rows; 0 is up to a quarter of the machine's")
	f.IntVar(&c.CacheMiB, "cache-mib", c.CacheMiB, "the size of each node's block cache")
}

// shortcutsFlag adds a flag that gains no speed, and so is off. Give it to test the fast ways under a light load, or to measure
// what one gains. See journal/guards.md.
func shortcutsFlag(f *pflag.FlagSet, modes *shortcut.Modes) {
	f.TextVar(modes, "shortcuts", *modes, "the `modes` of the commit path's shortcuts, as in forced,deltas=off: usual, off, forced or random, for all or for "+
		strings.Join(shortcut.Names(), ", "))
}

func newLabUp() *cobra.Command {
	options := lab.Defaults()
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Start the nodes on free ports, and return when every site commits",
		Long: `Start the nodes on free ports, and return when every site commits. DIR/lab.json says how to reach them.

If DIR holds a lab already, start that same cluster again, whatever the other flags say.`,
		Example: `  tidewater lab up --dir /tmp/lab
  tidewater lab up --dir /tmp/lab --nodes-per-site 1 --rtt 150,70,110 --placement spread`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if lab.Exists(*labDir) {
				fmt.Printf("%s holds a lab already: starting it as it was made\n", *labDir)
			}
			l, err := lab.Up(cmd.Context(), *labDir, options)
			if err != nil {
				return err
			}
			fmt.Printf("every site commits (seed %d)\n", l.Seed)
			return printLabNodes(l, lab.All)
		},
	}
	labFlags(cmd.Flags(), &options)
	return cmd
}

func printLabNodes(l *lab.Lab, target string) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tCLOCK\tSQL\tHTTP")
	for _, n := range l.Select(target) {
		fmt.Fprintf(table, "%s\t%+.1f ms\t%s\t%s\n", n.Name, l.ClockOffset(n).Seconds()*1000, n.SQL, n.HTTP)
	}
	return table.Flush()
}

func newLabKill() *cobra.Command {
	var loseUnsynced bool
	cmd := labAction("kill TARGET", "End nodes with SIGKILL", "central --lose-unsynced", cobra.ExactArgs(1),
		func(l *lab.Lab, target, _ string) error {
			if loseUnsynced {
				return l.PowerOff(target)
			}
			return l.Kill(target)
		})
	// This shows a missing sync, which a kill hides. It is off since a kill leaves the page cache; give it to test durability.
	// Like the lab's other faults, it has no gain to measure. See journal/lab.md.
	cmd.Flags().BoolVar(&loseUnsynced, "lose-unsynced", false, "also drop what they had not synced, as a loss of power would")
	return cmd
}

func newLabCut() *cobra.Command {
	var oneWay bool
	cmd := labAction("cut TARGET [TARGET]", "Silently drop the traffic between two targets, or between one and all other nodes",
		"east central --one-way", cobra.RangeArgs(1, 2), func(l *lab.Lab, a, b string) error {
			if oneWay {
				return l.CutOneWay(a, b)
			}
			return l.Cut(a, b)
		})
	// Off, as a plain cut stops both directions; for testing a node that can hear but not be heard. See journal/lab.md.
	cmd.Flags().BoolVar(&oneWay, "one-way", false, "drop only what the first target sends")
	return cmd
}

func newLabSlow() *cobra.Command {
	f := pflag.NewFlagSet("slow", pflag.ContinueOnError)
	delay := f.Duration("delay", 2*time.Second, "add this to each direction; with other flags, only if given")
	// Each of the rest adds a fault, and is off so that a link has only those that were asked for. Give them to test narrow, lossy
	// or lopsided links. See journal/lossy-links.md.
	oneWay := f.Bool("one-way", false, "delay only what the first target sends")
	mbit := f.Float64("mbit", 0, "cap each direction at so many Mbit/s, which all nodes of the targets share")
	loss := f.Float64("loss", 0, "lose this `percentage` of the packets, each way")
	burst := f.Float64("burst", 1, "lose them in runs of so many `packets`, on average")
	reorder := f.Float64("reorder", 0, "hold this `percentage` of the datagrams for 10 ms, so that others overtake them")
	duplicate := f.Float64("duplicate", 0, "deliver this `percentage` of the datagrams twice")
	largest := f.Int("max-datagram", 0, "lose every datagram of more `bytes`; 1 blocks UDP")
	cmd := labAction("slow TARGET [TARGET]", "Add delay, cap bandwidth or lose packets between two targets, or between one and all other nodes",
		"east central --loss 0.1", cobra.RangeArgs(1, 2), func(l *lab.Lab, a, b string) error {
			var err error
			noisy := slices.ContainsFunc([]string{"loss", "burst", "reorder", "duplicate", "max-datagram"}, f.Changed)
			if noisy {
				err = l.Disturb(a, b, fault.Noise{Loss: *loss / 100, Burst: *burst, Reorder: *reorder / 100, Duplicate: *duplicate / 100, MaxDatagram: *largest})
			}
			if err == nil && f.Changed("mbit") {
				err = l.Cap(a, b, *mbit)
			}
			if err == nil && (f.Changed("delay") || !noisy && !f.Changed("mbit")) {
				slow := l.Slow
				if *oneWay {
					slow = l.SlowOneWay
				}
				err = slow(a, b, *delay)
			}
			return err
		})
	cmd.Flags().AddFlagSet(f)
	return cmd
}

func newLabStutter() *cobra.Command {
	var stopped, every, lasts time.Duration
	var cmd *cobra.Command
	cmd = labAction("stutter TARGET", "Stop nodes again and again, as if they were short of processor time, and return when that is over",
		"central-1 --for 30s", cobra.ExactArgs(1), func(l *lab.Lab, target, _ string) error {
			ctx, cancel := context.WithTimeout(cmd.Context(), lasts)
			defer cancel()
			return l.Stutter(ctx, target, stopped, every)
		})
	cmd.Flags().DurationVar(&stopped, "stop", 50*time.Millisecond, "how long each stop lasts")
	cmd.Flags().DurationVar(&every, "every", 150*time.Millisecond, "how often one comes")
	cmd.Flags().DurationVar(&lasts, "for", 30*time.Second, "how long that goes on")
	return cmd
}

func newLabDisk() *cobra.Command {
	f := pflag.NewFlagSet("disk", pflag.ContinueOnError)
	delay := f.Duration("delay", 200*time.Millisecond, "add this to each sync; with --full or --fail, only if given")
	// Off, so that a disk is only slow; for testing a node that has no room. journal/lab.md has the model of a disk.
	full := f.Bool("full", false, "make writes fail for lack of space")
	// Off likewise; for testing a node that must start over.
	fail := f.Bool("fail", false, "make the next sync fail, and lose what it should have saved")
	cmd := labAction("disk TARGET", "Make disks slow or full, or fail a sync", "central-1 --delay 200ms", cobra.ExactArgs(1),
		func(l *lab.Lab, target, _ string) error {
			if f.Changed("full") {
				if err := l.FillDisk(target, *full); err != nil {
					return err
				}
			}
			if *fail {
				if err := l.FailDisk(target); err != nil {
					return err
				}
			}
			if (f.Changed("full") || *fail) && !f.Changed("delay") {
				return nil
			}
			return l.SlowDisk(target, *delay)
		})
	cmd.Flags().AddFlagSet(f)
	return cmd
}

func newLabClock() *cobra.Command {
	f := pflag.NewFlagSet("clock", pflag.ContinueOnError)
	// Each of these is a fault, and off unless it is asked for; for testing clocks that are out of bounds. See journal/lab.md.
	offset := f.Duration("offset", 0, "make them wrong by exactly this much")
	step := f.Duration("step", 0, "make them jump by this much")
	drift := f.Float64("drift-ppm", 0, "make them gain so many microseconds a second")
	cmd := labAction("clock TARGET", "Set how clocks are wrong, also across restarts, and show it", "west --offset=-40ms", cobra.ExactArgs(1),
		func(l *lab.Lab, target, _ string) error {
			var err error
			if f.Changed("drift-ppm") {
				err = l.DriftClock(target, *drift)
			}
			if err == nil && f.Changed("offset") {
				err = l.OffsetClock(target, *offset)
			}
			if err == nil {
				err = l.StepClock(target, *step)
			}
			if err == nil {
				err = printLabNodes(l, target)
			}
			return err
		})
	cmd.Flags().AddFlagSet(f)
	return cmd
}
