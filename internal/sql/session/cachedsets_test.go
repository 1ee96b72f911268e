package session

import (
	"fmt"
	"testing"

	"tidewater/internal/base/knownbug"
)

func TestStoppedSetvalRepeatsNoCachedValue(t *testing.T) {
	c := newClient(t, "CREATE SEQUENCE ids CACHE 100")
	other := c.another()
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
	c := newClient(t, "CREATE SEQUENCE ids")
	other := c.another()
	other.gives("SELECT setval('ids', 100)", "100")
	c.neighbours = interlude{new(victims), func() {}}
	c.gives(setsAndFails, "22012")
	c.must("ROLLBACK")
	other.gives("SELECT nextval('ids')", "6")

	var last string
	c.neighbours = interlude{new(victims), func() { last = other.ask("SELECT nextval('ids')") }}
	c.ask(setsAndFails)
	c.must("ROLLBACK")
	other.gives("SELECT nextval('ids') > "+last, "t")
}

func TestSetvalBeforeAFailedSavepointRepeatsNoCachedValue(t *testing.T) {
	c := newClient(t, "CREATE SEQUENCE ids CACHE 100")
	other := c.another()
	other.gives("SELECT max(nextval('ids')) FROM generate_series(1, 5)", "5")
	var last string
	c.neighbours = interlude{new(victims), func() { last = other.ask("SELECT nextval('ids')") }}
	c.ask(setsAndFails)
	c.must("ROLLBACK")
	var evidence error
	if other.ask("SELECT nextval('ids') > "+last) != "t" {
		evidence = fmt.Errorf("the values up to %s are given out again", last)
	}
	knownbug.Always(t, "late-setval-repeats-cached-ids", evidence)
}

func TestSetvalBeforeAFailedSavepointGetsNoConflict(t *testing.T) {
	c := newClient(t, "CREATE SEQUENCE ids START 6")
	other := c.another()
	c.neighbours = interlude{new(victims), func() { other.ask("SELECT nextval('ids')") }}
	var evidence error
	if got := c.ask(setsAndFails); got != "22012" {
		evidence = fmt.Errorf("the message got %s", got)
	}
	knownbug.Always(t, "late-setval-is-refused-or-dropped", evidence)
}

func TestStoppedSetvalGoesBackIntoAnIdleBlock(t *testing.T) {
	c := newClient(t, "CREATE SEQUENCE ids CACHE 100")
	c.gives("SELECT nextval('ids')", "1")
	c.neighbours = interlude{new(victims), c.Cancel}
	c.gives("SELECT setval('ids', 50), pg_cancel_backend(1), pg_sleep(60)", "57014")
	var evidence error
	if got := c.ask("SELECT nextval('ids')"); got != "51" {
		evidence = fmt.Errorf("the value after 50 is %s", got)
	}
	knownbug.Always(t, "late-setval-is-refused-or-dropped", evidence)
}
