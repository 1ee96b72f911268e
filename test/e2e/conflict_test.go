package e2e

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater/internal/harness/lab"
)

// Open transactions at all three sites write one row, and commit at the same moment.
func testOneWriterWins(t *testing.T, l *lab.Lab) {
	const rows = 6
	admin := connect(t, l, "central")
	admin.must("CREATE TABLE races (id int PRIMARY KEY, winner text); INSERT INTO races SELECT i, '' FROM generate_series(0, %d) i", rows-1)
	together(t, rows, func(t *testing.T, row int) {
		var clients []client
		for _, site := range lab.Sites {
			c := connect(t, l, site)
			c.must("BEGIN; UPDATE races SET winner = '%s' WHERE id = %d", site, row)
			clients = append(clients, c)
		}
		answers := make([]string, len(clients))
		together(t, len(clients), func(t *testing.T, i int) {
			clients[i].t = t
			answers[i] = clients[i].answer("COMMIT")
		})
		if !slices.Equal(slices.Sorted(slices.Values(answers)), []string{"COMMIT", "ERROR 40001", "ERROR 40001"}) {
			t.Fatalf("the sites were told %q", answers)
		}
		connect(t, l, site(row)).expect(site(slices.Index(answers, "COMMIT")), "SELECT winner FROM races WHERE id = %d", row)
	})
}

// Requests for one row that are sent together all succeed, one after the other.
func testOneMessageNeverConflicts(t *testing.T, l *lab.Lab) {
	const clients, each = 18, 6
	admin := connect(t, l, "central")
	admin.must("CREATE TABLE counter (id int PRIMARY KEY, n bigint); INSERT INTO counter VALUES (1, 0)")
	type span struct{ start, commit int64 }
	spans := make([][]span, clients)
	seen := make([][]int64, clients)
	together(t, clients, func(t *testing.T, i int) {
		c := connect(t, l, site(i))
		for range each {
			seen[i] = append(seen[i], c.number("UPDATE counter SET n = n + 1 WHERE id = 1 RETURNING n"))
			start, commit := c.lastCommit()
			spans[i] = append(spans[i], span{start, commit})
		}
	})

	byValue := map[int64]span{}
	for i := range seen {
		for j, n := range seen[i] {
			byValue[n] = spans[i][j]
		}
	}
	for n := int64(1); n <= clients*each; n++ {
		s, ok := byValue[n]
		if !ok {
			t.Fatalf("nobody was told %d: %v", n, seen)
		}
		if s.start >= s.commit || s.start < byValue[n-1].commit {
			t.Fatalf("the writer of %d has the span %v, and the one before it %v", n, s, byValue[n-1])
		}
	}
	admin.expect(fmt.Sprint(clients*each), "SELECT n FROM counter")
}

func testRetriesWinWithinFiveAttempts(t *testing.T, l *lab.Lab) {
	const clients, each = 9, 3
	admin := connect(t, l, "central")
	admin.must("CREATE TABLE turns (id int PRIMARY KEY, n bigint); INSERT INTO turns VALUES (1, 0)")
	together(t, clients, func(t *testing.T, i int) {
		c := connect(t, l, site(i))
		for range each {
			for attempt := 1; ; attempt++ {
				n := c.number("BEGIN; SELECT n FROM turns WHERE id = 1")
				answer := c.answer("UPDATE turns SET n = %d WHERE id = 1; COMMIT", n+1)
				if answer == "COMMIT" {
					break
				}
				if answer != "ERROR 40001" || attempt == 5 {
					t.Fatalf("%s: attempt %d ended with %s", c.node.Name, attempt, answer)
				}
				c.must("ROLLBACK")
			}
		}
	})
	admin.expect(fmt.Sprint(clients*each), "SELECT n FROM turns")
}

// A query that shows a hot row and then waits for COPY's data is interactive, and its retries win as theirs do.
func testRetriesWithCopyWin(t *testing.T, l *lab.Lab) {
	const hammers, loads = 6, 3
	admin := connect(t, l, "central")
	admin.must("CREATE TABLE batches (id int PRIMARY KEY, n bigint); CREATE TABLE loaded (n int); INSERT INTO batches VALUES (1, 0)")
	var done atomic.Bool
	together(t, hammers+1, func(t *testing.T, i int) {
		c := connect(t, l, site(i))
		if i < hammers {
			for !done.Load() {
				c.expect("UPDATE 1", "UPDATE batches SET n = n + 1 WHERE id = 1")
			}
			return
		}
		defer done.Store(true)
		for range loads {
			for attempt := 1; ; attempt++ {
				_, err := c.conn.PgConn().CopyFrom(c.context(), strings.NewReader("1\n"),
					"UPDATE batches SET n = n + 1 WHERE id = 1 RETURNING n; COPY loaded FROM STDIN")
				if err == nil {
					break
				}
				if !strings.Contains(err.Error(), "SQLSTATE 40001") || attempt == 5 {
					t.Fatalf("attempt %d ended with %v", attempt, err)
				}
			}
		}
	})
	admin.expect(fmt.Sprint(loads), "SELECT count(*) FROM loaded")
}

// Requests that pick the same few rows out of many, with no index, lose no update.
func testFilteredScansOfHotRows(t *testing.T, l *lab.Lab) {
	const clients, each = 12, 5
	admin := connect(t, l, "central")
	admin.must("CREATE TABLE herd (id int PRIMARY KEY, pen int, n bigint); INSERT INTO herd SELECT i, i / 3, 0 FROM generate_series(0, 1999) i")
	together(t, clients, func(t *testing.T, i int) {
		c := connect(t, l, site(i))
		for range each {
			c.expect("UPDATE 3", "UPDATE herd SET n = n + 1 WHERE pen = %d", i%2)
		}
	})
	admin.expect(fmt.Sprintf("6|%d|%[1]d", clients*each/2), "SELECT count(*), min(n), max(n) FROM herd WHERE n > 0")
}

// Each request reads more rows than it can bring along, and all that it reads keep changing.
func testLongScansOfHotRows(t *testing.T, l *lab.Lab) {
	const clients, each = 12, 5
	admin := connect(t, l, "central")
	admin.must("CREATE TABLE ladder (id int PRIMARY KEY, rung int); INSERT INTO ladder SELECT i, 0 FROM generate_series(0, 2999) i")
	together(t, clients, func(t *testing.T, i int) {
		c := connect(t, l, site(i))
		for j := range each {
			c.expect("UPDATE 1", "UPDATE ladder SET rung = (SELECT max(rung) + 1 FROM ladder) WHERE id = %d", 47*(i*each+j))
		}
	})
	admin.expect(fmt.Sprintf("%d|%[1]d", clients*each), "SELECT count(DISTINCT rung), max(rung) FROM ladder WHERE rung > 0")
}

// Takers are run again on rows that were fetched ahead of them, while another client keeps changing those.
func testQueueByIndex(t *testing.T, l *lab.Lab) {
	const takers, each, jobs = 12, 5, 200
	const take = `UPDATE chores SET done = true
		WHERE id = (SELECT id FROM chores WHERE done = false ORDER BY due LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id`
	admin := connect(t, l, "central")
	admin.must(`CREATE TABLE chores (id int PRIMARY KEY, done boolean, due int, edits int); CREATE INDEX ON chores (done, due);
		INSERT INTO chores SELECT i, false, -i, 0 FROM generate_series(1, %d) i`, jobs)
	var edits, seen atomic.Int64
	together(t, takers+1, func(t *testing.T, i int) {
		c := connect(t, l, site(i))
		for range each {
			if i == takers {
				edits.Add(c.number("WITH e AS (UPDATE chores SET edits = edits + 1 WHERE id > %d RETURNING 1) SELECT count(*) FROM e", jobs-takers*each))
				continue
			}
			seen.Add(c.number(take))
		}
	})
	admin.expect(fmt.Sprintf("%d|%d", takers*each, seen.Load()), "SELECT count(*), sum(id) FROM chores WHERE done")
	admin.expect(fmt.Sprint(edits.Load()), "SELECT sum(edits) FROM chores")

	// Jobs that the editor was waiting to write may have been skipped, as in PostgreSQL. Without it none is.
	admin.must("UPDATE chores SET done = false")
	together(t, takers, func(t *testing.T, i int) {
		c := connect(t, l, site(i))
		for range each {
			c.number(take)
		}
	})
	admin.expect(fmt.Sprintf("%d|%d", takers*each, jobs-takers*each+1), "SELECT count(*), min(id) FROM chores WHERE done")
}

// A scan with no index does not conflict with writes to rows that match it neither before nor after.
func testFilterSparesOtherRows(t *testing.T, l *lab.Lab) {
	east, west := connect(t, l, "east"), connect(t, l, "west")
	east.must("CREATE TABLE flock (id int PRIMARY KEY, pen int, n bigint); INSERT INTO flock SELECT i, i / 3, 0 FROM generate_series(0, 1999) i")
	east.expect("UPDATE 3", "BEGIN; UPDATE flock SET n = n + 1 WHERE pen = 7")
	west.must("UPDATE flock SET pen = 9 WHERE pen = 8; INSERT INTO flock VALUES (2000, 6, 0); DELETE FROM flock WHERE id = 0")
	east.expect("COMMIT", "COMMIT")
}

// A name is a write of its own, and must not expose a transaction that only reads to conflicts.
func testNamedReaderIsNeverAborted(t *testing.T, l *lab.Lab) {
	east, west := connect(t, l, "east"), connect(t, l, "west")
	east.must("CREATE TABLE shelves (id int PRIMARY KEY, n int); INSERT INTO shelves SELECT i, 0 FROM generate_series(1, 9000) i")
	for i, begin := range []string{"BEGIN", "BEGIN READ ONLY"} {
		east.must("SET tidewater.next_name = 'reader-%d'", i)
		east.expect(fmt.Sprint(i), "%s; SELECT n FROM shelves WHERE id = 1", begin)
		west.must("UPDATE shelves SET n = n + 1 WHERE id = 1")
		east.expect("COMMIT", "COMMIT")
		west.expect("t", "SELECT committed FROM tidewater.outcome('reader-%d')", i)
	}
	east.must("SET tidewater.next_name = 'long-reader'")
	east.expect("2", "SELECT sum(n) FROM shelves")
	east.must("SET tidewater.next_name = 'long-reader'")
	east.expect("ERROR 23505", "SELECT sum(n) FROM shelves")
}

// Snapshot isolation is not aborted for a row that only stood in the way of an insert, and still
// lets only one of two rivals have a unique value.
func testSnapshotIsolationAndUniqueness(t *testing.T, l *lab.Lab) {
	east, west := connect(t, l, "east"), connect(t, l, "west")
	east.must("CREATE TABLE desks (id int PRIMARY KEY, place int UNIQUE); INSERT INTO desks VALUES (1, 1), (2, 2)")
	east.must("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO desks VALUES (1, 7), (7, 2), (3, 3) ON CONFLICT DO NOTHING")
	west.must("UPDATE desks SET place = place + 10")
	east.expect("COMMIT", "COMMIT")

	east.must("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO desks VALUES (4, 4) ON CONFLICT DO NOTHING")
	west.must("INSERT INTO desks VALUES (5, 4)")
	east.expect("ERROR 40001", "COMMIT")
}

// The row never rests, so a try wins only by a reservation. That must outlast what a pool or a careful
// client sends between two tries.
func testPlaceInLineOutlastsOtherRequests(t *testing.T, l *lab.Lab) {
	connect(t, l, "central").must("CREATE TABLE busy (id int PRIMARY KEY, n bigint); INSERT INTO busy VALUES (1, 0), (2, 0)")
	const writers = 5
	var won atomic.Bool
	together(t, writers+1, func(t *testing.T, i int) {
		if i < writers {
			for c := connect(t, l, site(i)); !won.Load(); {
				c.must("UPDATE busy SET n = n + 1 WHERE id = 1")
			}
			return
		}
		defer won.Store(true)
		c := connect(t, l, "east")
		for round, between := range []string{"SELECT n, '%s' FROM busy WHERE id = 2", "SELECT * FROM tidewater.outcome('%s')"} {
			for attempt := 1; ; attempt++ {
				name := fmt.Sprintf("busy-%d-%d", round, attempt)
				c.must("SET tidewater.next_name = '%s'", name)
				c.must("BEGIN; UPDATE busy SET n = n + 1 WHERE id = 1")
				answer := c.answer("COMMIT")
				if answer == "COMMIT" {
					break
				}
				if answer != "ERROR 40001" || attempt == 5 {
					t.Fatalf("with %s in between, attempt %d ended with %s", between, attempt, answer)
				}
				c.must(between, name)
			}
		}
	})
}
