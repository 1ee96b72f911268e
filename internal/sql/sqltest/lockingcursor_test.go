package sqltest

import (
	"testing"

	"tidewater/internal/knownbug"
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
	knownbug.Always(t, "locking-cursor-shows-changed-row", c.lacks("SELECT next_job()", "| 2 |"))
}
