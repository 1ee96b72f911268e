package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
)

var committedSeeds = flag.Uint64("committed-seeds", 12, "how many seeds of TestSeedsAtReadCommitted to run")

// Ordinary seeds have a few such transactions each. In these most are, so they meet each other, and their nodes form habits.
func TestSeedsAtReadCommitted(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	draw := func(random *rand.Rand) shape {
		s := drawSQLShape(random)
		s.applications, s.calls = []*application{ferrolink, ledger}, append(ferrolink.calls[:1:1], ledger.calls[0])
		s.mostlyByStatements, s.interactive, s.repeatable, s.steady = true, 0.8, 0.9, 0
		return s
	}
	committed := 0
	for seed := range *committedSeeds {
		result := run(seed, Trace{}, draw, (*world).randomStory)
		if committed += result.Reached[committedByStatements]; result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
	if t.Logf("%d have committed", committed); committed < int(*committedSeeds) {
		t.Error("that is too few")
	}
}

const readSeat = "SELECT n FROM seats WHERE id = %d"

func TestStatementAfterALockSeesEveryEarlierCommit(t *testing.T) {
	withSeats(t, func(s *stage, east, central, west *terminal) {
		n := 0
		for _, reader := range []*terminal{central, west} {
			for _, read := range []string{
				"SELECT n FROM seats WHERE id = 2",
				"SELECT max(n) FROM seats WHERE id > 1",
				"UPDATE seats SET n = (SELECT n FROM seats WHERE id = 2) WHERE id = 1 RETURNING n",
				"INSERT INTO seats SELECT 4, max(n) FROM seats RETURNING n",
			} {
				reader.does(beginReadCommitted+"; "+readSeat, 2)
				n++
				east.run("UPDATE seats SET n = %d WHERE id = 2", n) // East learns that before the others do.
				reader.does("UPDATE seats SET n = 0 WHERE id = 1")
				s.expect(reader.does("%s", read) == strconv.Itoa(n), "%s sees what was acknowledged before the lock was asked for", read)
				reader.does("ROLLBACK")
			}
		}
	})
}

func TestLoopThatPollsSeesACommitOrIsRefused(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		west.does(beginReadCommitted+"; "+readSeat, 1)
		east.run("UPDATE seats SET n = 1")
		east.run("ALTER TABLE seats ADD memo text DEFAULT 'new'")
		s.runFor(200 * ms)
		asked := s.now
		s.expect(west.does(readSeat, 1) == "1" && west.does("SELECT memo FROM seats") == "new" && s.now-asked < 50*ms, "it sees both, and crosses no link")
		heal := s.isolate(s.site(2)...)
		s.runFor(3 * time.Second)
		s.expect(west.tries(readSeat, 1) == pgerr.CannotServe, "a site that is cut off does not show its old rows for ever")
		heal()
		west.does("ROLLBACK")
	})
}

func TestOnlyABlindWriteOverAnUnseenChangeIsRefused(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		east.run("ALTER TABLE seats ADD m int DEFAULT 0")
		east.run("CREATE ROLE clerk; GRANT ALL ON seats TO clerk; ALTER TABLE seats ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON seats USING (n >= 0)")
		const (
			load  = "SELECT n FROM seats WHERE id = 1"
			blind = "UPDATE seats SET n = 1000 WHERE id = 1"
			merge = "MERGE INTO seats USING (VALUES (1)) v (k) ON id = k "
			undo  = "; ROLLBACK TO s"
		)
		for _, c := range []struct {
			read, write string
			want        pgerr.Code
		}{
			{load, blind, isLost},
			{"SELECT sum(n) FROM seats", blind, isLost},
			{load, "SELECT m FROM seats WHERE id = 1 FOR UPDATE; " + blind, isLost},
			{load, "UPDATE seats SET m = m + 1 WHERE id = 1; " + blind, isLost},
			{load, "UPDATE seats SET n = 1000, id = 9 WHERE id = 1", isLost},
			{load, "INSERT INTO seats VALUES (1, 1000) ON CONFLICT (id) DO UPDATE SET n = excluded.n", isLost},
			{load, merge + "WHEN MATCHED THEN UPDATE SET n = 1000", isLost},
			{load, merge + "WHEN MATCHED AND m < 0 THEN UPDATE SET n = n + 1 WHEN MATCHED THEN UPDATE SET n = 1000", isLost},
			{load + "; SAVEPOINT s; " + blind + undo, blind, isLost},
			{"SAVEPOINT s; UPDATE seats SET m = 5 WHERE id = 1; " + load + undo, blind, isLost},
			{load + "; DO $$ BEGIN UPDATE seats SET n = n + 1 WHERE id = 1; RAISE 'no'; EXCEPTION WHEN raise_exception THEN NULL; END $$", blind, isLost},
			{"DECLARE c CURSOR FOR " + load, "UPDATE seats SET m = 5 WHERE id = 1; FETCH c; " + blind, isLost},
			{"SET LOCAL ROLE clerk; " + load, blind, isLost},
			{load, merge + "WHEN MATCHED AND m < 0 THEN UPDATE SET n = 1000 WHEN MATCHED THEN UPDATE SET m = 5", ""},
			{load, merge + "WHEN MATCHED AND n < 0 THEN DO NOTHING WHEN MATCHED THEN UPDATE SET n = 1000", ""},
			{"SELECT m FROM seats WHERE id = 1; SAVEPOINT s; UPDATE seats SET m = 5 WHERE id = 1" + undo, "UPDATE seats SET m = 6 WHERE id = 1", ""},
			{"SELECT m FROM seats WHERE id = 1", blind, ""},
			{"SELECT n FROM seats WHERE id = 2", blind, ""},
			{"UPDATE seats SET m = 1 WHERE n < 0", blind, ""},
			{load, "UPDATE seats SET m = 5 WHERE id = 1", ""},
			{load, "UPDATE seats SET n = n + 1 WHERE id = 1; " + blind, ""},
			{load, "UPDATE seats SET m = 5 WHERE id = 1 RETURNING n; " + blind, ""},
			{load, blind + " AND n >= 0", ""},
			{load, load + " FOR UPDATE; " + blind, ""},
			{load, "INSERT INTO seats VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = seats.n + 1", ""},
			{load, "DELETE FROM seats WHERE id = 1", ""},
		} {
			writer := s.connect(s.west)
			writer.does("%s; %s", beginReadCommitted, c.read)
			east.run("UPDATE seats SET n = n + 1 WHERE id = 1")
			s.expect(writer.tries("%s", c.write) == c.want, "after %s, %s gets %q", c.read, c.write, c.want)
			writer.does("ROLLBACK")
		}
		// To write the very value that another has written loses that update too.
		next, _ := strconv.Atoi(west.does(beginReadCommitted + "; " + load))
		east.run("UPDATE seats SET n = n + 1 WHERE id = 1")
		s.expect(west.tries("UPDATE seats SET n = %d WHERE id = 1", next+1) == isLost, "the second of two equal increments is refused")
		west.does("ROLLBACK")
	})
}

func TestUpdateThatMovesARowToAnotherPartitionLosesNoChange(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		east.run(`CREATE TABLE bills (paid bool, n int) PARTITION BY LIST (paid);
			CREATE TABLE open_bills PARTITION OF bills FOR VALUES IN (false); CREATE TABLE paid_bills PARTITION OF bills FOR VALUES IN (true);
			INSERT INTO bills VALUES (false, 1)`)
		for set, want := range map[string]pgerr.Code{"n = 0": pgerr.SerializationFailure, "n = n - 1": ""} {
			west.does(beginReadCommitted + "; SELECT n FROM bills")
			east.run("UPDATE bills SET n = n + 1")
			s.expect(west.tries("UPDATE bills SET paid = true, %s", set) == want, "%s gets %q", set, want)
			west.does("ROLLBACK")
		}
	})
}

func TestSumOfALargeTableIsARead(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		east.run("INSERT INTO seats SELECT generate_series(-6000, 0), 0")
		const sum, blind = "SELECT sum(n) FROM seats", "UPDATE seats SET n = 1000 WHERE id = 3"
		for _, c := range []struct {
			read, write string
			want        pgerr.Code
		}{
			{sum, blind, pgerr.SerializationFailure},
			{"DECLARE c CURSOR FOR " + sum + "; FETCH c", blind, pgerr.SerializationFailure},
			{sum, "SELECT n FROM seats WHERE id = 3 FOR UPDATE; " + blind, ""},
			{"SELECT n FROM seats WHERE id = 1", "UPDATE seats SET n = (" + sum + ") WHERE id = 3", ""},
		} {
			west.does("%s; %s", beginReadCommitted, c.read)
			east.run("UPDATE seats SET n = n + 1 WHERE id = 3")
			s.expect(west.tries("%s", c.write) == c.want, "after %s, %s gets %q", c.read, c.write, c.want)
			west.does("ROLLBACK")
		}
	})
}

func TestBeforeTriggerGoesByTheOutcomeOfARival(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		east.run(`CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
				IF old.n = 0 AND old.id = 1 THEN RETURN NULL; ELSIF old.n = 0 THEN RAISE 'in use'; END IF; RETURN old; END $$;
			CREATE TRIGGER keep BEFORE DELETE ON seats FOR EACH ROW EXECUTE FUNCTION keep()`)
		for id := 1; id <= 2; id++ {
			east.run("%s; UPDATE seats SET n = 1 WHERE id = %d", beginReadCommitted, id)
			west.does(beginReadCommitted)
			west.start(func() { west.last = west.conn.aside(fmt.Sprintf("DELETE FROM seats WHERE id = %d RETURNING n", id)) })
			s.runFor(time.Second)
			s.expect(west.waiting(), "the deletion of %d waits", id)
			east.run("COMMIT")
			s.expect(west.gets("").value() == "1", "it deletes %d", id)
			west.does("ROLLBACK")
		}
	})
}

func TestForeignKeyHoldsWhileTheSnapshotMoves(t *testing.T) {
	withSeats(t, func(s *stage, east, _, _ *terminal) {
		east.run("CREATE TABLE tickets (id int PRIMARY KEY, seat int REFERENCES seats)")
		for i, children := range []int{1, 300} { // The check of many rows goes by the commit logs.
			west, seat := s.connect(s.west), i+1
			west.does("%s; INSERT INTO tickets SELECT generate_series(1, %d), %d", beginReadCommitted, children, seat)
			east.run("UPDATE seats SET n = n WHERE id = %d", seat)
			east.run("UPDATE seats SET n = %d; INSERT INTO tickets VALUES (-%[1]d, 3)", seat)
			s.runFor(300 * ms)
			s.expect(west.does(readSeat, seat) == strconv.Itoa(seat), "a change of the parent is no conflict")
			east.run("DELETE FROM seats WHERE id = %d", seat)
			s.runFor(300 * ms)
			s.expect(west.tries(readSeat, 3) == pgerr.SerializationFailure, "the snapshot does not move past the parent's deletion")
			west.does("ROLLBACK")
		}
	})
}

func TestChildOutlivesManyChangesOfItsParent(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		_, central, west := s.atEachSite()
		central.run("CREATE TABLE child (k int REFERENCES hot)")
		west.does(beginReadCommitted + "; INSERT INTO child VALUES (1)")
		central.run("INSERT INTO hot VALUES (2, 0)")
		central.run("DELETE FROM hot WHERE k = 2") // The stores cannot say any more that no row has gone.
		for range 600 {
			central.run(heat)
		}
		s.runFor(300 * ms)
		s.expect(west.does("SELECT n FROM hot WHERE k = 1") == "600", "it goes on")
		west.does("ROLLBACK")
	}, withSQL, coarse)
}

func TestDeadlockAtReadCommittedFailsOnlyItsStatement(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		const add = "UPDATE seats SET n = n + 1 WHERE id = %d RETURNING n"
		east.run(beginReadCommitted+"; "+add, 1)
		west.run(beginReadCommitted+"; "+add+"; SAVEPOINT s", 2)
		east.send(fmt.Sprintf(add, 2))
		s.runFor(500 * ms)
		west.send(fmt.Sprintf(add, 1)).gets(deadlockDetected)
		west.run("ROLLBACK TO s")
		s.runFor(500 * ms)
		s.expect(east.waiting(), "it keeps the lock from before its savepoint")
		west.run("COMMIT")
		s.expect(east.gets("").value() == "2", "the other goes on from its commit")
		east.run("COMMIT")
	})
}

func TestLockThatWasUndoneLeavesNothingToCheck(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		west.does(beginReadCommitted+"; UPDATE seats SET n = 1 WHERE id = 3; SAVEPOINT s; "+lockSeat, 1, "UPDATE")
		west.does("UPDATE seats SET n = 1 WHERE id = 2; ROLLBACK TO s")
		east.run("DELETE FROM seats WHERE id < 3")
		s.runFor(300 * ms)
		s.expect(west.does("SELECT count(*) FROM seats") == "1", "the rows have gone, and that is no conflict")
		west.does("ROLLBACK")
	})
}

func TestHolderAtReadCommittedThatIsCutOffCommitsNothing(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		const claim = beginReadCommitted + "; UPDATE seats SET n = n + 1 WHERE id = 1 RETURNING n"
		west.run(claim)
		heal := s.isolate(s.site(2)...)
		s.expect(east.run(claim) == "1", "another gets the row")
		east.run("COMMIT")
		heal()
		s.within(20*time.Second, "all serve", s.allServe)
		west.send("COMMIT").gets(pgerr.SerializationFailure)
	})
}

func TestReadCommittedIsSerializableBeforeFormat11(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.east.process.sql.FollowFormat(func() wire.Format { return wire.Format10 })
		east := s.connect(s.east)
		east.run("CREATE TABLE seats AS SELECT 1 AS id, 0 AS n")
		reader := s.connect(s.east)
		level := reader.does(beginReadCommitted + "; SHOW transaction_isolation")
		reader.does(readSeat, 1)
		east.run("CREATE TABLE later (n int)")
		s.expect(level == "serializable" && reader.tries("TABLE later") == "42P01", "it keeps its snapshot, and is not %s", level)
		reader.does("ROLLBACK")
	}, withSQL)
}

// roundTrips returns how many of them west has spent on something.
func (s *stage) roundTrips(do func()) int {
	began := s.now
	do()
	return int((s.now - began + 55*ms) / (115 * ms))
}

func TestValueOfASequenceComesWithTheLastLock(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, _, west := s.atEachSite()
		east.run("INSERT INTO hot VALUES (11, 0), (12, 0)")
		const lockHot = "SELECT n FROM hot WHERE k = %d FOR UPDATE"
		transfer := func(at *terminal) {
			at.run(beginReadCommitted+"; "+lockHot, 11)
			at.run(lockHot, 12)
			at.run("UPDATE hot SET n = n + 1 WHERE k IN (11, 12)")
			at.run(insertPost)
			at.run(insertPost)
			at.run("COMMIT")
		}
		for range 3 { // The first has no template yet.
			transfer(west)
		}
		for _, at := range []*terminal{west, s.connect(s.west)} {
			at.run("SELECT 1")
			trips := s.roundTrips(func() { transfer(at) })
			s.expect(trips == 3, "two locks and the commit take three round trips, and not %d", trips)
		}

		// The claim that goes with its second lock is overtaken by that row's holder.
		east.run("BEGIN; "+lockHot, 12)
		west.run(beginReadCommitted+"; "+lockHot, 11)
		west.send(fmt.Sprintf(lockHot, 12))
		s.runFor(time.Second)
		first := east.send(insertPost).integer()
		east.run("COMMIT")
		west.gets("")
		second := west.send(insertPost).integer()
		west.run("COMMIT")
		s.expect(first < second, "the holder draws %d, and the next one more than that, not %d", first, second)

		// And this one by a row that its transaction reads.
		west.run(beginReadCommitted+"; "+lockHot, 11)
		west.run(lockHot, 12)
		first = east.send(insertPost).integer()
		s.runFor(300 * ms)
		west.run("SELECT drawn_id AS seen FROM posts WHERE drawn_id = %d", first)
		second = west.send(insertPost).integer()
		west.run("COMMIT")
		s.expect(first < second, "it has read %d, and draws more than that, not %d", first, second)

		// The statement that takes the place of the last lock may set the sequence.
		transfer(west)
		transfer(west)
		west.does(beginReadCommitted+"; "+lockHot, 11)
		drawn := west.does("SELECT setval('posts_drawn_id_seq', 1000) FROM hot WHERE k = 12 FOR UPDATE; %s", insertPost)
		s.expect(drawn == "1001", "the next value follows the setval, and is not %s", drawn)
		west.does("ROLLBACK")
	}, withSQL)
}

func TestStatementWithAKnownShapeIsDescribedAtItsNode(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		describe := func() (columns, trips int) {
			trips = s.roundTrips(func() {
				west.start(func() {
					d := west.conn.driver
					d.next = result{}
					d.session.Parse(nil, []byte("SELECT * FROM seats WHERE id = $1"), nil)
					d.session.DescribeStatement(nil)
					d.session.Sync()
					columns = len(d.next.columns)
				}).await()
			})
			return columns, trips
		}
		expect := func(wantColumns, wantTrips int) {
			columns, trips := describe()
			s.expect(columns == wantColumns && trips == wantTrips, "%d columns in %d round trips, and not %d in %d", wantColumns, wantTrips, columns, trips)
		}
		s.runFor(time.Second)
		expect(2, 1)
		expect(2, 0)
		west.does("BEGIN")
		expect(2, 0)
		east.run("UPDATE seats SET n = 7")
		s.expect(west.does(readSeat, 1) == "7", "the snapshot is taken by the first statement that runs")
		west.does("COMMIT")
		east.run("ALTER TABLE seats ADD memo text")
		s.runFor(200 * ms)
		expect(3, 1)
		expect(3, 0)
	})
}

func TestLocksAtHomeWaitForNoFreshSnapshotThatNothingReads(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, central, _ := s.atEachSite()
		east.run("INSERT INTO hot VALUES (2, 0), (3, 0), (4, 0)")
		central.does("%s; %s", beginReadCommitted, heat)
		began := s.now
		central.does("UPDATE hot SET n = n + 1 WHERE k = 2")
		central.does("SELECT n FROM hot WHERE k = 3 FOR UPDATE")
		central.does("INSERT INTO hot VALUES (5, 0)")
		s.expect(s.now-began < 50*ms, "three locks take less than a round trip, and not %v", s.now-began)
		central.does("ROLLBACK")
	}, withSQL)
}

func TestCursorKeepsItsSnapshotWhileOtherStatementsGoOn(t *testing.T) {
	withSeats(t, func(s *stage, east, _, _ *terminal) {
		east.run("CREATE INDEX ON seats (n)")
		for _, query := range []string{
			"SELECT n FROM seats ORDER BY id",
			"SELECT n FROM seats WHERE n BETWEEN 0 AND 9 AND id > 0 ORDER BY n",
			"SELECT (SELECT n FROM seats WHERE id = i) FROM generate_series(1, 3) i",
		} {
			west := s.connect(s.west) // The last one's next try would have the rows reserved.
			east.run("UPDATE seats SET n = id")
			west.does("%s; DECLARE c CURSOR FOR %s; FETCH c", beginReadCommitted, query)
			east.run("UPDATE seats SET n = n + 10")
			s.runFor(30 * time.Second) // The stores keep an old snapshot only if they are asked to.
			s.expect(west.does(readSeat, 2) == "12", "a query sees the commit")
			s.expect(west.does("UPDATE seats SET n = n + 1 WHERE id = 2 RETURNING n") == "13", "an update goes on from it")
			s.runFor(30 * time.Second)
			s.expect(west.does("FETCH c") == "2" && west.does("FETCH c") == "3", "the cursor has its rows as declared")
			s.expect(west.tries("UPDATE seats SET n = 4 WHERE id = 3") == pgerr.SerializationFailure, "what it has shown counts as read")
			west.does("ROLLBACK")
		}
	})
}

func TestEachLockBringsTheValuesThatFollowIt(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, _, west := s.atEachSite()
		east.run("INSERT INTO hot VALUES (2, 0)")
		var ids []int64
		transfer := func(meanwhile func()) (trips int) {
			west.run(beginReadCommitted)
			for k := 1; k <= 2; k++ {
				west.run("UPDATE hot SET n = n + 1 WHERE k = %d", k)
				trips += s.roundTrips(func() { ids = append(ids, west.send(insertPost).integer()) })
				meanwhile()
			}
			west.run("COMMIT")
			return trips
		}
		for range 5 {
			transfer(func() {})
		}
		s.expect(ids[len(ids)-1] == int64(len(ids)), "a quiet sequence has no gaps: %v", ids)
		s.expect(transfer(func() { east.run(insertPost); s.runFor(200 * ms) }) == 0, "on a busy sequence no insertion takes a round trip")
	}, withSQL)
}

// A client gives up after 40001, and its next transaction begins alike. Neither that nor its rival waits for a row that the other wants.
func TestReservationIsNoPartOfADeadlock(t *testing.T) {
	withSeats(t, func(s *stage, east, _, _ *terminal) {
		const add = "UPDATE seats SET n = n + 1 WHERE id = %d"
		for _, guesserIsLast := range []bool{false, true} {
			guesser, rival := s.connect(s.west), s.connect(s.east)
			guesser.does(beginReadCommitted+"; "+readSeat, 1)
			east.run(add, 1)
			s.expect(guesser.tries("UPDATE seats SET n = 0 WHERE id = 1") == isLost, "it loses")
			guesser.does("ROLLBACK")

			rival.does(beginReadCommitted+"; "+add, 2)
			guesser.does(beginReadCommitted+"; "+readSeat, 2)
			wants := map[*terminal]int{guesser: 2, rival: 1}
			order := []*terminal{guesser, rival}
			if guesserIsLast {
				slices.Reverse(order)
			}
			for _, c := range order {
				c.start(func() { c.last = c.conn.aside(fmt.Sprintf(add, wants[c])) })
				s.runFor(150 * ms)
			}
			rival.gets("")
			rival.does("ROLLBACK")
			guesser.gets("")
			guesser.does("ROLLBACK")
		}
	})
}
