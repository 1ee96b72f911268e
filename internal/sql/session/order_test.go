package session

import (
	"fmt"
	"strings"
	"testing"
)

// steps runs a script whose lines are "client: query => answer". The clients are on nodes of their own.
func steps(t *testing.T, setup, script string) {
	t.Helper()
	first := newClient(t, setup)
	clients := map[string]*client{"a": first, "b": first.another()}
	for line := range strings.Lines(strings.TrimSpace(script)) {
		name, step, _ := strings.Cut(strings.TrimSpace(line), ": ")
		query, want, _ := strings.Cut(step, " => ")
		clients[name].gives(query, want)
	}
}

func TestQuietSequenceHasNoGaps(t *testing.T) {
	steps(t, "CREATE SEQUENCE s", `
		a: SELECT nextval('s') => 1
		b: SELECT nextval('s') => 2
		a: BEGIN
		a: SELECT nextval('s') => 3
		b: SELECT nextval('s') => 4
		a: SELECT nextval('s') => 5
		a: SELECT max(nextval('s')) FROM generate_series(6, 1000) => 1000
		a: SELECT last_value FROM s => 1000
		a: COMMIT
		b: SELECT nextval('s') => 1001
		a: BEGIN
		a: SELECT max(nextval('s')) FROM generate_series(1002, 1010) => 1010
		a: ROLLBACK
		b: SELECT last_value FROM s => 1010
		b: SELECT nextval('s') => 1011
		a: BEGIN
		a: SELECT max(nextval('s')) FROM generate_series(1012, 1014) => 1014
		a: ALTER SEQUENCE s INCREMENT 10
		a: SELECT nextval('s') => 1024
		a: COMMIT
		b: SELECT nextval('s') => 1034`)
}

func TestValueOfAFailedTransactionIsNotGivenAgain(t *testing.T) {
	steps(t, "CREATE SEQUENCE s", `
		a: BEGIN; SELECT nextval('s'); ROLLBACK => 1
		a: INSERT INTO log SELECT nextval('s'); SELECT 1 / 0 => 22012
		a: SELECT currval('s') => 2
		a: SELECT commit_ts IS NULL FROM tidewater.last_transaction() => t
		a: BEGIN; SAVEPOINT p; SELECT nextval('s'); ROLLBACK TO p; SELECT nextval('s'); COMMIT => 3 4
		a: DO $$ BEGIN PERFORM nextval('s'); RAISE 'no'; EXCEPTION WHEN OTHERS THEN END $$
		b: SELECT nextval('s') => 6
		b: SELECT count(*) FROM log => 0`)
}

func TestRollbackUndoesNoSetval(t *testing.T) {
	// With a CACHE, the node that draws 1002 takes a block.
	for cache, next := range map[int][2]string{1: {"1002", "1003"}, 50: {"1002", "1052"}} {
		steps(t, fmt.Sprint("CREATE SEQUENCE s CACHE ", cache), `
			b: SELECT nextval('s') => 1
			a: BEGIN
			a: SELECT setval('s', 100) => 100
			b: SELECT nextval('s') => 101
			a: ROLLBACK
			a: BEGIN; SELECT setval('s', 1000); SELECT nextval('s'); ROLLBACK => 1000 1001
			b: SELECT nextval('s') => `+next[0]+`
			a: BEGIN
			a: SELECT nextval('s') => `+next[1]+`
			a: INSERT INTO log SELECT setval('s', 5000, false)
			a: SELECT nextval('s') => 5000
			a: COMMIT`)
	}
}

func TestSharedSequenceIsNoConflict(t *testing.T) {
	steps(t, "CREATE SEQUENCE s", `
		a: BEGIN
		a: INSERT INTO log SELECT nextval('s')
		b: INSERT INTO log SELECT nextval('s')
		b: SELECT setval('s', 10) => 10
		a: COMMIT
		a: SELECT n FROM log ORDER BY n => 1 2`)
}

func TestUnusedValuesDoNotUndoASetval(t *testing.T) {
	steps(t, "CREATE SEQUENCE s", `
		a: BEGIN
		a: SELECT max(nextval('s')) FROM generate_series(1, 3) => 3
		b: SELECT setval('s', last_value) FROM s => 8
		a: COMMIT
		b: SELECT nextval('s') => 9`)
}

func TestSetvalRestartsTheLapsOfACycle(t *testing.T) {
	steps(t, "CREATE SEQUENCE s MAXVALUE 3 CYCLE", `
		a: SELECT nextval('s') FROM generate_series(1, 5) => 1 2 3 1 2
		b: SELECT setval('s', 2) => 2
		b: BEGIN
		b: SELECT nextval('s') FROM generate_series(1, 5) => 3 1 2 3 1
		b: COMMIT
		a: SELECT nextval('s') => 2`)
}

// A transaction that has claimed ahead must not use those values once it has waited for a lock.
func TestDrawUnderALockIsAboveThoseOfEarlierHolders(t *testing.T) {
	steps(t, "CREATE SEQUENCE s", `
		a: BEGIN
		a: SELECT max(nextval('s')) FROM generate_series(1, 3) => 3
		b: SELECT nextval('s') FROM c WHERE id = 1 FOR UPDATE => 9
		a: SELECT id FROM c WHERE id = 1 FOR UPDATE => 1
		a: SELECT nextval('s') => 10`)
}

func TestRoundTripsOfTransactionsThatDraw(t *testing.T) {
	c := newClient(t, "CREATE TABLE entry (id serial PRIMARY KEY, line serial)")
	trips := func(messages ...string) int64 {
		before := c.db.RoundTrips()
		for _, message := range messages {
			c.must(message)
		}
		return c.db.RoundTrips() - before
	}
	const insert = "INSERT INTO entry DEFAULT VALUES"
	if got := trips(insert); got != 1 {
		t.Errorf("one message took %d round trips", got)
	}
	// Once the connection knows what to expect, its claims serve as its snapshot.
	for _, want := range []int64{6, 6, 2, 2} {
		if got := trips("BEGIN", insert, insert, "COMMIT"); got != want {
			t.Errorf("an interactive transaction took %d round trips, want %d", got, want)
		}
	}
	c.must("BEGIN; " + insert)
	c.must("COMMIT")
	c.gives("SELECT nextval('entry_id_seq'), nextval('entry_line_seq')", "11|11")
}

func TestCommonWaysToInsertTakeOneRoundTrip(t *testing.T) {
	c := newClient(t, "CREATE TABLE sale (id serial PRIMARY KEY); CREATE TABLE line (id serial UNIQUE, sale int REFERENCES sale, n int, PRIMARY KEY (sale, n))")
	const sale = "INSERT INTO sale DEFAULT VALUES; "
	for _, message := range []string{
		sale + "INSERT INTO line (sale, n) SELECT currval('sale_id_seq'), generate_series(1, 3)",
		sale + "INSERT INTO line (id, sale, n) VALUES (-lastval(), lastval(), 1)",
		"INSERT INTO sale VALUES (nextval('sale_id_seq'))",
		sale + "INSERT INTO log SELECT length(x) FROM (SELECT 'needs its value' AS x) y",
		"WITH s AS (INSERT INTO sale DEFAULT VALUES RETURNING id) INSERT INTO line (sale, n) SELECT id, 1 FROM s",
	} {
		c.must(message)
		before := c.db.RoundTrips()
		if c.must(message); c.db.RoundTrips()-before != 1 {
			t.Errorf("%s took %d round trips", message, c.db.RoundTrips()-before)
		}
	}
}
