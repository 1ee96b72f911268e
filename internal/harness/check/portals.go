package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"tidewater/internal/harness/check/history"
)

// A round of copyInParts has sourceRows, of which one in numberEvery holds a number.
const sourceRows, numberEvery = 200, 10

// fetch asks a portal for some rows, as a driver with a fetch size does, and returns their first column. If sql is not
// empty, it opens the portal first.
func (c *conn) fetch(sql string, limit int) (values []int64, more, ok bool) {
	ok = c.interact("fetch "+sql, func(ctx context.Context) (failure error) {
		frontend := c.pg.Frontend()
		if sql != "" {
			frontend.SendParse(&pgproto3.Parse{Query: sql})
			frontend.SendBind(&pgproto3.Bind{DestinationPortal: "parts"})
		}
		frontend.SendExecute(&pgproto3.Execute{Portal: "parts", MaxRows: uint32(limit)})
		frontend.SendSync(&pgproto3.Sync{})
		if err := frontend.Flush(); err != nil {
			return err
		}
		for {
			message, err := c.pg.ReceiveMessage(ctx)
			switch message := message.(type) {
			case nil:
				return errors.Join(err, failure)
			case *pgproto3.DataRow:
				values = append(values, number(message.Values[0]))
			case *pgproto3.PortalSuspended:
				more = true
			case *pgproto3.ErrorResponse:
				failure = pgconn.ErrorResponseToPgError(message)
			case *pgproto3.ReadyForQuery:
				return failure
			}
		}
	})
	return values, more, ok
}

// say runs a statement of an interactive transaction, and reports whether that is still open, or has committed.
func (c *conn) say(sql string) bool {
	return c.interact(sql, func(ctx context.Context) error { return c.pg.Exec(ctx, sql).Close() })
}

// copyInParts writes between the fetches of a query, rows that it has yet to look for. The query must see none of
// that, and the commit must keep all of it.
func (r *run) copyInParts(c, partner *client, round int64) {
	fill := "INSERT INTO checked_sources SELECT %d, g, CASE WHEN g %% %d = 0 THEN '5' ELSE 'none' END FROM generate_series(1, %d) g"
	if _, ok := partner.ask(fmt.Sprintf(fill, round, numberEvery, sourceRows)); !ok || !c.say(beginSQL(oneOf(c.rng, history.Serializable, history.RepeatableRead))) {
		return
	}
	var fetched []int64
	sql := fmt.Sprintf(`SELECT coalesce((SELECT c.k FROM checked_copies c WHERE c.round = s.round AND c.k = s.k - %d), s.k)
		FROM checked_sources s WHERE round = %d AND checked_is_number(amount) ORDER BY s.k`, numberEvery, round)
	for more := true; more; sql = "" {
		part, suspended, ok := c.fetch(sql, 1+c.rng.IntN(4))
		if !ok {
			return
		}
		for _, k := range part {
			if fetched = append(fetched, k); k != int64(len(fetched)*numberEvery) || k > sourceRows {
				c.wrong(history.SnapshotIsolation, "a query that was fetched in parts gave %v, and not every %dth row up to %d", fetched, numberEvery, sourceRows)
				c.close()
				return
			}
			if !c.say(fmt.Sprintf("INSERT INTO checked_copies VALUES (%d, %d); INSERT INTO checked_sources VALUES (%[1]d, %[2]d + %d, '5')", round, k, sourceRows)) {
				return
			}
		}
		more = suspended && c.rng.IntN(8) > 0
		if !suspended && len(fetched) != sourceRows/numberEvery {
			c.wrong(history.SnapshotIsolation, "a query that was fetched in parts ended after %v", fetched)
		}
	}
	if c.say("COMMIT") {
		partner.require(history.Saved, fmt.Sprintf("SELECT count(*) FROM checked_copies WHERE round = %d", round), fmt.Sprint(len(fetched)))
		partner.ask(fmt.Sprintf("DELETE FROM checked_sources WHERE round = %d", round))
	}
	time.Sleep(10 * objectGap) // A round is large beside the other clients' requests.
}

// skewThroughPortal makes write skew. One transaction sees a person on call, through a portal that it does not read to its
// end, and adds row 0. The other sees no row 0, and takes that person off call. They must not both commit.
func (r *run) skewThroughPortal(c, partner *client, round int64) {
	if _, ok := c.ask(fmt.Sprintf("INSERT INTO checked_duties SELECT %d, g, true FROM generate_series(1, 3) g", round)); !ok || !c.say("BEGIN") {
		return
	}
	// Its notices are so long that the node stops the query soon after the row that was asked for.
	sql := "SELECT k FROM checked_duties WHERE round = %d AND on_call AND NOT checked_is_number(repeat('none', 50 * k)) ORDER BY k"
	seen, _, ok := c.fetch(fmt.Sprintf(sql, round), 1)
	if !ok {
		return
	}
	leave := "UPDATE checked_duties SET on_call = false WHERE round = %d AND k = 1 AND (SELECT on_call FROM checked_duties WHERE round = %[1]d AND k = 0) IS NULL RETURNING k"
	left, _ := partner.ask(fmt.Sprintf(leave, round))
	if c.rng.IntN(2) == 0 {
		c.pg.Frontend().SendClose(&pgproto3.Close{ObjectType: 'P', Name: "parts"}) // It goes out with the next statement.
	}
	if !c.say(fmt.Sprintf("INSERT INTO checked_duties VALUES (%d, 0, false); COMMIT", round)) {
		c.close() // The next round would count as its retry, and in the end reserve the table against its own partner.
	} else if len(left) > 0 && slices.Equal(seen, []int64{1}) {
		c.wrong(history.Serializability, "two transactions of round %d committed, though each had read what the other then changed, one through a portal", round)
	}
}
