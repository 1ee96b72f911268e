package store

import (
	"errors"
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

func TestStoreThatIsShortOfRoomKeepsTheLowestRanks(t *testing.T) {
	r, status := newRig(t), &cluster.Status{}
	view, value := &cluster.View{Peers: []cluster.Peer{{Status: status}}}, make([]byte, layerBytes+1)
	var snapshots []clock.Timestamp
	for n := range maxPinnedSize/layerBytes + 8 {
		// The first pin is a role's only one. All the later ones are another role's.
		for i := 1; i < len(status.Pins); i++ {
			status.Pins[i].Rank++
		}
		snapshots = append(snapshots, r.Frontier().Add(2*time.Second))
		status.Pins = append(status.Pins, cluster.Pin{Second: cluster.PinOf(snapshots[n])})
		// Only the second version reaches the Engine, which keeps the test quick.
		r.commit(4*time.Second, view, keys.Write{Key: testKey(1), Value: value}, keys.Write{Key: testKey(1), Value: value[:1]})
		r.env.Settle()
	}
	r.expect(testKey(1), snapshots[0], Answered)
	r.expect(testKey(1), snapshots[1], TooOld)
	r.expect(testKey(1), snapshots[len(snapshots)-2], Answered)
}

func TestWideRowsComeInBoundedReplies(t *testing.T) {
	r, self := newRig(t), cluster.Process{Node: "east-1"}
	const wide, width = 40, maxPageBytes / 3
	writes := []keys.Write{{Key: testKey(wide), Value: []byte("narrow")}}
	for n := range wide {
		writes = append(writes, keys.Write{Key: testKey(n), Value: make([]byte, width)})
	}
	at := r.commit(time.Second, &cluster.View{}, writes...)
	r.env.Settle()
	board := cluster.NewBoard(self, clock.System())
	board.View.Store(&cluster.View{Epoch: &cluster.Epoch{}, Peers: []cluster.Peer{{Process: self, Alive: true, Status: &cluster.Status{Store: r.Status()}}}})
	client, server := NewClient(r.env, board, actor.Gateway), NewServer(r.env, r.Store)

	round, ended := 0, map[*Read]int{}
	start := func(first, count, maxBytes int) *Read {
		read := &Read{At: at, Deadline: r.env.Time + time.Minute, MaxBytes: maxBytes}
		for n := range count {
			read.Rows = append(read.Rows, recent.Row{Key: testKey(first + n)})
		}
		read.Done = func() { ended[read] = round }
		client.Start(read)
		return read
	}
	whole, bounded, narrow := start(0, wide, 0), start(0, wide, 2*maxPageBytes), start(wide, 1, 0)
	for round = 1; len(ended) < 3 && round < 100; round++ {
		client.Flush(r.env.Time)
		for _, request := range r.env.Take() {
			server.Handle(self, request)
		}
		r.env.Settle()
		for _, reply := range r.env.Take() {
			size := 0
			for _, result := range reply.(*getReply).results {
				size += len(result.value)
			}
			if client.Handle(cluster.Process{}, reply); size > maxPageBytes+width {
				t.Fatalf("a reply has %d bytes", size)
			}
		}
	}
	if whole.Err != nil || len(whole.Rows[wide-1].Value) != width || !errors.Is(bounded.Err, ErrTooMuch) {
		t.Errorf("the wide reads ended with %v and %v", whole.Err, bounded.Err)
	}
	if string(narrow.Rows[0].Value) != "narrow" || ended[narrow] > 2 {
		t.Errorf("the narrow read got %q in round %d", narrow.Rows[0].Value, ended[narrow])
	}
}
