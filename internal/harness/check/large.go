package check

import (
	"context"
	"fmt"
	"sync"

	"tidewater/internal/harness/check/history"
)

// A round has largeRows of largeFiller bytes, which is enough to be committed in pieces.
const largeRows, largeFiller = 2000, 640

const largeSQL = `DROP TABLE IF EXISTS checked_loads;
	CREATE TABLE checked_loads (id bigint PRIMARY KEY, mark bigint UNIQUE, step int, filler text)`

// loadInSteps inserts some rows, updates them all and deletes them, each by one large commit. Its partner must never see a part of one,
// and afterwards finds the rows as tidewater.outcome says.
func (r *run) loadInSteps(c, partner *client, round int64) {
	first, last := round*largeRows, (round+1)*largeRows-1
	own := fmt.Sprintf("id BETWEEN %d AND %d", first, last)
	// The steps of the rows are summed once by their keys, and once through the index.
	state := fmt.Sprintf(`SELECT (SELECT coalesce(sum(step), 0) FROM checked_loads WHERE %s) || ' ' ||
		(SELECT coalesce(sum(step), 0) FROM checked_loads WHERE mark BETWEEN %d AND %d)`, own, 2*first, 2*last+1)
	after := func(step int) string { return fmt.Sprint(step%3*largeRows, step%3*largeRows) }

	for i, sql := range []string{
		fmt.Sprintf("INSERT INTO checked_loads SELECT i, 2 * i, 1, repeat('x', %d) FROM generate_series(%d, %d::bigint) i", largeFiller, first, last),
		"UPDATE checked_loads SET step = step + 1, mark = mark + 1 WHERE " + own,
		"UPDATE checked_loads SET step = 7 WHERE " + own + "; DELETE FROM checked_loads WHERE " + own,
	} {
		name := fmt.Sprintf("%s-load-%d-%d", r.nonce, round, i)
		if _, ok := c.ask(fmt.Sprintf("SET tidewater.next_name = '%s'", name)); !ok {
			return
		}
		ctx, answered := context.WithCancel(context.Background())
		var watching sync.WaitGroup
		watching.Go(func() { partner.watchLoad(ctx, state, after(i), after(i+1)) })
		_, acknowledged := c.ask(sql)
		answered()
		watching.Wait()

		if partner.dial() != nil {
			return
		}
		outcome, ok := partner.ask(fmt.Sprintf("SELECT committed FROM tidewater.outcome('%s')", name))
		switch committed := ok && string(outcome[0][0]) == "t"; {
		case !ok:
			return
		case committed:
			partner.require(history.Atomic, state, after(i+1))
		case acknowledged:
			partner.wrong(history.Saved, "%s was acknowledged, and has not committed", name)
		default:
			partner.require(history.NothingCommitted, state, after(i))
			return
		}
	}
}

// watchLoad repeats a query until ctx ends. Its answer may change once, from before to after.
func (c *conn) watchLoad(ctx context.Context, sql, before, after string) {
	for sleep(ctx, objectGap) {
		rows, ok := c.ask(sql)
		if !ok {
			return
		}
		if got := string(rows[0][0]); got == after {
			before = after
		} else if got != before {
			c.wrong(history.Atomic, "%s gave %s, and not %s or %s", sql, got, before, after)
		}
	}
}
