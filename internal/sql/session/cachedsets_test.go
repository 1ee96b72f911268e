package session

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestStoppedSetvalRepeatsNoCachedValue(t *testing.T) {
	c := newClient(t, "CREATE SEQUENCE ids CACHE 100")
	other := c.another()
	other.engine = c.engine
	other.gives("SELECT nextval('ids')", "1")
	c.neighbours = interlude{new(victims), func() { other.gives("SELECT nextval('ids')", "2"); c.Cancel() }}
	c.gives("SELECT setval('ids', 1), pg_cancel_backend(1), pg_sleep(60)", "57014")
	other.gives("SELECT nextval('ids')", "3")

	c.neighbours = interlude{new(victims), c.Cancel}
	c.gives("SELECT setval('ids', 9000), pg_cancel_backend(1), pg_sleep(60)", "57014")
	other.gives("SELECT nextval('ids')", "9001")
}

func TestOpenTransactionDrawsFromNoVoidedBlock(t *testing.T) {
	c := newClient(t, "CREATE SEQUENCE s CACHE 100")
	c.gives("SELECT nextval('s')", "1")
	c.must("BEGIN; SELECT FROM log")
	c.another().gives("SELECT setval('s', 1000)", "1000")
	c.gives("SELECT nextval('s')", "1001")
	c.must("COMMIT")

	// It is the same to the commit as if the site had heard late.
	c.must("BEGIN; SELECT FROM log")
	c.must("INSERT INTO log SELECT nextval('s')")
	c.another().gives("SELECT setval('s', 2000)", "2000")
	c.gives("COMMIT", "40001")

	// What it has drawn with its snapshot came before the setval.
	c.must("BEGIN; INSERT INTO log SELECT nextval('s')")
	c.another().gives("SELECT setval('s', 3000)", "3000")
	c.must("COMMIT")

	c.gives("BEGIN; SELECT setval('s', 4000)", "4000")
	c.gives("INSERT INTO log SELECT nextval('s') RETURNING n", "4001")
	c.must("COMMIT")
}

// setsAndFails lets a client's neighbours in between a setval and an error, which comes after a savepoint.
const setsAndFails = "BEGIN; SELECT setval('ids', 5); SAVEPOINT a; SELECT pg_cancel_backend(1); SELECT 1 / count(*) FROM log; COMMIT"

func TestSetvalBeforeAFailedSavepointRepeatsNoValue(t *testing.T) {
	for _, cache := range []int{1, 100} {
		for _, query := range []string{setsAndFails, strings.Replace(setsAndFails, "SELECT 1 / count(*) FROM log", "SET timezone = 'nowhere'", 1)} {
			c := newClient(t, fmt.Sprintf("CREATE SEQUENCE ids CACHE %d", cache))
			other := c.another()
			fails := func() {
				t.Helper()
				if got := c.ask(query); !strings.HasPrefix(got, "220") {
					t.Errorf("CACHE %d: %s gave %q", cache, query, got)
				}
				c.must("ROLLBACK TO a; ROLLBACK")
			}
			other.gives("SELECT setval('ids', 100), nextval('ids')", "100|101")
			c.neighbours = interlude{new(victims), func() {}}
			fails()
			other.gives("SELECT nextval('ids')", "6")

			// As in PostgreSQL, the sequence is set, and what is drawn after the call is not given again.
			var last string
			c.neighbours = interlude{new(victims), func() { last = other.ask("SELECT nextval('ids')") }}
			fails()
			if last != "6" {
				t.Errorf("CACHE %d: the value after the setval of %s is %s", cache, query, last)
			}
			other.gives("SELECT nextval('ids')", "7")
		}
	}
}

func TestSetvalIsNotMadeAgainWhenItsMessageStopsFailing(t *testing.T) {
	c := newClient(t, "CREATE SEQUENCE ids START 100; CREATE SEQUENCE divisors MINVALUE 0")
	other := c.another()
	var drawn []string
	c.neighbours = interlude{new(victims), func() {
		if drawn = append(drawn, other.ask("SELECT nextval('ids')")); drawn[len(drawn)-1] == "6" {
			other.gives("SELECT setval('divisors', 1)", "1")
		}
	}}
	c.ask(strings.Replace(setsAndFails, "count(*) FROM log", "(SELECT last_value FROM divisors WHERE pg_sleep(0) IS NOT NULL)", 1))
	drawn = append(drawn, other.ask("SELECT nextval('ids')"))
	if after := drawn[slices.Index(drawn, "6")+1:]; !c.Idle() || !slices.Contains(drawn, "6") || slices.Contains(after, "6") {
		t.Errorf("the values were %v, and the message committed: %v", drawn, c.Idle())
	}
}

func TestStoppedSetvalGoesBackIntoAnIdleBlock(t *testing.T) {
	c := newClient(t, "CREATE SEQUENCE ids CACHE 100")
	for _, drawer := range []*client{c, c.another()} {
		c.gives("SELECT setval('ids', 1)", "1")
		drawer.gives("SELECT nextval('ids')", "2")
		c.neighbours = interlude{new(victims), c.Cancel}
		c.gives("SELECT setval('ids', 50), pg_cancel_backend(1), pg_sleep(60)", "57014")
		drawer.gives("SELECT nextval('ids')", "51")
	}
}

func TestSetvalAtRepeatableReadRepeatsNoCachedValue(t *testing.T) {
	c := newClient(t, "CREATE TABLE tickets (id int GENERATED ALWAYS AS IDENTITY (CACHE 100))")
	other := c.another()
	issues := 3
	issue := func() {
		if issues--; issues >= 0 {
			other.must("INSERT INTO tickets DEFAULT VALUES")
		}
	}
	issue()
	c.neighbours = interlude{new(victims), issue}
	c.ask("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT setval('tickets_id_seq', max(id)) FROM tickets; SELECT pg_cancel_backend(1); COMMIT")
	other.must("INSERT INTO tickets DEFAULT VALUES")
	other.gives("SELECT count(*) - count(DISTINCT id) FROM tickets", "0")
}

func TestStoppedSetvalRepeatsNoValueOfAnotherNode(t *testing.T) {
	c := newClient(t, "CREATE SEQUENCE ids CACHE 100")
	other := c.another()
	other.gives("SELECT nextval('ids')", "1")
	var last string
	c.neighbours = interlude{new(victims), func() { last = other.ask("SELECT nextval('ids')"); c.Cancel() }}
	c.gives("SELECT setval('ids', 1), pg_cancel_backend(1), pg_sleep(60)", "57014")
	other.gives("SELECT nextval('ids') - "+last, "1")
}

func TestSetvalThatFollowsABusySequenceRepeatsNoValue(t *testing.T) {
	for _, cache := range []int{1, 100} {
		c := newClient(t, fmt.Sprintf("CREATE TABLE tickets (id int GENERATED ALWAYS AS IDENTITY (CACHE %d))", cache))
		other := c.another()
		issue := func() { other.must("INSERT INTO tickets DEFAULT VALUES") }
		issue()
		// In each run, others draw between the snapshot and the call, and after the call.
		c.neighbours = interlude{new(victims), issue}
		c.gives(`BEGIN; SELECT pg_cancel_backend(1); SELECT setval('tickets_id_seq', max(id)) FROM tickets; SAVEPOINT a;
			SELECT pg_cancel_backend(1); SELECT 1 / count(*) FROM log; COMMIT`, "22012")
		c.must("ROLLBACK")
		issue()
		other.gives("SELECT count(*) - count(DISTINCT id) FROM tickets", "0")
	}
}

func TestMessageThatLacksAnEarlierRunsSetvalDoesNotCommit(t *testing.T) {
	c := newClient(t, "CREATE SEQUENCE ids START 100; CREATE SEQUENCE divisors MINVALUE 0")
	other := c.another()
	c.neighbours = interlude{new(victims), func() {
		if other.ask("SELECT nextval('ids')") == "6" {
			other.gives(topUp+"; SELECT setval('divisors', 1)", "1")
		}
	}}
	got := c.ask(`BEGIN; INSERT INTO log VALUES (1); SELECT setval('ids', 5) FROM c WHERE id = 1 AND n = 0; SAVEPOINT a; SELECT pg_cancel_backend(1);
		SELECT 1 / (SELECT last_value FROM divisors WHERE pg_sleep(0) IS NOT NULL); COMMIT`)
	if !strings.HasSuffix(got, "40001") {
		t.Errorf("the sequence has gone back, and the message gave %q", got)
	}
	other.gives("SELECT count(*) FROM log", "0")
}

func TestTerminatedMessageKeepsItsSetval(t *testing.T) {
	c := newClient(t, "CREATE SEQUENCE ids")
	other := c.another()
	c.neighbours = interlude{new(victims), func() { c.terminate(errTerminated) }}
	c.gives("SELECT setval('ids', 300), pg_cancel_backend(1), pg_sleep(60)", "57P01")
	other.gives("SELECT nextval('ids')", "301")
}
