package control

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/cluster"
)

func TestPeerKnowsAllLinksWhicheverPingsAreLost(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	links := make([]cluster.Link, 20)
	for i := range links {
		links[i].Node = cluster.NodeID(fmt.Sprint("node-", i))
	}
	var news linkNews
	var heard, acknowledged time.Duration
	known, listed, sent := new(cluster.Status), len(links), 0
	const rounds = 2000
	for now := pingEvery; now <= rounds*pingEvery; now += pingEvery {
		links = slices.Clone(links)
		links[random.IntN(len(links))].Direct = random.IntN(2) == 0
		if random.IntN(50) == 0 {
			listed = 15 + random.IntN(6)
		}
		status, m := &cluster.Status{Links: links[:listed]}, ping{}
		news.note(status.Links, func(cluster.NodeID) bool { return false }, now)
		m.status, m.partial = news.abridge(status, acknowledged)
		if sent += len(m.status.Links); random.IntN(3) > 0 {
			if known, heard = m.wholeStatus(known), now; !slices.Equal(known.Links, status.Links) {
				t.Fatalf("at %v the peer knows %v, and not %v", now, known.Links, status.Links)
			}
		}
		if random.IntN(3) > 0 {
			acknowledged = heard
		}
	}
	if sent > 3*rounds {
		t.Errorf("%d pings listed %d links", rounds, sent)
	}
}
