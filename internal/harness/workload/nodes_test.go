package workload

import (
	"sync"
	"testing"
	"time"
)

func TestSilenceCountsOnlyWhileOthersAnswer(t *testing.T) {
	quiet, busy := new(node), new(node)
	quiet.inFlight.Store(1)
	busy.inFlight.Store(1)
	var s silence
	pass := func(d time.Duration, answers int64) (hung []*node) {
		for range d / watchInterval {
			busy.answers.Add(answers)
			hung = s.tick([]*node{quiet, busy}, DefaultPatience)
		}
		return hung
	}
	if hung := pass(time.Minute, 0); len(hung) > 0 {
		t.Error("a pause of the whole cluster was blamed on a node")
	}
	if hung := pass(DefaultPatience/2, 1); len(hung) > 0 {
		t.Error("a node was left for resuming a second later than another")
	}
	if hung := pass(DefaultPatience/2, 1); len(hung) != 1 || hung[0] != quiet {
		t.Errorf("%d nodes are hung, want only the quiet one", len(hung))
	}
}

func TestLostSiteIsSharedByTheOthers(t *testing.T) {
	r := &roster{plan: new(Plan)}
	r.serving[0].Store(1)
	r.serving[2].Store(1)
	var served [siteCount]float64
	for seq := range uint64(65_000) {
		served[r.route(1, seq)]++
	}
	near(t, "east's part", served[0], 45_000, 0.02)
	near(t, "west's part", served[2], 20_000, 0.02)
	if r.plan.Stay = true; r.route(1, 0) != 1 {
		t.Error("a request that should stay was moved")
	}
}

func TestSiteGetsItsRequestsBackOnceItsClientsHaveConnected(t *testing.T) {
	n := &node{site: 1, conns: map[*conn]struct{}{}}
	r := &roster{plan: new(Plan), ctx: t.Context(), back: sync.NewCond(new(sync.Mutex))}
	r.bySite[1], r.clients[1] = []*node{n}, 10
	r.serving[0].Store(1)
	r.serving[1].Store(1)
	if r.returning[1].Store(true); r.route(1, 0) != 0 {
		t.Error("a request went to a site that has no connections")
	}
	for range 9 {
		n.conns[new(conn)] = struct{}{}
	}
	began := time.Now()
	if r.awaitReturn(1); r.route(1, 0) != 1 || time.Since(began) >= returnLimit {
		t.Errorf("after %v the site's requests go to site %d", time.Since(began), r.route(1, 0))
	}
}

func TestParseTargets(t *testing.T) {
	got, err := ParseTargets([]string{"west=postgres://w?a=b", "postgres://all?a=b"})
	if err != nil || len(got[0]) != 1 || got[1][0] != "postgres://all?a=b" || got[2][0] != "postgres://w?a=b" {
		t.Errorf("got %q, %v", got, err)
	}
	if _, err := ParseTargets([]string{"north=postgres://n"}); err == nil {
		t.Error("an unknown site was accepted")
	}
}
