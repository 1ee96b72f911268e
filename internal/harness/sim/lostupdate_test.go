package sim

import (
	"fmt"
	"strings"
	"testing"

	"tidewater/internal/base/pgerr"
)

// overwriting is a transaction at READ COMMITTED that reads, and writes after another's change. A bar parts messages.
type overwriting struct {
	read, change, write string
	want                pgerr.Code
}

const isLost = pgerr.SerializationFailure

func (s *stage) tryOverwriting(other *terminal, c overwriting) {
	writer := s.connect(s.west)
	writer.does("%s; %s", beginReadCommitted, c.read)
	for change := range strings.SplitSeq(c.change, " | ") {
		other.run("%s", change)
	}
	s.runFor(300 * ms)
	statements := strings.Split(c.write, " | ")
	last := len(statements) - 1
	for _, statement := range statements[:last] {
		writer.does("%s", statement)
	}
	got := writer.tries("%s", statements[last])
	s.expect(got == c.want, "after %s, and another's %s, %s gets %q and not %q", c.read, c.change, c.write, c.want, got)
	writer.does("ROLLBACK")
}

func TestRowIsReadAgainOnlyIfAQueryReturnsIt(t *testing.T) {
	withSeats(t, func(s *stage, east, _, _ *terminal) {
		east.run(`ALTER TABLE seats ADD code int; UPDATE seats SET code = id;
			CREATE TABLE tickets (id int PRIMARY KEY, code int); INSERT INTO tickets VALUES (1, 1), (2, 2);
			CREATE VIEW coded AS SELECT code, n FROM seats;
			CREATE FUNCTION add_one() RETURNS void LANGUAGE plpgsql AS $$ DECLARE had int; BEGIN
				SELECT n INTO had FROM seats WHERE id = 1; UPDATE seats SET n = had + 1 WHERE id = 1; END $$;
			CREATE FUNCTION add_two() RETURNS void LANGUAGE plpgsql AS $$ DECLARE had int := (SELECT n FROM seats WHERE code = 1); BEGIN
				UPDATE seats SET n = had + 2 WHERE id = 1; END $$;
			CREATE FUNCTION store(wanted int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
				PERFORM sum(n) FROM seats; PERFORM FROM seats WHERE id + 0 = 1 FOR UPDATE; UPDATE seats SET n = wanted WHERE id = 1; END $$`)
		const (
			load   = "SELECT n FROM seats WHERE id = 1"
			change = "UPDATE seats SET n = n + 1 WHERE id = 1"
			blind  = "UPDATE seats SET n = 1000 WHERE id = 1"
			sum    = "SELECT sum(n) FROM seats"
			joined = "SELECT n FROM tickets t JOIN seats s ON s.code + 0 = t.code WHERE t.id = "
		)
		for want, queries := range [][]string{{
			"SELECT n FROM seats WHERE code + 0 = 1",
			"SELECT n FROM seats ORDER BY code LIMIT 1",
			"SELECT DISTINCT n FROM seats WHERE code < 2",
			"SELECT n FROM coded WHERE code = 1",
			"SELECT (" + load + ")",
			"SELECT n FROM tickets t LEFT JOIN seats s USING (code) ORDER BY t.id LIMIT 1",
			"SELECT s.id FROM (SELECT id, n FROM seats WHERE code = 1 FOR UPDATE) s",
			"SELECT id FROM seats WHERE n > 0 ORDER BY code LIMIT 1 FOR UPDATE SKIP LOCKED",
			"DECLARE c CURSOR FOR SELECT n FROM seats ORDER BY -code | FETCH c | SELECT 1 FROM tickets | FETCH 2 c",
			"INSERT INTO seats VALUES (1) ON CONFLICT (id) DO UPDATE SET code = 1 RETURNING n",
			joined + "1",
		}, {
			"SELECT n FROM seats WHERE code + 0 = 2",
			"SELECT n FROM seats ORDER BY -code LIMIT 1",
			"SELECT n FROM seats ORDER BY id OFFSET 1",
			"SELECT id FROM seats ORDER BY n",
			"SELECT n FROM seats WHERE id = 1 AND code + 0 = 2",
			"SELECT * FROM (SELECT id, n FROM seats ORDER BY code OFFSET 0) s WHERE id = 2",
			"SELECT id FROM tickets t WHERE (SELECT n FROM seats WHERE id = t.id) < 0",
			"SELECT n FROM seats WHERE code + 0 = 2 FOR UPDATE",
			"DECLARE c CURSOR FOR SELECT n FROM seats ORDER BY -code | FETCH c",
			"DECLARE c CURSOR WITH HOLD FOR SELECT n FROM seats ORDER BY -code | FETCH c",
			"EXPLAIN ANALYZE " + load,
			"UPDATE tickets SET code = (" + sum + ") WHERE id = 2",
			joined + "2",
			sum,
		}} {
			for _, between := range queries {
				s.tryOverwriting(east, overwriting{load, change, between + " | " + blind, []pgerr.Code{"", isLost}[want]})
			}
		}
		for _, c := range []overwriting{
			{load, change, "SELECT add_one()", ""},
			{load, change, "SELECT add_two()", ""},
			{load, change, "SELECT store(5)", isLost},
			{load, change, "UPDATE seats SET n = (" + load + ") + 1 WHERE id = 1", ""},
			{load, change, "UPDATE seats SET n = 1000 WHERE id IN (SELECT id FROM seats WHERE n > 0)", ""},
			{sum, change, sum + " | " + blind, ""},
			{sum, change, sum + " WHERE id + 0 = 2 | " + blind, isLost},
			{sum + " WHERE id > 0; " + sum + "; SELECT min(n) FROM seats; SELECT max(n) FROM seats; SELECT avg(n) FROM seats",
				"UPDATE seats SET code = code WHERE id = 1", blind, ""},
			{"SAVEPOINT s; UPDATE seats SET code = 7 WHERE id = 1 RETURNING n; ROLLBACK TO s", change, blind, isLost},
			{"SAVEPOINT s; DELETE FROM seats WHERE id = 1 RETURNING n; ROLLBACK TO s", change, blind, isLost},
			{"SAVEPOINT s; " + blind + " RETURNING n; ROLLBACK TO s", change, blind, ""},
			{"SAVEPOINT s; " + change + "; ROLLBACK TO s", change, blind, ""},
			{load, "DELETE FROM seats WHERE id = 1", "INSERT INTO seats VALUES (1, 0) | " + blind, ""},
		} {
			s.tryOverwriting(east, c)
		}
	})
}

func TestLostUpdateIsFoundInAWideTable(t *testing.T) {
	withSeats(t, func(s *stage, east, _, _ *terminal) {
		var columns []string
		for n := range 130 {
			columns = append(columns, fmt.Sprintf("c%d int DEFAULT 0", n))
		}
		east.run("CREATE TABLE wide (id int PRIMARY KEY, %s); INSERT INTO wide VALUES (1)", strings.Join(columns, ", "))
		for _, c := range []overwriting{
			{"SELECT c2 FROM wide", "UPDATE wide SET c2 = c2 + 1", "SELECT c65 FROM wide | UPDATE wide SET c2 = 0", isLost},
			{"SELECT c128 FROM wide", "UPDATE wide SET c128 = c128 + 1", "UPDATE wide SET c2 = c2 + 1 | UPDATE wide SET c128 = 0", isLost},
			{"SELECT * FROM wide", "UPDATE wide SET c2 = c2 + 1", "UPDATE wide SET c65 = 0", ""},
			{"SELECT * FROM wide", "UPDATE wide SET c2 = c2 + 1", "SELECT c2 FROM wide FOR UPDATE | UPDATE wide SET c2 = 0", ""},
		} {
			s.tryOverwriting(east, c)
		}
	})
}

func TestLostUpdateIsFoundInARowThatHasMoved(t *testing.T) {
	withSeats(t, func(s *stage, east, _, _ *terminal) {
		const (
			load     = "SELECT n, m FROM bills WHERE id = 1"
			change   = "UPDATE bills SET n = n + 1 WHERE id = 1"
			rekey    = "UPDATE bills SET id = 9 WHERE id = 1"
			pay      = "UPDATE bills SET state = state + 1 WHERE id = 1"
			rewrite  = "ALTER TABLE bills ALTER m TYPE text"
			setFirst = "UPDATE bills SET n = 0 WHERE id = 1"
			setNinth = "UPDATE bills SET n = 0 WHERE id = 9"
		)
		const plain = "CREATE TABLE bills (id int PRIMARY KEY, state int, n int, m int)"
		const partitioned = `CREATE TABLE bills (id int, state int, n int, m int, PRIMARY KEY (id, state)) PARTITION BY LIST (state);
			CREATE TABLE open_bills PARTITION OF bills FOR VALUES IN (0); CREATE TABLE sent_bills PARTITION OF bills FOR VALUES IN (1);
			CREATE TABLE paid_bills PARTITION OF bills DEFAULT`
		byKey := []overwriting{
			{load, change, rekey + " | " + setNinth, isLost},
			{load, change, rekey + " | UPDATE bills SET id = 8 WHERE id = 9 | UPDATE bills SET n = 0 WHERE id = 8", isLost},
			{load, change, rekey + " | UPDATE bills SET m = 0 WHERE id = 9", ""},
			{load, change, rekey + " | SELECT n FROM bills WHERE id = 9 | " + setNinth, ""},
			{load, change + "; " + rekey, setNinth, isLost},
			{load, change + "; " + rekey, "SELECT n FROM bills WHERE id = 9 FOR UPDATE | " + setNinth, ""},
			{load, change + "; " + rekey, "UPDATE bills SET n = 0 WHERE id = 2", ""},
			{load, "INSERT INTO bills VALUES (9, 0, 0, 0) | DELETE FROM bills WHERE id = 1", setNinth, ""},
			{load, "UPDATE bills SET id = 9 WHERE id = 2", setNinth, ""},
			{load, change + " | " + rewrite, setFirst, isLost},
			{load, change + " | " + rewrite, load + " | " + setFirst, ""},
			{load, change, rewrite + " | " + setFirst, isLost},
			{load, "UPDATE bills SET state = 0", rewrite + " | " + setFirst, ""},
		}
		byPartition := []overwriting{
			{load, change, pay + " | " + setFirst, isLost},
			{load, change, pay + " | UPDATE bills SET m = 0 WHERE id = 1", ""},
			{load, change + "; " + pay, setFirst, isLost},
			{load, change + "; " + pay, "UPDATE sent_bills SET n = 0", isLost},
			{load, change + "; " + pay + " | " + pay, setFirst, isLost},
			{load, change + "; " + pay, load + " | " + setFirst, ""},
		}
		try := func(table string, cases []overwriting) {
			for _, c := range cases {
				east.run("DROP TABLE IF EXISTS bills; %s; INSERT INTO bills VALUES (1, 0, 1, 1), (2, 0, 1, 1)", table)
				s.tryOverwriting(east, c)
			}
		}
		try(plain, byKey)
		try(partitioned, byPartition)
	})
}

func TestQueryThatFailsHasNotReadItsRowsAgain(t *testing.T) {
	withSeats(t, func(s *stage, east, _, _ *terminal) {
		for _, lock := range []string{"", "FOR UPDATE"} {
			west := s.connect(s.west)
			west.does(beginReadCommitted+"; "+readSeat+"; SAVEPOINT s", 1)
			east.run("UPDATE seats SET n = n + 1 WHERE id = 1")
			s.runFor(300 * ms)
			s.expect(west.tries("SELECT n / (id - 2) FROM seats ORDER BY id %s", lock) == "22012", "the query fails at its second row")
			west.does("ROLLBACK TO s")
			s.expect(west.tries("UPDATE seats SET n = 0 WHERE id = 1") == isLost, "the write is refused")
			west.does("ROLLBACK")
		}
	})
}

// A statement that writes runs to its end at once, however few of its rows the client asks for.
func TestRowThatIsLeftInAPortalIsNotReadAgain(t *testing.T) {
	withSeats(t, func(s *stage, east, _, _ *terminal) {
		east.run("CREATE TABLE visits (id int)")
		const (
			with   = "WITH w AS (INSERT INTO visits VALUES (1)) SELECT n FROM seats WHERE id < 3 ORDER BY -id"
			upsert = "INSERT INTO seats VALUES (2), (1) ON CONFLICT (id) DO UPDATE SET n = seats.n RETURNING n"
		)
		for _, c := range []struct {
			between string
			limit   int
			want    pgerr.Code
		}{
			{with, 1, isLost}, {with, 2, ""}, {upsert, 1, isLost}, {upsert, 2, ""},
			{"UPDATE seats SET n = n + 1 WHERE id < 3", 1, ""}, // JDBC's executeUpdate sends this limit.
		} {
			writer := s.connect(s.west)
			writer.does(beginReadCommitted+"; "+readSeat, 1)
			east.run("UPDATE seats SET n = n + 1 WHERE id = 1")
			s.runFor(300 * ms)
			writer.start(func() {
				session := writer.conn.driver.session
				session.Parse(nil, []byte(c.between), nil)
				session.Bind(nil, nil, nil, nil)
				session.Execute(nil, c.limit)
				session.Sync()
			}).await()
			got := writer.tries("UPDATE seats SET n = 1000 WHERE id = 1")
			s.expect(got == c.want, "after %d rows of %s, a blind write gets %q and not %q", c.limit, c.between, c.want, got)
			writer.does("ROLLBACK")
		}
	})
}
