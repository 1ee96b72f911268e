package session

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/keys"
	"tidewater/internal/sql/fail"
	stores "tidewater/internal/storage/store"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// newestRows is a routine's source, which counts the reads of the schema.
type newestRows struct {
	adjudicator.Source
	tx          txn.Tx
	schemaReads int
	// A cold one has no row in memory.
	cold, missed bool
}

func (*newestRows) Taken(lock.Lock) bool { return false }

func (s *newestRows) Missed() bool { return s.missed }

func (s *newestRows) Find(key keys.Key, _ uint64) []byte { return s.Get(key) }
func (s *newestRows) Peek(key keys.Key) []byte           { return s.Get(key) }

func (s *newestRows) Get(key keys.Key) []byte {
	if key.Table() == keys.SchemaTable {
		s.schemaReads++
	}
	if s.missed = s.cold; s.cold {
		return nil
	}
	return fail.Must(s.tx.Get(key, txn.Plain))
}

func (s *newestRows) Scan(q *stores.Scan, filter []byte) stores.Page {
	return txntest.Source{Tx: s.tx}.Scan(q, filter)
}

// caller makes one call again and again, and commits none.
type caller struct {
	t         *testing.T
	db        *txntest.Database
	owner     *Session
	routine   adjudicator.Routine
	arguments []byte
	schema    uint64
	rows      newestRows
	// flat says that a flat program has made the last writes.
	flat bool
}

func newCaller(t *testing.T, query string) *caller {
	e := NewEngine()
	var program []byte
	rerun := e.NewRerun()
	c := &caller{t: t, db: txntest.New(txntest.Options{Rerun: func(tx txn.Tx, encoded, buf []byte) ([]byte, bool, error) {
		program = bytes.Clone(encoded)
		return rerun(tx, encoded, buf)
	}})}
	c.owner, _ = join(t, c.db)
	c.change(`CREATE TABLE t (id int PRIMARY KEY, n int CHECK (n < 10)); INSERT INTO t VALUES (1, 0); CREATE ROLE clerk; GRANT ALL ON t TO clerk;
		CREATE FUNCTION bump(k int) RETURNS void LANGUAGE plpgsql AS 'BEGIN UPDATE t SET n = n + 1 WHERE id = k; END'`)
	clerk, _ := join(t, c.db)
	clerk.Query([]byte("SET ROLE clerk"))
	clerk.Query([]byte(query))
	decoder, r := programDecoder{engine: e.sql, statements: &e.rerunStatements}, reader{data: program}
	if !decoder.readTemplate(&r) {
		t.Fatal("the query made no template")
	}
	c.routine, c.arguments = NewEngine().OpenRoutine(program[:len(program)-len(r.data)]), r.data
	c.routine.(*routine).tx.Elapsed = func() time.Duration { return 0 }
	return c
}

func (c *caller) change(sql string) {
	c.owner.Query([]byte(sql))
	c.schema++
}

// writes returns how many the call makes, or -1 if the routine gives it up.
func (c *caller) writes(cold bool) int {
	for {
		c.rows = newestRows{tx: fail.Must(c.db.NewSession().Begin(c.t.Context(), txn.Options{})), cold: cold}
		switch r := c.routine.Run(&c.rows, c.schema, c.arguments, adjudicator.MaxWork); {
		case r == nil || c.rows.missed:
			return -1
		case r.Ending == adjudicator.Unprepared:
			r.Prepare()
		case r.Ending != adjudicator.Finished:
			return -1
		default:
			c.flat = r.Flat
			return len(r.Writes)
		}
	}
}

func TestRoutineFollowsTheSchema(t *testing.T) {
	c := newCaller(t, "SELECT bump(1)")
	for _, step := range []struct {
		change string
		writes int
	}{
		{"SELECT", 1},
		{"CREATE INDEX ON t (n)", 3},
		{"REVOKE UPDATE ON t FROM clerk", -1},
		{"GRANT UPDATE ON t TO clerk", 3},
		{"BEGIN; LOCK TABLE t", -1},
		{"COMMIT", 3},
		{"UPDATE t SET n = 9", -1},
		{"ALTER TABLE t DROP CONSTRAINT t_n_check, ADD more int", 3},
		{"DROP OWNED BY clerk; DROP ROLE clerk", -1},
	} {
		c.change(step.change)
		c.writes(true) // What it finds absent for want of memory, it must not remember.
		if n := c.writes(false); n != step.writes {
			t.Errorf("the first call after %s made %d writes, want %d", step.change, n, step.writes)
		}
		if first, second := c.writes(false), c.writes(false); first != step.writes || second != first || c.rows.schemaReads > 0 {
			t.Errorf("after %s it made %d and %d writes, want %d, and read the schema %d times again", step.change, first, second, step.writes, c.rows.schemaReads)
		}
	}
}

func TestRoutineLeavesWhatNeedsAWatchdog(t *testing.T) {
	for _, body := range []string{
		"LOOP END LOOP", "PERFORM bump(k)", "PERFORM k::text ~ '(a*)*b'", "PERFORM repeat('a', k)",
		"PERFORM substring(k::text FROM '(a*)*b')", "PERFORM format('%1$-9000000s', k)", "PERFORM exp(k::numeric)",
	} {
		c := newCaller(t, "SELECT bump(1)")
		c.replaceBump(body)
		if n := c.writes(false); n != -1 {
			t.Errorf("%s was run to its end, with %d writes", body, n)
		}
	}
}

func TestRoutineTakesWhatApplicationsWrite(t *testing.T) {
	for body, want := range map[string]int{
		"IF k < 0 THEN RAISE EXCEPTION '%', format('%s is bad', k); END IF; DELETE FROM lines WHERE id = k":                          2,
		"UPDATE t SET n = (SELECT sum(amount) FROM lines WHERE id = k) WHERE id = k":                                                 1,
		"INSERT INTO lines SELECT id, line + 1, amount FROM lines WHERE id = k ORDER BY line DESC LIMIT 1":                           1,
		"INSERT INTO lines SELECT 2, o, a FROM unnest(ARRAY[k, 2]) WITH ORDINALITY u(a, o)":                                          2,
		"FOR k IN SELECT line FROM lines JOIN t USING (id) WHERE t.id = 1 LOOP INSERT INTO t VALUES (k + 1); END LOOP":               2,
		"INSERT INTO t VALUES (k, 1) ON CONFLICT (id) DO UPDATE SET n = t.n + excluded.n":                                            1,
		"BEGIN INSERT INTO t VALUES (k); EXCEPTION WHEN unique_violation THEN UPDATE t SET n = 1 WHERE id = k; END":                  1,
		"WITH moved AS (DELETE FROM lines WHERE id = k RETURNING amount) UPDATE t SET n = (SELECT count(*) FROM moved) WHERE id = k": 3,
		"UPDATE lines l SET more = to_jsonb(l) || jsonb_build_object('on', to_char(now(), 'YYYY')) WHERE id = k AND more @> '{}'":    2,
		"PERFORM FROM t WHERE id IN (k, 2) ORDER BY id FOR UPDATE; INSERT INTO t VALUES (nextval('s'))":                              2,
		"IF k < 0 THEN RAISE EXCEPTION '%', repeat('a', k); END IF; DELETE FROM lines WHERE id = k":                                  2,
		"UPDATE t SET n = sqrt(k) + length(replace(substring(format('%3s', k), 2), ' ', '')) WHERE id = k":                           1,
		"PERFORM json_build_object('row', row_to_json(t), 'age', age(now(), now())) FROM t WHERE id = k; DELETE FROM t WHERE id = k": 1,
		"BEGIN PERFORM repeat('a', k); EXCEPTION WHEN OTHERS THEN NULL; END":                                                         -1,
	} {
		c := newCaller(t, "SELECT bump(1)")
		c.change(`CREATE TABLE lines (id int, line int, amount numeric, more jsonb DEFAULT '{}', PRIMARY KEY (id, line)); CREATE SEQUENCE s START 5;
			INSERT INTO lines VALUES (1, 1, 2), (1, 2, 3); GRANT ALL ON lines TO clerk; GRANT ALL ON SEQUENCE s TO clerk`)
		c.replaceBump(body)
		if n := c.writes(false); n != want {
			t.Errorf("%s made %d writes, want %d", body, n, want)
		}
		isFlat := want >= 0 && !strings.Contains(body, "unique_violation")
		if n := c.writes(false); n != want || c.flat != isFlat {
			t.Errorf("%s then made %d writes, want %d; flat: %v", body, n, want, c.flat)
		}
	}
}

func TestFlatProgramGivesUpAndThenRests(t *testing.T) {
	for body, want := range map[string]int{
		"PERFORM FROM t WHERE id = k FOR UPDATE SKIP LOCKED":                                                              0,
		"FOR i IN 2..300 LOOP INSERT INTO t VALUES (i); END LOOP":                                                         299,
		"PERFORM FROM lines WHERE id = k":                                                                                 0,
		"WITH w AS (UPDATE t SET n = 1 WHERE id = k RETURNING id) SELECT (SELECT n FROM t WHERE id = w.id) FROM w INTO k": 1,
		"UPDATE sent SET n = 1 WHERE id = k; UPDATE sent SET n = 2 WHERE id = k":                                          3,
	} {
		c := newCaller(t, "SELECT bump(1)")
		c.change(`CREATE TABLE lines (id int, line int, PRIMARY KEY (id, line)); INSERT INTO lines SELECT 1, generate_series(1, 200);
			CREATE TABLE sent (id int PRIMARY KEY, n int); INSERT INTO sent VALUES (1, 0); GRANT ALL ON lines, sent TO clerk`)
		c.change("CREATE PUBLICATION p FOR TABLE sent")
		c.replaceBump(body)
		for range maxGiveUps {
			if n := c.writes(false); n != want || c.flat {
				t.Fatalf("%s made %d writes, want %d; flat: %v", body, n, want, c.flat)
			}
		}
		if c.routine.(*routine).flat.resting == 0 {
			t.Errorf("%s is still tried as a flat program", body)
		}
	}
}

// An error leaves a flat program in the middle of a function that has its owner's privileges, and of a statement that has queued a trigger.
func TestFailedFlatProgramLeavesNothingBehind(t *testing.T) {
	c := newCaller(t, "SELECT bump(1)")
	c.change(`CREATE TABLE secret (id int PRIMARY KEY, n int); INSERT INTO secret VALUES (1, 1);
		CREATE FUNCTION noted() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO t VALUES (NEW.id); RETURN NEW; END';
		CREATE TRIGGER g AFTER INSERT ON secret FOR EACH ROW EXECUTE FUNCTION noted();
		CREATE FUNCTION hide(n int) RETURNS int SECURITY DEFINER LANGUAGE sql AS 'INSERT INTO secret VALUES (2, n) RETURNING 1 / (n - 1)'`)
	c.replaceBump("SELECT n INTO k FROM t WHERE id = k; IF k = 2 THEN PERFORM FROM secret WHERE n = 1; END IF; PERFORM hide(k)")
	for _, step := range []struct{ n, writes int }{{0, 2}, {0, 2}, {1, -1}, {2, -1}, {0, 2}} {
		c.owner.Query(fmt.Appendf(nil, "UPDATE t SET n = %d", step.n))
		if got := c.writes(false); got != step.writes {
			t.Errorf("with n = %d it made %d writes, want %d", step.n, got, step.writes)
		}
	}
	if !c.flat {
		t.Error("it was not flat")
	}
}

func (c *caller) replaceBump(body string) {
	c.change("CREATE OR REPLACE FUNCTION bump(k int) RETURNS void LANGUAGE plpgsql AS $$BEGIN " + body + "; END$$")
}

func TestRoutineMakesNoHugeValue(t *testing.T) {
	for body, want := range map[string]int{
		"PERFORM k::char = ANY('{a,b}'::char(100000)[])": -1,
		"PERFORM k::char(100000)":                        -1,
		"PERFORM k::char(100)":                           0,
		"PERFORM to_jsonb(k) < '[1e99999]'":              -1,
		"PERFORM to_jsonb(k) < '[1e9]'":                  0,
		"RAISE NOTICE '%', 1e99999":                      -1,
		"PERFORM to_jsonb((k || 'e99999')::json)":        -1,
		"PERFORM c FROM wide WHERE id = k":               -1,
	} {
		c := newCaller(t, "SELECT bump(1)")
		c.change("CREATE TABLE wide (id int PRIMARY KEY, c char(100000)); INSERT INTO wide VALUES (1, 'a'); GRANT ALL ON wide TO clerk")
		c.replaceBump(body)
		if n := c.writes(false); n != want {
			t.Errorf("%s made %d writes, want %d", body, n, want)
		}
	}
	for literal, want := range map[string]int{"{1e2999}": -1, "{1e2}": 1} {
		if n := newCaller(t, "UPDATE t SET n = cardinality(ARRAY[n::numeric] || '"+literal+"') WHERE id = 1").writes(false); n != want {
			t.Errorf("with the literal %s it made %d writes, want %d", literal, n, want)
		}
	}
}

func TestRoutineIsStoppedByTheClock(t *testing.T) {
	c := newCaller(t, "SELECT bump(1)")
	c.replaceBump("FOR i IN 1..300 LOOP PERFORM i; END LOOP")
	inTime := c.writes(false)
	var now time.Duration
	c.routine.(*routine).tx.Elapsed = func() time.Duration { now += time.Second; return now }
	if late := c.writes(false); inTime != 0 || late != -1 || now > 2*time.Second {
		t.Errorf("it made %d writes in time and %d when late, and went on for %v", inTime, late, now)
	}
}

// The clock is read before each long call of a function, and so never after the last.
func TestRoutineWhoseLastStepOverrunsRests(t *testing.T) {
	c := newCaller(t, "SELECT bump(1)")
	c.replaceBump("PERFORM hashtext(rpad('', 3000 * k))")
	var now time.Duration
	c.routine.(*routine).tx.Elapsed = func() time.Duration { now += time.Second; return now }
	finished := 0
	for range restAfterOverruns {
		if c.writes(false) == 0 {
			finished++
		}
	}
	if finished == 0 || finished > maxOverruns {
		t.Errorf("%d calls of a second each were run to their end", finished)
	}
}

func TestManyPatternsOfATimeAreNoCheapCall(t *testing.T) {
	for format, want := range map[string]int{"'YYYY-MM-DD HH24:MI:SS.US'": 0, "rpad('', 400 * k, 'J')": -1} {
		c := newCaller(t, "SELECT bump(1)")
		c.replaceBump("PERFORM to_char(now(), " + format + ")")
		if n := c.writes(false); n != want {
			t.Errorf("with the format %s it made %d writes, want %d", format, n, want)
		}
	}
}
