package sim

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn"
)

// Transactions stay open for the contract's five minutes, while rows change and a site is lost and back.
func TestTransactionsStayOpenForFiveMinutes(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		// Two steps and the commit each come after a pause.
		open := func(steps ...step) *operation {
			return s.submit(s.west, request{steps: steps, interactive: true, pause: 5 * time.Minute / 3})
		}
		for card := range uint8(4) {
			s.commit(s.central, credit(card))
		}
		reader := open(step{kind: get, row: 0}, step{kind: audit})
		writer := open(credit(1), credit(2))
		loser := open(step{kind: get, row: 0}, credit(3))
		// This one stays out of the record, whose checks allow no 54000.
		var tooLong error
		s.west.process.spawn(func(c *client) {
			tx, err := c.session.Begin(t.Context(), txn.Options{})
			if tooLong = err; err == nil {
				c.sleep(txn.MaxAge + txn.AgeGrace + time.Second)
				tooLong = cmp.Or(tx.Write(keys.Insert, rowKey(claimTable, 0), []byte{}), tx.Commit())
			}
		})
		for round := range 29 {
			s.commit(s.east, credit(0))
			if s.runFor(10 * time.Second); round == 12 {
				s.central.kill()
			} else if round == 13 {
				s.central.start()
			}
		}
		s.gets(reader, "")
		s.gets(writer, "")
		s.gets(loser, pgerr.SerializationFailure)
		s.within(time.Minute, "one that is open for longer is refused", func() bool { return tooLong != nil })
		s.expect(pgerr.From(tooLong).Code == pgerr.LimitExceeded && strings.Contains(tooLong.Error(), "5m0s"), "%v names the limit", tooLong)
	}, func(s *shape) { s.tick = 40 * ms })
}

// leap takes the cluster's time ahead while west sleeps, and goes on until the stores have swept.
func (s *stage) leap(by time.Duration) {
	s.west.pause()
	for _, m := range only(s.east, s.central) {
		m.kill()
		m.setClock(by, 0)
		m.start()
	}
	s.runFor(12 * time.Second)
	s.east.setClock(0, 0)
	s.central.setClock(0, 0)
	s.west.resume()
	s.within(20*time.Second, "all serve again", s.allServe)
	for range 4 {
		s.commit(s.east, credit(0))
		s.runFor(time.Second)
	}
	s.expect(s.commit(s.east, credit(0)).Commit > dawn.Add(by), "the time has leapt")
}

// A transaction is open while its row is deleted, and while the time leaps past the life of the tombstone.
func TestLeapOfTimeHidesNoDeletion(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.east, step{kind: claim, row: 1})
		slow := s.submit(s.west, request{steps: []step{{kind: free, row: 1}}, interactive: true, pause: 30 * time.Second})
		s.runFor(31 * time.Second)
		s.commit(s.east, step{kind: free, row: 1})
		s.leap(time.Hour)
		s.expect(!slow.over, "the first is still open")
		s.gets(slow, pgerr.SerializationFailure)
	}, func(s *shape) { s.tick = 20 * ms })
}

func TestLeapOfTimeTakesNoName(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		fare := s.gets(s.submit(s.east, request{steps: []step{credit(1)}, Options: txn.Options{Name: "fare"}}), "")
		s.leap(50 * time.Hour)
		var asked *operation
		s.east.process.spawn(func(c *client) { asked = c.askOutcome("fare") })
		s.within(time.Second, "the outcome is known", func() bool { return asked != nil })
		s.expect(asked.err == nil && asked.outcome.committed == fare.Commit, "%v finds the fare", asked)
	}, func(s *shape) { s.tick = 20 * ms })
}
