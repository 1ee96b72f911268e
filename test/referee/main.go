// Referee is a black-box fault tester for Tidewater. See README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // outlive a closed stdout, to take the lab down
	code := referee(ctx, os.Args[1:], os.Stdout)
	stop()
	os.Exit(code)
}

var optionalLoads = slices.Concat(laterLoads, trialLoads)

type options struct {
	Meta
	bin, faults, out, check, labFlags, later string
	clients, perSite                         int
	urls                                     map[string]string
}

// referee returns 0 for a pass, 1 for a violation, and 2 if it could not judge.
func referee(ctx context.Context, args []string, w io.Writer) int {
	o := &options{urls: map[string]string{}}
	flags := flag.NewFlagSet("referee", flag.ContinueOnError)
	flags.StringVar(&o.bin, "bin", "", "the tidewater `binary`; the referee starts a lab of its own")
	flags.StringVar(&o.faults, "faults", "all", "with -bin: none; all, which is "+strings.Join(faultNames(), ",")+
		"; more, which is "+strings.Join(moreNames(), ",")+"; aimed, which is "+strings.Join(aimedNames(), ",")+"; every, which is those three sets; back, which is "+strings.Join(backNames(), ",")+
		"; roles, which is "+strings.Join(roleNames(), ",")+"; or some faults and sets")
	flags.StringVar(&o.labFlags, "lab", "", "with -bin: more `flags` for lab up, such as --placement spread")
	flags.IntVar(&o.Rate, "load", 0, "with -bin: also run and audit Ferrolink at this `rate`")
	flags.IntVar(&o.perSite, "nodes-per-site", 3, "with -bin: the size of the lab")
	flags.Func("site", "`SITE=URL` of a running node, in place of -bin; repeat it", o.addSite)
	flags.BoolVar(&o.Extras, "extras", true, "also run the clients for replays, columns, locks, counters, sequences, foreign keys and notifications")
	flags.StringVar(&o.later, "later", strings.Join(optionalLoads, ","), "with the extras, and without -plain: also run these `loads`, or none")
	flags.Int64Var(&o.Huge, "huge", 0, "with any later load: also insert so many `rows` in one transaction")
	flags.IntVar(&o.Crowd, "crowd", 0, "after 15 s, overload the adjudicator with so many heavy `clients` a site")
	flags.IntVar(&o.Till, "till", 10, "`clients` a site that send prepared reads and payments, which are played on a model")
	flags.DurationVar(&o.TillThink, "till-think", 100*time.Millisecond, "the longest pause of such a client")
	flags.DurationVar(&o.Chores, "chores", 6*time.Second, "the longest time between large commits and schema changes on the till's tables; 0 for none")
	flags.BoolVar(&o.Quiet, "quiet", false, "the lab has its cores to itself, so judge the times of the faults of the set roles")
	flags.BoolVar(&o.Plain, "plain", false, "skip Tidewater's own SQL, as for PostgreSQL")
	flags.DurationVar(&o.Duration, "duration", time.Minute, "how long the load runs; the last fault may add to it")
	flags.DurationVar(&o.Recover, "recover", 30*time.Second, "how soon after a repair every node must commit again")
	flags.Uint64Var(&o.Seed, "seed", 0, "fixes the faults and what each client draws; 0 draws one")
	flags.IntVar(&o.clients, "clients", 3, "serializable list clients per site; half as many run REPEATABLE READ")
	flags.StringVar(&o.out, "out", "", "`folder` for history.jsonl and logs; by default a new temporary one")
	flags.StringVar(&o.check, "check", "", "only check this saved `history`")
	if flags.Parse(args) != nil {
		return 2
	}
	var h *History
	var err error
	if o.check == "" {
		err = o.record(ctx, w)
	}
	if err == nil {
		h, err = readHistory(o.check)
	}
	if err != nil {
		fmt.Fprintln(w, "ERROR:", strings.ReplaceAll(err.Error(), "\n", "; "))
		return 2
	}
	c := check(h)
	c.print(w)
	return min(len(c.counts), 1)
}

func (o *options) addSite(arg string) error {
	site, url, ok := strings.Cut(arg, "=")
	if !ok {
		return errors.New("want SITE=URL")
	}
	node := fmt.Sprintf("%s-%d", site, len(o.nodesOf(site))+1)
	o.Nodes, o.urls[node] = append(o.Nodes, node), url
	return nil
}

// record runs the test, and points o.check at its history.
func (o *options) record(ctx context.Context, w io.Writer) error {
	kinds, err := parseFaults(o.faults)
	if err != nil {
		return err
	}
	if (o.bin == "") == (len(o.Nodes) == 0) {
		return errors.New("give one of -bin, -site and -check")
	}
	for load := range strings.SplitSeq(o.later, ",") {
		if load != "none" && !slices.Contains(optionalLoads, load) {
			return fmt.Errorf("no load %q; there are %s", load, strings.Join(optionalLoads, ", "))
		} else if load != "none" && o.Extras && !o.Plain {
			o.Later = append(o.Later, load)
		}
	}
	if o.Huge > 0 && len(o.Later) == 0 {
		return errors.New("-huge needs a later load")
	}
	if o.Seed == 0 {
		o.Seed = 1 + rand.Uint64N(1e9)
	}
	if o.Plain {
		o.Till = 0
	} else if o.Till > 0 {
		o.Shapes = drawShapes(o.Seed)
	}
	if o.out == "" {
		o.out, err = os.MkdirTemp("", "referee-")
	}
	if err = errors.Join(err, os.MkdirAll(o.out, 0o755)); err != nil {
		return err
	}
	o.check = filepath.Join(o.out, "history.jsonl")
	fmt.Fprintf(w, "seed %d, history in %s\n", o.Seed, o.check)

	var l *lab
	if o.bin != "" {
		if l, err = newLab(o.bin, o.out); err != nil {
			return err
		}
		defer func() {
			if err := l.down(); err != nil {
				fmt.Fprintln(w, "warning:", err)
			}
		}()
		if err := l.up(ctx, o.perSite, o.Seed, o.labFlags); err != nil {
			return err
		}
		if o.Rate > 0 {
			if err := l.tool(ctx, "workload init --cards 100000 --lab "+l.dir).Run(); err != nil {
				return fmt.Errorf("workload init: %w", err)
			}
		}
		o.Floor, o.Spread = labFloor, strings.Contains(o.labFlags, "spread")
		o.NoCalls = o.Spread || strings.Contains(o.labFlags, "off") || strings.Contains(o.labFlags, "--adjudicators")
		for _, n := range l.Nodes {
			o.Nodes, o.urls[n.Name] = append(o.Nodes, n.Name), n.SQL
		}
	}
	if len(o.sites()) != 3 {
		return fmt.Errorf("want three sites, not %v", o.sites())
	}
	rec, err := newRecorder(o.check)
	if err != nil {
		return err
	}
	r, err := newRun(ctx, &o.Meta, o.urls, rec)
	if err == nil {
		err = r.drive(o.clients, func() {
			if l != nil && o.Rate > 0 {
				stop := l.background(ctx, o.Rate)
				defer func() { r.record(event{Background: stop()}) }()
			}
			if l != nil {
				defer r.watch(l)()
				defer r.countCalls(l)()
			}
			if l == nil || len(kinds) == 0 {
				r.sleep(o.Duration)
				return
			}
			newNemesis(r, l).rampage(kinds, func(f *Fault) {
				fmt.Fprintf(w, "%6.1fs %s: %s\n", f.Start.Seconds(), f.Kind, strings.Join(f.Log, "; "))
			})
		})
	}
	if err == nil && l != nil && len(o.Later) > 0 {
		rec.record(event{Verified: l.verify(ctx)})
	}
	return errors.Join(err, rec.close())
}
