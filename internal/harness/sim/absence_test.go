package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/base/keys"
)

// Faults that strike while a node is away, or while its rows are being copied.

// The others restart in turn, so that none has ever heard from the absent node.
func TestLogsStayKeptThroughRestarts(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.creditAll()
		s.commitFor(40 * time.Second)
		away := s.site(0)[3]
		away.losePower()
		for _, m := range s.others(only(away)) {
			s.commitFor(10 * time.Second)
			m.kill()
			m.start()
			s.within(20*time.Second, "it serves", func() bool { return m.serving() && s.central.serving() })
		}
		s.commitFor(40 * time.Second)
		away.start()
		s.within(time.Minute, "it serves", away.serving)
		s.gets(s.audit(away), "")
		s.expect(s.reached[rebuiltStore] == 0, "it keeps its rows")
	}, fourAtEast, shortHistory, disksOf(1<<30))
}

// The logs that it lacks may go with those disks, and it must then copy its rows.
func TestAllOtherDisksAreReplacedDuringAnAbsence(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.creditAll()
		away := s.site(0)[3]
		away.losePower()
		for _, m := range s.others(only(away)) {
			s.commitFor(10 * time.Second)
			s.wipe(m)
			s.within(time.Minute, "it has its rows", func() bool { return m.serving() && s.central.serving() && m.stored().Complete == s.shareOf(m) })
		}
		away.start()
		s.within(time.Minute, "it serves", away.serving)
		s.gets(s.audit(away), "")
		s.awaitTwoCopies()
	}, fourAtEast, shortHistory, disksOf(1<<30))
}

// Two nodes stay away for about as long as their site waits before it copies their rows. Copies are slow, and a store may go bad during one.
func TestTwoNodesComeAndGo(t *testing.T) {
	t.Parallel()
	seeded(t, func(s *stage) {
		s.creditAll()
		east := s.site(0)
		for range 2 {
			s.rand.Shuffle(len(east), func(i, j int) { east[i], east[j] = east[j], east[i] })
			for _, m := range east[:2] {
				m.losePower()
				s.after(s.between(29*time.Second, 34*time.Second), m.start)
			}
			if bad := oneOf(s.rand, east[2], s.central, s.west, nil); bad != nil {
				s.after(s.between(30*time.Second, 32*time.Second), func() { bad.disk.engine.corrupt = true })
			}
			s.commitFor(29 * time.Second)
			s.holdBack(s.machines, east, "copyReply", s.between(0, 4*time.Second))
			s.runFor(s.between(5*time.Second, 7*time.Second))
			s.within(time.Minute, "the other sites have all rows", func() bool {
				return s.central.serving() && s.central.stored().Complete == keys.All && s.west.stored().Complete == keys.All
			})
		}
		s.awaitTwoCopies()
	}, fourAtEast, coarse, shortHistory, disksOf(1<<30))
}

// West has one copy of each row, and half of them are away. A statement reads 250 rows, one after another.
func TestSiteThatLacksRowsAnswersManyReadsInTime(t *testing.T) {
	t.Parallel()
	var late error
	script(t, func(s *stage) {
		s.site(2)[1].kill()
		s.runFor(2 * time.Second)
		var steps []step
		for card := range uint8(s.cards) {
			steps = append(steps, step{get, card, 0})
		}
		if op := s.gets(s.submit(s.west, request{steps: steps}), ""); op.ended-op.began > answerLimit {
			late = fmt.Errorf("the statement took %v", op.ended-op.began)
		}
		s.startAll()
	}, twoNodes, secondCopiesAtHome, func(s *shape) { s.cards = 250 })
	if late != nil {
		t.Error(late)
	}
}
