package workload

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestBothCopiesOfARequestAreBookedAsOne(t *testing.T) {
	const lost = -2 // the copy is left in doubt
	for _, c := range []struct {
		op                           op
		answers                      [2]int64
		entries, doubts, inspections int
	}{
		{opTap, [2]int64{500, 500}, 1, 0, 0},
		{opTap, [2]int64{500, lost}, 1, 0, 0},
		{opTap, [2]int64{lost, 500}, 1, 0, 0},
		{opTap, [2]int64{declined, 500}, 1, 0, 0},
		{opTap, [2]int64{declined, declined}, 0, 0, 0},
		{opTap, [2]int64{declined, lost}, 0, 1, 0},
		{opTap, [2]int64{lost, declined}, 0, 1, 0},
		{opTap, [2]int64{lost, lost}, 0, 1, 0},
		{opTap, [2]int64{500, 400}, 2, 0, 0}, // charged twice, which no table can then match
		{opInspect, [2]int64{1, 1}, 0, 0, 2},
		{opInspect, [2]int64{1, lost}, 0, 1, 1},
	} {
		t.Run(fmt.Sprint(statements[c.op].Name, c.answers), func(t *testing.T) {
			books := &tally{ledger: newBookkeeper(&Plan{Sample: 1, Duration: time.Second}, datasetFor(Peak, 5000), 1, 1)}
			var s hedges
			s.add(7)
			waits := 0
			for _, answer := range c.answers {
				q := request{op: c.op, seq: 7, card: 1, other: 1, hedged: true}
				if answer == lost {
					q.doubts = 1
				}
				if s.settle(books, q, answer, answer != lost, time.Second) {
					waits++
				}
			}
			span := books.ledger.Spans[0]
			got := []int{int(span.Entries.Count), len(books.ledger.Doubts) + int(span.DoubtedInspections), int(span.Inspections.Count), waits, len(s.bySeq)}
			if want := []int{c.entries, c.doubts, c.inspections, 1, 0}; !slices.Equal(got, want) {
				t.Errorf("entries, doubts, inspections, waits and hedges left are %v, want %v", got, want)
			}
		})
	}
}

func TestRoughGivesTheAdjudicatorEveryKind(t *testing.T) {
	for seed := range uint64(50) {
		p := Plan{Seed: seed, Duration: time.Duration(7+seed%9) * time.Minute, TroubleEvery: time.Minute}
		troubles, err := p.DrawTroubles(4)
		must(t, err)
		for _, kind := range append(machineTroubles, PacketLoss) {
			if !slices.ContainsFunc(troubles, func(t Trouble) bool { return t.Kind == kind && (t.Target == Adjudicator || kind == PacketLoss) }) {
				t.Errorf("seed %d has no %s: %v", seed, kind, troubles)
			}
		}
		for i, trouble := range troubles {
			if int(trouble.At/time.Minute) != i || trouble.Lasts != 30*time.Second {
				t.Errorf("seed %d: trouble %d is %+v", seed, i, trouble)
			}
		}
	}
	if _, err := (&Plan{Duration: 6 * time.Minute, TroubleEvery: time.Minute}).DrawTroubles(4); err == nil {
		t.Error("six minutes were taken for seven kinds")
	}
}

func TestOnlyANodeThatIsBehindHasItsRequestsCopied(t *testing.T) {
	for name, c := range map[string]struct {
		answeredMillis []int
		behind         []int
	}{
		"a backlog that all share": {[]int{1000, 990, 960}, nil},
		"a silent node":            {[]int{1000, 700, 995}, []int{1}},
		"a site of one":            {[]int{1000}, nil},
	} {
		var nodes, want []*node
		for i, ms := range c.answeredMillis {
			nodes = append(nodes, new(node))
			if nodes[i].newestAnswered.Store(int64(ms) * int64(time.Millisecond)); slices.Contains(c.behind, i) {
				want = append(want, nodes[i])
			}
		}
		if got, _ := laggards(nodes); !slices.Equal(got, want) {
			t.Errorf("%s: %d nodes are behind, want %v", name, len(got), c.behind)
		}
	}
}

func TestAnswersPayForCopiesButNotAhead(t *testing.T) {
	nodes, b := []*node{{}, {}}, hedgeBudget{}
	nodes[0].answers.Add(1000 * answersPerCopy)
	b.earn(nodes)
	b.owed += 10
	nodes[1].answers.Add(3 * answersPerCopy)
	if b.earn(nodes); b.owed != 7 {
		t.Errorf("%d copies are owed, want 7", b.owed)
	}
}

// siteWithASilentNode returns a run of two nodes, and clients of the first that have each waited a second for an answer.
func siteWithASilentNode(pool int) (r *run, clients []*client) {
	nodes := []*node{{}, {index: 1}}
	r = &run{roster: &roster{plan: new(Plan)}}
	r.clock.start.Store(new(time.Now().Add(-2 * time.Second)))
	r.Hedge, r.GiveUp, r.roster.bySite[0], r.queues[0] = DefaultHedge, time.Hour, nodes, make(chan request, pool)
	nodes[1].newestAnswered.Store(int64(2 * time.Second))
	for seq := range uint32(pool) {
		c := &client{run: r, conn: &conn{node: nodes[0]}}
		c.flight.begin(request{seq: seq}, time.Second)
		clients = append(clients, c)
	}
	return r, clients
}

func TestRequestsOfAnUnreadyNodeNeedNoBudget(t *testing.T) {
	const pool = 100
	r, clients := siteWithASilentNode(pool)
	nodes, spent := r.roster.bySite[0], &hedgeBudget{owed: pool}
	if r.hedgeSite(nodes, clients, spent); len(r.queues[0]) != 0 {
		t.Fatalf("%d requests of a node that is ready were copied beyond the budget", len(r.queues[0]))
	}
	nodes[0].unready.Store(true)
	if r.hedgeSite(nodes, clients, spent); len(r.queues[0]) != pool {
		t.Errorf("%d of %d requests were copied", len(r.queues[0]), pool)
	}
}

// A node answers in batches, so its idle connections stand in long runs.
func TestCopyPassesAnyNumberOfConnectionsToItsFirstNode(t *testing.T) {
	r, clients := siteWithASilentNode(2)
	r.hedgeSite(r.roster.bySite[0], clients, new(hedgeBudget))
	for passed := range 1000 {
		if clients[1].take(<-r.queues[0]) {
			t.Fatalf("the copy went to the silent node after passing %d connections", passed)
		}
	}
	if r.roster.bySite[0][1].lost.Store(true); !clients[1].take(<-r.queues[0]) {
		t.Error("the copy waits for another node, although there is none")
	}
}
