package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/base/knownbug"
	"tidewater/internal/base/pgerr"
)

func TestStoppedMessageKeepsASetvalThatFollowsItsWrite(t *testing.T) {
	t.Parallel()
	var evidence error
	script(t, func(s *stage) {
		east, _, west := s.atEachSite()
		east.run("CREATE SEQUENCE ids; INSERT INTO hot VALUES (2, 0)")
		east.does("BEGIN; SELECT n FROM hot WHERE k = 2 FOR UPDATE")
		west.does("SET statement_timeout = 700")
		stopped := west.tries("%s; SELECT setval('ids', 100); UPDATE hot SET n = 1 WHERE k = 2", heat)
		east.does("ROLLBACK")
		s.expect(stopped == pgerr.QueryCanceled, "the message is cancelled, and does not get %q", stopped)
		if next := west.does("SELECT nextval('ids')"); next != "101" {
			evidence = fmt.Errorf("the next value is %s", next)
		}
	}, withSQL)
	knownbug.Always(t, "stopped-message-drops-a-setval", evidence)
}

func TestRunThatSetsASequenceAndIsThrownAwayForbidsNoName(t *testing.T) {
	t.Parallel()
	var evidence error
	script(t, func(s *stage) {
		east, central, west := s.atEachSite()
		east.run(`CREATE SEQUENCE ids START 10; CREATE TABLE overdue AS SELECT 'slow' AS name`)
		east.does("SELECT nextval('ids')")
		central.run("BEGIN; SELECT n FROM hot FOR UPDATE")
		west.start(func() {
			west.last = west.conn.aside("SELECT committed FROM overdue, tidewater.outcome(name); SELECT setval('ids', 5); SELECT n FROM hot FOR UPDATE")
		})
		s.runFor(time.Second)
		s.expect(west.waiting(), "the sweeper waits")
		central.run("DELETE FROM overdue; %s; COMMIT", heat)
		west.gets("")
		east.does("SET tidewater.next_name = 'slow'")
		if code := east.tries("SELECT n FROM hot"); code != "" {
			evidence = fmt.Errorf("the request gets %s", code)
		}
	}, withSQL)
	knownbug.Always(t, "false-before-an-act-stands", evidence)
}
