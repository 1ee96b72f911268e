package session

import (
	"fmt"
	"sync"
	"testing"

	"tidewater/internal/sql/engine"
)

// interlude has something happen in the middle of a statement, when that first calls pg_cancel_backend.
type interlude struct {
	*victims
	happen func()
}

func (i interlude) Backend(uint32) (engine.Backend, bool) {
	i.happen()
	return engine.Backend{}, false
}

func TestSetvalRepeatsNothingThatIsDrawnAfterItsCall(t *testing.T) {
	for _, cache := range []int{1, 10} {
		c := newClient(t, fmt.Sprintf("CREATE TABLE tickets (id int GENERATED ALWAYS AS IDENTITY (CACHE %d))", cache))
		other := c.another()
		issue := func() { other.must("INSERT INTO tickets DEFAULT VALUES") }
		issue()
		c.neighbours = interlude{new(victims), sync.OnceFunc(issue)}
		c.must("SET client_min_messages = error; BEGIN")
		c.must("DO $$ BEGIN EXECUTE 'SELECT setval(''tickets_id_seq'', max(id)) FROM tickets'; PERFORM pg_cancel_backend(1); END $$")
		c.must("ROLLBACK")
		issue()
		other.gives("SELECT count(DISTINCT id) FROM tickets", "3")
	}
}

func TestLateSetvalIsNotMadeTwice(t *testing.T) {
	c := newClient(t, "CREATE SEQUENCE s")
	other := c.another()
	c.neighbours = interlude{new(victims), sync.OnceFunc(func() { other.must("INSERT INTO log SELECT nextval('s')") })}
	c.must("SET client_min_messages = error; BEGIN")
	c.gives(`DO $$ BEGIN PERFORM setval('s', last_value + 100) FROM s; PERFORM pg_cancel_backend(1);
		PERFORM pg_advisory_xact_lock(n) FROM log; END $$`, "40001")
	other.gives("SELECT nextval('s')", "102")
}

func TestLateSetvalOnAHeldSnapshotRepeatsNothing(t *testing.T) {
	c := newClient(t, "CREATE TABLE tickets (id serial)")
	other := c.another()
	issue := func() { other.must("INSERT INTO tickets DEFAULT VALUES") }
	issue()
	for _, ahead := range []struct{ by, answer string }{{"0", "40001"}, {"100", ""}} {
		c.neighbours = interlude{new(victims), sync.OnceFunc(issue)}
		c.must("SET client_min_messages = error; BEGIN; DECLARE held CURSOR FOR TABLE tickets")
		c.gives("DO $$ BEGIN EXECUTE 'SELECT setval(''tickets_id_seq'', max(id) + "+ahead.by+") FROM tickets'; PERFORM pg_cancel_backend(1); END $$", ahead.answer)
		c.must("ROLLBACK")
		issue()
	}
	other.gives("SELECT string_agg(id::text, ' ' ORDER BY id) FROM tickets", "1 2 3 4 104")
}
