package store

import (
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
)

// Rows are taken from both ends of three queues, and some are put back among the deleted ones.
func TestGraveyardsOutlastALayerAndHideNoRow(t *testing.T) {
	r := newRig(t)
	key := func(n int) keys.Key { return append(testKey(18+n%3), byte(n/3)) }
	var writes []keys.Write
	for n := range 600 {
		writes = append(writes, keys.Write{Key: key(n), Value: []byte{1}})
	}
	r.commit(time.Second, &cluster.View{}, writes...)
	inherited, back := 0, 0
	for taken := 0; taken < 400; taken += 10 {
		writes = []keys.Write{{Key: key(back)}}
		for n := taken; n < taken+10; n++ {
			writes = append(writes, keys.Write{Key: key(n)}, keys.Write{Key: key(599 - n)})
		}
		r.commit(time.Millisecond, &cluster.View{}, writes...)
		back = r.random.IntN(600)
		at := r.commit(2*time.Second, &cluster.View{}, keys.Write{Key: key(back), Value: []byte{2}})
		r.env.Settle()
		inherited += len(r.open().base.graveyards.ends)
		for range 20 {
			r.check(at)
		}
	}
	if inherited == 0 {
		t.Error("each layer begins with no graveyard")
	}
}

func TestShortScansShareAMessage(t *testing.T) {
	r, self := newRig(t), cluster.Process{Node: "east-1"}
	const scans = 40
	var writes []keys.Write
	for n := range 2 * scans {
		writes = append(writes, keys.Write{Key: append(testKey(n/2), byte(n)), Value: make([]byte, maxPageBytes/scans*2/3)})
	}
	at := r.commit(time.Second, &cluster.View{}, writes...)
	board := cluster.NewBoard(self, clock.System())
	board.View.Store(&cluster.View{Epoch: &cluster.Epoch{}, Peers: []cluster.Peer{{Process: self, Alive: true, Status: &cluster.Status{Store: r.Status()}}}})
	client, server, done := NewClient(r.env, board, actor.Gateway), NewServer(r.env, r.Store), 0
	for n := range scans {
		span := keys.Span{Table: testTable, Start: []byte{byte(n)}, End: []byte{byte(n + 1)}, Narrow: true, Bucket: testKey(n).Bucket()}
		read := &Read{At: at, Deadline: r.env.Time + time.Minute, Scan: &Scan{Span: span, Buckets: span.Buckets(), Limit: 10}}
		read.Done = func() {
			if done++; read.Err != nil || len(read.Pages[0].Rows) != 2 || !span.Contains(read.Pages[0].Rows[0].Key) {
				t.Errorf("scan %d has other rows than its two (%v)", n, read.Err)
			}
		}
		client.Start(read)
	}
	// The first reply has no room for all.
	for round := range 2 {
		client.Flush(r.env.Time)
		requests := r.env.Take()
		if round == 0 && len(requests) != 1 || done == scans {
			t.Fatalf("round %d has %d requests, after %d scans have ended", round, len(requests), done)
		}
		for _, request := range requests {
			server.Handle(self, request)
		}
		r.env.Settle()
		for _, reply := range r.env.Take() {
			client.Handle(self, reply)
		}
	}
	if done != scans {
		t.Errorf("%d scans of %d have ended", done, scans)
	}
}
