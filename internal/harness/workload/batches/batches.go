// Package batches mixes small writes to indexed jsonb rows with statements that change many of the busiest at once,
// and with others that drain an outbox. docs/internals/workloads.md describes it.
package batches

import (
	"cmp"
	"context"
	_ "embed"
	"fmt"
	"math/rand/v2"
	"slices"

	"tidewater/internal/harness/workload/app"
)

//go:embed schema.sql
var schema string

const (
	// LeastItems is the size of the smallest table.
	LeastItems   = 1000
	defaultItems = 500_000
	sizeTable    = "batches_size"
	categories   = 100

	leastBatch, mostBatch = 20, 200
	drainSize             = 200
	mostPoints            = 100
)

// The kinds of transaction.
const (
	edit = iota
	batch
	drain
)

var kindWeights = app.Weights{}.With(96).With(2).With(2)

// The facts of a transaction.
const (
	// An edit has an item, points and the version that it was told.
	factItem = iota
	factPoints
	factVersion
	// A batch has points and a count of items. A drain has the count and the summed hashes of its events.
	factCount
	factEvents
)

const (
	callEdit    = "SELECT edit_item($1, $2, $3)"
	updateBatch = `UPDATE items
		SET score = score + $2, version = version + 1, updated_at = now(),
			attributes = jsonb_set(attributes, '{batched}', to_jsonb((attributes ->> 'batched')::bigint + $2))
		WHERE id = ANY ($1) RETURNING id`
	eventColumns = "payload ->> 'request', payload ->> 'item', payload ->> 'version'"
	deleteOldest = "DELETE FROM outbox WHERE id IN (SELECT id FROM outbox ORDER BY id LIMIT 200 FOR UPDATE SKIP LOCKED) RETURNING " + eventColumns
)

func hashEvent(r app.Row) int64 { return app.Hash(r.Int(0), r.Int(1), r.Int(2)) }

// App implements app.App.
type App struct {
	// Items is how many to load. Open sets it to how many were.
	Items int64
	ranks app.Weights
}

// itemAt returns the item of a rank in busyness. The step is a prime above any size, which keeps the busy apart.
func itemAt(rank, items int64) int64 { return rank * 2_654_435_761 % items }

// Schema implements app.App.
func (a *App) Schema() app.Schema {
	size := cmp.Or(a.Items, defaultItems)
	return app.Schema{
		Create: schema + app.CreateSize(sizeTable, size),
		Drop:   "DROP FUNCTION IF EXISTS edit_item(bigint, bigint, bigint); DROP TABLE IF EXISTS items, outbox, " + sizeTable,
		Probe:  "SELECT 1 FROM " + sizeTable,
		Batches: app.InBatches("items (id, category, attributes)", size, func(c *app.Copy, id int64) {
			c.Add(id, id%categories, fmt.Sprintf(
				`{"name": "item %d", "tags": ["tag %d", "tag %d"], "size": {"width": %d, "height": %d}, "edited": 0, "batched": 0}`,
				id, id%17, id%101, id%300, id%70))
		}),
	}
}

// Open implements app.App.
func (a *App) Open(ctx context.Context, db app.DB) (_ []int64, err error) {
	if a.Items, err = app.ReadSize(ctx, db, sizeTable, a.Items); err != nil {
		return nil, err
	}
	a.ranks = app.Zipf(a.Items, 1)
	s, err := readState(ctx, db, a.Items, func(string, string, ...any) {})
	return s.encode(), err
}

// Mix implements app.App.
func (*App) Mix() app.Mix {
	return app.Mix{
		Kinds:      []string{edit: "edit", batch: "batch", drain: "drain"},
		Statements: []string{callEdit, updateBatch, deleteOldest},
	}
}

// Draw implements app.App.
func (a *App) Draw(r *rand.Rand, id int64, _ int) app.Transaction {
	t, points := app.Transaction{Kind: int(kindWeights.Draw(r)), Try: tryDrain}, 1+r.Int64N(mostPoints)
	switch t.Kind {
	case edit:
		item := itemAt(a.ranks.Draw(r), a.Items)
		t.Try = func(c app.Conn, facts *app.Facts) error { return tryEdit(c, id, item, points, facts) }
	case batch:
		items := make([]int64, leastBatch+r.IntN(mostBatch-leastBatch+1))
		for rank := range items {
			items[rank] = itemAt(int64(rank), a.Items)
		}
		slices.Sort(items)
		t.Try = func(c app.Conn, facts *app.Facts) error { return tryBatch(c, items, points, facts) }
	}
	return t
}

func tryEdit(c app.Conn, id, item, points int64, facts *app.Facts) error {
	*facts = app.Facts{factItem: item, factPoints: points}
	row, err := app.QueryRow(c, callEdit, id, item, points)
	if err == nil {
		facts[factVersion] = row.Int(0)
	}
	return err
}

func tryBatch(c app.Conn, items []int64, points int64, facts *app.Facts) error {
	*facts = app.Facts{factPoints: points, factCount: int64(len(items))}
	rows, err := c.Query(updateBatch, items, points)
	if err == nil && len(rows) != len(items) {
		return app.WrongAnswer(fmt.Sprintf("a batch of %d items changed %d", len(items), len(rows)))
	}
	return err
}

func tryDrain(c app.Conn, facts *app.Facts) error {
	rows, err := c.Query(deleteOldest)
	if err != nil {
		return err
	}
	if len(rows) > drainSize {
		return app.WrongAnswer(fmt.Sprintf("a drain of %d events took %d", drainSize, len(rows)))
	}
	*facts = app.Facts{factCount: int64(len(rows))}
	for _, row := range rows {
		facts[factEvents] += hashEvent(row)
	}
	return nil
}
