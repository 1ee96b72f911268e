package workload

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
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
	opRecent:     {Name: "recent", Query: recentQuery, ParameterOIDs: []uint32{int8OID}},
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

// A conn carries timed traffic, one statement at a time. pgconn opens it, and unless it is a stock one it is from
// then on driven through pgx's codec directly, so that a request needs no timer, context or allocation.
// To interrupt one, another goroutine closes it.
type conn struct {
	node   *node
	socket net.Conn
	// A stock connection has no wire. That of a loop has one only while it needs it.
	wire  *codec
	stock *stockConn
	// polled lies beneath socket, if a loop is to drive the connection.
	polled *polledSocket
	closed atomic.Bool
	// calls is odd while a statement is in flight. The watchdog finds stuck ones by it.
	calls atomic.Uint32
	// inTransaction is as the server last reported it.
	inTransaction bool
	// answer and failure are what has come so far for the statement in flight.
	answer  int64
	failure error
	// answers has the number of each row, of which answer is the last.
	answers []int64

	bind   pgproto3.Bind
	params [4][]byte
	space  [4][uuidBytes]byte
	// uuids is as in its greeting.
	uuids bool
}

// A codec is pgx's, on a socket that can be exchanged between messages.
type codec struct {
	*pgproto3.Frontend
	io.ReadWriter
}

func newCodec(socket io.ReadWriter) *codec {
	c := &codec{ReadWriter: socket}
	c.Frontend = pgproto3.NewFrontend(c, c)
	return c
}

var (
	executeMessage = &pgproto3.Execute{}
	syncMessage    = &pgproto3.Sync{}
)

// dial connects to a node and greets it.
func dial(ctx context.Context, n *node, g *greeting) (*conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	c, config := &conn{node: n, uuids: g.uuids}, *n.config
	if g.driver == byLoop {
		config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
			socket, err := n.config.DialFunc(ctx, network, address)
			if err != nil {
				return nil, err
			}
			c.polled = &polledSocket{Conn: socket}
			return c.polled, nil
		}
	}
	pg, err := pgconn.ConnectConfig(ctx, &config)
	if err != nil {
		return nil, err
	}
	c.socket, c.bind.ParameterFormatCodes, c.bind.ResultFormatCodes = pg.Conn(), binaryFormat, binaryFormat
	defer context.AfterFunc(ctx, c.close)()
	if err := c.greet(ctx, pg, g); err != nil {
		c.close()
		return nil, fmt.Errorf("preparing statements at %s: %w", n.name, err)
	}
	return c, nil
}

func (c *conn) greet(ctx context.Context, pg *pgconn.PgConn, g *greeting) (err error) {
	for _, setting := range g.settings {
		if err := pg.Exec(ctx, setting).Close(); err != nil {
			return fmt.Errorf("%s: %w", setting, err)
		}
	}
	if g.driver == byStockPgx {
		c.stock, err = prepareStock(ctx, pg, g.statements)
		return err
	}
	// After a slow write pgconn has a read of its own pending, which would take the next answer.
	if err := pg.SyncConn(ctx); err != nil {
		return err
	}
	if _, err := pg.Hijack(); err != nil {
		return err
	}
	c.wire = newCodec(c.socket)
	for _, statement := range g.statements {
		c.wire.SendParse(statement)
	}
	if err := c.flush(); err != nil {
		return err
	}
	_, err = c.receive(nil)
	return err
}

// bindCall returns the message that gives a prepared statement its arguments. It is valid until the next.
func (c *conn) bindCall(o op, args ...int64) *pgproto3.Bind {
	for i, arg := range args {
		binary.BigEndian.PutUint64(c.space[i][:], uint64(arg))
		switch {
		case c.uuids && i == o.requestParameter():
			c.params[i] = appendUUID(c.space[i][:0], arg)
		case statements[o].ParameterOIDs[i] == int4OID:
			c.params[i] = c.space[i][4:8]
		default:
			c.params[i] = c.space[i][:8]
		}
	}
	c.bind.PreparedStatement, c.bind.Parameters = statements[o].Name, c.params[:len(args)]
	return &c.bind
}

// call runs a prepared statement, and returns the number or boolean that it answers.
func (c *conn) call(o op, args ...int64) (int64, error) {
	return c.execute(c.bindCall(o, args...), nil)
}

// execute sends a statement and receives its answer.
func (c *conn) execute(bind *pgproto3.Bind, row func(values [][]byte)) (int64, error) {
	if c.stock != nil {
		return c.executeStock(bind, row)
	}
	if err := c.send(bind); err != nil {
		return 0, err
	}
	return c.receive(row)
}

func (c *conn) send(bind *pgproto3.Bind) error {
	c.wire.SendBind(bind)
	c.wire.SendExecute(executeMessage)
	return c.flush()
}

// flush sends what is buffered, with a Sync.
func (c *conn) flush() error {
	c.wire.SendSync(syncMessage)
	c.begin()
	if c.wire.Flush() != nil {
		c.close()
		return errNotSent // nothing commits without the Sync, which comes last
	}
	return nil
}

// receive reads up to the answer to a Sync, and closes the connection if that breaks. It hands the rows to row, or
// if that is nil returns the last one's number. After errWouldBlock, another call goes on where this one stopped.
func (c *conn) receive(row func(values [][]byte)) (int64, error) {
	for {
		message, err := c.wire.Receive()
		if errors.Is(err, errWouldBlock) {
			return 0, errWouldBlock
		} else if err != nil {
			c.close()
			return 0, err
		}
		switch m := message.(type) {
		case *pgproto3.DataRow:
			c.addRow(m.Values, row)
		case *pgproto3.ErrorResponse:
			c.failure = pgconn.ErrorResponseToPgError(m)
			if m.Code == shuttingDown {
				c.node.draining.Store(true)
			}
			if m.Severity == "FATAL" {
				c.close()
				return 0, c.failure
			}
		case *pgproto3.ReadyForQuery:
			c.end(m.TxStatus)
			return c.answer, c.failure
		}
	}
}

func (c *conn) begin() {
	c.answer, c.answers, c.failure = 0, c.answers[:0], nil
	c.calls.Add(1)
}

func (c *conn) addRow(values [][]byte, row func(values [][]byte)) {
	if row != nil {
		row(values)
	} else {
		c.answer = integer(values[0])
		c.answers = append(c.answers, c.answer)
	}
}

func (c *conn) end(transactionStatus byte) {
	c.inTransaction = transactionStatus != 'I'
	c.calls.Add(1)
}

func (c *conn) close() {
	if !c.closed.Swap(true) {
		c.socket.Close()
		c.node.forget(c)
	}
}
