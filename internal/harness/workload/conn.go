package workload

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
)

const (
	int4OID = pgtype.Int4OID
	int8OID = pgtype.Int8OID
)

var statements = [opCount]pgproto3.Parse{
	opTap:        {Name: "tap", Query: "SELECT tap($1, $2, $3)", ParameterOIDs: []uint32{int8OID, int8OID, int4OID}},
	opTopUp:      {Name: "top_up", Query: "SELECT top_up($1, $2, $3, $4)", ParameterOIDs: []uint32{int8OID, int8OID, int8OID, int8OID}},
	opTransfer:   {Name: "transfer", Query: "SELECT transfer($1, $2, $3, $4)", ParameterOIDs: []uint32{int8OID, int8OID, int8OID, int8OID}},
	opInspect:    {Name: "inspect", Query: "SELECT inspect($1, $2)", ParameterOIDs: []uint32{int8OID, int4OID}},
	opRead:       {Name: "read", Query: "SELECT balance FROM cards WHERE id = $1", ParameterOIDs: []uint32{int8OID}},
	opDraw:       {Name: "draw", Query: "SELECT draw($1)", ParameterOIDs: []uint32{int4OID}},
	opAttempts:   {Name: "attempts", Query: "SELECT attempts FROM tidewater.last_transaction()"},
	opBegin:      {Name: "begin", Query: "BEGIN"},
	opLock:       {Name: "lock", Query: "SELECT balance FROM cards WHERE id = $1 FOR UPDATE", ParameterOIDs: []uint32{int8OID}},
	opSetBalance: {Name: "set_balance", Query: "UPDATE cards SET balance = $2 WHERE id = $1", ParameterOIDs: []uint32{int8OID, int8OID}},
	opAddEntry:   {Name: "add_entry", Query: "INSERT INTO entries VALUES ($1, $2, 'top_up', $3, 0, $4)", ParameterOIDs: []uint32{int8OID, int8OID, int8OID, int8OID}},
	opCommit:     {Name: "commit", Query: "COMMIT"},
	opRollback:   {Name: "rollback", Query: "ROLLBACK"},
}

var errNotSent = errors.New("the connection was closed before the request was sent")

// A conn carries timed traffic, one statement at a time. pgconn opens it, and from then on it is
// driven through pgx's codec directly, so that a request needs no timer, context or allocation.
// To interrupt one, another goroutine closes it.
type conn struct {
	node   *node
	socket net.Conn
	wire   *pgproto3.Frontend
	closed atomic.Bool
	// calls is odd while a statement is in flight. The watchdog finds stuck ones by it.
	calls atomic.Uint32
	// inTransaction is as the server last reported it.
	inTransaction bool

	bind   pgproto3.Bind
	params [4][]byte
	space  [4][8]byte
}

var (
	executeMessage = &pgproto3.Execute{}
	syncMessage    = &pgproto3.Sync{}
)

// dial connects to a node and greets it.
func dial(ctx context.Context, n *node, g *greeting) (*conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	pg, err := pgconn.ConnectConfig(ctx, n.config)
	if err != nil {
		return nil, err
	}
	for _, setting := range g.settings {
		if err := pg.Exec(ctx, setting).Close(); err != nil {
			pg.Close(ctx)
			return nil, fmt.Errorf("%s: %w", setting, err)
		}
	}
	hijacked, err := pg.Hijack()
	if err != nil {
		pg.Close(ctx)
		return nil, err
	}
	c := &conn{node: n, socket: hijacked.Conn, wire: hijacked.Frontend}
	c.bind.ParameterFormatCodes, c.bind.ResultFormatCodes = binaryFormat, binaryFormat
	defer context.AfterFunc(ctx, c.close)()
	for _, statement := range g.statements {
		c.wire.SendParse(statement)
	}
	if _, err := c.exchange(nil); err != nil {
		c.close()
		return nil, fmt.Errorf("preparing statements at %s: %w", n.name, err)
	}
	return c, nil
}

// call runs a prepared statement, and returns the number or boolean that it answers.
func (c *conn) call(o op, args ...int64) (int64, error) {
	for i, arg := range args {
		binary.BigEndian.PutUint64(c.space[i][:], uint64(arg))
		c.params[i] = c.space[i][:]
		if statements[o].ParameterOIDs[i] == int4OID {
			c.params[i] = c.space[i][4:]
		}
	}
	c.bind.PreparedStatement, c.bind.Parameters = statements[o].Name, c.params[:len(args)]
	return c.execute(&c.bind, nil)
}

// execute is like exchange, for one statement.
func (c *conn) execute(bind *pgproto3.Bind, row func(values [][]byte)) (int64, error) {
	c.wire.SendBind(bind)
	c.wire.SendExecute(executeMessage)
	c.calls.Add(1)
	defer c.calls.Add(1)
	return c.exchange(row)
}

// exchange sends what is buffered with a Sync, and reads up to its answer. It hands the rows to row, or if
// that is nil returns the last one's number. It closes the connection if that breaks.
func (c *conn) exchange(row func(values [][]byte)) (answer int64, failure error) {
	c.wire.SendSync(syncMessage)
	if c.wire.Flush() != nil {
		c.close()
		return 0, errNotSent // nothing commits without the Sync, which comes last
	}
	for {
		message, err := c.wire.Receive()
		if err != nil {
			c.close()
			return 0, err
		}
		switch m := message.(type) {
		case *pgproto3.DataRow:
			if row != nil {
				row(m.Values)
			} else {
				answer = integer(m.Values[0])
			}
		case *pgproto3.ErrorResponse:
			failure = pgconn.ErrorResponseToPgError(m)
			if m.Severity == "FATAL" {
				c.close()
				return 0, failure
			}
		case *pgproto3.ReadyForQuery:
			c.inTransaction = m.TxStatus != 'I'
			return answer, failure
		}
	}
}

func (c *conn) close() {
	if !c.closed.Swap(true) {
		c.socket.Close()
		c.node.forget(c)
	}
}
