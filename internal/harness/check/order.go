package check

import (
	"context"
	"fmt"
	"sync"

	"tidewater/internal/harness/check/history"
)

// These clients keep a ledger whose only order is that of its ids, as applications for PostgreSQL do.

const (
	walletsInUse = 2
	// manyEntries are too many for a rerun beside an adjudicator.
	manyEntries = 600
)

// ledger is what the clients have been told of checked_entries.
type ledger struct {
	// shown has every id, whether or not it was committed, and posted each wallet's running counts that were.
	shown  drawn
	posted [walletsInUse]drawn

	mu sync.Mutex
	// highest is the greatest id whose commit has been acknowledged.
	highest int64
	// postedSince has, for each wallet, when the latest of its acknowledged posts began. Its last entry is no older than that.
	postedSince [walletsInUse]history.Time
}

// notePost takes the beginning of a post that has been acknowledged, and returns the latest so far.
func (l *ledger) notePost(wallet int, began history.Time) history.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.postedSince[wallet] = max(l.postedSince[wallet], began)
	return l.postedSince[wallet]
}

// acknowledge returns the greatest id so far.
func (l *ledger) acknowledge(id int64) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.highest = max(l.highest, id)
	return l.highest
}

// keepLedger draws ids in each way that a transaction can: in one message or several, under a lock, and in bulk.
func (r *run) keepLedger(ctx context.Context, c *client) {
	for sleep(ctx, objectGap) {
		if c.dial() != nil {
			continue
		}
		wallet := c.rng.IntN(walletsInUse)
		post := fmt.Sprintf("SELECT id, n, later FROM checked_post(%d)", wallet)
		const plain = "INSERT INTO checked_entries DEFAULT VALUES RETURNING id"
		sql := "BEGIN; " + oneOf(c.rng, post, post, post, plain, plain,
			"SELECT nextval('checked_entries_id_seq') FROM generate_series(1, 5)",
			fmt.Sprintf("WITH many AS (INSERT INTO checked_entries SELECT FROM generate_series(1, %d) RETURNING id) SELECT id FROM many", manyEntries))
		end := oneOf(c.rng, "COMMIT", "COMMIT", "COMMIT", "ROLLBACK")

		floor, since, began := r.ledger.acknowledge(0), r.ledger.notePost(wallet, 0), r.rec.now()
		var rows [][][]byte
		var ended bool
		if c.rng.IntN(2) == 0 {
			rows, ended = c.ask(sql+"; "+end, "55P03")
		} else if rows, ended = c.ask(sql, "40001", "55P03"); ended {
			_, ended = c.ask(end, "40001")
		}
		committed := ended && end == "COMMIT"
		for _, row := range rows {
			if problem := r.ledger.judge(row, wallet, floor, committed); problem != nil {
				r.rec.notice(problem.Promise, "at %s, %s %s", history.Format(r.rec.now()), c.node.Name, problem.Detail)
				return
			}
			if isPost := len(row) > 1; !isPost || !committed {
				continue
			}
			if r.ledger.notePost(wallet, began); string(row[2]) != "t" {
				fall := history.ClockFall{Node: c.node.Name, Entry: number(row[0]), Begin: since, End: r.rec.now()}
				r.rec.update(func(h *history.History) { h.ClockFalls = append(h.ClockFalls, fall) })
			}
		}
	}
}

// judge takes a row that a transaction was shown. floor is the greatest id that had been acknowledged when it began.
func (l *ledger) judge(row [][]byte, wallet int, floor int64, committed bool) *history.Violation {
	broken := func(promise history.Promise, detail string, args ...any) *history.Violation {
		return &history.Violation{Promise: promise, Detail: fmt.Sprintf(detail, args...)}
	}
	id, isPost := number(row[0]), len(row) > 1
	switch {
	case !l.shown.add(id):
		return broken(history.Sequences, "drew %d, which had been drawn before", id)
	case id <= floor:
		return broken(history.SequenceOrder, "drew %d, although %d had been committed before it began", id, floor)
	case !committed:
		return nil
	case isPost && !l.posted[wallet].add(number(row[1])):
		return broken(history.SequenceOrder, "posted entry %s of wallet %d again, so the highest id was not the latest", row[1], wallet)
	}
	l.acknowledge(id)
	return nil
}
