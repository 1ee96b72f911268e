package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/actor"
)

// East hears of a new epoch, and gets that one's entries while it is still saving the revision. Then it loses power, and the
// other sites are lost. It has the last copy of all earlier commits.
func TestLastSiteGoesOnThoughItHadNotSavedItsEpoch(t *testing.T) {
	t.Parallel()
	for _, hasProposal := range []bool{false, true} {
		script(t, func(s *stage) {
			s.commit(s.west, credit(1))
			s.runFor(time.Second)
			kept, heal := s.record, func() {}
			s.central.process.board.Draining.Store(true)
			if hasProposal {
				s.nextEpoch(10 * time.Second) // East's word has decided it.
			} else {
				heal = s.dropAll(s.machines, only(s.east), "councilMessage")
			}
			for range 1000 {
				s.east.process.loops[actor.Control].Background(actor.ControlWrites, func() {}, nil)
			}
			s.within(time.Second, "east has the epoch", func() bool { return s.east.process.board.View.Load().Epoch.Number > 1 })
			s.runFor(100 * ms)
			s.expect(len(s.east.process.lanes[actor.ControlWrites]) > 1, "it has not saved it")
			s.east.losePower()
			destroy(slices.Concat(s.site(1), s.site(2))...)
			if !hasProposal {
				s.record = kept // The operator gives up the rest.
			}
			clear(s.record.frontiers)
			heal()
			s.runFor(time.Second) // No message tells it of that epoch again.
			s.east.start()
			s.wipe(s.central)
			s.runFor(3 * time.Second)
			s.insist(s.east, s.west)
			s.wipe(s.west)
			s.within(20*time.Second, "all serve", s.allServe)
		}, coarse, oneFile)
	}
}
