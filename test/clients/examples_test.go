//go:build clients

package clients

import (
	"bytes"
	"fmt"
	"net"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"tidewater/internal/harness/workload"
)

func testExamples(t *testing.T, urls []string) {
	query(t, urls[0], workload.Schema+`
		INSERT INTO cards (id, balance) SELECT generate_series(1, 8), 1000;
		INSERT INTO accounts VALUES (1, 0), (3001, 0); INSERT INTO fares VALUES (1, 120); INSERT INTO gates VALUES (1, 1, 1)`)
	const plain, jdbc = "postgres://tidewater@%s/tidewater?sslmode=disable", "jdbc:postgresql://%s/tidewater?user=tidewater&sslmode=disable"
	for i, example := range []struct {
		name, url string
		command   []string
	}{
		{"pgx", plain, []string{"go", "run", "./examples/pgx"}},
		{"psycopg", plain, []string{"/usr/bin/python3", "examples/psycopg/fare.py"}},
		{"node-postgres", plain, []string{"node", "examples/node-postgres/fare.mjs"}},
		{"jdbc", jdbc, []string{"java", "-cp", "/usr/share/java/postgresql.jar", "examples/jdbc/Fare.java"}},
	} {
		for j, lastWords := range [][]byte{nil, poolersLastWords} {
			t.Run(example.name+[]string{"", " behind a pooler"}[j], func(t *testing.T) {
				card := fmt.Sprint(2*i + j + 1)
				p := &proxy{lastWords: lastWords, conflict: func() {
					if out, err := run(t, "", "psql", "-Xc", "UPDATE cards SET balance = balance + 7 WHERE id = "+card, urls[1]); err != nil {
						t.Errorf("%v\n%s", err, out)
					}
				}}
				got := mustRun(t, "", append(example.command, "1", card, fmt.Sprintf(example.url, p.start(t, urls[0])))...)
				if want := "after the top-up: 1507\nafter the fare: 1387\n"; got != want {
					t.Errorf("it printed %q, want %q", got, want)
				}
				if got := query(t, urls[2], "SELECT balance, rides, (SELECT count(*) FROM entries WHERE card_id = id) FROM cards WHERE id = "+card); got != "1387|1|2" {
					t.Errorf("the card's balance, rides and entries are %s", got)
				}
				if commits, taps := p.commits.Load(), p.taps.Load(); commits != 3 || taps != 2 {
					t.Errorf("it sent %d COMMITs and %d fares, want 3 and 2", commits, taps)
				}
			})
		}
	}
}

// poolersLastWords are those with which PgBouncer hangs up when its server has gone.
var poolersLastWords, _ = (&pgproto3.ErrorResponse{Severity: "FATAL", Code: "08P01", Message: "server conn crashed?"}).Encode(nil)

// proxy gives a client every trouble once. The first COMMIT meets a conflict, the second is lost,
// and the third loses its acknowledgement, as does the first fare.
type proxy struct {
	conflict      func()
	commits, taps atomic.Int32
	// lastWords are sent before it breaks a connection.
	lastWords []byte
}

func (p *proxy) start(t *testing.T, to string) (address string) {
	target, err := url.Parse(to)
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go p.relay(client, target.Host)
		}
	}()
	return listener.Addr().String()
}

func (p *proxy) relay(client net.Conn, address string) {
	defer client.Close()
	server, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer server.Close()
	var deaf atomic.Bool
	go p.relayReplies(client, server, &deaf)
	// A driver may prepare a statement once, and run it later by its name.
	texts, bound := map[string]string{}, ""
	from := pgproto3.NewBackend(client, nil)
	for m, err := from.ReceiveStartupMessage(); err == nil; m, err = from.Receive() {
		var runs string
		switch m := m.(type) {
		case *pgproto3.Parse:
			texts[m.Name] = m.Query
		case *pgproto3.Bind:
			bound = texts[m.PreparedStatement]
		case *pgproto3.Execute:
			runs = bound
		case *pgproto3.Query:
			runs = m.String
		}
		if strings.HasPrefix(runs, "SELECT tap(") {
			deaf.Store(p.taps.Add(1) == 1)
		} else if strings.EqualFold(runs, "COMMIT") {
			switch p.commits.Add(1) {
			case 1:
				p.conflict()
			case 2:
				return
			case 3:
				deaf.Store(true)
			}
		}
		data, _ := m.Encode(nil)
		if _, err := server.Write(data); err != nil {
			return
		}
	}
}

// relayReplies breaks the connection in place of the first ReadyForQuery that comes while deaf is set.
func (p *proxy) relayReplies(client, server net.Conn, deaf *atomic.Bool) {
	defer client.Close()
	for buf := make([]byte, 64<<10); ; {
		n, err := server.Read(buf)
		if err != nil || deaf.Load() && bytes.Contains(buf[:n], []byte("Z\x00\x00\x00\x05")) {
			_, _ = client.Write(p.lastWords)
			return
		}
		if _, err := client.Write(buf[:n]); err != nil {
			return
		}
	}
}
