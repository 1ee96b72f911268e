package pgwire_test

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater/internal/server/pgwire"
	"tidewater/internal/sql/session"
	"tidewater/internal/txn/txntest"
)

// vocabulary lets one byte stand for a whole message, so that the fuzzer also finds orders of valid
// messages, which changing their bytes rarely would.
var vocabulary = func() (messages [][]byte) {
	lines := []string{
		"Sync", "Flush", "Bind - -", "Bind - s", "Bind p s", "Bind p -", "Bind - -: 1", "Bind p s binary: 2", "Execute -", "Execute - 1",
		"Execute p", "Execute p 1", "Describe S s", "Describe S -", "Describe P p", "Describe P -", "Close S s", "Close P p",
		`CopyData: "8\n"`, `CopyData: "x"`, "CopyDone", "CopyFail: no",
	}
	for _, sql := range []string{
		"BEGIN", "BEGIN READ ONLY", "COMMIT", "COMMIT AND CHAIN", "ROLLBACK", "SAVEPOINT a", "ROLLBACK TO a", "RELEASE a", ";",
		"SELECT * FROM t", "SELECT 1 / (2 - id) FROM t", "SELECT * FROM t WHERE id > $1", "INSERT INTO t VALUES (9) RETURNING id",
		"UPDATE t SET id = id + 10 RETURNING id", "DROP TABLE t", "ALTER TABLE t ADD COLUMN v text", "CREATE INDEX ON t (id)",
		"COPY t FROM STDIN", "COPY t TO STDOUT", "SHOW ALL", "SET LOCAL TIME ZONE 'Asia/Tokyo'", "SET tidewater.next_name = 'n'",
		"SET bad = 1", "SELECT * FROM tidewater.last_transaction()", "PREPARE s AS SELECT id FROM t WHERE id > $1", "EXECUTE s (0)",
		"EXECUTE s", "DEALLOCATE ALL", "DISCARD ALL",
	} {
		lines = append(lines, sql, "Parse s: "+sql, "Parse -: "+sql+"\nBind - -\nExecute -")
	}
	lines = append(lines, "BEGIN; SAVEPOINT a; INSERT INTO t VALUES (1); COMMIT", "DELETE FROM t; COPY t FROM STDIN; SELECT 1")
	for _, group := range lines {
		var data []byte
		for line := range strings.SplitSeq(group, "\n") {
			data, _ = parseMessage(line).Encode(data)
		}
		messages = append(messages, data)
	}
	return messages
}()

const startup = "\x00\x00\x00\x2e\x00\x03\x00\x00user\x00tidewater\x00statement_timeout\x00500\x00\x00"

// FuzzMessages sends valid messages in any order.
func FuzzMessages(f *testing.F) {
	for i := range vocabulary {
		f.Add([]byte{22, byte(i), 3, 9, 0, byte(i), 10, 0})
	}
	f.Fuzz(func(t *testing.T, choices []byte) {
		input := []byte(startup)
		for _, choice := range choices[:min(len(choices), 64)] {
			input = append(input, vocabulary[int(choice)%len(vocabulary)]...)
		}
		// Whatever came before, the connection either has ended or can be brought back into use.
		for _, line := range []string{"CopyFail: end", "Sync", "ROLLBACK", "RESET ALL", "SELECT 'alive'"} {
			input, _ = parseMessage(line).Encode(input)
		}
		if output := survive(t, input); !bytes.Contains(output, []byte("alive")) && !bytes.Contains(output, []byte("during COPY")) {
			t.Errorf("the connection did not recover: %q", output)
		}
	})
}

// FuzzBytes sends anything at all, from the first byte on.
func FuzzBytes(f *testing.F) {
	for _, message := range vocabulary {
		f.Add(append(append([]byte(startup), message...), vocabulary[0]...))
	}
	f.Add([]byte("\x00\x00\x00\x08\x04\xd2\x16\x2f" + startup))
	f.Add([]byte("\x00\x00\x00\x10\x04\xd2\x16\x2e\x00\x00\x00\x01key."))
	for _, format := range []string{"", "CSV", "BINARY"} {
		data := "PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x04\x00\x00\x00\x05\xff\xff"
		f.Add(bytes.Join([][]byte{[]byte(startup), frame('Q', "COPY t FROM STDIN "+format+"\x00"), frame('d', data), frame('c', "")}, nil))
	}
	f.Fuzz(func(t *testing.T, input []byte) { survive(t, input) })
}

// survive gives a new node one client's input, and fails if that meets a bug or leaks memory.
func survive(t *testing.T, input []byte) (output []byte) {
	var log bytes.Buffer
	engine := session.NewEngine()
	server := pgwire.NewServer(pgwire.Options{
		Engine: engine, Database: txntest.New(txntest.Options{Rerun: engine.NewRerun()}), Logger: slog.New(slog.NewTextHandler(&log, nil)),
	})
	listener := &cannedListener{conns: make(chan net.Conn, 1)}
	go server.Serve(listener)
	for _, data := range [][]byte{append([]byte(startup), frame('Q', "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3)\x00")...), input} {
		conn := &cannedConn{Reader: bytes.NewReader(data), closed: make(chan struct{})}
		listener.conns <- conn
		select {
		case <-conn.closed:
		case <-time.After(patience):
			t.Fatal("the connection hangs")
		}
		output = conn.output
	}
	server.Close()
	if log.Len() > 0 || bytes.Contains(output, []byte("CXX000\x00")) {
		t.Fatalf("the node met a bug: %s\n%q", &log, output)
	}
	if used := engine.Used(); used != 0 {
		t.Fatalf("%d bytes are still reserved", used)
	}
	return output
}

type cannedListener struct {
	net.Listener
	conns chan net.Conn
	once  sync.Once
}

func (l *cannedListener) Accept() (net.Conn, error) {
	if conn, ok := <-l.conns; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l *cannedListener) Close() error {
	l.once.Do(func() { close(l.conns) })
	return nil
}

// cannedConn is a client that has sent all that it ever will.
type cannedConn struct {
	net.Conn
	io.Reader
	output []byte
	closed chan struct{}
}

func (c *cannedConn) Read(p []byte) (int, error)       { return c.Reader.Read(p) }
func (c *cannedConn) SetDeadline(time.Time) error      { return nil }
func (c *cannedConn) SetReadDeadline(time.Time) error  { return nil }
func (c *cannedConn) SetWriteDeadline(time.Time) error { return nil }

func (*cannedConn) RemoteAddr() net.Addr { return nil }
func (c *cannedConn) Write(p []byte) (int, error) {
	if c.output = append(c.output, p...); len(c.output) > 16<<20 {
		return 0, io.ErrClosedPipe
	}
	return len(p), nil
}

func (c *cannedConn) Close() error {
	close(c.closed)
	return nil
}
