package session

import (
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

func TestLookupOfTypesLeavesTheName(t *testing.T) {
	const lookup = `SELECT t.oid FROM pg_catalog.pg_type t JOIN pg_namespace n ON n.oid = typnamespace
		WHERE typname = 'jsonb' AND nspname = ANY (current_schemas(true))`
	// The INSERT that follows fails, so the outcome is true only if these have taken the name.
	for before, outcome := range map[string]string{
		lookup: "false",
		lookup + "; INSERT INTO t DEFAULT VALUES": "true",
		"BEGIN; " + lookup + "; COMMIT":           "true",
		"SELECT FROM pg_type, t":                  "true",
		"SELECT touch() FROM pg_type LIMIT 1":     "true",
		"SELECT 'pg_type'":                        "true",
	} {
		t.Run(before, func(t *testing.T) {
			s, out := start(t, txntest.New(txntest.Options{}))
			s.Query([]byte("CREATE FUNCTION touch() RETURNS void LANGUAGE sql AS 'INSERT INTO t DEFAULT VALUES'"))
			s.Query([]byte("SET tidewater.next_name = 'a'"))
			s.Query([]byte(before))
			out.take()
			s.Query([]byte("INSERT INTO t VALUES (NULL)"))
			out.expect(t, "23502, I")
			expectRow(t, s, out, "SELECT FROM tidewater.outcome('a') WHERE committed = "+outcome, "I")
		})
	}
}
