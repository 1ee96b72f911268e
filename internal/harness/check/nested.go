package check

import (
	"context"
	"fmt"
	"strings"
	"time"
)

// discardDelay outlasts the time after which the stores discard the rows of a table that has been dropped or emptied.
const discardDelay = 30 * time.Second

// nestedChanges each leave 2 in the table $t, and 3 in a new one, $t_made. The schema changes within another change of it.
var nestedChanges = []string{
	"CREATE TABLE $t_made AS SELECT k FROM checked_reload('$t') k",
	"CREATE TRIGGER archive BEFORE TRUNCATE ON $t EXECUTE FUNCTION checked_archive(); TRUNCATE $t; INSERT INTO $t VALUES (2)",
	"CREATE TRIGGER archive AFTER TRUNCATE ON $t EXECUTE FUNCTION checked_archive(); TRUNCATE $t; INSERT INTO $t VALUES (2)",
	"CREATE TRIGGER archive AFTER UPDATE ON $t FOR EACH ROW EXECUTE FUNCTION checked_archive(); UPDATE $t SET k = 2",
	"DO $$ BEGIN CREATE TABLE $t_made AS SELECT k FROM checked_reload('$t') k; END $$",
}

// nestSchemaChanges changes the schema from functions and triggers. It looks at the tables at once, and again when rows
// that were kept under a wrong id would have vanished. Like changeSchema, it ends a round at its first failure.
func (r *run) nestSchemaChanges(ctx context.Context, c *client) {
	type made struct {
		table string
		at    time.Time
	}
	expect := func(table, sql, want string) bool {
		c.moveTo(r.elsewhere(c))
		return ctx.Err() == nil && c.expect(strings.ReplaceAll(sql, "$t", table), want)
	}
	const sums = "SELECT (SELECT sum(k) FROM $t) || ' ' || (SELECT sum(k) FROM $t_made)"
	var waiting []made
	for round := 0; sleep(ctx, schemaGap); round++ {
		table := fmt.Sprintf("checked_%s_%d", r.nonce, round)
		if expect(table, "CREATE TABLE $t (k int PRIMARY KEY); INSERT INTO $t VALUES (1)", "") &&
			expect(table, nestedChanges[round%len(nestedChanges)], "") &&
			expect(table, "INSERT INTO $t VALUES (10)", "") &&
			expect(table, sums, "12 3") {
			waiting = append(waiting, made{table, time.Now()})
		}
		for ; len(waiting) > 0 && time.Since(waiting[0].at) > discardDelay; waiting = waiting[1:] {
			_ = expect(waiting[0].table, sums, "12 3") && expect(waiting[0].table, "DROP TABLE $t, $t_made", "")
		}
	}
}
