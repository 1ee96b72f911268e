package check

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/harness/check/history"
)

const (
	// patience is how long a client waits for an answer: well past the contract's 10 s, so that a
	// late answer can be told from none.
	patience = 15 * time.Second
	// slowAnswer is the wait above which even a request that succeeded outside a transaction is recorded.
	slowAnswer = 5 * time.Second
	// backOff keeps the clients of a node that is down from spinning.
	backOff = 100 * time.Millisecond
)

// conn is one client's connection to one node. It dials again when it has to.
type conn struct {
	rec  *recorder
	node *node

	pg          *pgconn.PgConn
	incarnation int64
	prepared    map[string]string // statement names by their text
}

// dial makes sure that there is a connection to the node's present process. One that a restart broke
// while it was idle would fail long after the fault, and be taken for a violation.
func (c *conn) dial() error {
	incarnation := c.node.incarnation.Load()
	if c.pg != nil && !c.pg.IsClosed() && c.incarnation == incarnation {
		return nil
	}
	c.close()
	c.incarnation, c.prepared = incarnation, map[string]string{}
	return c.service("connect", func(ctx context.Context) (err error) {
		c.pg, err = pgconn.Connect(ctx, c.node.SQL)
		return err
	})
}

func (c *conn) close() {
	if c.pg != nil {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = c.pg.Close(ctx) // the socket is closed whether or not the node heard the goodbye
		c.pg = nil
	}
}

// moveTo points the connection at another node.
func (c *conn) moveTo(n *node) {
	if n != c.node {
		c.close()
		c.node = n
	}
}

// service makes a request that is not one of the workload's transactions. Its errors and its delays
// are judged like any other. After an error the session's state is in doubt, so it is dropped.
func (c *conn) service(what string, request func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	begin := c.rec.now()
	err := request(ctx)
	if end := c.rec.now(); err != nil || end-begin > slowAnswer {
		t := c.rec.begin(c.node, history.Service, history.Serializable)
		t.Steps, t.Begin, t.End, t.Slowest = what, begin, end, end-begin
		conclude(t, err)
	}
	if err != nil {
		c.close()
		time.Sleep(backOff)
	}
	return err
}

// query runs one statement as a service request, and returns its rows.
func (c *conn) query(what, sql string) (rows [][][]byte, err error) {
	if err := c.dial(); err != nil {
		return nil, err
	}
	return c.queryHere(what, sql)
}

// queryHere is query for a statement that means something only on the present connection.
func (c *conn) queryHere(what, sql string) (rows [][][]byte, err error) {
	if c.pg == nil || c.pg.IsClosed() {
		return nil, errors.New("the connection is closed")
	}
	err = c.service(what, func(ctx context.Context) error {
		results, err := c.pg.Exec(ctx, sql).ReadAll()
		if len(results) > 0 {
			rows = results[0].Rows
		}
		return err
	})
	return rows, err
}

func (c *conn) prepare(sql string) error {
	if c.prepared[sql] != "" {
		return nil
	}
	return c.service("prepare", func(ctx context.Context) error {
		c.prepared[sql] = fmt.Sprintf("s%d", len(c.prepared))
		_, err := c.pg.Prepare(ctx, c.prepared[sql], sql, nil)
		return err
	})
}

// conclude sets what a client may conclude from err. Every error response but 40003 promises that
// nothing committed; silence promises nothing.
func conclude(t *history.Txn, err error) {
	var refusal *pgconn.PgError
	switch {
	case err == nil:
		t.Result = history.OK
		return
	case errors.As(err, &refusal):
		t.Result, t.Code, t.Message = history.Failed, refusal.Code, refusal.Message
		if refusal.Code == "40003" {
			t.Result = history.Unknown
		}
		return
	case errors.Is(err, context.DeadlineExceeded):
		t.Code = history.NoAnswer
	default:
		t.Code = history.Broken
	}
	t.Result, t.Message = history.Unknown, err.Error()
	if t.Submitted == history.Never {
		t.Result = history.Failed
	}
}

// number reads an integer column. NULL, or anything else, is 0, which no id, key length or timestamp is.
func number(column []byte) int64 {
	n, _ := strconv.ParseInt(string(column), 10, 64)
	return n
}

// sleep reports whether the whole time passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-ctx.Done():
		return false
	case <-timer.C:
		return true
	}
}
