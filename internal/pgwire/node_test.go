package pgwire_test

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"tidewater/internal/nowait"
	"tidewater/internal/pgwire"
	"tidewater/internal/sql/session"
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

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}
