package sqltest

import (
	"testing"

	"tidewater/internal/sql/fail"
)

func TestOutboxThatReadsBelowTheHorizonMissesNothing(t *testing.T) {
	s := newServer(t)
	slow, quick, relay := s.connect("tidewater", "tidewater"), s.connect("tidewater", "tidewater"), s.connect("tidewater", "tidewater")
	const ready = "SELECT string_agg(what, ' ' ORDER BY tx) FROM outbox WHERE tx < pg_snapshot_xmin(pg_current_snapshot())"
	slow.must("CREATE TABLE outbox (what text, tx xid8 DEFAULT pg_current_xact_id()); CREATE TABLE sent (n int)", "INSERT INTO outbox VALUES ('first')")
	relay.awaits(ready, "| first |")

	slow.gives("SELECT pg_current_xact_id_if_assigned()", "| ∅ |")
	slow.must("BEGIN", "SAVEPOINT a", "SELECT pg_current_xact_id()", "ROLLBACK TO a")
	slow.gives("SELECT txid_current_if_assigned() = txid_current()", "| t |")
	quick.must("INSERT INTO outbox VALUES ('quick')")
	relay.must("BEGIN")
	relay.gives(ready, "| first |")
	slow.must("INSERT INTO outbox VALUES ('slow')", "COMMIT")
	relay.must("INSERT INTO sent VALUES (1)", "ROLLBACK")
	relay.awaits(ready, "| first slow quick |")

	slow.must("BEGIN", "INSERT INTO outbox VALUES ('undone')")
	quick.must("INSERT INTO outbox VALUES ('last')")
	slow.must("ROLLBACK")
	relay.awaits(ready, "| first slow quick last |")
}

func TestLookAtTheSnapshotConflictsWithNothing(t *testing.T) {
	s := newServer(t)
	writer, relay := s.connect("tidewater", "tidewater"), s.connect("tidewater", "tidewater")
	relay.must("CREATE TABLE sent (n int)", "BEGIN", "SELECT pg_current_snapshot()")
	writer.must("BEGIN", "SELECT pg_current_xact_id()")
	relay.must("INSERT INTO sent VALUES (1)", "COMMIT")
}

func TestOriginMovesWithItsTransaction(t *testing.T) {
	s := newServer(t)
	mover, other := s.connect("tidewater", "tidewater"), s.connect("tidewater", "tidewater")
	const progress, setup = "SELECT pg_replication_origin_progress('old', true)", "SELECT pg_replication_origin_session_setup('old')"
	mover.gives(setup, "ERROR 42704")
	mover.gives("SELECT pg_replication_origin_create('old')", "| 1 |")
	mover.gives("SELECT pg_replication_origin_xact_setup('0/1', now())", "ERROR 55000")
	other.gives(progress, "| ∅ |")
	mover.must("SELECT pg_replication_origin_advance('old', '0/10')", setup, "SELECT pg_advisory_unlock_all()")
	other.gives(setup, "ERROR 55006")
	other.gives("SELECT pg_replication_origin_drop('old')", "ERROR 55006")
	mover.must("BEGIN", "SELECT pg_replication_origin_xact_setup('0/20', now())", "COMMIT")
	mover.must("BEGIN", "SELECT pg_replication_origin_xact_setup('0/30', now())", "ROLLBACK")
	other.gives(progress, "| 0/20 |")
	other.gives("SELECT roname, remote_lsn FROM pg_replication_origin JOIN pg_replication_origin_status ON local_id = roident", "| old | 0/20 |")
	fail.If(mover.conn.Close(t.Context()))
	other.awaits(setup, "|  |")
	other.must("SELECT pg_replication_origin_session_reset()", "CREATE USER clerk")
	s.connect("clerk", "tidewater").gives(progress, "ERROR 42501")
	s.connect("clerk", "tidewater").gives("SET session_replication_role = replica", "ERROR 42501")
	other.must("SELECT pg_replication_origin_drop(roname) FROM pg_replication_origin")
	other.gives("SELECT pg_replication_origin_oid('old')", "| ∅ |")
}
