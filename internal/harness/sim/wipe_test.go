package sim

import (
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/control"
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

// Stores flush in turns, and the logs are trimmed once two sites have. A node is drained whose neighbour has the same rows,
// but has not had its turn. Then east loses its disk, and the stores that had the rows only in memory lose power.
func TestStoreKeepsRowsThatItsSuccessorHasNotFlushed(t *testing.T) {
	script(t, func(s *stage) {
		leaver, successor := s.central, s.site(1)[1]
		flushedPast := func(m *machine, op *operation) bool { return m.process.board.Store.Load().Flushed > op.Commit }
		s.runFor(21*time.Second - s.now)
		var last *operation
		for card := range uint8(s.cards) {
			last = s.submit(s.central, request{steps: []step{credit(card)}})
		}
		s.gets(last, "")
		s.runFor(35*time.Second - s.now)
		s.expect(flushedPast(leaver, last) && flushedPast(s.east, last), "the leaver and east have flushed the commits")

		leaver.process.loops[actor.Control].Post(actor.Control, &control.MembershipChange{Change: control.Drain, Member: cluster.Member{ID: leaver.id}})
		s.within(time.Second, "it has no share", func() bool { return s.record.epoch().Member(leaver.id).Stores.Empty() })
		s.runFor(100 * ms)
		s.expect(!flushedPast(successor, last) && !flushedPast(s.west, last), "its successor and west have not")
		others := s.others(only(leaver))
		for _, m := range others {
			m.losePower()
		}
		s.east.disk = newDisk()
		s.runFor(time.Minute) // Whatever the leaver has discarded is now gone from its disk too.
		for _, m := range others {
			m.start()
		}
		s.within(30*time.Second, "west serves", s.west.serving)
		for card := range uint8(s.cards) {
			s.commit(s.west, credit(card))
		}
	}, coarse, func(s *shape) { s.nodes, s.settings.HistoryAge, s.segmentBytes = [...]int{1, 3, 1}, 100*ms, 256 })
}

// The same, but the operator discards the leaver's disk as soon as it is said to be drained.
func TestNodeIsDrainedOnlyOnceItsSuccessorsHaveFlushedAsFar(t *testing.T) {
	script(t, func(s *stage) {
		leaver := s.site(1)[3] // It has no role, so no checkpoint comes of its leaving.
		flushed := func(m *machine) clock.Timestamp { return m.process.board.Store.Load().Flushed }
		s.runFor(35 * time.Second)
		before := flushed(leaver)
		s.within(35*time.Second, "it flushes", func() bool { return flushed(leaver) > before })
		owed := flushed(leaver)
		leaver.process.loops[actor.Control].Post(actor.Control, &control.MembershipChange{Change: control.Drain, Member: cluster.Member{ID: leaver.id}})
		s.within(15*time.Second, "it is drained", func() bool { return control.Drained(leaver.process.board.View.Load(), leaver.id) })
		var held keys.Set
		for _, m := range s.site(1)[:3] {
			held = held.Union(m.process.board.Store.Load().DurableThrough(owed))
		}
		s.expect(held == keys.All, "its site has %d buckets on disk as far as it had", held.Len())
	}, coarse, func(s *shape) { s.nodes = [...]int{3, 4, 3} })
}
