package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/control"
)

// askForSites asks for the successor of the plan that the node knows.
func (m *machine) askForSites(drained, preferred cluster.Site) {
	if m.process != nil {
		m.askForPlan(cluster.SitePlan{Version: m.process.board.View.Load().Epoch.SitePlan.Version + 1, Drained: drained, Preferred: preferred})
	}
}

func (m *machine) askForPlan(plan cluster.SitePlan) {
	m.process.loops[actor.Control].Post(actor.Control, &control.SiteChange{SitePlan: plan})
}

func (w *world) adjudicatesAt(site cluster.Site) bool {
	epoch := w.record.epoch()
	return slices.ContainsFunc(epoch.Logs, func(l cluster.Log) bool { return epoch.SiteOf(l.Adjudicator().Node) == site })
}

func TestDrainOfASiteFailsNoRequest(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	script(t, func(s *stage) {
		s.runFor(5 * time.Second)
		excess := s.longestExcess(5*time.Second, nil, func() { s.west.askForSites("central", "") })
		s.expect(!s.adjudicatesAt("central") && excess < 500*ms, "the adjudicator has left, and no request was %v above its floor", excess)
		s.expect(s.east.report().SurvivesSite, "any site may still be lost")

		epoch := s.record.epoch().Number
		s.longestExcess(3*time.Second, s.site(1), func() {
			for _, m := range s.site(1) {
				m.kill()
			}
		})
		s.expect(s.record.epoch().Number == epoch, "to stop the site ends no epoch")
		for _, m := range s.site(1) {
			m.start()
		}
		s.runFor(12 * time.Second)
		s.expect(s.record.epoch().Number == epoch, "nor does its return")
		s.longestExcess(5*time.Second, nil, func() { s.east.askForSites("", "") })
		s.expect(s.adjudicatesAt("central"), "the adjudicator is back")
	}, threeNodes)
}

func TestSpreadAdjudicatorsLeaveADrainedSite(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.east.askForSites("west", "")
		s.within(5*time.Second, "west has no adjudicator", func() bool { return !s.adjudicatesAt("west") })
		s.commit(s.west, credit(1))
		s.east.askForSites("", "")
		s.within(10*time.Second, "it has one again", func() bool { return s.adjudicatesAt("west") })
	}, spread)
}

func TestSitePlanGivesWayToFaults(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		atWest := func() bool { return s.adjudicatesAt("west") }
		s.east.askForSites("central", "west")
		s.within(10*time.Second, "the preferred site adjudicates", atWest)
		s.runFor(2 * time.Second)
		s.west.kill()
		s.within(5*time.Second, "the site that is not drained takes over", func() bool { return s.adjudicatesAt("east") })
		s.commit(s.east, credit(1)) // That needs the vote of the drained site.

		s.east.kill()
		s.central.kill()
		for _, m := range s.machines {
			m.start()
		}
		s.within(20*time.Second, "the plan has outlasted a restart of all", atWest)
	})
}

func TestLateSiteChangeUndoesNothing(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		drain := cluster.SitePlan{Version: 1, Drained: "west"}
		for _, plan := range []cluster.SitePlan{drain, {Version: 2}, drain} {
			s.east.askForPlan(plan)
			s.runFor(time.Second)
		}
		s.expect(s.record.epoch().SitePlan == cluster.SitePlan{Version: 2}, "west stays undrained")
	})
}

func TestSeedsWithSiteChanges(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	var granted uint64
	for seed := uint64(1); seed <= 16; seed++ {
		result := run(seed, Trace{}, drawShape, func(w *world) {
			var ask func()
			ask = func() {
				sites := append([]cluster.Site{""}, siteNames[:]...)
				if w.now < w.nemesis.end {
					oneOf(w.rand, w.machines...).askForSites(oneOf(w.rand, sites...), oneOf(w.rand, sites...))
				}
				w.after(w.between(ms, 4*time.Second), ask)
			}
			ask()
			w.randomStory()
			granted += w.record.epoch().SitePlan.Version
		})
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
	if granted < 8 {
		t.Errorf("only %d changes were granted among the faults", granted)
	}
}
