package session

import (
	"strings"
	"testing"

	"tidewater/internal/txn/txntest"
)

func TestQueryWithCopyOutlivesAConflict(t *testing.T) {
	t.Run("as a program", func(t *testing.T) { testCopyAndConflict(t, "") })
	t.Run("too large for that", func(t *testing.T) { testCopyAndConflict(t, strings.Repeat(" ", maxProgram)) })
}

func testCopyAndConflict(t *testing.T, padding string) {
	const (
		add  = "UPDATE c SET n = n + 1 WHERE id = 1"
		load = "COPY c FROM STDIN"
	)
	for _, c := range []struct{ query, meanwhile, want, state string }{
		{add + "; " + load, add, "UPDATE 1, COPY 1, I", "(1, 2), (2, 0)"},
		{"BEGIN; " + add + "; " + load + "; " + add + "; COMMIT", add, "BEGIN, UPDATE 1, COPY 1, UPDATE 1, COMMIT, I", "(1, 3), (2, 0)"},
		{"BEGIN; " + add + "; SAVEPOINT a; " + load + "; ROLLBACK TO a; " + add + "; COMMIT", add,
			"BEGIN, UPDATE 1, SAVEPOINT, COPY 1, ROLLBACK, UPDATE 1, COMMIT, I", "(1, 3)"},
		{add + "; " + load, "INSERT INTO c VALUES (2, 7)", "UPDATE 1, COPY 1, 23505, I", "(1, 0), (2, 7)"},
		{"SELECT clock_timestamp(), random(); " + load, add, "SELECT 1, COPY 1, I", "(1, 1), (2, 0)"},
		// What the client has been told is no longer so.
		{add + " RETURNING n; " + load, add, "UPDATE 1, COPY 1, 40001, I", "(1, 1)"},
		{add + "; " + load, "DELETE FROM c; INSERT INTO c VALUES (3, 0)", "UPDATE 1, COPY 1, 40001, I", "(3, 0)"},
	} {
		db := txntest.New(txntest.Options{Rerun: NewEngine().NewRerun()})
		s, out := start(t, db)
		s.Query([]byte("DROP TABLE t; CREATE TABLE c (id int PRIMARY KEY, n int); INSERT INTO c VALUES (1, 0)"))
		other, _ := start(t, db)
		out.words = nil
		s.Query([]byte(c.query))
		s.CopyData([]byte("2\t0" + padding + "\n"))
		if c.meanwhile != add {
			other.Query([]byte("UPDATE c SET n = n"))
		}
		other.Query([]byte(c.meanwhile))
		s.CopyDone()
		out.expect(t, c.want)
		s.Query([]byte("(TABLE c EXCEPT VALUES " + c.state + ") UNION ALL (VALUES " + c.state + " EXCEPT TABLE c)"))
		out.expect(t, "SELECT 0, I")
	}
}

func TestCopyReplayThatNeedsItsGateway(t *testing.T) {
	db := txntest.New(txntest.Options{Rerun: NewEngine().NewRerun()})
	s, out := start(t, db)
	s.Query([]byte("DROP TABLE t; CREATE TABLE c (id int PRIMARY KEY, n int, who text); INSERT INTO c VALUES (1, 0)"))
	other, _ := start(t, db)
	out.words = nil
	s.Query([]byte("UPDATE c SET n = n + 1, who = current_setting('application_name') WHERE id = 1; COPY c (id, n) FROM STDIN"))
	s.CopyData([]byte("2\t0\n"))
	other.Query([]byte("UPDATE c SET n = n + 1 WHERE id = 1"))
	s.CopyDone()
	out.expect(t, "UPDATE 1, COPY 1, I")
}
