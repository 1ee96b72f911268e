// Package check tests a cluster from outside, as an application sees it. Stock clients at three
// sites send transactions while faults happen, and the record of what they got back is judged
// against each promise of the contract.
//
// It imports none of the database: it speaks SQL, runs the lab's commands, and reads lab.json.
//
// Clients (clients.go) draw random transactions (plan.go) from a few kinds of statement
// (statements.go), and send them (send.go). Meanwhile one goroutine makes faults, one episode at a
// time (faults.go, disks.go, episode.go), another changes the schema (ddl.go), and one at each site
// reads the change feed (feed.go). Others take turns at a few rows (locks.go).
// An open-loop load runs beside them (load.go). In place of faults there may be a hostile client (hostile.go).
// A few use sequences, foreign keys, advisory locks and notifications (objects.go).
// On request, more clients and faults aim at the kinds of bug that those had missed (aimed.go, aimedfaults.go).
// Package history is the record, and package judge the verdict.
package check

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/base/shortcut"
	"tidewater/internal/harness/check/history"
)

//go:embed schema.sql
var schemaSQL string

// calm is the time without faults before each episode, in which no error is excused.
const calm = 3 * time.Second

// Options describes a check.
type Options struct {
	// Executable is the tidewater binary that runs the lab's commands.
	Executable string
	// Dir is a lab that is already up. If it is empty the check starts its own, as the next two say.
	Dir          string
	Placement    string
	Shortcuts    shortcut.Modes
	NodesPerSite int

	// Seed decides the faults and each client's transactions, though not how they interleave.
	Seed uint64
	// Duration is how long new faults keep coming. Trials, if set, replaces it: each kind of fault
	// happens that many times.
	Duration time.Duration
	Trials   int
	Faults   []string
	// Hold is the longest that a fault stays in force.
	Hold time.Duration
	// Outside lists faults that someone else makes. There must then be no Faults.
	Outside []string
	// Hostile lists the attacks of a hostile client. There must then be no faults.
	Hostile []string
	// Aimed adds the clients of aimed.go.
	Aimed bool
	// Large adds those of large.go.
	Large bool
	// NoFeed leaves tidewater.changes unread. Beside a heavy load, no one client could keep up with it.
	NoFeed bool

	// Load is the rate of Ferrolink's peak beside the check's own clients, or 0. Its tables are replaced.
	Load float64

	Clients int     // for each site
	Hot     float64 // the share of row accesses that go to a few hot rows
}

// run is a check in progress.
type run struct {
	options Options
	out     io.Writer
	lab     *lab
	rec     *recorder
	rng     *rand.Rand
	keys    *keyspace
	load    *load // or nil
	// nonce keeps names apart from those of an earlier check in the same lab.
	nonce string
	// names counts the names given out, and doubts has those that tidewater.outcome is to be asked about.
	names  atomic.Int64
	doubts chan string
	drawn  drawn
	ledger ledger
	// rounds numbers those of the aimed clients.
	rounds atomic.Int64
	// credits counts the acknowledged large commits of purses.go.
	credits atomic.Int64
}

// Run makes a check and writes its report to out. It returns an error if a promise was broken, and
// then keeps the history and the lab's files.
func Run(ctx context.Context, options Options, out io.Writer) (err error) {
	kinds, err := chooseFaults(options.Faults)
	if err != nil {
		return err
	}
	if options.Clients < 1 || options.Hold <= 0 || options.Trials < 0 || options.Trials > 0 && len(kinds) == 0 {
		return errors.New("a check needs at least one client, a positive hold, and a fault for its trials")
	}
	if len(options.Outside) > 0 && len(kinds) > 0 {
		return errors.New("the check cannot make faults of its own beside outside ones; add --faults none")
	}
	attacks, err := chooseAttacks(options.Hostile)
	if err != nil {
		return err
	}
	if len(attacks) > 0 && len(kinds)+len(options.Outside) > 0 {
		return errors.New("beside faults, the check could not tell what harm a hostile client does; choose one or the other")
	}
	fmt.Fprintf(out, "seed %d\n", options.Seed)

	l := &lab{executable: options.Executable, dir: options.Dir}
	if l.dir == "" {
		if l.dir, err = os.MkdirTemp("", "tidewater-check-"); err != nil {
			return err
		}
		defer func() {
			if err = errors.Join(err, l.command("down")); err == nil || errors.Is(err, context.Canceled) {
				err = errors.Join(err, os.RemoveAll(l.dir))
			} else {
				fmt.Fprintf(out, "the lab's logs and data are in %s\n", l.dir)
			}
		}()
		up := []string{"up", "--placement", options.Placement, "--nodes-per-site", strconv.Itoa(options.NodesPerSite),
			"--shortcuts", options.Shortcuts.String(),
			"--seed", strconv.FormatUint(options.Seed, 10), "--repair-after", repairAfter.String()}
		if len(attacks) > 0 {
			up, l.files = append(up, "--secure"), hostileFiles
		}
		err = l.command(up...)
		if err != nil {
			return err
		}
	}
	if err := l.load(); err != nil {
		return err
	}

	r := &run{
		options: options, out: out, lab: l, rec: &recorder{start: time.Now()}, keys: newKeyspace(),
		rng: rand.New(rand.NewPCG(options.Seed, 0)), nonce: strconv.FormatInt(time.Now().UnixMilli(), 36), doubts: make(chan string, 1024),
	}
	fmt.Fprintf(out, "%d nodes in %s, %d clients a site; times count from %s\n",
		len(l.nodes), l.dir, options.Clients, r.rec.start.Format("15:04:05.000"))
	h, trouble := r.record(ctx, kinds, attacks)
	if h == nil {
		return trouble
	}
	if err = errors.Join(trouble, l.judgeSpotChecks(out), Report(h, out)); err != nil {
		path := filepath.Join(l.dir, fmt.Sprintf("history-%d.jsonl.gz", options.Seed))
		if saveErr := h.Save(path); saveErr != nil {
			return errors.Join(err, saveErr)
		}
		fmt.Fprintf(out, "seed %d; the history is in %s\n", options.Seed, path)
	}
	return err
}

// record runs the clients and the faults. It returns a history whenever there is one to judge, and
// an error if the check itself could not go on.
func (r *run) record(ctx context.Context, kinds []faultKind, attacks []attack) (*history.History, error) {
	n := &nemesis{lab: r.lab, rec: r.rec, run: r, rng: rand.New(rand.NewPCG(r.options.Seed, 1)), hold: r.options.Hold}
	if len(attacks) > 0 {
		if err := r.prepareHostility(); err != nil {
			return nil, fmt.Errorf("create the hostile client's roles: %w", err)
		}
	}
	origin, err := r.createTables(kinds)
	if err != nil {
		return nil, fmt.Errorf("create the check's tables: %w", err)
	}

	sending, stop := context.WithCancel(ctx)
	defer stop()
	if r.options.Load > 0 {
		if r.load, err = r.startLoad(sending); err != nil {
			return nil, fmt.Errorf("start the load: %w", err)
		}
	}
	var clients sync.WaitGroup
	start := func(at *node, role func(context.Context, *client)) {
		c := r.newClient(at)
		clients.Go(func() {
			defer c.close()
			role(sending, c)
		})
	}
	var readers []*feedReader
	for i, site := range r.lab.sites {
		nodes := r.lab.within(site)
		for c := range r.options.Clients {
			start(nodes[c%len(nodes)], r.work)
		}
		for _, role := range []func(context.Context, *client){r.keepFamilies, r.keepLedger, r.keepLedger, r.holdLock, r.listen} {
			start(nodes[r.rng.IntN(len(nodes))], role)
		}
		f := &feedReader{client: r.newClient(nodes[0]), nodes: nodes, idle: r.options.NoFeed, detailed: i == 0, after: origin, feed: history.Feed{Site: site}}
		defer f.close()
		readers = append(readers, f)
		clients.Go(func() { f.follow(sending) })
	}
	for _, at := range r.lab.nodes {
		start(at, r.probe)
		start(at, r.resolve)
		start(at, r.takeTurns)
		if len(attacks) > 0 {
			start(at, r.visit)
			for range extraProbes {
				start(at, r.probe)
			}
		}
	}
	start(r.lab.nodes[0], r.changeSchema)
	for _, site := range r.lab.sites {
		for _, role := range r.aimedRoles() {
			start(oneOf(r.rng, r.lab.within(site)...), role)
		}
	}
	if r.options.Aimed {
		start(r.lab.nodes[0], r.nestSchemaChanges)
	}

	began := r.rec.now()
	var trouble error
	if len(attacks) > 0 {
		r.attackInTurn(ctx, attacks)
	} else {
		trouble = r.injectFaults(ctx, n, kinds)
	}
	duration := r.rec.now() - began
	stop()
	clients.Wait()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if errors.Is(trouble, errStalled) {
		trouble = nil // the history holds it as a violation
	}

	if r.load != nil {
		trouble = errors.Join(trouble, r.load.finish(ctx))
	}

	reading, cancel := context.WithTimeout(ctx, recoveryLimit+duration/10)
	defer cancel()
	final := r.readFinal(reading, readers)
	h := r.rec.finish()
	h.Seed, h.Duration, h.Final, h.NoFeed = r.options.Seed, duration, final, r.options.NoFeed
	for _, f := range readers {
		h.Feeds = append(h.Feeds, f.feed)
	}
	return h, trouble
}

// createTables returns a timestamp after every commit of an earlier check, and before any of this one.
func (r *run) createTables(kinds []faultKind) (origin int64, err error) {
	c := r.newClient(r.lab.nodes[0])
	defer c.close()
	scripts := []string{schemaSQL, objectsSQL}
	if slices.ContainsFunc(kinds, func(k faultKind) bool { return k.name == adjudicatorAway }) {
		scripts = append(scripts, pursesSQL, fillPurses)
	}
	if r.options.Large {
		scripts = append(scripts, largeSQL)
	}
	if r.options.Aimed {
		scripts = append(scripts, aimedSQL)
	}
	for _, sql := range append(scripts, "SELECT count(*) FROM check_lists") {
		// Beside a heavy load the door may refuse, which is no reason not to check.
		_, err := c.query("set up", sql)
		for deadline := time.Now().Add(time.Minute); hasCode(err, "53000") && time.Now().Before(deadline); {
			_, err = c.query("set up", sql)
		}
		if err != nil {
			return 0, err
		}
	}
	rows, err := c.queryHere("set up", "SELECT start_ts FROM tidewater.last_transaction()")
	if err != nil || len(rows) != 1 {
		return 0, errors.Join(err, fmt.Errorf("tidewater.last_transaction gave %d rows", len(rows)))
	}
	return number(rows[0][0]), nil
}

// injectFaults deals the kinds like a shuffled deck, so that each happens before any repeats.
func (r *run) injectFaults(ctx context.Context, n *nemesis, kinds []faultKind) error {
	if len(kinds) == 0 {
		end := time.Now().Add(r.options.Duration)
		err := r.watchOutside(ctx, n)
		if err == nil {
			sleep(ctx, time.Until(end))
		}
		return err
	}
	end := r.rec.now() + r.options.Duration
	for i := 0; sleep(ctx, calm); i++ {
		if r.options.Trials > 0 && i == r.options.Trials*len(kinds) || r.options.Trials == 0 && r.rec.now() > end {
			break
		}
		if i%len(kinds) == 0 {
			n.rng.Shuffle(len(kinds), func(a, b int) { kinds[a], kinds[b] = kinds[b], kinds[a] })
		}
		f, err := n.inject(ctx, kinds[i%len(kinds)])
		fmt.Fprintf(r.out, "%9s to %-9s %s: %s\n", history.Format(f.Begin), history.Format(f.Recovered), f.Kind, strings.Join(f.Commands, "; "))
		if err == nil && r.load != nil {
			err = r.load.awaitCatchUp(ctx, f)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func hasCode(err error, code string) bool {
	answer, ok := errors.AsType[*pgconn.PgError](err)
	return ok && answer.Code == code
}
