package main

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// trialLoads mostly stage one meeting of two transactions at a time, so that the record says what had to come of it.
// Their transactions are deeds.
var trialLoads = []string{"skew", "wait", "cancel", "tablelock", "rule", "version", "report", "name", "setval", "guard", "deadlock", "quiet", "rename",
	"plod", "berth", "mirror", "tally"}

const (
	trialKey     = -2600 // of their receipts
	visitCounter = -6    // a hot row, which makes a function run beside the adjudicator

	fundRows  = 12000 // more than a retry may reserve, and enough for the stores to aggregate
	waitLimit = 1500 * ms
	holdTime  = 5 * time.Second
)

// A Trial is what a deed of trialLoads has to tell beside its numbers.
type Trial struct {
	Rival int64    `json:",omitempty"` // the deed that was run while this one was open
	Texts []string `json:",omitempty"` // the answers to one query, each time that it was asked
	Apart bool     `json:",omitempty"` // its rival wrote nothing that it used
	Due   tick     `json:",omitempty"` // when a timeout or a cancel request should have stopped it

	Table  int    `json:",omitempty"` // its place in mirrors, or its row of tallies
	Misfit string `json:",omitempty"` // a change that its subscriber could not take
}

func trialSchema() (all []string) {
	add := func(format string, args ...any) { all = append(all, fmt.Sprintf(format, args...)) }
	for i := range skewTables {
		add(`CREATE TABLE @skew%d (g int, k int, a bigint, b bigint, c bigint, PRIMARY KEY (g, k))`, i)
		add(`CREATE INDEX ON @skew%d (a)`, i)
		add(`INSERT INTO @skew%d SELECT n %% 2, n / 2, n %% 20, n %% 7, 0 FROM generate_series(0, 1199) n`, i)
	}
	add(`CREATE TABLE @posts (k bigint PRIMARY KEY, v bigint NOT NULL)`)
	add(`INSERT INTO @posts SELECT g, 0 FROM generate_series(0, 2) g`)
	add(`CREATE TABLE @guarded (k bigint PRIMARY KEY, v bigint NOT NULL)`)
	add(`INSERT INTO @guarded SELECT g, 0 FROM generate_series(0, 2) g`)
	add(`CREATE FUNCTION @intrude(p_row bigint, p_id bigint) RETURNS void LANGUAGE plpgsql AS $$
	BEGIN
		UPDATE @guarded SET v = v + 1 WHERE k = p_row;
		INSERT INTO @receipts VALUES (%d, p_id, 0);
	END $$`, trialKey)
	add(`CREATE TABLE @allowed (v bigint PRIMARY KEY)`)
	add(`INSERT INTO @allowed SELECT generate_series(1, 2000)`)
	add(`CREATE TABLE @ruled (k bigint PRIMARY KEY, v bigint, w bigint)`)
	add(`INSERT INTO @ruled SELECT g, g, g FROM generate_series(1, 2000) g`)
	add(`CREATE TABLE @release (k bigint PRIMARY KEY, v bigint NOT NULL DEFAULT 0)`)
	add(`INSERT INTO @release VALUES (0, 0)`)
	add(versionSQL, 0)
	add(`CREATE TABLE @funds (k bigint PRIMARY KEY, n bigint NOT NULL, v bigint NOT NULL)`)
	add(`INSERT INTO @funds SELECT g, 0, 0 FROM generate_series(1, %d) g`, fundRows)
	add(`CREATE MATERIALIZED VIEW @takings AS %s`, takingsSQL)
	add(`CREATE UNIQUE INDEX ON @takings (g)`)
	add(`CREATE SEQUENCE @tickets CACHE 20`)
	add(`CREATE SEQUENCE @quiet`)
	add(`CREATE TABLE @guards (k bigint PRIMARY KEY)`)
	add(`INSERT INTO @guards SELECT generate_series(0, 99)`)
	add(`CREATE TABLE @visits (guard bigint PRIMARY KEY, deed bigint NOT NULL)`)
	add(`INSERT INTO @visits SELECT generate_series(0, 99), 0`)
	for i, lock := range guardLocks {
		add(`CREATE FUNCTION @visit%d(p_guard bigint, p_id bigint) RETURNS void LANGUAGE plpgsql AS $$
		BEGIN
			PERFORM 1 FROM @guards WHERE k = p_guard %s;
			UPDATE @counters SET v = (v * 3 + 1) %% 1000003 WHERE k = %d;
			UPDATE @visits SET deed = p_id WHERE guard = p_guard;
			INSERT INTO @receipts VALUES (%d, p_id, 0);
		END $$`, i, lock, visitCounter, trialKey)
	}
	add(`CREATE TABLE @shelves (k bigint PRIMARY KEY) PARTITION BY RANGE (k)`)
	add(`CREATE TABLE @shelf0 PARTITION OF @shelves DEFAULT`)
	add(`CREATE TABLE @huge (k bigint PRIMARY KEY)`)
	return append(all, contestSchema...)
}

func (r *run) spawnTrials(each func(load, target string, think time.Duration, step func(*session, *rand.Rand))) {
	for i, site := range r.sites() {
		for table := int64(i); table < skewTables; table += 3 {
			each("skew", site, 100*ms, func(s *session, rng *rand.Rand) { s.skew(rng, table) })
		}
		each("wait", site, 500*ms, func(s *session, rng *rand.Rand) { s.hold(rng, int64(i)) })
		each("cancel", site, time.Second, (*session).interrupt)
		each("tablelock", site, 10*time.Second, (*session).lockTable)
		each("rule", site, time.Second, (*session).breakRule)
		each("rule", site, 400*ms, (*session).readRule)
		each("version", site, 6*time.Second, (*session).release)
		each("report", site, 3*time.Second, (*session).report)
		each("report", site, 10*time.Second, (*session).refresh)
		each("name", site, time.Second, (*session).dawdle)
		each("setval", site, 300*ms, (*session).drawTicket)
		each("guard", site, 300*ms, func(s *session, rng *rand.Rand) { s.followVisit(rng, int64(i)) })
		for j := range guardLocks {
			each("guard", site, 10*ms, func(s *session, _ *rand.Rand) { s.visit(j, int64(10+10*i+j)) })
		}
		for range 2 {
			each("tablelock", site, 100*ms, (*session).intrude)
			each("version", site, 200*ms, (*session).useRelease)
			each("report", site, 200*ms, (*session).transfer)
		}
	}
	each("rule", r.sites()[r.Seed%3], time.Second, (*session).makeRule)
	each("setval", r.sites()[r.Seed%3], 3*time.Second, (*session).setTickets)
	each("deadlock", r.sites()[r.Seed%3], time.Second, (*session).deadlock)
	each("quiet", r.sites()[0], 300*ms, func(s *session, rng *rand.Rand) {
		s.elsewhere(rng, func(s *session) {
			t := s.trial("quiet", pick(rng, "simple", "pipeline", "interactive"), "draw")
			t.add(query("SELECT nextval('@quiet')").then(t.keep)).receipt().run()
		})
	})
	var last *Op
	each("rename", r.sites()[r.Seed%3], 3*time.Second, func(s *session, rng *rand.Rand) { last = s.rename(rng, last) })
	r.spawnContests(each)
}

func (s *session) trial(load, form, f string) *txn {
	t := s.deed(load, form, f, trialKey, 0)
	t.Trial = new(Trial)
	return t
}

// elsewhere runs a step on a new connection to any node.
func (r *run) elsewhere(rng *rand.Rand, step func(*session)) {
	s := r.session(pick(rng, r.Nodes...))
	defer s.hangUp()
	step(s)
}

// meanwhile has an interactive deed stay open while something else is done.
func (t *txn) meanwhile(do func()) *txn {
	return t.add(stmt{late: func() stmt { do(); return query("SELECT 1") }})
}

func (t *txn) keepText(rows [][]string) { t.Trial.Texts = append(t.Trial.Texts, fmt.Sprint(rows)) }

// sometimesLarge makes one deed in so many a large one, by rows of @ballast that follow first.
func (t *txn) sometimesLarge(rng *rand.Rand, oneIn int, first int64) *txn {
	if t.Ballast || rng.IntN(oneIn) > 0 {
		return t
	}
	t.Ballast = true
	return t.add(query(ballastSQL, first))
}

const skewTables = 6

// In these $1 is a group, $2 a key and $3 a value. No read uses the column c.
var (
	skewReads = []string{
		"SELECT a, b FROM {t} WHERE g = $1 AND k = $2",
		"SELECT count(*) FROM {t} WHERE g = $1 AND k = $2",
		"SELECT sum(b) FROM {t} WHERE g = $1 AND k <= $2",
		"SELECT count(*), sum(b) FROM {t} WHERE g = $1",
		"SELECT count(*), sum(k) FROM {t} WHERE b = $3",
		"SELECT count(*), sum(b) FROM {t} WHERE a = $3",
		"SELECT k FROM {t} WHERE g = $1 AND b = $3 ORDER BY k LIMIT 2",
		"SELECT k, a FROM {t} WHERE g = $1 AND k <= $2 ORDER BY k DESC LIMIT 1",
		"SELECT g, k FROM {t} WHERE a >= $3 ORDER BY a, g, k LIMIT 3",
		"SELECT count(*) FROM {t} WHERE b IS NULL OR a IS NULL",
		"SELECT sum(y.b) FROM {t} x JOIN {t} y ON y.g = $1 AND y.k = x.a WHERE x.g = $1 AND x.k < 20",
		"SELECT count(*) FROM generate_series(0, 19) n WHERE EXISTS (SELECT FROM {t} WHERE a = n AND k = $2 AND b < 4)",
	}
	skewWrites = []string{
		"UPDATE {t} SET c = c + 1 WHERE g = $1 AND k = $2",
		"UPDATE {t} SET a = $3 WHERE g = $1 AND k = $2",
		"UPDATE {t} SET b = nullif($3, b) WHERE g = $1 AND k = $2",
		"UPDATE {t} SET b = (coalesce(b, 0) + 1) % 7 WHERE g = $1",
		"DELETE FROM {t} WHERE g = $1 AND k = $2",
		"INSERT INTO {t} VALUES ($1, $2, $3, $3, 0) ON CONFLICT (g, k) DO UPDATE SET a = $3, b = $3",
		"INSERT INTO {t} SELECT $1, n, $3, $3, 0 FROM generate_series(0, 19) n ON CONFLICT DO NOTHING",
	}
)

// skew reads a table of its own, has a rival write there, and then tries to commit a write to another table.
func (s *session) skew(rng *rand.Rand, table int64) {
	fill := strings.NewReplacer("{t}", "@skew"+itoa(table), "$1", itoa(rng.Int64N(2)), "$2", itoa(rng.Int64N(20)), "$3", itoa(rng.Int64N(7))).Replace
	read, write := query("SELECT r::text FROM ("+fill(pick(rng, skewReads...))+") r"), pick(rng, skewWrites...)
	sleeps, locks := rng.IntN(20) == 0, rng.IntN(4) == 0
	s.hangUp() // or it would be taken for a retry, whose reservation keeps the rival waiting
	s.onDial = pick(rng, "", "", replayOn)
	t := s.trial("skew", "interactive", "outlast")
	t.Steps[0].V = read.sql
	t.add(read.then(t.keepText)).sometimesLarge(rng, 20, 1000+200*table).meanwhile(func() {
		s.elsewhere(rng, func(s *session) {
			rival := s.trial("skew", pick(rng, "simple", "pipeline"), "write")
			rival.Steps[0].V = fill(write)
			rival.sometimesLarge(rng, 20, 1100+200*table).add(query(fill(write))).add(read.then(rival.keepText)).receipt().run()
			t.Trial.Rival, t.Trial.Apart = rival.ID, write == skewWrites[0] && !sleeps && !locks
		})
		if sleeps {
			s.doze(10 * time.Second) // longer than an adjudicator remembers
		}
	})
	if locks { // which may move its snapshot
		t.add(query("SELECT v FROM @counters WHERE k = $1 FOR UPDATE", s.account(rng))).add(read.then(t.keepText))
	}
	t.receipt().run()
}

// hold locks a row of its own and sets it to its ID, while a rival wants that row.
func (s *session) hold(rng *rand.Rand, k int64) {
	var rival sync.WaitGroup
	defer rival.Wait()
	t, how := s.trial("wait", "interactive", "hold"), pick(rng, "nowait", "lock_timeout", "statement_timeout", "cancel", "patient", "read")
	t.add(query("SELECT v FROM @posts WHERE k = $1 FOR "+pick(rng, "UPDATE", "NO KEY UPDATE", "SHARE"), k)).meanwhile(func() {
		other, done := s.session(pick(rng, s.Nodes...)), make(chan struct{})
		w := other.trial("wait", pick(rng, "simple", "pipeline", "interactive"), how)
		t.Trial.Rival = w.ID
		rival.Go(func() {
			defer close(done)
			defer other.hangUp()
			w.want(rng, k)
		})
		select {
		case <-done:
		case <-time.After(map[bool]tick{true: time.Second, false: holdTime}[how == "patient"]):
		}
	})
	t.add(query("UPDATE @posts SET v = $2 WHERE k = $1", k, t.ID)).receipt().run()
}

// want runs the rival of hold.
func (t *txn) want(rng *rand.Rand, k int64) {
	const read = "SELECT v FROM @posts WHERE k = $1"
	sql := pick(rng, read+" FOR UPDATE", "UPDATE @posts SET v = -1 WHERE k = $1")
	switch how := t.Steps[0].F; how {
	case "read":
		t.add(query(read, k)).runWithin(0, nil)
	case "nowait":
		t.add(query(read+" FOR UPDATE NOWAIT", k)).receipt().runWithin(0, nil)
	case "patient":
		t.add(query(read+" FOR UPDATE", k).then(t.keep)).receipt().run()
	case "cancel":
		t.add(query(sql, k)).receipt().runWithin(waitLimit, t.s.configs[pick(rng, t.s.Nodes...)])
	default:
		t.s.onDial = fmt.Sprintf("SET %s = %d", how, waitLimit/ms)
		t.add(query(sql, k)).receipt().runWithin(waitLimit, nil)
	}
}

// runWithin runs a deed that should end by a limit. If cancelAt is set, that node is then sent a cancel request.
func (t *txn) runWithin(limit tick, cancelAt *pgconn.Config) {
	s := t.s
	if s.dial(new(Call)) != nil {
		return
	}
	defer s.hangUp()
	if t.Trial.Due = s.now() + limit; cancelAt != nil {
		request := cancelRequest(s.conn)
		defer time.AfterFunc(limit, func() { sendCancel(cancelAt, request) }).Stop()
	}
	t.run()
}

func cancelRequest(conn *pgconn.PgConn) (request []byte) {
	const code = 80877102
	for _, word := range []uint32{uint32(12 + len(conn.SecretKey())), code, conn.PID()} {
		request = binary.BigEndian.AppendUint32(request, word)
	}
	return append(request, conn.SecretKey()...)
}

// sendCancel reports whether the node took the request, and hung up.
func sendCancel(node *pgconn.Config, request []byte) bool {
	network, address := pgconn.NetworkAddress(node.Host, node.Port)
	conn, err := net.DialTimeout(network, address, dialTimeout)
	if err != nil {
		return false
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(dialTimeout))
	_, err = conn.Write(request)
	_, end := io.Copy(io.Discard, conn)
	return cmp.Or(err, end) == nil
}

// interrupt stops a writer that sleeps, or sends a cancel request before a statement, which that must spare.
func (s *session) interrupt(rng *rand.Rand) {
	how := pick(rng, "cancel", "statement_timeout", "late")
	t := s.trial("cancel", pick(rng, "simple", "pipeline", "interactive"), how).receipt()
	switch s.onDial = ""; how {
	case "cancel":
		t.add(query("SELECT pg_sleep(5)")).runWithin(waitLimit, s.configs[pick(rng, s.Nodes...)])
	case "statement_timeout":
		s.onDial = fmt.Sprintf("SET statement_timeout = %d", waitLimit/ms)
		t.add(query("SELECT pg_sleep(5)")).runWithin(waitLimit, nil)
	default:
		if s.dial(new(Call)) == nil && sendCancel(s.configs[s.node], cancelRequest(s.conn)) {
			t.add(query("SELECT pg_sleep(0.3)")).run()
		}
		s.hangUp()
	}
}

// lockTable does not read the table, so nothing but its lock keeps the writers out.
func (s *session) lockTable(rng *rand.Rand) {
	s.onDial = "SET lock_timeout = 8000" // as a writer has; a lost node's lock is free only after 12 s
	t := s.trial("tablelock", "interactive", "hold")
	t.add(query("LOCK TABLE @guarded IN " + pick(rng, "SHARE", "SHARE ROW EXCLUSIVE", "EXCLUSIVE", "ACCESS EXCLUSIVE") + " MODE"))
	t.after(pick(rng, 300*ms, 1500*ms), query("SELECT 1")).receipt().run()
}

func (s *session) intrude(rng *rand.Rand) {
	t := s.trial("tablelock", pick(rng, "function", "function", "function", "simple", "interactive"), "write")
	if t.Unnamed = rng.IntN(2) == 0; t.Form == "function" {
		t.add(query("SELECT @intrude($1, $2)", 0, t.ID)).run()
		return
	}
	t.Snapshot = t.Form == "interactive" && rng.IntN(2) == 0
	t.add(pick(rng, query("UPDATE @guarded SET v = v + 1 WHERE k = $1", rng.IntN(3)), query("INSERT INTO @guarded VALUES ($1, 0)", t.ID))).receipt().run()
}

// breakRule writes a row that each of makeRule's constraints forbids, and then removes all such rows.
func (s *session) breakRule(rng *rand.Rand) {
	t := s.trial("rule", pick(rng, "simple", "pipeline", "interactive"), "break")
	t.Snapshot = t.Form == "interactive" && rng.IntN(2) == 0
	t.add(query("INSERT INTO @ruled VALUES ($1, -1, 1)", -t.ID)).after(pick(rng, 0, 500*ms), query("SELECT 1")).receipt().run()
	s.readRule(rng)
	s.trial("rule", "simple", "mend").add(query("DELETE FROM @ruled WHERE k < 0")).receipt().run()
	s.doze(time.Second)
}

// readRule sees how many constraints are in force, and how many rows break them.
func (s *session) readRule(*rand.Rand) {
	t := s.trial("rule", "simple", "read")
	t.add(query("SELECT (SELECT count(*) FROM pg_constraint WHERE conname = '@rule' AND convalidated), count(*) FROM @ruled WHERE k < 0").then(t.keep)).run()
}

func (s *session) makeRule(rng *rand.Rand) {
	alter := func(f, form, sql string) bool {
		t := s.trial("rule", form, f)
		t.Steps[0].V = sql
		t.add(query("ALTER TABLE @ruled "+sql)).after(pick(rng, 0, 400*ms), query("SELECT 1")).receipt().run()
		return t.Status == acked
	}
	form, rule := pick(rng, "simple", "interactive"), pick(rng, "CHECK (v > 0)", "FOREIGN KEY (v) REFERENCES @allowed", "UNIQUE (w)")
	if rule != "UNIQUE (w)" && rng.IntN(2) == 0 {
		alter("declare", "simple", "ADD CONSTRAINT @rule "+rule+" NOT VALID")
		alter("add", form, "VALIDATE CONSTRAINT @rule")
	} else {
		alter("add", form, "ADD CONSTRAINT @rule "+rule)
	}
	s.readRule(rng)
	s.doze(500 * ms)
	for !alter("drop", "simple", "DROP CONSTRAINT IF EXISTS @rule") && s.load.Err() == nil {
		s.doze(200 * ms) // the next rule needs the name
	}
}

const versionSQL = "CREATE OR REPLACE FUNCTION @version() RETURNS bigint LANGUAGE sql AS 'SELECT %d::bigint'"

// release puts one number in a function, a default and a row.
func (s *session) release(rng *rand.Rand) {
	t := s.trial("version", pick(rng, "simple", "interactive"), "release")
	if t.Form == "interactive" && rng.IntN(3) == 0 {
		t.Ending = "rollback"
	}
	t.add(query(fmt.Sprintf(versionSQL, t.ID))).add(query("ALTER TABLE @release ALTER v SET DEFAULT " + itoa(t.ID)))
	t.add(query("UPDATE @release SET v = $1 WHERE k = 0", t.ID)).receipt().run()
}

// useRelease sees that number in some of its places.
func (s *session) useRelease(rng *rand.Rand) {
	t := s.trial("version", pick(rng, "simple", "pipeline", "interactive"), pick(rng, "read", "write"))
	if t.add(query("SELECT @version() FROM @counters WHERE k = $1", walletCounter).then(t.keep)); rng.IntN(2) == 0 {
		t.add(query("SELECT v FROM @release WHERE k = 0").then(t.keep))
	}
	if t.mayWrite() {
		t.add(query("INSERT INTO @release (k) VALUES ($1) RETURNING v", t.ID).then(t.keep)).receipt()
	}
	t.run()
}

const (
	takingsSQL = "SELECT k % 50 AS g, count(*) AS c, sum(n) AS n, sum(v) AS v FROM @funds GROUP BY 1"
	totalsSQL  = "SELECT sum(c)::bigint, sum(v)::bigint, sum(n)::bigint FROM "
	moveSQL    = "UPDATE @funds SET n = n + 1, v = v + $2 WHERE k = $1"
)

// transfer leaves the sum of the funds at 0, and counts two writes.
func (s *session) transfer(rng *rand.Rand) {
	t, by := s.trial("report", pick(rng, "simple", "pipeline"), "transfer"), amount(rng)
	t.add(query(moveSQL, 1+rng.IntN(fundRows), by)).add(query(moveSQL, 1+rng.IntN(fundRows), -by)).receipt().run()
}

// report sees the number of funds, their sum and their writes, in one of several ways.
func (s *session) report(rng *rand.Rand) {
	way := pick(rng, "groups", "view", "view", "cursor", "copy", "writer")
	t := s.trial("report", pick(rng, "simple", "interactive"), "read")
	switch t.Steps[0].V = way; way {
	case "groups":
		t.add(query(totalsSQL + "(" + takingsSQL + ") x").then(t.keep))
	case "view":
		t.add(query(totalsSQL + "@takings").then(t.keep))
	case "writer":
		t.Steps[0].F = "write"
		t.add(query(totalsSQL + "(" + takingsSQL + ") x").then(t.keep)).receipt()
	case "copy":
		name := "@copy" + itoa(t.ID)
		t.Steps[0].F, t.Form, t.Snapshot = "write", "interactive", true
		t.add(query("CREATE TEMP TABLE " + name + " AS " + takingsSQL)).add(query(totalsSQL + name).then(t.keep)).receipt()
	case "cursor": // which must not see its own transaction's later write
		t.Form, t.Ending = "interactive", "rollback"
		var totals [3]int64
		count := func(rows [][]string) {
			for _, row := range rows {
				totals = [3]int64{totals[0] + 1, totals[1] + atoi(row[0]), totals[2] + atoi(row[1])}
			}
		}
		t.add(query("DECLARE funds CURSOR FOR SELECT v, n FROM @funds")).add(query("FETCH 100 FROM funds").then(count))
		t.after(time.Second, query(moveSQL, 1+rng.IntN(fundRows), 1))
		t.add(query("FETCH ALL FROM funds").then(func(rows [][]string) { count(rows); t.Saw = totals[:] }))
	}
	t.run()
	s.hangUp()
}

func (s *session) refresh(rng *rand.Rand) {
	t := s.trial("report", "interactive", "refresh")
	t.Snapshot = true // or its receipt would have its reads checked
	t.add(query("REFRESH MATERIALIZED VIEW "+pick(rng, "", "CONCURRENTLY ")+"@takings")).after(pick(rng, 0, 2*time.Second), query("SELECT 1")).receipt().run()
}

// dawdle sends what a pool might between a name and the work that it is meant for.
func (s *session) dawdle(rng *rand.Rand) {
	t := s.trial("name", pick(rng, "simple", "pipeline", "interactive"), "write")
	t.Idle = pick(rng, "SELECT 1", "SHOW TimeZone", "SET application_name = 'pool'", "BEGIN; COMMIT", "BEGIN; ROLLBACK")
	if t.Form == "interactive" && rng.IntN(2) == 0 {
		t.Ending = "rollback"
	}
	t.receipt().run()
	s.elsewhere(rng, func(s *session) { s.ask(t.Name) })
}

// setTickets moves the sequence far ahead, and may then roll back. Saw is the value that it has set.
func (s *session) setTickets(rng *rand.Rand) {
	t := s.trial("setval", pick(rng, "simple", "interactive"), "set")
	if t.Form == "interactive" && rng.IntN(2) == 0 {
		t.Ending = "rollback"
	}
	t.add(query("SELECT setval('@tickets', $1)", t.ID<<32).then(t.keep)).receipt().run()
}

func (s *session) drawTicket(rng *rand.Rand) {
	t := s.trial("setval", pick(rng, "simple", "pipeline", "interactive"), "draw")
	t.add(query("SELECT nextval('@tickets')").then(t.keep)).receipt().run()
}

var guardLocks = []string{"FOR UPDATE", "FOR SHARE", "FOR UPDATE NOWAIT"}

// visit writes under one of guardLocks on a row that it does not write.
func (s *session) visit(lock int, guard int64) *Op {
	t := s.trial("guard", "function", "visit")
	t.Steps[0].V, t.Unnamed = guardLocks[lock], true
	return t.add(query(fmt.Sprintf("SELECT @visit%d($1, $2)", lock), guard, t.ID)).run()
}

// followVisit takes its snapshot before a visit, and the guard's lock after it.
func (s *session) followVisit(rng *rand.Rand, guard int64) {
	defer s.hangUp()
	t := s.trial("guard", "interactive", "follow")
	t.add(query("SELECT k FROM @guards WHERE k = 99")).meanwhile(func() {
		s.elsewhere(rng, func(s *session) { t.Trial.Rival = s.visit(rng.IntN(len(guardLocks)), guard).ID })
	})
	t.add(query("SELECT k FROM @guards WHERE k = $1 FOR UPDATE", guard))
	t.add(query("SELECT deed FROM @visits WHERE guard = $1", guard).then(t.keep)).receipt().run()
}

// deadlock has two transactions lock two rows in opposite orders.
func (s *session) deadlock(rng *rand.Rand) {
	const lock = "SELECT k FROM @guards WHERE k = $1 FOR UPDATE"
	var wg sync.WaitGroup
	for i := range 2 {
		s := s.session(pick(rng, s.Nodes...))
		wg.Go(func() {
			defer s.hangUp()
			s.trial("deadlock", "interactive", "cross").add(query(lock, 90+i)).after(500*ms, query(lock, 91-i)).receipt().run()
		})
	}
	wg.Wait()
}

// rename names a partition after its deed, and inserts a row there. It then asks under which name the feed shows the row of the last one.
func (s *session) rename(rng *rand.Rand, last *Op) *Op {
	t := s.trial("rename", "simple", "rename")
	t.add(query(`DO $$ BEGIN EXECUTE format('ALTER TABLE %s RENAME TO @shelf` + itoa(t.ID) +
		`', (SELECT inhrelid::regclass FROM pg_inherits WHERE inhparent = '@shelves'::regclass)); END $$`))
	if t.add(query("INSERT INTO @shelves VALUES ($1)", t.ID)).receipt().run(); last != nil && last.CommitTS != 0 {
		s.elsewhere(rng, func(s *session) {
			t := s.trial("rename", "simple", "read")
			t.Trial.Rival = last.ID
			t.add(query("SELECT replace(table_name, '@shelf', '') FROM tidewater.changes($1, 1) WHERE table_name LIKE '@shel%'", last.CommitTS-1).then(t.keep)).run()
		})
	}
	return t.Op
}

// commitHuge inserts all the rows of -huge in one transaction, a million to a statement, and counts them at every site.
func (r *run) commitHuge(rng *rand.Rand) {
	const part = 1_000_000
	r.elsewhere(rng, func(s *session) {
		s.patience = 5 * time.Minute
		t := s.trial("huge", "interactive", "write")
		for from := int64(0); from < r.Huge; from += part {
			t.add(query("INSERT INTO @huge SELECT generate_series($1::bigint, $2::bigint)", from+1, min(from+part, r.Huge)))
		}
		t.receipt().run()
	})
	for _, site := range r.sites() {
		s := r.session(site)
		s.patience = 5 * time.Minute
		t := s.trial("huge", "simple", "read")
		t.add(query("SELECT count(*) FROM @huge").then(t.keep)).run()
		s.hangUp()
	}
}

// A Glance is what `tidewater status` said at one node.
type Glance struct {
	Call
	Epoch   int64
	Healthy bool
}

// watch asks the nodes for their status in turn, until the function that it returns is called.
func (r *run) watch(l *lab) (stop func()) {
	var wg sync.WaitGroup
	done := make(chan struct{})
	wg.Go(func() {
		for i := 0; ; i++ {
			select {
			case <-done:
				return
			case <-time.After(500 * ms):
			}
			node := l.Nodes[i%len(l.Nodes)]
			g := &Glance{Call: Call{Node: node.Name, Start: r.now()}}
			if said := l.status(r.abort, node); said.Summary != "" {
				g.End, g.Epoch, g.Healthy = r.now(), said.Epoch, strings.Contains(said.Summary, "is healthy")
				r.record(event{Glance: g})
			}
		}
	})
	return func() { close(done); wg.Wait() }
}
