package sqltest

import (
	"sync"
	"testing"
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
