package session

import (
	"fmt"
	"sync"
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/knownbug"
	"tidewater/internal/sql/engine"
	"tidewater/internal/txn"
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

func TestValuesClaimedAheadDoNotOutliveASetval(t *testing.T) {
	c := newClient(t, "CREATE SEQUENCE s")
	c.must("BEGIN")
	c.gives("SELECT max(nextval('s')) FROM generate_series(1, 5)", "5")
	c.another().gives("SELECT setval('s', 1000)", "1000")
	c.gives("SELECT nextval('s')", "1001")
	c.must("ROLLBACK")

	// It is the same to the commit as if the site had heard late.
	c.must("BEGIN")
	c.must("INSERT INTO log SELECT nextval('s') FROM generate_series(1, 5)")
	c.must("INSERT INTO log SELECT nextval('s')")
	c.another().gives("SELECT setval('s', 2000)", "2000")
	c.gives("COMMIT", "40001")
}

func TestOldTransactionKnowsOfARestart(t *testing.T) {
	c := newClient(t, "CREATE SEQUENCE s")
	c.must("BEGIN")
	c.gives("SELECT count(*) FROM log", "0")
	c.another().must("ALTER SEQUENCE s RESTART 5000")
	c.gives("SELECT last_value FROM s", "5000")
	c.gives("SELECT setval('s', 9000)", "40001")
}

func TestRestartAboveLastValueClearsTheNodesBlock(t *testing.T) {
	c := newClient(t, "CREATE SEQUENCE s CACHE 100")
	other := c.another()
	other.engine = c.engine
	const draw = "INSERT INTO log SELECT nextval('s')"
	other.must(draw)
	c.gives("SELECT last_value FROM s", "1")
	c.must("BEGIN")
	next := c.ask("SELECT last_value + 1 FROM s")
	other.must(draw)
	c.must("ALTER SEQUENCE s RESTART " + next + "; COMMIT")
	other.must(draw)
	c.gives("SELECT count(DISTINCT n) FROM log", "3")
}

func TestSetvalOutlastsATimeoutInTheMidstOfItsMessage(t *testing.T) {
	c := newClient(t, "CREATE SEQUENCE ids")
	other := c.another()
	c.neighbours = interlude{new(victims), c.Cancel}
	c.gives("SELECT setval('ids', 300), pg_cancel_backend(1), pg_sleep(60)", "57014")
	other.gives("SELECT nextval('ids')", "301")

	// It is too late to take the sequence back over another's value.
	c.neighbours = interlude{new(victims), func() { other.gives("SELECT nextval('ids')", "302"); c.Cancel() }}
	c.gives("SELECT setval('ids', 301), pg_cancel_backend(1), pg_sleep(60)", "57014")
	other.gives("SELECT nextval('ids')", "303")
}

func TestSetvalOfACycleLeavesNoRowsBehind(t *testing.T) {
	c := newClient(t, "CREATE SEQUENCE ids MAXVALUE 99 CYCLE")
	for _, form := range [][2]string{{"", ""}, {"BEGIN", "COMMIT"}} {
		for range 5 {
			c.ask(form[0])
			c.gives("SELECT sum(setval('ids', 99) + nextval('ids')) FROM generate_series(1, 10)", "1000")
			c.ask(form[1])
		}
	}
	if rows := counterRows(t, c); rows != 2 {
		t.Errorf("the counter has %d rows", rows)
	}
}

func TestDroppedSequenceLeavesNoRow(t *testing.T) {
	c := newClient(t, "")
	before := counterRows(t, c)
	for range 3 {
		c.must("CREATE SEQUENCE ids")
		c.gives("SELECT nextval('ids')", "1")
		c.must("DROP SEQUENCE ids")
	}
	var evidence error
	if left := counterRows(t, c) - before; left != 0 {
		evidence = fmt.Errorf("three sequences have left %d rows", left)
	}
	knownbug.Always(t, "dropped-sequence-leaves-its-counter", evidence)
}

func counterRows(t *testing.T, c *client) (rows int) {
	err := c.db.Peek(t.Context(), func(tx txn.Tx) error {
		return tx.Scan(keys.Span{Table: keys.CounterTable}, txn.ScanOptions{}, func(keys.Key, []byte) (bool, error) { rows++; return true, nil })
	})
	if err != nil {
		t.Fatal(err)
	}
	return rows
}

func TestSetvalOfASequenceThatWasMadeAgainConflicts(t *testing.T) {
	c := newClient(t, "CREATE SEQUENCE s")
	c.must("BEGIN; SELECT FROM log")
	c.another().must("DROP SEQUENCE s; CREATE SEQUENCE s")
	c.gives("SELECT setval('s', 9000)", "40001")
	c.must("ROLLBACK; BEGIN; CREATE SEQUENCE own")
	c.gives("SELECT setval('own', 7), nextval('own')", "7|8")
}

func TestSetvalUnderATablesLockGivesNoWriterItsOwnID(t *testing.T) {
	const insert, set = "INSERT INTO orders DEFAULT VALUES", "SELECT setval('orders_id_seq', max(id)) FROM orders"
	for _, cache := range []int{1, 50} {
		c := newClient(t, fmt.Sprintf("CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY (CACHE %d) PRIMARY KEY)", cache))
		operator := c.another()
		repair := func() { operator.gives("BEGIN; LOCK TABLE orders; "+set+"; COMMIT", "1") }
		c.must(insert)
		c.must("BEGIN; " + insert)
		repair()
		c.gives(insert, "40001")
		c.must("ROLLBACK; SET client_min_messages = error")

		c.neighbours = interlude{new(victims), sync.OnceFunc(repair)}
		c.gives(insert+"; SELECT pg_cancel_backend(1); "+insert, "f")
		c.gives("SELECT count(*) FROM orders", "3")

		// With no lock the id is given again, as in PostgreSQL.
		c.must("BEGIN; " + insert)
		operator.gives(set, "3")
		c.gives(insert, "23505")
	}
}

func TestOpenTransactionDrawsByTheNewestDefinition(t *testing.T) {
	c := newClient(t, "CREATE SEQUENCE s")
	c.must("BEGIN")
	c.gives("SELECT nextval('s')", "1")
	c.another().must("ALTER SEQUENCE s INCREMENT 10 MAXVALUE 15")
	c.gives("SELECT nextval('s')", "11")
	c.gives("SELECT nextval('s')", "2200H")
}

func TestMessageDrawsFromTheSeriesOfARestartInItsMidst(t *testing.T) {
	c := newClient(t, "CREATE SEQUENCE ids CACHE 50")
	other := c.another()
	c.gives("SELECT nextval('ids')", "1")
	c.neighbours = interlude{new(victims), sync.OnceFunc(func() { other.must("ALTER SEQUENCE ids RESTART 1001") })}
	c.gives("SELECT pg_cancel_backend(1), nextval('ids')", "f|1001")
}
