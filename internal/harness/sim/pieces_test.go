package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport"
	"tidewater/internal/txn"
)

// isPiece reports whether a message takes pieces from a gateway to an adjudicator. No other request of these scripts is nearly as large.
func isPiece(e *transport.Envelope) bool {
	p, is := e.Message.(*transport.Packet)
	return is && p.From == actor.Gateway && len(wire.Append(nil, e)) > 16<<10
}

// watchLinks counts the messages between sites that others would have to wait behind.
func (s *stage) watchLinks() (large *int) {
	large = new(int)
	for _, from := range s.machines {
		for _, to := range s.machines {
			if from.site == to.site {
				continue
			}
			s.hinder(hindrance{from: []*machine{from}, to: []*machine{to}, only: func(e *transport.Envelope) bool {
				if transport.ClassOf(e.Message) == transport.Normal && len(wire.Append(nil, e)) > txn.UsualSizes.WholeBytes {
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

func TestStagedWritesConflictLikeAnyOthers(t *testing.T) {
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

// slowPieces has a node send the next request of pieces only when the last has committed.
func slowPieces(m *machine) {
	sizes := &m.process.cores.Gateway.Sizes
	sizes.RequestBytes, sizes.FragmentBytes, sizes.RequestsAhead = 32<<10, 32<<10, 0
}

func (s *stage) piecesAccepted() (count int) {
	for _, pieces := range s.record.staged {
		count += len(pieces)
	}
	return count
}

// beginLarge submits a large commit, and returns when some of its pieces have been accepted.
func (s *stage) beginLarge(m *machine, r request) *operation {
	slowPieces(m)
	before, op := s.piecesAccepted(), s.submit(m, r)
	s.within(5*time.Second, "some pieces are accepted", func() bool { return s.piecesAccepted() >= before+3 })
	return op
}

func (s *stage) noStoreHasPieces() bool {
	return !slices.ContainsFunc(s.machines, func(m *machine) bool {
		snapshot := m.disk.engine.Snapshot()
		defer snapshot.Close()
		it, _ := snapshot.Iterate([]byte{0}, []byte{0xff, 0xff})
		defer it.Close()
		for ok := it.First(); ok; ok = it.Next() {
			if keys.Key(it.Key()).Table() == keys.PieceTable {
				return true
			}
		}
		return false
	})
}

func TestCancelledCommitSendsNoMoreAndLeavesNothing(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.gets(s.beginLarge(s.east, request{steps: []step{{kind: ballast}, {kind: sign}}, timeout: 600 * ms}), pgerr.QueryCanceled)
		before := s.piecesAccepted()
		s.runFor(3 * time.Second)
		s.expect(s.piecesAccepted() <= before+1, "no more is sent, but %d pieces were", s.piecesAccepted()-before)
		s.expect(s.noStoreHasPieces(), "the stores have discarded the pieces")
	}, coarse)
}

func TestPiecesOfADeadGatewayAreDiscarded(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.beginLarge(s.west, request{steps: []step{{kind: ballast}, {kind: sign}}})
		s.west.kill()
		s.west.start()
		s.runFor(3 * time.Second)
		s.expect(!s.noStoreHasPieces(), "the stores have pieces")
		s.within(time.Minute, "the stores have discarded them", s.noStoreHasPieces)
	}, coarse)
}

func TestLargeCommitOutlivesItsEpoch(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		op := s.beginLarge(s.west, request{steps: []step{credit(1), {kind: ballast, arg: 11}}, interactive: true})
		s.west.process.stalled = s.now + time.Minute // Its pieces get on.
		leader := s.machine(s.record.epoch().Logs[0].Adjudicator().Node)
		leader.kill()
		s.after(2*time.Second, leader.start)
		s.within(time.Minute, "it is answered", func() bool { return op.over })
		s.expect(op.err == nil && len(s.record.staged) >= 2, "%v has committed by a new stage", op)
		s.within(time.Minute, "no piece is left", s.noStoreHasPieces)
	}, coarse)
}

// The card's piece is the first, so only the adjudicator's watch over its key can tell.
func TestWriteBetweenPiecesAbortsTheLargeCommit(t *testing.T) {
	t.Parallel()
	for _, rival := range [][]step{{credit(1)}, {credit(1), {kind: ballast, arg: 11}}} {
		script(t, func(s *stage) {
			op := s.beginLarge(s.east, request{steps: []step{credit(1), {kind: ballast, arg: 20}}, interactive: true})
			s.commit(s.central, rival...)
			s.gets(op, pgerr.SerializationFailure)
		}, coarse)
	}
}

// A large commit's pieces get on for nine seconds. By then the disks of two sites are stuck.
func TestRefusalAfterSlowPiecesComesInTime(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		op := s.beginLarge(s.central, request{steps: []step{{kind: ballast, arg: 60}, {kind: sign}}})
		s.runFor(9 * time.Second)
		s.expect(!op.over, "its writes are still on their way")
		s.east.stuckUntil, s.central.stuckUntil = s.now+15*time.Second, s.now+15*time.Second
		op.asked = s.now // Until now it has made progress, as a long statement does.
		s.within(10*time.Second, "it is answered", func() bool { return op.over })
		s.expect(op.code() == pgerr.CannotServe, "%v is refused, and not left in doubt", op)
	}, coarse)
}

func TestNoCommitIsMuchLargerThanItsRows(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it writes 100,000 keys")
	}
	script(t, func(s *stage) {
		c, large := s.connect(s.east), s.watchLinks()
		c.run("CREATE TABLE batch (id int PRIMARY KEY, a text, b text, c text, d text); " +
			"CREATE INDEX ON batch (a); CREATE INDEX ON batch (b); CREATE INDEX ON batch (c); CREATE INDEX ON batch (d)")
		c.run("INSERT INTO batch SELECT i, i || 'a', i || 'b', i || 'c', i || 'd' FROM generate_series(1, 20000) i")
		s.expect(*large == 0 && s.piecesAccepted() > 0, "%d large messages have crossed a link", *large)
	}, withSQL)
}

// The load has too many parents to track. It is checked by the adjudicator, or after a hand-off by the stores.
func TestLoadConflictsOnlyWithDeletionsOfParents(t *testing.T) {
	t.Parallel()
	for _, handsOff := range []bool{false, true} {
		for _, c := range []struct {
			rival string
			want  pgerr.Code
		}{
			{"UPDATE parents SET n = 1; INSERT INTO parents VALUES (0, 0)", ""},
			{"DELETE FROM parents WHERE id = 1", pgerr.SerializationFailure},
			{"DELETE FROM parents WHERE id > 30", pgerr.SerializationFailure},
		} {
			script(t, func(s *stage) {
				sizes := &s.west.process.cores.Gateway.Sizes
				sizes.WholeWrites, sizes.TrackedParents = 4, 8
				loader, rival := s.connect(s.west), s.connect(s.west)
				rival.run("CREATE TABLE parents (id int PRIMARY KEY, n int); CREATE TABLE children (id int PRIMARY KEY, parent int REFERENCES parents)")
				rival.run("INSERT INTO parents SELECT generate_series(1, 50), 0")
				loader.run("BEGIN; INSERT INTO children SELECT i, i FROM generate_series(1, 50) i")
				if rival.run("%s", c.rival); handsOff {
					leader := s.machine(s.record.epoch().Logs[0].Adjudicator().Node)
					leader.kill()
					leader.start()
					s.within(20*time.Second, "all serve", s.allServe)
				}
				loader.send("COMMIT")
				loader.gets(c.want)
			}, withSQL)
		}
	}
}

func TestFeedLeavesOutACommitWhosePiecesWriteNothing(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		c := s.connect(s.east)
		c.run("CREATE TABLE batch (id int PRIMARY KEY)")
		s.east.process.cores.Gateway.Sizes.WholeWrites = 0
		after := s.east.process.frontier // The script's own tables were filled before this.
		c.run("BEGIN; NOTIFY news; INSERT INTO batch VALUES (1); DELETE FROM batch WHERE id = 1; COMMIT")
		shown := -1
		s.east.process.spawn(func(c *client) {
			c.ask(func(_ *operation, tx txn.Tx) error {
				commits, err := tx.Changes(after, 10)
				if err == nil {
					shown = len(commits)
				}
				return err
			})
		})
		s.within(5*time.Second, "the feed is read", func() bool { return shown >= 0 })
		s.expect(s.piecesAccepted() > 0 && shown == 0, "the feed shows %d commits, after %d pieces", shown, s.piecesAccepted())
	}, withSQL)
}

func TestLargeCommitTakesFewRoundTripsOnSlowDisks(t *testing.T) {
	t.Parallel()
	const commits, meanRoundTrip = 6, 200 * ms
	delays := []time.Duration{0, 0, 200 * ms, 130 * ms, 190 * ms, 60 * ms, 170 * ms}
	script(t, func(s *stage) {
		var vary func(turn int)
		vary = func(turn int) {
			for _, m := range s.machines {
				m.slowSync = delays[turn%len(delays)]
			}
			if len(delays) > 1 {
				s.after(200*ms, func() { vary(turn + 1) })
			}
		}
		vary(0)
		s.runFor(3 * time.Second)
		began := s.now
		for range commits {
			s.commit(s.central, step{kind: ballast, arg: 13}, step{kind: sign})
		}
		each := (s.now - began) / commits
		s.expect(each < 7*meanRoundTrip, "twenty requests of pieces take a few round trips, and not %v", each)
		delays = delays[:1]
	}, coarse)
}

// The old entries that an emptied site fetches stand still on their way, and so does all that is queued behind them.
func TestFeedDoesNotWaitBehindTheFetchingOfHistory(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		first := s.commit(s.east, step{kind: ballast}, step{kind: sign})
		s.west.kill()
		s.restartSite(s.central.site) // The log of a past epoch is pushed to nobody.
		s.runFor(45 * time.Second)
		s.wipe(s.west)
		s.holdBack(s.machines, only(s.west), "pastEntries", 20*time.Second)
		s.within(8*time.Second, "all serve", s.allServe)
		s.runFor(2 * time.Second)
		began := s.now
		s.expectHistoryFrom(s.west, first)
		s.expect(s.now < began+2*time.Second, "the feed answers at once, and not after %v", s.now-began)
	}, coarse)
}
