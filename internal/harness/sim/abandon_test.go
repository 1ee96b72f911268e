package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/control"
)

// abandon does what the operator's command does, and returns once the cluster has gone on.
func (s *stage) abandon(at *machine, lost ...*machine) {
	view := func() *cluster.View { return at.process.board.View.Load() }
	s.within(15*time.Second, "the cluster says that it waits", func() bool {
		wait := control.Awaited(view())
		return wait != nil && wait.Abandonable && len(wait.Nodes) == len(lost) && slices.Contains(wait.Nodes, lost[0].id)
	})
	epoch := s.record.epoch()
	s.runFor(10 * time.Second)
	s.expect(s.record.epoch() == epoch, "it does wait")
	for _, m := range lost {
		at.process.loops[actor.Control].Post(actor.Control, &control.MembershipChange{Kind: control.Abandon, Member: cluster.Member{ID: m.id}})
	}
	s.nextEpoch(10 * time.Second)
	s.runFor(3 * time.Second)
}

// West is cut off, and all of central restarts. West comes back with its data, and then without.
func TestAbandonedSiteIsRefusedUntilItIsWiped(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.west, credit(1))
		west := s.site(2)
		heal := s.isolate(west...)
		for _, m := range s.site(1) {
			m.losePower()
			m.start()
		}
		s.abandon(s.east, west...)
		s.commit(s.east, credit(1))
		heal()
		s.west.kill()
		s.west.start()
		s.runFor(5 * time.Second)
		for _, m := range west {
			s.expect(!m.serving() && !s.east.process.board.View.Load().Peer(m.id).Alive, "%s is refused", m)
			m.kill()
			m.disk = newDisk()
			m.start()
		}
	}, threeNodes, func(s *shape) { s.tick = 20 * ms })
}

// After a power loss everywhere, one machine does not start again. The cluster needs no operator for that.
func TestPowerLossEverywhereNeedsNotEveryNode(t *testing.T) {
	t.Parallel()
	for lost := range 9 {
		script(t, func(s *stage) {
			s.commit(s.west, credit(1))
			for _, m := range s.machines {
				if m.losePower(); m.index != lost {
					m.start()
				}
			}
			s.nextEpoch(10 * time.Second)
			s.runFor(2 * time.Second)
			s.commit(s.machines[(lost+1)%9], credit(1))
			s.startAll()
		}, threeNodes, func(s *shape) { s.tick = 20 * ms })
	}
}

// Two do not. No commit is in doubt, but their seats are.
func TestAbandonTwoNodesAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.west, credit(1))
		lost := only(s.central, s.west)
		for _, m := range s.machines {
			if m.losePower(); !slices.Contains(lost, m) {
				m.start()
			}
		}
		s.abandon(s.east, lost...)
		s.commit(s.site(2)[1], credit(1))
		s.central.disk, s.west.disk = newDisk(), newDisk()
		s.startAll()
	}, threeNodes, func(s *shape) { s.tick = 20 * ms })
}

// Central's disks are old, and west is abandoned all the same. East has every commit, so none is lost.
func TestAbandonBesideOldDisks(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		var old []*disk
		for _, m := range s.site(1) {
			old = append(old, m.disk.copy())
		}
		s.commit(s.east, credit(1))
		for _, m := range s.site(2) {
			m.kill()
			m.disk = newDisk()
		}
		for i, m := range s.site(1) {
			m.kill()
			m.disk = old[i]
			m.start()
		}
		s.abandon(s.east, s.site(2)...)
		s.commit(s.central, credit(1))
		s.startAll()
	}, threeNodes, func(s *shape) { s.tick = 20 * ms })
}

// A node that has been asked to abandon west sleeps until west has been abandoned, emptied, and taken in again.
func TestRequestToAbandonIsGrantedOnce(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		west, sleeper := s.site(2), s.spare(0)
		destroy(west...)
		s.restartSite(1)
		s.runFor(5 * time.Second)
		for _, m := range west {
			s.ask(sleeper, control.Abandon, m)
		}
		s.runFor(20 * ms)
		wake := s.isolate(sleeper)
		s.insist(s.site(1)[0], west...)
		s.wipe(west...)
		s.within(10*time.Second, "west is back", func() bool { return !s.record.epoch().Member(s.west.id).Abandoned })
		wake()
		s.within(5*time.Second, "the sleeper listens to west", func() bool { return sleeper.process.board.View.Load().Peer(s.west.id).Alive })
	}, coarse, func(s *shape) { s.nodes = [...]int{4, 1, 1} })
}
