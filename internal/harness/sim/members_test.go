package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/control"
	"tidewater/internal/server/status"
	"tidewater/internal/txn"
)

func TestSeedsWithAnOperator(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	report := Batch{First: 1, Seeds: 20, Workers: 2, Operator: true}.Run(t.Context(), t.Output())
	for _, failure := range report.Failures {
		t.Errorf("seed %d: %v", failure.Seed, failure.Violation)
	}
}

// remove does what the operator's command does, and then discards the node and its disk.
func (s *stage) remove(at, leaver *machine) {
	s.ask(at, control.Remove, leaver)
	s.within(20*time.Second, "it is removed", func() bool { return s.record.epoch().Member(leaver.id) == nil })
	leaver.kill()
	leaver.disk = newDisk()
}

func (s *stage) awaitHealth(at *machine) {
	s.within(time.Minute, "the cluster is healthy", func() bool { return at.report().Health == status.Healthy })
}

func (s *stage) expectHistoryFrom(at *machine, first *operation) {
	var followed *operation
	at.process.spawn(func(c *client) { followed = c.followChanges() })
	s.within(11*time.Second, "the feed answers", func() bool { return followed != nil })
	s.expect(followed.err == nil && followed.changes.commits[0].Timestamp == first.Commit, "%v begins with the first commit", followed)
}

func (m *machine) stored() *cluster.StoreStatus { return m.process.board.Store.Load() }

// heldThrough returns the buckets that some machines have on disk as far as a timestamp.
func heldThrough(ts clock.Timestamp, machines ...*machine) (held keys.Set) {
	for _, m := range machines {
		if m.stored().Flushed >= ts {
			held = held.Union(m.stored().Durable)
		}
	}
	return held
}

// East-1 loses its disk, and is away until its rows are given to east-2, whose disk is blank too and which gets
// none of the old logs. East-2 then has all those rows as of the beginning of time, which must not count.
func TestBlankStoreDoesNotMakeItsSiteWhole(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		blank := s.site(0)[1]
		s.east.kill()
		s.east.disk = newDisk()
		s.within(5*time.Second, "its rows are given away", func() bool { return s.record.epoch().Member(s.east.id).Stores.Empty() })
		for _, m := range s.machines {
			defer s.drop(m, only(blank), "Feed", replication, "pastEntries")() // As a holder it could feed itself.
		}
		s.wipe(blank)
		s.runFor(500 * ms)
		s.east.start()
		s.expect(!s.runUntil(4*time.Second, s.east.serving), "it does not serve")
	}, twoNodes, func(s *shape) { s.settings.RepairAfter = time.Second })
}

// The same, but east-2 is on an old disk with a bad block. What it can salvage is as far behind.
func TestOldDamagedStoreDoesNotMakeItsSiteWhole(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		mate := s.site(0)[1]
		s.creditAll()
		s.east.kill()
		s.east.disk = newDisk()
		s.within(time.Minute, "east-2 has all rows on disk", func() bool { return mate.stored().Durable == keys.All })
		old := mate.disk.copy()
		s.commit(s.central, credit(1))
		for _, m := range s.machines {
			defer s.drop(m, only(mate), "Feed", replication, "pastEntries", "copyReply")()
		}
		mate.kill()
		mate.disk = old
		mate.start()
		old.engine.rot(rowKey(cardTable, 1))
		old.engine.scrubbed = true
		s.runFor(500 * ms)
		s.east.start()
		s.expect(!s.runUntil(4*time.Second, s.east.serving), "it does not serve")
	}, twoNodes, secondCopiesAtHome, shortHistory, func(s *shape) { s.settings.RepairAfter = time.Second })
}

// The logs may be trimmed as far as a store has flushed. Its successor has the same buckets on disk, from
// earlier, and cannot flush. If the store let go, nothing could bring those up to date after a crash.
func TestStoreKeepsRowsThatItsSuccessorHasNotFlushed(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		leaver, successor := s.site(1)[3], s.site(1)[2] // The leaver has no role.
		s.runFor(15 * time.Second)
		leaver.kill() // It flushes as it starts again, and then at other times than the rest.
		leaver.start()
		s.within(10*time.Second, "it serves", leaver.serving)
		s.within(time.Minute, "it has flushed further than its successor", func() bool {
			return leaver.stored().Flushed.Sub(successor.stored().Flushed) > 5*time.Second
		})
		owed, had := leaver.stored().Flushed, leaver.stored().Durable
		s.ask(leaver, control.Drain, leaver)
		s.within(15*time.Second, "it is drained", func() bool {
			s.expect(had.Without(heldThrough(owed, s.site(1)...)).Empty(), "its site has its rows on disk as far as it had")
			return leaver.report().Member(leaver.id).Drained
		})
		s.expect(heldThrough(owed, s.site(1)[:3]...) == keys.All, "the rest of its site has all rows on disk as far as it had")
	}, coarse, func(s *shape) { s.nodes = [...]int{3, 4, 3} })
}

// The only other node of the site has just started on an empty disk, or on an old one, and gets no rows.
func TestNodeIsNotDrainedBesideAStoreThatIsBehind(t *testing.T) {
	t.Parallel()
	for _, emptied := range []bool{true, false} {
		script(t, func(s *stage) {
			mate := s.site(2)[1]
			replacement := mate.disk.copy()
			if emptied {
				replacement = newDisk()
			}
			s.runFor(time.Second)
			fare := s.commit(s.west, credit(1))
			var heals []func()
			for _, m := range s.machines {
				heals = append(heals, s.drop(m, only(mate), "Feed", "copyReply", replication, "pastEntries"))
			}
			mate.kill()
			mate.disk = replacement
			mate.start()
			s.runFor(2 * time.Second)
			s.ask(s.central, control.Drain, s.west)
			drained := func() bool { return s.central.report().Member(s.west.id).Drained }
			s.expect(!s.runUntil(10*time.Second, drained), "the drain waits")
			s.expect(s.central.report().Member(mate.id).BucketsOnDisk == 0, "the status counts no bucket of the other node")
			for _, heal := range heals {
				heal()
			}
			s.within(20*time.Second, "it is drained", drained)
			s.expect(heldThrough(fare.Commit, mate) == keys.All, "the other node has every row on disk")
		}, twoNodes, coarse, func(s *shape) { s.settings.SecondCopies = "everywhere" })
	}
}

// All nodes that held the first epoch's log are taken out, each as soon as the last has been removed.
func TestHistoryOutlastsTheRemovalOfItsHolders(t *testing.T) {
	t.Parallel()
	for _, dead := range []bool{false, true} {
		script(t, func(s *stage) {
			first := s.commit(s.east, credit(1))
			var holders []*machine
			for _, id := range s.record.epoch().Logs[0].Holders {
				holders = append(holders, s.machine(id))
			}
			stays := s.others(holders)[0]
			for _, m := range holders {
				if dead {
					m.kill()
				}
				s.remove(stays, m)
			}
			s.awaitHealth(stays)
			s.expectHistoryFrom(stays, first)
		}, twoNodes, coarse)
	}
}

// History comes back slowly, and the operator empties the next site as soon as the status allows.
func TestClusterIsHealthyOnlyOnceItsHistoryIsBack(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		first := s.commit(s.east, credit(1))
		s.runFor(35 * time.Second)
		for _, m := range s.machines {
			heal := func() {}
			for _, other := range s.others(only(m)) {
				before, this := heal, s.drop(other, only(m), "pastEntries")
				heal = func() { before(); this() }
			}
			s.after(15*time.Second, heal)
			s.wipe(m)
			s.within(20*time.Second, "it serves", m.serving)
			s.awaitHealth(m)
		}
		s.expectHistoryFrom(s.west, first)
		s.runFor(15 * time.Second)
	}, coarse, func(s *shape) { s.segmentBytes = 2 << 10 })
}

// Each epoch has a log for every node, and each of those takes a round trip or more to fetch.
func TestHistoryOfManyShortLogsIsSoonBack(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		first := s.commit(s.east, credit(1))
		for s.record.epoch().Number < 40 {
			m := s.site(0)[1]
			m.kill()
			s.nextEpoch(10 * time.Second)
			m.start()
			s.nextEpoch(time.Minute)
			s.commit(s.west, credit(1))
		}
		s.wipe(s.site(1)...)
		s.within(20*time.Second, "all serve", s.allServe)
		began := s.now
		s.awaitHealth(s.central)
		s.expect(s.now-began < 5*time.Second, "the history is soon back, but it took %v", s.now-began)
		s.expectHistoryFrom(s.central, first)
	}, coarse, twoNodes, spread)
}

// The other holders of a log are away while an emptied node looks for it.
func TestHistoryIsFetchedFromAHolderThatComesBack(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		first := s.commit(s.east, credit(1))
		holder, emptied := s.voters(2)[0], s.voters(0)[0]
		leader := s.adjudicator()
		leader.kill()
		s.nextEpoch(5 * time.Second)
		s.runFor(40 * time.Second) // The stores have flushed, and need that log no more.
		holder.kill()
		s.runFor(5 * time.Second)
		s.wipe(emptied)
		s.within(30*time.Second, "it serves", emptied.serving)
		s.runFor(10 * time.Second)
		leader.start()
		holder.start()
		s.awaitHealth(emptied)
		s.runFor(2 * time.Second)
		names, _ := emptied.disk.List("data/log")
		s.expect(slices.Contains(names, "000000000001-000-000000000000001.log"), "it has the first log again, among %v", names)
		s.expectHistoryFrom(emptied, first)
	}, twoNodes, coarse, func(s *shape) { s.segmentBytes, s.settings.RepairAfter = 2<<10, time.Second })
}

// Central is away for longer than the logs reach. Then the power fails, and the two nodes that alone
// have a third of the rows stay down. No word of an operator makes the cluster go on without them.
func TestLastHoldersOfRowsAreNotAbandoned(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		for _, m := range s.site(1) {
			m.kill()
		}
		s.runFor(3 * time.Second)
		s.commit(s.west, credit(1))
		s.runFor(40 * time.Second)
		lost, asked := only(s.east, s.west), s.site(0)[1]
		for _, m := range s.machines {
			if m.losePower(); !slices.Contains(lost, m) {
				m.start()
			}
		}
		s.runFor(5 * time.Second)
		awaits := asked.report().Awaits
		s.expect(awaits != nil && !awaits.Abandonable, "the status waits for both, and offers no abandoning: %+v", awaits)
		for _, m := range lost {
			s.ask(asked, control.Abandon, m)
		}
		s.runFor(5 * time.Second)
		s.expect(s.record.epoch().Generation == 0, "nobody is abandoned")
		s.startAll()
	}, threeNodes, coarse, func(s *shape) {
		s.settings.HistoryAge, s.settings.SecondCopies, s.segmentBytes = 100*ms, "nowhere", 256
	})
}

// Only central can replace the entry that is damaged at east, and an acknowledged commit follows that.
func TestAbandoningBesideADamagedLogWarnsOfLoss(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commitWithoutWest(300 * ms)
		s.east.logFiles()[0].data[len(s.west.logFiles()[0].data)+40] ^= 0xff
		s.east.start()
		s.west.start()
		s.runFor(5 * time.Second)
		awaits := s.west.report().Awaits
		s.expect(awaits != nil && awaits.Quorum, "the status says that commits may be lost with central: %+v", awaits)
		s.central.start()
	}, coarse)
}

// A backup is one long read. The other nodes restart beside it, one at a time. It either ends well or is told to begin again, and then does.
func TestLongReadIsRepeatedAfterARollingRestart(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		read := request{Options: txn.Options{Isolation: txn.RepeatableRead}, steps: []step{{kind: audit}}, interactive: true, pause: 50 * time.Second}
		backup := s.submit(s.east, read)
		s.runFor(time.Second)
		for card := range uint8(s.cards) {
			s.commit(s.central, credit(card))
		}
		s.runFor(31 * time.Second) // The stores have flushed.
		for _, m := range s.others(only(s.east)) {
			m.kill()
			m.start()
			s.within(20*time.Second, "it serves", m.serving)
		}
		s.within(2*time.Minute, "the read ends", func() bool { return backup.over })
		if backup.code() == pgerr.SerializationFailure {
			backup = s.submit(s.east, read)
			s.within(3*time.Minute, "the next read ends", func() bool { return backup.over })
		}
		s.gets(backup, "")
	}, twoNodes, coarse)
}
