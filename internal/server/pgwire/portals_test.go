//go:build postgres

package pgwire_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"
)

var portalSeeds = flag.Int("portal-seeds", 300, "how many random uses of portals to compare with PostgreSQL")

const portalSchema = `
	CREATE TABLE t (id int PRIMARY KEY, stage int, n int); CREATE INDEX ON t (stage, id);
	CREATE TABLE log (id int, n int);
	CREATE FUNCTION claim(job int) RETURNS int LANGUAGE plpgsql AS $$
	DECLARE now int;
	BEGIN
		UPDATE t SET n = n + 100 WHERE id = job RETURNING n INTO now;
		INSERT INTO log VALUES (job, now);
		RETURN now;
	END $$;
	CREATE FUNCTION locked(job int) RETURNS int LANGUAGE plpgsql AS $$
	BEGIN
		PERFORM FROM t WHERE id = job FOR UPDATE;
		RETURN claim(job);
	END $$;
	CREATE FUNCTION careful(job int) RETURNS int LANGUAGE plpgsql AS $$
	BEGIN
		RAISE NOTICE '%', repeat('x', 20000);
		RETURN 1 / (job % 2);
	EXCEPTION WHEN division_by_zero THEN
		RETURN 0;
	END $$;
	CREATE FUNCTION total() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT sum(n) FROM t); END';
	CREATE FUNCTION present() RETURNS bigint VOLATILE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT sum(n) FROM t); END'`

var (
	portalQueries = []string{
		"SELECT * FROM t ORDER BY id",
		"SELECT * FROM t WHERE stage IN (1, 2) ORDER BY stage, id",
		"SELECT a.id, b.n FROM t a JOIN t b USING (id) ORDER BY a.id",
		"SELECT g, (SELECT n FROM t WHERE id = g) FROM generate_series(1, 6) g",
		"SELECT id, claim(id) FROM t ORDER BY id",
		"SELECT g, locked(g), (SELECT sum(n) FROM t WHERE id > g) FROM generate_series(1, 5) g",
		"SELECT g, careful(g) FROM generate_series(1, 6) g",
		"SELECT g, total(), present() FROM generate_series(1, 5) g",
		"SELECT 6 / (4 - g) FROM generate_series(1, 6) g",
		"SELECT 1 WHERE false",
	}
	portalWrites = []string{
		"UPDATE t SET n = n + 1",
		"UPDATE t SET stage = stage + 1 WHERE id % 2 = 0",
		"DELETE FROM t WHERE id = (SELECT max(id) FROM t)",
		"INSERT INTO t VALUES (9, 1, 0)",
		"INSERT INTO log VALUES (0, 0), (0, 0), (0, 0) RETURNING id",
		"WITH w AS (INSERT INTO log VALUES (0, 1), (0, 1) RETURNING n) SELECT * FROM w",
	}
)

// portalUser makes random requests, most of which are valid.
type portalUser struct {
	*rand.Rand
	// status is that of the last Ready. The rest are names that are likely to exist.
	status                             string
	portals, cursors, held, savepoints []string
	made                               int
}

func (u *portalUser) pick(list ...string) string { return list[u.IntN(len(list))] }

// recent returns one of the last few names.
func (u *portalUser) recent(names []string) string { return u.pick(names[max(0, len(names)-3):]...) }

func (u *portalUser) name(list *[]string, prefix string) string {
	u.made++
	*list = append(*list, fmt.Sprint(prefix, u.made))
	return (*list)[len(*list)-1]
}

func (u *portalUser) limit() string { return u.pick("1", "1", "2", "2", "3", "0") }

// run sends a statement through a portal of its own, so that the unnamed one is left alone.
func run(statement string) []string {
	return []string{"Close P once", "Parse -: " + statement, "Bind once -", "Execute once"}
}

func (u *portalUser) step() []string {
	switch n := u.IntN(23); {
	case n == 20 && len(u.portals) > 0:
		return []string{"Describe P " + u.recent(u.portals)}
	case n >= 20 && (len(u.held) == 0 || u.IntN(3) == 0):
		return run("DECLARE " + u.name(&u.held, "h") + " NO SCROLL CURSOR WITH HOLD FOR " + u.pick(portalQueries[:4]...))
	case n >= 20:
		return run(u.pick("FETCH 1 ", "FETCH 2 ", "MOVE 1 ", "CLOSE ") + u.recent(u.held))
	case n < 4 || len(u.portals) == 0:
		name, text := u.name(&u.portals, "p"), u.pick(portalQueries...)
		if u.IntN(4) == 0 {
			name, u.portals[len(u.portals)-1] = "-", "-"
		}
		if u.IntN(6) == 0 {
			text = u.pick(portalWrites[4:]...)
		}
		lines := []string{"Parse -: " + text, "Bind " + name + " -", "Execute " + name + " " + u.limit()}
		return lines[:3-u.IntN(4)/3]
	case n < 9:
		return []string{"Execute " + u.recent(u.portals) + " " + u.limit()}
	case n < 10:
		return []string{"Close P " + u.recent(u.portals)}
	case n < 13:
		return run(u.pick(portalWrites...))
	case n < 15 || len(u.savepoints) == 0:
		return run("SAVEPOINT " + u.name(&u.savepoints, "s"))
	case n < 17:
		return run(u.pick("RELEASE ", "ROLLBACK TO ") + u.recent(u.savepoints))
	case n < 18 || len(u.cursors) == 0:
		return run("DECLARE " + u.name(&u.cursors, "c") + " NO SCROLL CURSOR FOR " + u.pick(portalQueries...))
	}
	return run(u.pick("FETCH 1 ", "FETCH 2 ", "FETCH 2 ", "MOVE 1 ", "FETCH ALL ", "CLOSE ") + u.recent(u.cursors))
}

// request returns the messages up to a Sync.
func (u *portalUser) request() (lines []string) {
	switch {
	case u.status == "E" && len(u.savepoints) > 0 && u.IntN(8) > 0:
		return []string{"ROLLBACK TO " + u.recent(u.savepoints)}
	case u.status == "E":
		return []string{"ROLLBACK"}
	case u.status == "T" && u.IntN(6) == 0:
		return []string{u.pick(portalWrites...)}
	case u.status == "I":
		if u.portals, u.cursors, u.savepoints = nil, nil, nil; u.IntN(6) > 0 {
			lines = run("BEGIN")
		}
	}
	for range 1 + u.IntN(8) {
		lines = append(lines, u.step()...)
	}
	if u.IntN(5) == 0 {
		lines = append(lines, run("COMMIT")...)
	}
	return append(lines, "Sync")
}

// PostgreSQL makes all the rows of a FETCH before it sends any. So its notices come first, and its error comes alone.
var rowsBeforeError = regexp.MustCompile(`(BindComplete\n)?(\(.*\)\n)*ERROR`)

// usePortals returns all that a seed's client sends and gets. If there is a rival, it makes each transaction conflict.
func usePortals(c, rival *client, seed int) (log []string) {
	u := &portalUser{Rand: rand.New(rand.NewPCG(uint64(seed), 0)), status: "I"}
	say := func(lines ...string) {
		if rival != nil {
			rival.must("UPDATE t SET n = n")
		}
		replies := c.exchange(lines...)
		u.status = replies[len(replies)-1:]
		notices := strings.Count(replies, "NOTICE")
		replies = rowsBeforeError.ReplaceAllString(strings.ReplaceAll(replies, "NOTICE 00000\n", ""), "ERROR")
		replies += fmt.Sprint("\nnotices: ", notices)
		log = append(log, strings.Join(lines, "\n")+"\n----\n"+replies)
	}
	c.must("CLOSE ALL; DELETE FROM t; DELETE FROM log; INSERT INTO t SELECT g, 1, g FROM generate_series(1, 6) g")
	for range 12 {
		say(u.request()...)
	}
	say("COMMIT")
	say("SELECT * FROM t ORDER BY id; SELECT * FROM log ORDER BY id, n")
	return log
}

func TestPortalsAsInPostgreSQL(t *testing.T) {
	admin, name := connect(t, os.Getenv("POSTGRES_URL")), fmt.Sprintf("portals_%x", rand.Uint64())
	admin.must("CREATE SCHEMA " + name)
	theirs := connect(t, os.Getenv("POSTGRES_URL"))
	// A sort would call the functions of all rows before it gave the first.
	theirs.must("SET enable_sort = off; SET search_path = "+name, portalSchema)
	type way struct {
		name          string
		client, rival *client
	}
	var ways []way
	for _, rerun := range []bool{false, true} {
		for _, replay := range []bool{false, true} {
			url := start(t, rerun, nil).url
			w := way{name: fmt.Sprintf("rerun=%t, replay=%t", rerun, replay), client: connect(t, url)}
			if w.client.must(portalSchema); replay {
				w.client.must("SET tidewater.replay = on")
				w.rival = connect(t, url)
			}
			ways = append(ways, w)
		}
	}
	use := func(w way, seed int) []string {
		for _, c := range []*client{w.client, w.rival} {
			if c != nil {
				_ = c.conn.SetDeadline(time.Now().Add(patience))
			}
		}
		return usePortals(w.client, w.rival, seed)
	}
	for seed := range *portalSeeds {
		want := use(way{client: theirs}, seed)
		for _, w := range ways {
			for i, got := range use(w, seed) {
				if got != want[i] {
					_, replies, _ := strings.Cut(want[i], "----")
					t.Fatalf("seed %d, %s:\n%s\n\n%s\n---- want%s", seed, w.name, strings.Join(want[:i], "\n\n"), got, replies)
				}
			}
		}
	}
}
