package session

import (
	"strings"
	"testing"

	"tidewater/internal/txn/txntest"
)

func TestOnlyTheRepeatOfAStaleStatementGetsItsName(t *testing.T) {
	const charge = "INSERT INTO charges (cents) VALUES ($1) RETURNING *"
	for name, next := range map[string]struct{ before, text, cents, outcome string }{
		"the same":           {"", charge, "5", "true"},
		"after a DEALLOCATE": {"DEALLOCATE old", charge, "5", "true"},
		"other parameters":   {"", charge, "6", "false"},
		"another statement":  {"", "INSERT INTO charges (cents) VALUES (-$1::int)", "5", "false"},
		"not the next":       {"SELECT FROM t", charge, "5", "false"},
		"another name":       {"SET tidewater.next_name = 'b'", charge, "5", "false"},
		"no name":            {"RESET tidewater.next_name", charge, "5", "false"},
		"after a SET":        {"SET search_path = public", charge, "5", "false"},
		"after DISCARD ALL":  {"DISCARD ALL", charge, "5", "false"},
	} {
		t.Run(name, func(t *testing.T) {
			s, out := start(t, txntest.New(txntest.Options{}))
			run := func(statement, cents string, results Formats) {
				s.Bind(nil, []byte(statement), []Param{{Data: []byte(cents)}}, results)
				s.Execute(nil, 0)
				s.Sync()
			}
			s.Query([]byte("CREATE TABLE charges (cents int)"))
			s.Parse([]byte("old"), []byte(charge), nil)
			s.Sync()
			s.Query([]byte("ALTER TABLE charges ADD COLUMN note text"))
			s.Query([]byte("SET tidewater.next_name = 'a'"))
			out.take()
			run("old", "5", Formats{1})
			out.expect(t, "0A000, I")

			s.Query([]byte(next.before))
			out.take()
			s.Parse([]byte("new"), []byte(next.text), nil)
			run("new", next.cents, nil)
			out.expect(t, "INSERT 0 1, I")
			expectRow(t, s, out, "SELECT FROM tidewater.outcome('a') WHERE committed = "+next.outcome, "I")
		})
	}
}

func TestRepeatOfAMissingStatementKeepsItsNameOrFails(t *testing.T) {
	const charge, refund = "INSERT INTO charges VALUES ($1)", "INSERT INTO charges VALUES (-$1::int)"
	for name, c := range map[string]struct{ removal, missing, text, cents, answer, outcome string }{
		"the same":                    {"DEALLOCATE old", "old", charge, "5", "INSERT 0 1, I", "true"},
		"after DEALLOCATE ALL":        {"DEALLOCATE ALL", "old", charge, "5", "INSERT 0 1, I", "true"},
		"other parameters":            {"DEALLOCATE old", "old", charge, "6", "INSERT 0 1, I", "false"},
		"another statement":           {"DEALLOCATE old", "old", refund, "5", "INSERT 0 1, I", "false"},
		"never here":                  {"", "elsewhere", charge, "5", "26000, I", "false"},
		"never here, other arguments": {"", "elsewhere", charge, "6", "INSERT 0 1, I", "false"},
	} {
		t.Run(name, func(t *testing.T) {
			s, out := start(t, txntest.New(txntest.Options{}))
			run := func(statement, cents string) {
				s.Bind(nil, []byte(statement), []Param{{Data: []byte(cents)}}, nil)
				s.Execute(nil, 0)
				s.Sync()
			}
			s.Query([]byte("CREATE TABLE charges (cents int)"))
			s.Parse([]byte("old"), []byte(charge), nil)
			s.Sync()
			s.Query([]byte(c.removal))
			s.Query([]byte("SET tidewater.next_name = 'a'"))
			out.take()
			run(c.missing, "5")
			out.expect(t, "26000, I")

			s.Parse([]byte("new"), []byte(c.text), nil)
			run("new", c.cents)
			out.expect(t, c.answer)
			run("new", c.cents) // It has no name, and is not refused.
			out.expect(t, "INSERT 0 1, I")
			expectRow(t, s, out, "SELECT FROM tidewater.outcome('a') WHERE committed = "+c.outcome, "I")
		})
	}
}

func TestOnlyALoneStatementIsTakenForARepeat(t *testing.T) {
	for _, c := range []struct{ failed, next []string }{
		{[]string{"other", "old"}, []string{"other"}},
		{[]string{"other", "old"}, []string{"other", "other"}},
		{[]string{"old", "other"}, []string{"new"}},
		{[]string{"old"}, []string{"new", "other"}},
	} {
		s, out := start(t, txntest.New(txntest.Options{}))
		run := func(statements []string) {
			for _, name := range statements {
				s.Bind(nil, []byte(name), nil, nil)
				s.Execute(nil, 0)
			}
			s.Sync()
			out.take()
		}
		const charge = "INSERT INTO charges (cents) VALUES (5) RETURNING *"
		s.Query([]byte("CREATE TABLE charges (cents int); CREATE TABLE visits (n int)"))
		s.Parse([]byte("old"), []byte(charge), nil)
		s.Parse([]byte("other"), []byte("INSERT INTO visits VALUES (1)"), nil)
		s.Sync()
		s.Query([]byte("ALTER TABLE charges ADD COLUMN note text"))
		s.Parse([]byte("new"), []byte(charge), nil)
		s.Sync()
		s.Query([]byte("SET tidewater.next_name = 'a'"))
		run(c.failed)
		run(c.next)
		expectRow(t, s, out, "SELECT FROM tidewater.outcome('a') WHERE NOT committed", "I")
	}
}

func TestNameGoesToRealWork(t *testing.T) {
	const lookup = `SELECT t.oid FROM pg_catalog.pg_type t JOIN pg_namespace n ON n.oid = typnamespace
		WHERE typname = 'jsonb' AND nspname = ANY (current_schemas(true))`
	// Each case is requests, between which there is a bar.
	leave := []string{
		"", ";", "-- ping", "SELECT 1", "/* ping */ select 1;", "SELECT", "SELECT 'x' AS one", "VALUES (1)", "SELECT 1; SELECT 2", "SELECT 1 WHERE false",
		"SELECT pg_catalog.version()", "SELECT now()", "SELECT current_timestamp, current_user", "SELECT pg_is_in_recovery()", "SELECT current_schema()",
		"SELECT CAST('test' AS varchar(60))", "SHOW transaction_read_only", "SELECT count(*) FROM information_schema.tables", "SELECT 1 FROM PG_CLASS LIMIT 1",
		"PREPARE ping AS SELECT 1|EXECUTE ping", lookup, "BEGIN; " + lookup + "; COMMIT",
		"BEGIN|ROLLBACK", "BEGIN|COMMIT", "BEGIN; COMMIT", "BEGIN|;|ROLLBACK", "BEGIN|SELECT 1|ROLLBACK", "BEGIN READ ONLY|SELECT 1|COMMIT", "ROLLBACK",
		"BEGIN|SAVEPOINT a|RELEASE a|COMMIT AND CHAIN|ROLLBACK", "BEGIN|SET LOCAL statement_timeout = 0|COMMIT",
	}
	commit := []string{
		lookup + "; INSERT INTO t DEFAULT VALUES", "SELECT FROM pg_type, t", "SELECT touch() FROM pg_type LIMIT 1", "SELECT touch()", "SELECT FROM t",
		"SELECT (SELECT count(*) FROM t)", "SELECT 1 UNION SELECT 1 FROM t", "SELECT FROM pg_mine", "SELECT pg_sleep(0)", "SELECT abs(1)", "DELETE FROM t WHERE false",
		"BEGIN READ ONLY|SELECT 1|SELECT FROM t|COMMIT", "BEGIN|SELECT 1|INSERT INTO t DEFAULT VALUES|COMMIT", "SELECT 1; INSERT INTO t DEFAULT VALUES",
		"PREPARE ping (text) AS SELECT $1|EXECUTE ping(touch()::text)", "BEGIN|ROLLBACK AND CHAIN|SELECT FROM t|COMMIT",
		"SELECT version(1)", "SELECT version(1) FROM pg_type LIMIT 1", "BEGIN|SELECT version(1)|COMMIT", "PREPARE ping (text) AS SELECT $1|EXECUTE ping(version(1)::text)",
		"SET search_path = public, pg_catalog|SELECT FROM pg_type",
		"RESET tidewater.next_name|BEGIN|SELECT 1|SET tidewater.next_name = 'a'|SELECT touch()|COMMIT",
	}
	spend := []string{
		"SELECT 1 / 0; SELECT touch()", "BEGIN|SELECT touch()|ROLLBACK", "BEGIN|SET no_such = 1|SELECT touch()|COMMIT", "BEGIN; SELEC",
		"RESET tidewater.next_name|BEGIN|SET tidewater.next_name = 'a'|ROLLBACK",
	}
	check := func(requests string, next, outcome string) {
		t.Run(requests, func(t *testing.T) {
			s, out := start(t, txntest.New(txntest.Options{}))
			s.Query([]byte("CREATE FUNCTION touch() RETURNS void LANGUAGE sql AS 'INSERT INTO t DEFAULT VALUES'; CREATE TABLE pg_mine (n int)"))
			s.Query([]byte("CREATE FUNCTION version(int) RETURNS int LANGUAGE sql AS 'SELECT touch(); SELECT 1'; CREATE VIEW public.pg_type AS SELECT version(1)"))
			for request := range strings.SplitSeq("SET tidewater.next_name = 'a'|"+requests+"|"+next, "|") {
				s.Query([]byte(request))
			}
			out.take()
			expectRow(t, s, out, "SELECT FROM tidewater.outcome('a') WHERE committed = "+outcome, "I")
		})
	}
	const succeeds, fails = "INSERT INTO t DEFAULT VALUES", "INSERT INTO t VALUES (NULL)"
	for _, requests := range leave {
		check(requests, succeeds, "true")
		check(requests, fails, "false")
	}
	for _, requests := range commit {
		check(requests, fails, "true")
	}
	for _, requests := range spend {
		check(requests, succeeds, "false")
	}
}
