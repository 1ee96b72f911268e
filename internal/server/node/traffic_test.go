package node

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/shortcut"
	"tidewater/internal/harness/workload"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/session"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/frontier"
	"tidewater/internal/storage/store"
	"tidewater/internal/transport"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// This file records what the gateways of a busy cluster send to its adjudicator, so that it can be
// played to one again and again. Sessions, SQL and gateways are the real ones, and time is simulated.

const (
	dawn = clock.Timestamp(1_800_000_000 * time.Second)
	// A commit reaches the gateways' snapshots after snapshotLag.
	snapshotLag = 90 * time.Millisecond
	gateways    = 24
	// tick is the time from one gateway's packet to the next one's.
	tick = 3 * time.Millisecond / gateways
)

// traffic is a recording, with a packet for each tick.
type traffic struct {
	packets  []mail
	requests int
	sql      *session.Engine
	epoch    *cluster.Epoch
}

// bench is the world of a core that a test runs by hand. It is the core's clock too.
type bench struct {
	*actortest.Env
	board *cluster.Board
	// streamed has the packets that serve has met.
	streamed []any
}

func newBench(t testing.TB, self cluster.Process, epoch *cluster.Epoch) *bench {
	b := &bench{Env: actortest.NewEnv(t)}
	b.board = cluster.NewBoard(self, b)
	b.board.Clock.Set(dawn.Add(snapshotLag))
	b.board.Store.Store(&cluster.StoreStatus{Frontier: dawn})
	b.board.View.Store(&cluster.View{Epoch: epoch, Peers: []cluster.Peer{{Process: self, Status: &cluster.Status{}}}})
	return b
}

// newServer gives the core's node all rows.
func (b *bench) newServer(rows *store.Store) *store.Server {
	self := &b.board.View.Load().Peers[0]
	self.Alive, self.Status.Store.Complete = true, keys.All
	server := store.NewServer(b.Env, rows)
	server.Summarize = plan.Summarize
	return server
}

// serve does the core's background work, and returns the replies to the reads that it has sent.
func (b *bench) serve(server *store.Server) (replies []mail) {
	for {
		b.Settle()
		sent := b.Take()
		if len(sent) == 0 {
			return replies
		}
		for _, message := range sent {
			if _, ok := message.(*transport.Packet); ok {
				b.streamed = append(b.streamed, message)
			} else if !server.Handle(b.board.Self, message) {
				replies = append(replies, mail{b.board.Self, message})
			}
		}
	}
}

func (b *bench) Mono() time.Duration   { return b.Time }
func (b *bench) Wall() clock.Timestamp { return b.board.Clock.Now() }

func gatewayProcess(i int) cluster.Process {
	return cluster.Process{Node: cluster.NodeID(fmt.Sprint("node-", i)), Boot: cluster.Boot(rand.NewPCG(uint64(i), 0).Uint64())}
}

// caller is a gateway with one client, whom it tells at once that every request has committed.
type caller struct {
	*bench
	gateway   *txn.Gateway
	client    *session.Session
	submitted uint64
	// server, if set, answers the reads that are not of one bucket. awaited is the type of what the client has last posted.
	server  *store.Server
	awaited string
}

func (c *caller) Post(_ actor.Part, event any) {
	c.awaited = reflect.TypeOf(event).Elem().Name()
	c.gateway.Handle(c.board.Self, event)
}

func (c *caller) Unpark() {}

func (c *caller) Park(context.Context) bool {
	switch c.awaited {
	case "readCall":
		for more := true; more; {
			c.gateway.Flush()
			replies := c.serve(c.server)
			for _, m := range replies {
				c.gateway.Handle(m.from, m.message)
			}
			more = len(replies) > 0
		}
	case "submitCall":
		c.Post(actor.Gateway, &frontier.Advance{Outcomes: []*commitlog.Commit{{Request: c.submitted}}})
		c.submitted++
	}
	return true
}

// call runs a prepared statement whose parameters are bigints.
func (c *caller) call(statement string, args ...int) {
	params := make([]session.Param, len(args))
	for i, arg := range args {
		params[i] = session.Param{Data: binary.BigEndian.AppendUint64(nil, uint64(arg)), Binary: true}
	}
	c.client.Bind(nil, []byte(statement), params, session.Formats{1})
	c.client.Execute(nil, 0)
	c.client.Sync()
}

// strict is a client that wants no results, and no errors either.
type strict struct {
	session.Output
	testing.TB
}

func (s strict) Error(err *pgerr.Error)                        { s.Fatal(err) }
func (strict) Signal(session.Signal)                           {}
func (strict) RowDescription([]engine.Column, session.Formats) {}
func (strict) DataRow(session.Row)                             {}
func (strict) CommandComplete([]byte)                          {}
func (strict) ParameterStatus(string, string)                  {}
func (strict) Ready(byte)                                      {}

func connect(t testing.TB, sql *session.Engine, db txn.Database) *session.Session {
	return connectTo(t, sql, db, strict{TB: t})
}

func connectTo(t testing.TB, sql *session.Engine, db txn.Database, client session.Output) *session.Session {
	s, err := sql.NewSession(session.Options{Database: db, Output: client, Login: session.Login{User: "tidewater", Trusted: true}})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// guardedSchema has a constraint on the hot rows, so that no write to them commutes.
var guardedSchema = workload.Schema + "ALTER TABLE accounts ADD CHECK (balance < 1000000000000);"

// load returns a store that has Ferrolink's tables at the dawn.
func load(t testing.TB, sql *session.Engine, schema string, cards int) *store.Store {
	return storeOf(t, actortest.NewEnv(t), loadDatabase(t, sql, schema, cards))
}

func loadDatabase(t testing.TB, sql *session.Engine, schema string, cards int) *txntest.Database {
	db := txntest.New(txntest.Options{})
	client := connect(t, sql, db)
	client.Query([]byte(schema))
	client.Query(fmt.Appendf(nil, `
		INSERT INTO cards SELECT i, 1000000000 FROM generate_series(1, 2000) i;
		INSERT INTO cards SELECT i * 59, 100 + i * 7919::bigint %% 5000 FROM generate_series(2001, %d) i;
		INSERT INTO accounts SELECT i, 0 FROM generate_series(1, 3300) i;
		INSERT INTO fares SELECT i, 100 + 20 * i FROM generate_series(1, 12) i;
		INSERT INTO gates SELECT i, i %% 12 + 1, (i - 1) %% 3000 + 1 FROM generate_series(1, 9000) i`, 2000+cards))
	return db
}

// storeOf returns a store that has a database's rows at the dawn.
func storeOf(t testing.TB, env *actortest.Env, db *txntest.Database) *store.Store {
	const families, indexes = 4 * keys.FirstUserTable, 3
	var rows []keys.Write
	for i := range families * (1 + indexes) {
		table := i%families + i/families*(keys.LastFamily+1)
		_ = db.Peek(t.Context(), func(tx txn.Tx) error {
			return tx.Scan(keys.Span{Table: table}, txn.ScanOptions{}, func(key keys.Key, value []byte) (bool, error) {
				rows = append(rows, keys.Write{Key: key, Value: value})
				return true, nil
			})
		})
	}
	engine, err := store.OpenEngine(vfs.NewMem(), "", 256<<20, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { engine.Close() })
	s, err := store.Open(env, engine, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	s.Advance(dawn, func(apply func(clock.Timestamp, []keys.Write)) { apply(dawn.Add(-time.Hour), rows) })
	s.FlushSoon()
	env.Settle()
	return s
}

// zipf returns a function that draws from 1 to n, as docs/internals/workloads.md says.
func zipf(random *rand.Rand, n int) func() int {
	totals := make([]float64, n+1)
	for rank := 1; rank <= n; rank++ {
		totals[rank] = totals[rank-1] + math.Pow(float64(rank), -0.8)
	}
	return func() int {
		rank, _ := slices.BinarySearch(totals, (1-random.Float64())*totals[n])
		return rank
	}
}

// peak returns a function that makes one request of that workload.
func peak(cards int) func(*caller) {
	random := rand.New(rand.NewPCG(1, 2))
	gate, fleetCard := zipf(random, 3000), zipf(random, 2000)
	card := func() int {
		if random.IntN(20) == 0 {
			return fleetCard()
		}
		return (2001 + random.IntN(cards)) * 59 // Their ids are as long as at full size.
	}
	return func(c *caller) {
		request := int(c.board.Self.Boot>>34)<<32 | int(c.submitted)
		switch from, to, n := card(), card(), random.IntN(100); {
		case n < 80 || from == to:
			c.call("tap", request, from, gate())
		case n < 92:
			c.call("top_up", request, from, 3001+random.IntN(300), 500+random.IntN(4500))
		case n < 95:
			c.call("transfer", request, from, to, 1+random.IntN(500))
		default:
			c.call("inspect", from, gate())
		}
	}
}

func newTraffic(sql *session.Engine) *traffic {
	voters := []cluster.Process{gatewayProcess(0), gatewayProcess(8), gatewayProcess(16)}
	return &traffic{sql: sql, epoch: &cluster.Epoch{Number: 1, Start: dawn, Logs: []cluster.Log{{Buckets: keys.All, Voters: voters}}}}
}

// newCaller returns gateway number i, whose client has prepared peak's statements.
func (r *traffic) newCaller(t testing.TB, i int, rows *store.Store, written *frontier.Written) *caller {
	c := r.newGateway(t, i, rows, written)
	c.board.Shortcuts = shortcut.New(shortcut.Modes{shortcut.Calls: shortcut.Off}, 0) // The traffic is to be of requests.
	c.connect(t, r.sql, c.gateway)
	return c
}

// newGateway is newCaller without the client.
func (r *traffic) newGateway(t testing.TB, i int, rows *store.Store, written *frontier.Written) *caller {
	c := &caller{bench: newBench(t, gatewayProcess(i), r.epoch)}
	c.gateway = txn.NewGateway(c, c.board, rows, written, func() txn.Parker { return c })
	c.Post(actor.Gateway, r.epoch)
	c.Post(actor.Gateway, &frontier.Advance{Epoch: 1})
	return c
}

func (c *caller) connect(t testing.TB, sql *session.Engine, db txn.Database) {
	c.client = connect(t, sql, db)
	for name, params := range map[string]string{"tap": "$2, $3::int", "top_up": "$2, $3, $4", "transfer": "$2, $3, $4", "inspect": "$2::int"} {
		oids := map[string]int{"tap": 3, "inspect": 2, "top_up": 4, "transfer": 4}[name]
		c.client.Parse([]byte(name), fmt.Appendf(nil, "SELECT %s($1, %s)", name, params), slices.Repeat([]uint32{20}, oids))
	}
}

// record makes peak's traffic at a rate a second.
func record(t testing.TB, schema string, cards, rate int, length time.Duration) *traffic {
	r := newTraffic(session.NewEngine())
	rows, written, request := load(t, r.sql, schema, cards), new(frontier.Written), peak(cards)
	callers := make([]*caller, gateways)
	for i := range callers {
		callers[i] = r.newCaller(t, i, rows, written)
	}

	decider := r.newDecider(t, r.reruns(t))
	for now, applied := tick, 0; now <= length; now += tick {
		for ; applied < len(decider.entries) && decider.entries[applied].Closed() <= dawn.Add(now); applied++ {
			applyEntry(t, decider.entries[applied], rows, written)
		}
		c := callers[len(r.packets)%gateways]
		c.Time = decider.Time
		c.board.Store.Store(&cluster.StoreStatus{Frontier: rows.Frontier()})
		for ; r.requests < int(now.Seconds()*float64(rate)); r.requests++ {
			request(c)
		}
		c.gateway.Flush()
		// The gateway also says that it has no locks, which a first epoch need not hear.
		for _, sent := range c.Take() {
			if packet, ok := sent.(*transport.Packet); ok {
				r.packets = append(r.packets, mail{c.board.Self, packet})
				decider.turn(r.packets[len(r.packets)-1:])
			}
		}
	}
	return r
}

func applyEntry(t testing.TB, entry commitlog.Entry, rows *store.Store, written *frontier.Written) {
	commits := commitsOf(t, entry)
	rows.Advance(entry.Closed(), func(apply func(clock.Timestamp, []keys.Write)) {
		for _, c := range commits {
			apply(c.Timestamp, c.Writes)
			for _, w := range c.Writes {
				written.Note(w.Key.Table(), w.Changed, c.Timestamp)
			}
		}
	})
}

func commitsOf(t testing.TB, entry commitlog.Entry) []commitlog.Commit {
	commits, err := commitlog.DecodeCommits(nil, entry.Commits())
	if err != nil {
		t.Fatal(err)
	}
	return commits
}
