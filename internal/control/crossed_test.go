package control

import (
	"testing"

	"tidewater/internal/base/cluster"
	"tidewater/internal/control/seal"
)

func TestLaterEpochWithALowerRevisionStopsASeal(t *testing.T) {
	own := &cluster.Epoch{Number: 1, Revision: 6, Generation: 3}
	for _, c := range []struct {
		what         string
		status       cluster.Status
		alive, stops bool
	}{
		{"a later epoch with a lower revision", cluster.Status{Epoch: 2, Revision: 2, Generation: 3}, true, true},
		{"a later epoch with the same revision", cluster.Status{Epoch: 2, Revision: 6, Generation: 3}, true, true},
		{"a node that is out of reach", cluster.Status{Epoch: 2, Revision: 2, Generation: 3}, false, false},
		{"another generation", cluster.Status{Epoch: 2, Revision: 2, Generation: 1}, true, false},
		{"an ordinary successor", cluster.Status{Epoch: 2, Revision: 7, Generation: 3}, true, false},
		{"a node that is behind", cluster.Status{Epoch: 1, Revision: 2, Generation: 3}, true, false},
	} {
		view := &cluster.View{Epoch: own, Peers: []cluster.Peer{{Process: cluster.Process{Node: "east-1"}, Alive: c.alive, Status: &c.status}}}
		if stops := SealObstacle(view).Reason == seal.LaterEpoch; stops != c.stops {
			t.Errorf("%s stops a seal: %v", c.what, stops)
		}
	}
}
