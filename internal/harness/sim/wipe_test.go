package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/transport"
)

func (s *stage) restartSite(site int) {
	for _, m := range s.site(site) {
		m.losePower()
		m.start()
	}
}

func (s *stage) wipe(machines ...*machine) {
	for _, m := range machines {
		m.kill()
		m.disk = newDisk()
		m.start()
	}
}

func coarse(s *shape) { s.tick = 20 * ms }

// West is abandoned, and its nodes are wiped one at a time. The first must not learn its epoch from the others.
func TestWipedNodeTakesNothingFromAnAbandonedOne(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		west := s.site(2)
		heal, stale := s.isolate(west...), s.record.epoch().Revision
		s.restartSite(1)
		s.abandon(s.east, west...)
		heal()
		s.runFor(2 * time.Second)
		s.wipe(s.west)
		s.within(10*time.Second, "it has an epoch", func() bool { return s.west.process.board.View.Load().Epoch.Number > 0 })
		s.expect(s.west.process.board.View.Load().Epoch.Revision > stale, "that is not the abandoned site's")
		s.wipe(west[1:]...)
	}, threeNodes, coarse)
}

// West hears the others, and they do not hear it. So its seats learn of the revision that marks them from the council itself.
func TestAbandonedSeatDoesNotPassForWiped(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		west := s.site(2)
		heal := s.hinder(hindrance{from: west, to: s.others(west), loss: 1})
		s.restartSite(1)
		s.abandon(s.east, west...)
		heal()
		s.runFor(10 * time.Second)
		for _, m := range west {
			s.expect(!m.serving(), "%s is refused", m)
		}
		s.wipe(west...)
	}, threeNodes, coarse)
}

// West is abandoned, wiped and back. Then it is given the disks that it had before.
func TestDiskFromBeforeTheAbandonmentIsRefused(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		west := s.site(2)
		for _, m := range west {
			m.kill()
		}
		old := s.west.disk.copy()
		s.restartSite(1)
		s.abandon(s.east, west...)
		s.wipe(west...)
		s.within(20*time.Second, "all serve", s.allServe)
		s.west.kill()
		s.west.disk = old
		s.west.start()
		s.runFor(10 * time.Second)
		s.expect(!s.west.serving(), "it is refused")
		s.wipe(s.west)
	}, threeNodes, coarse)
}

// loseTwoSites has central and west commit without east, and both be lost. East goes on as the runbook says, with central
// on empty disks. It returns the old disk of central's first node, which has a commit that no longer exists.
func (s *stage) loseTwoSites(apart time.Duration) (old *disk) {
	central, west := s.site(1), s.site(2)
	s.commit(s.west, credit(1))
	s.runFor(time.Second)
	heal, kept := s.isolate(s.site(0)...), s.record
	s.commit(s.central, credit(1))
	s.runFor(apart)
	s.central.kill()
	old = s.central.disk
	destroy(slices.Concat(central, west)...)
	s.record = kept // The operator gives up the rest.
	clear(s.record.frontiers)
	heal()
	s.wipe(central...)
	s.runFor(3 * time.Second)
	s.insist(s.east, west...)
	s.wipe(west...)
	s.within(20*time.Second, "all serve", s.allServe)
	return old
}

func TestOldDiskOfAnEmptiedSiteIsRefused(t *testing.T) {
	t.Parallel()
	for _, size := range []func(*shape){coarse, threeNodes} {
		script(t, func(s *stage) {
			old := s.loseTwoSites(3 * time.Second)
			s.central.kill()
			emptied := s.central.disk
			s.central.disk = old
			s.central.start()
			heard := func() bool {
				return s.east.process.board.View.Load().Peer(s.central.id).Process == s.central.process.board.Self
			}
			s.expect(!s.runUntil(10*time.Second, func() bool { return s.central.serving() || heard() }), "the old disk is refused")
			s.commit(s.east, credit(1))
			s.central.kill()
			s.central.disk = emptied
			s.central.start()
		}, size, coarse)
	}
}

func TestEachFileFromAnEmptiedSitesOldDiskIsRefused(t *testing.T) {
	t.Parallel()
	for _, part := range []part{storeFolder, logFolder} {
		script(t, func(s *stage) {
			old := s.loseTwoSites(35 * time.Second) // The store has flushed.
			s.expectRefused(s.central, s.central.disk.with(old, part), "its old "+string(part))
		}, coarse)
	}
}

// Central's old store and log have a commit that the cluster has gone on without.
func TestOldStoreOrLogIsRefusedWithoutALaterControlFile(t *testing.T) {
	t.Parallel()
	for _, p := range []part{storeFolder, logFolder} {
		for _, fate := range []string{"lost", "early"} {
			t.Run(fate+" "+string(p), func(t *testing.T) {
				script(t, func(s *stage) {
					early := s.central.disk.copy()
					old := s.loseTwoSites(35 * time.Second) // The store has flushed.
					s.central.kill()
					s.runFor(time.Second)
					s.central.disk = s.central.disk.with(old, p).with(early, controlFile)
					if fate == "lost" {
						s.expect(s.central.disk.Remove(string(controlFile)) == nil, "the control file is lost")
					}
					for start := range 3 { // A process that is refused must not make the files pass for its own.
						s.central.start()
						s.expect(!s.runUntil(35*time.Second, s.central.serving), "start %d with the old %s is refused", start, p)
						s.central.kill()
					}
					s.wipe(s.central)
				}, coarse)
			})
		}
	}
}

// Central's own store and log are as early as an old disk's, and its control file no longer names them.
func TestVouchedDiskNeedsNoLaterControlFile(t *testing.T) {
	t.Parallel()
	for _, fate := range []string{"lost", "early"} {
		for _, after := range []time.Duration{0, 35 * time.Second} {
			script(t, func(s *stage) {
				s.runFor(35 * time.Second)
				early := s.central.disk.copy()
				destroy(s.west)
				s.restartSite(1)
				s.runFor(5 * time.Second)
				s.insist(s.east, s.west)
				s.wipe(s.west)
				s.within(20*time.Second, "all serve", s.allServe)
				s.runFor(after)
				for range 2 {
					s.central.kill()
					if s.central.disk = s.central.disk.with(early, controlFile); fate == "lost" {
						s.expect(s.central.disk.Remove(string(controlFile)) == nil, "the control file is lost")
					}
					s.central.start()
					s.within(20*time.Second, "all serve", s.allServe)
				}
			}, coarse)
		}
	}
}

// Central's stores and logs are from before the abandonment for a while after it, however often their nodes restart.
func TestVouchedDiskKeepsItsEarlierFiles(t *testing.T) {
	t.Parallel()
	for _, flushesFirst := range []bool{false, true} {
		script(t, func(s *stage) {
			s.runFor(30 * time.Second)
			destroy(s.west)
			if s.restartSite(1); flushesFirst {
				s.runFor(30 * time.Second)
			}
			s.runFor(5 * time.Second)
			s.insist(s.east, s.west)
			s.wipe(s.west)
			for range 3 {
				s.within(20*time.Second, "all serve", s.allServe)
				s.restartSite(1)
			}
		}, coarse)
	}
}

// Central's nodes lose power before they have saved the revision that abandons west. Their disks are still the ones that were vouched for.
func TestVouchedDiskOutlivesItsProcess(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		west := s.site(2)
		destroy(west...)
		s.restartSite(1)
		s.runFor(5 * time.Second)
		var before []*disk
		for _, m := range s.site(1) {
			before = append(before, m.disk.copy())
		}
		s.insist(s.east, west...)
		s.wipe(west...)
		s.within(20*time.Second, "all serve", s.allServe)
		for i, m := range s.site(1) {
			m.kill()
			m.disk = before[i]
			m.start()
		}
	}, threeNodes, coarse)
}

// One of west's nodes has no role, so nobody waits for it to be started on an empty disk. East still remembers its last process.
func TestOldDiskOfANodeThatStayedDownIsRefused(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		central, west := s.site(1), s.site(2)
		late := s.spare(2)
		s.commit(s.west, credit(1))
		s.runFor(time.Second)
		heal, kept := s.isolate(s.site(0)...), s.record
		s.commit(s.central, credit(1))
		s.runFor(3 * time.Second)
		late.kill()
		old := late.disk
		destroy(slices.Concat(central, west)...)
		s.record = kept // The operator gives up the rest.
		clear(s.record.frontiers)
		heal()
		s.wipe(slices.DeleteFunc(slices.Clone(west), func(m *machine) bool { return m == late })...)
		s.runFor(3 * time.Second)
		s.insist(s.east, central...)
		s.wipe(central...)
		s.runFor(5 * time.Second)

		late.disk = old
		late.start()
		heard := func() bool { return s.east.process.board.View.Load().Peer(late.id).Process == late.process.board.Self }
		s.expect(!s.runUntil(10*time.Second, func() bool { return late.serving() || heard() }), "the old disk is refused")
		s.wipe(late)
		s.within(20*time.Second, "all serve", s.allServe)
	}, coarse, func(s *shape) { s.nodes = [...]int{1, 1, 4} })
}

// West is wiped, and the feed that it needs takes a narrow link a minute, as one large commit can. Meanwhile the pings
// on that link are lost for a while.
func TestWipedSiteWaitsForAFeedThatIsOnItsWay(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.east, credit(1))
		s.restartSite(1)
		s.nextEpoch(10 * time.Second)
		s.within(10*time.Second, "all serve", s.allServe)

		west, elsewhere, asked := s.site(2), s.others(s.site(2)), 0
		senders := map[*machine][]cluster.NodeID{}
		narrow := s.hinder(hindrance{from: elsewhere, to: west, delay: time.Minute, only: func(e *transport.Envelope) bool {
			feed, ok := e.Message.(*commitlog.Feed)
			if to := s.machine(e.To); ok && feed.After == 0 && !slices.Contains(senders[to], e.From.Node) {
				senders[to] = append(senders[to], e.From.Node)
			}
			if ok && feed.After == 0 && !feed.Missing {
				asked++
			}
			return ok && feed.After == 0 && !feed.Missing
		}})
		trickle := func(length time.Duration) {
			for end := s.now + length; s.now < end; s.runFor(200 * ms) {
				for _, m := range west {
					for _, sender := range senders[m] {
						m.process.loops[actor.Frontier].Post(actor.Frontier, &transport.Trickling{Node: sender})
					}
				}
			}
		}
		s.wipe(west...)
		trickle(10 * time.Second)
		first := asked
		heal := s.dropAll(elsewhere, west, "ping", "relayedPing")
		trickle(2 * time.Second)
		heal()
		trickle(40 * time.Second)
		s.expect(first > 0 && asked == first, "no feed is sent again, but %d were", asked-first)
		narrow()
		s.within(20*time.Second, "all serve", s.allServe)
	}, threeNodes, coarse)
}
