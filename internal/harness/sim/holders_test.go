package sim

import (
	"testing"
	"time"

	"tidewater/internal/base/pgerr"
)

// TRUNCATE asks for its rows one by one, and cannot move its snapshot.
func TestGuardThatIsLockedOneByOneIsNotBlind(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		east.run(`CREATE TABLE holds (seat int PRIMARY KEY);
			CREATE FUNCTION taking() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM seats WHERE id = 1 FOR UPDATE; RETURN NULL; END $$;
			CREATE TRIGGER emptied BEFORE TRUNCATE ON holds EXECUTE FUNCTION taking()`)
		east.run("BEGIN; SELECT n FROM seats WHERE id = 3")
		west.run("SELECT id FROM seats WHERE id = 1 FOR UPDATE; UPDATE seats SET n = 1 WHERE id = 2")
		east.send("TRUNCATE holds").gets(pgerr.SerializationFailure)
		east.run("ROLLBACK")
		east.run("BEGIN; SELECT n FROM seats WHERE id = 3")
		east.run("TRUNCATE holds")
		east.run("COMMIT")
	})
}

func TestKeyShareReadsTheClockAfterAHolderThatWroteTheRow(t *testing.T) {
	withSeats(t, func(s *stage, _, central, west *terminal) {
		s.runFor(time.Second)
		west.send("SELECT id FROM seats WHERE id = 1 FOR KEY SHARE; INSERT INTO seats VALUES (4, 0); " + readClock)
		s.runFor(10 * ms)
		near, far := central.send("SELECT id FROM seats WHERE id = 1 FOR UPDATE; UPDATE seats SET n = 1 WHERE id = 1; "+readClock).integer(), west.integer()
		s.expect(west.conn.busy.Commit > central.conn.busy.Commit == (far > near), "the later holder has the later time")
	})
}

// Each large commit makes the small one that has waited for it too old to be run again.
func TestSmallWriteGetsATurnAmongLargeCommits(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		west := s.connect(s.west)
		west.run("CREATE TABLE photos (id int PRIMARY KEY, n int, photo text)")
		west.run("INSERT INTO photos SELECT i, 0, repeat('x', 1000) FROM generate_series(1, 20) i")
		s.runFor(time.Second)
		s.central.process.cores.Gateway.Sizes.WholeBytes = 8 << 10
		stop := keepDoing(func(c *connection) { c.tell("UPDATE photos SET n = n + 1") }, s.connect(s.central), s.connect(s.central), s.connect(s.central), s.connect(s.central))
		s.runFor(time.Second)
		for range 3 {
			west.run("UPDATE photos SET n = n + 1 WHERE id = 1")
		}
		stop()
	}, withSQL, coarse)
}
