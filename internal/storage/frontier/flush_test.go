package frontier

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/storage/store"
)

// flushTimes returns when the stores of three sites of four flush, in a length of time. None has since the checkpoint.
func flushTimes(length time.Duration, change func(*cluster.View)) (times []time.Duration) {
	checkpoint := clock.Timestamp(1000*time.Hour + 123*time.Millisecond)
	for self := range 12 {
		view := &cluster.View{Epoch: &cluster.Epoch{Checkpoint: checkpoint, Logs: make([]cluster.Log, 1)}, HasServed: true}
		for i := range 12 {
			peer := cluster.Peer{Process: cluster.Process{Node: cluster.NodeID(fmt.Sprint(i))}, Site: cluster.Site(fmt.Sprint(i / 4)), Alive: true, Status: &cluster.Status{Ready: true}}
			view.Peers, view.Epoch.Members = append(view.Peers, peer), append(view.Epoch.Members, cluster.Member{ID: peer.Node, Site: peer.Site})
			if log := &view.Epoch.Logs[0]; i%4 < 3 {
				log.Voters = append(log.Voters, peer.Process)
			}
		}
		change(view)
		view.Peers[0], view.Peers[self] = view.Peers[self], view.Peers[0]
		schedule := flushSchedule{last: checkpoint}
		for since := tendEvery; since <= length; since += tendEvery {
			if schedule.due(view, checkpoint.Add(since)) {
				times = append(times, since)
			}
		}
	}
	slices.Sort(times)
	return times
}

func TestStoresTakeTurnsToFlush(t *testing.T) {
	for _, c := range []struct {
		when   string
		change func(*cluster.View)
		round  time.Duration
		stores int
	}{
		{"a node is lost", func(v *cluster.View) { v.Peers[1].Alive = false }, store.FlushEvery, 12},
		{"a node waits to serve", func(v *cluster.View) { v.Peers[1].Status.Ready = false }, siteRound, 4},
		{"a node is drained", func(v *cluster.View) { v.Epoch.Members[5].Leaving = true }, 12 * flushTurn, 12},
		{"a site has one voter", func(v *cluster.View) { v.Epoch.Logs[0].Voters = v.Epoch.Logs[0].Voters[:7] }, leastRound, 12},
		{"the nodes have yet to serve", func(v *cluster.View) { v.HasServed = false }, tendEvery, 12},
	} {
		times := flushTimes(c.round+tendEvery, c.change)
		if len(times) < c.stores || len(times) > c.stores+3 {
			t.Errorf("when %s, %d stores should flush within %v, not %v", c.when, c.stores, c.round, times)
		}
		for i, at := range times {
			// A short round comes on top of the usual one.
			if i >= 2 && at-times[i-2] < c.round/12-tendEvery {
				t.Errorf("when %s, three stores flush together: %v", c.when, times)
			}
		}
	}
}
