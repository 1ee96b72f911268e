package check

import (
	"context"
	"fmt"

	"tidewater/internal/harness/check/history"
)

const (
	// lastingTasks is how many rows aimed.sql puts in checked_tasks.
	lastingTasks = 50
	tasksAtOnce  = 4
)

// addTasks keeps the range of the lasting tasks busy, without making it long.
func (r *run) addTasks(ctx context.Context, c *client) {
	for last := int64(0); sleep(ctx, probeGap); {
		if c.dial() != nil {
			continue
		}
		first := lastingTasks + tasksAtOnce*r.rounds.Add(1)
		sql := fmt.Sprintf("INSERT INTO checked_tasks SELECT g, 1, g FROM generate_series(%d, %d) g", first, first+tasksAtOnce-1)
		if last != 0 {
			sql += fmt.Sprintf("; DELETE FROM checked_tasks WHERE id IN (SELECT generate_series(%d, %d))", last, last+tasksAtOnce-1)
		}
		if _, ok := c.ask(sql); ok {
			last = first
		}
	}
}

// peekAtTasks goes through the index for free tasks. There are more lasting ones than all sites' clients reserve together.
func (r *run) peekAtTasks(ctx context.Context, c *client) {
	for sleep(ctx, objectGap) {
		if c.dial() == nil {
			c.require(history.Locked, "SELECT count(*) FROM (SELECT id FROM checked_tasks WHERE queue = 1 ORDER BY name LIMIT 2 FOR UPDATE SKIP LOCKED) free", "2")
		}
	}
}

// countTasks looks for the lasting tasks, in transactions that are run again beside the adjudicator.
func (r *run) countTasks(ctx context.Context, c *client) {
	const hit = "WITH hit AS (UPDATE checked_tally SET hits = hits + 1 WHERE k = 1 RETURNING hits)"
	for sleep(ctx, objectGap) {
		if c.dial() != nil {
			continue
		}
		c.require(history.Serializability,
			fmt.Sprintf("%s SELECT (SELECT count(*) FROM checked_tasks WHERE queue = 1 AND name <= %d) FROM hit", hit, lastingTasks), fmt.Sprint(lastingTasks))
		c.require(history.Unique, fmt.Sprintf(`%s, twin AS (INSERT INTO checked_tasks SELECT -hits, 1, hits %% %d + 1 FROM hit
			ON CONFLICT (queue, name) DO NOTHING RETURNING id) SELECT count(*) FROM twin`, hit, lastingTasks), "0")
	}
}

// takeJob takes from a queue that has no other worker, just after another site has made its second job the more urgent.
func (r *run) takeJob(c, partner *client, queue int64) {
	first, second := 2*queue, 2*queue+1
	if _, ok := c.ask(fmt.Sprintf("INSERT INTO checked_jobs VALUES (%d, %d, 5), (%d, %[2]d, 1)", first, queue, second)); !ok {
		return
	}
	if _, ok := partner.ask(fmt.Sprintf("UPDATE checked_jobs SET urgency = 9 WHERE id = %d", second)); !ok {
		return
	}
	const take = "DELETE FROM checked_jobs WHERE id = (SELECT id FROM checked_jobs WHERE queue = %d %s LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id"
	if c.rng.IntN(2) == 0 {
		c.require(history.Fresh, fmt.Sprintf(take, queue, "ORDER BY urgency DESC"), fmt.Sprint(second))
	} else {
		c.require(history.Locked, fmt.Sprintf(take, queue, "AND urgency = 5"), fmt.Sprint(first))
	}
}
