package e2e

import (
	"io"
	"net"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"tidewater/internal/harness/lab"
)

// A load balancer takes a cancel request, which has a connection of its own, to any node.
func testCancelReachesItsNode(t *testing.T, l *lab.Lab) {
	east, west, watcher := connect(t, l, "east"), connect(t, l, "west"), connect(t, l, "east")
	pid := east.conn.PgConn().PID()
	cancelAtWest := func(secret []byte) {
		request, err := (&pgproto3.CancelRequest{ProcessID: pid, SecretKey: secret}).Encode(nil)
		check(t, err)
		conn, err := net.Dial("tcp", west.conn.PgConn().Conn().RemoteAddr().String())
		check(t, err)
		defer conn.Close()
		_, err = conn.Write(request)
		check(t, err)
		_, err = io.ReadAll(conn)
		check(t, err)
	}
	// Once its connection has closed, a request can no longer hit anything.
	cancelAtWest(east.conn.PgConn().SecretKey())
	east.must("SELECT pg_sleep(0.3)")

	answer := make(chan string)
	go func() { answer <- east.answer("SELECT pg_sleep(50)") }()
	const state = "SELECT state FROM pg_stat_activity WHERE pid = %d"
	eventually(t, "the statement runs", func() bool { return watcher.answer(state, pid) == "active" })
	cancelAtWest([]byte("none"))
	watcher.expect("active", state, pid)
	cancelAtWest(east.conn.PgConn().SecretKey())
	if got := <-answer; got != "ERROR 57014" {
		t.Errorf("the statement gave %q", got)
	}
}
