package node

import (
	"context"
	"slices"
	"testing"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/sql/session"
	"tidewater/internal/storage/frontier"
	"tidewater/internal/storage/store"
	"tidewater/internal/transport"
	"tidewater/internal/txn"
)

// callRecorder is a txn.Database that also writes each transaction to a stream, as a call.
type callRecorder struct {
	txn.Database
	stream    *transport.Stream
	encoder   adjudicator.CallEncoder
	templates map[string]*adjudicator.Template
	count     uint64
}

type recordedSession struct {
	txn.Session
	*callRecorder
}

func (r *callRecorder) NewSession() txn.Session { return recordedSession{r.Database.NewSession(), r} }

func (s recordedSession) Run(ctx context.Context, opts txn.Options, program []byte, attempt txn.Attempt) ([]byte, error) {
	if template := program[:opts.TemplateBytes]; len(template) > 0 {
		if s.templates[string(template)] == nil {
			s.templates[string(template)] = txn.NewTemplate(opts.Role, false, template)
		}
		s.count++
		s.encoder.Append(&s.stream.Out, &adjudicator.Call{
			ID: s.count, Ticket: s.count % 20_000, Timeout: 9 * time.Second, Sent: dawn,
			Template: s.templates[string(template)], Arguments: append(txn.BeginArguments(nil, opts.Name), program[len(template):]...),
		})
	}
	return s.Session.Run(ctx, opts, program, attempt)
}

// recordCalls is record for calls, which all come from one gateway. It also returns the store, which is still at the dawn.
func recordCalls(t testing.TB, schema string, cards, rate int, length time.Duration) (*traffic, *store.Store) {
	r, env := newTraffic(session.NewEngine()), actortest.NewEnv(t)
	recorder := &callRecorder{
		stream:    transport.NewStream(env, r.epoch, actor.Gateway, r.epoch.Logs[0].Adjudicator(), actor.Adjudicator),
		templates: map[string]*adjudicator.Template{},
	}
	rows, request := load(t, r.sql, schema, cards), peak(cards)
	c := r.newCaller(t, 1, rows, new(frontier.Written))
	recorder.Database = c.gateway
	c.connect(t, r.sql, recorder)
	for now := tick; now <= length; now += tick {
		for int(recorder.count) < int(now.Seconds()*float64(rate)) {
			request(c)
		}
		recorder.stream.Flush(nil, 0)
		for _, packet := range env.Take() {
			r.packets = append(r.packets, mail{c.board.Self, packet})
		}
	}
	return r, rows
}

// servedDecider is a decider whose node has all rows.
type servedDecider struct {
	*decider
	server *store.Server
}

func (d servedDecider) turn(packets []mail) {
	d.Time += time.Millisecond
	for _, m := range packets {
		d.Handle(m.from, m.message)
	}
	d.Flush()
	for _, message := range d.Take() {
		if _, toGateway := message.(*transport.Packet); !toGateway && !d.server.Handle(d.board.Self, message) {
			d.Handle(d.board.Self, message)
		}
	}
	d.Settle()
}

// timeCalls plays the first quarter of some calls to an adjudicator, lets that warm itself, and times the rest.
func timeCalls(b *testing.B, schema string, cards int) {
	for range b.N {
		b.StopTimer()
		r, rows := recordCalls(b, schema, cards, 400_000, 2*time.Second)
		d := servedDecider{decider: r.newDecider(b, r.reruns(b))}
		d.server = store.NewServer(d.Env, rows)
		self := &d.board.View.Load().Peers[0]
		self.Alive, self.Status.Store.Complete = true, keys.All
		turns := slices.Collect(slices.Chunk(r.packets, int(time.Millisecond/tick)))
		for _, packets := range slices.Concat(turns[:len(turns)/4], make([][]mail, 4000)) {
			d.turn(packets)
			for _, entry := range d.entries {
				applyEntry(b, entry, rows, new(frontier.Written))
			}
			d.entries = nil
			d.board.Store.Store(&cluster.StoreStatus{Frontier: rows.Frontier()})
		}
		counters := &d.Counters
		commits, typed, misses, start := counters.Commits.Load(), counters.TypedCalls.Load(), counters.Rows.Misses.Load(), time.Now()
		b.StartTimer()
		d.playTurns(turns[len(turns)/4:])
		if r.requests = int(counters.Commits.Load() - commits); r.requests < 590_000 {
			b.Fatalf("only %d of 600,000 calls committed", r.requests)
		}
		r.report(b, "core-ns", int(time.Since(start)))
		r.report(b, "typed", int(counters.TypedCalls.Load()-typed))
		r.report(b, "misses", int(counters.Rows.Misses.Load()-misses))
	}
}

// playTurns is apart so that a profile can be narrowed to it.
func (d servedDecider) playTurns(turns [][]mail) {
	for _, packets := range turns {
		d.turn(packets)
	}
}
