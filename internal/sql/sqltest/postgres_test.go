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
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

// Off, so that a difference fails the test; give it to record a new script. See journal/sql-against-postgres.md.
var rewrite = flag.Bool("rewrite", false, "write PostgreSQL's answers into the scripts, and the mutants that differ into their list")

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
