package e2e

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
)

func TestReplication(t *testing.T) {
	for _, placement := range []string{"auto", "spread"} {
		t.Run(placement, func(t *testing.T) {
			o := labtest.Options(1)
			o.Cluster.Placement = placement
			l := labtest.Up(t, o)
			t.Run("Slots", func(t *testing.T) { testSlots(t, l) })
			t.Run("Privileges", func(t *testing.T) { testReplicationPrivileges(t, l) })
			t.Run("LateReader", func(t *testing.T) { testLateReaderSeesEachCommitsSchema(t, l) })
			t.Run("Template", func(t *testing.T) { testTemplateHasItsPublications(t, l) })
			t.Run("LargeCommit", func(t *testing.T) { testOldRowsOfALargeCommit(t, l) })
		})
	}
}

func expectRefusal(t *testing.T, code string, err error) {
	t.Helper()
	if refusal, ok := errors.AsType[*pgconn.PgError](err); !ok || refusal.Code != code {
		t.Fatalf("got %v, want error %s", err, code)
	}
}

func testSlots(t *testing.T, l *lab.Lab) {
	c, first := connect(t, l, "central"), subscribe(t, l, "east")
	c.must("CREATE TABLE s (id int PRIMARY KEY); CREATE PUBLICATION s FOR TABLE s; INSERT INTO s VALUES (0)")
	first.must("CREATE_REPLICATION_SLOT s LOGICAL pgoutput NOEXPORT_SNAPSHOT")
	for command, code := range map[string]string{
		"CREATE_REPLICATION_SLOT s LOGICAL pgoutput": "42710", `CREATE_REPLICATION_SLOT "a B" LOGICAL pgoutput`: "42602",
		"CREATE_REPLICATION_SLOT x LOGICAL wal2json": "0A000", "CREATE_REPLICATION_SLOT x PHYSICAL": "0A000", "BASE_BACKUP": "0A000",
		"CREATE_REPLICATION_SLOT x LOGICAL pgoutput (SNAPSHOT 'use')": "25001", "CREATE_REPLICATION_SLOT x LOGICAL pgoutput (": "42601",
		"DROP_REPLICATION_SLOT x": "42704", "DROP_REPLICATION_SLOT": "42601", "START_REPLICATION SLOT s LOGICAL 0/0": "0A000",
		"START_REPLICATION SLOT s LOGICAL FFFFFFFF/0 (proto_version '1', publication_names 's')": "55000",
	} {
		first.expect("ERROR "+code, "%s", command)
	}
	for id := range 3 {
		c.must("INSERT INTO s VALUES (%d)", id+1)
	}
	check(t, first.start("s", 0, "s"))
	one := first.expectChanges("I s N(1)")
	two := first.expectChanges("I s N(2)")
	expectRefusal(t, "55006", subscribe(t, l, "west").start("s", 0, "s"))
	c.expect("ERROR 55006", "SELECT pg_drop_replication_slot('s')")
	check(t, first.confirm(one))
	first.stop()
	c.expect("f|reserved|"+lsnText(one), "SELECT active, wal_status, confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = 's'")

	second := subscribe(t, l, "west")
	check(t, second.start("s", 0, "s"))
	second.expectChanges("I s N(2)")
	second.stop()
	check(t, second.start("s", two, "s"))
	second.expectChanges("I s N(3)")
	second.stop()
	second.must("DROP_REPLICATION_SLOT s")
	second.must("CREATE_REPLICATION_SLOT s TEMPORARY LOGICAL pgoutput")
	c.expect("t|t", "SELECT active, temporary FROM pg_replication_slots")
	check(t, second.conn.Close(t.Context()))
	eventually(t, "the temporary slot is gone", func() bool { return c.must("SELECT count(*) FROM pg_replication_slots") == "0" })
	c.expect("ERROR 53400", "SELECT count(pg_create_logical_replication_slot('s' || i, 'pgoutput')) FROM generate_series(1, 65) i")
}

func testReplicationPrivileges(t *testing.T, l *lab.Lab) {
	c := connect(t, l, "east")
	c.must("CREATE USER follower; CREATE PUBLICATION nothing")
	_, err := subscribeAs(t, l, "east", "follower")
	expectRefusal(t, "42501", err)
	c.expect("ERROR 42501", "SET LOCAL ROLE follower; SELECT * FROM pg_create_logical_replication_slot('p', 'pgoutput')")
	c.must("ALTER ROLE follower REPLICATION")
	s, err := subscribeAs(t, l, "east", "follower")
	check(t, err)
	s.must("CREATE_REPLICATION_SLOT p TEMPORARY LOGICAL pgoutput")
	check(t, s.start("p", 0, "nothing"))
	c.must("ALTER ROLE follower NOREPLICATION")
	_, _, err = s.transaction()
	expectRefusal(t, "42501", err)
}

func testLateReaderSeesEachCommitsSchema(t *testing.T, l *lab.Lab) {
	c, s := connect(t, l, "east"), subscribe(t, l, "west")
	c.must(`CREATE TABLE trips (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
		CREATE TABLE early PARTITION OF trips FOR VALUES FROM (0) TO (10); CREATE TABLE late PARTITION OF trips DEFAULT;
		CREATE PUBLICATION trips FOR TABLE trips WITH (publish_via_partition_root)`)
	c.must("SELECT pg_create_logical_replication_slot('trips', 'pgoutput')")
	for step := range strings.SplitSeq(`INSERT INTO trips VALUES (1, 1), (11, 1); ALTER TABLE trips DETACH PARTITION early; INSERT INTO early VALUES (2, 2);
		DROP TABLE early; ALTER TABLE trips ALTER n TYPE text; ALTER TABLE trips RENAME TO rides; ALTER TABLE rides ADD m int DEFAULT 7;
		UPDATE rides SET n = 'x'; ALTER TABLE rides DROP m; TRUNCATE late; INSERT INTO late VALUES (12, 'y'); TRUNCATE rides`, ";") {
		c.must("%s", step)
	}
	c.expect("ERROR 0A000", "ALTER TABLE rides ALTER n TYPE int USING 1; INSERT INTO rides VALUES (13, 1)")
	c.expect("ERROR 0A000", "INSERT INTO rides VALUES (13, 1); ALTER TABLE rides DETACH PARTITION late")
	c.expect("ERROR 0A000", "ALTER PUBLICATION trips DROP TABLE rides; INSERT INTO rides VALUES (13, 1); ALTER PUBLICATION trips ADD TABLE rides")
	c.must("DROP TABLE rides")
	check(t, s.start("trips", 0, "trips"))
	s.expectChanges("I trips N(1|1)", "I trips N(11|1)")
	s.expectChanges("U rides N(11|x|7)")
	s.expectChanges("I rides N(12|y)")
	s.expectChanges("T rides")
}

func testTemplateHasItsPublications(t *testing.T, l *lab.Lab) {
	c := connect(t, l, "east")
	c.must("CREATE DATABASE original")
	original := connectTo(t, l, "east", "original")
	original.must("CREATE SCHEMA s; CREATE TABLE s.t (a int); CREATE PUBLICATION few FOR TABLE s.t WHERE (a > 1); CREATE PUBLICATION whole FOR TABLES IN SCHEMA s")
	c.must("CREATE DATABASE copied TEMPLATE original")
	connectTo(t, l, "west", "copied").expect("few|s|t|{a}|(a > 1)\nwhole|s|t|{a}|", "TABLE pg_publication_tables")
}

func testOldRowsOfALargeCommit(t *testing.T, l *lab.Lab) {
	const rows = 30000
	c, s := connect(t, l, "east"), subscribe(t, l, "west")
	c.must(`CREATE TABLE big (id int PRIMARY KEY, code int UNIQUE, body text); ALTER TABLE big REPLICA IDENTITY FULL; CREATE PUBLICATION big FOR TABLE big`)
	c.must("INSERT INTO big SELECT i, i, repeat(md5(i::text), CASE WHEN i < 10 THEN 1000 ELSE 1 END) FROM generate_series(1, %d) i", rows)
	copied := replicaOf(c, "big")
	s.must("CREATE_REPLICATION_SLOT big TEMPORARY LOGICAL pgoutput")
	c.must("BEGIN; UPDATE big SET body = body || 'a'; UPDATE big SET id = -id WHERE id %% 3 = 0; DELETE FROM big WHERE id %% 3 = 1; COMMIT")
	start, _ := c.lastCommit()
	c.expect(fmt.Sprint(rows), "SELECT count(old_row) FROM tidewater.changes(%d, 1)", start)
	check(t, s.start("big", 0, "big"))
	changes, _, err := s.transaction()
	check(t, err)
	var kinds strings.Builder
	for _, change := range changes {
		kinds.WriteByte(change[0])
	}
	if kinds.String() != strings.Repeat("U", rows+rows/3)+strings.Repeat("D", rows/3) {
		t.Error("the changes are not those of the three statements, in their order")
	}
	copied.apply(t, changes)
	copied.compare(c, "big")
	// This one writes each row once.
	c.must("BEGIN; UPDATE big SET body = body || 'b' WHERE id > 0; DELETE FROM big WHERE id < 0; INSERT INTO big VALUES (0, 0, ''); COMMIT")
	changes, _, err = s.transaction()
	check(t, err)
	copied.apply(t, changes)
	copied.compare(c, "big")
}

// replica has the rows of a table with REPLICA IDENTITY FULL. Each change must begin where the last one of its row ended.
type replica map[string]bool

func replicaOf(c client, table string) replica {
	r := replica{}
	for row := range strings.SplitSeq(c.must("TABLE %s", table), "\n") {
		r[row] = true
	}
	return r
}

func (r replica) apply(t *testing.T, changes []string) {
	t.Helper()
	for _, change := range changes {
		tuples := strings.Fields(change)[2:]
		if (change[0] == 'I') == (tuples[0][0] == 'O') {
			t.Fatalf("%.200s has the wrong tuples", change)
		}
		for _, tuple := range tuples {
			row, old := tuple[2:len(tuple)-1], tuple[0] == 'O'
			if r[row] != old {
				t.Fatalf("%.200s does not follow from the changes before it", change)
			}
			if r[row] = true; old {
				delete(r, row)
			}
		}
	}
}

func (r replica) compare(c client, table string) {
	c.t.Helper()
	want := replicaOf(c, table)
	for row := range want {
		if !r[row] || len(r) != len(want) {
			c.t.Fatalf("the replica has %d rows of %d; has %.100s: %v", len(r), len(want), row, r[row])
		}
	}
}

const purses = `CREATE TABLE purses (id int PRIMARY KEY, balance bigint, moves bigint);
	ALTER TABLE purses REPLICA IDENTITY FULL`

// moveMoney keeps a few purses hot from all sites, through any fault, until stop is called.
func moveMoney(t *testing.T, l *lab.Lab) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for i := range 12 {
		writers.Go(func() {
			random := rand.New(rand.NewPCG(uint64(i), 0))
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				conn, err := pgconn.Connect(ctx, l.Select(site(i))[0].SQL)
				if err != nil {
					continue
				}
				for err == nil && ctx.Err() == nil {
					const move = "UPDATE purses SET balance = balance + %d, moves = moves + 1 WHERE id = %d;"
					_, err = conn.Exec(t.Context(), fmt.Sprintf(move+move, 5, 1+random.IntN(2), -5, 1+random.IntN(50))).ReadAll()
				}
				conn.Close(ctx)
			}
		})
	}
	t.Cleanup(writers.Wait)
	return func() {
		cancel()
		writers.Wait()
	}
}

// TestStreamGoesOnAtAnotherSite copies a table in an exported snapshot, and follows it while sites fail under load. The old rows
// make a chain, which a change that is missed, repeated or out of order breaks.
func TestStreamGoesOnAtAnotherSite(t *testing.T) {
	l := labtest.Up(t, labtest.Options(1))
	connect(t, l, "east").must(purses + "; INSERT INTO purses SELECT generate_series(1, 50), 0, 0; CREATE PUBLICATION everything FOR ALL TABLES")
	stop := moveMoney(t, l)
	s, importer := subscribe(t, l, "east"), connect(t, l, "west")
	moves := func() int64 { return importer.number("SELECT sum(moves) FROM purses") }
	eventually(t, "money moves", func() bool { return moves() > 0 })
	snapshot := strings.Split(s.must("CREATE_REPLICATION_SLOT s LOGICAL pgoutput"), "|")[2]
	exported := moves()
	eventually(t, "the snapshot is old", func() bool { return moves() > exported+1000 })
	importer.must("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '%s'", snapshot)
	copied := replicaOf(importer, "purses")
	importer.must("COMMIT")

	var position uint64
	follow := func(goOn func(commits int) bool) error {
		for commits := 0; goOn(commits); commits++ {
			changes, end, err := s.transaction()
			if err != nil {
				return err
			} else if end <= position {
				t.Fatalf("%s comes after %s", lsnText(end), lsnText(position))
			}
			copied.apply(t, changes)
			position, _ = end, s.confirm(end) // The next read meets any error.
		}
		return nil
	}
	resumeAt := func(site string) {
		eventually(t, site+" streams", func() bool {
			var err error
			s, err = subscribeAs(t, l, site, "tidewater")
			return err == nil && s.start("s", position, "everything") == nil
		})
		check(t, follow(func(commits int) bool { return commits < 200 }))
	}
	for _, site := range []string{"east", "central"} {
		resumeAt(site)
		check(t, l.PowerOff(site))
		t.Log(follow(func(int) bool { return true }))
		resumeAt("west")
		s.stop()
		check(t, l.Start(site))
		check(t, l.Wait(t.Context(), site))
	}
	resumeAt("west")
	check(t, errors.Join(l.Cut("west", "east"), l.Cut("west", "central")))
	expectRefusal(t, "57P03", follow(func(int) bool { return true }))
	resumeAt("east")
	check(t, l.Heal())
	stop()
	c := connect(t, l, "east")
	c.must("INSERT INTO purses VALUES (0, 0, 0)")
	check(t, follow(func(int) bool { return !copied["0|0|0"] }))
	copied.compare(c, "purses")
}

func TestReaderThatIsTooFarBehindIsTold(t *testing.T) {
	o := labtest.Options(1)
	o.Cluster.HistoryMiB, o.Cluster.HistoryAge = 1, time.Second // The logs wait for a reader for 12 s.
	l := labtest.Up(t, o)
	c := connect(t, l, "east")
	c.must("CREATE TABLE filler (body text); CREATE PUBLICATION filler FOR TABLE filler")
	c.must("SELECT pg_create_logical_replication_slot('behind', 'pgoutput')")
	for range 3 {
		c.must("INSERT INTO filler SELECT repeat('x', 1000) FROM generate_series(1, 1000)")
	}
	// Logs are kept until the stores have flushed them, which a new epoch brings about.
	check(t, errors.Join(l.Drain("central"), l.Start("central"), l.Wait(t.Context(), lab.All)))
	eventually(t, "the slot is lost", func() bool { return c.must("SELECT wal_status FROM pg_replication_slots") == "lost" })
	s := subscribe(t, l, "west")
	check(t, s.start("behind", 0, "filler"))
	_, _, err := s.transaction()
	expectRefusal(t, "55000", err)
}

func TestLockMovesNoSnapshotOfASlot(t *testing.T) {
	l := labtest.Up(t, labtest.Options(1))
	writer, importer, exporter, user := connect(t, l, "east"), connect(t, l, "west"), subscribe(t, l, "east"), subscribe(t, l, "east")
	writer.must("CREATE TABLE t (k int PRIMARY KEY)")
	const begin = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"
	snapshot := strings.Split(exporter.must("CREATE_REPLICATION_SLOT exported LOGICAL pgoutput"), "|")[2]
	importer.must(begin+"; SET TRANSACTION SNAPSHOT '%s'", snapshot)
	user.must(begin)
	user.must("CREATE_REPLICATION_SLOT used LOGICAL pgoutput USE_SNAPSHOT")
	writer.must("INSERT INTO t VALUES (1)")
	importer.must("SELECT pg_advisory_xact_lock(1)")
	user.must("SELECT pg_advisory_xact_lock(2)")
	if imported, used := importer.number("SELECT count(*) FROM t"), user.must("SELECT count(*) FROM t"); imported != 0 || used != "0" {
		t.Errorf("the copies have %d and %s rows that the streams have too", imported, used)
	}
}
