package pgwire_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"tidewater/internal/server/pgwire"
	"tidewater/internal/sql/session"
	"tidewater/internal/txn/txntest"
)

// startCalling starts a node at which every transaction that can be is a call.
func startCalling(t testing.TB, configure func(*pgwire.Options)) *node {
	db := txntest.New(txntest.Options{Rerun: session.NewEngine().NewRerun(), Calls: true})
	n := start(t, true, func(o *pgwire.Options) {
		if o.Database = db; configure != nil {
			configure(o)
		}
	})
	n.db = db
	return n
}

func withTLS(o *pgwire.Options)     { o.TLS = testTLS() }
func withoutLoop(o *pgwire.Options) { o.Poller = nil }

func withAndWithoutTLS(t *testing.T, test func(*testing.T, *node)) {
	t.Run("plain", func(t *testing.T) { test(t, startCalling(t, nil)) })
	t.Run("TLS", func(t *testing.T) { test(t, startCalling(t, withTLS)) })
}

const loopSchema = `CREATE TABLE t (id int PRIMARY KEY, v bigint CHECK (v < 1000000), note text);
	INSERT INTO t SELECT i, 0 FROM generate_series(1, 5) i;
	CREATE TABLE log (id serial PRIMARY KEY, v int);
	CREATE TYPE mood AS ENUM ('glad', 'sad'); CREATE TABLE moods (id int PRIMARY KEY, m mood); INSERT INTO moods VALUES (1, 'sad');
	CREATE ROLE clerk LOGIN; GRANT ALL ON t TO clerk;
	CREATE FUNCTION pay(p int, amount bigint) RETURNS bigint LANGUAGE plpgsql AS $$
	DECLARE total bigint;
	BEGIN
		IF amount = 7 THEN RAISE NOTICE 'seven'; END IF;
		IF amount = 8 THEN RETURN length(current_setting('application_name')); END IF;
		UPDATE t SET v = v + amount WHERE id = p RETURNING v INTO total;
		RETURN total;
	END $$`

const (
	prepareAll = `Close S pay|Close S add|Close S many|Close S begin|Close S commit|Close S log|Close S when|Close S glad|` +
		`Parse pay: SELECT pay($1, $2)|Parse add: UPDATE t SET v = v + $2 WHERE id = $1|` +
		`Parse many: UPDATE t SET v = v + $2 WHERE id <= $1 RETURNING *|Parse begin: BEGIN|Parse commit: COMMIT|` +
		`Parse log: INSERT INTO log (v) VALUES (1)|Parse when: UPDATE t SET v = v WHERE id = $1 RETURNING to_timestamp(v)|` +
		`Parse glad: UPDATE moods SET m = 'glad' WHERE id = 1 RETURNING m::text|Sync`
	payOne = "Bind - pay: 1 1|Execute -|Sync"
)

// In these ID and AMOUNT stand for parameters.
var (
	repeatedRequests = []string{
		"Bind - pay: ID AMOUNT|Execute -|Sync",
		"Bind - pay binary: ID AMOUNT|Describe P -|Execute -|Sync",
		"Bind - pay: ID AMOUNT|Describe P -|Execute -|Flush|Sync",
		"Bind - add: ID AMOUNT|Describe P -|Execute -|Sync",
		"Describe S many|Bind - many: ID AMOUNT|Execute -|Sync",
		"Bind - many: ID AMOUNT|Execute - 2|Sync",
		"Bind - pay: ID AMOUNT|Execute -|Bind - many: ID AMOUNT|Describe P -|Execute -|Bind - add: ID AMOUNT|Execute -|Sync",
		"Bind - begin|Execute -|Bind - add: ID AMOUNT|Execute -|Bind - pay: ID AMOUNT|Execute -|Bind - commit|Execute -|Sync",
		"Bind - add: ID AMOUNT|Execute -|Bind - commit|Execute -|Sync",
		"Bind - begin|Execute -|Bind - add: ID AMOUNT|Execute -|Bind - commit|Execute -|Bind - pay: ID AMOUNT|Execute -|Sync",
		"Parse -: UPDATE t SET v = v + $2 WHERE id = $1 RETURNING *|Bind - -: ID AMOUNT|Describe P -|Execute -|Sync",
		"Parse -: SELECT -pay($1, $2)|Bind - -: ID AMOUNT|Execute -|Sync",
		"Bind - -: ID AMOUNT|Execute -|Sync",
		"Bind p pay: ID AMOUNT|Execute p|Sync",
		"Bind - log|Execute -|Sync",
		"Bind - when: ID|Execute -|Sync",
		"Bind - glad|Execute -|Sync",
		"Bind - pay: ID AMOUNT|Execute - 1|Sync",
		"Bind - add: ID AMOUNT|Execute - 1|Bind - many: ID AMOUNT|Execute - 3|Bind - pay: ID AMOUNT|Execute - 2|Sync",
		"Bind - begin|Execute - 1|Bind - pay: ID AMOUNT|Execute - 1|Bind - many: ID AMOUNT|Execute - 1|Bind - commit|Execute - 1|Sync",
		"Bind - many: ID AMOUNT|Execute - 1|Execute - 1|Sync",
		"Parse -: SELECT pay(i, $2) FROM generate_series(1, $1) i|Bind - -: ID AMOUNT|Execute - 2|Sync",
	}
	otherRequests = []string{
		"SELECT * FROM t", "SELECT currval('log_id_seq'), lastval()", "SELECT commit_ts IS NULL FROM tidewater.last_transaction()",
		"BEGIN", "COMMIT", "ROLLBACK", "ROLLBACK", "Execute -|Sync", "Bind - pay: 1|Execute -|Sync",
		"SET TIME ZONE 'Asia/Tokyo'", "SET ROLE clerk", "SET default_transaction_read_only = on", "RESET ALL; RESET ROLE", "RESET ALL; RESET ROLE",
		"SET application_name = 'aID'", "SET tidewater.next_name = 'nAMOUNT'", "SHOW tidewater.next_name",
		"REVOKE ALL ON t FROM clerk", "GRANT ALL ON t TO clerk", "ALTER TABLE t ADD extra int", "ALTER TABLE t DROP extra",
		"ALTER TYPE mood RENAME VALUE 'glad' TO 'happy'", "ALTER TYPE mood RENAME VALUE 'happy' TO 'glad'",
		"DEALLOCATE add", "Close S pay|Parse pay: SELECT pay($1, $2) + 1|Sync", prepareAll, prepareAll, prepareAll,
	}
)

// encodeRequests returns the bytes of messages with | between them, and how many times Ready is due.
func encodeRequests(t testing.TB, text string) (data []byte, due int) {
	for line := range strings.SplitSeq(text, "|") {
		start := len(data)
		var err error
		if data, err = parseMessage(line).Encode(data); err != nil {
			t.Fatal(err)
		}
		if data[start] == 'Q' || data[start] == 'S' {
			due++
		}
	}
	return data, due
}

// raw returns the very bytes of the replies.
func (c *client) raw(requests string) []byte {
	c.t.Helper()
	data, due := encodeRequests(c.t, requests)
	_ = c.conn.SetDeadline(time.Now().Add(patience)) // It fails only if closed.
	c.write(data)
	return c.rawReplies(due)
}

func (c *client) rawReplies(due int) (replies []byte) {
	c.t.Helper()
	take := func(n int) []byte {
		replies = append(replies, make([]byte, n)...)
		if _, err := io.ReadFull(c.conn, replies[len(replies)-n:]); err != nil {
			c.t.Fatalf("after %.300q: %v", replies, err)
		}
		return replies[len(replies)-n:]
	}
	for due > 0 {
		header := take(5)
		if take(int(binary.BigEndian.Uint32(header[1:])) - 4); header[0] == 'Z' {
			due--
		}
	}
	return replies
}

// untilLooped repeats a request until a loop has served it.
func (c *client) untilLooped(n *node, request string) {
	c.t.Helper()
	before := n.db.StartedCalls()
	eventually(c.t, "a loop serves "+request, func() bool { c.raw(request); return n.db.StartedCalls() > before })
}

func connectPrepared(t testing.TB, n *node) *client {
	c := connect(t, n.url)
	c.must(loopSchema)
	c.must(strings.Split(prepareAll, "|")...)
	return c
}

func drawRequest(random *rand.Rand, from []string) string {
	text := from[random.IntN(len(from))]
	for strings.Contains(text, "ID") || strings.Contains(text, "AMOUNT") {
		amount := fmt.Sprint(random.IntN(40))
		if odd := []string{"junk", "5000000"}; random.IntN(12) == 0 {
			amount = odd[random.IntN(2)]
		}
		id := []string{"1", "2", "3", "5", "9", "NULL"}[random.IntN(6)]
		text = strings.Replace(strings.Replace(text, "ID", id, 1), "AMOUNT", amount, 1)
	}
	return text
}

func TestLoopRepliesAsTheSessionDoes(t *testing.T) {
	for seed := range uint64(9) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			n := startCalling(t, []func(*pgwire.Options){nil, withTLS}[seed%2])
			plain := start(t, true, withoutLoop)
			looped, attempted := connectPrepared(t, n), connectPrepared(t, plain)
			random := rand.New(rand.NewPCG(seed, 0))
			repeated := slices.Clone(repeatedRequests)
			var history []string
			for i := range 1500 {
				if i%100 == 0 {
					random.Shuffle(len(repeated), func(i, j int) { repeated[i], repeated[j] = repeated[j], repeated[i] })
				}
				var requests []string
				for len(requests) == 0 || random.IntN(5) == 0 && len(requests) < 3 {
					if random.IntN(8) == 0 {
						requests = append(requests, drawRequest(random, otherRequests))
					} else {
						requests = append(requests, drawRequest(random, repeated[:4]))
					}
				}
				text := strings.Join(requests, "|")
				// A loop refuses a request before anybody has found its parameters bad.
				refusing := seed >= 6 && random.IntN(4) == 0 && !strings.Contains(text, "junk")
				n.db.Overload(refusing)
				plain.db.Overload(refusing)
				history = append(history[max(len(history)-10, 0):], text)
				if got, want := looped.raw(text), attempted.raw(text); !bytes.Equal(got, want) {
					t.Fatalf("%s\ngave %q\nwant %q", strings.Join(history, "\n"), got, want)
				}
			}
			if n.db.StartedCalls() == 0 {
				t.Fatal("no request was served by a loop")
			}
			t.Log(n.db.StartedCalls(), "requests were begun by a loop")
		})
	}
}

// FuzzLoop gives the same input to a connection that is lent, and to one that cannot be.
func FuzzLoop(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 0))
	known := repeatedRequests[:8:8]
	for range 24 {
		data, _ := encodeRequests(f, drawRequest(random, known))
		broken := slices.Clone(data)
		broken[random.IntN(len(broken))] ^= 1 << random.IntN(8)
		f.Add(slices.Concat(data, broken, data))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		// A Flush counts only if a read ends with it, and the two have buffers of different sizes.
		input = input[:min(len(input), 1000)]
		var clients []*client
		for _, configure := range []func(*pgwire.Options){nil, withoutLoop} {
			c := connectPrepared(t, startCalling(t, configure))
			for _, request := range known {
				c.raw(strings.NewReplacer("ID", "1", "AMOUNT", "1").Replace(request))
			}
			clients = append(clients, c)
		}
		var outputs [2][]byte
		for i, c := range clients {
			c.write(input)
			_ = c.conn.(*net.TCPConn).CloseWrite() // The node may have closed it already.
			outputs[i], _ = io.ReadAll(c.conn)
		}
		if !bytes.Equal(outputs[0], outputs[1]) {
			t.Fatalf("the loop gave %q\nand the session %q", outputs[0], outputs[1])
		}
	})
}

func TestLoopServesStockPgx(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, n *node) {
		connect(t, n.url).must(loopSchema)
		total := int64(0)
		for _, mode := range []string{"cache_statement", "cache_describe", "exec"} {
			conn, err := pgx.Connect(t.Context(), n.url+"&default_query_exec_mode="+mode)
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close(t.Context())
			single := func(v *int64) error { return conn.QueryRow(t.Context(), "SELECT pay($1, $2)", 1, 2).Scan(v) }
			batch := func(v *int64) error {
				var b pgx.Batch
				b.Queue("UPDATE t SET v = v + $1, note = $2 WHERE id = 1", 1, strings.Repeat("long", 700))
				b.Queue("SELECT pay($1, $2)", 1, 1).QueryRow(func(row pgx.Row) error { return row.Scan(v) })
				return conn.SendBatch(t.Context(), &b).Close()
			}
			for _, send := range []func(*int64) error{single, batch} {
				before := n.db.StartedCalls()
				eventually(t, "a loop serves "+mode, func() bool {
					var v int64
					if total += 2; send(&v) != nil || v != total {
						t.Fatalf("%s gave %d, want %d", mode, v, total)
					}
					return n.db.StartedCalls() > before+2
				})
			}
		}
	})
}

func TestClientThatDoesNotReadHoldsUpNoLoop(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, n *node) {
		const wide, count = "Bind - wide: 50000|Execute -|Sync", 100
		slow := connectPrepared(t, n)
		slow.must("Parse wide: UPDATE t SET v = v WHERE id = 2 RETURNING repeat('wide', $1)", "Sync")
		slow.untilLooped(n, "Bind - wide: 1|Execute -|Sync")
		one := slow.raw(wide)
		quick := connect(t, n.url)
		quick.must(strings.Split(prepareAll, "|")...)
		requests, _ := encodeRequests(t, wide)
		eventually(t, "a loop has begun the requests", func() bool {
			before, trips := n.db.StartedCalls(), n.db.RoundTrips()
			slow.write(bytes.Repeat(requests, count))
			eventually(t, "the requests have begun", func() bool { return n.db.RoundTrips() > trips+2 })
			looped := n.db.StartedCalls() > before
			for range 2 * count {
				quick.untilLooped(n, payOne)
			}
			if !bytes.Equal(slow.rawReplies(count), bytes.Repeat(one, count)) {
				t.Fatal("the replies that had to wait are not whole")
			}
			return looped
		})
		slow.untilLooped(n, wide)
	})
}

func TestLentConnectionEndsAsAnyOther(t *testing.T) {
	for name, test := range map[string]struct {
		end  func(*node, *client)
		want string
	}{
		"draining": {func(n *node, _ *client) { n.Shutdown(context.Background()) }, "FATAL 57P01"},
		"closing":  {func(n *node, _ *client) { n.Close() }, ""},
		"terminated": {func(n *node, c *client) {
			connect(c.t, n.url).must(fmt.Sprintf("SELECT pg_terminate_backend(%d)", c.cancel.ProcessID))
		}, "FATAL 57P01"},
		"hanging up": {func(_ *node, c *client) { c.conn.(*net.TCPConn).CloseWrite() }, ""},
		"idling": {func(n *node, c *client) {
			c.must("SET idle_session_timeout = '1s'")
			c.untilLooped(n, payOne)
		}, "FATAL 57P05"},
	} {
		t.Run(name, func(t *testing.T) {
			n := startCalling(t, nil)
			c := connectPrepared(t, n)
			c.untilLooped(n, payOne)
			test.end(n, c)
			if got := c.lastWords(); got != test.want {
				t.Fatalf("the last words were %q, want %q", got, test.want)
			}
		})
	}
}

func TestCancelReachesOnlyTheRunningCallOfALoop(t *testing.T) {
	n := startCalling(t, nil)
	c := connectPrepared(t, n)
	key := pgwire.CancelKey{ID: c.cancel.ProcessID, Secret: [4]byte(c.cancel.SecretKey)}
	c.must("Parse count: UPDATE t SET v = (SELECT count(*) FROM generate_series(1, $1::bigint)) WHERE id = 1", "Sync")
	const short = "Bind - count: 5000|Execute -|Sync"
	c.untilLooped(n, short)
	for range 50 {
		n.Cancel(key)
		c.must(strings.Split(short, "|")...)
	}
	endless, _ := encodeRequests(t, "Bind - count: 1000000000000|Execute -|Sync")
	eventually(t, "a loop has begun the request", func() bool {
		before, trips := n.db.StartedCalls(), n.db.RoundTrips()
		c.write(endless)
		eventually(t, "the request has begun", func() bool { return n.db.RoundTrips() > trips })
		if n.Cancel(key); !bytes.Contains(c.rawReplies(1), []byte("C57014")) {
			t.Fatal("the request was not cancelled")
		}
		return n.db.StartedCalls() > before
	})
	c.untilLooped(n, short)
}

func TestListenerWithRoutesGetsItsNotifications(t *testing.T) {
	n := startCalling(t, nil)
	c := connectPrepared(t, n)
	c.untilLooped(n, payOne)
	c.must("LISTEN news")
	connect(t, n.url).must("NOTIFY news")
	c.expect(`Notification news ""`, strings.Split(payOne, "|")...)
}

func TestLoopsCountEveryAnswerOfManyClients(t *testing.T) {
	const clients, each = 100, 30
	var commits atomic.Int64
	n := startCalling(t, func(o *pgwire.Options) {
		o.OnAnswer = func(_ time.Duration, commit bool) {
			if commit {
				commits.Add(1)
			}
		}
	})
	first := connectPrepared(t, n)
	before := commits.Load()
	var running sync.WaitGroup
	for range clients {
		c := connect(t, n.url)
		c.must("Parse pay: SELECT pay($1, $2)", "Sync")
		running.Go(func() {
			for range each {
				c.raw(payOne)
			}
		})
	}
	running.Wait()
	first.expect(fmt.Sprintf("(%d)", clients*each), "SELECT v FROM t WHERE id = 1")
	eventually(t, "every commit is counted", func() bool { return commits.Load()-before == clients*each })
}
