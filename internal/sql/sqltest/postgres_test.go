//go:build postgres

// The tag postgres adds the comparisons with a live PostgreSQL 15, here and in other packages. It is off since they need that
// server. Run them with .ci/postgres after any change to SQL. journal/sql-against-postgres.md has what they found.

package sqltest

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

// Off, so that a difference fails the test; give it to record a new script. See journal/sql-against-postgres.md.
var rewrite = flag.Bool("rewrite", false, "write PostgreSQL's answers into the scripts, and the mutants that differ into their list")

func init() { isExtraRun = true }

// postgres connects to a new, empty database.
func postgres(t *testing.T) *client {
	config, err := pgconn.ParseConfig(os.Getenv("POSTGRES_URL"))
	if err != nil {
		t.Fatal(err)
	}
	admin, name := dial(t, config.Copy()), fmt.Sprintf("sqltest_%x", rand.Uint64())
	if sqlstate(admin.run("CREATE DATABASE "+name)) != "" {
		t.Fatal(admin.message)
	}
	t.Cleanup(func() { admin.run("DROP DATABASE " + name + " WITH (FORCE)") })
	config.Database = name
	return dial(t, config)
}

func TestRecordedAnswersAreThoseOfPostgreSQL(t *testing.T) {
	for _, path := range scripts(t) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			c := postgres(t)
			var blocks []string
			for _, s := range readScript(t, path) {
				switch {
				case s.unsupported():
					if code := sqlstate(c.run("BEGIN; " + s.sql)); code != "" {
						t.Errorf("%s:%d: %s\nPostgreSQL refuses it too: %s %s", path, s.line, s.sql, code, c.message)
					}
					c.run("ROLLBACK")
				case *rewrite:
					s.answer = c.run(s.sql)
				default:
					c.expect(path, s, s.answer)
				}
				blocks = append(blocks, s.sql+separator+strings.Join(s.answer, "\n")+"\n")
			}
			if *rewrite {
				if err := os.WriteFile(path, []byte(strings.Join(blocks, "\n")), 0o644); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

func TestCopyReadsRandomDataAsPostgreSQLDoes(t *testing.T) {
	ours, theirs, random := tidewater(t), postgres(t), rand.New(rand.NewPCG(1, 1))
	pieces := []string{"a", "b", "\n", "\n", "\r", "\r\n", `\`, `\.`, ".", `"`, ",", "\t"}
	// CSV has no HEADER here. PostgreSQL loads nothing if that has an open quote, and Tidewater refuses it.
	formats := []string{"FORMAT text", "HEADER", "FORMAT csv", `FORMAT csv, ESCAPE '\'`}
	for range 3000 {
		var data strings.Builder
		for range random.IntN(8) {
			data.WriteString(pieces[random.IntN(len(pieces))])
		}
		target, options := []string{"a", "a", "a, b"}[random.IntN(3)], formats[random.IntN(len(formats))]
		if got, want := ours.copied(target, options, data.String()), theirs.copied(target, options, data.String()); got != want {
			t.Errorf("%q into (%s) with %s gave %q, want %q", data.String(), target, options, got, want)
		}
	}
}

func TestPostgreSQLAsksForExecuteWhereTidewaterDoes(t *testing.T) {
	postgres(t).answersWithoutExecute(slices.Concat(unusedColumns, unreachedCalls))
}

// randomNest returns a query of the columns a, b and c, some of which call a function and are not read.
func randomNest(random *rand.Rand, depth int) string {
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	if depth == 0 {
		return pick("SELECT n a, v b, n + v c FROM t", "SELECT n a, locked b, n c FROM above", "SELECT n a, n b, locked(n) c FROM t")
	}
	value := func() string {
		return strings.ReplaceAll(pick("$", "$", "$", "$ + 1", "locked($)", "(SELECT $)", "coalesce($, 9)", "5"), "$", "s."+pick("a", "b", "c"))
	}
	list := fmt.Sprintf("%s a, %s b, %s c", value(), value(), value())
	return strings.NewReplacer("LIST", list, "VALUE", value(), "COLUMN", pick("a", "b", "c"), "INNER", randomNest(random, depth-1), "OTHER", randomNest(random, 0)).Replace(pick(
		"SELECT LIST FROM (INNER) s",
		"SELECT * FROM (INNER) s WHERE VALUE > 0",
		"SELECT DISTINCT LIST FROM (INNER) s",
		"SELECT * FROM (SELECT DISTINCT ON (a) * FROM (INNER) s ORDER BY a, b, 3) s",
		"SELECT LIST FROM (INNER) s ORDER BY COLUMN DESC OFFSET 0",
		"SELECT s.COLUMN a, sum(VALUE)::int b, max(VALUE) c FROM (INNER) s GROUP BY 1",
		"SELECT min(VALUE) a, max(VALUE) b, 1 c FROM (INNER) s",
		"SELECT s.a, s.b, (sum(VALUE) OVER (PARTITION BY s.COLUMN))::int c FROM (INNER) s",
		"SELECT LIST FROM (OTHER) o LEFT JOIN (INNER) s USING (COLUMN)",
		"SELECT COLUMN a, s.b, o.c FROM (OTHER) o FULL JOIN (INNER) s USING (COLUMN)",
		"SELECT l.* FROM (INNER) s, LATERAL (SELECT LIST) l",
		"SELECT * FROM (OTHER) o WHERE EXISTS (SELECT VALUE FROM (INNER) s WHERE s.COLUMN = o.a)",
		"SELECT s.a, s.b, length(s::text) c FROM (INNER) s",
		"(INNER) UNION ALL (OTHER)",
		"(INNER) UNION ALL (OTHER) ORDER BY COLUMN",
		"(INNER) EXCEPT (OTHER)",
		"WITH s AS (INNER) SELECT LIST FROM s",
		"WITH s AS (INNER) SELECT n a, (SELECT max(VALUE) FROM s) b, (SELECT min(COLUMN) FROM s) c FROM t",
		"WITH RECURSIVE r AS (SELECT n a, (SELECT max(a) FROM s) b FROM t), s AS (SELECT * FROM (INNER) i) SELECT r.a, s.b, s.c FROM r, s",
	))
}

func TestNoColumnThatIsReadIsLeftOut(t *testing.T) {
	ours, theirs, random := tidewater(t), postgres(t), rand.New(rand.NewPCG(1, 1))
	for _, c := range []*client{ours, theirs} {
		c.must(lockedFunction, "RESET ROLE; INSERT INTO t VALUES (3, 2), (4, NULL); SET jit = off")
		defer c.must("ROLLBACK")
	}
	for range 3000 {
		sql := fmt.Sprintf("SELECT %c FROM (%s) s ORDER BY 1", 'a'+random.IntN(3), randomNest(random, 1+random.IntN(3)))
		if got, want := ours.run(sql), theirs.run(sql); !slices.Equal(got, want) || sqlstate(want) != "" {
			t.Fatalf("%s\ngot:  %s %s\nwant: %s %s", sql, got, ours.message, want, theirs.message)
		}
	}
}

func TestDifferencesHaveTheAnswersOfPostgreSQL(t *testing.T) {
	for _, d := range slices.Concat(differences, agreements, lateralLookups, lastWritesSeen, lastWritesHidden, onceSilent) {
		t.Run(d.name, func(t *testing.T) {
			c := postgres(t)
			defer c.must("ROLLBACK")
			if err := d.shows(c); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestPostgreSQLRoundsNoRecursiveRow(t *testing.T) { postgres(t).roundsNoRecursiveRow() }
