package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/control"
	"tidewater/internal/transport"
)

// Where a site keeps its rows, and what it costs a node to have been away.

const (
	rebuiltStore = "a store was rebuilt because the logs were trimmed"
	copiedBucket = "a bucket was copied between stores"
)

// secondCopiesAtHome leaves east and west with one copy of each row.
func secondCopiesAtHome(s *shape) { s.settings.SecondCopies = "home" }

func fourAtEast(s *shape) { s.nodes = [...]int{4, 1, 1} }

func disksOf(bytes int64) func(*shape) {
	return func(s *shape) { s.room = cluster.Room{Free: bytes, Total: bytes} }
}

// showRoom changes what all nodes find of their disks.
func (s *stage) showRoom(room cluster.Room) {
	s.room = room
	for _, m := range s.machines {
		if m.process != nil {
			m.process.board.Room.Store(&room)
		}
	}
}

// commitFor commits about twice a second.
func (s *stage) commitFor(length time.Duration) {
	for n, end := 0, s.now+length; s.now < end; n++ {
		s.commit(s.central, credit(uint8(n%s.cards)))
		s.runFor(400 * ms)
	}
}

func (s *stage) shareOf(m *machine) keys.Set { return s.record.epoch().Member(m.id).Stores }

// awaitTwoCopies waits until the running nodes of east have each bucket twice, and no more.
func (s *stage) awaitTwoCopies() {
	s.within(time.Minute, "east has each bucket twice", func() bool {
		held := 0
		for _, m := range s.site(0) {
			if m.process != nil && m.stored().Complete == s.shareOf(m) {
				held += m.stored().Complete.Len()
			}
		}
		return held == 2*keys.Buckets && s.record.epoch().Doubled(siteNames[0])
	})
}

func (m *machine) logBytes() (bytes int) {
	for _, file := range m.segmentFiles() {
		bytes += len(body(file.data))
	}
	return bytes
}

// The history is far shorter than the absence, and epochs end meanwhile.
func TestNodeThatReturnsReplaysAndCopiesNothing(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.creditAll()
		s.awaitTwoCopies()
		away, copies := s.site(0)[3], s.reached[copiedBucket]
		away.losePower()
		for range 3 {
			s.commitFor(30 * time.Second)
			s.central.kill()
			s.central.start()
			s.within(20*time.Second, "central serves", s.central.serving)
		}
		kept := s.west.logBytes()
		away.start()
		s.within(20*time.Second, "it serves", away.serving)
		s.gets(s.audit(away), "")
		s.expect(s.reached[rebuiltStore] == 0 && s.reached[copiedBucket] == copies, "nothing is copied")
		caughtUp := away.stored().Frontier
		s.within(40*time.Second, "it has flushed what it replayed", func() bool { return away.stored().Flushed >= caughtUp })
		s.within(5*time.Second, "the logs are trimmed", func() bool { return s.west.logBytes() < kept/2 })
	}, fourAtEast, shortHistory, disksOf(1<<30))
}

// The others have been given its share, and have or have not copied it yet.
func TestNodeThatReturnsAfterItsRepairGetsItsOwnRowsBack(t *testing.T) {
	t.Parallel()
	for _, repaired := range []bool{false, true} {
		script(t, func(s *stage) {
			s.creditAll()
			away, heal := s.site(0)[3], s.dropAll(s.machines, s.machines, "copyRequest")
			away.kill()
			s.commitFor(40 * time.Second)
			if s.expect(s.shareOf(away).Empty(), "its share is given away"); repaired {
				heal()
				s.awaitTwoCopies()
			}
			copies := s.reached[copiedBucket]
			away.start()
			s.within(time.Minute, "it has a share", func() bool { return !s.shareOf(away).Empty() })
			s.runFor(time.Second)
			heal()
			s.awaitTwoCopies()
			s.expect(s.reached[copiedBucket] == copies, "nothing is copied, but %d buckets are", s.reached[copiedBucket]-copies)
		}, fourAtEast, shortHistory, disksOf(1<<30), func(s *shape) { s.settings.RepairAfter = 5 * time.Second })
	}
}

func TestLogsForANodeThatStaysAwayFillNoDisk(t *testing.T) {
	t.Parallel()
	for name, tighten := range map[string]func(logs int64) cluster.Room{
		"they reach a tenth of it": func(logs int64) cluster.Room { return cluster.Room{Total: 10 * logs, Free: 9 * logs} },
		"others take its room":     func(int64) cluster.Room { return cluster.Room{Total: 1 << 30, Free: 1 << 26} },
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(s *stage) {
				s.creditAll()
				away := s.site(0)[3]
				away.kill()
				s.commitFor(90 * time.Second)
				kept := s.central.logBytes()
				s.showRoom(tighten(int64(kept)))
				for range 8 {
					s.commitFor(5 * time.Second)
					s.expect(s.central.logBytes() < kept+kept/20, "the logs grow no more")
				}
				s.expect(s.central.logBytes() < kept/2, "nothing more is kept for it, but the logs have %d bytes of %d", s.central.logBytes(), kept)
				away.start()
				s.within(time.Minute, "it serves", away.serving)
				s.gets(s.audit(away), "")
			}, fourAtEast, shortHistory, disksOf(1<<30))
		})
	}
}

// Its feeds take so long that it gains nothing, for longer than repair_after. Then they come in time, or the disks have no more room.
func TestReplayThatIsSlowerThanTheTraffic(t *testing.T) {
	t.Parallel()
	for _, trimmed := range []bool{false, true} {
		script(t, func(s *stage) {
			s.creditAll()
			away := s.site(0)[3]
			share := s.shareOf(away)
			away.kill()
			s.commitFor(3 * time.Second)
			heal := s.hinder(hindrance{from: s.machines, to: only(away), loss: 0.9, delay: 2 * time.Second, only: func(e *transport.Envelope) bool {
				return nameOf(e.Message) == "Feed"
			}})
			away.start()
			s.commitFor(40 * time.Second)
			if trimmed {
				s.showRoom(cluster.Room{Total: 1 << 30})
			}
			s.commitFor(30 * time.Second)
			s.expect(!away.serving() && s.shareOf(away) == share, "it does not serve, and keeps its share")
			s.gets(s.audit(s.east), "")
			heal()
			s.within(time.Minute, "it serves", away.serving)
			s.gets(s.audit(away), "")
			s.expect(s.reached[rebuiltStore] > 0 == trimmed, "it copies its rows only if the logs are gone")
		}, fourAtEast, shortHistory, disksOf(1<<30), func(s *shape) { s.settings.RepairAfter = 10 * time.Second })
	}
}

func TestSiteSoonCopiesOnlyTheRowsThatItLacks(t *testing.T) {
	t.Parallel()
	for _, copies := range []string{"everywhere", "nowhere"} {
		script(t, func(s *stage) {
			s.creditAll()
			here, away := s.site(0)[:2], s.site(0)[2:]
			held := func() keys.Set { return here[0].stored().Complete.Union(here[1].stored().Complete) }
			before, copied := held(), s.reached[copiedBucket]
			away[0].kill()
			away[1].kill()
			s.gets(s.audit(s.east), "")
			s.within(40*time.Second, "east has all rows", func() bool { return held() == keys.All })
			s.commitFor(5 * time.Second)
			s.startAll()
			s.within(time.Minute, "the further copies are gone", func() bool { return s.allServe() && held() == before })
			copied = s.reached[copiedBucket] - copied
			s.expect(copied == keys.Buckets-before.Len(), "%d buckets are copied, and not %d", keys.Buckets-before.Len(), copied)
		}, fourAtEast, shortHistory, disksOf(1<<30), func(s *shape) { s.settings.SecondCopies = copies })
	}
}

// All nodes start with a release or a file that asks for second copies. Their disks are first too small, then large enough, and then turn out to be one.
func TestSiteWithoutRoomKeepsOneCopyAndSaysSo(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.creditAll()
		saysSo := func() bool {
			return slices.ContainsFunc(s.east.report().Verdict.Problems, func(p string) bool { return strings.Contains(p, "east keeps each row on one node") })
		}
		for _, m := range s.machines {
			m.kill()
		}
		s.settings.SecondCopies = "everywhere"
		s.showRoom(cluster.Room{Total: 100 << 30, Stored: 50 << 30, Free: 45 << 30})
		s.startAll()
		s.runFor(20 * time.Second)
		s.expect(s.allServe() && saysSo() && s.shareOf(s.east).Len() == keys.Buckets/4, "east keeps one copy, and says so")

		heal := s.dropAll(s.machines, s.machines, "copyReply")
		s.showRoom(cluster.Room{Total: 200 << 30, Stored: 50 << 30, Free: 145 << 30})
		s.within(5*time.Second, "east begins to copy", func() bool { return !saysSo() && s.shareOf(s.east).Len() > keys.Buckets/3 })
		s.showRoom(cluster.Room{Total: 200 << 30, Stored: 60 << 30, Free: 10 << 30})
		s.within(5*time.Second, "east gives up", saysSo)
		s.showRoom(cluster.Room{Total: 200 << 30, Stored: 50 << 30, Free: 145 << 30})
		heal()
		s.expect(!s.runUntil(10*time.Second, func() bool { return !saysSo() }), "east does not try again at once")
	}, coarse, func(s *shape) { s.nodes, s.settings.SecondCopies = [...]int{4, 4, 4}, "nowhere" })
}

func TestDrainLeavesTwoCopies(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.creditAll()
		for _, m := range s.site(0)[2:] {
			drain := &control.MembershipChange{Kind: control.Drain, Member: cluster.Member{ID: m.id, Site: siteNames[0]}}
			m.process.loops[actor.Control].Post(actor.Control, drain)
			s.within(time.Minute, "it is drained", func() bool { return control.Drained(s.east.process.board.View.Load(), m.id) })
			s.awaitTwoCopies()
		}
	}, fourAtEast, shortHistory, disksOf(1<<30))
}

func TestSecondCopiesDoNotFollowTheAdjudicator(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		copies := s.reached[copiedBucket]
		for _, m := range s.site(1) {
			m.kill()
		}
		s.runFor(time.Minute)
		s.expect(s.adjudicator().site != 1 && s.reached[copiedBucket] == copies, "the adjudicator moves, and no row does")
		s.startAll()
	}, twoNodes, coarse, secondCopiesAtHome)
}
