package workload

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/harness/workload/app"
	"tidewater/internal/harness/workload/payout"
)

// InitOptions says what to load, and where.
type InitOptions struct {
	Targets Targets
	// Workload chooses the gates and accounts. Uniform has its own; the others share Peak's.
	Workload Kind
	// Guarded and UUIDs are as in a Plan.
	Guarded, UUIDs bool
	// Aged partitions the entries, for a plan with an Aging.
	Aged  bool
	Cards int64
	// PastEntries prepares the load for a Past of so many, which each node must then be filled with.
	PastEntries int64
	// Loads names more applications to load.
	Loads []Load
	// Drop removes an earlier load first.
	Drop bool
	// Streams is the number of COPYs in flight. The default is four for each URL, and at least eight.
	Streams int
	// Progress, if set, is told how many of a schema's batches are loaded, by one goroutine at a time.
	Progress func(loaded, total int64)
}

const batchRows = 10_000

const dropAll = `
DROP FUNCTION IF EXISTS tap(bigint, bigint, int);
DROP FUNCTION IF EXISTS top_up(bigint, bigint, bigint, bigint);
DROP FUNCTION IF EXISTS transfer(bigint, bigint, bigint, bigint);
DROP FUNCTION IF EXISTS tap(uuid, bigint, int);
DROP FUNCTION IF EXISTS top_up(uuid, bigint, bigint, bigint);
DROP FUNCTION IF EXISTS transfer(uuid, bigint, bigint, bigint);
DROP FUNCTION IF EXISTS inspect(bigint, int);
DROP FUNCTION IF EXISTS draw(int);
DROP TABLE IF EXISTS cards, accounts, fares, gates, entries, exports, past, tanks;` + dropDetached

// A table is rows 1 to rows, each of an id and up to two more numbers.
type table struct {
	// name lists the columns too.
	name    string
	rows    int64
	columns []func(id int64) int64
}

func (d Dataset) tables() []table {
	zero := func(int64) int64 { return 0 }
	type columns = []func(int64) int64
	return []table{
		{"tanks (id, draws, level)", 1, columns{zero, zero}},
		{"fares (id, price)", fareCount, columns{farePrice}},
		{"gates (id, fare_id, account_id)", d.Gates, columns{gateFare, d.gateAccount}},
		{"accounts (id, balance)", d.accounts(), columns{zero}},
		{"cards (id, balance)", d.Cards, columns{openingBalance}},
	}
}

// rowsFrom makes a batch of the table.
func (t table) rowsFrom(first int64) []app.Copy {
	text := make([]byte, 0, 24*batchRows)
	for id := first; id <= min(first+batchRows-1, t.rows); id++ {
		text = strconv.AppendInt(text, id, 10)
		for _, column := range t.columns {
			text = strconv.AppendInt(append(text, '\t'), column(id), 10)
		}
		text = append(text, '\n')
	}
	return []app.Copy{{Table: t.name, Text: text}}
}

func (d Dataset) schema() app.Schema {
	// Payouts would not fit the new accounts.
	schema := app.Schema{Create: d.script() + hotRowSchema, Drop: dropAll + ";" + payout.App{}.Schema().Drop}
	if d.PastEntries > 0 {
		schema.Create += d.past().script(d.Aged)
		schema.Batches = append(schema.Batches, d.past().seedBatch)
	}
	for _, t := range d.tables() {
		for first := int64(1); first <= t.rows; first += batchRows {
			schema.Batches = append(schema.Batches, func() []app.Copy { return t.rowsFrom(first) })
		}
	}
	return schema
}

// Init creates the schemas and loads the opening data.
func Init(ctx context.Context, o InitOptions) error {
	o.Workload = cmp.Or(o.Workload, Peak)
	if err := o.Workload.validate(); err != nil {
		return err
	}
	var schemas []app.Schema
	if (&Plan{Workload: o.Workload, Loads: o.Loads}).onFerrolink() {
		if o.Cards <= fleetCards || o.Cards > maxCards {
			return fmt.Errorf("cannot load %d cards: choose from %d to %d, since the first %d are fleet cards",
				o.Cards, fleetCards+1, maxCards, fleetCards)
		}
		data := datasetFor(o.Workload, o.Cards)
		data.Guarded, data.UUIDs, data.Aged = o.Guarded, o.UUIDs, o.Aged
		if data.PastEntries = o.PastEntries; o.PastEntries != 0 {
			if o.UUIDs {
				return errors.New("old entries have numbers for keys, so uuids cannot have any")
			}
			if err := data.past().validate(); err != nil {
				return err
			}
		}
		schemas = append(schemas, data.schema())
	}
	for _, l := range o.Loads {
		if err := l.settle(); err != nil {
			return err
		}
		if schema := l.app().Schema(); !slices.ContainsFunc(schemas, func(s app.Schema) bool { return s.Create == schema.Create }) {
			schemas = append(schemas, schema)
		}
	}
	for _, schema := range schemas {
		if err := initSchema(ctx, o, schema); err != nil {
			return err
		}
	}
	return nil
}

func initSchema(ctx context.Context, o InitOptions, schema app.Schema) error {
	urls := o.Targets.all()
	if err := createSchema(ctx, urls, schema, o.Drop); err != nil {
		return err
	}
	var progress sync.Mutex
	var loaded int64
	streams := max(1, cmp.Or(o.Streams, max(8, 4*len(urls))))
	return inParallel(ctx, source{urls: urls}, streams, len(schema.Batches), func(ctx context.Context, s *session, i int) error {
		copies := schema.Batches[i]()
		err := s.once(ctx, uniqueViolation, func(ctx context.Context, c *pgconn.PgConn) error { return copyIn(ctx, c, copies) })
		if err != nil {
			return fmt.Errorf("loading batch %d, of %s: %w", i+1, copies[0].Table, err)
		}
		progress.Lock()
		defer progress.Unlock()
		if loaded++; o.Progress != nil {
			o.Progress(loaded, int64(len(schema.Batches)))
		}
		return nil
	})
}

// copyIn loads a batch in one transaction.
func copyIn(ctx context.Context, c *pgconn.PgConn, copies []app.Copy) error {
	if len(copies) > 1 {
		if err := c.Exec(ctx, "BEGIN").Close(); err != nil {
			return err
		}
	}
	for _, rows := range copies {
		if _, err := c.CopyFrom(ctx, bytes.NewReader(rows.Text), "COPY "+rows.Table+" FROM STDIN"); err != nil {
			c.Exec(ctx, "ROLLBACK").Close() // If that fails too, so will the connection's next use.
			return err
		}
	}
	if len(copies) > 1 {
		return c.Exec(ctx, "COMMIT").Close()
	}
	return nil
}

func createSchema(ctx context.Context, urls []string, schema app.Schema, drop bool) error {
	s := &session{urls: urls}
	defer s.close()
	script := func(sql string) func(context.Context, *pgconn.PgConn) error {
		return func(ctx context.Context, c *pgconn.PgConn) error { return c.Exec(ctx, sql).Close() }
	}
	if drop {
		if err := s.retry(ctx, script(schema.Drop)); err != nil {
			return fmt.Errorf("dropping the earlier load: %w", err)
		}
	}
	err := s.once(ctx, duplicateTable, script(schema.Create))
	if sqlState(err) == duplicateTable {
		return fmt.Errorf("the database is loaded already (%w); pass --drop to start afresh", err)
	} else if err != nil {
		return fmt.Errorf("creating the schema: %w", err)
	}
	return nil
}

// once retries a transaction that fails with the SQLSTATE done if it has committed before. After a
// try that was left in doubt, that error is the news that it did.
func (s *session) once(ctx context.Context, done string, try func(context.Context, *pgconn.PgConn) error) error {
	doubted := false
	return s.retry(ctx, func(ctx context.Context, c *pgconn.PgConn) error {
		err := try(ctx, c)
		if err == nil || doubted && sqlState(err) == done {
			return nil
		}
		doubted = doubted || inDoubt(err)
		return err
	})
}
