package session

import (
	"context"
	"testing"
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// In PostgreSQL the lock would wait for the writer, so the rollup would count its row.
func TestLockTableKeepsWritersOut(t *testing.T) {
	for _, c := range []struct{ level, meanwhile, then string }{
		{"SERIALIZABLE", "", "COMMIT"},
		{"REPEATABLE READ", "", "COMMIT"},
		{"SERIALIZABLE", "COMMIT", "COMMIT"},
		// The writer's snapshot moves past the whole of the lock.
		{"SERIALIZABLE", "COMMIT", "SELECT FROM pg_advisory_xact_lock(1); COMMIT"},
		{"SERIALIZABLE", "COMMIT", "LOCK log; COMMIT"},
		{"SERIALIZABLE", "COMMIT", "LOCK log IN ROW EXCLUSIVE MODE; INSERT INTO log VALUES (2); COMMIT"},
	} {
		writer := newClient(t, "")
		rollup := writer.another()
		writer.must("BEGIN ISOLATION LEVEL " + c.level + "; INSERT INTO log VALUES (1)")
		rollup.gives("BEGIN; LOCK TABLE log IN SHARE MODE NOWAIT; SELECT count(*) FROM log;"+c.meanwhile, "0")
		writer.gives(c.then, "40001")
		rollup.gives("ROLLBACK; SELECT count(*) FROM log", "0")
	}
}

func TestEveryWriteWaitsForALockedTable(t *testing.T) {
	holder := newClient(t, `CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1); CREATE TABLE plain (n int);
		ALTER TABLE c ADD parent int REFERENCES parent ON DELETE CASCADE; UPDATE c SET parent = 1;
		CREATE VIEW v AS TABLE c; CREATE VIEW w AS TABLE v; CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'DELETE FROM c RETURNING 1'`)
	writer := holder.another()
	writer.must("SET lock_timeout = 1")
	holder.must("BEGIN; LOCK w, plain IN SHARE MODE")
	for _, write := range []string{
		"INSERT INTO c VALUES (9)", "BEGIN; UPDATE c SET n = 1", "SELECT f()", "DELETE FROM parent", "TRUNCATE c", "BEGIN; LOCK c IN SHARE MODE; DELETE FROM c",
		"ALTER TABLE plain ALTER n TYPE bigint USING n + 1",
	} {
		writer.gives(write, "55P03")
		writer.must("ROLLBACK")
	}
	writer.gives("INSERT INTO log VALUES (1); SELECT count(*) FROM c", "5")
	holder.must("COMMIT")
	writer.must("DELETE FROM c")
}

func TestLockOfAViewNeedsItsOwnersPrivileges(t *testing.T) {
	c := newClient(t, "CREATE ROLE clerk; GRANT SELECT ON c TO clerk; CREATE VIEW v AS TABLE c; ALTER VIEW v OWNER TO clerk")
	c.gives("BEGIN; LOCK v", "42501")
	c.must("ROLLBACK; GRANT UPDATE ON c TO clerk; BEGIN; LOCK v; COMMIT")
}

func TestOwnLockStopsNoWrite(t *testing.T) {
	for _, statements := range [][]string{
		{"BEGIN; INSERT INTO log VALUES (1); LOCK log; COMMIT"},
		{"BEGIN; LOCK log IN SHARE MODE; INSERT INTO log VALUES (1); COMMIT"},
		{"BEGIN", "INSERT INTO log VALUES (1)", "LOCK log", "COMMIT"},
		{"BEGIN", "INSERT INTO log VALUES (1)", "SAVEPOINT a", "LOCK log", "ROLLBACK TO a", "COMMIT"},
		// The cursor keeps the snapshot from moving.
		{"BEGIN", "DECLARE k CURSOR FOR TABLE c; MOVE 1 IN k", "LOCK log", "INSERT INTO log VALUES (1)", "COMMIT"},
		{"BEGIN", "DECLARE k CURSOR FOR TABLE c; MOVE 1 IN k", "SAVEPOINT a; LOCK log; ROLLBACK TO a", "INSERT INTO log VALUES (1)", "COMMIT"},
	} {
		c := newClient(t, "")
		for _, statement := range statements {
			c.must(statement)
		}
		c.another().gives("BEGIN; LOCK log NOWAIT; TABLE log; COMMIT", "1")
	}
}

// A row that bore a time from before its wait would be missed by a rollup that goes by the clock.
func TestWriterGoesOnAfterTheLock(t *testing.T) {
	const insert = "INSERT INTO events VALUES (clock_timestamp());"
	for _, write := range []string{insert, "BEGIN;" + insert} {
		rollup := newClient(t, "CREATE TABLE events (at timestamptz)")
		writer, done := rollup.another(), make(chan struct{})
		rollup.must("BEGIN; LOCK events IN SHARE MODE")
		before := rollup.lockRows()
		go func() {
			defer close(done)
			writer.must(write)
			writer.must("COMMIT")
		}()
		for rollup.lockRows() == before { // until the writer has a lease, and is in line
			time.Sleep(time.Millisecond)
		}
		mark := rollup.ask("SELECT clock_timestamp(); COMMIT")
		<-done
		rollup.gives("SELECT at >= '"+mark+"' FROM events", "t")
	}
}

func (c *client) lockRows() (count int) {
	err := c.db.Peek(context.Background(), func(tx txn.Tx) error {
		return tx.Scan(keys.Span{Table: keys.LockTable}, txn.ScanOptions{}, func(keys.Key, []byte) (bool, error) {
			count++
			return true, nil
		})
	})
	if err != nil {
		c.t.Error(err)
	}
	return count
}

func TestRerunHeedsALockedTable(t *testing.T) {
	db := meddler{Database: txntest.New(txntest.Options{Rerun: NewEngine().NewRerun()}), between: new(func())}
	writer, out := start(t, db)
	rollup, seen := join(t, db.Database)
	*db.between = func() { rollup.Query([]byte("BEGIN; LOCK t IN SHARE MODE")) }
	writer.Query([]byte("SET lock_timeout = 1; INSERT INTO t DEFAULT VALUES"))
	seen.expect(t, "BEGIN, LOCK TABLE, T")
	out.expect(t, "SET, 55P03, I")
}

func TestQueryWithCopyOutlivesALock(t *testing.T) {
	c := newClient(t, "")
	c.Query([]byte("UPDATE c SET n = 1; COPY log FROM STDIN"))
	c.another().must("BEGIN; LOCK c; COMMIT")
	c.CopyDone()
	c.expect(t, "UPDATE 5, COPY 0, I")
}

// In PostgreSQL the change would wait. Here the holder comes first if it only reads, and otherwise does not commit.
func TestHolderOfALockSeesNoOthersSchemaChange(t *testing.T) {
	const replace = "CREATE TABLE p (n int); INSERT INTO p VALUES (7)"
	for _, change := range []string{
		"DROP TABLE p", "DROP TABLE p;" + replace, "ALTER TABLE p RENAME TO q;" + replace, "ALTER TABLE p DROP n; ALTER TABLE p ADD n int DEFAULT 7",
	} {
		for _, c := range []struct{ then, commit string }{{"SELECT FROM pg_advisory_xact_lock(1)", ""}, {"INSERT INTO log VALUES (1)", "40001"}} {
			holder := newClient(t, "CREATE TABLE p (n int); INSERT INTO p VALUES (1)")
			holder.must("BEGIN; LOCK p")
			holder.another().must(change)
			holder.must(c.then)
			holder.gives("TABLE p", "1")
			holder.gives("COMMIT", c.commit)
		}
	}
}
