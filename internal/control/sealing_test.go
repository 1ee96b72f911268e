package control

import (
	"testing"

	"tidewater/internal/base/cluster"
	"tidewater/internal/control/seal"
)

// East is away. The second log has lost its adjudicator, and can be sealed at home. The first has not, but two of
// its former voters at home have restarted.
func TestWaitIsReportedForALogWhoseAdjudicatorRuns(t *testing.T) {
	processes := func(names string) (list []cluster.Process) {
		for _, name := range names {
			list = append(list, cluster.Process{Node: cluster.NodeID(name), Boot: 1})
		}
		return list
	}
	epoch := &cluster.Epoch{Number: 1, Revision: 1, Council: processes("abdewxy"), Logs: []cluster.Log{
		{Voters: processes("abdewxy"), Former: [][]cluster.Process{processes("acdewxy")}},
		{Voters: processes("dabewxy")},
	}}
	view := &cluster.View{Epoch: epoch}
	for i, names := range []string{"abcd", "e", "wxy"} {
		site := []cluster.Site{"central", "east", "west"}[i]
		for _, p := range processes(names) {
			epoch.Members = append(epoch.Members, cluster.Member{ID: p.Node, Site: site})
			if p.Node == "c" || p.Node == "d" {
				p.Boot++
			}
			view.Peers = append(view.Peers, cluster.Peer{Process: p, Site: site, Alive: site != "east", Status: new(cluster.Status)})
		}
	}
	if wait := Awaited(view); wait == nil || wait.Describe(view) != "site east" {
		t.Errorf("the cluster is said to wait for %+v", wait)
	}
}

func TestOnlyDisksWithinReachLeadToTheStart(t *testing.T) {
	epoch := &cluster.Epoch{Number: 2, Start: 30, Checkpoint: 30, Past: []cluster.Past{{Number: 1, Start: 10, Cut: 30, Holders: make([][]cluster.NodeID, 1)}}}
	for what, status := range map[string]*cluster.Status{
		"a store":         {Epoch: 2, Store: cluster.StoreStatus{Frontier: 30}},
		"a damaged store": {Epoch: 2, Store: cluster.StoreStatus{Frontier: 30, Damaged: true}},
		"a log":           {Evidence: cluster.Evidence{Logged: []cluster.Stretch{{Epoch: 1, After: 10, Through: 30}}}},
	} {
		for _, alive := range []bool{false, true} {
			view := &cluster.View{Epoch: epoch, Peers: []cluster.Peer{
				{Alive: true, Status: &cluster.Status{Store: cluster.StoreStatus{Frontier: 25}}},
				{Alive: alive, Status: status},
			}}
			if waits := SealObstacle(view).Reason == seal.BeforeStart; waits == alive {
				t.Errorf("%s has the start, and is within reach (%t); the seal waits: %t", what, alive, waits)
			}
		}
	}
}
