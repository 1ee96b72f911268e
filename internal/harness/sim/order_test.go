package sim

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/control"
)

const (
	orderTables = "CREATE TABLE posts (drawn_id bigserial PRIMARY KEY); CREATE TABLE hot (k int PRIMARY KEY, n int); INSERT INTO hot VALUES (1, 0)"
	insertPost  = "INSERT INTO posts DEFAULT VALUES RETURNING drawn_id"
	heat        = "UPDATE hot SET n = n + 1 WHERE k = 1"
	mutex       = "SELECT k FROM (SELECT k FROM hot WHERE k = 1 FOR UPDATE) locked OFFSET 1; "
	readClock   = "SELECT (extract(epoch FROM clock_timestamp()) * 1000000)::bigint AS drawn_at"
)

// atEachSite makes orderTables, and connects to every site.
func (s *stage) atEachSite() (east, central, west *terminal) {
	east, central, west = s.connect(s.east), s.connect(s.central), s.connect(s.west)
	central.run(orderTables)
	s.runFor(time.Second)
	return east, central, west
}

// integer waits for an answer, which must be a number.
func (t *terminal) integer() int64 {
	value := t.gets("").value()
	n, err := strconv.ParseInt(value, 10, 64)
	t.expect(err == nil, "%q is a number", value)
	return n
}

// warm has every node compile some statements, which a rerun cannot.
func warm(at []*terminal, messages ...string) {
	for _, t := range at {
		for _, message := range messages {
			t.run("%s", message)
		}
	}
}

func TestRowsWrittenOneAtATimeAreNumberedInOrder(t *testing.T) {
	t.Parallel()
	for _, placement := range []func(*shape){func(*shape) {}, spread} {
		script(t, func(s *stage) {
			east, central, west := s.atEachSite()
			for i := range int64(12) {
				at, id := []*terminal{central, west, east}[i%3], int64(0)
				if i%4 == 3 {
					id = at.send("BEGIN; " + insertPost).integer()
					at.run("COMMIT")
				} else {
					id = at.send(insertPost).integer()
				}
				s.expect(id == i+1, "row %d gets that number, and not %d", i+1, id)
			}
		}, withSQL, placement)
	}
}

func TestInsertThatLosesTheCounterTakesNoSecondRoundTrip(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, central, west := s.atEachSite()
		warm([]*terminal{east, central, west}, insertPost)
		s.runFor(time.Second)
		began := s.now
		west.run(insertPost)
		alone := s.now - began

		began = s.now
		west.send(insertPost)
		first, second := central.send(insertPost).integer(), west.integer()
		s.expect(first == 5 && second == 6, "the ids are in the order of the commits, and not %d and %d", first, second)
		s.expect(s.now-began < alone*3/2, "it takes about %v, and not %v", alone, s.now-began)
	}, withSQL)
}

// Were its delta applied to the hot row, it would commit after the other, and keep a lower id or an earlier time.
func TestCallThatLosesAHotRowDrawsAgain(t *testing.T) {
	t.Parallel()
	many := "WITH many AS (INSERT INTO posts SELECT FROM generate_series(1, 600) RETURNING drawn_id) SELECT min(drawn_id) AS drawn_id FROM many"
	for _, draw := range []string{insertPost, many, readClock} {
		for _, delay := range []time.Duration{10 * ms, 100 * ms, 200 * ms, 300 * ms} {
			script(t, func(s *stage) {
				_, central, west := s.atEachSite()
				rival := "; " + insertPost
				if draw == readClock {
					rival = "; " + readClock
				}
				warm([]*terminal{central, west}, heat+"; "+draw)
				s.runFor(time.Second)
				// This one takes the counter from under the first attempt, so that a large one claims its values.
				west.send(heat + "; " + draw)
				central.run(insertPost)
				s.runFor(delay - 10*ms)
				near, far := central.send(heat+rival).integer(), west.integer()
				nearFirst := central.conn.busy.Commit < west.conn.busy.Commit
				s.expect(nearFirst == (near < far), "%d and %d are in the order of their commits", near, far)
			}, withSQL)
		}
	}
}

func TestValuesClaimedBeforeALockAreNotUsedUnderIt(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, _, west := s.atEachSite()
		east.run("BEGIN; INSERT INTO posts SELECT FROM generate_series(1, 3)") // It claims more than three.
		earlier := west.send(heat + "; " + insertPost).integer()
		east.run("SELECT n FROM hot WHERE k = 1 FOR UPDATE")
		later := east.send(insertPost).integer()
		s.expect(later > earlier, "the lock's next holder gets a higher id than %d, and not %d", earlier, later)
		east.run("ROLLBACK")
	}, withSQL)
}

func TestClockOfACallThatIsRunAgainIsLater(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		_, central, west := s.atEachSite()
		warm([]*terminal{central, west}, heat+"; "+readClock)
		s.runFor(time.Second)
		west.send(heat + "; " + readClock)
		s.runFor(10 * ms)
		first, second := central.send(heat+"; "+readClock).integer(), west.integer()
		s.expect(first < second, "the later commit has the later time, and not %d after %d", second, first)
	}, withSQL)
}

// Only the rerun reads the clock, which may not be before now(), and that came from a gateway whose clock is ahead.
func TestCommitIsAboveAClockThatOnlyItsRerunReads(t *testing.T) {
	t.Parallel()
	script(t, onlyRerunReadsClock(78*ms), withSQL)
}

func onlyRerunReadsClock(lead time.Duration) func(*stage) {
	const readsIfSecond = heat + " RETURNING CASE WHEN n = 2 THEN (extract(epoch FROM clock_timestamp()) * 1000000)::bigint ELSE 0 END AS drawn_at"
	return func(s *stage) {
		_, central, west := s.atEachSite()
		central.run("UPDATE hot SET n = 10")
		warm([]*terminal{central, west}, readsIfSecond)
		central.run("UPDATE hot SET n = 0")
		s.runFor(time.Second)
		ahead := s.west.process.board.Clock
		ahead.Observe(ahead.Now().Add(lead))
		west.send(readsIfSecond)
		central.send(readsIfSecond).integer()
		read := west.integer()
		s.expect(read > 0 && read*1000 <= int64(west.conn.busy.Commit), "the commit at %d is above its reading, %d µs", west.conn.busy.Commit, read)
	}
}

func TestLargeInsertsBesideSmallOnesNeitherFailNorWait(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		_, central, west := s.atEachSite()
		reservations := &s.central.process.cores.Adjudicator.Counters.Reservations
		before := reservations.Load()
		for range 3 {
			for west.send("INSERT INTO posts SELECT FROM generate_series(1, 600)"); west.waiting(); {
				central.run(insertPost)
			}
			west.gets("")
		}
		s.expect(reservations.Load() == before, "nobody takes a turn")
	}, withSQL)
}

func TestCallThatOnlyItsGatewayCanRunIsRunOnceOnABusySequence(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		_, central, west := s.atEachSite()
		for range 5 {
			central.run(insertPost)
		}
		for west.send(insertPost + "; SELECT FROM pg_sleep(0.001)"); west.waiting(); {
			central.run(insertPost)
		}
		west.gets("")
		s.expect(west.conn.busy.Attempts == 1, "it takes one attempt, and not %d", west.conn.busy.Attempts)
		s.expect(s.central.process.cores.Adjudicator.Counters.Conflicts.Load() == 0, "nothing is sent back")
	}, withSQL)
}

func TestValueThatWasShownOutlivesItsAdjudicator(t *testing.T) {
	t.Parallel()
	for _, draw := range []string{"BEGIN; " + insertPost, "INSERT INTO posts DEFAULT VALUES; SELECT 1 / 0"} {
		script(t, func(s *stage) {
			east, _, west := s.atEachSite()
			east.send(draw).await()
			s.central.kill()
			s.nextEpoch(10 * time.Second)
			s.runFor(2 * time.Second)
			id := west.send(insertPost).integer()
			s.expect(id == 2, "the next value is 2, and not %d", id)
			s.central.start()
		}, withSQL)
	}
}

func TestTimeFollowsClocksThatAreSetRight(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		for _, m := range s.machines {
			m.kill()
			m.setClock(time.Hour, 0)
		}
		s.startAll()
		s.within(10*time.Second, "all serve", s.allServe)
		for _, m := range s.machines {
			m.setClock(0, 0)
		}
		s.runFor(3 * time.Second)
		// A request can arrive before its node has heard any other clock.
		for _, m := range s.machines {
			m.kill()
		}
		s.west.start()
		s.runFor(500 * ms)
		early := time.Duration(s.west.process.cores.Gateway.TimeOfDay()) - time.Duration(dawn) - s.now
		s.expect(early.Abs() < time.Second, "a node that starts has the time, and is not %v off", early)
		s.east.start()
		s.central.start()
		s.within(10*time.Second, "all serve", s.allServe)
		west := s.connect(s.west)
		for _, function := range []string{"now", "statement_timestamp", "clock_timestamp"} {
			said := west.send(fmt.Sprintf("SELECT extract(epoch FROM %s())::bigint AS drawn_at FROM cards LIMIT 1", function)).integer()
			off := time.Duration(said)*time.Second - time.Duration(dawn) - s.now
			s.expect(off.Abs() < 2*time.Second, "%s() is right, and not %v off", function, off)
		}
		ours := s.west.process.board.Clock
		for _, m := range s.machines {
			apart := time.Duration(m.process.board.Clock.TimeOfDay(ours.Now()) - ours.TimeOfDay(ours.Now()))
			s.expect(apart == 0, "all nodes tell one time for a timestamp, and not times that are %v apart", apart)
		}
	}, withSQL)
}

// A row may serve only as a mutex, as it does for an outbox. Then no write of it tells of its last holder.
func TestDrawsUnderALockOnARowThatNobodyWritesAreInOrder(t *testing.T) {
	t.Parallel()
	const (
		many    = "WITH many AS (INSERT INTO posts SELECT FROM generate_series(1, 600) RETURNING drawn_id) SELECT min(drawn_id) AS drawn_id FROM many"
		stamped = "INSERT INTO stamps DEFAULT VALUES RETURNING (extract(epoch FROM drawn_at) * 1000000)::bigint AS drawn_at"
	)
	for _, c := range []struct {
		far, near string
		placement func(*shape)
	}{
		{mutex + stamped, mutex + stamped, func(*shape) {}},
		{heat + "; " + stamped, mutex + stamped, func(*shape) {}},
		{mutex + many, mutex + insertPost, func(*shape) {}},
		{mutex + stamped, mutex + stamped, spread},
		{mutex + insertPost, mutex + insertPost, spread},
		{mutex + many, mutex + insertPost, spread},
	} {
		script(t, func(s *stage) {
			_, central, west := s.atEachSite()
			central.run("CREATE TABLE stamps (drawn_key uuid PRIMARY KEY DEFAULT gen_random_uuid(), drawn_at timestamptz DEFAULT clock_timestamp())")
			warm([]*terminal{central, west}, c.far, c.near)
			for delay := 10 * ms; delay < 300*ms; delay += 40 * ms {
				s.runFor(time.Second)
				west.send(c.far)
				central.send(insertPost) // It takes the counter from under the first attempt, so that a large one claims its values.
				s.runFor(delay)
				central.gets("")
				near, far := central.send(c.near).integer(), west.integer()
				nearFirst := central.conn.busy.Commit < west.conn.busy.Commit
				s.expect(nearFirst == (near < far), "%d and %d are in the order of their commits", near, far)
			}
		}, withSQL, c.placement)
	}
}

func TestClockOfACallIsLaterThanThoseBeforeItsStart(t *testing.T) {
	t.Parallel()
	for _, write := range []string{
		"INSERT INTO hot VALUES (3, 0)",
		"DO $$ BEGIN EXECUTE 'INSERT INTO hot VALUES (3, 0)'; END $$", // Only a gateway can run it.
		"INSERT INTO readings VALUES (clock_timestamp())",             // Each run has another key.
	} {
		for _, placement := range []func(*shape){func(*shape) {}, spread} {
			script(t, func(s *stage) {
				_, central, west := s.atEachSite()
				central.run("CREATE TABLE readings (drawn_at timestamptz PRIMARY KEY)")
				s.runFor(time.Second)
				west.send(write + "; " + readClock)
				s.runFor(20 * ms)
				earlier, later := central.send("INSERT INTO hot VALUES (2, 0); "+readClock).integer(), west.integer()
				s.expect(central.conn.busy.Commit > west.conn.busy.Start || later > earlier,
					"%s, which read %d, did not start after the commit of a call that read %d", write, later, earlier)
			}, withSQL, placement)
		}
	}
}

func TestInsertsThatStoreTheClockDoNotWaitForEachOther(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, central, west := s.atEachSite()
		central.run("CREATE TABLE events (drawn_id bigserial PRIMARY KEY, drawn_at timestamptz DEFAULT clock_timestamp())")
		const insert = "INSERT INTO events DEFAULT VALUES"
		warm([]*terminal{east, central, west}, insert)
		var clients []*terminal
		for range 10 {
			clients = append(clients, s.connect(s.east), s.connect(s.central), s.connect(s.west))
		}
		s.runFor(time.Second)
		began := s.now
		for _, c := range clients {
			c.send(insert)
		}
		for _, c := range clients {
			c.gets("")
		}
		s.expect(s.now-began < 1500*ms, "all commit in a few round trips, and not in %v", s.now-began)
	}, withSQL, spread)
}

// The holder is away while its COMMIT is under way, or while a new adjudicator learns of the locks, and a call takes the row meanwhile.
func TestHolderThatHasLostItsRowCommitsNoEarlierId(t *testing.T) {
	t.Parallel()
	for _, handsOff := range []bool{false, true} {
		for away := 200 * ms; away < 2*time.Second; away += 200 * ms {
			script(t, func(s *stage) {
				east, _, west := s.atEachSite()
				warm([]*terminal{east}, mutex+insertPost)
				first := west.send("BEGIN; " + mutex + insertPost).integer()
				s.after(away, s.isolate(s.west))
				if east.send(mutex + insertPost); handsOff {
					home := s.adjudicator()
					home.process.loops[actor.Control].Post(actor.Control, &control.MembershipChange{Kind: control.Drain, Member: cluster.Member{ID: home.id, Site: siteNames[home.site]}})
					s.runFor(away + 300*ms)
				}
				west.send("COMMIT")
				s.within(20*time.Second, "both end", func() bool { return !east.waiting() && !west.waiting() })
				second, held := east.integer(), west.conn.busy
				s.expect(held.Commit < east.conn.busy.Commit, "id %d does not commit after id %d", first, second)
			}, withSQL, func(s *shape) { s.nodes = [...]int{1, 3, 1} })
		}
	}
}

// Pings that have been seconds on their way, as the first after a stall have, say little of the clocks.
func TestLatePingsDoNotMoveTheTimeOfDay(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{1500 * ms, 3 * time.Second} {
		script(t, func(s *stage) {
			timeAt := func(m *machine) int64 { return m.process.board.Clock.TimeOfDay(m.process.board.Clock.Now()) }
			s.runFor(time.Second)
			heal := s.hinder(hindrance{from: s.others(only(s.east)), to: only(s.east), delay: delay})
			for end := s.now + 15*time.Second; s.now < end; s.runFor(50 * ms) {
				apart := time.Duration(timeAt(s.east) - timeAt(s.central))
				// Such pings still slew the timestamps, which SQL is told until they are half a second off.
				s.expect(apart.Abs() < 500*ms+control.ClockBound, "the sites tell nearly the same time, and are not %v apart", apart)
			}
			heal()
		})
	}
}

// A new adjudicator does not know who had the row before its time.
func TestWriterThatDrewBeforeAFailOverDrawsAgain(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, central, west := s.atEachSite()
		central.run("CREATE TABLE stamps (drawn_key uuid PRIMARY KEY DEFAULT gen_random_uuid(), drawn_at timestamptz DEFAULT clock_timestamp())")
		const stamped = "INSERT INTO stamps DEFAULT VALUES RETURNING (extract(epoch FROM drawn_at) * 1000000)::bigint AS drawn_at"
		s.runFor(time.Second)
		heal := s.hinder(hindrance{from: only(s.west), to: only(s.central), delay: 400 * ms})
		west.send(heat + "; " + stamped)
		s.runFor(20 * ms)
		first := east.send(mutex + stamped).integer()
		s.central.kill()
		heal()
		second := west.integer()
		s.expect(first < second, "the later commit has the later time, and not %d after %d", second, first)
		s.central.start()
	}, withSQL)
}
