package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/control"
)

// The power fails everywhere, but not at one moment, and one node does not come back.

func refusing(s *shape) { s.refuses = true }

func (s *stage) restartWithout(absent *machine) {
	absent.away = true
	s.startAll()
	other := s.others(only(absent))[0]
	s.within(time.Minute, "the other eight serve without "+string(absent.id), other.serving)
	s.commit(other, credit(1))
	absent.away = false
	absent.start()
}

func TestEightNodesGoOnThoughTwoOfASiteFailedFirst(t *testing.T) {
	t.Parallel()
	for first := range siteNames {
		for _, site := range []int{(first + 1) % 3, (first + 2) % 3} {
			script(t, func(s *stage) {
				killAll(s.site(first)[:2])
				s.runFor(3 * time.Second)
				s.commit(s.site(site)[0], credit(1))
				s.expect(len(s.record.epoch().Council) == 7, "the council has shrunk")
				for _, m := range s.machines {
					m.losePower()
				}
				s.restartWithout(s.site(site)[0])
			}, threeNodes, coarse, refusing)
		}
	}
}

// The last to fail has been the last of its site.
func TestEightNodesGoOnThoughAllFailedInTurn(t *testing.T) {
	t.Parallel()
	for _, order := range [][]int{
		{0, 1, 2, 3, 4, 5, 6, 7, 8}, {3, 4, 0, 1, 6, 7, 2, 8, 5}, {6, 7, 3, 0, 4, 1, 2, 5, 8}, {4, 5, 0, 6, 1, 7, 2, 8, 3}, {0, 1, 6, 7, 3, 4, 5, 8, 2},
	} {
		script(t, func(s *stage) {
			s.commit(s.west, credit(1))
			machines := slices.Concat(s.site(0), s.site(1), s.site(2))
			for _, i := range order {
				machines[i].losePower()
				s.runFor(100 * ms)
			}
			s.restartWithout(machines[order[8]])
		}, threeNodes, coarse, refusing)
	}
}

// The adjudicator learns of its two neighbours' loss before it can learn of the next site's, by how the pings happen to fall.
func TestEightNodesGoOnThoughTheAdjudicatorsNeighboursFailedFirst(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		violation, trace := performSeed(t, seed+1, func(s *stage) {
			s.commit(s.west, credit(1))
			last := s.adjudicator()
			neighbours := slices.DeleteFunc(slices.Clone(s.site(last.site)), func(m *machine) bool { return m == last })
			for _, m := range slices.Concat(neighbours, s.others(s.site(last.site)), only(last)) {
				m.losePower()
				s.runFor(100 * ms)
			}
			s.restartWithout(last)
		}, threeNodes, coarse, refusing)
		if violation != nil {
			t.Fatalf("seed %d: %v\n%s", seed+1, violation, trace)
		}
	}
}

// West's last node and central commit by themselves, and central is then put back. The eight cannot know of that.
func TestEightNodesWaitForTheLastOfASite(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		last := s.site(2)[2]
		killAll(s.site(2)[:2])
		s.runFor(3 * time.Second)
		killAll(s.site(0))
		var snapshots []*disk
		for _, m := range s.site(1) {
			snapshots = append(snapshots, m.disk.copy())
		}
		s.runFor(3 * time.Second)
		s.commit(s.central, credit(1))
		last.losePower()
		for i, m := range s.site(1) {
			m.losePower()
			m.disk = snapshots[i]
		}
		last.away = true
		s.startAll()
		s.expect(!s.runUntil(20*time.Second, s.east.serving), "the eight wait")
		last.away = false
		last.start()
		s.within(time.Minute, "the nine serve", s.east.serving)
	}, threeNodes, coarse, refusing)
}

// Of nine votes, central has three. Those of west's last node are not central's to cast.
func TestFullSiteDecidesNothingWithoutTheLastOfAnother(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		killAll(s.site(2)[:2])
		s.runFor(3 * time.Second)
		s.expect(len(s.record.epoch().Council) == 7, "the council has shrunk")
		// All are heard, so central proposes. But no other site can save a vote.
		for _, m := range s.others(s.site(1)) {
			m.stuckUntil = s.now + 2*time.Second
		}
		revision := s.record.epoch().Revision
		change := &control.MembershipChange{Kind: control.Drain, Member: cluster.Member{ID: s.site(0)[2].id, Site: siteNames[0]}}
		s.central.process.loops[actor.Control].Post(actor.Control, change)
		s.runFor(1900 * ms)
		s.expect(s.record.epoch().Revision == revision, "nothing is decided")
		s.nextRevision(20 * time.Second)
		s.startAll()
	}, threeNodes, coarse, refusing)
}
