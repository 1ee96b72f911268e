package pgwire_test

import (
	"bytes"
	"crypto/tls"
	"net"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"tidewater/internal/server/pgwire"
)

// sendCancel returns when the node has dealt with the request.
func sendCancel(t *testing.T, n *node, request pgproto3.CancelRequest) {
	data, _ := request.Encode(nil) // Only a huge key fails.
	other := dial(t, n)
	other.write(data)
	other.lastWords()
}

func TestLateCancelSparesTheNextStatement(t *testing.T) {
	n := start(t, false, nil)
	c := connect(t, n.url)
	count := []string{"Parse -: SELECT count(*) FROM generate_series(1, 100000)", "Bind - -", "Execute -"}
	for _, first := range []string{"SELECT 1", "BEGIN"} {
		c.must("Parse -: "+first, "Bind - -", "Execute -", "Flush", "Await "+first)
		sendCancel(t, n, c.cancel)
		c.expect("(100000)", append(count, "Sync")...)
	}
}

func TestReplicationMayBeTurnedOff(t *testing.T) {
	n := start(t, false, nil)
	for value, want := range map[string]string{"false": "", "0": "", "off": "", "NO": "", "true": "0A000", "database": "", "maybe": "22023"} {
		conn, err := pgconn.Connect(t.Context(), n.url+"&replication="+value)
		if err == nil {
			conn.Close(t.Context())
		}
		if code(err) != want || (err == nil) != (want == "") {
			t.Errorf("replication=%s gave %v, want %q", value, err, want)
		}
	}
}

func TestDirectTLS(t *testing.T) {
	n := start(t, false, func(o *pgwire.Options) { o.TLS = testTLS() })
	connect(t, strings.Replace(n.url, "prefer", "require&sslnegotiation=direct", 1)).expect("(1)", "SELECT 1")

	unnamed := tls.Client(dial(t, n).conn, &tls.Config{InsecureSkipVerify: true})
	if got := (&client{Frontend: pgproto3.NewFrontend(unnamed, unnamed), t: t}).lastWords(); got != "FATAL 08P01" {
		t.Errorf("a client that named no protocol got %q", got)
	}
	if tls.Client(dial(t, n).conn, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}}).Handshake() == nil {
		t.Error("a client of another protocol was let in")
	}
}

func TestOnlyAClientThatSaysGoodbyeHasItsStatementFinished(t *testing.T) {
	n := start(t, false, func(o *pgwire.Options) { o.TLS = testTLS() })
	watcher := connect(t, n.url)
	watcher.must("CREATE TABLE t (id int PRIMARY KEY); SELECT pg_advisory_lock(1)")
	polite, hasty, failed := connect(t, n.url), connect(t, n.url), connect(t, n.url)
	polite.begin(n, "INSERT INTO t SELECT 1 FROM pg_advisory_xact_lock_shared(1)")
	polite.write(frame('X', ""))
	hasty.write(append(frame('Q', "INSERT INTO t SELECT 2 FROM pg_advisory_xact_lock_shared(1)\x00"), frame('X', "")...))
	failed.begin(n, "INSERT INTO t SELECT 3 FROM pg_advisory_xact_lock_shared(1)")
	for _, c := range []*client{polite, hasty, failed} {
		c.conn.Close()
	}
	eventually(t, "the statement of the client that failed is stopped", func() bool { return n.Connections() <= 3 })
	watcher.must("SELECT pg_advisory_unlock(1)")
	eventually(t, "the others have ended", func() bool { return n.Connections() == 1 })
	watcher.expect("(1)\n(2)\nSELECT 2", "SELECT * FROM t ORDER BY id")
}

func TestLongInputBeforeAGoodbyeIsRun(t *testing.T) {
	n := start(t, false, nil)
	watcher := connect(t, n.url)
	watcher.must("CREATE TABLE t (memo text); SELECT pg_advisory_lock(1)")
	polite, failed := connect(t, n.url), connect(t, n.url)
	polite.begin(n, "SELECT pg_advisory_xact_lock_shared(1)")
	insert := frame('Q', "INSERT INTO t VALUES ('"+strings.Repeat("x", 1000)+"')\x00")
	polite.write(append(bytes.Repeat(insert, 70), frame('X', "")...))
	if err := polite.conn.(*net.TCPConn).CloseWrite(); err != nil {
		t.Fatal(err)
	}
	failed.begin(n, "SELECT pg_advisory_xact_lock_shared(1)")
	failed.conn.Close()
	eventually(t, "the statement of the client that failed is stopped", func() bool { return n.Connections() <= 2 })
	watcher.must("SELECT pg_advisory_unlock(1)")
	eventually(t, "the other has ended", func() bool { return n.Connections() == 1 })
	watcher.expect("(70)\nSELECT 1", "SELECT count(*) FROM t")
}

func TestNumbersOfLaterReleasesAreRead(t *testing.T) {
	c := connect(t, start(t, false, nil).url)
	c.expect("int4, b int8, c numeric, d int8, e int8, f numeric)\n(1000, 10000000000, 1000.25, -68719476735, 4294967296, 18446744073709551616)",
		"SELECT 1_000 a, 10_000_000_000 b, 1_000.2_5 c, -0xF_FFFF_FFFF d, 0o40000000000 e, 0x1_0000_0000_0000_0000 f")
	c.must("CREATE SEQUENCE s START 10_000_000_000")
}
