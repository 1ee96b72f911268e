package session

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"tidewater/internal/sql/engine"
	"tidewater/internal/txn/txntest"
)

// Package pgwire compares random uses of portals with PostgreSQL. These are the cases that have gone wrong.

// client is a session with a table c of five rows.
type client struct {
	*Session
	*viewer
	t  *testing.T
	db *txntest.Database
}

func newClient(t *testing.T, setup string) *client {
	db := txntest.New(txntest.Options{Rerun: NewEngine().NewRerun()})
	s, out := logIn(t, db, "tidewater", nil)
	c := &client{s, out, t, db}
	c.must("CREATE TABLE c (id int PRIMARY KEY, n int); INSERT INTO c SELECT g, 0 FROM generate_series(1, 5) g; CREATE TABLE log (n int);" + setup)
	return c
}

// another returns a second client of the same database.
func (c *client) another() *client {
	s, out := logIn(c.t, c.db, "tidewater", nil)
	return &client{s, out, c.t, c.db}
}

// ask returns the rows of a query, or else the code of its error.
func (c *client) ask(query string) string {
	c.rows, c.words = nil, nil
	c.Query([]byte(query))
	defer func() { c.rows, c.words = nil, nil }()
	for _, word := range c.words {
		if len(word) == 5 && word[0] <= '9' || word == "XX000" {
			return word
		}
	}
	return strings.Join(c.rows, " ")
}

func (c *client) gives(query, want string) {
	c.t.Helper()
	if got := c.ask(query); got != want {
		c.t.Errorf("%s gave %q, want %q", query, got, want)
	}
}

func (c *client) must(statements string) {
	c.t.Helper()
	c.gives(statements, "")
}

func (c *client) bind(portal, query string) {
	c.Parse(nil, []byte(query), nil)
	c.Bind([]byte(portal), nil, nil, nil)
}

// more fetches from the portal p, and returns the rows of the whole request.
func (c *client) more(rows int) string {
	c.Execute([]byte("p"), rows)
	c.Sync()
	defer func() { c.rows = nil }()
	return strings.Join(c.rows, " ")
}

func TestSuspendedQueryUndoesNoWrite(t *testing.T) {
	c := newClient(t, `CREATE FUNCTION check_it(n int) RETURNS int LANGUAGE plpgsql AS $$BEGIN
		RAISE NOTICE '%', repeat('x', 40000); RAISE NOTICE 'next'; RETURN 1 / (2 - n); EXCEPTION WHEN division_by_zero THEN RETURN 0; END$$`)
	c.must("BEGIN")
	c.bind("p", "SELECT g FROM generate_series(1, 5) g WHERE g = 1 OR check_it(g) IS NOT NULL")
	c.more(1)
	c.must("INSERT INTO log VALUES (1)")
	c.more(0)
	c.gives("COMMIT; TABLE log", "1")
}

func TestPortalSeesItsTablesAsTheyWereWhenItWasBound(t *testing.T) {
	for _, first := range []int{0, 1} {
		c := newClient(t, "BEGIN")
		c.bind("p", "SELECT (SELECT n FROM c WHERE id = g) FROM generate_series(1, 5) g")
		got := ""
		if c.Sync(); first > 0 {
			got = c.more(first) + " "
		}
		c.must("UPDATE c SET n = 1; DELETE FROM c WHERE id = 5")
		if got += c.more(0); got != "0 0 0 0 0" {
			t.Errorf("with %d rows fetched before the writes, it gave %s", first, got)
		}
	}
}

func TestLockingPortalPassesRowsThatItsTransactionHasChanged(t *testing.T) {
	c := newClient(t, "")
	c.must("BEGIN")
	c.bind("p", "SELECT id FROM c ORDER BY id FOR UPDATE")
	first := c.more(1)
	c.must("UPDATE c SET n = 1 WHERE id = 2; SAVEPOINT a; DELETE FROM c; ROLLBACK TO a; DELETE FROM c WHERE id = 4")
	if rest := c.more(0); first != "1" || rest != "3 5" {
		t.Errorf("got %q and then %q, want 1 and then 3 5", first, rest)
	}
}

func TestFunctionsRunOnlyForTheRowsThatAreFetched(t *testing.T) {
	const claim = "CREATE FUNCTION claim(job int) RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM FROM c WHERE id = job %s; UPDATE c SET n = n + 1 WHERE id = job; RETURN job; END'"
	for _, locks := range []string{"", "FOR UPDATE"} {
		for _, begin := range []string{"", "BEGIN"} {
			c := newClient(t, strings.Replace(claim, "%s", locks, 1))
			c.must(begin)
			c.bind("p", "SELECT claim(id) FROM c")
			c.more(2)
			c.gives("COMMIT; SELECT sum(n) FROM c", "2")
			c.gives("BEGIN; DECLARE k CURSOR FOR SELECT claim(id) FROM c; MOVE 1 k; COMMIT; SELECT sum(n) FROM c", "3")
		}
	}
}

func TestQueryThatWritesStopsAtASchemaChange(t *testing.T) {
	c := newClient(t, "CREATE FUNCTION note(int) RETURNS int LANGUAGE sql AS 'INSERT INTO log VALUES ($1) RETURNING n'")
	c.gives("BEGIN; DECLARE k CURSOR FOR SELECT note(id) FROM c; DECLARE l CURSOR FOR SELECT id FROM c; FETCH k", "1")
	c.gives("SAVEPOINT s; TRUNCATE c", "55006")
	c.gives("ROLLBACK TO s; CREATE INDEX ON log (n); DELETE FROM c; FETCH 2 l", "1 2")
	c.gives("FETCH k", "55006")
}

func TestClosedPortalKeepsItsReadsAndNoMemory(t *testing.T) {
	c, before := newClient(t, ""), runtime.NumGoroutine()
	c.must("BEGIN")
	for range 200 {
		c.bind("", "SELECT n, repeat('x', 20000) FROM c")
		c.Execute(nil, 1)
	}
	c.ClosePortal(nil)
	c.Sync()
	if left := runtime.NumGoroutine() - before; left > 100 || c.engine.Used() > 0 {
		t.Errorf("%d goroutines and %d bytes are left", left, c.engine.Used())
	}
	c.must("INSERT INTO log VALUES (1)")
	c.another().must("UPDATE c SET n = 1 WHERE id = 1")
	c.gives("COMMIT", "40001")
}

func TestFailedFetchLeavesSavepointsInPlace(t *testing.T) {
	c := newClient(t, "")
	c.pipe("BEGIN", "SAVEPOINT a", "INSERT INTO log VALUES (1)", "RELEASE a")
	c.bind("p", "SELECT 1 / (g - 3) FROM generate_series(1, 5) g")
	c.Execute([]byte("p"), 1)
	c.pipe("SAVEPOINT s")
	c.more(0)
	c.gives("ROLLBACK TO s; COMMIT; TABLE log", "1")
}

func TestNoErrorFollowsACommit(t *testing.T) {
	for _, hold := range []string{"", "WITH HOLD"} {
		for _, last := range []func(c *client){
			func(c *client) {
				c.Parse(nil, []byte("FETCH k"), nil)
				c.Bind(nil, nil, nil, Formats{1})
				c.Execute(nil, 0)
			},
			func(c *client) { c.pipe("FETCH ALL k"); c.Execute([]byte("k"), 0) },
		} {
			c := newClient(t, "")
			c.pipe("BEGIN", "INSERT INTO log VALUES (1)", "DECLARE k CURSOR "+hold+" FOR SELECT c FROM c")
			last(c)
			c.pipe("COMMIT")
			c.Sync()
			if answer := c.take(); strings.HasSuffix(answer, "COMMIT, I") != (c.ask("ROLLBACK; TABLE log") == "1") {
				t.Errorf("the answer %s does not tell whether it committed", answer)
			}
		}
	}
}

func TestCursorOutlivesWhatDidNotHappenToIt(t *testing.T) {
	c := newClient(t, "DECLARE held CURSOR WITH HOLD FOR SELECT id FROM c")
	c.gives("INSERT INTO c VALUES (1, 0); FETCH held; CLOSE held", "23505")
	c.gives("FETCH held", "1")
	c.gives("BEGIN; SAVEPOINT a; DECLARE k CURSOR FOR SELECT 1; RELEASE a; SAVEPOINT b; ROLLBACK TO b; FETCH k; COMMIT", "1")
}

func TestFetchThatIsPreparedBeforeItsCursor(t *testing.T) {
	c := newClient(t, "")
	c.Parse([]byte("next"), []byte("FETCH ALL k"), nil)
	c.must("BEGIN; DECLARE k CURSOR FOR SELECT 7")
	c.Bind([]byte("p"), []byte("next"), nil, nil)
	if got := c.more(0); got != "7" {
		t.Errorf("got %q and %s", got, c.take())
	}
}

func TestSavepointOutlivesAParseThatFailsBeforeCommit(t *testing.T) {
	c := newClient(t, "")
	c.pipe("BEGIN", "SAVEPOINT s")
	c.Parse([]byte("bad"), []byte("SELECT FROM missing"), nil)
	c.pipe("COMMIT")
	c.Sync()
	c.expect(t, "BEGIN, SAVEPOINT, 42P01, E")
	c.gives("ROLLBACK TO s; INSERT INTO log VALUES (1); COMMIT; TABLE log", "1")
}

func TestHeldCursorGivesItsRowsInOrderToBothWaysOfFetching(t *testing.T) {
	c := newClient(t, "DECLARE p CURSOR WITH HOLD FOR SELECT id FROM c")
	c.pipe("INSERT INTO log VALUES (1)")
	c.Execute([]byte("p"), 1)
	c.pipe("FETCH p")
	if got := c.more(1); got != "1 2 3" {
		t.Errorf("got %s", got)
	}
}

func TestLoopInAFunctionSeesItsTablesAsTheyWere(t *testing.T) {
	for _, query := range []string{"SELECT id FROM c WHERE n IN (0, 1)", "EXECUTE 'SELECT id FROM c WHERE n IN (0, 1)'"} {
		c := newClient(t, "CREATE INDEX ON c (n); INSERT INTO c SELECT g, 0 FROM generate_series(6, 1000) g")
		c.must(`DO $$DECLARE job int; BEGIN FOR job IN ` + query + ` LOOP
			UPDATE c SET n = n + 1 WHERE id = job;
			BEGIN PERFORM 1 / 0; EXCEPTION WHEN division_by_zero THEN END;
		END LOOP; END$$`)
		c.gives("SELECT min(n), max(n) FROM c", "1|1")
	}
}

func TestCursorInAFunctionWritesOnlyForTheRowsThatAreFetched(t *testing.T) {
	c := newClient(t, "CREATE FUNCTION note(int) RETURNS int LANGUAGE sql AS 'INSERT INTO log VALUES ($1) RETURNING n'")
	c.gives("DO $$DECLARE job int; BEGIN SELECT note(id) INTO job FROM c; END$$; DELETE FROM log RETURNING n", "1")
	c.must("DO $$DECLARE job int; k CURSOR FOR SELECT note(id) FROM c; BEGIN OPEN k; FETCH k INTO job; END$$")
	c.gives("TABLE log", "1")
}

func TestCursorOfAChangeRunsAtItsFirstFetch(t *testing.T) {
	c := newClient(t, "INSERT INTO log VALUES (1), (2)")
	for _, query := range []string{"DELETE FROM log RETURNING n", "WITH gone AS (DELETE FROM log RETURNING n) TABLE gone"} {
		opens := "DO $$DECLARE k refcursor; i int; BEGIN OPEN k FOR " + query + "; "
		c.must(opens + "CLOSE k; END$$")
		c.gives("SELECT count(*) FROM log", "2")
		c.must(opens + "INSERT INTO log VALUES (3); FETCH k INTO i; ASSERT NOT EXISTS (TABLE log); MOVE 2 FROM k; ASSERT FOUND; END$$")
		c.must("INSERT INTO log VALUES (1), (2)")
	}
}

func TestCursorOfAChangeRunsAtAMoveByNoRows(t *testing.T) {
	c := newClient(t, "")
	c.gives("DO $$DECLARE k CURSOR FOR DELETE FROM c RETURNING id; BEGIN OPEN k; MOVE 0 IN k; END$$; SELECT count(*) FROM c", "0")
}

func TestRevocationReachesTheFunctionsOfAnOpenCursor(t *testing.T) {
	c := newClient(t, `CREATE ROLE clerk; GRANT SELECT ON c TO clerk;
		CREATE FUNCTION peek(int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT id FROM c WHERE id = $1); END'`)
	c.must("SET ROLE clerk; BEGIN; DECLARE own CURSOR FOR SELECT id FROM c ORDER BY id")
	c.gives("DECLARE k CURSOR FOR SELECT peek(g) FROM generate_series(1, 5) g; FETCH 1 FROM k", "1")
	c.another().must("REVOKE SELECT ON c FROM clerk")
	c.gives("FETCH 1 FROM own", "1") // Its privileges were checked when it was declared.
	c.gives("FETCH 1 FROM k", "42501")
}

func TestCursorInAFunctionEndsWithIt(t *testing.T) {
	c, before := newClient(t, ""), runtime.NumGoroutine()
	const opens = "DO $$DECLARE k CURSOR FOR SELECT random() FROM c ORDER BY n; BEGIN OPEN k; MOVE k; "
	for range 100 {
		c.must(opens + "END$$")
		c.gives(opens+"PERFORM 1 / 0; END$$", "22012")
	}
	c.gives("SET statement_timeout = 10;"+opens+"LOOP END LOOP; END$$", "57014")
	if left := runtime.NumGoroutine() - before; left > 50 || c.engine.Used() > 0 {
		t.Errorf("%d goroutines and %d bytes are left", left, c.engine.Used())
	}
}

func TestCursorGoesOnAfterASchemaChangeThatLeavesItAlone(t *testing.T) {
	c := newClient(t, `CREATE FUNCTION note(int) RETURNS int LANGUAGE sql AS 'INSERT INTO log VALUES ($1) RETURNING n';
		CREATE FUNCTION rows_of(name text) RETURNS int LANGUAGE plpgsql AS $$DECLARE n int; BEGIN
			EXECUTE 'SELECT count(*) FROM ' || name INTO n; RETURN n; END$$`)
	c.gives("BEGIN; DECLARE k CURSOR FOR SELECT note(id) FROM c; DECLARE l CURSOR FOR SELECT rows_of(t) FROM unnest('{log,extra,scratch}'::text[]) t", "")
	c.gives("FETCH k; FETCH l", "1 1")
	c.gives("CREATE TABLE extra AS TABLE c; FETCH k; FETCH l", "2 5")
	c.gives("CREATE TEMP TABLE scratch AS TABLE log; FETCH k; FETCH l", "3 2")
	c.gives("SAVEPOINT s; DROP TABLE extra; FETCH k; ROLLBACK TO s; FETCH k", "4 5")
	c.gives("COMMIT; SELECT sum(n), (SELECT count(*) FROM extra) FROM log", "11|5")
}

// Such a function sees the present, and so must not go on reading a table that has been replaced.
func TestVolatileFunctionOfACursorReadsNoOldTable(t *testing.T) {
	c := newClient(t, "INSERT INTO log VALUES (1); CREATE FUNCTION logged() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM log'")
	c.gives("BEGIN; DECLARE k CURSOR FOR SELECT logged() FROM c; FETCH k", "1")
	c.gives("TRUNCATE log; FETCH k", "55006")
}

func TestCursorThatMayLockActsOnlyForTheRowsThatAreFetched(t *testing.T) {
	c := newClient(t, "")
	c.must("SET tidewater.next_name = '2'; INSERT INTO log VALUES (1)")
	c.gives("BEGIN; DECLARE k CURSOR FOR SELECT committed FROM c, tidewater.outcome(id::text) WHERE pg_try_advisory_xact_lock(id); FETCH k", "f")
	c.gives("FETCH 2 k; COMMIT", "t f")
	for name, want := range map[string]string{"1": "23505", "3": "23505", "4": "", "5": ""} {
		c.gives("SET tidewater.next_name = '"+name+"'; INSERT INTO log VALUES (1)", want)
	}

	ended := new(victims)
	c.neighbours = ended
	c.must("BEGIN; DECLARE k CURSOR FOR SELECT pg_terminate_backend(id) FROM (SELECT id FROM c FOR UPDATE) locked")
	c.must("MOVE 2 k")
	if got := fmt.Sprint(*ended); got != "[1 2]" {
		t.Errorf("a cursor that passed two rows ended the connections %s", got)
	}
}

// victims lists the connections that have been ended.
type victims []uint32

func (v *victims) Backend(id uint32) (engine.Backend, bool) {
	return engine.Backend{ID: id, Terminate: func() { *v = append(*v, id) }}, true
}

func TestReplacedPortalHoldsNoSnapshot(t *testing.T) {
	c := newClient(t, "")
	c.must("BEGIN")
	fetchOne := func(query string) {
		c.bind("", query)
		c.Execute(nil, 1)
		c.Sync()
	}
	fetchOne("SELECT 1")
	open := -1
	c.neighbours = interlude{new(victims), func() { open = len(c.queries.open) }}
	if fetchOne("SELECT pg_cancel_backend(1)"); open != 1 {
		t.Errorf("%d queries were open while the second ran, want that alone", open)
	}
}

func TestLockingPortalSetsASequenceOnceForEachRowThatIsFetched(t *testing.T) {
	c := newClient(t, "CREATE SEQUENCE s")
	c.must("BEGIN")
	c.bind("p", "SELECT setval('s', (SELECT last_value FROM s) + 100 * id) FROM c ORDER BY id FOR UPDATE")
	if got := c.more(1); got != "101" {
		t.Errorf("the first row set the sequence to %s, want 101", got)
	}
	c.another().gives("SELECT nextval('s')", "102")
}
