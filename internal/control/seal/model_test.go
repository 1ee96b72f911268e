package seal

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

// fate is what has become of a voter since its last vote.
type fate uint8

const (
	runs fate = iota
	restarted
	// These show on the disk.
	emptied
	endDamaged
	middleDamaged
	// rolledBack does not.
	rolledBack
)

// world is a true history of one log, and what its voters' disks say of it afterwards. It shares no rule with the seal.
type world struct {
	Facts
	random *rand.Rand
	voted  map[cluster.NodeID]clock.Timestamp
	// durable is how far some frontier can have got, and proven how far a heartbeat shows that one did.
	durable, proven clock.Timestamp
}

func newWorld(seed uint64) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), voted: map[cluster.NodeID]clock.Timestamp{}}
	shapes := []string{"ce", three, nine, nine, "abcewxy", "aefgw", "abcefg", "cew/cex", "cw/ce", "abdefgwxy/" + nine, "abdefhwxy/" + nine, nine + "/aew"}
	w.Epoch, w.Reports = testEpoch(), make([][]Report, 1)
	w.Epoch.Logs = []cluster.Log{testLog(shapes[w.random.IntN(len(shapes))])}
	// An entry goes from the adjudicator to its mates, and leaves home only once it is synced there.
	log := &w.Epoch.Logs[0]
	for _, voter := range voters(log) {
		w.voted[voter.Node] = start + clock.Timestamp(w.random.IntN(4))
	}
	w.voted[log.Adjudicator().Node] = start + 3
	var home, away clock.Timestamp
	for _, list := range log.VoterSets() {
		home, away = max(home, w.majority(list, "central")), max(away, w.majority(list, "east"), w.majority(list, "west"))
	}
	w.durable = min(home, away)
	return w
}

// majority returns how far most of a site's voters have voted.
func (w *world) majority(list []cluster.Process, site cluster.Site) clock.Timestamp {
	var votes []clock.Timestamp
	for _, voter := range list {
		if w.Epoch.SiteOf(voter.Node) == site {
			votes = append(votes, w.voted[voter.Node])
		}
	}
	if slices.Sort(votes); len(votes) == 0 {
		return 0
	}
	return votes[(len(votes)-1)/2]
}

// suffer gives each voter one of the fates that its site may have. So many in ten do not report.
func (w *world) suffer(silent int, fates func(cluster.Site) []fate) {
	for _, member := range w.Epoch.Members {
		voted, votes := w.voted[member.ID]
		if !votes || w.random.IntN(10) < silent {
			continue
		}
		from, e := cluster.Process{Node: member.ID, Boot: 2}, cluster.LogEvidence{End: voted}
		earlier, choices := start+clock.Timestamp(w.random.Int64N(int64(voted))), fates(member.Site)
		switch choices[w.random.IntN(len(choices))] {
		case runs:
			from.Boot = 1
		case emptied:
			e = cluster.LogEvidence{End: earlier, Blank: true}
		case endDamaged:
			e = cluster.LogEvidence{End: earlier, Lost: []clock.Timestamp{voted, cluster.Never}[w.random.IntN(2)]}
		case middleDamaged:
			e = cluster.LogEvidence{End: earlier, Beyond: voted}
		case rolledBack:
			e.End = earlier
		}
		e.Copies = []cluster.Copy{{Process: from, Synced: e.End}}
		w.Reports[0] = append(w.Reports[0], Read(from, e))
		w.Nodes = append(w.Nodes, Node{Process: from, Disk: Examine(w.Epoch, member.ID, w.heartbeat()), SlowDisk: w.random.IntN(4) == 0})
	}
	w.Leaving = []cluster.Site{"", "", "central", "east"}[w.random.IntN(4)]
}

// heartbeat now and then has a true sign of how far the log was durable.
func (w *world) heartbeat() *cluster.Status {
	s, sign := &cluster.Status{Epoch: 2, Store: cluster.StoreStatus{Frontier: start}}, start+clock.Timestamp(w.random.Int64N(int64(w.durable)))
	switch w.random.IntN(20) {
	case 0:
		s.Store.Frontier = sign
	case 1:
		s.Unreceived = []cluster.Stretch{{Epoch: 2, Through: sign}}
	case 2:
		s.Remnant = cluster.Remnant{Frontier: sign, Cluster: w.Epoch.Cluster, Generation: w.Epoch.Generation}
	default:
		return s
	}
	w.proven = max(w.proven, sign)
	return s
}

var (
	goodFates    = []fate{runs, restarted, restarted}
	visibleFates = []fate{restarted, restarted, emptied, endDamaged, middleDamaged}
	anyFate      = []fate{runs, restarted, emptied, endDamaged, middleDamaged, rolledBack, rolledBack}
)

// oneBadSite picks a site to which anything may happen.
func (w *world) oneBadSite() func(cluster.Site) []fate {
	bad := w.Epoch.Sites()[w.random.IntN(3)]
	return func(site cluster.Site) []fate {
		if site == bad {
			return anyFate
		}
		return goodFates
	}
}

// forWorlds has a property judge the verdicts on many worlds. Some of those must have a cut, or it would hold of a seal that never ends.
func forWorlds(t *testing.T, spoil func(*world), holds func(*world, Verdict) bool) {
	const worlds = 5000
	cuts := 0
	for seed := range uint64(worlds) {
		w := newWorld(seed)
		spoil(w)
		v := Decide(w.Facts)
		if !holds(w, v) {
			t.Fatalf("seed %d: %q, with the log durable through %d.\nvoters %v\nreports %+v",
				seed, outcome(w.Facts, v), w.durable, w.Epoch.Logs[0].VoterSets(), w.Reports[0])
		}
		if v.Stage != Waiting {
			cuts++
		}
	}
	if cuts < worlds/5 {
		t.Errorf("only %d of %d worlds have a cut", cuts, worlds)
	}
}

func losesNothing(w *world, v Verdict) bool { return v.Stage == Waiting || v.Cut >= w.durable }

func TestOneBadSiteLosesNoCommit(t *testing.T) {
	forWorlds(t, func(w *world) { w.suffer(2, w.oneBadSite()) }, losesNothing)
}

func TestDisksThatShowTheirFaultsLoseNoCommitInAnyNumberOfSites(t *testing.T) {
	forWorlds(t, func(w *world) { w.suffer(w.random.IntN(2), func(cluster.Site) []fate { return visibleFates }) }, losesNothing)
}

func TestNoCutLiesBelowAProof(t *testing.T) {
	forWorlds(t, func(w *world) { w.suffer(1, func(cluster.Site) []fate { return anyFate }) },
		func(w *world, v Verdict) bool { return v.Stage == Waiting || v.Cut >= w.proven })
}

// Only a gap that another node can fill is awaited.
func TestOneBadSiteNeedsNoOperatorOnceAllHaveReported(t *testing.T) {
	forWorlds(t, func(w *world) { w.suffer(0, w.oneBadSite()) },
		func(w *world, v Verdict) bool { return v.Stage != Waiting || mending(w.Reports[0]) })
}

func TestSealedCutIsOnDiskInTwoSites(t *testing.T) {
	forWorlds(t, func(w *world) { w.suffer(1, w.oneBadSite()) }, func(w *world, v Verdict) bool {
		sites := map[cluster.Site]bool{}
		for _, r := range w.Reports[0] {
			if v.Stage == Sealed && r.End >= v.Cut && slices.Contains(v.Holders[0], r.From.Node) {
				sites[w.Epoch.SiteOf(r.From.Node)] = true
			}
		}
		return v.Stage != Sealed || len(sites) >= 2
	})
}

func TestVerdictChangesNoFactAndIgnoresTheOrderOfReports(t *testing.T) {
	for seed := range uint64(500) {
		w := newWorld(seed)
		w.suffer(1, func(cluster.Site) []fate { return anyFate })
		w.Nodes = w.Nodes[min(w.random.IntN(2), len(w.Nodes)):] // One has gone since it reported.
		reports, before := w.Reports[0], fmt.Sprint(w.Facts, *w.Epoch)
		first := Decide(w.Facts)
		if fmt.Sprint(w.Facts, *w.Epoch) != before {
			t.Fatalf("seed %d: the facts have changed", seed)
		}
		w.random.Shuffle(len(reports), func(i, j int) { reports[i], reports[j] = reports[j], reports[i] })
		if second := Decide(w.Facts); second.Stage != first.Stage || second.Cut != first.Cut || !slices.Equal(second.Ask, first.Ask) {
			t.Fatalf("seed %d: %q, and then %q", seed, outcome(w.Facts, first), outcome(w.Facts, second))
		}
	}
}
