package control

import (
	"testing"
	"time"

	"tidewater/internal/base/cluster"
)

func TestStragglerNeedsCalmNeighbours(t *testing.T) {
	const ms = time.Millisecond
	// runsEvery returns a node whose core has run only that often for two seconds.
	runsEvery := func(node cluster.NodeID, gap time.Duration) cluster.Peer {
		d, status := &failureDetector{common: &common{epoch: new(cluster.Epoch)}}, new(cluster.Status)
		for now := gap; now < 2*time.Second; now += gap {
			d.noticePause(now)
			status.Stalls, status.Hiccups = d.ownStalls(now)
		}
		return cluster.Peer{Process: cluster.Process{Node: node}, Alive: true, Status: status}
	}
	for _, c := range []struct {
		why                string
		own, second, third time.Duration
		want               bool
	}{
		{"all are well", 20 * ms, 20 * ms, 20 * ms, false},
		{"it alone stalls", 50 * ms, 20 * ms, 20 * ms, true},
		{"one neighbour is calm", 50 * ms, 50 * ms, 20 * ms, true},
		{"all stall", 90 * ms, 50 * ms, 50 * ms, false},
		{"the others are just under the threshold", 46 * ms, 44 * ms, 44 * ms, false},
	} {
		view := &cluster.View{Peers: []cluster.Peer{runsEvery("a", c.own), runsEvery("b", c.second), runsEvery("c", c.third)}}
		if got := keepsStalling(view, &view.Peers[0]); got != c.want {
			t.Errorf("%s, and it straggles: %t", c.why, got)
		}
	}
}
