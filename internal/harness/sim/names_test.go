package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn"
)

// converse has a new client do something that stays out of the record, and waits for its end.
func (s *stage) converse(m *machine, body func(*client) error) (err error) {
	over := false
	m.process.spawn(func(c *client) {
		c.busy = new(operation)
		err, over = body(c), true
	})
	s.within(time.Minute, "the client is done", func() bool { return over })
	return err
}

// run decides a one-message transaction that only its gateway can run.
func (c *client) run(t *testing.T, work func(txn.Tx) error) error {
	_, err := c.session.Run(t.Context(), txn.Options{}, nil, func(tx txn.Tx) ([]byte, bool, error) { return nil, true, work(tx) })
	return err
}

func (s *stage) expectFreeName(name string) {
	s.gets(s.submit(s.east, request{steps: []step{credit(9)}, Options: txn.Options{Name: name}}), "")
}

// A fare is sent back because another has taken its name meanwhile. Its card is locked by then.
func TestTransactionWhoseNameIsTakenWaitsForNoRow(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.west, credit(1))
		began := s.now
		fare := s.submit(s.west, request{steps: []step{credit(1)}, Options: txn.Options{Name: "fare"}})
		s.submit(s.central, request{steps: []step{credit(2)}, Options: txn.Options{Name: "fare"}})
		s.runFor(70 * ms)
		holder := s.submit(s.central, request{steps: takeTurn(1), interactive: true, linger: 800 * ms})
		s.gets(fare, pgerr.UniqueViolation)
		s.expect(s.now-began < 200*ms, "it takes one round trip, but took %v", s.now-began)
		s.gets(holder, "")
	})
}

// A sweeper settles a name only if a claim is missing. Its site has yet to hear of the claim, which was confirmed.
func TestStaleAttemptForbidsNoName(t *testing.T) {
	t.Parallel()
	sweep := func(mode txn.ReadMode) func(txn.Tx) error {
		return func(tx txn.Tx) error {
			extended, err := tx.Get(rowKey(claimTable, 1), mode)
			if err == nil && extended == nil {
				_, err = tx.Outcomes("fare")
			}
			return err
		}
	}
	for name, sweeper := range map[string]func(*client) error{
		"in one message": func(c *client) error { return c.run(t, sweep(txn.Plain)) },
		"while Begin looks for locks": func(c *client) error {
			_, err := c.session.Begin(t.Context(), txn.Options{FirstLocks: sweep(txn.Plain)})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(s *stage) {
				heal := s.isolate(s.west)
				s.commit(s.central, step{kind: claim, row: 1})
				heal()
				s.expect(s.converse(s.west, sweeper) == nil, "the sweeper ends")
				s.expectFreeName("fare")
			})
		})
	}
}

// A sweeper settles the name of a row that it can lock. At first it cannot.
func TestRowThatIsSkippedHasItsNameLeftAlone(t *testing.T) {
	t.Parallel()
	var asksFor string
	sweep := func(tx txn.Tx) error {
		locked, err := tx.TryLock(rowKey(cardTable, 1), txn.ForUpdate, txn.SkipLocked)
		if locked {
			_, err = tx.Outcomes(asksFor)
		}
		return err
	}
	for name, sweeper := range map[string]func(*client) error{
		"in one message": func(c *client) error { return c.run(t, sweep) },
		"interactive": func(c *client) error {
			tx, err := c.session.Begin(t.Context(), txn.Options{})
			if err != nil {
				return err
			}
			return tx.Locking(func() error { return sweep(tx) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(s *stage) {
				asksFor = "fare"
				s.commit(s.central, credit(1))
				holder := s.submit(s.east, request{steps: takeTurn(1), interactive: true, linger: 5 * time.Second})
				s.runFor(time.Second)
				s.expect(s.converse(s.west, sweeper) == nil, "the sweeper ends")
				s.expectFreeName("fare")
				s.gets(holder, "")
				asksFor = "refund"
				s.expect(s.converse(s.west, sweeper) == nil, "the sweeper ends again")
				s.gets(s.submit(s.east, request{steps: []step{credit(9)}, Options: txn.Options{Name: asksFor}}), pgerr.UniqueViolation)
			})
		})
	}
}

func TestOutcomeIsRefusedDuringARestore(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		setVersion := func(op keys.Op, version string) {
			s.expect(s.converse(s.central, func(c *client) error {
				return c.run(t, func(tx txn.Tx) error { return tx.Write(op, keys.SchemaVersion, []byte(version)) })
			}) == nil, "the version is set")
		}
		ask := func(c *client) error {
			return c.run(t, func(tx txn.Tx) error { _, err := tx.Outcomes("fare"); return err })
		}
		setVersion(keys.Insert, keys.Restoring+"monday")
		err := s.converse(s.west, ask)
		s.expect(err != nil && pgerr.From(err).Code == pgerr.CannotServe, "outcome is refused, and it gave %v", err)
		setVersion(keys.Update, "restored monday")
		s.expect(s.converse(s.west, ask) == nil, "outcome answers again")
	})
}

// Three roles use one text at the same moment, from three sites, and a fourth forbids it.
func TestEachRoleHasItsOwnFateOfAName(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.west, credit(1))
		fare := func(role uint32) request {
			return request{steps: []step{credit(uint8(role))}, call: role == 1, Options: txn.Options{Name: txn.OwnedName("fare", txn.Owners(fmt.Sprint(role)))}}
		}
		east := s.caller(s.east)
		fares := []*operation{s.submit(east, fare(1)), s.submit(s.west, fare(2)), s.submit(s.central, fare(3))}
		for _, op := range fares {
			s.gets(op, "")
		}
		for role := range uint32(4) {
			var asked *operation
			s.west.process.spawn(func(c *client) { asked = c.askOutcome(fare(role).Name) })
			s.within(5000*ms, "the outcome is told", func() bool { return asked != nil })
			s.expect((asked.outcome.committed != 0) == (role != 0), "role %d was told %v", role, asked.outcome)
			s.gets(s.submit(s.central, fare(role)), pgerr.UniqueViolation)
		}
		s.gets(s.submit(s.east, request{steps: []step{credit(1)}, Options: txn.Options{Name: "fare"}}), pgerr.UniqueViolation)
	})
}
