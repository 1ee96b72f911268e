package sim

import (
	"flag"
	"maps"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/control"
)

// Random faults hardly ever make an offer void: the council must get it, and the log's end must be lost. These stories hold that end back.

var (
	storySeeds     = flag.Uint64("story-seeds", 12, "how many seeds each seeded story runs")
	firstStorySeed = flag.Uint64("first-story-seed", 1, "the first of those")
)

// seeded runs a story once for each seed, and returns how many of the runs reached each path.
func seeded(t *testing.T, story func(*stage), changes ...func(*shape)) map[string]int {
	return seededFrom(t, *firstStorySeed, story, changes...)
}

func seededFrom(t *testing.T, first uint64, story func(*stage), changes ...func(*shape)) map[string]int {
	if testing.Short() {
		t.Skip("it is slow")
	}
	reached := map[string]int{}
	for seed := first; seed < first+*storySeeds; seed++ {
		violation, trace := performSeed(t, seed, func(s *stage) {
			story(s)
			for path, times := range s.reached {
				reached[path] += min(int(times), 1)
			}
		}, changes...)
		if violation != nil && *storySeeds == 1 {
			t.Errorf("%v\n%s", violation, trace)
		} else if violation != nil {
			t.Errorf("%v\nfor the trace: -story-seeds 1 -first-story-seed %d", violation, seed)
		}
	}
	return reached
}

// offerDoubtfulCut returns while an offer is open whose last entries have reached only home, and a few voters elsewhere.
// The disks are as they were before some commit.
func (s *stage) offerDoubtfulCut() map[*machine]*disk {
	old := map[*machine]*disk{}
	for _, m := range s.machines {
		old[m] = m.disk.copy()
	}
	s.commit(s.east, credit(1))
	reach := s.site(1)
	for range s.rand.IntN(4) {
		reach = append(slices.Clip(reach), oneOf(s.rand, s.voters(oneOf(s.rand, 0, 2))...))
	}
	s.confine(reach)
	for i, m := range []*machine{s.east, s.voters(1)[2], s.west} {
		s.submit(m, request{steps: []step{credit(uint8(2 + i))}})
		s.submit(m, request{steps: []step{{get, 1, 0}}, interactive: true})
	}
	// Elsewhere a node that has those entries may be unable to read, since its neighbours' stores lack them.
	s.awaitStamp(s.submit(s.voters(1)[2], request{steps: []step{credit(1)}}))
	s.runFor(5 * ms)
	s.adjudicator().kill()
	s.within(time.Second, "the next epoch is offered", func() bool { return s.reached[wasOffered] > 0 })
	if s.chance(0.5) {
		s.dropAll(s.site(1), s.others(s.site(1)), "announcement")
	}
	s.runFor(s.between(0, 200*ms))
	s.network.hindrances = nil
	return old
}

// expectVoidOffers runs further seeds if none has made an offer void. About one in four does, and any change to the code draws them anew.
func expectVoidOffers(t *testing.T, story func(*stage), changes ...func(*shape)) {
	for round := range uint64(5) {
		reached := seededFrom(t, *firstStorySeed+round**storySeeds, story, changes...)
		t.Logf("of %d offers, %d were agreed and %d void", reached[wasOffered], reached[wasAgreed], reached[wasVoid])
		if reached[wasVoid] > 0 || *storySeeds == 1 {
			return
		}
	}
	t.Error("no offer was void")
}

// The successor, or all of home, is struck and stays so.
func TestClusterGoesOnAfterADoubtfulOffer(t *testing.T) {
	t.Parallel()
	expectVoidOffers(t, func(s *stage) {
		struck := oneOf(s.rand, s.voters(1)[1:2], s.voters(1), s.site(1), s.site(1))
		old, fault := s.offerDoubtfulCut(), oneOf(s.rand, slices.Sorted(maps.Keys(secondFaults))...)
		s.tracef("FAULT %s on %v", fault, struck)
		secondFaults[fault](s, struck, old)
		s.within(10*time.Second, "west serves", s.west.serving)
		op := s.submit(s.west, request{steps: []step{credit(1)}})
		s.runUntil(8*time.Second, func() bool { return op.over })
		s.expect(op.over && op.err == nil, "%v commits, with %v struck: %s", op, struck, fault)
		s.network.hindrances = nil
		s.startAll()
	}, fourNodes)
}

// Home is cut off, and faults of any kind strike those who must judge its offer.
func TestDoubtfulOfferMeetsRandomFaults(t *testing.T) {
	t.Parallel()
	expectVoidOffers(t, func(s *stage) {
		s.offerDoubtfulCut()
		s.after(s.between(300*ms, 4*time.Second), s.isolate(s.site(1)...))
		s.length, s.gap = 5*time.Second, s.spread(200*ms, 2*time.Second)
		s.beginFaults()
		for end := s.now + s.length; s.now < end; s.runFor(100 * ms) {
			if p := oneOf(s.rand, s.machines...).process; p != nil {
				p.spawn(func(c *client) { c.send(request{steps: []step{credit(1)}}) })
			}
		}
		s.endFaults()
	}, fourNodes)
}

// Home never answers again, and east restarts, so the offer is judged on an operator's word.
func TestHomeIsAbandonedDuringAnOffer(t *testing.T) {
	t.Parallel()
	expectVoidOffers(t, func(s *stage) {
		home := s.site(1)
		s.offerDoubtfulCut()
		heal := s.isolate(home...)
		for _, m := range oneOf(s.rand, s.site(0), s.others(home)) {
			m.losePower()
			m.start()
		}
		s.runFor(5 * time.Second)
		for _, m := range home {
			s.west.process.loops[actor.Control].Post(actor.Control, &control.MembershipChange{Kind: control.Abandon, Member: cluster.Member{ID: m.id}})
		}
		s.within(15*time.Second, "home is abandoned, and west has reached the new epoch", func() bool {
			epoch := s.record.epoch()
			return epoch.Member(home[0].id).Abandoned && s.west.stored().Frontier > epoch.Start && s.west.serving()
		})
		s.commit(s.west, credit(1))
		heal()
		s.startAll()
		s.runFor(3 * time.Second)
		s.expect(!slices.ContainsFunc(home, (*machine).serving), "home is refused")
		s.commit(s.east, credit(1))
		s.wipe(home...)
	}, threeNodes)
}
