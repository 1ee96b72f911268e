package sim

import (
	"strings"
	"testing"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/shortcut"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport"
)

func TestReadLeavesNothingInTheLog(t *testing.T) {
	t.Parallel()
	for _, threads := range []shortcut.Mode{shortcut.Off, shortcut.Forced} {
		script(t, func(s *stage) {
			const reveal, clients = "SELECT reverse($1) FROM cards WHERE id = $2", 4
			var all []*terminal
			for range clients {
				all = append(all, s.inLoop(s.connect(s.east), reveal, backwards, 1))
			}
			counters := countersOf(s.east)
			logged, calls, asked := len(s.record.accepted), counters.Calls.Load(), counters.FreshReads.Load()
			for card, t := range all {
				t.call(reveal, backwards, card)
			}
			for _, t := range all {
				got := t.gets("").value()
				s.expect(got == secret, "the read gives %s", got)
			}
			s.expect(counters.Calls.Load() == calls+clients && counters.FreshReads.Load() == asked, "the adjudicator has answered them")
			s.expect(len(s.record.accepted) == logged, "none is a commit")
			s.expectOnNoDisk(secret)
		}, withSQL, func(s *shape) { s.shortcuts[shortcut.Threads] = threads })
	}
}

func TestCallOfAReadNeedNotWaitForAnIdleLog(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		reader := s.inLoop(s.connect(s.east), readInspections, 1)
		for range 10 {
			s.runFor(7 * ms)
			reader.call(readInspections, 1)
			s.within(90*ms, "it takes one round trip", func() bool { return !reader.waiting() })
		}
	}, withSQL)
}

// The answer arrives, and its entry never does. A commit of the next epoch takes the frontier past the answer's timestamp.
func TestAnswerOfAReadFromBeyondTheCutIsDropped(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		reader, writer := s.inLoop(s.connect(s.east), readInspections, 2), s.connect(s.central)
		home, away := s.site(1), append(s.site(0), s.site(2)...)
		heal := s.hinder(hindrance{from: home, to: away, loss: 1, only: func(e *transport.Envelope) bool { return kindOf(e.Message) != "Packet" }})
		writer.call(inspectCard, 1)
		reader.call(readInspections, 1)
		s.runFor(60 * ms)
		for _, m := range home {
			m.kill()
		}
		got := reader.gets("").value()
		s.expect(got == "0", "the read gives %s, which was never committed", got)
		heal()
		for _, m := range home {
			m.start()
		}
	}, withSQL, fourNodes)
}

func TestCallOfAReadGoesOnToTheSuccessor(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"nothing", "Ahead"} {
		script(t, func(s *stage) {
			reader, old := s.inLoop(s.connect(s.east), readInspections, 1), s.adjudicator()
			heal, asked := s.drop(s.east, s.site(1), lost), countersOf(s.east).FreshReads.Load()
			old.kill()
			got := reader.call(readInspections, 1).gets("").value()
			s.expect(got == "0" && countersOf(s.east).FreshReads.Load() == asked, "the successor answers, and not with %q", got)
			heal()
			old.start()
		}, withSQL, fourNodes)
	}
}

const readDocument = "SELECT body FROM docs WHERE id = $1"

// countReplyBytes counts what the adjudicator sends straight to east from now on.
func (s *stage) countReplyBytes() *int { return s.countStreamBytes(s.central, s.east) }

func TestLargeAnswerOfAReadIsMadeAtItsGateway(t *testing.T) {
	t.Parallel()
	for _, rows := range []int{1 << 20, 64 << 20} { // The smaller table of rows keeps no large document.
		script(t, func(s *stage) {
			s.withDocuments()
			east, sent := s.inLoop(s.connect(s.east), readDocument, 0), s.countReplyBytes()
			for range 12 {
				east.call(readDocument, 9)
				s.within(110*ms, "it needs no second round trip", func() bool { return !east.waiting() })
				s.expect(len(east.gets("").value()) == documentBytes, "the answer is whole")
			}
			s.expect(countersOf(s.east).CallsSentBack.Load() > 0 && *sent < documentBytes/10, "it is sent back, and not with %d bytes", *sent)
			calls := countersOf(s.east).Calls.Load()
			east.repeat(readDocument, 9)
			s.expect(countersOf(s.east).Calls.Load() == calls, "a template with large answers stays at its gateway")
		}, withSQL, func(s *shape) { s.rows = adjudicator.RowLimitsFor(rows) })
	}
}

// The gateway's allowance goes by an earlier answer.
func TestAnswersOfReadsThatHaveGrownAreBounded(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		const clients, size = 200, 1000
		s.withDocuments()
		s.connect(s.east).run("UPDATE docs SET body = repeat('x', %d) WHERE id = 1", size)
		all := []*terminal{s.inLoop(s.connect(s.east), readDocument, 0)}
		for len(all) < clients {
			all = append(all, s.connect(s.east))
		}
		for range 3 {
			for _, t := range all {
				t.await().call(readDocument, 0)
			}
		}
		s.runFor(time.Second)
		sent := s.countReplyBytes()
		for _, t := range all {
			t.call(readDocument, 1)
		}
		for _, t := range all {
			s.expect(t.gets("").value() == strings.Repeat("x", size), "the answer is whole")
		}
		s.expect(*sent > clients*size/4 && *sent < clients*size*3/4, "the rest are left to their gateway, but %d bytes were sent", *sent)
	}, withSQL)
}

func TestCallOfAReadLosesARevokedPrivilege(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		owner, reader := s.connect(s.west), s.connect(s.east)
		owner.run("CREATE USER clerk; GRANT SELECT ON cards TO clerk")
		reader.logIn("clerk")
		s.inLoop(reader, readInspections, 1).repeat(readInspections, 1)
		owner.run("REVOKE SELECT ON cards FROM clerk")
		// The model knows no roles, and so is not to see this.
		reader.start(func() { reader.last = reader.conn.request(prepared, sql(readInspections, 1))[0] }).gets("42501")
	}, withSQL)
}

func TestReadsAreNoCallsBeforeFormat12(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		before := countersOf(s.east).Calls.Load()
		s.connect(s.east).repeat(readInspections, 1)
		s.expect(countersOf(s.east).Calls.Load() == before, "they stay at the gateway")
	}, withSQL, withCalls, func(s *shape) { s.spoken = wire.Range{Oldest: wire.Spoken.Oldest, Newest: wire.Format11} })
}
