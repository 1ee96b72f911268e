//go:build postgres

package pgwire_test

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
)

var pipelineSeeds = flag.Int("pipeline-seeds", 500, "how many random sequences of messages to compare with PostgreSQL")

const pipelineSchema = `
	CREATE TABLE t (id int PRIMARY KEY);
	CREATE TABLE child (id int REFERENCES t DEFERRABLE INITIALLY DEFERRED)`

// sent is one message, with a line that shows it in the form of the scripts.
type sent struct {
	line  string
	bytes []byte
}

// pipeliner makes a random sequence of messages, with mistakes of every kind at every place.
type pipeliner struct {
	*rand.Rand
	messages []sent
	lastID   int
}

func (p *pipeliner) pick(list ...string) string { return list[p.IntN(len(list))] }

func (p *pipeliner) add(lines ...string) {
	for _, line := range lines {
		encoded, _ := parseMessage(line).Encode(nil) // Only a huge message fails.
		p.messages = append(p.messages, sent{line, encoded})
	}
}

func (p *pipeliner) addRaw(kind byte, body string) {
	p.messages = append(p.messages, sent{fmt.Sprintf("%c %q", kind, body), frame(kind, body)})
}

func (p *pipeliner) newID() int {
	p.lastID++
	return p.lastID
}

func (p *pipeliner) statement() string {
	switch n := p.IntN(20); {
	case n < 8:
		return fmt.Sprintf("INSERT INTO t VALUES (%d)", p.newID())
	case n < 11:
		return p.pick("SELECT id FROM t ORDER BY id", "SELECT 1", "", "SHOW application_name", "COPY (SELECT 1) TO STDOUT",
			fmt.Sprintf("SET application_name = 'a%d'", p.newID()), "DEALLOCATE s", "UPDATE t SET id = id WHERE id = 0 RETURNING id")
	case n < 17:
		return p.pick("BEGIN", "BEGIN", "COMMIT", "COMMIT", "ROLLBACK", "SAVEPOINT a", "ROLLBACK TO a", "RELEASE a")
	}
	// These fail in the parser, in the planner, while they run, and at the commit.
	return p.pick("SELEC", "SELECT * FROM missing", "INSERT INTO t VALUES (0)", "INSERT INTO t VALUES (0)", "INSERT INTO child VALUES (-1)", "SET no_such = 1")
}

func (p *pipeliner) step() {
	statement, portal := p.pick("-", "-", "s"), p.pick("-", "-", "p")
	switch n := p.IntN(40); {
	case n < 12:
		p.add("Parse -: "+p.statement(), "Bind - -", "Execute -")
	case n < 14:
		p.add("Parse -: INSERT INTO t VALUES ($1)", "Bind - -: "+p.pick(fmt.Sprint(p.newID()), fmt.Sprint(p.newID()), "0", "x", "1 2"), "Execute -")
	case n < 19:
		p.add(p.statement())
	case n < 21:
		p.add(p.statement() + "; " + p.statement() + "; " + p.statement())
	case n < 27:
		p.add("Sync")
	case n < 29:
		p.add("Flush")
	case n < 31:
		p.add("Parse "+statement+": "+p.statement(), "Bind "+portal+" "+statement, "Describe P "+portal)
	case n < 36:
		p.add(p.pick("Parse "+statement+": "+p.statement(), "Bind "+portal+" "+statement, "Execute "+portal, "Execute "+portal+" 1",
			"Describe S "+statement, "Describe P missing", "Close S "+statement, "Close P "+portal))
	case n < 38:
		p.copyIn()
	case n < 39:
		p.add(p.pick(`CopyData: "1\n"`, "CopyDone", "CopyFail: no"))
	case p.IntN(2) == 0:
		p.addRaw('F', strings.Repeat("\x00", 10)) // There is no function 0.
	default:
		p.addRaw("QPBDEC"[p.IntN(6)], "x")
	}
}

func (p *pipeliner) copyIn() {
	const text = "COPY t FROM STDIN"
	switch p.IntN(3) {
	case 0:
		p.add("Parse -: "+text, "Bind - -", "Execute -")
	case 1:
		p.add(p.pick(text, text, "COPY missing FROM STDIN"))
	default:
		p.add(p.statement() + "; " + text + "; " + p.statement())
	}
	for range p.IntN(3) {
		p.add(p.pick(fmt.Sprintf(`CopyData: "%d\n"`, p.newID()), "Sync", "Flush"))
	}
	// Bad rows come last, since the protocol lets a server notice them at any time up to CopyDone.
	if p.IntN(4) == 0 {
		p.add(p.pick(`CopyData: "x\n"`, `CopyData: "0\n"`), "CopyDone")
	} else {
		p.add(p.pick("CopyDone", "CopyDone", "CopyFail: no"))
	}
}

func randomPipeline(seed int) []sent {
	p := &pipeliner{Rand: rand.New(rand.NewPCG(uint64(seed), 1))}
	for range 2 + p.IntN(14) {
		p.step()
	}
	p.add(p.pick("Sync", "Sync", "Sync", "Flush"))
	p.addRaw('X', "")
	return p.messages
}

// converse sends each piece in a write of its own, and returns all replies until the server hangs up.
func converse(c *client, pieces [][]byte) string {
	defer c.conn.Close()
	go func() {
		for _, piece := range pieces {
			_, _ = c.conn.Write(piece) // If the server hangs up too soon, the replies show it.
		}
	}()
	var replies []string
	for reply := range strings.SplitSeq(c.lastWords(), "\n") {
		for strings.HasPrefix(reply, "ERROR") && len(replies) > 0 && preamble.MatchString(replies[len(replies)-1]) {
			replies = replies[:len(replies)-1]
		}
		replies = append(replies, reply)
	}
	return eitherError.Replace(strings.Join(replies, "\n"))
}

// eitherError has the errors that both servers give at the same place, with different codes.
var eitherError = strings.NewReplacer(
	"ERROR 42883", "ERROR 0A000", // Tidewater refuses every FunctionCall, and PostgreSQL only that of a missing function.
	"ERROR 34000", "ERROR 25P02", "ERROR 55000", "ERROR 25P02", // In a failed block PostgreSQL keeps some portals, only to refuse them.
	"ERROR 42P05", "ERROR 42P01", // A Parse whose name is taken, and whose table is missing, has two mistakes.
)

// pipes is a listener whose connections have no buffer, so that the server reads each write by itself.
type pipes struct {
	conns  chan net.Conn
	closed chan struct{}
	net.Listener
}

func (p pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-p.conns:
		return conn, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p pipes) Close() error { return nil }

func (p pipes) connect(t *testing.T) *client {
	ours, theirs := net.Pipe()
	p.conns <- theirs
	_ = ours.SetDeadline(time.Now().Add(patience)) // It fails only if closed.
	c := &client{Frontend: pgproto3.NewFrontend(ours, ours), t: t, conn: ours}
	c.write(frame(0, string(binary.BigEndian.AppendUint32(nil, 3<<16))+"user\x00tidewater\x00\x00")[1:])
	c.exchange("Await Ready")
	return c
}

func TestPipelinesAsInPostgreSQL(t *testing.T) {
	schema := fmt.Sprintf("pipelines_%x", rand.Uint64())
	theirURL := os.Getenv("POSTGRES_URL") + " search_path=" + schema
	theirs := connect(t, theirURL)
	theirs.must("CREATE SCHEMA "+schema, pipelineSchema)
	// outcome returns the replies, and then the rows that have been committed.
	outcome := func(admin, c *client, pieces [][]byte) string {
		_ = admin.conn.SetDeadline(time.Now().Add(patience)) // It fails only if closed.
		admin.must("DELETE FROM child; DELETE FROM t; INSERT INTO t VALUES (0)")
		return converse(c, pieces) + "\n---- rows\n" + admin.must("SELECT * FROM t UNION ALL SELECT * FROM child ORDER BY id")
	}
	type way struct {
		admin *client
		pipes pipes
	}
	var ways []way
	for _, rerun := range []bool{false, true} {
		n := start(t, rerun, nil)
		w := way{connect(t, n.url), pipes{conns: make(chan net.Conn), closed: make(chan struct{})}}
		go func() { _ = n.Serve(w.pipes) }() // It ends with the listener.
		defer close(w.pipes.closed)
		w.admin.must(pipelineSchema)
		ways = append(ways, w)
	}
	// difference returns "" if every way of sending the messages gives what PostgreSQL gives.
	difference := func(messages []sent) string {
		var lines []string
		var each [][]byte
		for _, m := range messages {
			lines, each = append(lines, m.line), append(each, m.bytes)
		}
		want := outcome(theirs, connect(t, theirURL), each)
		for i, w := range ways {
			for _, pieces := range [][][]byte{{bytes.Join(each, nil)}, each} {
				if got := outcome(w.admin, w.pipes.connect(t), pieces); got != want {
					return fmt.Sprintf("rerun=%t, in %d writes:\n%s\n---- got\n%s\n---- want\n%s", i > 0, len(pieces), strings.Join(lines, "\n"), got, want)
				}
			}
		}
		return ""
	}
	failures := 0
	for seed := 0; seed < *pipelineSeeds && failures < 10; seed++ {
		messages := randomPipeline(seed)
		if difference(messages) == "" {
			continue
		}
		// The report leaves out the messages that do not matter, but keeps the last two, and those that end a COPY.
		for i := len(messages) - 3; i >= 0; i-- {
			if fewer := slices.Delete(slices.Clone(messages), i, i+1); !strings.HasPrefix(messages[i].line, "Copy") && difference(fewer) != "" {
				messages = fewer
			}
		}
		t.Errorf("seed %d, %s", seed, difference(messages))
		failures++
	}
}
