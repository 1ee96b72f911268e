package pgwire_test

import (
	"context"
	"sync/atomic"
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/server/pgwire"
	"tidewater/internal/txn"
)

// troubledDatabase fails the next Run or the next Scan, as a cluster may.
type troubledDatabase struct {
	txn.Database
	run, scan atomic.Pointer[pgerr.Error]
}

type troubledSession struct {
	txn.Session
	db *troubledDatabase
}

type troubledTx struct {
	txn.Open
	db *troubledDatabase
}

func (db *troubledDatabase) NewSession() txn.Session {
	return troubledSession{db.Database.NewSession(), db}
}

func (s troubledSession) Run(ctx context.Context, opts txn.Options, program []byte, attempt txn.Attempt) ([]byte, error) {
	if err := s.db.run.Swap(nil); err != nil {
		return nil, err
	}
	return s.Session.Run(ctx, opts, program, attempt)
}

func (s troubledSession) Begin(ctx context.Context, opts txn.Options) (txn.Open, error) {
	tx, err := s.Session.Begin(ctx, opts)
	return troubledTx{tx, s.db}, err
}

func (t troubledTx) Scan(span keys.Span, opts txn.ScanOptions, visit func(keys.Key, []byte) (bool, error)) error {
	if err := t.db.scan.Swap(nil); err != nil {
		return err
	}
	return t.Open.Scan(span, opts, visit)
}

func startTroubled(t *testing.T) (*troubledDatabase, *client) {
	db := new(troubledDatabase)
	c := connect(t, start(t, false, func(o *pgwire.Options) { db.Database, o.Database = o.Database, db }).url)
	c.must("CREATE TABLE t (id int); INSERT INTO t VALUES (1)")
	return db, c
}

func TestUndecidedTransactionShowsNoResultAndIsOver(t *testing.T) {
	db, c := startTroubled(t)
	db.run.Store(pgerr.New(pgerr.CompletionUnknown, "lost"))
	got := c.exchange("BEGIN; UPDATE t SET id = 2 RETURNING id; SET application_name = 'x'; COMMIT; DELETE FROM t")
	if want := "BEGIN\nERROR 40003\nReady I"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	c.expect("(1)", "SELECT id FROM t")
}

func TestLostSnapshot(t *testing.T) {
	db, c := startTroubled(t)
	lost := pgerr.New(pgerr.SerializationFailure, "the snapshot did not outlive a fail-over")

	// A one-message read starts again, unseen.
	db.scan.Store(lost)
	if got, want := c.exchange("SELECT 0 AS a; SELECT id FROM t"), "Columns (a int4)\n(0)\nSELECT 1\nColumns (id int4)\n(1)\nSELECT 1\nReady I"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}

	// One that has sent rows cannot, and has met no conflict.
	db.scan.Store(lost)
	c.expect("ERROR 72000", "SELECT repeat('x', 100000); SELECT id FROM t")

	// An interactive transaction is over, and no savepoint brings it back.
	c.must("BEGIN; INSERT INTO t VALUES (2); SAVEPOINT a")
	db.scan.Store(lost)
	c.expect("ERROR 40001\nReady E\nERROR 40001\nReady E\nROLLBACK\nReady I", "SELECT id FROM t", "ROLLBACK TO a", "COMMIT")
}

func TestNodeWithAnOldCatalog(t *testing.T) {
	first := start(t, true, nil)
	second := start(t, true, func(o *pgwire.Options) { o.Database = first.db })
	here, there := connect(t, first.url), connect(t, second.url)
	there.must("CREATE TABLE t (id int); CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1'")
	here.must("Parse f: SELECT f()", "Bind - f", "Execute -", "Sync")

	// What this node takes for a read has become a write, and must be decided as one.
	there.must("CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE sql AS 'INSERT INTO t VALUES (2) RETURNING id'")
	here.expect("(2)", "Bind - f", "Execute -", "Sync")
	here.expect("(2)", "SELECT attempts FROM tidewater.last_transaction()")

	// The columns that it guesses are not those of the attempt that counts.
	const update = "UPDATE t SET id = 3 RETURNING *"
	here.expect("Columns (id int4)\n(3)", update)
	there.must("ALTER TABLE t ADD COLUMN v text DEFAULT 'new'")
	here.expect("Columns (id int4, v text)\n(3, new)", update)
}
