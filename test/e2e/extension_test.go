package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/harness/lab"
)

// A name commits at most once, and any site can tell for good whether it did.
func testNames(t *testing.T, l *lab.Lab) {
	east, west := connect(t, l, "east"), connect(t, l, "west")
	east.must("CREATE TABLE named (id int PRIMARY KEY)")
	const outcome = "SELECT committed, commit_ts FROM tidewater.outcome('%s')"

	east.must("SET tidewater.next_name = 'paid'")
	east.must("INSERT INTO named VALUES (1)")
	_, commit := east.lastCommit()
	west.expect(fmt.Sprint("t|", commit), outcome, "paid")
	west.must("SET tidewater.next_name = 'paid'")
	west.expect("ERROR 23505", "INSERT INTO named VALUES (2)")
	west.expect("INSERT 0 1", "INSERT INTO named VALUES (3)") // the name was used up, though it failed

	// A decline stops the request's other copy.
	east.must("SET tidewater.next_name = 'declined'")
	east.expect("ERROR 23502", "INSERT INTO named VALUES (NULL)")
	west.must("SET tidewater.next_name = 'declined'")
	west.expect("ERROR 23505", "INSERT INTO named VALUES (2)")

	// A name is spent by a transaction that writes nothing, but is no write itself.
	for i, messages := range [][]string{{"DELETE FROM named WHERE id = 99"}, {"BEGIN; SELECT FROM named", "COMMIT"}} {
		east.must("SET tidewater.next_name = 'idle-%d'", i)
		for _, message := range messages {
			east.must("%s", message)
		}
		east.expect("t|t", "SELECT start_ts > 0, commit_ts IS NULL FROM tidewater.last_transaction()")
		west.expect("t", "SELECT committed FROM tidewater.outcome('idle-%d')", i)
	}

	// A name does not expose a reader to conflicts.
	east.must("SET tidewater.next_name = 'reader'")
	east.must("BEGIN; SELECT FROM named WHERE id = 1")
	west.must("UPDATE named SET id = 1 WHERE id = 1")
	east.expect("COMMIT", "COMMIT")
	west.expect("t", "SELECT committed FROM tidewater.outcome('reader')")

	// A transaction that never had a snapshot is still the last one.
	for _, messages := range [][]string{{"BEGIN", "COMMIT"}, {"BEGIN", "SELEC", "ROLLBACK"}, {"SELEC"}} {
		east.must("UPDATE named SET id = 1 WHERE id = 1")
		east.must("SHOW timezone; ROLLBACK")
		east.expect("f", "SELECT commit_ts IS NULL FROM tidewater.last_transaction()")
		for _, message := range messages {
			east.answer("%s", message)
		}
		east.expect("t|t", "SELECT start_ts > 0, commit_ts IS NULL FROM tidewater.last_transaction()")
	}

	east.must("SET tidewater.next_name = 'late'")
	east.must("BEGIN; INSERT INTO named VALUES (4)")
	west.expect("f|", outcome, "late")
	east.expect("ERROR 23505", "COMMIT")
	east.expect("f|", outcome, "late")

	// An insert and the question after it race. They must agree, whichever wins.
	together(t, 12, func(t *testing.T, i int) {
		name := fmt.Sprint("race-", i)
		var inserted, committed string
		together(t, 2, func(t *testing.T, role int) {
			if c := connect(t, l, site(i+role)); role == 0 {
				c.must("SET tidewater.next_name = '%s'", name)
				inserted = c.answer("INSERT INTO named VALUES (%d)", 100+i)
			} else {
				committed = c.must("SELECT committed FROM tidewater.outcome('%s')", name)
			}
		})
		rows := connect(t, l, site(i+2)).must("SELECT count(*) FROM named WHERE id = %d", 100+i)
		if got := fmt.Sprint(inserted, ", ", committed, ", ", rows); got != "INSERT 0 1, t, 1" && got != "ERROR 23505, f, 0" {
			t.Fatalf("the insert, its outcome and its rows were: %s", got)
		}
	})
	west.expect("1\n3", "SELECT id FROM named WHERE id < 100 ORDER BY id")

	// So must many inserts and one question about them all.
	var inserted [12]string
	var committed string
	together(t, len(inserted)+1, func(t *testing.T, i int) {
		if c := connect(t, l, site(i)); i < len(inserted) {
			c.must("SET tidewater.next_name = 'many-%d'", 200+i)
			inserted[i] = c.answer("INSERT INTO named VALUES (%d)", 200+i)
		} else {
			committed = c.must("SELECT i FROM generate_series(200, 1199) i, tidewater.outcome('many-' || i) WHERE committed")
		}
	})
	west.expect(committed, "SELECT id FROM named WHERE id >= 200 ORDER BY id")
	for i, answer := range inserted {
		if answer != "ERROR 23505" && !strings.Contains(committed, fmt.Sprint(200+i)) {
			t.Errorf("the insert of %d got %s, but its outcome was false", 200+i, answer)
		}
	}
}

// A stale read crosses no wide-area link: it works at a site that is cut off, until its bound is passed.
func testStaleness(t *testing.T, l *lab.Lab) {
	west := connect(t, l, "west")
	west.must("CREATE TABLE stale (id int PRIMARY KEY); INSERT INTO stale VALUES (1)")
	west.expect("1", "SELECT count(*) FROM stale")
	west.must("SET tidewater.max_staleness = '1min'")

	check(t, l.Cut("west", lab.Others))
	defer func() {
		check(t, l.Heal())
		check(t, l.Wait(t.Context(), lab.All))
	}()
	west.expect("1", "SELECT count(*) FROM stale")
	connect(t, l, "east").must("INSERT INTO stale VALUES (2)")
	acknowledged := time.Now()
	west.expect("1", "BEGIN READ ONLY; SELECT count(*) FROM stale")
	west.must("COMMIT")
	const start = "SELECT start_ts FROM tidewater.last_transaction()"
	snapshot := west.must(start)
	west.expect("1", "SELECT count(*) FROM stale")
	west.expect(snapshot, start)

	time.Sleep(time.Until(acknowledged.Add(time.Second))) // the bound is about time, so time must pass
	together(t, 3, func(t *testing.T, i int) {
		c := connect(t, l, "west")
		c.must("SET tidewater.max_staleness = '%s'", []string{"0", "500ms", "1min"}[i])
		if i < 2 {
			c.expect("ERROR 57P03", "SELECT count(*) FROM stale")
		} else if got := c.answer("INSERT INTO stale VALUES (3)"); got != "ERROR 57P03" && got != "ERROR 40003" {
			t.Fatalf("a site that is cut off answered a write with %s", got)
		}
	})
}

// After a concurrent run, every site shows the same commits in the same order: those that were acknowledged.
func testOneOrder(t *testing.T, l *lab.Lab) {
	const clients, each = 12, 8
	admin := connect(t, l, "central")
	admin.must("CREATE TABLE feed (id int PRIMARY KEY, n int); INSERT INTO feed SELECT i, 0 FROM generate_series(0, 4) i")
	_, after := admin.lastCommit()

	type commit struct {
		ts          int64
		sent, acked time.Time
	}
	byClient := make([][]commit, clients)
	together(t, clients, func(t *testing.T, i int) {
		c := connect(t, l, site(i))
		for j := range each {
			sent := time.Now()
			c.must("INSERT INTO feed VALUES (%d, 0); UPDATE feed SET n = n + 1 WHERE id = %d", 100+i*each+j, (i+j)%5)
			acked := time.Now()
			_, ts := c.lastCommit()
			byClient[i] = append(byClient[i], commit{ts, sent, acked})
		}
	})
	commits := slices.Concat(byClient...)
	var want []string
	for _, a := range commits {
		want = append(want, fmt.Sprint(a.ts, "|feed|insert"), fmt.Sprint(a.ts, "|feed|update"))
		for _, b := range commits {
			if a != b && (a.ts == b.ts || a.acked.Before(b.sent) && a.ts > b.ts) {
				t.Fatalf("these commits are out of order: %+v and %+v", a, b)
			}
		}
	}
	slices.Sort(want)

	const whole = "SELECT commit_ts, start_ts, name, table_name, op, key, new_row FROM tidewater.changes(%d, %d)"
	feed := admin.must(whole, after, 1000)
	together(t, len(l.Nodes), func(t *testing.T, i int) { connect(t, l, l.Nodes[i].Name).expect(feed, whole, after, 1000) })
	admin.expect(strings.Join(want, "\n"), "SELECT commit_ts, table_name, op FROM tidewater.changes(%d, 1000) ORDER BY 1, 3", after)
	if rows := strings.Split(feed, "\n"); !slices.IsSortedFunc(rows, func(a, b string) int { return strings.Compare(a[:19], b[:19]) }) {
		t.Fatalf("the feed is not in the order of its timestamps:\n%s", feed)
	} else {
		admin.expect(strings.Join(rows[:2*10], "\n"), whole, after, 10)
	}
}
