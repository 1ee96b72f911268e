package store

import (
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/wire"
)

func TestBorrowedPageHasOnlyTheRowsThatMatch(t *testing.T) {
	r := newRig(t)
	var writes []keys.Write
	for n := range 100 {
		writes = append(writes, keys.Write{Key: testKey(n), Value: []byte{byte(n % 10)}})
	}
	at := r.commit(time.Second, &cluster.View{}, writes...)
	r.env.Settle()
	for name, c := range map[string]struct {
		work time.Duration
		rows int
	}{
		"a filter":        {rows: 10},
		"a costly filter": {work: maxFilterWork, rows: 99},
	} {
		self, far := cluster.Process{Node: "east-1"}, cluster.Process{Node: "west-1"}
		board := cluster.NewBoard(self, clock.System())
		board.View.Store(&cluster.View{Epoch: &cluster.Epoch{}, Peers: []cluster.Peer{
			{Process: self, Site: "east", Alive: true, Status: new(cluster.Status)},
			{Process: far, Site: "west", Alive: true, Status: &cluster.Status{Store: r.Status()}},
		}})
		client, server := NewClient(r.env, board, actor.Gateway), NewServer(r.env, r.Store)
		server.Compile = func(filter []byte, spent *time.Duration) keys.Match {
			return func(_ keys.Key, value []byte) bool {
				*spent += c.work
				return value[0] == filter[0]
			}
		}
		scan := &Scan{Span: keys.Span{Table: testKey(0).Table()}, Buckets: keys.All, Limit: 1000}
		read := &Read{At: at, Deadline: r.env.Time + time.Minute, Scan: scan, Filter: []byte{7}, Done: func() {}}
		client.Start(read)
		var request scanRequest
		if err := wire.Format12.Decode(wire.Format12.Append(nil, r.env.Take()[0].(*scanRequest)), &request); err != nil {
			t.Fatal(err)
		}
		server.Handle(self, &request)
		r.env.Settle()
		client.Handle(far, r.env.Take()[0])
		if got := len(read.Pages[0].Rows); got != c.rows {
			t.Errorf("with %s the page has %d rows, and should have %d", name, got, c.rows)
		}
	}
}

func TestScanReplyWithNoPageIsNoAnswer(t *testing.T) {
	r, self := newRig(t), cluster.Process{Node: "east-1"}
	at := r.commit(time.Second, &cluster.View{})
	r.env.Settle()
	board := cluster.NewBoard(self, clock.System())
	board.View.Store(&cluster.View{Epoch: &cluster.Epoch{}, Peers: []cluster.Peer{{Process: self, Site: "east", Alive: true, Status: &cluster.Status{Store: r.Status()}}}})
	board.Store.Store(new(r.Status()))
	client, span := NewClient(r.env, board, actor.Gateway), keys.Span{Table: testKey(0).Table(), Narrow: true}
	client.Start(&Read{At: at, Deadline: r.env.Time + time.Minute, Scan: &Scan{Span: span, Buckets: span.Buckets(), Limit: 1}, Done: func() { t.Error("the read has ended") }})
	client.Flush(r.env.Time)
	client.Handle(self, &getReply{id: r.env.Take()[0].(*getRequest).id, results: make([]result, 1)})
	if len(client.stalled) != 1 {
		t.Error("the scan does not wait to be tried again")
	}
}

func TestReadThatIsGivenUpLeavesItsNeighboursWaiting(t *testing.T) {
	r, self := newRig(t), cluster.Process{Node: "east-1"}
	at := r.commit(time.Second, &cluster.View{}, keys.Write{Key: testKey(1), Value: []byte("row")})
	r.env.Settle()
	board := cluster.NewBoard(self, clock.System())
	board.View.Store(&cluster.View{Epoch: &cluster.Epoch{}, Peers: []cluster.Peer{{Process: self, Alive: true, Status: &cluster.Status{Store: r.Status()}}}})
	client, server, ended := NewClient(r.env, board, actor.Gateway), NewServer(r.env, r.Store), 0
	start := func() *Read {
		read := &Read{At: at, Rows: []recent.Row{{Key: testKey(1)}}, Deadline: r.env.Time + time.Minute, Done: func() { ended++ }}
		client.Start(read)
		return read
	}
	hasty, patient := start(), start()
	client.Flush(r.env.Time)
	requests := r.env.Take()

	hasty.Deadline -= time.Minute
	r.env.Time += 2 * reviewEvery
	if client.Flush(r.env.Time); ended != 1 || hasty.Err != ErrUnavailable {
		t.Errorf("%d reads have ended, and that one with %v", ended, hasty.Err)
	}
	r.env.Take()
	for _, request := range requests {
		server.Handle(self, request)
	}
	r.env.Settle()
	for _, reply := range r.env.Take() {
		client.Handle(self, reply)
	}
	if ended != 2 || string(patient.Rows[0].Value) != "row" || hasty.Rows[0].Value != nil {
		t.Errorf("its neighbour is not answered: %d reads have ended, and it with %v", ended, patient.Err)
	}
}
