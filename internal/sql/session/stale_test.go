package session

import (
	"context"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// laggingSite has heard of no commit after heard, but for the snapshots that are fresh.
type laggingSite struct {
	txn.Database
	heard clock.Timestamp
	// bound is the staleness that the last snapshot allowed.
	bound time.Duration
}

type laggingSession struct {
	txn.Session
	site *laggingSite
}

func (l *laggingSite) NewSession() txn.Session { return laggingSession{l.Database.NewSession(), l} }

func (l *laggingSite) Peek(ctx context.Context, read func(txn.Tx) error) error {
	tx, err := l.Database.NewSession().Begin(ctx, txn.Options{Since: l.heard})
	if err != nil {
		return err
	}
	defer tx.Rollback()
	return read(tx)
}

func (s laggingSession) Begin(ctx context.Context, opts txn.Options) (txn.Open, error) {
	if s.site.bound = opts.MaxStaleness; opts.MaxStaleness != 0 {
		opts.Since = s.site.heard
	}
	return s.Session.Begin(ctx, opts)
}

func TestOnlyWhatIsSureToReadIsStale(t *testing.T) {
	const fresh, stale = "SET tidewater.max_staleness = 0", "SET tidewater.max_staleness = '5s'"
	for _, c := range []struct {
		before, request, answer string
		bound                   time.Duration
	}{
		{stale, "TABLE t", "SELECT 0, I", 5 * time.Second},
		{stale, "SELECT FROM indexed WHERE same(n) = 1 OR n = 2", "SELECT 0, I", 0},
		{stale, "SELECT FROM indexed WHERE n = 1", "SELECT 0, I", 5 * time.Second},
		{stale, "SELECT pg_total_relation_size('t'), pg_sleep(0), set_config('a.b', 'c', true)", "SELECT 1, I", 5 * time.Second},
		{stale, "SELECT nextval('numbers')", "SELECT 1, I", 0},
		{stale, "SELECT nextval(name) FROM unnest(ARRAY['numbers']) name", "SELECT 1, I", 0},
		{stale, "TABLE t; " + fresh, "SELECT 0, SET, I", 5 * time.Second},
		{stale, "BEGIN READ ONLY; SELECT visit(); COMMIT", "BEGIN, SELECT 0, COMMIT, I", 5 * time.Second},
		{stale, "SET tidewater.max_staleness = '1s'; TABLE t; " + stale + "; TABLE t", "SET, SELECT 0, SET, SELECT 0, I", time.Second},
		{fresh, "TABLE t; " + stale, "SELECT 1, SET, I", 0},
		{fresh, "BEGIN READ ONLY; TABLE t; " + stale, "BEGIN, SELECT 1, SET, T", 0},
		{stale, fresh + "; TABLE t; " + stale, "SET, SELECT 1, SET, I", 0},
		{stale, "SELECT visit()", "SELECT 1, I", 0},
		{stale, "TABLE visits", "SELECT 1, I", 0},
		{stale, "WITH x AS (INSERT INTO later DEFAULT VALUES RETURNING 1) TABLE x", "SELECT 1, I", 0},
		{stale, "TABLE later; INSERT INTO later DEFAULT VALUES", "SELECT 0, INSERT 0 1, I", 0},
		{stale, "CALL work(); TABLE later", "CALL, SELECT 1, I", 0},
		{stale, "DO 'BEGIN PERFORM visit(); END'; TABLE later", "DO, SELECT 1, I", 0},
	} {
		db := txntest.New(txntest.Options{})
		far, _ := start(t, db)
		far.Query([]byte(`CREATE FUNCTION visit() RETURNS SETOF int STABLE LANGUAGE sql AS 'SELECT 1 WHERE false'; CREATE VIEW visits AS SELECT visit();
			CREATE PROCEDURE work() LANGUAGE sql AS 'SELECT 1'; CREATE SEQUENCE numbers;
			CREATE FUNCTION same(int) RETURNS int IMMUTABLE RETURN $1; CREATE TABLE indexed (n int); CREATE INDEX ON indexed (same(n))`))
		site := &laggingSite{Database: db, heard: far.last.Commit}
		far.Query([]byte(`INSERT INTO t DEFAULT VALUES; CREATE TABLE later ();
			CREATE OR REPLACE PROCEDURE work() LANGUAGE sql AS 'INSERT INTO later DEFAULT VALUES';
			CREATE OR REPLACE FUNCTION visit() RETURNS SETOF int LANGUAGE sql AS 'INSERT INTO later DEFAULT VALUES RETURNING 1'`))
		s, out := join(t, site)
		s.Query([]byte(c.before))
		out.take()
		s.Query([]byte(c.request))
		if got := out.take(); got != c.answer || site.bound != c.bound {
			t.Errorf("%s gave %s within %v, want %s within %v", c.request, got, site.bound, c.answer, c.bound)
		}
	}
}
