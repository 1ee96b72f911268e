package sim

import (
	"fmt"
	"testing"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/shortcut"
	"tidewater/internal/txn"
)

func withCalls(s *shape) { s.shortcuts[shortcut.Calls] = shortcut.Forced }

// call sends a prepared statement, and returns at once.
func (t *terminal) call(text string, args ...any) *terminal {
	return t.start(func() {
		t.conn.protocol = prepared
		t.last = t.conn.say(sql(text, args...))
		t.conn.protocol = simple
	})
}

// withShortcut repeats a statement until the connection has a shortcut for it.
func (t *terminal) withShortcut(text string, args ...any) *terminal {
	clear(t.conn.lender.routes)
	for tries := 0; len(t.conn.lender.routes) == 0; tries++ {
		t.expect(tries < 10, "%s becomes a call", text)
		t.call(text, args...).gets("")
	}
	return t
}

func countersOf(m *machine) *txn.Counters { return &m.process.cores.Gateway.Counters }

const inspectCard = "UPDATE cards SET inspections = inspections + 1 WHERE id = $1 RETURNING inspections"

// race has two connections send statements at the same time, again and again. It returns how many of those at east were calls.
func (s *stage) race(times int, a, b *terminal, text string, argOfA, argOfB int) int {
	before := countersOf(s.east).Calls.Load()
	for range times {
		b.call(text, argOfB)
		s.runFor(30 * ms)
		a.call(text, argOfA).gets("")
		b.gets("")
	}
	return int(countersOf(s.east).Calls.Load() - before)
}

func TestPlacementIsLearntAndUnlearnt(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, central := s.connect(s.east), s.connect(s.central)
		const inspectCard = "UPDATE cards SET inspections = inspections + 1 WHERE id = $1 RETURNING (SELECT count(*) FROM entries WHERE card_id = $1)" // Its scan keeps it from being simple.
		s.expect(s.race(30, east, central, inspectCard, 1, 2) == 0, "a statement that does not conflict stays at its gateway")
		s.race(30, east, central, inspectCard, 1, 1)
		s.expect(s.race(20, east, central, inspectCard, 1, 1) >= 8, "one that conflicts is sent as calls between its probes")
		s.race(100, east, central, inspectCard, 1, 2)
		s.expect(s.race(20, east, central, inspectCard, 1, 2) == 0, "it comes back once it has stopped conflicting")
	}, withSQL)
}

func TestNoCallsAreMadeUnderSpread(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.expect(s.race(30, s.connect(s.east), s.connect(s.central), inspectCard, 1, 1) == 0, "every attempt is made at the gateway")
	}, withSQL, withCalls, spread)
}

func TestStatementThatNeedsItsGatewayStaysThere(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, central := s.connect(s.east), s.connect(s.central)
		for _, needs := range []string{"current_setting('application_name')", "pg_backend_pid()", "inet_client_addr()"} {
			s.expect(s.race(40, east, central, inspectCard+", "+needs, 1, 1) == 0, "a statement with %s is no call", needs)
		}
	}, withSQL)
}

func TestCallOfAShortcutWaitsForALock(t *testing.T) {
	t.Parallel()
	waitForALockByShortcut(t, func(_ *stage, waiter *terminal) { waiter.withShortcut(inspectCard, 2) }, withSQL, withCalls)
}

func waitForALockByShortcut(t *testing.T, learn func(*stage, *terminal), shapes ...func(*shape)) {
	for name, test := range map[string]struct {
		setting string
		end     func(holder, waiter *terminal)
		want    pgerr.Code
	}{
		"commit":            {end: func(holder, _ *terminal) { holder.run("UPDATE cards SET inspections = 100 WHERE id = 1; COMMIT") }},
		"cancel":            {end: func(_, waiter *terminal) { waiter.conn.driver.session.Cancel() }, want: pgerr.QueryCanceled},
		"statement_timeout": {setting: "statement_timeout = '1s'", want: pgerr.QueryCanceled},
		"lock_timeout":      {setting: "lock_timeout = '1s'", want: pgerr.LockNotAvailable},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			script(t, func(s *stage) {
				holder, waiter := s.connect(s.west), s.connect(s.east)
				if test.setting != "" {
					waiter.aside("SET " + test.setting)
				}
				learn(s, waiter)
				holder.run("BEGIN; SELECT 1 FROM cards WHERE id = 1 FOR UPDATE")
				waiter.conn.next.timeout = 1000 * ms
				waiter.call(inspectCard, 1)
				s.runFor(900 * ms)
				if s.expect(waiter.waiting(), "the call waits for the lock"); test.end != nil {
					test.end(holder, waiter)
				}
				s.within(700*ms, "the wait ends", func() bool { return !waiter.waiting() })
				want := "101"
				if waiter.gets(test.want); test.want != "" {
					want = "0"
					holder.run("COMMIT")
				}
				got := waiter.run("SELECT inspections FROM cards WHERE id = 1")
				s.expect(got == want, "the card has %s inspections, not %s", want, got)
				waiter.call(inspectCard, 1).gets("")
			}, shapes...)
		})
	}
}

func TestCallsCommitOnceThroughTheLossOfTheAdjudicator(t *testing.T) {
	t.Parallel()
	commitOnceThroughLoss(t, func(s *stage) *terminal { return s.connect(s.east).withShortcut(inspectCard, 2) }, withSQL, withCalls, fourNodes)
}

func commitOnceThroughLoss(t *testing.T, connect func(*stage) *terminal, shapes ...func(*shape)) {
	for _, wholeSite := range []bool{false, true} {
		t.Run(fmt.Sprint("whole site: ", wholeSite), func(t *testing.T) {
			t.Parallel()
			script(t, func(s *stage) {
				var clients []*terminal
				for range 12 {
					clients = append(clients, connect(s))
				}
				lost := only(s.adjudicator())
				if wholeSite {
					lost = s.site(1)
				}
				for i, c := range clients {
					c.call(inspectCard, 1)
					if s.runFor(12 * ms); i == 7 {
						for _, m := range lost {
							m.kill()
						}
					}
				}
				for _, c := range clients {
					c.gets("")
				}
				got := clients[0].run("SELECT inspections FROM cards WHERE id = 1")
				s.expect(got == "12", "each call counts once, but the sum is %s", got)
				for _, m := range lost {
					m.start()
				}
			}, shapes...)
		})
	}
}
