package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/shortcut"
)

// withSQL gives a script's nodes their SQL engines, and the tables of Ferrolink and the ledger with 8 cards and wallets.
func withSQL(s *shape) {
	s.sqlShape, s.cards = &sqlShape{applications: []*application{ferrolink, ledger}}, 8
	s.shortcuts[shortcut.Calls] = shortcut.Usual
}

// terminal is a connection that a script types at. Each transaction is judged on the model, as in a random run.
type terminal struct {
	*stage
	conn *connection
	// typed is what it is to do next, or nil once that is done.
	typed func()
	last  result
}

func (s *stage) connect(m *machine) *terminal {
	t := &terminal{stage: s}
	t.typed = func() { t.conn.awaitSchema() }
	m.process.spawn(func(c *client) {
		for t.conn = c.connect(); ; t.typed = nil {
			c.wait(func() bool { return t.typed != nil })
			t.typed()
		}
	})
	return t.await()
}

func (t *terminal) start(do func()) *terminal {
	t.expect(t.typed == nil, "a connection is sent one message at a time")
	t.typed = do
	t.conn.later(0, t.conn.resume)
	return t
}

// send sends a simple query, and returns at once.
func (t *terminal) send(text string) *terminal {
	statements := []statement{sql(text)}
	if !strings.Contains(text, "$$") {
		statements = nil
		for part := range strings.SplitSeq(text, "; ") {
			statements = append(statements, sql(part))
		}
	}
	return t.start(func() { t.last = t.conn.say(statements...) })
}

func (t *terminal) waiting() bool { return t.typed != nil }

func (t *terminal) await() *terminal {
	t.within(time.Minute, "a message is answered", func() bool { return !t.waiting() })
	return t
}

// gets waits for the answer, which must have that code, or none if it is "".
func (t *terminal) gets(code pgerr.Code) result {
	err := t.await().last.err
	t.expect(err == nil && code == "" || err != nil && err.Code == code, "%v gets %q", t.conn.busy, code)
	return t.last
}

// run sends a query that must succeed, and returns the first value of its last statement.
func (t *terminal) run(text string, args ...any) string {
	return t.send(fmt.Sprintf(text, args...)).gets("").value()
}

// aside sends what the model is not to see: a SET, or a query that takes no snapshot or that skips locked rows.
func (t *terminal) aside(text string) result {
	return t.start(func() { t.last = t.conn.aside(text) }).await().last
}

// name names the next transaction.
func (t *terminal) name(name string) { t.start(func() { t.conn.name(name) }).await() }

func TestFaresOnOneCardAreRunAgainBesideTheAdjudicator(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, west := s.connect(s.east), s.connect(s.west)
		s.runFor(time.Second) // Every store gets the tables.
		east.send("SELECT tap(1, 0, 0)")
		west.send("SELECT tap(2, 0, 0)")
		first, second := east.gets("").value(), west.gets("").value()
		s.expect(first == "880" && second == "760", "the nearer site pays first, not %s and %s", first, second)
		s.expect(s.central.process.cores.Adjudicator.Counters.Reruns.Load() > 0, "the loser is run again")
	}, withSQL)
}

func TestTopUpInTwoMessagesDoesNotEraseAFare(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, west := s.connect(s.east), s.connect(s.west)
		balance := east.run("BEGIN; SELECT balance FROM cards WHERE id = 7")
		west.run("SELECT tap(1, 7, 0)")
		east.send("UPDATE cards SET balance = " + balance + " + 500 WHERE id = 7; COMMIT").gets(pgerr.SerializationFailure)
	}, withSQL)
}

func TestNamedFareIsChargedOnceAtAnySite(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, west := s.connect(s.east), s.connect(s.west)
		east.name("fare")
		east.run("SELECT tap(1, 0, 0)")
		west.name("fare")
		west.send("SELECT tap(2, 0, 0)").gets(pgerr.UniqueViolation)
		s.expect(west.run("SELECT balance FROM cards WHERE id = 0") == "880", "the card has paid once")
	}, withSQL)
}
