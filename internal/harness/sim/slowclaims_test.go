package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/knownbug"
	"tidewater/internal/base/pgerr"
)

// drawFromEach makes so many sequences, and returns a query that draws from each. Under spread every draw is a claim.
func (t *terminal) drawFromEach(count int) string {
	var create, draws []string
	for i := range count {
		create, draws = append(create, fmt.Sprint("CREATE SEQUENCE s", i)), append(draws, fmt.Sprintf("nextval('s%d')", i))
	}
	t.run("%s", strings.Join(create, ";"))
	t.runFor(time.Second)
	return "SELECT " + strings.Join(draws, ", ")
}

func TestClaimsEndWithTheDeadlineOfTheirStatement(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east := s.connect(s.east)
		draw := east.drawFromEach(8)
		east.does("BEGIN; SELECT 1")
		s.delaySyncs(500*ms, s.machines)
		began := s.now
		east.aside(draw)
		s.expect(s.now-began <= answerLimit, "it is answered within 10 s, but took %v: %v", s.now-began, east.last.err)
		for _, m := range s.machines {
			m.slowSync = 0
		}
	}, withSQL, spread)
}

func TestBriefClaimsDoNotPutOffALockTimeout(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, west := s.connect(s.east), s.connect(s.west)
		east.run("CREATE TABLE seats (id int PRIMARY KEY, n int); INSERT INTO seats VALUES (1, 0)")
		draw := east.drawFromEach(50)
		west.run("BEGIN; "+lockSeat, 1, "UPDATE")
		began := s.now
		got := east.tries("%s; UPDATE seats SET n = 1 WHERE id = 1", draw)
		s.expect(got == pgerr.LockNotAvailable && s.now-began <= answerLimit, "it gets 55P03 in time, and not %q after %v", got, s.now-began)
		west.run("ROLLBACK")
	}, withSQL, spread)
}

func TestStatementWithManyBriefClaimsIsALongOne(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east := s.connect(s.east)
		draw := east.drawFromEach(100)
		began := s.now
		east.does("%s", draw)
		s.expect(s.now-began > answerLimit, "it outlasts the limit, but took %v", s.now-began)
	}, withSQL, spread)
}

// No claim is run again beside its adjudicator, so one that loses goes back to its gateway.
func TestClaimThatIsSentBackGetsItsTurn(t *testing.T) {
	t.Parallel()
	var evidence error
	script(t, func(s *stage) {
		all := []*terminal{s.connect(s.east), s.connect(s.central), s.connect(s.west)}
		draw := all[0].drawFromEach(1)
		for end := s.now + 10*time.Second; s.now < end && evidence == nil; s.runFor(ms) {
			for _, c := range all {
				if c.waiting() {
					continue
				}
				if c.last.err != nil {
					evidence = c.last.err
				}
				c.start(func() { c.last = c.conn.aside(draw) })
			}
		}
		for _, c := range all {
			c.await()
		}
	}, withSQL, spread, func(s *shape) { s.rerunsAtGateways = true })
	knownbug.Always(t, "claim-that-is-sent-back-starves", evidence)
}
