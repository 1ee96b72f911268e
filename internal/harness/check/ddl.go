package check

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/harness/check/history"
)

const (
	schemaGap = 700 * time.Millisecond
	// columnsAdded bounds how much wider the lists' table grows.
	columnsAdded = 8
)

// changeSchema alters the tables that the other clients are using, and makes tables and functions
// whose effect must show in the very next statement at another site. Each round has names of its
// own, and stops at its first failure, because a change whose fate is unknown may yet take effect.
func (r *run) changeSchema(ctx context.Context, c *client) {
	for round := 1; sleep(ctx, schemaGap); round++ {
		name := fmt.Sprintf("check_%s_%d", r.nonce, round)
		function := func(value int) string {
			return fmt.Sprintf("CREATE OR REPLACE FUNCTION %s() RETURNS int AS $$ BEGIN RETURN %d; END $$ LANGUAGE plpgsql", name, value)
		}
		// expect runs sql at another site than the statement before. want is its one value, or its SQLSTATE.
		expect := func(sql, want string) bool {
			c.moveTo(r.elsewhere(c))
			return ctx.Err() == nil && c.expect(sql, want)
		}
		switch round % 6 {
		case 1:
			expect("CREATE INDEX IF NOT EXISTS check_lists_by_length ON check_lists (grp, n)", "")
		case 2:
			_ = expect("CREATE TABLE "+name+" (k int PRIMARY KEY, v int)", "") &&
				expect("INSERT INTO "+name+" VALUES (1, 5)", "") &&
				expect("ALTER TABLE "+name+" ADD COLUMN w int DEFAULT 7", "") &&
				expect("SELECT v + w FROM "+name, "12") &&
				expect("CREATE UNIQUE INDEX "+name+"_v ON "+name+" (v)", "") &&
				expect("INSERT INTO "+name+" VALUES (2, 5)", "23505") &&
				expect("TRUNCATE "+name, "") &&
				expect("SELECT count(*) FROM "+name, "0") &&
				expect("DROP TABLE "+name, "") &&
				expect("SELECT count(*) FROM "+name, "42P01")
		case 3:
			_ = expect(function(1), "") &&
				expect("SELECT "+name+"()", "1") &&
				expect(function(2), "") &&
				expect("SELECT "+name+"()", "2") &&
				expect("DROP FUNCTION "+name+"()", "") &&
				expect("SELECT "+name+"()", "42883")
		case 4:
			if round/6 < columnsAdded {
				_ = expect("ALTER TABLE check_lists ADD COLUMN "+name+" int", "") &&
					expect("SELECT count("+name+") FROM check_lists WHERE k = 0", "0")
			}
		case 0:
			expect("DROP INDEX IF EXISTS check_lists_by_length", "")
		}
	}
}

// expect reports whether sql was answered with want. Any other definite answer is a violation.
func (c *client) expect(sql, want string) bool {
	if c.dial() != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	t := c.rec.begin(c.node, history.Schema, history.Serializable)
	t.Steps, t.Submitted = sql, t.Begin
	results, err := c.pg.Exec(ctx, sql).ReadAll()
	t.End = c.rec.now()
	t.Slowest = t.End - t.Begin
	conclude(t, err)

	got := t.Code
	if err == nil && len(results) == 1 && len(results[0].Rows) == 1 && len(results[0].Rows[0]) == 1 {
		got = string(results[0].Rows[0][0])
	}
	if slices.Contains([]string{"53000", "57P03", "40001", "40003", history.Broken, history.NoAnswer}, t.Code) {
		return false // whether that was allowed is for the judge to say
	}
	t.Invited = true
	if got != want {
		c.rec.notice(history.SchemaChanges, "%v should have given %q, but gave %q %s", t, want, got, t.Message)
	}
	return got == want
}
