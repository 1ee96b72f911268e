package sim

import (
	"strings"
	"testing"
	"time"

	"tidewater/internal/control"
)

// loseCheckpoint has east and central commit without west, which then loses its vote within the epoch. East is put back from
// snapshots, and central keeps only `control`, whose checkpoint no log reaches. It returns their own disks.
func (s *stage) loseCheckpoint() map[*machine]*disk {
	spoiled, own := map[*machine]*disk{}, map[*machine]*disk{}
	for _, m := range s.site(0) {
		spoiled[m] = m.disk.copy()
	}
	killAll(s.site(2))
	lost := s.commit(s.central, credit(1))
	s.within(time.Minute, "a revision tells of the commit", func() bool { return s.record.epoch().Checkpoint >= lost.Commit })
	s.runFor(time.Second)
	s.expect(s.record.epoch().Number == 1, "the epoch goes on")
	killAll(s.machines)
	for _, m := range s.site(1) {
		spoiled[m] = m.disk.with(newDisk(), logFolder, storeFolder, watermarkFile)
	}
	for _, m := range s.others(s.site(2)) {
		own[m], m.disk = m.disk, spoiled[m]
	}
	return own
}

func TestNoEpochIsCutBelowItsCheckpoint(t *testing.T) {
	t.Parallel()
	for _, size := range []func(*shape){coarse, twoNodes, threeNodes} {
		for site := range 2 {
			script(t, func(s *stage) {
				own := s.loseCheckpoint()
				s.expectWait()
				for _, m := range s.machines {
					s.expect(strings.Contains(m.report().Summary, "known to have gone"), "the status says why: %s", m.report().Summary)
				}
				s.putBack(own, s.site(site))
			}, size, coarse)
		}
	}
}

func TestOperatorMayGiveUpWhatLiesBelowTheCheckpoint(t *testing.T) {
	t.Parallel()
	for _, size := range []func(*shape){coarse, twoNodes, threeNodes} {
		for site := range 2 {
			script(t, func(s *stage) {
				kept := s.record
				s.loseCheckpoint()
				s.expectWait()
				kept.revisions = s.record.revisions
				s.record = kept // The operator gives up the commit.
				clear(s.record.frontiers)
				destroy(s.site(site)...)
				s.within(15*time.Second, "the status offers to abandon the site", func() bool {
					awaits := s.west.report().Awaits
					return awaits != nil && awaits.Abandonable
				})
				for _, m := range s.site(site) {
					s.ask(s.west, control.Abandon, m)
				}
				s.nextEpoch(10 * time.Second)
				s.within(20*time.Second, "the rest serve", s.west.serving)
				s.wipe(s.site(site)...)
			}, size, coarse)
		}
	}
}
