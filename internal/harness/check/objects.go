package check

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"tidewater/internal/harness/check/history"
)

// These clients use sequences, foreign keys, advisory locks and notifications. Each promise about those
// can be judged from one answer and a little memory, so they add no transactions to the history.

//go:embed objects.sql
var objectsSQL string

const (
	objectGap = 50 * time.Millisecond
	// parentsInUse is so few that a parent's deletion often races a child's insertion.
	parentsInUse = 2
	// valuesAtOnce makes each node claim several blocks in a run.
	valuesAtOnce = 500
)

// drawn has every value that the sequence has shown.
type drawn struct {
	mu   sync.Mutex
	bits map[int64]uint64
}

// add reports whether the value is new.
func (d *drawn) add(v int64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.bits == nil {
		d.bits = map[int64]uint64{}
	}
	word, bit := d.bits[v/64], uint64(1)<<(v%64)
	d.bits[v/64] = word | bit
	return word&bit == 0
}

// ask sends a simple query on the present connection, and returns the rows of all its statements. An error whose
// SQLSTATE is expected leaves the connection open, and outside a transaction.
func (c *conn) ask(sql string, expected ...string) (rows [][][]byte, ok bool) {
	if c.pg == nil {
		return nil, false
	}
	_ = c.service(sql, func(ctx context.Context) error {
		results, err := c.pg.Exec(ctx, sql).ReadAll()
		for _, result := range results {
			rows = append(rows, result.Rows...)
		}
		refusal, refused := errors.AsType[*pgconn.PgError](err)
		switch ok = err == nil; {
		case refused && refusal.Code == "57P01": // A node that has lost its locks closes their connections.
			return errors.New(refusal.Message)
		case refused && slices.Contains(expected, refusal.Code):
			return c.pg.Exec(ctx, "ROLLBACK").Close()
		}
		return err
	})
	return rows, ok
}

// keepFamilies adds and removes parents and children, at both levels, and looks for orphans.
func (r *run) keepFamilies(ctx context.Context, c *client) {
	const orphans = `SELECT count(*) FROM checked_children WHERE coalesce(keeps, follows, defers) NOT IN (SELECT k FROM checked_parents)`
	for sleep(ctx, objectGap) {
		if c.dial() != nil {
			continue
		}
		k := c.rng.IntN(parentsInUse)
		child := fmt.Sprintf("INSERT INTO checked_children (%s) VALUES (%d) RETURNING id", oneOf(c.rng, "keeps", "follows", "defers"), k)
		sql := oneOf(c.rng, child, child, child,
			fmt.Sprintf("INSERT INTO checked_parents VALUES (%d) ON CONFLICT (k) DO UPDATE SET n = checked_parents.n + 1", k),
			fmt.Sprintf("DELETE FROM checked_parents WHERE k = %d", k),
			fmt.Sprintf("DELETE FROM checked_children WHERE %d IN (keeps, defers); DELETE FROM checked_parents WHERE k = %[1]d", k),
			fmt.Sprintf("SELECT nextval('checked_children_id_seq') FROM generate_series(1, %d)", valuesAtOnce))
		sql = fmt.Sprintf("BEGIN ISOLATION LEVEL %s; %s", oneOf(c.rng, "SERIALIZABLE", "REPEATABLE READ"), sql)
		var rows [][][]byte
		if c.rng.IntN(2) == 0 {
			rows, _ = c.ask(sql+"; COMMIT", "23503")
		} else if shown, ok := c.ask(sql, "23503", "40001"); ok {
			rows = shown
			c.ask("COMMIT", "23503", "40001")
		}
		for _, row := range rows {
			if !r.drawn.add(number(row[0])) {
				r.rec.notice(history.Sequences, "%s drew %s at %s, which had been drawn before", c.node.Name, row[0], history.Format(r.rec.now()))
			}
		}
		if rows, ok := c.ask(orphans); ok && number(rows[0][0]) > 0 {
			r.rec.notice(history.ForeignKeys, "%s showed %s children without a parent at %s", c.node.Name, rows[0][0], history.Format(r.rec.now()))
			return
		}
	}
}

// holdLock gets an advisory lock, signs a row, and goes on writing that row for as long as it has the lock.
func (r *run) holdLock(ctx context.Context, c *client) {
	for sleep(ctx, objectGap) {
		if c.dial() != nil {
			continue
		}
		if _, ok := c.ask("SET lock_timeout = '2s'; SELECT pg_advisory_lock(1, 1)", "55P03"); !ok {
			continue
		}
		me := c.rng.Int64()
		_, ok := c.ask(fmt.Sprintf("UPDATE checked_turn SET holder = %d WHERE k = 1", me))
		for writes := c.rng.IntN(8); ok && writes > 0 && sleep(ctx, objectGap); writes-- {
			var rows [][][]byte
			rows, ok = c.ask("UPDATE checked_turn SET n = n + 1 WHERE k = 1 RETURNING holder")
			if ok && number(rows[0][0]) != me {
				r.rec.notice(history.AdvisoryLocks, "a client of %s committed at %s under a lock that another had committed under since it got it",
					c.node.Name, history.Format(r.rec.now()))
			}
		}
		// Some leave with a commit on its way, which must not land in the next holder's turn.
		if ok && c.rng.IntN(4) == 0 {
			c.pg.Frontend().SendQuery(&pgproto3.Query{String: fmt.Sprintf("UPDATE checked_turn SET holder = %d WHERE k = 1", me)})
			_ = c.pg.Frontend().Flush() // Whether it arrives makes no difference.
			c.close()
		}
		c.ask("SELECT pg_advisory_unlock(1, 1)")
	}
}

// listen expects the commits of holdLock to be told in order, with none left out, for as long as a connection lasts.
func (r *run) listen(ctx context.Context, c *client) {
	for sleep(ctx, objectGap) {
		if _, err := c.query("listen", "LISTEN checked_turn"); err != nil {
			continue
		}
		for last := int64(0); ; {
			message, err := c.pg.ReceiveMessage(ctx)
			if err != nil {
				break
			}
			if told, ok := message.(*pgproto3.NotificationResponse); ok {
				n := number([]byte(told.Payload))
				if last != 0 && n != last+1 {
					r.rec.notice(history.Notifications, "%s told of commit %d after commit %d, at %s", c.node.Name, n, last, history.Format(r.rec.now()))
				}
				last = n
			}
		}
		c.close()
	}
}
