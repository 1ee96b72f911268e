package session

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
)

const (
	countsChanged = "CREATE FUNCTION changed() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM c WHERE n > 0';"
	bumpAll       = "WITH u AS (UPDATE c SET n = n + 1 RETURNING id) "
)

func requireNoSuspendedWithQuery(t *testing.T, after string) {
	t.Helper()
	stacks := make([]byte, 4<<20)
	if strings.Contains(string(stacks[:runtime.Stack(stacks, true)]), "exec.newMaker") {
		t.Fatalf("a coroutine has outlived %s", after)
	}
}

func TestSuspendedWithQueryEndsWithItsStatement(t *testing.T) {
	c := newClient(t, countsChanged+`CREATE FUNCTION deeper() RETURNS bigint LANGUAGE plpgsql AS $$BEGIN
		RETURN (WITH w AS (SELECT changed() FROM generate_series(1, 2)) SELECT (SELECT deeper() FROM w LIMIT 1)); END$$`)
	const reads = "WITH w AS (SELECT changed() FROM c) SELECT * FROM w UNION ALL SELECT * FROM w"
	for _, test := range []struct{ query, want string }{
		{bumpAll + "SELECT 1 / (2 - changed()) FROM u", "22012"},
		{"SET LOCAL statement_timeout = 20; " + bumpAll + "SELECT changed() FROM u WHERE pg_sleep(60) IS NULL", "57014"},
		{bumpAll + "SELECT changed(), (SELECT array_agg(repeat('x', 1000000 + g + id)) FROM generate_series(1, 1000) g) FROM u", "54000"},
		{"SELECT deeper()", "54001"},
		{"DO $$BEGIN " + bumpAll + "INSERT INTO log SELECT 1 / (2 - changed()) FROM u; EXCEPTION WHEN division_by_zero THEN END$$", ""},
		{reads + " LIMIT 1", "0"},
		{"BEGIN; DECLARE k CURSOR FOR " + reads + "; FETCH k; ROLLBACK", "0"},
		{"DO $$DECLARE k int; BEGIN FOR k IN " + reads + " LOOP RAISE division_by_zero; END LOOP; END$$", "22012"},
		{"SELECT changed(), count(*) FROM log", "0|0"},
	} {
		c.gives(test.query, test.want)
		requireNoSuspendedWithQuery(t, test.query)
	}
}

func TestPortalWritesAllOfItsWithQueryAtTheFirstFetch(t *testing.T) {
	for _, begin := range []string{"", "BEGIN"} {
		c := newClient(t, countsChanged)
		c.must(begin)
		c.bind("p", bumpAll+"SELECT changed() FROM u UNION ALL SELECT 0 FROM u LIMIT 3")
		if got := c.more(2); got != "1 2" {
			t.Errorf("the first fetch gave %q", got)
		}
		requireNoSuspendedWithQuery(t, "a fetch")
		c.gives("COMMIT; SELECT sum(n) FROM c", "5")
	}
}

// A coroutine keeps the stack that its deepest call has needed.
func TestStacksOfSuspendedQueriesAreCharged(t *testing.T) {
	const queries, deepRows = 200, "SELECT deep(1000) FROM generate_series(1, 2)"
	c := newClient(t, `CREATE FUNCTION deep(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN CASE WHEN n > 0 THEN deep(n - 1) ELSE 0 END; END';
		CREATE FUNCTION cursors(wanted int) RETURNS int LANGUAGE plpgsql AS $$DECLARE c refcursor; k int;
			BEGIN OPEN c FOR `+deepRows+`; FETCH c INTO k; RETURN CASE WHEN wanted > 1 THEN cursors(wanted - 1) ELSE k END; END$$`)
	with := func(count int) string {
		var named, readers []string
		for i := range count {
			named, readers = append(named, fmt.Sprintf("w%d AS (%s)", i, deepRows)), append(readers, fmt.Sprintf("(TABLE w%d LIMIT 1)", i))
		}
		return "WITH " + strings.Join(named, ", ") + " SELECT " + strings.Join(readers, " + ")
	}
	c.gives(with(4), "0")
	c.gives(with(queries), "54000")
	c.gives("SELECT cursors(4)", "0")
	c.gives(fmt.Sprintf("SELECT cursors(%d)", queries), "54000")
}

func TestStacksOfSuspendedPortalsAreCharged(t *testing.T) {
	c := newClient(t, "CREATE FUNCTION deep(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN CASE WHEN n > 0 THEN deep(n - 1) ELSE 0 END; END'")
	const portals = 200
	var declare, fetch string
	for i := range portals {
		declare += fmt.Sprintf("DECLARE c%d CURSOR FOR SELECT deep(1000) FROM generate_series(1, 3);", i)
		fetch += fmt.Sprintf("MOVE c%d;", i)
	}
	c.must("BEGIN;" + declare)
	c.gives("FETCH c0", "0")
	c.gives(fetch, "53000")
}
