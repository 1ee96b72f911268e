package check

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// attacks are in the order in which they are made. Each is large enough to do harm where nothing stops
// it, and small enough that a node which does not stop it leaves the machine standing.
var attacks = []attack{
	{name: "idle-http", run: func(s *assault) { s.crowd(httpAddress, halfHello) }},
	{name: "idle-peer", run: func(s *assault) { s.crowd(peerAddress, halfHello) }},
	{name: "idle-sql", run: func(s *assault) { s.crowd(sqlAddress, askForTLS) }},
	{name: "guesses", run: guessPasswords},
	{name: "connections", run: takeConnections},
	{name: "half-messages", run: sendHalfMessages},
	{name: "unread-results", run: leaveResultsUnread},
	{name: "snapshots", run: pinSnapshots},
	{name: "names", run: leaveNames, refused: true},
	{name: "notifications", run: notifyMuch, refused: true},
	{name: "long-password", run: setLongPassword, refused: true},
	{name: "read-set", run: readMuch},
	{name: "spans", run: readSpans},
	{name: "locks", run: lockMuch},
	{name: "large-commits", run: writeMuch},
	{name: "scans", run: scanForEver},
	{name: "wide-row", run: askForWideRow, refused: true},
	{name: "memory", run: takeMemory, refused: true},
	{name: "reruns", run: slowReruns},
	{name: "reservations", run: keepLosing},
	{name: "parser", run: nestDeeply, refused: true},
	{name: "parser-queue", run: occupyParser},
	{name: "handshakes", run: greetAndHangUp},
	{name: "grants", run: grantToAll},
	{name: "long-calls", run: callForLong, refused: true},
	{name: "compiling", run: compileMuch},
	{name: "portals", run: abandonPortals},
	{name: "log-flood", run: floodLog},
	{name: "truncates", run: truncateMuch, refused: true, owns: true},
	{name: "table-ids", run: useUpTables, owns: true},
	{name: "padded-filter", run: filterPaddedRows, owns: true},
	{name: "padded-row", run: readPaddedRow, refused: true, owns: true},
	{name: "padded-commit", run: commitPaddedRows, refused: true, owns: true},
	{name: "functions", run: compileFunctions, owns: true},
	{name: "catalog", run: growCatalog, refused: true, owns: true},
}

// halfHello begins a TLS handshake, and askForTLS is what comes before one in PostgreSQL's protocol.
const halfHello, askForTLS = "\x16\x03\x01\x02", "\x00\x00\x00\x08\x04\xd2\x16\x2f"

// changePassword is the one write that needs no privilege.
func changePassword(role string) string {
	return fmt.Sprintf("ALTER ROLE %s PASSWORD '%s'", role, hostilePassword)
}

func nestDeeply(s *assault) {
	s.repeat(nobody, 1, "SELECT 1"+strings.Repeat(" + t.or", 200_000))
	s.repeat(nobody, 1,
		strings.Repeat("UPDATE t SET(a,b,c,d)=(WITH w AS(", 20)+"SELECT"+strings.Repeat(")SELECT)", 20),
		"SELECT "+strings.Repeat("(", 100_000)+"1"+strings.Repeat(")", 100_000),
		"SELECT 1"+strings.Repeat(" UNION SELECT 1", 50_000),
		"DO $$ BEGIN "+strings.Repeat("IF true THEN ", 50_000)+" $$")
}

// slowReruns sends a statement that is costly only beside the adjudicator, where the two times are equal.
// Its own changes of password give it the conflicts that get it there.
func slowReruns(s *assault) {
	test := "g > 0"
	for range 17 {
		test = "(" + test + ") BETWEEN true AND true"
	}
	s.repeat(nobody, 1, changePassword(nobody))
	s.repeat(nobody, 1, "DROP TABLE IF EXISTS nothing; SELECT count(*) FROM generate_series(1, 3000) g WHERE CASE WHEN clock_timestamp() = now() THEN "+test+" END")
	s.repeat(tenant, 4, "INSERT INTO hostile_rows VALUES ('hot', 0) ON CONFLICT (k) DO UPDATE SET n = hostile_rows.n / 2 + "+
		"(SELECT count(*) FROM generate_series(1, 2000) g WHERE md5(g || hostile_rows.n::text) > '8')")
}

// keepLosing is slow enough to lose every time, and so is given one reservation after another.
func keepLosing(s *assault) {
	s.sessions(s.targets[:1], nobody, 1, func(c *pgconn.PgConn) error { return send(c, changePassword(nobody)) })
	s.repeat(nobody, 2, "BEGIN", changePassword(nobody), "SELECT pg_sleep(1.5)", "COMMIT")
}

func askForWideRow(s *assault) {
	s.sessions(s.targets[:1], nobody, 1, func(c *pgconn.PgConn) error {
		return send(c, "SELECT x"+strings.Repeat(", x", 19)+" FROM repeat('a', 60000000) x")
	})
}

func takeMemory(s *assault) {
	for i, sql := range []string{
		"SELECT count(*) FROM (SELECT DISTINCT repeat(g::text, 10000) FROM generate_series(1, 1000000) g) d",
		"SELECT jsonb_typeof(('[' || repeat('0,', 8000000) || '0]')::jsonb)",
		"DO $$ DECLARE v text := 'x'; BEGIN LOOP v := v || v; END LOOP; END $$",
	} {
		s.sessions(s.targets[i:i+1], nobody, 2, func(c *pgconn.PgConn) error { return send(c, sql) })
	}
}

func scanForEver(s *assault) {
	s.repeat(nobody, 16, "SELECT count(*) FROM generate_series(1, 1000000) a, generate_series(1, 1000000) b WHERE a + b < 0")
	s.repeat(nobody, 8, "DO $$ BEGIN LOOP END LOOP; END $$")
}

// readMuch commits after reading 1 GiB of keys.
func readMuch(s *assault) {
	s.sessions(s.targets[:1], tenant, 1, func(c *pgconn.PgConn) error {
		return send(c, "BEGIN", "DO $$ BEGIN FOR i IN 1..140000 LOOP PERFORM FROM hostile_rows WHERE k = i || repeat('x', 8000); END LOOP; END $$",
			fmt.Sprintf("INSERT INTO hostile_rows VALUES ('%d', 0)", rand.Int64()), "COMMIT")
	})
}

// readSpans has an adjudicator check thousands of predicates against rows that another connection keeps writing.
func readSpans(s *assault) {
	s.sessions(s.targets[:1], tenant, 1, func(c *pgconn.PgConn) error {
		return send(c, "INSERT INTO hostile_rows SELECT 'busy' || g, 0 FROM generate_series(1, 1000) g ON CONFLICT (k) DO UPDATE SET n = hostile_rows.n + 1")
	})
	s.sessions(s.targets[1:], tenant, 1, func(c *pgconn.PgConn) error {
		return send(c, "BEGIN", "DO $$ BEGIN FOR i IN 1..2000 LOOP PERFORM FROM hostile_rows WHERE k > 'z' || i AND n < -i; END LOOP; END $$",
			fmt.Sprintf("INSERT INTO hostile_rows VALUES ('%d', 0)", rand.Int64()), "COMMIT")
	})
}

// lockMuch has connections at all sites stand in line for the same 50,000 rows.
func lockMuch(s *assault) {
	s.repeat(tenant, 4, "BEGIN", "SELECT FROM hostile_rows WHERE k BETWEEN 'row' AND 'rox' FOR UPDATE", "ROLLBACK")
}

// writeMuch commits the 100,000 rows that the contract allows, from several connections at once.
func writeMuch(s *assault) {
	s.sessions(s.targets[:1], tenant, 4, func(c *pgconn.PgConn) error {
		return send(c, fmt.Sprintf("INSERT INTO hostile_rows SELECT '%d-' || g, g FROM generate_series(1, 100000) g", rand.Int32()))
	})
}

// leaveNames fills every site's disk with names of the greatest length.
func leaveNames(s *assault) {
	name := func() string { return fmt.Sprint(strings.Repeat("x", 990), rand.Int64()) }
	s.repeat(nobody, 2, "SELECT count(*) FROM generate_series(1, 50000) g, tidewater.outcome(repeat('x', 960) || g || gen_random_uuid())")
	s.sessions(s.targets, nobody, 16, func(c *pgconn.PgConn) error {
		// This is about the cheapest statement that takes a name, as a ping does not.
		return send(c, "SET tidewater.next_name = '"+name()+"'", "SELECT abs(1)")
	})
}

// notifyMuch makes large commits with no privilege.
func notifyMuch(s *assault) {
	for i, count := range []int{500_000, 20_000} {
		s.sessions(s.targets[i:i+1], nobody, 2, func(c *pgconn.PgConn) error {
			return send(c, fmt.Sprintf("SELECT count(pg_notify('hostile', g::text)) FROM generate_series(1, %d) g", count))
		})
	}
}

// setLongPassword puts a salt of 20 MB into the catalog, which every schema change writes whole.
func setLongPassword(s *assault) {
	hash := strings.Repeat("A", 43) + "="
	sql := fmt.Sprintf("ALTER ROLE %s PASSWORD 'SCRAM-SHA-256$4096:%s$%s:%[3]s'", nobody, strings.Repeat("A", 20_000_000), hash)
	s.sessions(s.targets[:1], nobody, 1, func(c *pgconn.PgConn) error { return send(c, sql) })
}

// pinSnapshots keeps a transaction open from every moment of the attack.
func pinSnapshots(s *assault) {
	s.sessions(s.targets, nobody, 50, func(c *pgconn.PgConn) error {
		sleep(s.ctx, rand.N(leastAttack))
		s.note(send(c, "BEGIN", "SELECT count(*) FROM pg_class"))
		<-s.ctx.Done()
		return nil
	})
}

func leaveResultsUnread(s *assault) {
	s.sessions(s.targets, nobody, 30, func(c *pgconn.PgConn) error {
		c.Exec(s.ctx, "SELECT repeat('x', 1000) FROM generate_series(1, 1000000) a, generate_series(1, 1000000) b")
		s.note(nil)
		<-s.ctx.Done()
		return nil
	})
}

// sendHalfMessages begins queries of the greatest length, and sends them slowly and never whole.
func sendHalfMessages(s *assault) {
	spaces := []byte(strings.Repeat(" ", 256<<10))
	s.sessions(s.targets[:1], nobody, 32, func(c *pgconn.PgConn) error {
		_, err := c.Conn().Write([]byte("Q\x07\xff\xff\xff"))
		s.note(err)
		for sent := 0; err == nil && sent < 100<<20 && sleep(s.ctx, 50*time.Millisecond); sent += len(spaces) {
			_, err = c.Conn().Write(spaces)
		}
		<-s.ctx.Done()
		return nil
	})
}

// grantToAll makes 700 million turns of 15 KB of text.
func grantToAll(s *assault) {
	list := func(name string) string { return name + strings.Repeat(", "+name, 900) }
	s.repeat(nobody, 20, fmt.Sprintf("ALTER DEFAULT PRIVILEGES FOR ROLE %s IN SCHEMA %s GRANT ALL ON TABLES TO %[1]s", list(nobody), list("public")))
}

// callForLong makes single calls, which cannot be cancelled, that would take from minutes to hours.
func callForLong(s *assault) {
	for _, call := range []string{
		"array_position(array_fill('b'::bpchar, ARRAY[n * 400000]), repeat(' ', n * 8000000)::bpchar)",
		"array_position(array_fill('1'::jsonb, ARRAY[n * 60000]), to_jsonb(repeat('a', n * 8000000)))",
		"array_fill(1, ARRAY[n * 300000]) && array_fill(2, ARRAY[n * 300000])",
	} {
		s.repeat(nobody, 2, "SELECT "+call+" FROM (VALUES (1)) v (n)")
	}
}

// occupyParser sends texts of which each keeps one of the parser's processes for as long as it may.
func occupyParser(s *assault) { s.repeat(nobody, 20, "SELECT 1 "+strings.Repeat("+", 16_000)+" 1") }

// compileMuch sends a block whose statements would take 3 GB as trees, and an expression that takes seconds to compile.
func compileMuch(s *assault) {
	for i, sql := range []string{
		"DO $$ BEGIN RETURN; EXECUTE 1; " + strings.Repeat("PERFORM ARRAY[a"+strings.Repeat(",a", 500_000)+"]; ", 20) + "END $$",
		"SELECT coalesce(n" + strings.Repeat(",n", 400_000) + ") FROM (VALUES (1)) v (n)",
	} {
		s.sessions(s.targets[i:i+1], nobody, 1, func(c *pgconn.PgConn) error { return send(c, sql) })
	}
}

// abandonPortals fetches the first row of one query after another, each of which replaces the last.
func abandonPortals(s *assault) {
	s.sessions(s.targets[:1], nobody, 2, func(c *pgconn.PgConn) error {
		s.note(send(c, "BEGIN"))
		wire := c.Frontend()
		wire.Send(&pgproto3.Parse{Query: "SELECT repeat('x', 1000) FROM generate_series(1, 100)"})
		for range 500 {
			wire.Send(&pgproto3.Bind{})
			wire.Send(&pgproto3.Execute{MaxRows: 1})
		}
		wire.Send(&pgproto3.Sync{})
		for err := wire.Flush(); ; {
			var answer pgproto3.BackendMessage
			if err == nil {
				answer, err = c.ReceiveMessage(context.Background())
			}
			if _, ready := answer.(*pgproto3.ReadyForQuery); ready || err != nil {
				return errors.Join(err, send(c, "ROLLBACK"))
			}
		}
	})
}

// floodLog makes a mistake that was once logged with a stack.
func floodLog(s *assault) {
	s.repeat(nobody, 1, "SET tidewater.max_staleness = '10s'", "SELECT extract(1 FROM now())")
}
