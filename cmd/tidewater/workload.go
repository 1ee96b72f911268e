package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/term"

	"tidewater/internal/harness/demo"
	"tidewater/internal/harness/drill"
	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/workload"
)

var workloadCommand = &cobra.Command{
	Use:   "workload",
	Short: "Load, run and audit Ferrolink, against any PostgreSQL-compatible URLs",
	Long: `Load, run and audit Ferrolink, a fare system, against any PostgreSQL-compatible URLs.

Name each node with --url SITE=URL, where SITE is east, central or west, or all of a lab's with --lab.
URLs without a site are dealt to the sites in turn, so one URL stands for all three.
docs/internals/benchmarks.md has the rules.`,
	Example: `  tidewater workload init --lab /tmp/lab --cards 1000000
  tidewater workload run --lab /tmp/lab --rate 5000 --duration 1m
  tidewater workload audit --url east=postgres://e1/db --url central=postgres://c1/db --url west=postgres://w1/db`,
	Args: cobra.NoArgs,
	RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
}

var (
	workloadURLs = workloadCommand.PersistentFlags().StringSlice("url", nil, "a node, as `[SITE=]URL`; repeat it, or separate with commas")
	workloadLab  = workloadCommand.PersistentFlags().String("lab", "", "take the URLs, round trips and metrics from the lab in this `folder`")
)

// Off, since only whoever makes the faults knows their times; for a run with faults. See journal/loads.md.
var workloadFaults = workloadCommand.PersistentFlags().DurationSlice("fault-at", nil,
	"report the pause and the recovery after each of these `times`, counted from the start of the warm-up")

func init() {
	root.AddCommand(workloadCommand)
	workloadCommand.AddCommand(newWorkloadInit(), newWorkloadAge(), newWorkloadRun(), newWorkloadSchedule(), newWorkloadAudit(), newWorkloadGenerate())
}

// workloadNodes returns what --url and --lab say of the nodes.
func workloadNodes() (o workload.RunOptions, err error) {
	given, err := workload.ParseTargets(*workloadURLs)
	if err != nil || *workloadLab == "" {
		return workload.RunOptions{Targets: given}, err
	}
	l, err := lab.Open(*workloadLab)
	if err != nil {
		return o, err
	}
	o, err = drill.Traffic(l)
	for site, urls := range given {
		o.Targets[site] = append(o.Targets[site], urls...)
	}
	return o, errors.Join(err, l.Close())
}

const hedgeHelp = "send a request again through another node after this long, and avoid nodes that are not ready; 0 does neither"

// workload.Plan says why --stock-pgx is off.
const stockPgxHelp = "send through pgx's own calls, with a goroutine for each connection"

// generatorFlags are those of the commands that start generators by themselves.
func generatorFlags(f *pflag.FlagSet, o *demo.Options) {
	f.IntVar(&o.Generators, "generators", 0, "processes that send the traffic (default: as many as the rate and the limit on open files ask for)")
	f.BoolVar(&o.Plan.StockPgx, "stock-pgx", false, stockPgxHelp)
}

// mixFlags choose the traffic.
type mixFlags struct {
	workload     string
	beside       []string
	troubleEvery time.Duration
	aging        workload.Aging
}

// defineRough adds the flags of the commands that can run rough and aged. It follows define.
func (m *mixFlags) defineRough(f *pflag.FlagSet, p *workload.Plan) {
	f.DurationVar(&m.troubleEvery, "trouble-every", workload.DefaultTroubleEvery, "how often rough brings a trouble; its default duration is 13 of these")
	f.DurationVar(&p.Hedge, "hedge", 0, hedgeHelp+" (default 200ms for rough)")
	f.DurationVar(&m.aging.Every, "partition-every", m.aging.Every, "how often aged adds a partition, and exports and drops one")
	f.IntVar(&m.aging.Keep, "keep-partitions", m.aging.Keep, "how many of its 30 partitions aged keeps behind the present one")
	f.StringVar(&m.aging.Exports, "exports", m.aging.Exports, "the `folder` for what aged exports, which audits read; bench and demo make it in their lab's")
}

func (m *mixFlags) define(f *pflag.FlagSet) {
	m.aging = workload.DefaultAging
	f.StringVar(&m.workload, "workload", string(workload.Peak), "peak, uniform, guarded, uuids, aged, storm, rough, hotrow (which changes one row from all sites), or a load")
	f.StringArrayVar(&m.beside, "beside", nil, "a `load` to run beside the workload; repeat it for more")
}

// apply completes a plan. A load that takes the workload's place also takes the flags that describe its traffic.
func (m *mixFlags) apply(p *workload.Plan, given func(flag string) bool) error {
	switch kind := workload.Kind(m.workload); kind {
	case workload.Peak, workload.Uniform, workload.Storm, workload.HotRow:
		p.Workload = kind
	case workload.GuardedName:
		p.Workload, p.Guarded = workload.Peak, true
	case workload.UUIDsName:
		p.Workload, p.UUIDs = workload.Peak, true
	case workload.AgedName:
		p.Workload, p.Aging = workload.Peak, m.aging
	case "rough":
		p.Workload, p.TroubleEvery = workload.Peak, cmp.Or(m.troubleEvery, workload.DefaultTroubleEvery)
		if !given("duration") {
			p.Duration = workload.RoughTroubles * p.TroubleEvery
		}
	default:
		l, err := workload.ParseLoad(m.workload)
		if err != nil {
			return fmt.Errorf("the workload is none of peak, uniform, guarded, uuids, aged, storm, rough and hotrow, and %w", err)
		}
		if given("rate") {
			l.Rate = p.Rate
		}
		l.SurgeRate, l.SurgeFor = cmp.Or(l.SurgeRate, p.SurgeRate), cmp.Or(l.SurgeFor, p.SurgeFor)
		l.Connections, l.DropRefused = cmp.Or(l.Connections, p.Connections), l.DropRefused || p.DropRefused
		p.Workload, p.Loads = workload.LoadsOnly, []workload.Load{l}
	}
	for _, text := range m.beside {
		l, err := workload.ParseLoad(text)
		if err != nil {
			return err
		}
		p.Loads = append(p.Loads, l)
	}
	return nil
}

func newWorkloadInit() *cobra.Command {
	var o workload.InitOptions
	var mix mixFlags
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Create the schema and load the cards",
		Long:  "Create the tables that a run with the same --workload and --beside needs, and fill them.\nOf Ferrolink's workloads, only uniform, guarded, uuids and aged have tables of their own.\n\n" + workload.LoadsHelp,
		Example: `  tidewater workload init --lab /tmp/lab --cards 6000000
  tidewater workload init --url postgres://localhost/ferrolink --workload uniform --drop
  tidewater workload init --lab /tmp/lab --workload tpcc,warehouses=50`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			nodes, err := workloadNodes()
			if err != nil {
				return err
			}
			var plan workload.Plan
			if err := mix.apply(&plan, cmd.Flags().Changed); err != nil {
				return err
			}
			began := time.Now()
			o.Workload, o.Guarded, o.UUIDs, o.Aged, o.Loads = plan.Workload, plan.Guarded, plan.UUIDs, plan.Aged(), plan.Loads
			o.Targets, o.Progress = nodes.Targets, workload.ProgressBar(os.Stderr, term.IsTerminal(int(os.Stderr.Fd())))
			if err := workload.Init(cmd.Context(), o); err != nil {
				return err
			}
			fmt.Printf("loaded in %.1f s\n", time.Since(began).Seconds())
			return nil
		},
	}
	f := cmd.Flags()
	mix.define(f)
	f.Int64Var(&o.Cards, "cards", 100_000, "how many cards; 60000000 at full size")
	f.Int64Var(&o.PastEntries, "old-entries", 0, "prepare for so many entries from earlier weeks, which workload age then writes")
	// Off, since it destroys data; for loading a cluster a second time. There is nothing to measure, and no journal entry.
	f.BoolVar(&o.Drop, "drop", false, "drop an earlier load first")
	f.IntVar(&o.Streams, "streams", 0, "COPYs in flight (default: 4 for each URL, and at least 8)")
	return cmd
}

func newWorkloadAge() *cobra.Command {
	var past workload.Past
	cmd := &cobra.Command{
		Use:   "age DATA_FOLDER...",
		Short: "Give stopped nodes the entries of earlier weeks",
		Long: `Give stopped nodes the entries of earlier weeks, by writing them straight into their stores.

It is for benchmarks, and changes only a load that init has made with the same --cards and --old-entries.
Stop all nodes first, and start none before each has had this. An entry takes about 40 bytes in each copy.`,
		Example: `  tidewater workload init --lab /tmp/lab --cards 1000000 --old-entries 50000000
  sleep 3; tidewater lab down --dir /tmp/lab
  tidewater workload age --cards 1000000 --old-entries 50000000 /tmp/lab/*/data
  tidewater lab up --dir /tmp/lab`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, folders []string) error {
			for _, folder := range folders {
				began := time.Now()
				rows, err := past.Fill(folder)
				if err != nil {
					return fmt.Errorf("%s: %w", folder, err)
				}
				fmt.Printf("%s: wrote %d entries in %.1f s\n", folder, rows, time.Since(began).Seconds())
			}
			return nil
		},
	}
	cmd.Flags().Int64Var(&past.Cards, "cards", 100_000, "as for init")
	cmd.Flags().Int64Var(&past.Entries, "old-entries", 0, "as for init")
	return cmd
}

// workloadRunFlags are those of `workload run` that are not fields of its options.
type workloadRunFlags struct {
	mix                   mixFlags
	rtt                   []float64
	ready                 []string
	part, startAt, record string
	json, noAudit         bool
}

func newWorkloadRun() *cobra.Command {
	var o workload.RunOptions
	var flags workloadRunFlags
	cmd := &cobra.Command{
		Use:   "run",
		Short: "Send traffic, audit it, and report the waits",
		Long: `Send traffic, printing a line a second. Then audit every site and, if that passes, report the waits.

To split a run over processes or machines, give each the same flags, with a --seed and a --start-at, and
its own --part, --site or both. Rates, connections and clients are those of the whole run. Each process
writes a --record, and "workload audit" takes them all and reports.

` + workload.LoadsHelp + " A load's tables are filled first, if they are missing.",
		Example: `  tidewater workload run --lab /tmp/lab --rate 50000 --duration 5m
  tidewater workload run --lab /tmp/lab --workload rough --rate 30000
  tidewater workload run --lab /tmp/lab --workload storm --storm-clients 30 --storm-cards 1
  tidewater workload run --lab /tmp/lab --rate 20000 --storm-clients 3000 --json
  tidewater workload run --lab /tmp/lab --workload tpcc,clients=450,interactive,for-update,replay
  tidewater workload run --lab /tmp/lab --rate 20000 --beside caps,rate=10000 --beside hot-account
  tidewater workload run --url "$URLS" --rate 150000 --part 2/4 --seed 7 --start-at "$START" --record 2.record`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := flags.apply(&o, cmd.Flags().Changed("rtt")); err != nil {
				return err
			}
			if err := flags.mix.apply(&o.Plan, cmd.Flags().Changed); err != nil {
				return err
			}
			return runWorkload(cmd.Context(), o, flags)
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	flags.mix.define(f)
	flags.mix.defineRough(f, &o.Plan)
	f.StringSliceVar(&flags.ready, "ready", nil, "with --hedge, each node's readiness check as `[SITE=]URL`, in the order of --url")
	f.Float64Var(&o.Rate, "rate", 1000, "requests a second; a tenth as many reads come on top")
	f.DurationVar(&o.Duration, "duration", 30*time.Second, "the measured time; 0 runs until interrupted")
	f.DurationVar(&o.Warmup, "warmup", 5*time.Second, "time before that, at most 10s")
	f.IntVar(&o.Connections, "connections", 0, "connections over all sites (default: a fifth of the rate, plus 60)")
	// workload.Plan says what these, --hedge, --drop-refused and --stay gain, and why they are off.
	f.IntVar(&o.StormClients, "storm-clients", 0, "run a storm of so many clients, beside any workload (default 3000 for storm)")
	f.Int64Var(&o.StormCards, "storm-cards", 2000, "how many fleet cards the storm tops up")
	f.BoolVar(&o.StormForUpdate, "storm-for-update", false, "the storm reads each card FOR UPDATE")
	f.Float64Var(&o.SurgeRate, "surge", 0, "send so many requests a second instead, as the measured time begins")
	f.DurationVar(&o.SurgeFor, "surge-for", 0, "how long the surge lasts")
	f.Float64SliceVar(&flags.rtt, "rtt", []float64{70, 110, 150}, "round trips in `ms`, for the floors: east to central, central to west, east to west")
	f.Lookup("rtt").DefValue = "70,110,150"
	f.StringSliceVar(&o.Metrics, "metrics", nil, "the servers' Prometheus `URLs`, for their CPU, memory and disk")
	f.BoolVar(&o.DropRefused, "drop-refused", false, "do not retry requests that are refused with 53000")
	f.BoolVar(&o.Stay, "stay", false, "do not move a lost site's requests to the other two")
	f.DurationVar(&o.Patience, "patience", workload.DefaultPatience, "leave a node that is silent for this long while others answer")
	f.DurationVar(&o.GiveUp, "give-up", workload.DefaultGiveUp, "do not try a request again after it has waited this long")
	f.Int64Var(&o.Sample, "sample", 0, "check the declines and reads of one card in so many (default: 1, 10 or 100, by the run's size)")
	f.BoolVar(&o.StockPgx, "stock-pgx", false, stockPgxHelp)
	f.Uint64Var(&o.Seed, "seed", 0, "decides the requests (default: a fresh one)")
	f.StringVar(&flags.part, "part", "1/1", "send only part `I/N` of the traffic")
	f.StringVar(&o.Site, "site", "", "send only this site's traffic")
	f.StringVar(&flags.startAt, "start-at", "", "begin the warm-up at this `time`, in Unix seconds or RFC 3339")
	f.StringVar(&flags.record, "record", "", "write the run's record to this `file`")
	// Off, since a run's figures count only with its audit; for a run that is to be audited later. The time that it saves was not
	// measured. See journal/load-generator.md.
	f.BoolVar(&flags.noAudit, "no-audit", false, "leave the audit and the report to \"workload audit\"; a split run always does")
	f.BoolVar(&flags.json, "json", false, "print the result as JSON, and the seconds to standard error")
	return cmd
}

func (f *workloadRunFlags) apply(o *workload.RunOptions, rttGiven bool) error {
	nodes, err := workloadNodes()
	if err != nil {
		return err
	}
	o.Targets, o.RTT, o.HTTP, o.Metrics = nodes.Targets, nodes.RTT, nodes.HTTP, append(o.Metrics, nodes.Metrics...)
	if o.Ready = nodes.Ready; len(f.ready) > 0 {
		if o.Ready, err = workload.ParseTargets(f.ready); err != nil {
			return err
		}
	}
	if len(f.rtt) != len(o.RTT) || slices.Min(f.rtt) < 0 {
		return fmt.Errorf("--rtt is %v; give three round trips, such as 70,110,150", f.rtt)
	}
	if rttGiven || *workloadLab == "" {
		o.RTT = workload.RTTOf([3]float64(f.rtt))
	}
	if _, err := fmt.Sscanf(f.part, "%d/%d", &o.Part, &o.Parts); err != nil || o.Parts < 1 {
		return fmt.Errorf("--part is %q; give one such as 2/4", f.part)
	}
	o.Part--
	if seconds, err := strconv.ParseInt(f.startAt, 10, 64); err == nil {
		o.StartAt = time.Unix(seconds, 0)
	} else if o.StartAt, err = time.Parse(time.RFC3339, f.startAt); err != nil && f.startAt != "" {
		return fmt.Errorf("--start-at is %q; give Unix seconds, or a time such as 2027-01-04T12:00:00Z", f.startAt)
	}
	f.noAudit = f.noAudit || o.Split()
	if f.record != "" {
		return os.WriteFile(f.record, nil, 0o666) // better to fail now than after the run
	} else if f.noAudit {
		return errors.New("this process will not audit the run, so it needs --record")
	}
	return nil
}

func runWorkload(ctx context.Context, o workload.RunOptions, flags workloadRunFlags) error {
	var progress io.Writer = os.Stdout
	if flags.json {
		progress = os.Stderr
	}
	o.OnStart = func(p workload.Plan) { p.Announce(progress) }
	o.OnSecond = func(s workload.Second) { fmt.Fprintln(progress, s) }
	o.Quiesce = workload.LongestWork
	record, err := sendTraffic(ctx, o, progress)
	if err == nil && flags.record != "" {
		err = record.Save(flags.record)
	}
	if err != nil || flags.noAudit {
		return err
	}
	fmt.Fprint(progress, "auditing every site\n\n")
	// The first interrupt ended the traffic. A second one ends the process.
	return auditWorkload(context.WithoutCancel(ctx), workload.AuditOptions{Targets: o.Targets, Records: []*workload.Record{record}}, flags.json)
}

// sendTraffic makes a rough run's troubles too, if it is on a lab. Of a split run, the first process does.
func sendTraffic(ctx context.Context, o workload.RunOptions, progress io.Writer) (*workload.Record, error) {
	first := o.Part == 0 && cmp.Or(o.Site, workload.Sites[0]) == workload.Sites[0]
	if *workloadLab == "" || !first {
		return workload.Run(ctx, o)
	}
	l, err := lab.Open(*workloadLab)
	if err != nil {
		return nil, err
	}
	defer l.Close()
	records, err := drill.Run(ctx, l, o, progress)
	if err != nil {
		return nil, err
	}
	return records[0], nil // The options have no Command, so there is one.
}

func newWorkloadGenerate() *cobra.Command {
	return &cobra.Command{
		Use:    "generate",
		Short:  "Be one of the generators of bench or drill",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			nodes, err := workloadNodes()
			if err != nil {
				return err
			}
			return workload.Generate(cmd.Context(), os.Stdin, os.Stdout, nodes.HTTP)
		},
	}
}

func newWorkloadSchedule() *cobra.Command {
	var p workload.Plan
	var nodesPerSite int
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "schedule",
		Short: "Print the troubles of a rough run, for making them on other machines",
		Long: `Print the troubles of "workload run --workload rough" with the same flags. With --lab that run makes them
itself. Elsewhere make them at these times after its --start-at. east-2 is the second of east's URLs, and
"tidewater status" names the adjudicator.`,
		Example: "  tidewater workload schedule --seed 7 --nodes-per-site 4 --json",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) (err error) {
			if p.Seed == 0 || nodesPerSite < 1 || p.TroubleEvery <= 0 {
				return errors.New("give the run's --seed, and a --nodes-per-site and --trouble-every above 0")
			}
			p.Duration = cmp.Or(p.Duration, workload.RoughTroubles*p.TroubleEvery)
			if p.Troubles, err = p.DrawTroubles(nodesPerSite); err != nil {
				return err
			}
			if asJSON {
				return json.NewEncoder(os.Stdout).Encode(p.Troubles)
			}
			p.WriteTroubles(os.Stdout)
			return nil
		},
	}
	f := cmd.Flags()
	f.Uint64Var(&p.Seed, "seed", 0, "the run's seed")
	f.IntVar(&nodesPerSite, "nodes-per-site", 3, "how many URLs each site has")
	f.DurationVar(&p.Warmup, "warmup", 5*time.Second, "the run's warm-up")
	f.DurationVar(&p.Duration, "duration", 0, "its measured time (default: 13 troubles)")
	f.DurationVar(&p.TroubleEvery, "trouble-every", workload.DefaultTroubleEvery, "how often a trouble comes")
	f.BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func newWorkloadAudit() *cobra.Command {
	var o workload.AuditOptions
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "audit [RECORD...]",
		Short: "Check every site's data, against the records of the latest run if given",
		Long: `Check every site's data. Leave out the URLs of a site that is gone.
If it says "no shared snapshot", nothing may write meanwhile.

Given all the records of the latest run, check what its clients were told too, and report its result.`,
		Example: `  tidewater workload audit --lab /tmp/lab
  tidewater workload audit --url "$URLS" --json *.record`,
		RunE: func(cmd *cobra.Command, paths []string) error {
			nodes, err := workloadNodes()
			if err != nil {
				return err
			}
			if o.Records, err = workload.LoadRecords(paths...); err != nil {
				return err
			}
			o.Targets = nodes.Targets
			return auditWorkload(cmd.Context(), o, asJSON)
		},
	}
	cmd.Flags().IntVar(&o.Scans, "scans", workload.DefaultScans, "queries in flight at each site")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

// auditWorkload prints the result of the records' run, if it passes its audit.
func auditWorkload(ctx context.Context, o workload.AuditOptions, asJSON bool) error {
	report, err := workload.Audit(ctx, o)
	if err != nil {
		return err
	}
	if len(o.Records) == 0 {
		if asJSON {
			return json.NewEncoder(os.Stdout).Encode(report)
		}
		fmt.Println("the audit", report)
		return nil
	}
	result, err := workload.Summarize(o.Records...)
	if err != nil {
		return err
	}
	result.Audit = report
	var faults []workload.Fault
	for _, at := range slices.Sorted(slices.Values(*workloadFaults)) {
		faults = append(faults, workload.Fault{Name: "as given", At: at})
	}
	if len(faults) > 0 {
		result.JudgeFaults(faults)
	}
	if asJSON {
		return json.NewEncoder(os.Stdout).Encode(result)
	}
	result.WriteTable(os.Stdout)
	return nil
}
