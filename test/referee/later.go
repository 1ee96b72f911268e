package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
)

// laterLoads test what the documents promised after extras.go was written. The loads share and
// keyshare work on lists, and ballast makes older loads large. The others' transactions are deeds, with receipts.
var (
	laterLoads = []string{"bulk", "share", "keyshare", "order", "partition", "stream", "ballast", "schema", "batch"}
	laterDeeds = []string{"bulk", "order", "partition", "stream", "schema", "batch"}
)

const (
	bulkTables = 3 // 0 is always busy; the others are used around faults
	bulkRows   = 4000
	largeRows  = 3000 // at least; with padBytes, that is over 1 MiB
	padBytes   = 400
	partitions = 4

	gateCounter   = -4 // a hot row, which makes a function run beside the adjudicator
	walletCounter = -5

	// Keys of receipts.
	bulkKey      = -2000 // and downwards, by table
	orderKey     = -2100
	partitionKey = -2200
	endKey       = -2300
	schemaKey    = -2400
	batchKey     = -2500

	laps = 4 // the transactions of a batch
)

func (m *Meta) runs(load string) bool { return slices.Contains(m.Later, load) }

// A Span is the rows From to To of a table, to each of which a deed adds Amount, or which it only reads.
// In the load partition, Table is a partition, the rows are ids, and Amount is where they move to.
type Span struct{ Table, From, To, Amount int64 }

func (s Span) rows() int64 { return s.To - s.From + 1 }

func (r *run) laterSchema() (all []string) {
	add := func(format string, args ...any) { all = append(all, fmt.Sprintf(format, args...)) }
	published := []string{"@lists", "@cards", "@claims", "@receipts"}
	for i := range bulkTables {
		add(`CREATE TABLE @bulk%d (k bigint PRIMARY KEY, n bigint NOT NULL, v bigint NOT NULL, pad text)`, i)
		add(`INSERT INTO @bulk%d SELECT g, 0, 0, repeat('x', %d) FROM generate_series(0, %d) g`, i, padBytes, bulkRows-1)
		add(`CREATE FUNCTION @pay%[1]d(p_row bigint, p_id bigint, p_amount bigint) RETURNS text LANGUAGE plpgsql AS $$
		DECLARE
			v_n bigint;
			v_v bigint;
		BEGIN
			UPDATE @counters SET v = v + 1 WHERE k = %[2]d;
			IF p_amount = 0 THEN
				SELECT n, v INTO v_n, v_v FROM @bulk%[1]d WHERE k = p_row;
			ELSE
				UPDATE @bulk%[1]d SET n = n + 1, v = v + p_amount WHERE k = p_row RETURNING n, v INTO v_n, v_v;
			END IF;
			INSERT INTO @receipts VALUES (%[3]d, p_id, p_amount);
			RETURN v_n::text || ' ' || v_v::text;
		END $$`, i, gateCounter, bulkKey-i)
		published = append(published, fmt.Sprint("@bulk", i))
	}
	add(`CREATE INDEX @by_sum ON @bulk0 (v)`)
	add(`CREATE TABLE @entries (id bigserial PRIMARY KEY, deed bigint NOT NULL)`)
	add(`CREATE FUNCTION @enter(p_id bigint) RETURNS text LANGUAGE plpgsql AS $$
	DECLARE
		v_turn bigint;
		v_id bigint;
	BEGIN
		SELECT v + 1 INTO v_turn FROM @counters WHERE k = %[1]d FOR UPDATE;
		UPDATE @counters SET v = v_turn WHERE k = %[1]d;
		INSERT INTO @entries (deed) VALUES (p_id) RETURNING id INTO v_id;
		INSERT INTO @receipts VALUES (%[2]d, p_id, 0);
		RETURN v_turn::text || ' ' || v_id::text || ' ' || %[3]s::text;
	END $$`, walletCounter, orderKey, microseconds)
	add(`CREATE TABLE @days (day bigint, id bigint, pad text, PRIMARY KEY (day, id)) PARTITION BY RANGE (day)`)
	for i := range partitions {
		add(`CREATE TABLE @day%d PARTITION OF @days FOR VALUES FROM (%d) TO (%d)`, i, i, i+1)
		published = append(published, fmt.Sprint("@day", i))
	}
	add(`CREATE FUNCTION @ride(p_day bigint, p_id bigint) RETURNS bigint LANGUAGE plpgsql AS $$
	BEGIN
		UPDATE @counters SET v = v + 1 WHERE k = %d;
		INSERT INTO @days VALUES (p_day, p_id);
		INSERT INTO @receipts VALUES (%d, p_id, 0);
		RETURN p_id;
	END $$`, gateCounter, partitionKey)
	add(`CREATE TABLE @ballast (k bigint PRIMARY KEY, pad text)`)
	add(`CREATE TABLE @laps (deed bigint, lap bigint)`)
	add(`CREATE PROCEDURE @batch(p_id bigint) LANGUAGE plpgsql AS $$
	BEGIN
		FOR i IN 1..%[1]d LOOP
			UPDATE @counters SET v = v + 1 WHERE k = %[2]d;
			INSERT INTO @laps VALUES (p_id, i);
			IF i < %[1]d THEN
				COMMIT;
			END IF;
		END LOOP;
		INSERT INTO @receipts VALUES (%[3]d, p_id, 0);
	END $$`, laps, gateCounter, batchKey)
	for f, sql := range seatSQL {
		add(`CREATE FUNCTION @%s(bigint, bigint, bigint, p_id bigint) RETURNS bigint LANGUAGE plpgsql AS $$
		DECLARE
			v_n bigint;
		BEGIN
			UPDATE @counters SET v = v + 1 WHERE k = %d;
			%s;
			INSERT INTO @receipts VALUES (%d, p_id, 0);
			RETURN v_n;
		END $$`, f, gateCounter, sql, partitionKey)
	}
	if r.runs("stream") {
		add(`CREATE PUBLICATION @all FOR TABLE %s`, strings.Join(published, ", "))
		for _, site := range r.sites() {
			add(`SELECT pg_create_logical_replication_slot('@%s', 'pgoutput')`, site)
		}
	}
	return all
}

// seatSQL works on the negative ids $2 to $3 of the day $1, which come and go. Each counts the rows that it met.
var seatSQL = map[string]string{
	"take": "INSERT INTO @days VALUES ($1, $2) ON CONFLICT DO NOTHING; GET DIAGNOSTICS v_n = ROW_COUNT",
	"fill": fmt.Sprintf("INSERT INTO @days SELECT $1, g, repeat('x', %d) FROM generate_series($2, $3) g ON CONFLICT (day, id) DO UPDATE SET pad = excluded.pad; GET DIAGNOSTICS v_n = ROW_COUNT", padBytes),
	"free": "DELETE FROM @days WHERE day = $1 AND id = $2; GET DIAGNOSTICS v_n = ROW_COUNT",
	"wipe": "DELETE FROM @days WHERE day = $1 AND id BETWEEN $2 AND $3; GET DIAGNOSTICS v_n = ROW_COUNT",
	"look": "SELECT count(*) INTO v_n FROM @days WHERE day = $1 AND id BETWEEN $2 AND $3",
}

const microseconds = "(extract(epoch FROM clock_timestamp()) * 1000000)::bigint"

func (r *run) spawnLater(spawn func(func(*rand.Rand))) {
	each := func(load, target string, think time.Duration, step func(*session, *rand.Rand)) {
		if !r.runs(load) {
			return
		}
		spawn(func(rng *rand.Rand) {
			s := r.session(target)
			defer s.hangUp()
			for r.think(rng, think) {
				step(s, rng)
			}
		})
	}
	shared := map[string]*hotSet{"share": {width: 5, life: 60}, "keyshare": {width: 5, life: 60}}
	heavy := map[string]*hotSet{"list": {width: 8, life: 60}, "si": {width: 8, life: 60}, "pair": {width: 8, life: 60}}
	for i, site := range r.sites() {
		for _, ballast := range []int64{0, int64(100 * (i + 1))} {
			each("ballast", site, map[bool]tick{true: 200 * ms, false: 8 * time.Second}[ballast == 0], func(s *session, rng *rand.Rand) {
				s.ballast = ballast
				s.haul(rng, heavy)
			})
		}
		each("batch", site, 500*ms, (*session).batch)
		for range 3 {
			each("bulk", site, 60*ms, func(s *session, rng *rand.Rand) {
				// Half go to a few rows, so that each of those is seen between any two large commits.
				s.touch(rng, 0, pick(rng, rng.Int64N(bulkRows), rng.Int64N(20)*(bulkRows/20)), rng.IntN(2) == 0, "")
			})
		}
		each("bulk", site, 25*time.Second, func(s *session, rng *rand.Rand) { s.credit(rng, 0, largeSpan(rng), nil) })
		each("bulk", site, 3*time.Second, (*session).auditBulk)
		for _, load := range []string{"share", "keyshare"} {
			for range 2 {
				each(load, site, 200*ms, func(s *session, rng *rand.Rand) { s.share(rng, load, shared[load]) })
			}
		}
		for range 2 {
			each("order", site, 300*ms, (*session).enter)
			var last Span
			each("partition", site, 100*ms, func(s *session, rng *rand.Rand) { s.ride(rng, &last) })
		}
		each("partition", site, 200*ms, (*session).countRides)
		each("partition", site, 20*ms, (*session).seat)
		each("partition", site, 20*ms, (*session).seat)
		each("partition", site, 16*time.Second, func(s *session, rng *rand.Rand) {
			s.seats(pick(rng, "fill", "wipe"), rng.Int64N(2), -largeRows-rng.Int64N(bulkRows-largeRows), largeRows)
		})
	}
	if r.runs("bulk") {
		spawn(r.campaigns)
	}
	if r.runs("partition") {
		spawn(r.keepPartitions)
	}
	if r.runs("schema") {
		spawn(r.migrate)
	}
	if r.runs("stream") {
		spawn(r.subscribe)
	}
	if r.spawnTrials(each); r.Huge > 0 {
		spawn(r.commitHuge)
	}
}

const ballastSQL = "INSERT INTO @ballast SELECT $1::bigint + g, repeat('x', 20000) FROM generate_series(1, 60) g ON CONFLICT (k) DO UPDATE SET pad = excluded.pad"

// haul runs a transaction on lists, at either level and sometimes under replay. If the session
// has ballast, that makes it a large one, whose appends go in pieces.
func (s *session) haul(rng *rand.Rand, sets map[string]*hotSet) {
	load, seed := pick(rng, "list", "list", "si", "pair"), rng.Uint64()
	if s.ballast != 0 {
		s.hangUp()
		s.onDial = pick(rng, "", "", replayOn)
	}
	for try, base := 0, sets[load].current(s.run); try < 3; try++ {
		t := s.randomTxn(load, seed, base, sets[load].width)
		if t.Ballast = s.ballast != 0 && t.mayWrite(); t.Ballast {
			if t.Form == "statement" || t.Form == "function" {
				t.Form = "simple"
			}
			t.stmts = slices.Insert(t.stmts, 1+int(seed%uint64(len(t.stmts))), query(ballastSQL, s.ballast))
		}
		if sets[load].count(t.run()); t.Code != "40001" {
			break
		}
	}
}

// migrate rebuilds the busy table and its index beside their writers. No value changes.
func (r *run) migrate(rng *rand.Rand) {
	for r.think(rng, 12*time.Second) {
		s := r.session(pick(rng, r.Nodes...))
		t := s.deed("schema", pick(rng, "simple", "simple", "interactive"), "alter", schemaKey, 0)
		t.Steps[0].V = pick(rng,
			"REINDEX TABLE @bulk0",
			"DROP INDEX @by_sum; CREATE INDEX @by_sum ON @bulk0 (v)",
			"ALTER TABLE @bulk0 ALTER n TYPE bigint USING n + 0",
			"ALTER TABLE @bulk0 DROP COLUMN IF EXISTS extra; ALTER TABLE @bulk0 ADD COLUMN extra int DEFAULT 7",
			"ALTER TABLE @bulk0 DROP COLUMN IF EXISTS extra; ALTER TABLE @bulk0 ADD COLUMN extra float8 DEFAULT random()")
		for sql := range strings.SplitSeq(t.Steps[0].V, "; ") {
			t.add(query(sql))
		}
		t.after(pick(rng, 0, time.Second), query("SELECT 1")).receipt().run()
		s.hangUp()
	}
}

// batch calls a procedure that commits after each lap. The last lap has the receipt.
func (s *session) batch(*rand.Rand) {
	t := s.deed("batch", "function", "call", batchKey, 0)
	t.Unnamed = true
	t.add(query("CALL @batch($1)", t.ID)).run()
}

// keepWords keeps numbers that a function has joined by spaces.
func (t *txn) keepWords(rows [][]string) {
	for _, row := range rows {
		t.keep([][]string{strings.Fields(strings.Join(row, " "))})
	}
}

func (s *session) bulkDeed(form, f string, span Span) *txn {
	t := s.deed("bulk", form, f, bulkKey-span.Table, span.Amount*span.rows())
	t.Span = &span
	return t
}

// An amount is so large that a sum names its writers.
func amount(rng *rand.Rand) int64 { return 1 + rng.Int64N(1<<36) }

// touch reads one row in one message, or adds to it. Saw is the row's count of writes and its sum, afterwards.
func (s *session) touch(rng *rand.Rand, table, k int64, write bool, form string) *Op {
	span := Span{Table: table, From: k, To: k}
	if write {
		span.Amount = amount(rng)
	}
	if form == "" {
		form = pick(rng, "function", "function", "simple", "pipeline")
	}
	t := s.bulkDeed(form, "pay", span)
	switch t.Unnamed = rng.IntN(4) > 0; {
	case form == "function":
		t.add(query(fmt.Sprintf("SELECT @pay%d($1, $2, $3)", table), k, t.ID, span.Amount).then(t.keepWords))
	case write:
		t.add(query(fmt.Sprintf("UPDATE @bulk%d SET n = n + 1, v = v + $2 WHERE k = $1%s", table, pick(rng, "", " RETURNING n, v")), k, span.Amount).then(t.keep)).receipt()
	default:
		t.Steps[0].F = "read"
		t.add(query(fmt.Sprintf("SELECT n, v FROM @bulk%d WHERE k = $1", table), k).then(t.keep))
	}
	return t.run()
}

func largeSpan(rng *rand.Rand) Span {
	from := rng.Int64N(bulkRows - largeRows)
	return pick(rng, Span{From: from, To: from + largeRows}, Span{To: bulkRows - 1})
}

// credit adds to many rows, in one of several ways. If ready is set, it is called before the COMMIT.
func (s *session) credit(rng *rand.Rand, table int64, span Span, ready func()) *Op {
	span.Table, span.Amount = table, amount(rng)
	t := s.bulkDeed(pick(rng, "simple", "simple", "pipeline", "interactive"), "credit", span)
	if ready != nil {
		t.Form = "interactive"
	}
	t.Snapshot = t.Form == "interactive" && rng.IntN(2) == 0
	write := func(sql string, by int64) {
		t.add(query(strings.ReplaceAll(sql, "{t}", fmt.Sprint("@bulk", table)), span.From, span.To, by))
	}
	const update = "UPDATE {t} SET n = n + 1, v = v + $3 WHERE k BETWEEN $1 AND $2"
	write(pick(rng, update, update,
		"INSERT INTO {t} SELECT g, -1, -1 FROM generate_series($1::bigint, $2::bigint) g ON CONFLICT (k) DO UPDATE SET n = {t}.n + 1, v = {t}.v + $3",
		"UPDATE {t} SET n = n + 1, v = v + $3 FROM generate_series($1::bigint, $2::bigint) g WHERE k = g"), span.Amount)
	if t.Form == "interactive" && ready == nil {
		switch rng.IntN(4) {
		case 0:
			t.Ending = "rollback"
		case 1:
			t.add(query("SAVEPOINT s"))
			write(update, 1)
			t.add(query("ROLLBACK TO s"))
		}
	}
	if t.receipt(); ready != nil {
		t.add(stmt{late: func() stmt { ready(); return query("SELECT 1") }})
	}
	return t.run()
}

// auditBulk reads a table's rows and their sum, and then the sum of its receipts.
func (s *session) auditBulk(rng *rand.Rand) {
	table := pick(rng, 0, rng.Int64N(bulkTables))
	t := s.bulkDeed(pick(rng, "simple", "pipeline", "interactive"), "read", Span{Table: table, To: bulkRows - 1})
	from := fmt.Sprint("@bulk", table)
	if table == 0 && rng.IntN(2) == 0 { // through the index
		from = "(SELECT v FROM @bulk0 WHERE v >= 0 ORDER BY v LIMIT 9000) x"
	}
	t.add(query("SELECT count(*), sum(v)::bigint FROM " + from).then(t.keep))
	t.after(pick(rng, 0, 2*time.Second), query("SELECT coalesce(sum(n), 0)::bigint FROM @receipts WHERE k = $1", bulkKey-table).then(t.keep)).run()
}

// A cue tells the campaign that a fault is about to begin.
type cue struct {
	away string        // the site that it strikes, if that is known
	over chan struct{} // closed once the cluster has settled
}

// campaigns work on a table that is otherwise quiet, so that nothing hides what a fault has left in a
// cache. A large commit empties the caches. As a fault begins, a crowd reads and writes cold rows. During
// it, other commits change them, large or small. After it, each of those rows is read and written again.
func (r *run) campaigns(rng *rand.Rand) {
	var crowd []*session
	for i := range 45 {
		s := r.session(r.Nodes[i%len(r.Nodes)])
		defer s.hangUp()
		crowd = append(crowd, s)
	}
	fork := func() *rand.Rand { return rand.New(rand.NewPCG(rng.Uint64(), 0)) }
	credit := func(rng *rand.Rand, table int64, away string, span Span, ready func()) *Op {
		s := r.session(pick(rng, filter(r.Nodes, func(n string) bool { return siteOf(n) != away })...))
		defer s.hangUp()
		return s.credit(rng, table, span, ready)
	}
	insist := func(table int64, away string, span Span) {
		for try := 0; try < 4 && r.load.Err() == nil && credit(rng, table, away, span, nil).Status != acked; try++ {
		}
	}
	for round := int64(0); r.load.Err() == nil; round++ {
		table, plan := 1+round%(bulkTables-1), pick(rng, "large", "large", "large", "caught", "both")
		var wg sync.WaitGroup
		all := func(step func(*session, *rand.Rand)) {
			for _, s := range crowd {
				rng := fork()
				wg.Go(func() { step(s, rng) })
			}
		}
		insist(table, "", Span{To: bulkRows - 1})
		began, touched := make(chan struct{}), make(chan int64, 4*len(crowd))
		var c cue
		all(func(s *session, rng *rand.Rand) {
			for waiting := true; waiting; { // so the gateways learn to send the function as a call
				select {
				case <-began:
					waiting = false
				case <-time.After(time.Duration(rng.Int64N(int64(1500 * ms)))):
					s.touch(rng, table, 0, false, "function")
				}
			}
			r.sleep(time.Duration(rng.Int64N(int64(100 * ms))))
			for i, until := 0, r.now()+500*ms; i < 4 && r.now() < until; i++ {
				k := rng.Int64N(bulkRows)
				touched <- k
				s.touch(rng, table, k, rng.IntN(4) == 0, "function")
			}
		})
		if plan != "large" { // a large COMMIT is caught by the fault
			rng := fork()
			wg.Go(func() { credit(rng, table, "", largeSpan(rng), func() { <-began }) })
		}
		r.doze(2500 * ms)
		select {
		case c = <-r.cues:
		case <-time.After(20 * time.Second):
		case <-r.load.Done():
		}
		close(began)
		r.doze(600 * ms)
		from := rng.Int64N(bulkRows - 1000)
		if plan != "caught" {
			insist(table, c.away, largeSpan(rng))
		}
		if plan != "large" {
			insist(table, c.away, Span{From: from, To: from + 999})
			insist(table, c.away, Span{From: from, To: from + 999})
		}
		if wg.Wait(); c.over != nil {
			select {
			case <-c.over:
			case <-r.load.Done():
			}
		}
		close(touched)
		all(func(s *session, rng *rand.Rand) {
			for k := range touched {
				if rng.IntN(3) == 0 {
					s.touch(rng, table, k, false, "")
				}
				s.touch(rng, table, k, true, pick(rng, "function", "function", ""))
			}
			s.touch(rng, table, from+rng.Int64N(1000), true, "function")
		})
		wg.Wait()
	}
}

// share reads lists under the weaker locks, and appends to them or to others. Every interactive one
// writes, since a reader that locks may get 40001.
func (s *session) share(rng *rand.Rand, load string, keys *hotSet) {
	base, mode := keys.current(s.run), map[string]string{"share": "SHARE", "keyshare": "KEY SHARE"}[load]
	key := func() int64 { return base + rng.Int64N(keys.width) }
	t := s.txn(load, pick(rng, "interactive", "interactive", "statement", "simple", "pipeline"))
	if t.lockAs(mode, key()); t.Form != "statement" {
		switch rng.IntN(4) {
		case 0:
			t.lockAs(mode, key())
		case 1:
			t.lockAs(pick(rng, "UPDATE", "NO KEY UPDATE"), key())
		}
		if t.Form == "interactive" {
			t.after(pick(rng, 0, 0, 400*ms), query("SELECT 1"))
		}
		t.push(key())
	}
	keys.count(t.run())
}

// enter draws an id. Under the wallet's lock, Saw is its turn, the id and the time; otherwise only the id.
func (s *session) enter(rng *rand.Rand) {
	t := s.deed("order", pick(rng, "function", "function", "simple", "pipeline", "interactive"), "locked", orderKey, 0)
	const insert = "INSERT INTO @entries (deed) VALUES ($1) RETURNING id"
	switch t.Unnamed = rng.IntN(2) == 0; {
	case t.Form == "function":
		t.add(query("SELECT @enter($1)", t.ID).then(t.keepWords))
	case rng.IntN(2) == 0:
		t.Steps[0].F = "free"
		t.add(query(insert, t.ID).then(t.keep)).receipt()
	default:
		t.add(query("SELECT v + 1 FROM @counters WHERE k = $1 FOR UPDATE", walletCounter).then(t.keep))
		t.add(query(insert+", "+microseconds, t.ID).then(t.keep)).add(query(addSQL, walletCounter, 1)).receipt()
	}
	t.run()
}

func (s *session) partitionDeed(form, f string, day int64) *txn {
	t := s.deed("partition", form, f, partitionKey, 0)
	t.Span = &Span{Table: day, From: t.ID, To: t.ID}
	return t
}

// ride inserts a row through the table (insert) or into a partition (direct), or moves the last one.
func (s *session) ride(rng *rand.Rand, last *Span) {
	day := rng.Int64N(partitions)
	t := s.partitionDeed(pick(rng, "function", "function", "simple", "pipeline", "interactive"), "insert", day)
	switch n := rng.IntN(400); {
	case t.Form == "function":
		t.add(query("SELECT @ride($1, $2)", day, t.ID)).run()
		*last = *t.Span
		return
	case n == 0: // in pieces
		t.Span.To = s.serial.Add(largeRows)
		t.Span.From = t.Span.To - largeRows + 1
		t.add(query("INSERT INTO @days SELECT $1, g, repeat('x', $4::int) FROM generate_series($2::bigint, $3::bigint) g", day, t.Span.From, t.Span.To, padBytes))
	case n < 80 && last.From > 0:
		t.Steps[0].F, t.Span = "move", &Span{last.Table, last.From, last.From, day}
		t.add(query("WITH m AS (UPDATE @days SET day = $3 WHERE day = $1 AND id = $2 RETURNING id) SELECT count(*) FROM m", last.Table, last.From, day).then(t.keep))
	case n < 140:
		t.Steps[0].F = "direct"
		t.add(query(fmt.Sprintf("INSERT INTO @day%d VALUES ($1, $2)", day), day, t.ID))
	default:
		t.add(query("INSERT INTO @days VALUES ($1, $2)", day, t.ID))
	}
	if t.Form == "interactive" {
		t.after(pick(rng, 0, 0, 300*ms, 1500*ms), query("SELECT 1"))
	}
	t.receipt().run()
}

// seat calls a function on a few rows, whose absence the adjudicator's filters and lists must know exactly.
func (s *session) seat(rng *rand.Rand) {
	f, rows := pick(rng, "take", "take", "free", "look", "look", "wipe"), int64(1)
	if f == "look" || f == "wipe" {
		rows = 5
	}
	s.seats(f, min(rng.Int64N(partitions), rng.Int64N(partitions)), -5-pick(rng, rng.Int64N(bulkRows), 1500+rng.Int64N(20)), rows)
}

func (s *session) seats(f string, day, from, rows int64) {
	t := s.partitionDeed("function", f, day)
	t.Span.From, t.Span.To = from, from+rows-1
	t.add(query("SELECT @"+f+"($1, $2, $3, $4)", day, from, t.Span.To, t.ID).then(t.keep)).run()
}

// ridesSQL gives each partition that has rows: its day, their number, and the sum of their ids.
const ridesSQL = "SELECT day, count(*), sum(id)::bigint FROM %s GROUP BY day ORDER BY day"

// countRides reads one day through the table, or with a Table of -1, all of them.
func (s *session) countRides(rng *rand.Rand) {
	day, from := rng.Int64N(partitions+1)-1, "@days"
	if day >= 0 {
		from += " WHERE day = " + itoa(day)
	}
	t := s.partitionDeed(pick(rng, "simple", "pipeline", "interactive"), "read", day)
	if t.Form == "interactive" { // its snapshot is older than its read
		t.add(query("SELECT v FROM @counters WHERE k = $1", gateCounter))
	}
	t.after(pick(rng, 0, 1500*ms), query(fmt.Sprintf(ridesSQL, from)).then(t.keep)).run()
}

// keepPartitions truncates, detaches and attaches, each time at any node. A drain first reads what it truncates.
func (r *run) keepPartitions(rng *rand.Rand) {
	var detached [partitions]bool
	for r.think(rng, 1500*ms) {
		s, day := r.session(pick(rng, r.Nodes...)), max(rng.Int64N(partitions), rng.Int64N(partitions))
		f := pick(rng, "truncate", "drain", "detach", "detach", pick(rng, "truncate", "drain", "truncate-all"))
		if i := slices.Index(detached[:], true); detached[day] || i >= 0 && rng.IntN(2) == 0 {
			f, day = pick(rng, "attach", "attach", "attach", "attach", "drain"), int64(i)
		}
		t := s.partitionDeed(pick(rng, "simple", "simple", "pipeline", "interactive"), f, day)
		if f == "drain" {
			t.add(query(fmt.Sprintf(ridesSQL, "@day"+itoa(day))).then(t.keep))
		}
		t.add(query(strings.NewReplacer("{d}", itoa(day), "{e}", itoa(day+1)).Replace(map[string]string{
			"truncate":     "TRUNCATE @day{d}",
			"drain":        "TRUNCATE @day{d}",
			"truncate-all": "TRUNCATE @days",
			"detach":       "ALTER TABLE @days DETACH PARTITION @day{d}",
			"attach":       "ALTER TABLE @days ATTACH PARTITION @day{d} FOR VALUES FROM ({d}) TO ({e})",
		}[f])))
		if t.Form == "interactive" {
			t.after(pick(rng, 0, 500*ms), query("SELECT 1"))
		}
		done := t.receipt().run().Status == acked
		for s.hangUp(); t.Status == unknown && r.think(rng, 200*ms); s.hangUp() { // the next step depends on it
			s = r.session(pick(rng, r.Nodes...))
			if o := s.ask(t.Name); o.Code == "" {
				done = o.Committed
				break
			}
		}
		if s.hangUp(); done && (f == "detach" || f == "attach") {
			detached[day] = f == "detach"
		}
	}
}

// Tables are the rows of the loads bulk and partition.
type Tables struct {
	Bulk  [bulkTables]map[int64][2]int64 // by row: its writes, and their sum
	Rides [partitions]map[int64]int64    // by id: its day
}

func newTables() (t Tables) {
	for i := range t.Bulk {
		t.Bulk[i] = map[int64][2]int64{}
	}
	for i := range t.Rides {
		t.Rides[i] = map[int64]int64{}
	}
	return t
}

// A Tally is the tables of the later loads at the end: in one snapshot, or as the reader of Slot has them.
type Tally struct {
	Call
	Tables
	Slot    string            `json:",omitempty"`
	Entries map[int64]int64   `json:",omitempty"` // by id: its deed
	Laps    map[int64][]int64 `json:",omitempty"` // by deed, in order
}

func (s *session) tally() bool {
	t := &Tally{Tables: newTables(), Entries: map[int64]int64{}, Laps: map[int64][]int64{}}
	defer s.record(event{Tally: t})
	stmts := append(t.queries(), query("SELECT id, deed FROM @entries").then(into(t.Entries)),
		query("SELECT deed, lap FROM @laps ORDER BY lap").then(func(rows [][]string) {
			for _, row := range rows {
				t.Laps[atoi(row[0])] = append(t.Laps[atoi(row[0])], atoi(row[1]))
			}
		}))
	return s.call(&t.Call, func() error { return s.simple(&t.Call, stmts...) })
}

// queries fill the tables.
func (t Tables) queries() (stmts []stmt) {
	for i, table := range t.Bulk {
		stmts = append(stmts, query(fmt.Sprint("SELECT k, n, v FROM @bulk", i)).then(func(rows [][]string) {
			for _, row := range rows {
				table[atoi(row[0])] = [2]int64{atoi(row[1]), atoi(row[2])}
			}
		}))
	}
	for i, rides := range t.Rides {
		stmts = append(stmts, query(fmt.Sprint("SELECT id, day FROM @day", i)).then(into(rides)))
	}
	return stmts
}

func into(m map[int64]int64) func([][]string) {
	return func(rows [][]string) {
		for _, row := range rows {
			m[atoi(row[0])] = atoi(row[1])
		}
	}
}
