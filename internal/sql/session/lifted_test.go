package session

import (
	"strings"
	"testing"

	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// watched starts a session whose programs are also given to an adjudicator, and keeps the last of
// them, and whether it was sent back.
type watched struct {
	*Session
	out      *listener
	program  string
	sentBack bool
	// prepared counts the times that the adjudicator has asked for something to be compiled aside.
	prepared int
}

func watch(t *testing.T) *watched {
	w, rerun := new(watched), NewEngine().NewRerun()
	w.Session, w.out = start(t, txntest.New(txntest.Options{Rerun: func(tx txn.Tx, program, buf []byte) ([]byte, bool, error) {
		answer, commit, err := rerun(tx, program, buf)
		if _, ok := err.(*txn.Unprepared); ok {
			w.prepared++
		}
		kind, _, _ := nextRecord(answer)
		w.program, w.sentBack = string(program), kind == recordNeedsGateway
		return answer, commit, err
	}}))
	w.Query([]byte("CREATE TABLE a (id int PRIMARY KEY, n bigint, s varchar(9), at timestamptz); CREATE INDEX ON a (n) WHERE s = 'open'"))
	w.Query([]byte("SELECT FROM a"))
	w.out.expect(t, "CREATE TABLE, CREATE INDEX, I, SELECT 0, I")
	return w
}

func TestLiteralsTravelBesideATemplateUnlessThePlanNeedsThem(t *testing.T) {
	w := watch(t)
	for query, want := range map[string]string{
		"INSERT INTO a VALUES (1, -5000000000, 'it''s', '2027-01-04')":    "VALUES ($1, $2, $3, $4)",
		"BEGIN; UPDATE a SET n = n + -1 WHERE id = 7; COMMIT":             "n = n + $1 WHERE id = $2",
		"UPDATE a SET at = at + interval '1 day' WHERE id IN (8, 9)":      "interval '1 day' WHERE id IN ($1, $2)",
		"DELETE FROM a WHERE id = (SELECT -id FROM a ORDER BY 1 LIMIT 1)": "ORDER BY 1 LIMIT $1",
		"DELETE FROM a WHERE n = 3 AND s = 'open'":                        "n = 3 AND s = 'open'",
		"DELETE FROM a WHERE id = 8 OR id = 9":                            "id = $1 OR id = $2",
		"DELETE FROM a WHERE s LIKE '%x'":                                 "LIKE '%x'",
	} {
		if w.Query([]byte(query)); !strings.Contains(w.program, want) || w.sentBack {
			t.Errorf("%s: the program %q lacks %q, or was sent back (%v)", query, w.program, want, w.sentBack)
		}
	}
}

func TestAdjudicatorCompilesNothingWhileOthersWait(t *testing.T) {
	w := watch(t)
	for _, c := range []struct {
		query    string
		compiles bool
	}{
		{"UPDATE a SET n = 1; DELETE FROM a WHERE id = 1", true},
		{"UPDATE a SET n = 2; DELETE FROM a WHERE id = 2", false},
		{"ALTER TABLE a ADD COLUMN more int", true},
		{"UPDATE a SET n = 3; DELETE FROM a WHERE id = 3", true},
		{"UPDATE a SET n = 4; DELETE FROM a WHERE id = 4", false},
		{"UPDATE a SET missing = n", true},
	} {
		w.prepared = 0
		if w.Query([]byte(c.query)); w.prepared > 0 != c.compiles || w.sentBack {
			t.Errorf("%s: prepared aside %d times; sent back: %v", c.query, w.prepared, w.sentBack)
		}
	}
}

func TestSchemaChangeThatLooksAtTheNodeIsSentBack(t *testing.T) {
	for _, view := range []string{"pg_stat_activity", "pg_settings"} {
		w := watch(t)
		w.Query([]byte("CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM count(*) FROM " + view + "; RETURN NULL; END';" +
			"CREATE TRIGGER look BEFORE TRUNCATE ON a EXECUTE FUNCTION look()"))
		w.out.take()
		w.Query([]byte("TRUNCATE a"))
		if w.out.expect(t, "TRUNCATE TABLE, I"); !w.sentBack {
			t.Errorf("a trigger that reads %s was not sent back", view)
		}
	}
}

func TestSchemaChangeThatWouldCompileAsItRunsIsSentBack(t *testing.T) {
	for query, answer := range map[string]string{
		"TRUNCATE a": "TRUNCATE TABLE, I",
		"ALTER TABLE a ALTER n TYPE int USING computed()": "ALTER TABLE, I",
	} {
		w := watch(t)
		w.Query([]byte("CREATE FUNCTION computed() RETURNS int LANGUAGE plpgsql AS $$BEGIN EXECUTE 'SELECT 1'; RETURN 1; END$$;" +
			"CREATE FUNCTION compute() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM computed(); RETURN NULL; END';" +
			"CREATE TRIGGER compute AFTER TRUNCATE ON a EXECUTE FUNCTION compute(); INSERT INTO a VALUES (1)"))
		w.out.take()
		w.Query([]byte(query))
		if w.out.expect(t, answer); !w.sentBack {
			t.Errorf("%s was not sent back", query)
		}
	}
}
