package sim

import (
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport"
)

func isPiece(e *transport.Envelope) bool { _, is := e.Message.(*transport.PreloadPiece); return is }

// watchLinks counts the messages between sites that others would have to wait behind.
func (s *stage) watchLinks() (large *int) {
	large = new(int)
	for _, from := range s.machines {
		for _, to := range s.machines {
			if from.site == to.site {
				continue
			}
			s.hinder(hindrance{from: []*machine{from}, to: []*machine{to}, only: func(e *transport.Envelope) bool {
				if transport.ClassOf(e.Message) == transport.Normal && len(wire.Append(nil, e)) > transport.PreloadAbove {
					*large++
				}
				return false
			}})
		}
	}
	return large
}

func TestLargeCommitCrossesLinksOnlyInPieces(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{1, 3} {
		script(t, func(s *stage) {
			large := s.watchLinks()
			for _, m := range s.machines {
				s.commit(m, step{kind: ballast}, step{kind: sign})
			}
			s.within(time.Second, "all serve", s.allServe)
			s.expect(*large == 0, "%d large messages have crossed a link", *large)
		}, coarse, func(s *shape) { s.nodes = [...]int{nodes, nodes, nodes} })
	}
}

func TestLostPiecesAreSentAgain(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		large, until := s.watchLinks(), s.now+500*time.Millisecond
		s.hinder(hindrance{from: s.machines, to: s.machines, loss: 0.2, only: func(e *transport.Envelope) bool { return isPiece(e) && s.now < until }})
		s.commit(s.east, step{kind: ballast}, step{kind: sign})
		s.expect(*large == 0, "%d large messages have crossed a link", *large)
	}, coarse)
}

func TestLargeCommitDoesWithoutItsPreload(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		for _, deaf := range [][]*machine{{s.east}, {s.central}, {s.west}, s.machines} {
			heal := s.hinder(hindrance{from: s.machines, to: deaf, loss: 1, only: isPiece})
			s.commit(s.east, step{kind: ballast}, step{kind: sign})
			heal()
		}
	}, coarse)
}

func TestPreloadedWritesConflictLikeAnyOthers(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		large := s.watchLinks()
		slow := func(m *machine, steps ...step) *operation {
			return s.submit(m, request{steps: steps, interactive: true, linger: 2 * time.Second})
		}
		loser := slow(s.east, credit(1), step{kind: ballast})
		s.runFor(500 * ms)
		s.commit(s.west, credit(1))
		s.gets(loser, pgerr.SerializationFailure)

		loser = slow(s.west, credit(2))
		s.runFor(500 * ms)
		s.gets(s.submit(s.east, request{steps: []step{credit(2), {kind: ballast}}, interactive: true}), "")
		s.gets(loser, pgerr.SerializationFailure)
		s.expect(*large == 0, "%d large messages have crossed a link", *large)
	}, coarse)
}

// The voters say that they have the writes, and the adjudicator has none.
func TestRequestOutlivesItsPreload(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.hinder(hindrance{from: s.machines, to: s.machines, loss: 1, only: func(e *transport.Envelope) bool {
			piece, is := e.Message.(*transport.PreloadPiece)
			if is {
				s.machine(e.To).process.send(e.From.Node, actor.Gateway, &transport.Preloaded{ID: piece.ID, Bytes: piece.Size})
			}
			return is
		}})
		s.commit(s.east, step{kind: ballast}, step{kind: sign})
	}, coarse)
}

// The contract gives it a second until its commit, however long its writes then take to cross the links.
func TestLargeCommitKeepsItsTurn(t *testing.T) {
	t.Parallel()
	underBothPlacements(t, func(s *stage) {
		for _, m := range s.machines {
			// Links have no width here. Pieces that must be sent again take as long as many would.
			until := s.now + 1700*ms
			s.hinder(hindrance{from: s.machines, to: s.machines, loss: 1, only: func(e *transport.Envelope) bool { return isPiece(e) && s.now < until }})
			large := s.submit(m, request{steps: append(takeTurn(1), step{kind: ballast}), interactive: true, linger: 990 * ms})
			s.runFor(500 * ms)
			rival := s.submit(s.central, request{steps: []step{credit(1)}})
			s.gets(large, "")
			s.gets(rival, "")
		}
	})
}

// All the pieces of the first are lost, or only those of its first sending. Those of later ones arrive all the while.
func TestStalledPreloadDoesNotWaitForOthers(t *testing.T) {
	t.Parallel()
	for _, losing := range []time.Duration{200 * ms, time.Hour} {
		script(t, func(s *stage) {
			until := s.now + losing
			s.hinder(hindrance{from: s.machines, to: s.machines, loss: 1, only: func(e *transport.Envelope) bool {
				return isPiece(e) && e.Message.(*transport.PreloadPiece).ID.Number == 1 && s.now < until
			}})
			large := request{steps: []step{{kind: ballast}, {kind: blind}}}
			stalled := s.submit(s.east, large)
			for s.runFor(300 * ms); !stalled.over && s.now < stalled.began+10*time.Second; s.runFor(500 * ms) {
				s.gets(s.submit(s.east, large), "")
			}
			s.expect(stalled.over && stalled.err == nil, "%v has committed within 10 s", stalled)
		}, coarse)
	}
}

// Its session's share of memory and of large commits is free again, so nothing else would bound such preloads.
func TestCancelledPreloadIsDropped(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		sent := 0
		s.hinder(hindrance{from: s.machines, to: s.machines, loss: 1, only: func(e *transport.Envelope) bool {
			if isPiece(e) {
				sent++
			}
			return isPiece(e)
		}})
		s.gets(s.submit(s.east, request{steps: []step{{kind: ballast}, {kind: sign}}, timeout: 300 * ms}), pgerr.QueryCanceled)
		before := sent
		s.runFor(3 * time.Second)
		s.expect(before > 0 && sent == before, "no more is sent, but %d pieces were", sent-before)
	}, coarse)
}
