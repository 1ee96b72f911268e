package e2e

import (
	"fmt"
	"strings"
	"testing"

	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
)

func TestStreamGivesATrueCopy(t *testing.T) {
	l := labtest.Up(t, labtest.Options(1))
	t.Run("RenamedPublication", func(t *testing.T) { testRenamedPublication(t, l) })
	t.Run("Swap", func(t *testing.T) { testSwapGoesAsUpdates(t, l) })
	t.Run("LaterIndexes", func(t *testing.T) { testLaterIndexesChangeNoOrder(t, l) })
	t.Run("SwapBesideReindex", func(t *testing.T) { testSwapBesideReindex(t, l) })
	t.Run("Texts", func(t *testing.T) { testStreamHasTheTextsOfCopy(t, l) })
	t.Run("Keys", func(t *testing.T) { testKeysKeepTheirText(t, l) })
	t.Run("Filters", func(t *testing.T) { testFiltersRunAsInTheirDatabase(t, l) })
	t.Run("TruncateOptions", func(t *testing.T) { testTruncateHasItsOptions(t, l) })
	t.Run("LargeTruncate", func(t *testing.T) { testLargeCommitSendsRowsBeforeTheirTruncate(t, l) })
	t.Run("PartitionAndRoot", func(t *testing.T) { testPartitionAndRootAreEmptiedInTurn(t, l) })
	t.Run("WriteThenDropColumn", func(t *testing.T) { testWritesKeepTheirColumns(t, l) })
	t.Run("SomeActions", func(t *testing.T) { testNoWritePassesForAnotherKind(t, l) })
	t.Run("WriteThenRenamePublication", func(t *testing.T) { testCommitMayRenameItsPublication(t, l) })
	t.Run("FunctionsPassLargeCommit", func(t *testing.T) { testSlotFunctionsPassACommitOfAnySize(t, l) })
	t.Run("WriteThenFilter", func(t *testing.T) { testWritesKeepTheirFilter(t, l) })
	t.Run("AttachAmongEvents", func(t *testing.T) { testAttachedRowsFollowEarlierEvents(t, l) })
	t.Run("LaterRewrite", func(t *testing.T) { testLaterRewriteChangesNoCommit(t, l) })
	t.Run("UnsentTruncate", func(t *testing.T) { testUnsentTruncateHidesNothing(t, l) })
	t.Run("WriteThenAlter", func(t *testing.T) { testWritesGoAsTheyWereMade(t, l) })
	t.Run("AttachThenWrite", func(t *testing.T) { testWritesAfterAttachAreSent(t, l) })
	t.Run("ManyPartitions", func(t *testing.T) { testOldRowsOfManyPartitions(t, l) })
	t.Run("Unlogged", func(t *testing.T) { testUnloggedTableIsNotPublished(t, l) })
	t.Run("MovedRow", func(t *testing.T) { testMovedRowIsDeletedFirst(t, l) })
	t.Run("UnlikeFilters", func(t *testing.T) { testNoUpdateIsSplitUnderUnlikeFilters(t, l) })
}

// publish makes a publication and a slot of one name, and returns a reader that has yet to start.
func publish(t *testing.T, l *lab.Lab, name, schema, tables string) (client, *subscriber) {
	c, s := connect(t, l, "east"), subscribe(t, l, "west")
	c.must("%s; CREATE PUBLICATION %s FOR TABLE %s", schema, name, tables)
	s.must("CREATE_REPLICATION_SLOT %s TEMPORARY LOGICAL pgoutput", name)
	return c, s
}

// peekInserts gives the last byte of each row that a slot has as an insertion.
const peekInserts = `SELECT string_agg(chr(get_byte(data, length(data) - 1)), '') FILTER (WHERE get_byte(data, 0) = ascii('I'))
	FROM pg_logical_slot_peek_binary_changes('%s', NULL, NULL, 'proto_version', '1', 'publication_names', '%s')`

func testRenamedPublication(t *testing.T, l *lab.Lab) {
	c := connect(t, l, "east")
	c.must("CREATE TABLE named (id int PRIMARY KEY); CREATE PUBLICATION first FOR TABLE named")
	c.must("SELECT pg_create_logical_replication_slot('named', 'pgoutput')")
	c.must("INSERT INTO named VALUES (1)")
	c.must("ALTER PUBLICATION first RENAME TO second")
	c.must("INSERT INTO named VALUES (2)")
	c.expect("12", peekInserts, "named", "second")
	c.expect("ERROR 42704", peekInserts, "named", "first")
	c.must("CREATE PUBLICATION third FOR TABLE named")
	c.must("DROP PUBLICATION second")
	c.expect("12", peekInserts, "named", "second")
	c.must("INSERT INTO named VALUES (3)")
	c.expect("ERROR 42704", peekInserts, "named", "third")
	c.must("ALTER PUBLICATION third RENAME TO second")
	c.must("DROP PUBLICATION second; CREATE PUBLICATION second FOR TABLE named")
	c.must("INSERT INTO named VALUES (4)")
	c.expect("1234", peekInserts, "named", "second")
	c.must("DROP PUBLICATION second")
	c.must("INSERT INTO named VALUES (5)")
	c.must("CREATE PUBLICATION second FOR TABLE named")
	c.expect("ERROR 42704", peekInserts, "named", "second")
}

func testSwapGoesAsUpdates(t *testing.T, l *lab.Lab) {
	c, s := publish(t, l, "seats", "CREATE TABLE seats (id int PRIMARY KEY, seat int UNIQUE, n int); INSERT INTO seats VALUES (1, 1, 0), (2, 2, 0)", "seats")
	const move = "UPDATE seats SET seat = %d WHERE id = %d;"
	c.must(move+move+move, 0, 1, 1, 2, 2, 1)
	c.must("DELETE FROM seats WHERE id = 1;"+move+"INSERT INTO seats VALUES (1, 3, 0)", 2, 2)
	c.must("ALTER TABLE seats REPLICA IDENTITY FULL")
	c.must("BEGIN;"+move+"UPDATE seats SET n = 1; SAVEPOINT s;"+move+"ROLLBACK TO s;"+move+move+"UPDATE seats SET n = 2 WHERE id = 2; COMMIT", 0, 1, 9, 2, 3, 2, 2, 1)
	check(t, s.start("seats", 0, "seats"))
	s.expectChanges("U seats N(1|0|0)", "U seats N(2|1|0)", "U seats N(1|2|0)")
	s.expectChanges("D seats K(1|null|null)", "U seats N(2|2|0)", "I seats N(1|3|0)")
	s.expectChanges("U seats O(1|3|0) N(1|0|0)", "U seats O(1|0|0) N(1|0|1)", "U seats O(2|2|0) N(2|2|1)",
		"U seats O(2|2|1) N(2|3|1)", "U seats O(1|0|1) N(1|2|1)", "U seats O(2|3|1) N(2|3|2)")
}

func testLaterIndexesChangeNoOrder(t *testing.T, l *lab.Lab) {
	c, s := publish(t, l, "gates", `CREATE TABLE gates (id int PRIMARY KEY, code text); CREATE UNIQUE INDEX by_code ON gates (code);
		INSERT INTO gates VALUES (1, 'a'), (2, 'b')`, "gates")
	c.must("UPDATE gates SET code = code WHERE id = 2; UPDATE gates SET code = 'c' WHERE id = 1; UPDATE gates SET code = 'a' WHERE id = 2")
	c.must("REINDEX TABLE gates")
	c.must("INSERT INTO gates VALUES (3, 'd'); DELETE FROM gates WHERE id = 1; UPDATE gates SET code = 'c' WHERE id = 3")
	c.must("INSERT INTO gates VALUES (4, 'd'); DELETE FROM gates WHERE id = 3; UPDATE gates SET code = 'c' WHERE id = 4; DROP INDEX by_code")
	check(t, s.start("gates", 0, "gates"))
	s.expectChanges("U gates N(2|b)", "U gates N(1|c)", "U gates N(2|a)")
	s.expectChanges("I gates N(3|d)", "D gates K(1|null)", "U gates N(3|c)")
	s.expectChanges("I gates N(4|d)", "D gates K(3|null)", "U gates N(4|c)")
}

func testSwapBesideReindex(t *testing.T, l *lab.Lab) {
	c, s := publish(t, l, "berths", `CREATE TABLE berths (id int PRIMARY KEY, berth int UNIQUE); INSERT INTO berths VALUES (1, 1), (2, 2);
		CREATE TABLE cargo (body text)`, "berths")
	check(t, s.start("berths", 0, "berths"))
	const move = "UPDATE berths SET berth = %d WHERE id = %d;"
	c.must("REINDEX TABLE berths;"+move+move+move, 0, 1, 1, 2, 2, 1)
	s.expectChanges("U berths N(1|0)", "U berths N(2|1)", "U berths N(1|2)")
	c.must(move+"REINDEX TABLE berths;"+move+move+"INSERT INTO cargo SELECT repeat('x', 1000) FROM generate_series(1, 2000)", 0, 1, 2, 2, 1, 1)
	s.expectChanges("U berths N(1|0)", "U berths N(2|2)", "U berths N(1|1)")
}

func testStreamHasTheTextsOfCopy(t *testing.T, l *lab.Lab) {
	c, s := publish(t, l, "texts", "CREATE TABLE texts (c regclass, t regtype[], n regnamespace, r regrole, i interval)", "texts")
	c.must("INSERT INTO texts VALUES ('texts', '{int4,text}', 'public', 'tidewater', '1 day 2 hours')")
	s.must("SET IntervalStyle = iso_8601")
	check(t, s.start("texts", 0, "texts"))
	s.expectChanges("I texts N(texts|{integer,text}|public|tidewater|P1DT2H)")
}

func testKeysKeepTheirText(t *testing.T, l *lab.Lab) {
	c, s := publish(t, l, "prices", "CREATE TABLE prices (price numeric, span interval, PRIMARY KEY (price, span)); INSERT INTO prices VALUES (1.50, '24:00')", "prices")
	c.must("UPDATE prices SET price = 1.500")
	c.must("DELETE FROM prices")
	check(t, s.start("prices", 0, "prices"))
	s.expectChanges("U prices K(1.50|24:00:00) N(1.500|24:00:00)")
	s.expectChanges("D prices K(1.500|24:00:00)")
}

func testFiltersRunAsInTheirDatabase(t *testing.T, l *lab.Lab) {
	connect(t, l, "east").must("CREATE DATABASE ascii TEMPLATE template0 LC_CTYPE 'C' LC_COLLATE 'C'")
	c := connectTo(t, l, "east", "ascii")
	c.must("CREATE TABLE stops (name text PRIMARY KEY); CREATE PUBLICATION stops FOR TABLE stops WHERE (upper(name) <> 'ÉTOILE' AND name ~ 'e$')")
	s, err := subscribeIn(t, l, "west", "tidewater", "ascii")
	check(t, err)
	s.must("CREATE_REPLICATION_SLOT stops TEMPORARY LOGICAL pgoutput")
	c.must("INSERT INTO stops VALUES ('étoile'), ('nation')")
	c.must("INSERT INTO stops VALUES ('bastille')")
	check(t, s.start("stops", 0, "stops"))
	s.expectChanges("I stops N(étoile)")
}

func testTruncateHasItsOptions(t *testing.T, l *lab.Lab) {
	c, s := publish(t, l, "kin", "CREATE TABLE parent (id serial PRIMARY KEY); CREATE TABLE child (id serial REFERENCES parent)", "parent, child")
	c.must("TRUNCATE parent RESTART IDENTITY CASCADE")
	c.must("TRUNCATE child RESTART IDENTITY")
	c.must("TRUNCATE child")
	check(t, s.start("kin", 0, "kin"))
	s.expectChanges("T parent child RESTART CASCADE")
	s.expectChanges("T child RESTART")
	s.expectChanges("T child")
}

func testLargeCommitSendsRowsBeforeTheirTruncate(t *testing.T, l *lab.Lab) {
	c, s := publish(t, l, "wasted", `CREATE TABLE wasted (id int PRIMARY KEY, n int, body text);
		INSERT INTO wasted SELECT i, i, repeat('x', 1000) FROM generate_series(1, 2000) i;
		CREATE TABLE root (id int, body text) PARTITION BY RANGE (id); CREATE TABLE leaf PARTITION OF root DEFAULT`, "wasted, root WITH (publish_via_partition_root)")
	c.must("BEGIN; INSERT INTO wasted VALUES (-1, 0); ALTER TABLE wasted ALTER n TYPE text; TRUNCATE wasted; COMMIT")
	c.must("BEGIN; INSERT INTO root SELECT i, repeat('x', 1000) FROM generate_series(1, 2000) i; DROP TABLE leaf; TRUNCATE root; COMMIT")
	check(t, s.start("wasted", 0, "wasted"))
	s.expectChanges("I wasted N(-1|0|null)", "T wasted")
	var want []string
	for i := range 2000 {
		want = append(want, fmt.Sprintf("I root N(%d|%s)", i+1, strings.Repeat("x", 1000)))
	}
	s.expectChanges(append(want, "T root")...)
}

// As in PostgreSQL, a subscriber gets each insertion and each TRUNCATE of the table, and hears nothing of the partition's own.
func testPartitionAndRootAreEmptiedInTurn(t *testing.T, l *lab.Lab) {
	const partition = "CREATE TABLE twig PARTITION OF trunk DEFAULT"
	c, s := publish(t, l, "trunk", "CREATE TABLE trunk (id int PRIMARY KEY) PARTITION BY RANGE (id); "+partition, "trunk WITH (publish_via_partition_root)")
	statements := strings.NewReplacer("i", "INSERT INTO trunk VALUES (1);", "p", "TRUNCATE twig;", "r", "TRUNCATE trunk;", "d", "DROP TABLE twig; "+partition+";")
	changes := strings.NewReplacer("i", "I trunk N(1);", "p", "", "r", "T trunk;", "d", "")
	check(t, s.start("trunk", 0, "trunk"))
	for _, order := range []string{"iprip", "iripi", "ipir", "rip", "ripi", "iridr", "ridri", "idri", "ir", "rid"} {
		c.must("%s", statements.Replace(order))
		s.expectChanges(strings.Split(strings.TrimSuffix(changes.Replace(order), ";"), ";")...)
		c.must("TRUNCATE trunk")
		s.expectChanges("T trunk")
	}
}

// A subscriber finds such a row by all of its columns.
func testWritesKeepTheirColumns(t *testing.T, l *lab.Lab) {
	c, s := publish(t, l, "filled", "CREATE TABLE filled (a int, b int, c int); ALTER TABLE filled REPLICA IDENTITY FULL; INSERT INTO filled VALUES (1, 2)", "filled")
	c.must("UPDATE filled SET c = a; ALTER TABLE filled DROP a; UPDATE filled SET c = 3")
	c.must("UPDATE filled SET c = 4; ALTER TABLE filled ADD d int DEFAULT 5")
	c.must("UPDATE filled SET c = 6; ALTER TABLE filled DROP b, ALTER d TYPE text")
	c.must("UPDATE filled SET c = 7; ALTER TABLE filled ADD e int DEFAULT 8, ALTER c TYPE text")
	check(t, s.start("filled", 0, "filled"))
	s.expectChanges("U filled O(1|2|null) N(1|2|1)", "U filled O(2|1) N(2|3)")
	s.expectChanges("U filled O(2|3) N(2|4)")
	s.expectChanges("U filled O(2|4|5) N(2|6|5)")
	s.expectChanges("U filled O(6|5) N(7|5)")
}

func testNoWritePassesForAnotherKind(t *testing.T, l *lab.Lab) {
	const schema = "CREATE TABLE %s (id int PRIMARY KEY, n int); INSERT INTO %[1]s VALUES (1, 0)"
	c, s := publish(t, l, "mended", fmt.Sprintf(schema, "mended"), "mended WITH (publish = 'update, delete')")
	c.must("UPDATE mended SET n = 1; UPDATE mended SET id = 2")
	c.must("DELETE FROM mended; INSERT INTO mended VALUES (2, 2)")
	check(t, s.start("mended", 0, "mended"))
	s.expectChanges("U mended N(1|1)", "U mended K(1|null) N(2|1)")
	s.expectChanges("D mended K(2|null)")

	c, s = publish(t, l, "posted", fmt.Sprintf(schema, "posted"), "posted WITH (publish = 'insert')")
	c.must("UPDATE posted SET id = 2 WHERE id = 1")
	c.must("DELETE FROM posted; INSERT INTO posted VALUES (2, 2)")
	c.must("INSERT INTO posted VALUES (3, 3); DELETE FROM posted")
	check(t, s.start("posted", 0, "posted"))
	s.expectChanges("I posted N(2|2)")
	s.expectChanges("I posted N(3|3)")

	other := connect(t, l, "central")
	c.must("BEGIN; INSERT INTO posted VALUES (4, 4); DELETE FROM posted WHERE id = 4")
	other.must("INSERT INTO posted VALUES (5, 5); DELETE FROM posted WHERE id = 5")
	c.must("COMMIT")
	s.expectChanges("I posted N(5|5)")
	s.expectChanges("I posted N(4|4)")
}

func testCommitMayRenameItsPublication(t *testing.T, l *lab.Lab) {
	c, s := publish(t, l, "was", "CREATE TABLE cleared (id int); CREATE TABLE ended (id int); INSERT INTO cleared VALUES (1)", "cleared, ended")
	c.must("TRUNCATE cleared; INSERT INTO ended VALUES (1); DROP TABLE ended; ALTER PUBLICATION was RENAME TO now")
	c.must("INSERT INTO cleared VALUES (2)")
	check(t, s.start("was", 0, "now"))
	s.expectChanges("T cleared", "I ended N(1)")
}

// The messages of this commit take more than a statement's memory.
func testSlotFunctionsPassACommitOfAnySize(t *testing.T, l *lab.Lab) {
	c := connect(t, l, "east")
	c.must("CREATE TABLE vast (body char(100000)); CREATE PUBLICATION vast FOR TABLE vast")
	c.must("SELECT pg_create_logical_replication_slot('vast', 'pgoutput')")
	c.must("INSERT INTO vast SELECT '' FROM generate_series(1, 5500)")
	const changes = "SELECT count(*) FROM (SELECT FROM pg_logical_slot_%s_binary_changes('vast', NULL, NULL, 'proto_version', '1', 'publication_names', 'vast') LIMIT %s) m"
	c.expect("5503", changes, "get", "ALL")
	c.expect("0", changes, "peek", "ALL")
	c.must("INSERT INTO vast SELECT '' FROM generate_series(1, 400)")
	c.expect("1", changes, "get", "1")
	c.expect("0", changes, "peek", "ALL")
	c.must("SELECT pg_drop_replication_slot('vast')")
}

func testWritesKeepTheirFilter(t *testing.T, l *lab.Lab) {
	c, s := publish(t, l, "sifted", "CREATE TABLE sifted (id int PRIMARY KEY, secret int DEFAULT 9)", "sifted (id) WHERE (id < 5)")
	c.must("INSERT INTO sifted VALUES (1), (6); ALTER PUBLICATION sifted SET TABLE sifted (id) WHERE (id > 5); INSERT INTO sifted VALUES (2), (7)")
	c.must("INSERT INTO sifted VALUES (8); ALTER PUBLICATION sifted SET TABLE sifted WHERE (id > 5)")
	check(t, s.start("sifted", 0, "sifted"))
	s.expectChanges("I sifted N(1)", "I sifted N(7)")
	s.expectChanges("I sifted N(8)")
}

func testAttachedRowsFollowEarlierEvents(t *testing.T, l *lab.Lab) {
	c, s := publish(t, l, "lines", `CREATE TABLE lines (id int PRIMARY KEY, n int) PARTITION BY LIST (id); CREATE TABLE line PARTITION OF lines FOR VALUES IN (1);
		CREATE TABLE siding (LIKE lines INCLUDING ALL); INSERT INTO siding VALUES (2, 0)`, "lines WITH (publish_via_partition_root)")
	c.must(`INSERT INTO lines VALUES (1, 0); ALTER TABLE lines RENAME TO routes; TRUNCATE routes; INSERT INTO siding VALUES (3, 0); UPDATE siding SET n = 1;
		ALTER TABLE routes ATTACH PARTITION siding DEFAULT; UPDATE routes SET n = 2 WHERE id = 2; DELETE FROM routes WHERE id = 3`)
	check(t, s.start("lines", 0, "lines"))
	s.expectChanges("I lines N(1|0)", "T routes", "I routes N(3|1)", "U routes N(2|2)", "D routes K(3|null)")
}

func testLaterRewriteChangesNoCommit(t *testing.T, l *lab.Lab) {
	c, s := publish(t, l, "noted", "CREATE TABLE noted (id int PRIMARY KEY, note text, n int)", "noted")
	c.must("INSERT INTO noted VALUES (1, 'a', 2)")
	_, inserted := c.lastCommit()
	c.must("ALTER TABLE noted DROP note, ALTER n TYPE numeric")
	c.expect("a", "SELECT new_row->>'note' FROM tidewater.changes(%d, 1)", inserted-1)
	check(t, s.start("noted", 0, "noted"))
	s.expectChanges("I noted N(1|a|2)")
}

func testUnsentTruncateHidesNothing(t *testing.T, l *lab.Lab) {
	c, s := publish(t, l, "outbox", "CREATE TABLE outbox (body text)", "outbox WITH (publish = 'insert')")
	c.must("BEGIN; INSERT INTO outbox SELECT repeat('x', 1000) FROM generate_series(1, 2000); TRUNCATE outbox; INSERT INTO outbox VALUES ('y'); COMMIT")
	check(t, s.start("outbox", 0, "outbox"))
	if changes, _, err := s.transaction(); len(changes) != 2001 {
		t.Errorf("%d insertions were sent, and then %v", len(changes), err)
	}
}

func testWritesGoAsTheyWereMade(t *testing.T, l *lab.Lab) {
	c, s := publish(t, l, "legs", `CREATE TABLE spare (id int PRIMARY KEY); CREATE TABLE staging (id int PRIMARY KEY); INSERT INTO staging VALUES (1);
		CREATE TABLE legs (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE legs_1 PARTITION OF legs FOR VALUES IN (1)`, "spare, legs WITH (publish_via_partition_root)")
	c.must("TRUNCATE spare; INSERT INTO spare VALUES (1); ALTER TABLE spare RENAME TO live")
	_, renamed := c.lastCommit()
	c.expect("live", "SELECT DISTINCT table_name FROM tidewater.changes(%d, 1)", renamed-1)
	c.must("DELETE FROM staging; ALTER TABLE legs ATTACH PARTITION staging DEFAULT")
	c.must("INSERT INTO legs VALUES (2); ALTER TABLE legs RENAME TO stretches")
	c.must("DELETE FROM stretches")
	check(t, s.start("legs", 0, "legs"))
	s.expectChanges("T spare", "I spare N(1)")
	s.expectChanges("I legs N(2)")
	s.expectChanges("D stretches K(2)")
}

func testWritesAfterAttachAreSent(t *testing.T, l *lab.Lab) {
	c, s := publish(t, l, "hops", `CREATE TABLE hops (id int PRIMARY KEY, body text) PARTITION BY LIST (id);
		CREATE TABLE aside (LIKE hops INCLUDING ALL)`, "hops WITH (publish_via_partition_root)")
	sizes := []int{9, 2000}
	for _, rows := range sizes {
		c.must("TRUNCATE aside; INSERT INTO aside SELECT generate_series(1, %d)", rows)
		c.must(`BEGIN; UPDATE aside SET body = repeat('x', 1000); DELETE FROM aside WHERE id IN (3, 4, 5); ALTER TABLE hops ATTACH PARTITION aside DEFAULT;
			UPDATE hops SET body = 'u' WHERE id = 1; INSERT INTO hops VALUES (3, 'i'), (4, 'i'); DELETE FROM hops WHERE id IN (2, 4);
			SAVEPOINT undone; DELETE FROM hops WHERE id = 6; ROLLBACK TO undone; COMMIT`)
		c.must("ALTER TABLE hops DETACH PARTITION aside")
		// No row is written twice.
		c.must(`BEGIN; UPDATE aside SET body = repeat('y', 1000) WHERE id > 6; ALTER TABLE hops ATTACH PARTITION aside DEFAULT;
			UPDATE hops SET body = 'v' WHERE id = 1; COMMIT`)
		c.must("ALTER TABLE hops DETACH PARTITION aside")
	}
	check(t, s.start("hops", 0, "hops"))
	for range sizes {
		s.expectChanges("U hops N(1|u)", "I hops N(3|i)", "I hops N(4|i)", "D hops K(2|null)", "D hops K(4|null)")
		s.expectChanges("U hops N(1|v)")
	}
}

func testOldRowsOfManyPartitions(t *testing.T, l *lab.Lab) {
	var schema strings.Builder
	schema.WriteString("CREATE TABLE days (day int, id int, body text) PARTITION BY LIST (day)")
	for day := range 6 {
		fmt.Fprintf(&schema, "; CREATE TABLE day%d PARTITION OF days FOR VALUES IN (%[1]d); ALTER TABLE day%[1]d REPLICA IDENTITY FULL", day)
	}
	c, s := publish(t, l, "days", schema.String()+"; INSERT INTO days SELECT i % 6, i, repeat(md5(i::text), 150) FROM generate_series(1, 1200) i", "days")
	copied := replicaOf(c, "days")
	c.must("UPDATE days SET body = 'short'")
	check(t, s.start("days", 0, "days"))
	changes, _, err := s.transaction()
	check(t, err)
	copied.apply(t, changes)
	copied.compare(c, "days")
}

func testUnloggedTableIsNotPublished(t *testing.T, l *lab.Lab) {
	connect(t, l, "east").must("CREATE DATABASE scratch")
	c := connectTo(t, l, "east", "scratch")
	c.must("CREATE UNLOGGED TABLE scratch (n int); CREATE PUBLICATION everything FOR ALL TABLES")
	c.must("SELECT pg_create_logical_replication_slot('scratch', 'pgoutput')")
	c.must("INSERT INTO scratch VALUES (1); UPDATE scratch SET n = 2")
	c.expect("u|f", "SELECT relpersistence, pg_relation_is_publishable(oid) FROM pg_class WHERE relname = 'scratch'")
	c.expect("ERROR 22023", "CREATE PUBLICATION few FOR TABLE scratch")
	c.must("ALTER TABLE scratch SET LOGGED")
	c.must("INSERT INTO scratch VALUES (3)")
	c.expect("3", peekInserts, "scratch", "everything")
}

func testMovedRowIsDeletedFirst(t *testing.T, l *lab.Lab) {
	c, s := publish(t, l, "jobs", `CREATE TABLE jobs (id int, done bool, PRIMARY KEY (id, done)) PARTITION BY LIST (done); CREATE TABLE ballast (body text);
		CREATE TABLE open PARTITION OF jobs FOR VALUES IN (false); CREATE TABLE closed PARTITION OF jobs DEFAULT; INSERT INTO jobs VALUES (1, false), (2, true)`,
		"jobs WITH (publish_via_partition_root)")
	check(t, s.start("jobs", 0, "jobs"))
	const move = "UPDATE jobs SET done = NOT done; INSERT INTO ballast SELECT repeat('x', 1000) FROM generate_series(1, %d)"
	c.must(move, 0)
	s.expectChanges("D jobs K(1|f)", "I jobs N(1|t)", "D jobs K(2|t)", "I jobs N(2|f)")
	c.must(move, 2000)
	s.expectChanges("D jobs K(2|f)", "I jobs N(2|t)", "D jobs K(1|t)", "I jobs N(1|f)")
}

func testNoUpdateIsSplitUnderUnlikeFilters(t *testing.T, l *lab.Lab) {
	c, s := publish(t, l, "ranks", `CREATE TABLE ranks (id int PRIMARY KEY, rank int UNIQUE); INSERT INTO ranks VALUES (1, 1), (2, 2);
		CREATE PUBLICATION late FOR TABLE ranks WHERE (id > 5) WITH (publish = 'insert')`, "ranks WITH (publish = 'update, delete')")
	c.must("UPDATE ranks SET rank = -rank; UPDATE ranks SET rank = 3 + rank")
	check(t, s.start("ranks", 0, "ranks,late"))
	changes, _, err := s.transaction()
	if check(t, err); strings.Count(strings.Join(changes, ""), "U ranks") != 4 || len(changes) != 4 {
		t.Errorf("the commit has %q", changes)
	}
}
