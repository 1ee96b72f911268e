//go:build postgres

package e2e

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/harness/lab/labtest"
)

var schedules = flag.Int("schedules", 20, "how many random schedules of READ COMMITTED to compare with PostgreSQL")

const scheduledTables = `DROP TABLE IF EXISTS account, job, request, bill;
	CREATE TABLE account (id int PRIMARY KEY, a int NOT NULL, b int NOT NULL); INSERT INTO account SELECT i, 0, 0 FROM generate_series(1, 3) i;
	CREATE TABLE job (id int PRIMARY KEY, tries int NOT NULL); CREATE INDEX ON job (tries); INSERT INTO job SELECT i, 0 FROM generate_series(1, 4) i;
	CREATE TABLE request (id int PRIMARY KEY, code int UNIQUE, n int DEFAULT 0);
	CREATE TABLE bill (id int, a int, b int, paid bool) PARTITION BY LIST (paid);
	CREATE TABLE open_bill PARTITION OF bill FOR VALUES IN (false); CREATE TABLE paid_bill PARTITION OF bill FOR VALUES IN (true);
	INSERT INTO bill SELECT i, 0, 0, false FROM generate_series(11, 13) i`

// move is a statement of a schedule, in which # is a key, and ? a number.
type move struct {
	text string
	// mayWait is false where the two may rightly differ after a wait. PostgreSQL locks a statement's rows one by one, then looks again only
	// at the row that it waited for, and keeps its lock even if that no longer matches. It also lets a shared lock pass those who wait.
	mayWait bool
}

// A statement that returns the column a of an account or a bill has " id, a" in its text, and those come first. A bill's b counts its moves.
var (
	blindWrite     = move{"UPDATE account SET a = ? WHERE id = #", false}
	blindBillWrite = move{"UPDATE bill SET a = ? WHERE id = 1#", false}
	// These go through more rows than they return.
	passes = []move{
		{"SELECT id, a FROM account WHERE id + 0 = #", false},
		{"SELECT id, a FROM account ORDER BY a, id LIMIT 1", false},
		{"SELECT id, a FROM account ORDER BY id OFFSET #", false},
		{"SELECT id, a FROM account WHERE id + 0 = # FOR UPDATE", true},
		{"SELECT id, a FROM account JOIN (SELECT id + 0 AS k FROM job WHERE id = #) j ON k = id + 0", false},
		{"SELECT sum(a) FROM account", false},
		{"SELECT id FROM account ORDER BY a, id", false},
		{"SELECT id, a FROM bill WHERE id + 0 = 1#", false},
	}
	moves = append([]move{
		blindWrite, blindBillWrite,
		{"SELECT id, a FROM bill ORDER BY id", false},
		{"UPDATE bill SET a = a + ? WHERE id = 1# RETURNING id, a", false},
		{"UPDATE bill SET paid = NOT paid, b = b + 1 WHERE id = 1#", false},
		{"UPDATE account SET b = b + 1 WHERE id = # RETURNING id, a", true},
		{"SELECT id, a FROM account WHERE id = #", false},
		{"SELECT id, a, b FROM account ORDER BY id", false},
		{"SELECT id, a FROM account WHERE id = # FOR UPDATE", true},
		{"SELECT id, a FROM account WHERE id = # FOR NO KEY UPDATE", true},
		{"SELECT id, a FROM account WHERE id = # FOR UPDATE NOWAIT", false},
		{"UPDATE account SET a = a + ? WHERE id = # RETURNING id, a, b", true},
		{"UPDATE account SET a = a + 1 WHERE id = # RETURNING id, a", true},
		{"UPDATE account SET b = b + 1 WHERE id = #", true},
		{"UPDATE account SET b = b + 1 WHERE id = # AND b % 2 = 0", true},
		{"UPDATE account SET b = b + 1 WHERE id >= #", false},
		{"INSERT INTO account AS t VALUES (#, 0, 0) ON CONFLICT (id) DO UPDATE SET b = t.b + ?", true},
		{"MERGE INTO account USING (VALUES (#)) v (k) ON id = k WHEN MATCHED THEN UPDATE SET b = b + ?", true},
		{"UPDATE job SET tries = tries + 1 WHERE id = #", true},
		{"SELECT * FROM job ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED", false},
		{"UPDATE job SET tries = tries + 1 WHERE id = (SELECT id FROM job ORDER BY tries, id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING *", false},
		{"SELECT * FROM job WHERE tries > 0 ORDER BY tries, id", false},
		{"INSERT INTO request VALUES (#, ?)", true},
		{"INSERT INTO request VALUES (#, ?) ON CONFLICT DO NOTHING", true},
		{"INSERT INTO request VALUES (?, #) ON CONFLICT DO NOTHING", true},
		{"INSERT INTO request AS r VALUES (#, ?) ON CONFLICT (id) DO UPDATE SET n = r.n + 1 RETURNING *", false},
		{"DELETE FROM request WHERE id = # RETURNING *", false},
		{"UPDATE request SET code = ? WHERE code = # RETURNING *", false},
		{"SELECT * FROM request ORDER BY id", false},
		{"SAVEPOINT s", false}, {"ROLLBACK TO s", false},
		{"COMMIT", false}, {"COMMIT", false}, {"COMMIT", false}, {"ROLLBACK", false},
		{"COMMIT", false},
	}, passes...)
)

// end is one of a player's two connections.
type end struct {
	client
	pid     int64
	watcher client
	answers chan string
}

func newEnd(c, watcher client) *end {
	return &end{client: c, pid: c.number("SELECT pg_backend_pid()"), watcher: watcher, answers: make(chan string, 1)}
}

func (e *end) send(text string) {
	go func() {
		out, err := e.query("%s", text)
		if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
			out = "ERROR " + refusal.Code
		} else if err != nil {
			out = err.Error()
		}
		e.answers <- out
	}()
}

const waits = "(waits)"

// outcome returns the statement's answer, or waits if that is held up by another.
func (e *end) outcome() string {
	for {
		select {
		case answer := <-e.answers:
			return answer
		case <-time.After(2 * time.Millisecond):
		}
		if e.watcher.number("SELECT cardinality(pg_blocking_pids(%d))", e.pid) > 0 {
			return waits
		}
	}
}

// player sends the same transactions to both databases.
type player struct {
	name         int
	ours, theirs *end
	open, failed bool
	hasSavepoint bool
	// seen has, by id, each row as it was committed when the transaction was last shown its a, and passed as it was at each read since.
	seen   map[string]committedRow
	passed map[string][]committedRow
	// undone says that the transaction has gone back to a savepoint.
	undone bool
}

type committedRow struct{ a, b string }

// committed returns the accounts and bills by id.
func (p *player) committed() map[string]committedRow {
	rows := map[string]committedRow{}
	for row := range strings.Lines(p.theirs.watcher.must("SELECT id, a, b FROM account UNION ALL SELECT id, a, b FROM bill")) {
		columns := strings.Split(strings.TrimSpace(row), "|")
		rows[columns[0]] = committedRow{columns[1], columns[2]}
	}
	return rows
}

// overwrites reports whether a blind write of a row must be refused, and whether it may be, since a query has gone through it.
func (p *player) overwrites(id string) (must, may bool) {
	now, isBill := p.committed()[id], len(id) > 1
	seen, hasSeen := p.seen[id]
	return hasSeen && seen.a != now.a, slices.ContainsFunc(p.passed[id], func(then committedRow) bool {
		return then.a != now.a || then.b != now.b && (isBill || p.undone)
	})
}

// table is where a schedule is played. At most one player waits, so that no two race for a row.
type table struct {
	*testing.T
	random  *rand.Rand
	waiter  *player
	awaited string
	story   strings.Builder
	number  int
	// These count what has been compared.
	waited, refused int
}

// Several open transactions must get PostgreSQL's answers, and wait where they do there. The one exception is a lost update.
func TestReadCommittedSchedulesGoAsInPostgreSQL(t *testing.T) {
	options := labtest.Options(1)
	options.RTT = []float64{2, 2, 2}
	l := labtest.Up(t, options)
	theirs, url := postgres(t, "schedules")
	ours := connect(t, l, "east")
	var players []*player
	for name := range 3 {
		players = append(players, &player{name: name, ours: newEnd(connect(t, l, "east"), ours), theirs: newEnd(dialPostgres(t, url), theirs)})
	}
	b := &table{T: t}
	for seed := range uint64(*schedules) {
		b.random, b.number = rand.New(rand.NewPCG(seed, 70)), 10
		b.story.Reset()
		fmt.Fprintf(&b.story, "schedule %d\n", seed)
		ours.must(scheduledTables)
		theirs.must(scheduledTables)
		for range 80 {
			if p := players[b.random.IntN(len(players))]; p != b.waiter {
				b.play(p)
			}
		}
		for i := range 2 * len(players) {
			if p := players[i%len(players)]; p != b.waiter && p.open {
				b.both(p, move{text: "COMMIT"})
			}
		}
		for _, query := range []string{"SELECT * FROM account ORDER BY id", "SELECT * FROM job ORDER BY id", "SELECT * FROM request ORDER BY id", "SELECT * FROM bill ORDER BY id"} {
			b.compare(query, ours.must("%s", query), theirs.must("%s", query))
		}
	}
	if t.Logf("%d statements waited, and %d would have lost an update", b.waited, b.refused); b.waited == 0 || b.refused == 0 {
		t.Error("the schedules must have both")
	}
}

func (b *table) play(p *player) {
	if !p.open {
		p.open, p.seen, p.passed, p.undone = true, map[string]committedRow{}, map[string][]committedRow{}, false
		if b.both(p, move{text: "BEGIN ISOLATION LEVEL READ COMMITTED"}); b.random.IntN(2) == 0 {
			b.both(p, move{text: "SELECT id, a FROM account ORDER BY id"})
			b.both(p, move{text: "SELECT id, a FROM bill ORDER BY id"})
		}
	}
	m, key := moves[b.random.IntN(len(moves))], fmt.Sprint(1+b.random.IntN(3))
	// It would otherwise be rare for a blind write to meet a change, with or without another query between.
	for tens, write := range []move{blindWrite, blindBillWrite} {
		if must, _ := p.overwrites(strings.Repeat("1", tens) + key); must && !p.failed && b.random.IntN(3) > 0 {
			if m = write; b.random.IntN(2) == 0 {
				m = passes[b.random.IntN(len(passes))]
			}
		}
	}
	var must, may bool
	if m == blindWrite {
		must, may = p.overwrites(key)
	} else if m == blindBillWrite {
		must, may = p.overwrites("1" + key)
	} else if slices.Contains(passes, m) {
		key = fmt.Sprint(1 + b.random.IntN(3))
	}
	b.number++
	m.text = strings.NewReplacer("#", key, "?", fmt.Sprint(b.number)).Replace(m.text)
	switch {
	case p.failed && p.hasSavepoint:
		b.both(p, move{text: "ROLLBACK TO s"})
	case p.failed:
		b.both(p, move{text: "ROLLBACK"})
	case must:
		fmt.Fprintf(&b.story, "%d: %s\n", p.name, m.text)
		b.compare("a lost update", p.ours.answer("%s", m.text), "ERROR 40001")
		b.refused++
		b.both(p, move{text: "ROLLBACK"})
	case !may:
		b.both(p, m)
	}
}

// both sends a statement to PostgreSQL and then to Tidewater.
func (b *table) both(p *player, m move) {
	p.theirs.send(m.text)
	want := p.theirs.outcome()
	fmt.Fprintf(&b.story, "%d: %s → %q\n", p.name, m.text, want)
	switch {
	case want == waits && (b.waiter != nil || !m.mayWait):
		p.theirs.watcher.must("SELECT pg_cancel_backend(%d)", p.theirs.pid)
		<-p.theirs.answers
		b.both(p, move{text: "ROLLBACK"})
		return
	case want == waits:
		p.ours.send(m.text)
		b.compare(m.text, p.ours.outcome(), waits)
		b.waiter, b.awaited = p, m.text
		b.waited++
		return
	}
	p.ours.send(m.text)
	b.compare(m.text, <-p.ours.answers, want)
	p.note(m.text, want)
	b.wake()
}

// wake looks whether the waiter has got its answer.
func (b *table) wake() {
	p := b.waiter
	if p == nil {
		return
	}
	want := p.theirs.outcome()
	if want == waits {
		return
	}
	fmt.Fprintf(&b.story, "%d: … → %q\n", p.name, want)
	b.compare(b.awaited, <-p.ours.answers, want)
	p.note(b.awaited, want)
	if b.waiter = nil; want == "UPDATE 0" { // PostgreSQL keeps the lock of the row that it has left alone.
		b.both(p, move{text: "COMMIT"})
	}
}

func (b *table) compare(what, got, want string) {
	if got != want {
		b.Fatalf("%s\n%s\ngot  %q\nwant %q", &b.story, what, got, want)
	}
}

func (p *player) note(text, answer string) {
	switch p.failed = strings.HasPrefix(answer, "ERROR"); {
	case text == "COMMIT", text == "ROLLBACK":
		p.open, p.hasSavepoint = false, false
	case text == "SAVEPOINT s":
		p.hasSavepoint = true
	case text == "ROLLBACK TO s":
		p.undone = true
	case !p.failed && (strings.Contains(text, " id, a") || strings.HasPrefix(text, "SELECT")):
		rows := p.committed()
		for id, row := range rows {
			if goesThrough(text, id) {
				p.passed[id] = append(p.passed[id], row)
			}
		}
		for row := range strings.Lines(answer) {
			if id, _, isRow := strings.Cut(row, "|"); isRow && strings.Contains(text, " id, a") {
				p.seen[id], p.passed[id] = rows[id], []committedRow{rows[id]}
			}
		}
	}
}

// goesThrough reports whether a statement is a query that may read a row. One that names an account by its key reads no other.
func goesThrough(text, id string) bool {
	if !strings.HasPrefix(text, "SELECT") {
		return false
	}
	if len(id) > 1 {
		return strings.Contains(text, "bill")
	}
	if _, key, byKey := strings.Cut(text, "FROM account WHERE id = "); byKey {
		return strings.HasPrefix(key, id)
	}
	return strings.Contains(text, "account")
}
