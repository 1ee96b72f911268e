package control

import (
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
)

// An epoch has ended in each of 3,000 seconds, and stores in two sites have flushed them all.
func TestEpochsAreForgottenOnlyByTheDocumentedBounds(t *testing.T) {
	const ended = 3 * maxPast
	second := func(n int) clock.Timestamp { return clock.Timestamp(n) * clock.Timestamp(time.Second) }
	var epochs []cluster.Past
	for n := range ended {
		epochs = append(epochs, cluster.Past{Number: cluster.EpochNumber(n + 1), Start: second(n), Cut: second(n + 1)})
	}
	for _, c := range []struct {
		what                string
		age                 time.Duration
		reader, west, count int
	}{
		{"all within history_age", time.Hour, ended, ended, ended},
		{"a reader within 12 times that", 5 * time.Minute, 100, ended, ended - 100},
		{"a reader beyond that", time.Minute, 100, ended, 60},
		{"a store that is behind", time.Minute, ended, ended - 500, 500},
		{"a store that is far behind", time.Minute, ended, 1, maxPast},
	} {
		view := &cluster.View{Epoch: &cluster.Epoch{Number: ended + 1}}
		for i, site := range []cluster.Site{"east", "central", "west"} {
			status := &cluster.Status{Wants: cluster.Settings{HistoryAge: c.age}, Room: cluster.Room{Free: int64(i)}} // The proposer's disk is full.
			status.Store = cluster.StoreStatus{Durable: keys.All, Flushed: second([]int{ended, ended, c.west}[i])}
			view.Epoch.Members = append(view.Epoch.Members, cluster.Member{ID: cluster.NodeID(site), Site: site})
			view.Peers = append(view.Peers, cluster.Peer{Process: cluster.Process{Node: cluster.NodeID(site)}, Site: site, Alive: true, Status: status})
		}
		board := new(cluster.Board)
		board.View.Store(view)
		board.Store.Store(&cluster.StoreStatus{Frontier: second(ended)})
		board.Readers.Store(&cluster.Readers{Passed: []clock.Timestamp{second(c.reader)}})
		if got := len((&common{board: board}).remembered(epochs, view)); got != c.count {
			t.Errorf("with %s, %d epochs are remembered, and not %d", c.what, got, c.count)
		}
	}
}
