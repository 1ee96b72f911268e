package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/base/pgerr"
)

const readInspections = "SELECT inspections FROM cards WHERE id = $1"

// inLoop repeats a statement at east until it is a call, which it has no other reason for than being simple.
func (s *stage) inLoop(t *terminal, text string, args ...any) *terminal {
	for before, tries := countersOf(s.east).Calls.Load(), 0; countersOf(s.east).Calls.Load() == before; tries++ {
		s.expect(tries < 10, "%s becomes a call", text)
		t.call(text, args...).gets("")
	}
	return t
}

// repeat sends a statement often enough for any shortcut to be learnt.
func (t *terminal) repeat(text string, args ...any) *terminal {
	for range 5 {
		t.call(text, args...).gets("")
	}
	return t
}

func TestLoopSeesWhatWasAcknowledgedElsewhere(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		reader, writer := s.inLoop(s.connect(s.east), readInspections, 2), s.inLoop(s.connect(s.east), inspectCard, 2)
		central, before := s.connect(s.central), countersOf(s.east).Calls.Load()
		for i := 1; i < 15; i += 3 {
			central.call(inspectCard, 1).gets("")
			got := reader.call(readInspections, 1).gets("").value()
			s.expect(got == fmt.Sprint(i), "a read gives %d, not %s", i, got)
			central.call(inspectCard, 1)
			s.runFor(10 * ms)
			got = writer.call(inspectCard, 1).gets("").value()
			s.expect(got == fmt.Sprint(i+2), "a write gives %d, not %s", i+2, got)
			central.gets("")
		}
		s.expect(countersOf(s.east).Calls.Load() == before+10, "each was a call")
	}, withSQL)
}

// Only the adjudicator can show that a site's frontier is not behind.
func TestReadOfALoopIsFresh(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		central, west := s.connect(s.central), s.connect(s.west)
		for i := 1; i <= 8; i++ {
			for central.call(inspectCard, 1); central.waiting(); {
				s.runFor(ms)
			}
			began := s.now
			got := west.call(readInspections, 1).gets("").value()
			s.expect(got == fmt.Sprint(i), "a read gives %d, not %s", i, got)
			s.expect(s.now-began >= 110*ms, "it asks the adjudicator first")
		}
		s.expect(countersOf(s.west).Calls.Load() >= 4, "the reads are calls")
	}, withSQL)
}

func TestLoopLeavesTheUnusualToTheSession(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		const divide, spend = "SELECT 10 / (id - 1) FROM cards WHERE id = $1", "UPDATE cards SET inspections = 10 / (id - 1) WHERE id = $1"
		east, west := s.inLoop(s.inLoop(s.connect(s.east), divide, 2), spend, 2), s.connect(s.west)
		east.call(divide, 1)
		s.within(110*ms, "a read that fails asks for no second snapshot", func() bool { return !east.waiting() })
		east.gets("22012")
		east.call(spend, 1).gets("22012")

		west.run("CREATE FUNCTION look(p bigint) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT id FROM cards WHERE id = p); END $$")
		s.inLoop(east, "SELECT look($1)", 2)
		west.run("CREATE OR REPLACE FUNCTION look(p bigint) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN " +
			"UPDATE cards SET inspections = inspections + 1 WHERE id = p; RETURN 7; END $$")
		for range 5 {
			got := east.call("SELECT look($1)", 1).gets("").value()
			s.expect(got == "7", "the new function answers, and not %s", got)
		}
		got := west.run("SELECT inspections FROM cards WHERE id = 1")
		s.expect(got == "5", "a read that has come to write commits once each time, but the sum is %s", got)
	}, withSQL)
}

func TestReadOfALoopEndsInTime(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		setting string
		cancels bool
		within  time.Duration
		want    pgerr.Code
	}{
		"cancel":            {cancels: true, within: 30 * ms, want: pgerr.QueryCanceled},
		"statement_timeout": {setting: "statement_timeout = '200ms'", within: 130 * ms, want: pgerr.QueryCanceled},
		"no other site":     {within: 9500 * ms, want: pgerr.CannotServe},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			script(t, func(s *stage) {
				reader := s.connect(s.east)
				if test.setting != "" {
					reader.aside("SET " + test.setting)
				}
				s.inLoop(reader, readInspections, 1)
				lost := append(s.site(1), s.site(2)...)
				for _, m := range lost {
					m.kill()
				}
				if test.want == pgerr.QueryCanceled {
					reader.conn.next.timeout = 200 * ms
				}
				reader.call(readInspections, 1)
				s.runFor(100 * ms)
				if s.expect(reader.waiting(), "the read waits for its snapshot"); test.cancels {
					reader.conn.driver.session.Cancel()
				}
				s.within(test.within, "the wait ends", func() bool { return !reader.waiting() })
				reader.gets(test.want)
				for _, m := range lost {
					m.start()
				}
			}, withSQL)
		})
	}
}

func TestSimpleCallsCommitOnceThroughTheLossOfTheAdjudicator(t *testing.T) {
	t.Parallel()
	commitOnceThroughLoss(t, func(s *stage) *terminal { return s.inLoop(s.connect(s.east), inspectCard, 2) }, withSQL, fourNodes)
}

func TestSimpleCallWaitsForALock(t *testing.T) {
	t.Parallel()
	waitForALockByShortcut(t, func(s *stage, waiter *terminal) { s.inLoop(waiter, inspectCard, 2) }, withSQL)
}

// A read whose gateway has given it up is made again, so its call must never write.
func TestCallOfAReadWritesNothing(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, central := s.connect(s.east), s.connect(s.central)
		central.run("CREATE FUNCTION look(p bigint) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT id FROM cards WHERE id = p); END $$")
		s.inLoop(east, "SELECT look($1)", 2)
		central.run("CREATE OR REPLACE FUNCTION look(p bigint) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN " +
			"UPDATE cards SET inspections = inspections + 1 WHERE id = p; RAISE NOTICE 'seen'; RETURN 7; END $$")
		for range 3 {
			east.call("SELECT look($1)", 1).gets("")
		}
		got := central.run("SELECT inspections FROM cards WHERE id = 1")
		s.expect(got == "3", "each has committed once, but the sum is %s", got)
	}, withSQL)
}

// The adjudicator has a write that no voter will ever get.
func TestCallOfAReadShowsNothingThatIsLost(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		reader, writer := s.inLoop(s.connect(s.east), readInspections, 2), s.connect(s.central)
		home := s.site(1)
		writer.call(inspectCard, 1)
		reader.call(readInspections, 1)
		var heals []func()
		for _, m := range home {
			heals = append(heals, s.drop(m, append(s.site(0), s.site(2)...)))
		}
		s.runFor(60 * ms)
		for _, m := range home {
			m.kill()
		}
		got := reader.gets("").value()
		s.expect(got == "0", "the read gives %s, which was never committed", got)
		for i, m := range home {
			heals[i]()
			m.start()
		}
	}, withSQL, fourNodes)
}

func TestReadsThatMayBeStaleAreNoCalls(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		reader := s.connect(s.east)
		reader.aside("SET tidewater.max_staleness = '5s'")
		before := countersOf(s.east).Calls.Load()
		for range 10 {
			reader.call(readInspections, 1).gets("")
		}
		s.expect(countersOf(s.east).Calls.Load() == before, "they stay at the gateway")
	}, withSQL)
}

// An adjudicator that is not home sends back a request that meets a lock. All of it must be sent home.
func TestRepeatedAttemptIsSentHomeWhole(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		holder, waiter := s.connect(s.west), s.connect(s.east)
		for card := range 4 {
			waiter.call(inspectCard, 7).gets("")
			holder.run("BEGIN; SELECT 1 FROM cards WHERE id = %d FOR UPDATE", card)
			s.runFor(300 * ms)
			waiter.call(inspectCard, card)
			s.runFor(500 * ms)
			holder.run("COMMIT")
			waiter.gets("")
			got := holder.run("SELECT inspections FROM cards WHERE id = %d", card)
			s.expect(got == "1", "card %d has been inspected once, and not %s times", card, got)
		}
	}, withSQL, spread)
}
