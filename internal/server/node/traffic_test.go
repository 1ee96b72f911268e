package node

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/harness/workload/app"
	"tidewater/internal/sql/engine"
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
	tick = shortBatch / gateways
)

// traffic is a recording, with a packet or nil for each tick.
type traffic struct {
	packets  []mail
	requests int
	sql      *session.Engine
	epoch    *cluster.Epoch
	store    *benchStore
}

// benchStore has every row, at every timestamp of a recording.
type benchStore struct {
	*store.Store
	env    *actortest.Env
	server *store.Server
}

// answer returns the replies to some messages.
func (s *benchStore) answer(from cluster.Process, messages []any) (replies []mail) {
	for _, m := range messages {
		s.server.Handle(from, m)
	}
	s.env.Settle()
	for _, reply := range s.env.Take() {
		replies = append(replies, mail{from, reply})
	}
	return replies
}

// bench is the world of a core that a test runs by hand. It is the core's clock too.
type bench struct {
	*actortest.Env
	board *cluster.Blackboard
}

func newBench(t testing.TB, self cluster.Process, epoch *cluster.Epoch) *bench {
	b := &bench{Env: actortest.NewEnv(t)}
	b.board = cluster.NewBlackboard(self, b)
	b.board.Clock.Set(dawn.Add(snapshotLag))
	everything := cluster.StoreStatus{Complete: keys.All, Frontier: dawn}
	b.board.Store.Store(&everything)
	b.board.View.Store(&cluster.View{Epoch: epoch, Peers: []cluster.Peer{{Process: self, Alive: true, Status: &cluster.Status{Store: everything}}}})
	return b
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
}

func (c *caller) Post(_ actor.Part, event any) { c.gateway.Handle(c.board.Self, event) }
func (c *caller) Unpark()                      {}

func (c *caller) Park(context.Context) bool {
	if c.gateway.InFlight() == 0 {
		panic("a recorded session waits for something else than its commit")
	}
	c.Post(actor.Gateway, &frontier.Advance{Outcomes: []commitlog.Commit{{Request: c.submitted}}})
	c.submitted++
	return true
}

// call runs a statement of its mix. An int is sent as a binary bigint, and anything else as text.
func (c *caller) call(statement string, args ...any) {
	params := make([]session.Param, len(args))
	for i, arg := range args {
		if n, ok := arg.(int); ok {
			params[i] = session.Param{Data: binary.BigEndian.AppendUint64(nil, uint64(n)), Binary: true}
		} else {
			params[i] = session.Param{Data: app.AppendText([]byte{}, arg)}
		}
	}
	c.client.Bind(nil, []byte(statement), params, session.Formats{1})
	c.client.Execute(nil, 0)
	c.client.Sync()
}

// admitAll goes around admission control, to which a client that never waits is a culprit.
type admitAll struct{ txn.Database }

type admitted struct{ txn.Session }

func (a admitAll) NewSession() txn.Session { return admitted{a.Database.NewSession()} }

func (a admitted) Run(ctx context.Context, opts txn.Options, program []byte, attempt txn.Attempt) ([]byte, error) {
	opts.Upkeep = true
	return a.Session.Run(ctx, opts, program, attempt)
}

// strict is a client that wants no results, and no errors either.
type strict struct {
	session.Output
	testing.TB
}

func (s strict) Error(err *pgerr.Error) {
	if err.Code != "P0002" { // One in a hundred of TPC-C's orders is meant to fail.
		s.Fatal(err)
	}
}

func (strict) CopyResponse(bool, bool, int)                    {}
func (strict) Signal(session.Signal)                           {}
func (strict) RowDescription([]engine.Column, session.Formats) {}
func (strict) DataRow(session.Row)                             {}
func (strict) CommandComplete([]byte)                          {}
func (strict) ParameterStatus(string, string)                  {}
func (strict) Ready(byte)                                      {}

func connect(t testing.TB, sql *session.Engine, db txn.Database) *session.Session {
	s, err := sql.NewSession(session.Options{Database: db, Output: strict{TB: t}, Login: session.Login{User: "tidewater", Trusted: true}})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// load returns a store that has a mix's tables at the dawn.
func load(t testing.TB, sql *session.Engine, m mix) *benchStore {
	db := txntest.New(txntest.Options{})
	m.load(connect(t, sql, db))
	var rows []keys.Write
	for table := range 4 * keys.FirstUserTable {
		_ = db.Peek(t.Context(), func(tx txn.Tx) error {
			return tx.Scan(keys.Span{Table: table}, txn.ScanOptions{}, func(key keys.Key, value []byte) (bool, error) {
				rows = append(rows, keys.Write{Key: key, Value: value})
				return true, nil
			})
		})
	}
	pebble, err := store.OpenPebble(vfs.NewMem(), "", 256<<20, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { pebble.Close() })
	env := actortest.NewEnv(t)
	s, err := store.Open(env, pebble, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	s.Advance(dawn, func(apply func(clock.Timestamp, []keys.Write)) { apply(dawn.Add(-time.Hour), rows) })
	s.FlushSoon()
	env.Settle()
	return &benchStore{s, env, store.NewServer(env, s)}
}

// record makes a mix's traffic at a rate a second.
func record(t testing.TB, m mix, rate int, length time.Duration) *traffic {
	voters := []cluster.Process{gatewayProcess(0), gatewayProcess(8), gatewayProcess(16)}
	r := &traffic{sql: session.NewEngine(), epoch: &cluster.Epoch{Number: 1, Start: dawn, Logs: []cluster.Log{{Buckets: keys.All, Voters: voters}}}}
	r.store = load(t, r.sql, m)
	rows, written := r.store.Store, new(frontier.Written)
	callers := make([]*caller, gateways)
	for i := range callers {
		c := &caller{bench: newBench(t, gatewayProcess(i), r.epoch)}
		c.gateway = txn.NewGateway(c, c.board, rows, written, func() txn.Parker { return c })
		c.Post(actor.Gateway, r.epoch)
		c.Post(actor.Gateway, &frontier.Advance{Epoch: 1})
		c.client, callers[i] = connect(t, r.sql, admitAll{c.gateway}), c
		for text, oids := range m.statements {
			c.client.Parse([]byte(text), []byte(text), oids)
		}
	}

	adj := r.newBenchAdjudicator(t, r.reruns(t, 1))
	for now, applied := tick, 0; now <= length; now += tick {
		for ; applied < len(adj.entries) && adj.entries[applied].Closed() <= dawn.Add(now); applied++ {
			applyEntry(t, adj.entries[applied], rows, written)
		}
		if len(r.packets)%int(time.Second/tick) == 0 {
			rows.FlushSoon() // Or each scan would walk all of the recording.
		}
		c := callers[len(r.packets)%gateways]
		c.Time = adj.Time
		c.board.Store.Store(&cluster.StoreStatus{Complete: keys.All, Frontier: rows.Frontier()})
		for ; r.requests < int(now.Seconds()*float64(rate)); r.requests++ {
			m.request(c)
		}
		c.gateway.Flush()
		packet := mail{from: c.board.Self}
		for _, sent := range c.Take() {
			if p, ok := sent.(*transport.Packet); ok {
				packet.message = p
			}
		}
		r.packets = append(r.packets, packet)
		adj.step(r.packets[len(r.packets)-1:])
	}
	return r
}

func applyEntry(t testing.TB, entry commitlog.Entry, rows *store.Store, written *frontier.Written) {
	commits := commitsOf(t, entry)
	rows.Advance(entry.Closed(), func(apply func(clock.Timestamp, []keys.Write)) {
		for _, c := range commits {
			apply(c.Timestamp, c.Writes)
			for _, w := range c.Writes {
				written.Note(w.Key.Table(), keys.Whole, c.Timestamp)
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
