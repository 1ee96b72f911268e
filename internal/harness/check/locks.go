package check

import (
	"context"
	"fmt"
	"time"

	"tidewater/internal/harness/check/history"
)

// The rows of check_turns are touched only by transactions that begin by locking one. The contract spares those every
// conflict, and says exactly what NOWAIT and SKIP LOCKED must see. One client at each node sends them.

const (
	lockGap = 800 * time.Millisecond
	// One transaction in overstayEvery stays open for overstay, which is longer than any lease.
	overstayEvery, overstay = 16, 2500 * time.Millisecond
)

func (r *run) takeTurns(ctx context.Context, c *client) {
	for sleep(ctx, time.Duration(c.rng.Int64N(int64(2*lockGap)))) {
		if c.dial() != nil {
			continue
		}
		l := &history.Lock{Policy: oneOf(c.rng, history.Waits, history.Waits, history.NoWait, history.SkipLocked), Answered: history.Never}
		if l.Policy != history.SkipLocked {
			l.Wanted = 1 + c.rng.IntN(history.TurnRows)
		}
		if c.rng.IntN(3) == 0 {
			c.lockInOneMessage(l)
		} else {
			c.lockAndAdd(ctx, l)
		}
	}
}

// lockSQL returns the query for a row's key and count.
func lockSQL(l *history.Lock) string {
	if l.Policy == history.SkipLocked {
		return "SELECT k, n FROM check_turns ORDER BY k LIMIT 1 FOR UPDATE SKIP LOCKED"
	}
	return fmt.Sprintf("SELECT k, n FROM check_turns WHERE k = %d FOR UPDATE %s", l.Wanted, l.Policy)
}

func (c *client) beginLocking(form history.Form, level history.Level, l *history.Lock) (*attempt, statement) {
	t := c.rec.begin(c.node, form, level)
	t.Lock, t.MayConflict = l, true
	s := statement{label: "take-turn " + string(l.Policy), sql: lockSQL(l), columns: 2, answered: func(rows [][][]byte) {
		if l.Answered = c.rec.now(); len(rows) > 0 {
			l.Got, l.Saw = int(number(rows[0][0])), number(rows[0][1])
		}
	}}
	return &attempt{rec: c.rec, txn: t}, s
}

func (c *client) lockInOneMessage(l *history.Lock) {
	a, s := c.beginLocking(history.Statement, history.Serializable, l)
	s.sql = fmt.Sprintf("WITH free AS (%s) UPDATE check_turns t SET n = free.n + 1 FROM free WHERE t.k = free.k RETURNING t.k, free.n", s.sql)
	if a.txn.Submitted = a.txn.Begin; c.exchange(a, protocol(c.rng.IntN(2)), 0, s) {
		a.txn.Result = history.OK
	}
	a.txn.End = c.rec.now()
}

// lockAndAdd adds one to the count that it has read.
func (c *client) lockAndAdd(ctx context.Context, l *history.Lock) {
	level, way := oneOf(c.rng, history.Serializable, history.RepeatableRead), protocol(c.rng.IntN(2))
	if _, err := c.queryHere("begin", beginSQL(level)); err != nil {
		return
	}
	a, s := c.beginLocking(history.Interactive, level, l)
	t := a.txn
	if c.exchange(a, way, 0, s) && l.Got != 0 {
		if c.rng.IntN(overstayEvery) == 0 {
			sleep(ctx, overstay)
		}
		sent := c.rec.now()
		if c.exchange(a, way, 0, command("UPDATE check_turns SET n = $2 WHERE k = $1", l.Got, l.Saw+1)) {
			l.WentOn, t.Submitted = sent, c.rec.now()
			if c.exchange(a, way, 0, command("COMMIT")) {
				t.Result = history.OK
			}
		}
	}
	if t.End = c.rec.now(); !c.pg.IsClosed() && c.pg.TxStatus() != 'I' {
		_, _ = c.queryHere("rollback", "ROLLBACK")
	}
}
