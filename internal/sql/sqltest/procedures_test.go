package sqltest

import (
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

func TestEachTransactionOfAProcedureCountsOnce(t *testing.T) {
	s := newServer(t)
	c := s.connect("tidewater", "tidewater")
	c.must(`CREATE TABLE hot (id int PRIMARY KEY, n int); INSERT INTO hot VALUES (1, 0); CREATE TABLE totals (n int); CREATE SEQUENCE tries;
		CREATE PROCEDURE step(turn int) LANGUAGE plpgsql AS $$ DECLARE seen int := n FROM hot; BEGIN
			PERFORM nextval('tries'), pg_sleep(0.002);
			UPDATE hot SET n = seen + 1;
			IF turn % 3 = 0 THEN COMMIT; END IF;
		END $$`)
	var clients sync.WaitGroup
	for range 3 {
		own := s.connect("tidewater", "tidewater")
		clients.Go(func() {
			own.gives(`DO $$ DECLARE r record; done int := 0; BEGIN
				FOR r IN SELECT generate_series(1, 10) AS turn LOOP CALL step(r.turn); done := done + 1; END LOOP;
				INSERT INTO totals VALUES (done);
			END $$`, "DO")
		})
	}
	clients.Wait()
	c.gives("SELECT n, (SELECT array_agg(n) FROM totals) FROM hot", "| 30 | {10,10,10} |")
}

func TestNamedTransactionCannotBeEndedByItsProcedure(t *testing.T) {
	c := newServer(t).connect("tidewater", "tidewater")
	c.must("CREATE TABLE t (n int)", "SET tidewater.next_name = 'once'")
	c.gives("DO $$ BEGIN INSERT INTO t VALUES (1); COMMIT; END $$", "ERROR 2D000")
	c.gives("SELECT count(*) FROM t", "| 0 |")
}

func TestStatementTimeoutCoversAllOfAProceduresTransactions(t *testing.T) {
	c := newServer(t).connect("tidewater", "tidewater")
	c.must("SET statement_timeout = 50")
	c.gives("DO $$ BEGIN LOOP COMMIT; END LOOP; END $$", "ERROR 57014")
}

func TestPreparedCallEndsTransactions(t *testing.T) {
	c := newServer(t).connect("tidewater", "tidewater")
	c.must(`CREATE TABLE t (n int); CREATE PROCEDURE p(INOUT n int) LANGUAGE plpgsql AS $$ BEGIN
		FOR i IN 1..n LOOP INSERT INTO t VALUES (i); RAISE NOTICE 'on'; COMMIT; n := n + i; END LOOP; END $$`)
	for range 3 {
		got := c.conn.ExecParams(t.Context(), "CALL p($1)", [][]byte{[]byte("3")}, nil, nil, nil).Read()
		if got.Err != nil || len(got.Rows) != 1 || string(got.Rows[0][0]) != "9" {
			t.Fatalf("got %q and %v", got.Rows, got.Err)
		}
	}
	c.gives("SELECT count(*) FROM t", "| 9 |")
}

func TestProcedureEndsTheSettingsOfItsPipelineWithTheirTransaction(t *testing.T) {
	s := newServer(t)
	for _, k := range []struct{ before, ending, want string }{
		{"SELECT set_config('timezone', 'Asia/Tokyo', true)", "COMMIT", "UTC 0"},
		{"SET timezone = 'Asia/Tokyo'", "ROLLBACK", "UTC 0"},
		{"SET timezone = 'Asia/Tokyo'", "COMMIT", "Asia/Tokyo 9"},
		{"DO $$ BEGIN SET timezone = 'Asia/Tokyo'; END $$", "COMMIT", "Asia/Tokyo 9"},
		{"DO $$ BEGIN SET LOCAL timezone = 'Asia/Tokyo'; END $$", "COMMIT", "UTC 0"},
		{"SET search_path = public", "COMMIT", "UTC 0"},
		{"SELECT set_config('search_path', 'public', true)", "COMMIT", "0A000"},
		{"DO $$ BEGIN SET LOCAL search_path = public; END $$", "COMMIT", "0A000"},
	} {
		c, pipeline := s.connect("tidewater", "tidewater"), new(pgconn.Batch)
		c.must("DROP TABLE IF EXISTS seen; CREATE TABLE seen (s text)")
		pipeline.ExecParams(k.before, nil, nil, nil, nil)
		pipeline.ExecParams("DO $$ BEGIN "+k.ending+"; INSERT INTO seen VALUES (current_setting('timezone') || ' ' || extract(hour FROM to_timestamp(0))); END $$", nil, nil, nil, nil)
		if _, err := c.conn.ExecBatch(t.Context(), pipeline).ReadAll(); err == nil {
			c.gives("SELECT s FROM seen -- after "+k.before, "| "+k.want+" |")
		} else if !strings.Contains(err.Error(), k.want) {
			t.Errorf("after %s: got %v, want %s", k.before, err, k.want)
		}
	}
}
