package check

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/harness/check/history"
)

// client sends planned transactions over one connection.
type client struct {
	conn
	rng  *rand.Rand
	keys *keyspace
}

// protocol is one of the three ways in which drivers send a statement.
type protocol int

const (
	simple protocol = iota
	unnamed
	prepared
)

// run makes one attempt at p. It returns nil if the attempt could not even be sent.
func (c *client) run(p plan) *history.Txn {
	if c.dial() != nil {
		return nil
	}
	way := protocol(c.rng.IntN(3))
	switch {
	case p.form == history.Script:
		way = simple
	case p.form == history.Pipeline && way == simple:
		way = prepared
	}
	if way == prepared && !c.prepareAll(p) || !c.configure(p) {
		return nil
	}
	if p.form == history.Interactive {
		if _, err := c.queryHere("begin", beginSQL(p.level)); err != nil {
			return nil
		}
	}

	a := &attempt{rec: c.rec, txn: c.rec.begin(c.node, p.form, p.level), appended: map[history.Key]int32{}}
	t := a.txn
	t.Name, t.MayConflict, t.Replays = p.name, p.mayConflict, p.replays
	if p.form == history.Interactive {
		c.converse(a, p, way)
	} else {
		c.sendWhole(a, p, way)
	}
	t.End = c.rec.now()
	t.Invited = t.Invited || p.nameSpent && t.Code == "23505" || p.timeout > 0 && (t.Code == "57014" || t.Code == "40003")
	if t.Result == history.OK && p.form != history.Probe {
		c.keys.acknowledge(a.appended)
	}
	c.tidy(p, t)
	return t
}

func beginSQL(level history.Level) string {
	switch level {
	case history.RepeatableRead:
		return "BEGIN ISOLATION LEVEL REPEATABLE READ"
	case history.Stale:
		return "BEGIN READ ONLY"
	default:
		return "BEGIN"
	}
}

// configure makes the settings that p needs, and reports whether it could.
func (c *client) configure(p plan) bool {
	set := func(wanted bool, format string, value any) bool {
		if !wanted {
			return true
		}
		_, err := c.queryHere("set", fmt.Sprintf(format, value))
		return err == nil
	}
	return set(p.level == history.Stale, "SET tidewater.max_staleness = '%v'", history.MaxStaleness) &&
		set(p.replays, "SET tidewater.replay = %v", true) &&
		set(p.name != "", "SET tidewater.next_name = '%s'", p.name) &&
		set(p.timeout > 0, "SET statement_timeout = %d", p.timeout.Milliseconds())
}

// prepareAll prepares p's statements beforehand, so that a pipeline is one message.
func (c *client) prepareAll(p plan) bool {
	rehearsal := &attempt{txn: &history.Txn{}}
	return !slices.ContainsFunc(p.steps, func(s step) bool { return c.prepare(s(rehearsal).sql) != nil })
}

// tidy leaves the session as it was before p, and asks for the timestamps of what committed.
// A request that fails here is recorded and closes the connection, which tidies it too.
func (c *client) tidy(p plan, t *history.Txn) {
	if p.timeout > 0 {
		c.close() // under a short timeout, even the SET that ends it could be cancelled
		return
	}
	if c.pg.TxStatus() != 'I' {
		_, _ = c.queryHere("rollback", "ROLLBACK")
	}
	if t.Result == history.OK {
		rows, err := c.queryHere("last_transaction", "SELECT start_ts, commit_ts, attempts FROM tidewater.last_transaction()")
		if len(rows) == 1 && len(rows[0]) == 3 {
			t.StartTS, t.CommitTS = number(rows[0][0]), number(rows[0][1])
			t.Replayed = p.replays && number(rows[0][2]) > int64(p.conflicts+1)
		}
		if err == nil && t.StartTS == 0 {
			c.rec.notice(history.OneOrder, "after %v, tidewater.last_transaction gave %q", t, rows)
		}
	}
	if p.replays {
		_, _ = c.queryHere("set", "RESET tidewater.replay")
	}
	if p.level == history.Stale {
		_, _ = c.queryHere("set", "SET tidewater.max_staleness = '0'")
	}
}

// converse sends one statement at a time, and now and then rolls back instead of committing.
func (c *client) converse(a *attempt, p plan, way protocol) {
	for _, next := range p.steps {
		if !c.exchange(a, way, 0, next(a)) {
			return
		}
	}
	if c.rng.IntN(20) == 0 {
		c.exchange(a, simple, 0, command("ROLLBACK"))
		return
	}
	a.txn.Submitted = c.rec.now()
	if c.exchange(a, simple, p.hangUp, command("COMMIT")) {
		a.txn.Result = history.OK
	}
}

// sendWhole sends a one-message transaction, with its own BEGIN and COMMIT if it needs or draws them.
func (c *client) sendWhole(a *attempt, p plan, way protocol) {
	var statements []statement
	for _, next := range p.steps {
		statements = append(statements, next(a))
	}
	if len(statements) > 1 && (p.level != history.Serializable || c.rng.IntN(2) == 0) {
		statements = slices.Concat([]statement{command(beginSQL(p.level))}, statements, []statement{command("COMMIT")})
	}
	a.txn.Submitted = c.rec.now()
	if c.exchange(a, way, p.hangUp, statements...) {
		a.txn.Result = history.OK
	}
}

// exchange sends statements as one message and records all that comes back, also the rows that
// precede an error: the client has seen them. It reports whether there was no error.
func (c *client) exchange(a *attempt, way protocol, hangUp time.Duration, statements ...statement) bool {
	t := a.txn
	for _, s := range statements {
		t.Writes = append(t.Writes, s.writes...)
		t.Steps = strings.TrimSpace(t.Steps + " " + s.label)
	}
	wait := patience
	if hangUp > 0 {
		wait = hangUp
	}
	ctx, cancel := context.WithTimeout(context.Background(), wait)
	defer cancel()
	sent := c.rec.now()
	results, err := c.send(ctx, way, statements).ReadAll()
	now := c.rec.now()
	t.Slowest = max(t.Slowest, now-sent)

	for i, result := range results[:min(len(results), len(statements))] {
		s := statements[i]
		// Rows count only with their command tag, since one that is missing must mean that it is absent.
		if result.Err != nil || result.CommandTag.String() == "" || s.answered == nil {
			continue
		}
		if slices.ContainsFunc(result.Rows, func(row [][]byte) bool { return len(row) != s.columns }) {
			c.rec.notice(history.Errors, "%v at %s sent %s and got %q", t.ID, t.Node, s.sql, result.Rows)
			continue
		}
		s.answered(result.Rows)
	}
	if err == nil && len(results) != len(statements) {
		c.rec.notice(history.Errors, "%v at %s sent %d statements and got %d results", t.ID, t.Node, len(statements), len(results))
	}
	if err != nil {
		conclude(t, err)
		if hangUp > 0 && t.Code == history.NoAnswer {
			t.Code, t.Invited = history.HungUp, true
		}
		if i := slices.IndexFunc(statements, func(s statement) bool { return s.invites == t.Code }); i >= 0 {
			t.Invited = true
			a.add(statements[i].implies)
		}
	}
	switch {
	case len(t.Reads) > 0 && t.Snapshot == history.Never:
		t.Snapshot, t.FirstReads = now, len(t.Reads)
	case len(t.Reads) > 0 && statements[0].locks && err == nil:
		t.Moved = now
	}
	return err == nil
}

func (c *client) send(ctx context.Context, way protocol, statements []statement) *pgconn.MultiResultReader {
	if way == simple {
		texts := make([]string, len(statements))
		for i, s := range statements {
			texts[i] = s.inline()
		}
		return c.pg.Exec(ctx, strings.Join(texts, "; "))
	}
	var batch pgconn.Batch
	for _, s := range statements {
		params := make([][]byte, len(s.args))
		for i, arg := range s.args {
			params[i] = fmt.Append(nil, arg)
		}
		if name := c.prepared[s.sql]; way == prepared && name != "" {
			batch.ExecPrepared(name, params, nil, nil)
		} else {
			batch.ExecParams(s.sql, params, nil, nil, nil)
		}
	}
	return c.pg.ExecBatch(ctx, &batch)
}

// inline returns the statement with its arguments as literals. They hold only digits and spaces.
func (s statement) inline() string {
	sql := s.sql
	for i, arg := range s.args {
		literal := fmt.Sprint(arg)
		if _, text := arg.(string); text {
			literal = "'" + literal + "'"
		}
		sql = strings.ReplaceAll(sql, fmt.Sprintf("$%d", i+1), literal)
	}
	return sql
}
