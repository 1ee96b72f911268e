package session

import (
	"testing"

	"tidewater/internal/txn/txntest"
)

// This is what the jobs of pg_restore send.
func TestLoadersOfEmptyTablesDoNotAbortEachOther(t *testing.T) {
	db := txntest.New(txntest.Options{Rerun: NewEngine().NewRerun()})
	first, out := start(t, db)
	second, seen := join(t, db)
	second.Query([]byte("CREATE TABLE u (n int)"))
	first.Query([]byte("BEGIN; TRUNCATE TABLE ONLY public.t; INSERT INTO t DEFAULT VALUES"))
	second.Query([]byte("BEGIN; TRUNCATE TABLE ONLY public.u; INSERT INTO u VALUES (1); COMMIT"))
	second.Query([]byte("ALTER TABLE u ADD PRIMARY KEY (n)"))
	seen.expect(t, "CREATE TABLE, I, BEGIN, TRUNCATE TABLE, INSERT 0 1, COMMIT, I, ALTER TABLE, I")
	first.Query([]byte("COMMIT"))
	first.Query([]byte("SELECT FROM t, u"))
	out.expect(t, "BEGIN, TRUNCATE TABLE, INSERT 0 1, T, COMMIT, I, SELECT 1, I")
	first.Query([]byte("TRUNCATE ONLY t; SELECT FROM t"))
	out.expect(t, "TRUNCATE TABLE, SELECT 0, I")
}

func TestTruncateOfAnEmptyTableLeavesNoRowThatItDidNotSee(t *testing.T) {
	for _, level := range []string{"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"} {
		for _, meanwhile := range []string{"INSERT INTO t DEFAULT VALUES", "TRUNCATE t; INSERT INTO t DEFAULT VALUES"} {
			db := txntest.New(txntest.Options{Rerun: NewEngine().NewRerun()})
			s, out := start(t, db)
			other, _ := join(t, db)
			s.Query([]byte("BEGIN ISOLATION LEVEL " + level + "; SELECT FROM t"))
			other.Query([]byte(meanwhile))
			s.Query([]byte("TRUNCATE ONLY t"))
			out.take()
			s.Query([]byte("COMMIT"))
			committed := out.take() == "COMMIT, I"
			if s.Query([]byte("SELECT FROM t")); committed {
				out.expect(t, "SELECT 0, I")
			}
		}
	}
}

func TestTruncateOfAnEmptyTableDoesAllElse(t *testing.T) {
	const raises = "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE division_by_zero; END'; "
	for before, want := range map[string]string{
		"CREATE ROLE low; SET ROLE low":                                      "42501, I",
		"CREATE TABLE child (id uuid REFERENCES t)":                          "0A000, I",
		"BEGIN READ ONLY":                                                    "25006, E",
		raises + "CREATE TRIGGER g AFTER TRUNCATE ON t EXECUTE FUNCTION f()": "22012, I",
		raises + "CREATE CONSTRAINT TRIGGER g AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION f(); " +
			"BEGIN; INSERT INTO t DEFAULT VALUES; DELETE FROM t": "55006, E",
	} {
		s, out := start(t, txntest.New(txntest.Options{}))
		s.Query([]byte(before))
		out.take()
		s.Query([]byte("TRUNCATE ONLY t"))
		out.expect(t, want)
	}
}
