package workload

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"strconv"
	"sync"

	"github.com/jackc/pgx/v5/pgconn"
)

// InitOptions says what to load, and where.
type InitOptions struct {
	Targets Targets
	// Workload chooses the gates and accounts. Uniform has its own; the others share Peak's.
	Workload Kind
	Cards    int64
	// Drop removes an earlier load first.
	Drop bool
	// Streams is the number of COPYs in flight. The default is four for each URL, and at least eight.
	Streams int
	// Progress, if set, is called after each batch, by one goroutine at a time.
	Progress func(loaded, total int64)
}

const batchRows = 10_000

const dropAll = `
DROP FUNCTION IF EXISTS tap(bigint, bigint, int);
DROP FUNCTION IF EXISTS top_up(bigint, bigint, bigint, bigint);
DROP FUNCTION IF EXISTS transfer(bigint, bigint, bigint, bigint);
DROP FUNCTION IF EXISTS inspect(bigint, int);
DROP FUNCTION IF EXISTS draw(int);
DROP TABLE IF EXISTS cards, accounts, fares, gates, entries, tanks`

// A table is rows 1 to rows, each of an id and up to two more numbers.
type table struct {
	copy    string
	rows    int64
	columns []func(id int64) int64
}

func (d Dataset) tables() []table {
	zero := func(int64) int64 { return 0 }
	type columns = []func(int64) int64
	return []table{
		{"COPY tanks (id, draws, level) FROM STDIN", 1, columns{zero, zero}},
		{"COPY fares (id, price) FROM STDIN", fareCount, columns{farePrice}},
		{"COPY gates (id, fare_id, account_id) FROM STDIN", d.Gates, columns{gateFare, d.gateAccount}},
		{"COPY accounts (id, balance) FROM STDIN", d.accounts(), columns{zero}},
		{"COPY cards (id, balance) FROM STDIN", d.Cards, columns{openingBalance}},
	}
}

// A batch is the rows of one transaction.
type batch struct {
	table
	first, last int64
}

func (b batch) text() []byte {
	text := make([]byte, 0, 24*(b.last-b.first+1))
	for id := b.first; id <= b.last; id++ {
		text = strconv.AppendInt(text, id, 10)
		for _, column := range b.columns {
			text = strconv.AppendInt(append(text, '\t'), column(id), 10)
		}
		text = append(text, '\n')
	}
	return text
}

// Init creates the schema and loads the opening data.
func Init(ctx context.Context, o InitOptions) error {
	o.Workload = cmp.Or(o.Workload, Peak)
	if err := o.Workload.validate(); err != nil {
		return err
	}
	if o.Cards <= fleetCards || o.Cards > maxCards {
		return fmt.Errorf("cannot load %d cards: choose from %d to %d, since the first %d are fleet cards",
			o.Cards, fleetCards+1, maxCards, fleetCards)
	}
	urls := o.Targets.all()
	if err := createSchema(ctx, urls, o.Drop); err != nil {
		return err
	}

	var batches []batch
	var loaded, total int64
	for _, t := range datasetFor(o.Workload, o.Cards).tables() {
		for first := int64(1); first <= t.rows; first += batchRows {
			batches = append(batches, batch{t, first, min(first+batchRows-1, t.rows)})
		}
		total += t.rows
	}
	var progress sync.Mutex
	streams := max(1, cmp.Or(o.Streams, max(8, 4*len(urls))))
	return inParallel(ctx, urls, streams, len(batches), func(ctx context.Context, s *session, i int) error {
		b := batches[i]
		text := b.text()
		err := s.once(ctx, uniqueViolation, func(ctx context.Context, c *pgconn.PgConn) error {
			_, err := c.CopyFrom(ctx, bytes.NewReader(text), b.copy)
			return err
		})
		if err != nil {
			return fmt.Errorf("%s, rows %d to %d: %w", b.copy, b.first, b.last, err)
		}
		progress.Lock()
		defer progress.Unlock()
		loaded += b.last - b.first + 1
		if o.Progress != nil {
			o.Progress(loaded, total)
		}
		return nil
	})
}

func createSchema(ctx context.Context, urls []string, drop bool) error {
	s := &session{urls: urls}
	defer s.close()
	script := func(sql string) func(context.Context, *pgconn.PgConn) error {
		return func(ctx context.Context, c *pgconn.PgConn) error { return c.Exec(ctx, sql).Close() }
	}
	if drop {
		if err := s.retry(ctx, script(dropAll)); err != nil {
			return fmt.Errorf("dropping the earlier load: %w", err)
		}
	}
	err := s.once(ctx, duplicateTable, script(Schema+hotRowSchema))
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
