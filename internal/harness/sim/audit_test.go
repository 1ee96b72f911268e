package sim

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/txn"
)

// A row that is written under another setting commits before, during or after the audit's scan. The log shows whether the audit has seen it.
func TestNoMomentLetsAnOldEntryPastAnAudit(t *testing.T) {
	t.Parallel()
	for step := range 12 {
		delay, skew := time.Duration(step/2*25)*time.Millisecond, step%2*1000
		t.Run(fmt.Sprint(delay, " ", skew), func(t *testing.T) {
			script(t, func(s *stage) {
				east, central, west := s.withLines()
				east.run("CREATE FUNCTION key_of(n int) RETURNS int IMMUTABLE LANGUAGE sql AS $$SELECT n + coalesce(nullif(current_setting('app.skew', true), '')::int, 0)$$")
				east.run("CREATE UNIQUE INDEX ON stops (key_of(code))")
				s.runFor(time.Second)
				central.run("BEGIN; SET LOCAL app.skew = %d; UPDATE stops SET code = 500 WHERE id = 5; DELETE FROM stops WHERE id = 6", skew)
				var failure error
				var log strings.Builder
				west.start(func() {
					failure = s.west.process.sql.MigrateNow(context.Background(), s.west.process.cores.Gateway, wire.Spoken.Newest+1, slog.New(slog.NewTextHandler(&log, nil)))
				})
				s.runFor(delay)
				committed := central.send("COMMIT").await().last.err == nil
				west.await()
				s.expect(failure == nil, "the migration succeeds, and does not get %v", failure)
				s.expect(strings.Contains(log.String(), "kept as it was") == (committed && skew != 0), "the audit sees the entry if it has committed: %s", &log)
				east.run("SET app.skew = %d", skew)
				found := east.run("SELECT count(*) FROM stops WHERE key_of(code) = %d", 500+skew) == "1"
				s.expect(found == committed, "the index finds the row if it has committed")
				s.expect(east.aside("SELECT count(*) FROM pg_index WHERE indcheckxmin").value() == "0", "no index is set aside")
			}, withSQL)
		})
	}
}

func TestTemporaryTablesAbortNoAudit(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, _, west := s.withLines()
		east.run("CREATE UNIQUE INDEX ON stops ((code + id))")
		s.runFor(time.Second)
		db := &attemptCounter{Database: s.west.process.cores.Gateway}
		var failure error
		west.start(func() {
			failure = s.west.process.sql.MigrateNow(context.Background(), db, wire.Spoken.Newest+1, slog.New(slog.DiscardHandler))
		})
		s.within(time.Second, "the audit begins", func() bool { return db.attempts > 0 })
		east.run("CREATE TEMP TABLE scratch (s text); CREATE UNIQUE INDEX ON scratch (lower(s)); INSERT INTO scratch VALUES ('A')")
		west.await()
		s.expect(failure == nil && db.attempts == 1, "the migration takes one attempt, and not %d: %v", db.attempts, failure)
		s.expect(east.run("SELECT count(*) FROM pg_index WHERE indcheckxmin") == "0", "no index is set aside")
	}, withSQL)
}

// attemptCounter counts the attempts of the first session, which is that of the migration itself.
type attemptCounter struct {
	txn.Database
	attempts int
}

func (c *attemptCounter) NewSession() txn.Session {
	if c.attempts > 0 {
		return c.Database.NewSession()
	}
	return countedSession{c.Database.NewSession(), c}
}

type countedSession struct {
	txn.Session
	counter *attemptCounter
}

func (s countedSession) Run(ctx context.Context, opts txn.Options, program []byte, attempt txn.Attempt) ([]byte, error) {
	return s.Session.Run(ctx, opts, program, func(tx txn.Tx) ([]byte, bool, error) {
		s.counter.attempts++
		return attempt(tx)
	})
}
