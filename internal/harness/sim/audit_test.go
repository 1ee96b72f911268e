package sim

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"tidewater/internal/base/wire"
)

// The setting stands for the old meaning. A row that is written under it commits before, during or after the audit's scan.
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
				west.start(func() {
					failure = s.west.process.sql.MigrateNow(context.Background(), s.west.process.cores.Gateway, wire.Spoken.Newest+1, slog.New(slog.DiscardHandler))
				})
				s.runFor(delay)
				committed := central.send("COMMIT").await().last.err == nil
				west.await()
				s.expect(failure == nil, "the migration succeeds, and does not get %v", failure)
				t.Log(committed)
				found := east.run("SELECT count(*) FROM stops WHERE key_of(code) = 500") == "1"
				s.expect(found == committed, "the index finds the row if it has committed")
				s.expect(east.aside("SELECT count(*) FROM pg_index WHERE indcheckxmin").value() == "0", "no index is set aside")
			}, withSQL)
		})
	}
}
