package control

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

func TestWhichNodeIsFreest(t *testing.T) {
	type node struct {
		connections int
		behind      time.Duration
	}
	for _, c := range []struct {
		why   string
		nodes []node
		want  int
	}{
		{"the only one", []node{{5000, 0}}, 0},
		{"one that is given no clients", []node{{3000, 0}, {3000, 0}, {0, 0}}, 2},
		{"the fewest, not the first with fewer", []node{{5000, 0}, {1000, 0}, {200, 0}, {2000, 0}}, 2},
		{"a few clients more or less change nothing", []node{{1500, 0}, {1400, 0}}, 0},
		{"nor do an operator's connections", []node{{20, 0}, {0, 0}}, 0},
		{"one that is idle because it is catching up is passed over", []node{{3000, 0}, {0, 2 * caughtUp}, {500, 0}}, 2},
		{"in a fail-over all are behind alike", []node{{3000, 3 * caughtUp}, {0, 3*caughtUp + caughtUp/2}}, 1},
		{"being ahead is no harm", []node{{3000, 2 * caughtUp}, {0, 0}}, 1},
	} {
		p := &planner{view: new(cluster.View)}
		var processes []cluster.Process
		for i, n := range c.nodes {
			status := new(cluster.Status)
			status.Figures.Connections, status.Store.Frontier = n.connections, clock.Timestamp(time.Hour-n.behind)
			processes = append(processes, cluster.Process{Node: cluster.NodeID(fmt.Sprint(i))})
			p.view.Peers = append(p.view.Peers, cluster.Peer{Process: processes[i], Status: status})
		}
		if got := p.freest(processes); got != processes[c.want] {
			t.Errorf("%s: node %s of %v was chosen, want %d", c.why, got.Node, c.nodes, c.want)
		}
	}
}
