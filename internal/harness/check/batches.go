package check

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/harness/check/history"
)

// nameInBatch names a transaction in the pipeline that does its work, and prepares the statements just before, as drivers
// do. However that ends, tidewater.outcome must then say whether its row is there.
func (r *run) nameInBatch(c, partner *client, round int64) {
	name := fmt.Sprintf("%s-batch-%d", r.nonce, round)
	ending := oneOf(c.rng, "", "COMMIT", "COMMIT", "ROLLBACK")
	if ending != "" && !c.say("BEGIN") {
		return
	}
	sent := c.interact("named batch", func(ctx context.Context) error {
		var batch pgconn.Batch
		for i, sql := range []string{"SELECT set_config('tidewater.next_name', $1, false)", "INSERT INTO checked_charges VALUES ($1)"} {
			statement := fmt.Sprintf("batch_%d_%d", round, i)
			if _, err := c.pg.Prepare(ctx, statement, sql, nil); err != nil {
				return err
			}
			batch.ExecPrepared(statement, [][]byte{[]byte(name)}, nil, nil)
		}
		return c.pg.ExecBatch(ctx, &batch).Close()
	})
	if sent && (ending == "" || c.say(ending)) {
		// A name that has not been spent would go to this transaction.
		c.ask(fmt.Sprintf("INSERT INTO checked_charges VALUES ('after %s')", name))
	}
	c.close() // The next round prepares anew.
	if outcome, ok := partner.ask(fmt.Sprintf("SELECT committed FROM tidewater.outcome('%s')", name)); ok && len(outcome) == 1 {
		partner.require(history.Names, fmt.Sprintf("SELECT EXISTS (SELECT FROM checked_charges WHERE name = '%s')", name), string(outcome[0][0]))
	}
}
