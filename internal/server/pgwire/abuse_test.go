package pgwire_test

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"tidewater/internal/server/pgwire"
)

const endless = "SELECT count(*) FROM generate_series(1, 1000000) a, generate_series(1, 1000000) b"

func TestBrokenFramingEndsTheConnection(t *testing.T) {
	n := start(t, false, nil)
	for data, want := range map[string]string{
		"?\x00\x00\x00\x04": "FATAL 08P01",
		"Q\x00\x00\x00\x03": "FATAL 08P01",
		"Q\x7f\xff\xff\xff": "FATAL 54000",
	} {
		c := connect(t, n.url)
		if c.write([]byte(data)); c.lastWords() != want {
			t.Errorf("%q did not give %s", data, want)
		}
	}
	for data, want := range map[string]string{
		"GET ":                                 "FATAL 08P01",
		"\x00\x00\x00\x08\x00\x02\x00\x00":     "FATAL 0A000",
		"\x00\x00\x00\x09\x00\x03\x00\x00\x00": "FATAL 28000",
		"\x00\x00\x00\x0c\x00\x03\x00\x00user": "FATAL 08P01",
	} {
		c := dial(t, n)
		if c.write([]byte(data)); c.lastWords() != want {
			t.Errorf("%q at the start did not give %s", data, want)
		}
	}
}

func TestMalformedMessageFailsOnlyItsRequest(t *testing.T) {
	c := connect(t, start(t, false, nil).url)
	c.must("CREATE TABLE t (id int)")
	for _, bad := range [][]byte{
		frame('P', "no end"),
		frame('B', "\x00\x00\x00\x00\x00\x01\x7f\xff\xff\xff"),
		frame('B', "\x00\x00\x00\x01\x00\x07\x00\x00\x00\x00"),
		frame('D', "X\x00"),
		frame('E', "\x00\x00\x00\x00\x00 and more"),
	} {
		for _, line := range []string{"Parse -: INSERT INTO t VALUES (1)", "Bind - -", "Execute -"} {
			c.Send(parseMessage(line))
		}
		if err := c.Flush(); err != nil {
			t.Fatal(err)
		}
		c.write(bad)
		c.expect("ERROR 08P01\nReady I", "Sync")
	}
	c.expect("(0)", "SELECT count(*) FROM t")
}

func TestMessagesMayBeSplitAnywhereAndBeLarge(t *testing.T) {
	c := connect(t, start(t, true, nil).url)
	for _, b := range frame('Q', "SELECT 'split'\x00") {
		c.write([]byte{b})
	}
	c.expect("(split)", "Await Ready")
	c.must("CREATE TABLE t (v text)")
	for _, size := range []int{990, 1024, 70_000, 5 << 20} {
		value := strings.Repeat("x", size)
		c.expect("("+value+")", "Parse -: INSERT INTO t VALUES ($1) RETURNING v", "Bind - -: "+value, "Execute -", "Sync")
	}
}

func TestConnectionsAreLimited(t *testing.T) {
	n := start(t, false, func(o *pgwire.Options) { o.MaxConnections = 2 })
	first, second := connect(t, n.url), connect(t, n.url)
	if _, err := pgconn.Connect(t.Context(), n.url); code(err) != "53300" {
		t.Fatalf("a third connection gave %v", err)
	}

	// A full node still takes cancel requests, if they have the key.
	second.begin(n, endless)
	request, _ := second.cancel.Encode(nil)
	dial(t, n).write(request)
	second.expect("ERROR 57014", "Await Ready")
	second.expect("(1)", "SELECT 1")

	first.conn.Close()
	eventually(t, "the node sees the connection end", func() bool { return n.Connections() == 1 })
	connect(t, n.url).must("SELECT 1")
}

func TestOneRoleCannotTakeAllConnections(t *testing.T) {
	n := start(t, false, func(o *pgwire.Options) { o.MaxConnections = 64 })
	greedy := strings.Replace(n.url, "tidewater@", "greedy@", 1)
	for range 60 {
		connect(t, greedy)
	}
	if _, err := pgconn.Connect(t.Context(), greedy); code(err) != "53000" {
		t.Fatalf("a connection beyond the role's share gave %v", err)
	}
	connect(t, n.url).must("SELECT 1")
}

func TestFloodOfSilentConnectionsKeepsNoClientOut(t *testing.T) {
	n := start(t, false, func(o *pgwire.Options) { o.MaxConnections, o.LoginTimeout = 2, time.Hour })
	earlier, oldest := connect(t, n.url), dial(t, n)
	for range 500 {
		dial(t, n)
	}
	oldest.lastWords()
	connect(t, n.url).must("SELECT 1")
	earlier.must("SELECT 1")
}

func TestCancelNeedsTheKeyAndARunningStatement(t *testing.T) {
	n := start(t, false, nil)
	c := connect(t, n.url)
	cancel := func(request pgproto3.CancelRequest) { sendCancel(t, n, request) }
	cancel(c.cancel)
	c.expect("(100000)", "SELECT count(*) FROM generate_series(1, 100000)")

	c.must("CREATE TABLE t (id int)")
	c.must("BEGIN; INSERT INTO t VALUES (1); SAVEPOINT a")
	c.write(frame('Q', "DO $$ BEGIN RAISE NOTICE '%', repeat('x', 70000); PERFORM generate_series(1, 3); RAISE NOTICE 'y'; LOOP END LOOP; END $$\x00"))
	c.exchange("Await NOTICE")
	cancel(c.cancel)
	c.expect("ERROR 57014\nReady E", "Await Ready")
	c.expect("(1)", "ROLLBACK TO a; COMMIT; SELECT count(*) FROM t")

	c.begin(n, "SELECT count(*) FROM generate_series(1, 3000000)")
	cancel(pgproto3.CancelRequest{ProcessID: c.cancel.ProcessID, SecretKey: []byte("none")})
	c.expect("(3000000)", "Await Ready")
}

func TestSilentClientsAreDropped(t *testing.T) {
	n := start(t, false, func(o *pgwire.Options) { o.LoginTimeout, o.WriteTimeout = time.Second, 100*time.Millisecond })
	dial(t, n).lastWords()

	deaf := connect(t, n.url)
	deaf.begin(n, "SELECT repeat('x', 1000) FROM generate_series(1, 1000000) a, generate_series(1, 1000000) b")
	eventually(t, "the client that never reads is dropped", func() bool { return n.Connections() == 0 })

	idle := connect(t, n.url)
	idle.must("SET idle_in_transaction_session_timeout = 50")
	idle.must("BEGIN; SELECT 1")
	if got := idle.lastWords(); got != "FATAL 25P03" {
		t.Errorf("an abandoned transaction ended with %q", got)
	}
}

// The end of a connection that arrives together with its last bytes raises no event of its own.
func TestClientThatLeavesInMidMessageIsNoticed(t *testing.T) {
	n := start(t, false, nil)
	for range 200 {
		c := connect(t, n.url)
		c.write([]byte("Q\x00\x00"))
		c.conn.Close()
	}
	eventually(t, "all connections have ended", func() bool { return n.Connections() == 0 })
}

func TestStatementEndsWithItsClient(t *testing.T) {
	n := start(t, false, nil)
	c := connect(t, n.url)
	c.begin(n, endless)
	c.conn.Close()
	eventually(t, "the statement has ended", func() bool { return n.Connections() == 0 })
}

func TestShutdownLetsTransactionsFinish(t *testing.T) {
	n := start(t, false, nil)
	idle, working, stuck := connect(t, n.url), connect(t, n.url), connect(t, n.url)
	working.must("CREATE TABLE t (id int)")
	working.must("BEGIN; INSERT INTO t VALUES (1)")
	stuck.begin(n, endless)

	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	done := make(chan error)
	go func() { done <- n.Shutdown(ctx) }()
	if got := idle.lastWords(); got != "FATAL 57P01" {
		t.Errorf("the idle connection got %q", got)
	}
	working.expect("COMMIT\nReady I", "COMMIT")
	if got := working.lastWords(); got != "FATAL 57P01" {
		t.Errorf("after its transaction the connection got %q", got)
	}
	giveUp()
	if err := <-done; !errors.Is(err, context.Canceled) {
		t.Errorf("Shutdown gave %v", err)
	}
	if _, err := io.ReadAll(stuck.conn); err != nil {
		t.Errorf("the stuck connection was not closed: %v", err)
	}
}
