package main

import (
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const stormersPerSite = 2

// A run is the state that the clients share.
type run struct {
	*Meta
	*recorder
	configs map[string]*pgconn.Config
	prefix  string
	abort   context.Context // ends on a signal
	load    context.Context // ends when the clients should stop
	serial  atomic.Int64    // source of ids, keys, names and list elements
	doubts  chan string     // names to ask tidewater.outcome about now
	cues    chan cue        // from the nemesis to the campaign
	origin  int64           // a timestamp before the first write of the load

	state   sync.Mutex
	lastAck map[string]tick // by node, the start of the latest acknowledged write
	audited map[string]bool // names to ask about at the end
	newest  int64           // the highest timestamp that tidewater.changes has shown
}

func newRun(ctx context.Context, meta *Meta, urls map[string]string, rec *recorder) (*run, error) {
	meta.Epoch = rec.zero.UnixNano()
	r := &run{Meta: meta, recorder: rec, abort: ctx, prefix: fmt.Sprintf("ref%x_", meta.Epoch/1000),
		configs: map[string]*pgconn.Config{}, doubts: make(chan string, 64), cues: make(chan cue),
		lastAck: map[string]tick{}, audited: map[string]bool{}}
	r.serial.Store(turnover)
	for node, url := range urls {
		config, err := pgconn.ParseConfig(url)
		if err != nil {
			return nil, err
		}
		if level := "default_transaction_isolation"; meta.Plain && config.RuntimeParams[level] == "" {
			config.RuntimeParams[level] = "serializable"
		}
		r.configs[node] = config
	}
	r.record(event{Meta: meta})
	return r, nil
}

func (r *run) expand(sql string) string { return strings.ReplaceAll(sql, "@", r.prefix) }

func (r *run) newName() string {
	if r.Plain {
		return ""
	}
	return r.prefix + itoa(r.serial.Add(1))
}

func (r *run) sleep(d time.Duration) {
	select {
	case <-r.abort.Done():
	case <-time.After(d):
	}
}

// think waits for up to most, and says whether the load goes on.
func (r *run) think(rng *rand.Rand, most time.Duration) bool {
	r.sleep(time.Duration(rng.Int64N(int64(most))))
	return r.load.Err() == nil
}

// persist tries until it succeeds, for as long as a recovery may take.
func (r *run) persist(try func() bool) bool {
	for limit := r.now() + r.Recover; !try(); r.sleep(100 * time.Millisecond) {
		if r.now() > limit || r.abort.Err() != nil {
			return false
		}
	}
	return true
}

func (r *run) finished(op *Op) {
	deed := slices.Contains(deedLoads, op.Load) || slices.Contains(laterDeeds, op.Load) || op.Trial != nil
	if deed {
		r.record(event{Deed: op})
	} else {
		r.record(event{Op: op})
	}
	r.state.Lock()
	defer r.state.Unlock()
	if op.wrote() && !deed {
		r.lastAck[op.Node] = max(r.lastAck[op.Node], op.Start)
	}
	if op.Name == "" {
		return
	}
	if op.Status == unknown {
		r.doubt(op.Name)
	}
	if op.Status == unknown || op.Disputed || op.ID%50 == 0 {
		r.audited[op.Name] = true
	}
}

func (r *run) doubt(name string) {
	select {
	case r.doubts <- name:
	default:
	}
}

// allCommitSince says whether every node has acknowledged a write that began after t.
func (r *run) allCommitSince(t tick) bool {
	r.state.Lock()
	defer r.state.Unlock()
	return len(filter(r.Nodes, func(n string) bool { return r.lastAck[n] <= t })) == 0
}

func (r *run) setUp() error {
	s := r.session(r.Nodes[0])
	defer s.hangUp()
	var stmts []stmt
	for _, sql := range schema {
		stmts = append(stmts, query(sql))
	}
	for _, sql := range extraSchema {
		if r.Extras {
			stmts = append(stmts, query(sql))
		}
	}
	for _, sql := range r.laterSchema() {
		if len(r.Later) > 0 {
			stmts = append(stmts, query(sql))
		}
	}
	for _, sql := range trialSchema() {
		if r.Huge > 0 || slices.ContainsFunc(trialLoads, r.runs) {
			stmts = append(stmts, query(sql))
		}
	}
	for _, sql := range mirrorSchema() {
		if r.runs("mirror") {
			stmts = append(stmts, query(sql))
		}
	}
	for _, sql := range crowdSchema() {
		if r.Crowd > 0 {
			stmts = append(stmts, query(sql))
		}
	}
	stmts = append(stmts, query("INSERT INTO @cards VALUES ($1, 0)", turnover))
	if !r.Plain {
		stmts = append(stmts, query("SELECT commit_ts FROM tidewater.last_transaction()").then(func(rows [][]string) {
			for _, row := range rows {
				r.origin = atoi(row[0])
			}
		}))
	}
	for _, q := range stmts {
		if c := new(Call); !s.call(c, func() error { return s.simple(c, q) }) {
			return fmt.Errorf("setting up: %.60s: %s %s", r.expand(q.sql), c.Code, c.Msg)
		}
	}
	return nil
}

// drive runs the load for as long as during takes, and then audits every node.
func (r *run) drive(clients int, during func()) error {
	if err := r.setUp(); err != nil {
		return err
	}
	var stop func()
	r.load, stop = context.WithCancel(r.abort)
	var wg sync.WaitGroup
	var stream uint64
	spawn := func(client func(*rand.Rand)) {
		stream++
		rng := rand.New(rand.NewPCG(r.Seed, stream))
		wg.Go(func() { client(rng) })
	}
	lists, si, storm := &hotSet{width: 10, life: 60}, &hotSet{width: 6, life: 40}, &hotSet{width: 1, life: 200}
	canaries := map[string]*hotSet{}
	for _, node := range r.Nodes {
		canaries[node] = &hotSet{width: 1, life: 40}
	}
	for _, node := range r.Nodes {
		spawn(func(rng *rand.Rand) { r.canary(node, canaries, rng) })
	}
	for _, site := range r.sites() {
		for range clients {
			spawn(func(rng *rand.Rand) { r.listClient(site, "list", "", lists, rng) })
		}
		spawn(func(rng *rand.Rand) { // its time runs out in mid-commit, where 57014 would be a lie
			r.listClient(site, "list", fmt.Sprintf("SET statement_timeout = %d", 50+rng.IntN(150)), lists, rng)
		})
		for range (clients + 1) / 2 {
			spawn(func(rng *rand.Rand) { r.listClient(site, "si", "", si, rng) })
		}
		for range stormersPerSite {
			spawn(func(rng *rand.Rand) { r.stormClient(site, storm, rng) })
		}
		spawn(r.cardClient)
		if !r.Plain {
			spawn(func(rng *rand.Rand) { r.staleClient(site, lists, rng) })
			spawn(func(rng *rand.Rand) { r.follow(site, rng) })
			wg.Go(func() { r.askDoubts(site) })
		}
	}
	if r.Extras {
		r.spawnExtras(spawn, lists, si)
	}
	r.spawnLater(spawn)
	r.spawnCrowd(spawn)
	var readers sync.WaitGroup
	last := make(chan struct{})
	for i, site := range r.sites() {
		if r.runs("stream") {
			readers.Go(func() { r.readSlot(site, rand.New(rand.NewPCG(r.Seed, 1<<32+uint64(i))), last) })
		}
	}
	during()
	stop()
	wg.Wait()
	r.audit()
	close(last)
	readers.Wait()
	return r.abort.Err()
}

// audit settles every doubt first, so that nothing can commit between the last reads.
func (r *run) audit() {
	r.sleep(time.Second)
	var wg sync.WaitGroup
	for _, site := range r.sites() {
		names := make(chan string, len(r.audited))
		for name := range r.audited {
			names <- name
		}
		close(names)
		for range 8 {
			wg.Go(func() {
				s := r.session(site)
				defer s.hangUp()
				for name := range names {
					if !r.persist(func() bool { return s.outcome(name) }) {
						return
					}
				}
			})
		}
	}
	if wg.Wait(); r.runs("stream") {
		r.endStreams()
	}
	for _, node := range r.Nodes {
		wg.Go(func() {
			s := r.session(node)
			defer s.hangUp()
			r.persist(s.final)
		})
	}
	wg.Wait()
	for _, site := range r.sites() {
		wg.Go(func() {
			s := r.session(site)
			defer s.hangUp()
			if r.Extras {
				r.persist(s.stock)
			}
			if len(r.Later) > 0 {
				r.persist(s.tally)
			}
			var p *Page
			next := func(after *int64) bool {
				return r.persist(func() bool { p = s.changes(after); return p.Code == "" }) && *after > p.After
			}
			for after := r.origin; !r.Plain && next(&after); {
				if len(p.Rows) < p.Max/2 && !slices.ContainsFunc(p.Rows, Change.ours) {
					break // only other traffic is left
				}
			}
		})
	}
	wg.Wait()
}

func (s *session) final() bool {
	f := &Final{Rows: map[int64]string{}}
	defer s.record(event{Final: f})
	var stmts []stmt
	for _, what := range []string{"k, v FROM @lists", "k, v FROM @cards", "k, v FROM @claims", "k, v FROM @pairs", "k + 1, w FROM @pairs"} {
		stmts = append(stmts, query("SELECT "+what).then(func(rows [][]string) {
			for _, row := range rows {
				f.Rows[atoi(row[0])] += row[1]
			}
		}))
	}
	return s.call(&f.Call, func() error { return s.simple(&f.Call, stmts...) })
}

func (r *run) askDoubts(site string) {
	s := r.session(site)
	defer s.hangUp()
	for {
		select {
		case <-r.load.Done():
			return
		case name := <-r.doubts:
			s.outcome(name)
		}
	}
}

func (s *session) outcome(name string) bool { return s.ask(name).Code == "" }

func (s *session) ask(name string) *Outcome {
	o := &Outcome{Name: name}
	defer s.record(event{Outcome: o})
	q := query("SELECT committed, commit_ts FROM tidewater.outcome($1)", name).then(func(rows [][]string) {
		if len(rows) != 1 || rows[0][0] == "" {
			o.Code, o.Msg = "protocol", fmt.Sprint("tidewater.outcome gave ", rows)
			return
		}
		o.Committed, o.CommitTS = rows[0][0] == "t", atoi(rows[0][1])
	})
	s.call(&o.Call, func() error { return s.simple(&o.Call, q) })
	return o
}

// follow reads tidewater.changes while the load runs. What it is shown must never change later.
func (r *run) follow(site string, rng *rand.Rand) {
	s := r.session(site)
	defer s.hangUp()
	for after := r.origin; r.think(rng, 600*time.Millisecond); {
		s.changes(&after)
	}
}

// changes records the page that follows *after, and moves *after on.
func (s *session) changes(after *int64) *Page {
	p := &Page{After: *after, Max: 400 + 2*s.Rate}
	defer s.record(event{Page: p})
	sql := "SELECT commit_ts, start_ts, name, table_name, op, key, new_row FROM tidewater.changes($1, $2)"
	if s.Huge > 0 { // a reader that gave up at that commit would never get past it; its receipt still shows
		sql, s.patience = sql+" WHERE table_name <> '@huge'", 5*time.Minute
	}
	q := query(sql, p.After, p.Max)
	ok := s.call(&p.Call, func() error {
		return s.simple(&p.Call, q.then(func(rows [][]string) {
			for _, row := range rows {
				c := Change{CommitTS: atoi(row[0]), StartTS: atoi(row[1]), Name: row[2], Op: row[4]}
				switch row[3] {
				case s.prefix + "lists", s.prefix + "cards", s.prefix + "claims":
					c.K, c.V = atoi(jsonField(row[5], "k")), jsonField(row[6], "v")
				case s.prefix + "pairs": // one change for each column, whether or not it has changed
					c.Op, c.K, c.V = "column", atoi(jsonField(row[5], "k")), jsonField(row[6], "v")
					p.Rows = append(p.Rows, c)
					c.K, c.V = c.K+1, jsonField(row[6], "w")
				default: // the other rows of a commit are kept as one, with the sum of their checksums
					c.Op, c.V = "other", itoa(int64(crc32.ChecksumIEEE([]byte(strings.Join(row[3:], "\x00")))))
					if n := len(p.Rows); n > 0 {
						if last := &p.Rows[n-1]; *last == (Change{c.CommitTS, c.StartTS, c.Name, c.Op, 0, last.V}) {
							last.V = itoa(atoi(last.V) + atoi(c.V))
							continue
						}
					}
				}
				p.Rows, *after = append(p.Rows, c), max(*after, c.CommitTS)
			}
		}))
	})
	s.state.Lock()
	s.newest = max(s.newest, *after)
	if p.Code == "72000" { // trimmed here: go on from where some site has been
		*after = s.newest
	}
	s.state.Unlock()
	if !ok {
		s.hangUp() // try another node of the site
	}
	return p
}

func jsonField(object, name string) string {
	var fields map[string]json.RawMessage
	json.Unmarshal([]byte(object), &fields) // a bad object gives "", which the checks reject
	return strings.Trim(string(fields[name]), `"`)
}
