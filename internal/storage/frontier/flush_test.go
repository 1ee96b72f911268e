package frontier

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

func TestStoresFlushInTurnAlsoAfterACheckpoint(t *testing.T) {
	const start, step = clock.Timestamp(time.Hour), 10 * time.Millisecond
	epoch := &cluster.Epoch{}
	for n := range 9 {
		epoch.Members = append(epoch.Members, cluster.Member{ID: cluster.NodeID(fmt.Sprint(n)), Site: cluster.Site(fmt.Sprint(n / 3))})
	}
	for round, checkpoint := range map[time.Duration]clock.Timestamp{usualRound: 0, shortRound: start} {
		epoch.Checkpoint = checkpoint
		var waits []time.Duration
		for _, m := range epoch.Members {
			view := &cluster.View{HasServed: true, Peers: []cluster.Peer{{Process: cluster.Process{Node: m.ID}, Site: m.Site}}}
			s, wait := flushSchedule{last: start, flushedFor: 1}, step
			for wait <= round && !s.due(view, epoch, start.Add(wait), leastForATurn) {
				wait += step
			}
			if waits = append(waits, wait); wait > round || s.due(view, epoch, start.Add(wait+step), leastForATurn) {
				t.Errorf("node %s does not flush just once in a round of %v", m.ID, round)
			}
		}
		slices.Sort(waits)
		for i := range waits[1:] {
			if waits[i+1]-waits[i] < round/9-step {
				t.Errorf("in a round of %v the stores flush after %v", round, waits)
			}
		}
	}
}

func TestOneNodeOfEachSiteIsInTurn(t *testing.T) {
	epoch := &cluster.Epoch{}
	for n, site := range "abbccc" {
		epoch.Members = append(epoch.Members, cluster.Member{ID: cluster.NodeID(fmt.Sprint(n)), Site: cluster.Site(site)})
	}
	had := map[cluster.NodeID]bool{}
	for now := time.Hour; now < time.Hour+usualRound; now += 70 * time.Millisecond {
		var sites cluster.Site
		for _, m := range epoch.Members {
			if inTurn(epoch, &cluster.Peer{Process: cluster.Process{Node: m.ID}, Site: m.Site}, clock.Timestamp(now)) {
				sites, had[m.ID] = sites+m.Site, true
			}
		}
		if sites != "abc" {
			t.Fatalf("at %v the nodes in turn are of the sites %q", now, sites)
		}
	}
	if len(had) != len(epoch.Members) {
		t.Errorf("only %v have had a turn", had)
	}
}
