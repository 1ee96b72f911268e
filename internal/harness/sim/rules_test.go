package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn"
)

// The design's rules R1 to R11, each told as the race that it closes. test/planted takes each
// rule out of the code, to show that one of its scripts then fails.

// A rerun at east fetches a new key from a store. West has accepted a write to that key, below the
// rerun's start, in a log that is slow. The key must be checked from where the store was.
func TestR1RerunChecksEachReadFromItsOwnTimestamp(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		var hot, next uint8
		for n := 0; !s.owns(s.west, next) || !s.owns(s.east, hot); n++ {
			hot = s.card(s.east, n)
			next = (hot + 1 + 5) % uint8(s.cards) // What follow comes to once the hot card is 1.
		}
		heal := s.drop(s.west, s.machines, replication)
		slow, rival := s.submit(s.west, request{steps: []step{credit(next)}}), s.submit(s.east, request{steps: []step{credit(hot)}})
		s.runFor(200 * ms)
		again := s.submit(s.east, request{steps: []step{{follow, hot, 0}}})
		s.awaitStamp(again)
		heal()
		s.gets(slow, "")
		s.gets(rival, "")
		s.expect(s.gets(again, "").Attempts > 1, "it was run again")
	}, spread)
}

// A decline rests on a write that is accepted and then void. Its client must never hear of it.
func TestR1DeclineWaitsForTheWritesThatItRestsOn(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.drop(s.central, s.machines, replication)
		s.awaitStamp(s.submit(s.central, request{steps: []step{{claim, 1, 0}}}))
		second := s.submit(s.east, request{steps: []step{{claim, 1, 0}}})
		s.runFor(300 * ms)
		s.expect(len(s.record.accepted) == 2 && !second.over, "the decline is logged, and not yet given")
		s.central.kill()
		s.expect(s.gets(second, "").Commit != 0, "it succeeds, now that the first claim is void")
		s.network.hindrances = nil
		s.central.start()
	})
}

// West's snapshot is behind, and shows an empty card that central has acknowledged a top-up of.
func TestR1DeclineIsFresh(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		heal := s.drop(s.central, only(s.west), replication)
		s.commit(s.central, credit(1))
		fare := s.submit(s.west, request{steps: []step{{add, 1, 1}}})
		s.runFor(200 * ms)
		heal()
		s.expect(s.gets(fare, "").Commit != 0, "the fare is not declined")
	})
}

// West holds a key for east, whose final word is late. A second writer must wait however long that is.
func TestR2OnlyTheCoordinatorReleasesAHold(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		first := s.submit(s.east, request{steps: []step{credit(s.card(s.east, 0)), credit(s.card(s.west, 0))}})
		s.runFor(40 * ms) // The hold is on its way, and the release will be lost.
		heal := s.drop(s.east, only(s.west), "Packet")
		s.awaitStamp(first)
		second := s.submit(s.west, request{steps: []step{credit(s.card(s.west, 0))}, interactive: true})
		blind := s.submit(s.west, request{steps: []step{credit(s.card(s.west, 0))}})
		s.runFor(4 * time.Second)
		s.expect(!second.over && !blind.over, "other writers of the key wait")
		heal()
		s.gets(first, "")
		s.gets(blind, "")
	}, spread)
}

// East acknowledges a commit that the leader does not know to be in two sites, and that west has not got.
func TestR3FreshReadCoversWhatAFollowerAcknowledged(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.drop(s.east, only(s.central), replication)
		s.drop(s.central, only(s.west), replication)
		s.drop(s.east, only(s.west), "Feed", replication)
		write := s.commit(s.east, credit(1))
		read := s.submit(s.west, request{steps: []step{{get, 1, 0}}, interactive: true})
		s.runFor(500 * ms)
		s.network.hindrances = nil
		s.expect(s.gets(read, "").Start >= write.Commit, "the read sees the write")
	})
}

// An adjudicator that has been replaced, and does not know, answers a reader. The answer lies above the cut,
// where the reader's frontier is already, and below a commit of the next epoch. It must not count.
func TestR3AnswerOfAReplacedAdjudicatorDoesNotCount(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		reader := s.site(2)[1]
		s.central.process.loops[actor.Control].busyUntil = s.now + time.Minute
		s.isolate(s.central)
		epoch := s.nextEpoch(3 * time.Second)
		s.within(time.Second, "the reader's node follows it", func() bool { return reader.process.board.Store.Load().Frontier > epoch.Start.Add(100*ms) })
		for _, m := range s.others(only(reader)) {
			s.drop(m, only(reader), "Feed", "Floor", replication)
		}
		s.drop(s.west, only(reader), "Feed")
		write := s.commit(s.east, credit(1))
		read := s.submit(reader, request{steps: []step{{get, 1, 0}}, interactive: true})
		s.runFor(20 * ms)
		for round := range uint64(1000) {
			late := &adjudicator.Floor{Asker: reader.process.board.Self.Boot, Epoch: epoch.Number - 1, Round: round, Timestamp: epoch.Start + 1}
			reader.process.loops[actor.Gateway].deliver(s.central.process.board.Self, late)
		}
		s.runFor(200 * ms)
		s.network.hindrances = nil
		s.central.kill()
		s.central.start()
		s.expect(s.gets(read, "").Start >= write.Commit, "the read sees the write")
	}, twoNodes)
}

// An adjudicator that has been replaced, and does not know, goes on renewing the lease of a holder at its own node. Only an answer that
// the holder's frontier cannot reach keeps that from counting, while the successor gives the row to another.
func TestR3ReplacedAdjudicatorKeepsNoLeaseAlive(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		holder := s.submit(s.central, holdFor(step{kind: lock, row: 1}, 6*time.Second))
		s.runFor(500 * ms)
		heal := unnoticedCut(s.world, only(s.central), 8*time.Second)
		s.nextEpoch(3 * time.Second)
		s.gets(s.submit(s.east, holdFor(step{kind: lock, row: 1}, 500*ms)), "")
		s.within(30*time.Second, "the first holder is stopped", func() bool { return holder.over })
		s.expect(holder.err != nil, "%v commits nothing", holder)
		heal()
	})
}

// Two transactions outlive the adjudicator that saw a write. The one that touched it must still lose.
func TestR4ReadsBelowTheCutAreCheckedAgainstAStore(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		touched := s.submit(s.east, request{steps: []step{credit(1)}, interactive: true, pause: 3 * time.Second})
		spared := s.submit(s.east, request{steps: []step{credit(2)}, interactive: true, pause: 3 * time.Second})
		s.runFor(500 * ms)
		s.commit(s.west, credit(1))
		s.central.kill()
		s.gets(touched, pgerr.SerializationFailure)
		s.gets(spared, "")
		s.central.start()
	})
}

// The same, where the adjudicator lives on and has forgotten the write.
func TestR4ReadsBelowTheHorizonAreCheckedAgainstAStore(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		touched := s.submit(s.east, request{steps: []step{credit(1)}, interactive: true, pause: 8 * time.Second})
		spared := s.submit(s.east, request{steps: []step{credit(2)}, interactive: true, pause: 8 * time.Second})
		s.runFor(500 * ms)
		for s.commit(s.west, credit(1)); !touched.over; s.runFor(500 * ms) {
			s.commit(s.west, credit(3))
		}
		s.gets(touched, pgerr.SerializationFailure)
		s.gets(spared, "")
	})
}

// The adjudicator restarts before anyone misses it. It has forgotten its writes, so its epoch must end.
func TestR5RestartedProcessNeverResumesItsEpoch(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		late := s.submit(s.east, request{steps: []step{credit(1)}, interactive: true, pause: 400 * ms})
		s.runFor(200 * ms)
		s.commit(s.west, credit(1))
		before := s.record.epoch().Number
		s.central.kill()
		s.central.start()
		s.gets(late, pgerr.SerializationFailure)
		s.expect(s.stamps(s.commit(s.central, credit(1)))[0].epoch > before, "the next commit is in a later epoch")
	})
}

// Every message arrives twice, and some of them late.
func TestR6DuplicatesCommitOnce(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		defer s.hinder(hindrance{from: s.machines, to: s.machines, copies: 1, jitter: 100 * ms})()
		for _, m := range s.machines {
			op := s.commit(m, credit(s.card(s.east, 0)), credit(s.card(s.west, 0)))
			s.runFor(time.Second)
			s.expect(len(s.stamps(op)) == 1, "%v is accepted once", op)
		}
	}, spread)
}

// West has two requests in flight when the adjudicator dies. One made the cut, though west has not
// seen it, and the other did not. West must submit the second again, and only the second.
func TestR6GatewaySubmitsAgainOnlyWhatMissedTheCut(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.drop(s.central, only(s.west), replication, "Feed")
		heal := s.drop(s.east, only(s.west), "Feed")
		made := s.submit(s.west, request{steps: []step{credit(1)}})
		s.runFor(200 * ms)
		s.drop(s.central, only(s.east), replication)
		missed := s.submit(s.west, request{steps: []step{credit(2)}})
		s.awaitStamp(missed)
		s.central.kill()
		s.west.process.loops[actor.Frontier].busyUntil = s.now + 2500*ms // Its frontier hears of the cut long after its gateway.
		s.nextEpoch(2 * time.Second)
		heal()
		s.expect(len(s.stamps(s.gets(made, ""))) == 1 && len(s.stamps(s.gets(missed, ""))) == 2, "only the void one is accepted again")
		s.network.hindrances = nil
		s.central.start()
	})
}

func TestR6GatewayThatCannotSeeTheCutSaysSo(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		op := s.submit(s.west, request{steps: []step{credit(1)}})
		defer s.isolate(s.west)()
		s.awaitStamp(op)
		s.gets(op, pgerr.CompletionUnknown)
	})
}

// East's log has a commit, in two sites, that read what west accepted and never made durable. The
// cut is west's end, so both are void, although east's log goes on far above it.
func TestR7CutIsTheLeastEnd(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.drop(s.west, s.machines, replication)
		s.awaitStamp(s.submit(s.west, request{steps: []step{credit(s.card(s.west, 0))}}))
		reader := s.submit(s.east, request{steps: []step{{get, s.card(s.west, 0), 0}, {total, s.card(s.east, 0), 0}}})
		first := s.awaitStamp(reader)
		s.runFor(300 * ms)
		s.expect(!reader.over, "one log alone does not acknowledge it")
		s.west.kill()
		s.expect(s.gets(reader, "").Commit > first.Timestamp && s.record.cut(first.epoch) < first.Timestamp, "its first attempt is void")
		s.network.hindrances = nil
		s.west.start()
	}, spread)
}

// The next adjudicator's clock is behind the cut. It stamps above it all the same.
func TestR7NextEpochStampsAboveTheCut(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.central.process.board.Clock.Set(dawn.Add(s.now + 4*time.Second))
		last := s.commit(s.central, credit(1))
		s.central.kill()
		s.nextEpoch(3 * time.Second)
		s.expect(s.commit(s.east, credit(1)).Commit > last.Commit, "timestamps go on rising")
		s.central.start()
	})
}

// Commits are at central and east only. Central returns with an old disk while east is cut off. It
// and west are a majority, and must wait for the site that knows.
func TestR8OldDiskDoesNotVouchForItsLog(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		old, heal := s.central.disk.copy(), s.isolate(s.west)
		s.commit(s.east, credit(1))
		epoch := s.record.epoch()
		s.central.kill()
		healEast := s.isolate(s.east)
		heal()
		s.central.disk = old
		s.central.start()
		s.runFor(15 * time.Second)
		s.gets(s.submit(s.west, request{steps: []step{{get, 1, 0}}, interactive: true}), pgerr.CannotServe)
		s.expect(s.record.epoch() == epoch, "the epoch has not ended")
		healEast()
	})
}

// Central and east decide an epoch without west. Central then forgets that, and meets west alone.
func TestR8OldDiskDoesNotVoteInACouncil(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		old, heal := s.central.disk.copy(), s.isolate(s.west)
		s.nextRevision(10 * time.Second)
		s.runFor(time.Second) // The next revision drops the former voters.
		epoch := s.record.epoch()
		s.commit(s.east, credit(1))
		s.central.kill()
		healEast := s.isolate(s.east)
		heal()
		s.central.disk = old
		s.central.start()
		s.runFor(15 * time.Second)
		s.expect(s.record.epoch() == epoch && !s.central.process.board.View.Load().Self().Status.Seated, "central has no seat")
		healEast()
	})
}

func TestR8PowerLossEverywhereEndsByItself(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.west, credit(1))
		for _, m := range s.machines {
			m.losePower()
		}
		s.startAll()
	}, twoNodes)
}

func TestR8RestartNeedNotWaitForASiteLongGone(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.west.kill()
		s.runFor(10 * time.Second)
		s.commit(s.east, credit(1))
		s.east.losePower()
		s.east.start()
		s.within(10*time.Second, "east serves", s.east.serving)
		s.commit(s.east, credit(1))
		s.west.start()
	})
}

// A schema change is decided by one adjudicator, and a transaction under the old schema by another,
// at the level that checks no plain reads.
func TestR9EveryAdjudicatorChecksTheSchemaVersion(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		var ops []*operation
		for _, m := range s.machines {
			r := request{steps: []step{credit(s.card(m, 0))}, interactive: true, pause: time.Second}
			r.Isolation = txn.RepeatableRead
			ops = append(ops, s.submit(m, r))
		}
		s.runFor(400 * ms)
		s.commit(s.central, step{kind: migrate})
		for _, op := range ops {
			s.gets(op, pgerr.SerializationFailure)
		}
	}, spread)
}

func TestR9OutcomeBeatsACommitThatIsOnItsWay(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		heal := s.drop(s.west, only(s.central), "Packet")
		op := s.submit(s.west, request{steps: []step{credit(1)}, Options: txn.Options{Name: "fare"}})
		var asked *operation
		s.east.process.spawn(func(c *client) { asked = c.askOutcome("fare") })
		s.within(time.Second, "outcome answers", func() bool { return asked != nil })
		s.expect(asked.err == nil && asked.outcome.committed == 0, "it says no")
		heal()
		s.gets(op, pgerr.UniqueViolation)
	})
}

// East loses its voter and half its rows. The log gets another voter there, and until the rows have
// been copied, east's clients read them at another site.
func TestR10SiteThatLosesANodeVotesAndReadsOn(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		for card := range uint8(8) {
			s.commit(s.central, credit(card))
		}
		mate, has := s.site(0)[1], func(m *machine) keys.Set { return m.process.board.Store.Load().Complete }
		s.expect(slices.Contains(s.record.epoch().Logs[0].Nodes(), s.east.id), "east-1 votes")
		s.east.kill()
		s.expect(slices.Contains(s.nextRevision(2 * time.Second).Logs[0].Nodes(), mate.id), "east-2 votes in its place")
		s.gets(s.submit(mate, request{steps: []step{{kind: audit}}, interactive: true}), "")
		s.expect(has(mate) != keys.All, "it has read rows that it does not have")
		s.within(15*time.Second, "it has all rows", func() bool { return has(mate) == keys.All })
		s.east.start()
	}, twoNodes, secondCopiesAtHome, func(s *shape) { s.settings.RepairAfter = 5 * time.Second })
}

// Central's store fails under its adjudicator. The process and the epoch go on, and the rows come back.
func TestR10DamagedStoreIsRebuiltInPlace(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		for card := range uint8(8) {
			s.commit(s.central, credit(card))
		}
		s.runFor(3 * time.Second)
		p, epoch := s.central.process, s.record.epoch()
		heal := s.drop(s.east, only(s.central), "copyReply")
		healToo := s.drop(s.west, only(s.central), "copyReply")
		s.central.disk.engine.corrupt = true
		s.gets(s.submit(s.central, request{steps: []step{{kind: audit}}, interactive: true}), "")
		s.commit(s.central, credit(1))
		s.expect(s.east.process.board.View.Load().Peer(s.central.id).Status.Store.Durable.Empty(), "east counts no copy at central")
		heal()
		healToo()
		s.within(15*time.Second, "central has all rows on disk", func() bool { return p.board.Store.Load().Durable == keys.All })
		s.expect(s.central.process == p && s.record.epoch() == epoch, "the process and the epoch are the same")
	})
}

// All that west sends is 400 ms late for a while, which by halving round trips looks like 200 ms of error.
func TestR11SlowLinkIsNotABadClock(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		defer s.hinder(hindrance{from: only(s.west), to: s.machines, delay: 400 * ms})()
		s.runFor(6 * time.Second)
		s.expect(s.reached["a node was fenced for its clock"] == 0, "no node is fenced")
	})
}

func TestR11OnlyTheWrongClockIsFencedAndTimeStaysPut(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{135 * ms, -135 * ms, 24 * time.Hour} {
		for _, atBoot := range []bool{false, true} {
			script(t, func(s *stage) {
				if s.central.setClock(offset, 0); atBoot {
					s.central.kill()
					s.central.start()
				}
				s.within(2*time.Second, "central is fenced", func() bool { return s.central.process.board.View.Load().Trouble == cluster.BadClock })
				s.gets(s.submit(s.central, request{steps: []step{credit(1)}}), pgerr.CannotServe)
				for _, m := range only(s.east, s.west) {
					op := s.commit(m, credit(1))
					s.expect(dawn.Add(op.began-100*ms) < op.Commit && op.Commit < dawn.Add(s.now+100*ms), "%v is stamped near true time", op)
				}
				s.expect(s.reached["a node was fenced for its clock"] == 1, "no other node is fenced")
				s.central.setClock(0, 0)
			})
		}
	}
}
