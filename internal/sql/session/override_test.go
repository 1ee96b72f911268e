package session

import (
	"testing"

	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

func TestRerunOfTheBackOfficesStatements(t *testing.T) {
	const schema = `CREATE EXTENSION pgcrypto; CREATE TABLE seen (k int PRIMARY KEY, v text); SET app.n = 'none';
		CREATE FUNCTION hour() RETURNS text SET timezone = 'Asia/Tokyo' SET app.n = 'own' RETURN to_char(to_timestamp(0), 'HH24') || current_setting('app.n');
		CREATE FUNCTION keep() RETURNS text LANGUAGE sql AS $$ SELECT set_config('app.n', current_setting('app.n') || count(*), false) FROM seen $$`
	for _, c := range []struct {
		message, want string
		// rerun says that the adjudicator must finish it.
		rerun bool
	}{
		{"MERGE INTO seen USING (SELECT) s ON k = 1 WHEN MATCHED THEN UPDATE SET v = v || hour() WHEN NOT MATCHED THEN INSERT VALUES (1, 'new')", "other09own none", true},
		{"MERGE INTO seen USING generate_series(1, 2) g ON k = g WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (g, g)", "2 none", true},
		{"WITH u AS (INSERT INTO seen VALUES (1) ON CONFLICT (k) DO UPDATE SET v = 'u' RETURNING xmax) INSERT INTO seen SELECT 2, xmax = 0 FROM u", "u false none", true},
		{"INSERT INTO seen SELECT 2, count(*) || ':' || length(gen_salt('bf')) + length(gen_random_bytes(3)) FROM seen WHERE k = 1", "other 1:32 none", true},
		{"SELECT keep(); INSERT INTO seen VALUES (2, current_setting('app.n'))", "other none1 none1", false},
		{"DO $$ BEGIN IF NOT EXISTS (SELECT FROM seen) THEN SET app.n = 'lost'; END IF; INSERT INTO seen VALUES (2, 'do'); END $$", "other do none", false},
	} {
		rerun, committedByRerun := NewEngine().NewRerun(), false
		memory := txntest.New(txntest.Options{Rerun: func(tx txn.Tx, program, buf []byte) (answer []byte, commit bool, err error) {
			answer, committedByRerun, err = rerun(tx, program, buf)
			return answer, committedByRerun, err
		}})
		db := meddler{Database: memory, between: new(func())}
		s, out := start(t, db)
		other, _ := join(t, memory)
		s.Query([]byte(schema))
		*db.between = func() {
			other.Query([]byte("INSERT INTO seen VALUES (1, 'other')"))
			committedByRerun = false
		}
		if s.Query([]byte(c.message)); committedByRerun != c.rerun {
			t.Errorf("%s was committed by a rerun: %t, want %t: %s", c.message, committedByRerun, c.rerun, out.take())
		}
		out.take()
		expectRow(t, s, out, "SELECT FROM seen HAVING string_agg(v, ' ' ORDER BY k) || ' ' || current_setting('app.n') = '"+c.want+"'", "I")
	}
}

// The later statements have gone by the value of the first run, which a replay would not set.
func TestNoReplayOnceAFunctionHasChangedASetting(t *testing.T) {
	c := newClient(t, spending("SET LOCAL app.rich = 'yes'")+";"+topUp)
	c.must("SET tidewater.replay = on; BEGIN; SELECT spend()")
	c.gives("SHOW app.rich", "yes")
	c.another().must("UPDATE c SET n = 0")
	c.gives("COMMIT", "40001")
}

func TestFunctionCannotSetWhatItsRequestHasGoneOnToUse(t *testing.T) {
	c := newClient(t, topUp)
	for _, later := range []string{"SELECT 1; SET LOCAL app.n = 'late'", "SAVEPOINT a", "SELECT set_config('app.n', 'late', true)"} {
		c.gives("BEGIN; DO $$ BEGIN SET app.n = 'early'; END $$; "+later, "0A000")
		c.must("ROLLBACK")
	}
}
