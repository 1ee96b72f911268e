package sqltest

import (
	"testing"

	"tidewater/internal/sql/session"
	"tidewater/internal/txn/txntest"
)

func TestLockingCursorPassesRowsThatItsTransactionHasChanged(t *testing.T) {
	engine := session.NewEngine()
	db := txntest.New(txntest.Options{Rerun: engine.NewRerun()})
	c := server{t, serveWith(t, engine, db)}.connect("tidewater", "tidewater")
	c.must(`CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2);
		CREATE FUNCTION next_job() RETURNS int LANGUAGE plpgsql AS $$
		DECLARE k CURSOR FOR SELECT id FROM jobs ORDER BY id FOR UPDATE; job int;
		BEGIN OPEN k; DELETE FROM jobs WHERE id = 1; FETCH k INTO job; RETURN job; END$$`)
	c.shows(t, "SELECT next_job()", "| 2 |")
	c.must(`INSERT INTO jobs SELECT generate_series(3, 7);
		CREATE FUNCTION next_jobs() RETURNS SETOF int LANGUAGE plpgsql AS $$
		DECLARE k CURSOR FOR SELECT id FROM jobs ORDER BY -id DESC LIMIT 3 FOR UPDATE;
		BEGIN FOR job IN k LOOP
			RETURN NEXT job.id;
			BEGIN DELETE FROM jobs; RAISE 'undone'; EXCEPTION WHEN OTHERS THEN END;
			UPDATE jobs SET id = id WHERE id = job.id + 1;
		END LOOP; END$$`)
	c.shows(t, "SELECT array_agg(id) FROM next_jobs() id", "| {2,4,6} |")
}
