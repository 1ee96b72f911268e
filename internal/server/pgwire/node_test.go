package pgwire_test

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"tidewater/internal/server/pgwire"
	"tidewater/internal/sql/session"
	"tidewater/internal/transport/nowait"
	"tidewater/internal/txn/txntest"
)

// patience is how long a test waits for what should happen at once.
const patience = 30 * time.Second

// node is a server over a database in memory.
type node struct {
	*pgwire.Server
	db           *txntest.Database
	address, url string
}

// start serves until the test ends. With rerun, one-message transactions are decided from their
// programs by a second engine, as beside the adjudicator of another node.
func start(t testing.TB, rerun bool, configure func(*pgwire.Options)) *node {
	var dbOptions txntest.Options
	if rerun {
		dbOptions.Rerun = session.NewEngine().NewRerun()
	}
	db := txntest.New(dbOptions)
	poller, err := nowait.NewPoller()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(poller.Close)
	opts := pgwire.Options{Engine: session.NewEngine(), Database: db, Poller: poller, Status: func() []byte { return []byte(`{"node": "east-1"}`) }}
	if configure != nil {
		configure(&opts)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	n := &node{Server: pgwire.NewServer(opts), db: db, address: listener.Addr().String()}
	n.url = "postgres://tidewater@" + n.address + "/tidewater?sslmode=prefer"
	served := make(chan error, 1)
	go func() { served <- n.Serve(listener) }()
	t.Cleanup(func() {
		n.Close()
		if err := <-served; err != nil {
			t.Error(err)
		}
	})
	return n
}

// client speaks the protocol message by message.
type client struct {
	*pgproto3.Frontend
	t      testing.TB
	conn   net.Conn
	cancel pgproto3.CancelRequest
}

func connect(t testing.TB, url string) *client {
	t.Helper()
	conn, err := pgconn.Connect(t.Context(), url)
	if err != nil {
		t.Fatal(err)
	}
	return hijack(t, conn)
}

func hijack(t testing.TB, conn *pgconn.PgConn) *client {
	t.Helper()
	// After a slow write pgconn has a read of its own pending, which would take the next answer.
	if err := conn.SyncConn(t.Context()); err != nil {
		t.Fatal(err)
	}
	raw, err := conn.Hijack()
	if err == nil {
		err = raw.Conn.SetDeadline(time.Now().Add(patience))
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { raw.Conn.Close() })
	return &client{
		Frontend: pgproto3.NewFrontend(raw.Conn, raw.Conn), t: t, conn: raw.Conn,
		cancel: pgproto3.CancelRequest{ProcessID: raw.PID, SecretKey: raw.SecretKey},
	}
}

// slowStart is a connection whose writer loses its processor just after the first write.
type slowStart struct {
	net.Conn
	once sync.Once
}

func (c *slowStart) Write(p []byte) (int, error) {
	defer c.once.Do(func() { time.Sleep(100 * time.Millisecond) })
	return c.Conn.Write(p)
}

func TestClientGetsItsRepliesAfterASlowLogin(t *testing.T) {
	n := start(t, true, nil)
	config, err := pgconn.ParseConfig(strings.Replace(n.url, "prefer", "disable", 1))
	if err != nil {
		t.Fatal(err)
	}
	config.DialFunc = func(context.Context, string, string) (net.Conn, error) {
		return &slowStart{Conn: dial(t, n).conn}, nil
	}
	conn, err := pgconn.ConnectConfig(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	hijack(t, conn).expect("42", "SELECT 6 * 7")
}

func (c *client) must(lines ...string) string {
	c.t.Helper()
	replies := c.exchange(lines...)
	if strings.Contains(replies, "ERROR") {
		c.t.Fatalf("%q gave %s", lines, replies)
	}
	return replies
}

// expect fails the test unless the replies to lines contain want.
func (c *client) expect(want string, lines ...string) {
	c.t.Helper()
	if got := c.exchange(lines...); !strings.Contains(got, want) {
		c.t.Fatalf("%.200q gave %.500q, want %q", lines, got, want)
	}
}

// lastWords returns the replies until the server closes the connection.
func (c *client) lastWords() string {
	c.t.Helper()
	var replies []string
	for {
		m, err := c.Receive()
		if timeout, ok := errors.AsType[net.Error](err); ok && timeout.Timeout() {
			c.t.Fatalf("the connection stayed open after %q", replies)
		} else if err != nil {
			return strings.Join(replies, "\n")
		}
		replies = append(replies, formatReply(m))
	}
}

func (c *client) write(data []byte) {
	c.t.Helper()
	if _, err := c.conn.Write(data); err != nil {
		c.t.Fatal(err)
	}
}

// begin sends a query, and waits until it has a snapshot.
func (c *client) begin(n *node, query string) {
	before := n.db.RoundTrips()
	c.write(frame('Q', query+"\x00"))
	eventually(c.t, "the query has begun", func() bool { return n.db.RoundTrips() > before })
}

func frame(kind byte, body string) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{kind}, uint32(len(body)+4)), body...)
}

// dial connects without logging in.
func dial(t *testing.T, n *node) *client {
	conn, err := net.Dial("tcp", n.address)
	if err == nil {
		err = conn.SetDeadline(time.Now().Add(patience))
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return &client{Frontend: pgproto3.NewFrontend(conn, conn), t: t, conn: conn}
}

// code returns the SQLSTATE of an error, or "".
func code(err error) string {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e.Code
	}
	return ""
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}
