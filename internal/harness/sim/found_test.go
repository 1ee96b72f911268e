package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/knownbug"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/transport"
	"tidewater/internal/txn"
)

// Bugs that random runs have found. They are kept as scripts, since any change to the code gives a
// seed another run. Those of the log's files are in internal/storage/commitlog.

// West has nothing of the log, and the leader loses its disk. East's copy has to reach a second site.
func TestLogThatOnlyAFollowerHasIsSealed(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.west.kill()
		s.central.kill()
		s.central.start()
		s.west.start()
		s.drop(s.central, only(s.west), replication)
		s.drop(s.east, only(s.west), replication)
		s.nextEpoch(10 * time.Second)
		s.runFor(time.Second)
		leader := s.machine(s.record.epoch().Logs[0].Adjudicator().Node)
		s.expect(leader == s.central, "central leads")
		s.commit(s.east, credit(1))
		s.central.kill()
		s.central.disk, s.network.hindrances = newDisk(), nil
		s.central.start()
		s.nextEpoch(10 * time.Second)
	})
}

// A store begins to copy its buckets, falls behind the logs, and is rebuilt. The copies that were
// under way are as of a timestamp before writes that it has now skipped.
func TestRebuildBeginsCopiesAgain(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		first := uint8(0)
		for card := range uint8(s.cards) {
			if rowKey(cardTable, card).Bucket() < rowKey(cardTable, first).Bucket() {
				first = card
			}
		}
		rebuilds := func() int { return s.reached["a store was rebuilt because the logs were trimmed"] }
		s.east.kill() // A new voter has the stores flush, and so the logs trimmed.
		s.east.start()
		s.runFor(4 * time.Second)
		s.west.kill()
		s.west.disk = newDisk()
		s.west.start()
		s.within(10*time.Second, "west rebuilds", func() bool { return rebuilds() == 1 })
		// Its first chunks are held up, and all of the log that would bring it further is lost.
		s.hinder(hindrance{from: s.machines, to: only(s.west), until: s.now + 4500*ms, only: func(e *transport.Envelope) bool {
			return nameOf(e.Message) == "copyReply"
		}})
		s.hinder(hindrance{from: s.machines, to: only(s.west), loss: 1, only: func(e *transport.Envelope) bool {
			feed, ok := e.Message.(*commitlog.Feed)
			return ok && !feed.Missing || slices.Contains([]string{"push", "fetched", "pastEntries"}, nameOf(e.Message))
		}})
		s.runFor(200 * ms)
		s.commit(s.central, credit(first))
		s.central.kill()
		s.central.start()
		s.within(4*time.Second, "west rebuilds again", func() bool { return rebuilds() == 2 })
		s.network.hindrances = nil
		s.within(10*time.Second, "west has all rows", func() bool { return s.west.process.board.Store.Load().Complete == keys.All })
	}, func(s *shape) { s.settings.HistoryAge, s.segmentBytes = 100*ms, 256 })
}

// West starts while all that it sends is seconds late. It is given the time that its pings suggest, which is later than the cluster's.
func TestClockSetOverASlowLinkComesBack(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.west.kill()
		defer s.hinder(hindrance{from: only(s.west), to: s.machines, delay: 3 * time.Second})()
		s.west.start()
		clock := s.west.process.board.Clock
		s.within(10*time.Second, "its clock is set", func() bool { return clock.Now() != 0 })
		clock.Observe(dawn.Add(s.now + 1500*ms))
		s.expect(clock.Now() > dawn.Add(s.now+time.Second), "it is ahead")
	})
}

// The leader does not hear that its entries are in two sites, until the stores have flushed them.
func TestLeaderTrimsWhatItHasYetToHearIsDurable(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		defer s.drop(s.east, only(s.central), replication)()
		defer s.drop(s.west, only(s.central), replication)()
		s.runFor(35 * time.Second)
	}, func(s *shape) { s.settings.HistoryAge, s.segmentBytes = 100*ms, 256 })
}

// West misses entries until they are trimmed, though it never seems to be away.
func TestVoterThatIsLeftBehindSkipsAhead(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		defer s.drop(s.central, only(s.west), replication, "Feed")()
		defer s.drop(s.east, only(s.west), "Feed")()
		s.runFor(35 * time.Second)
	}, func(s *shape) { s.settings.HistoryAge, s.segmentBytes = 100*ms, 256 })
}

// East-2 loses its copy of the second log, and the epoch cannot end. If it served, an operator would
// think it safe to lose another site's disks.
func TestRestartedVoterServesOnlyInALaterEpoch(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		voter := s.site(0)[1]
		s.expect(slices.Contains(s.record.epoch().Logs[1].Nodes(), voter.id), "east-2 votes in the second log")
		for _, m := range s.machines {
			defer s.drop(m, s.machines, "councilMessage", "Seal")()
		}
		voter.kill()
		voter.disk = newDisk()
		voter.start()
		s.expect(!s.runUntil(10*time.Second, voter.serving), "it does not serve")
	}, twoNodes, func(s *shape) { s.settings.Adjudicators = 2 })
}

// East-1 loses its disk, and is away until east-2 has been given its rows. It then has no rows to
// catch up with, but must not serve while its site is without them.
func TestNodeThatLostItsRowsWaitsForItsSite(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		for _, m := range s.machines {
			defer s.drop(m, s.machines, "copyReply")()
		}
		s.central.kill() // A new epoch has the stores flush, and so the logs trimmed.
		s.central.start()
		s.runFor(4 * time.Second)
		s.east.kill()
		s.east.disk = newDisk()
		s.within(5*time.Second, "its rows are given away", func() bool { return s.record.epoch().Member(s.east.id).Stores.Empty() })
		s.east.start()
		s.expect(!s.runUntil(4*time.Second, s.east.serving), "it does not serve")
	}, twoNodes, secondCopiesAtHome, func(s *shape) { s.settings.RepairAfter, s.settings.HistoryAge = time.Second, 100*ms })
}

// An election is lost while round trips take seconds. The next must not wait for that once they do not.
func TestElectionIsTriedAgainWhenLinksRecover(t *testing.T) {
	t.Parallel()
	// A wrong wait shows only if most of it is left when the links recover.
	for _, slowFor := range []time.Duration{12 * time.Second, 18 * time.Second, 24 * time.Second} {
		script(t, func(s *stage) {
			s.hinder(hindrance{from: s.machines, to: s.machines, loss: 1, only: func(e *transport.Envelope) bool { return nameOf(e.Message) == "councilMessage" }})
			for range 30 {
				s.hinder(hindrance{from: s.machines, to: s.machines, delay: 100 * ms})
				s.runFor(300 * ms)
			}
			s.central.kill()
			s.runFor(slowFor)
			s.network.hindrances = nil
			s.nextEpoch(10 * time.Second)
			s.central.start()
		})
	}
}

// Many reruns whose keys depend on one hot card, among older transactions that cannot be run again.
// Two reruns used to take the card from one of those in turns, for ever.
func TestRerunsDoNotPassAnOlderTransactionForEver(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		for round := range 10 {
			var ops []*operation
			for i := range 18 {
				r := request{steps: []step{{follow, uint8(round), 0}}, local: i%3 == 0}
				ops = append(ops, s.submit(s.machines[i%len(s.machines)], r))
			}
			for _, op := range ops {
				s.within(time.Minute, "it ends", func() bool { return op.over })
			}
		}
	}, spread)
}

// West has thrown its old rows away and is copying central's, while east is away. Then central is
// destroyed. No store has the rows as they are now, but east's and west's log have them between them.
func TestSiteIsDestroyedWhileAnotherIsRebuiltFromIt(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		rebuilds := func() int { return s.reached["a store was rebuilt because the logs were trimmed"] }
		s.commit(s.west, credit(1))
		s.west.kill()
		s.nextRevision(10 * time.Second)
		for range 2 {
			s.commit(s.central, credit(2))
			s.east.kill() // A new voter has the stores flush, and so the logs trimmed.
			s.east.start()
			s.runFor(8 * time.Second)
		}
		s.drop(s.central, only(s.west), "copyReply")
		s.drop(s.east, only(s.west), "copyReply")
		s.west.start()
		s.within(5*time.Second, "west votes", func() bool { return len(s.record.epoch().Logs[0].Voters) == 3 })
		s.within(2*time.Second, "west has given up its rows", func() bool { return rebuilds() == 1 })
		s.runFor(200 * ms)
		s.east.kill()
		s.commit(s.central, credit(3))
		s.runFor(30 * time.Second)
		s.commit(s.central, credit(4))
		s.expect(s.west.process.board.Store.Load().Complete.Empty(), "west has no rows")
		s.central.kill()
		s.central.disk, s.network.hindrances = newDisk(), nil
		s.central.start()
		s.runFor(10 * time.Second)
		s.east.start()
	}, func(s *shape) { s.settings.HistoryAge, s.segmentBytes = 100*ms, 256 })
}

// The whole cluster starts with its clocks two days ahead. What it has just done is not two days old.
func TestLeapInTimeExpiresNothing(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		op := s.gets(s.submit(s.east, request{steps: []step{credit(1)}, Options: txn.Options{Name: "fare"}}), "")
		for _, m := range s.machines {
			m.kill()
			m.setClock(48*time.Hour, 0)
		}
		s.startAll()
		s.within(10*time.Second, "all serve", s.allServe)
		s.runFor(20 * time.Second)
		var asked, followed *operation
		s.west.process.spawn(func(c *client) { asked = c.askOutcome("fare"); c.followChanges(); followed = c.busy })
		s.within(2*time.Second, "both are answered", func() bool { return followed != nil })
		s.expect(asked.outcome.committed == op.Commit && followed.err == nil, "the name and the history are kept")
	}, func(s *shape) { s.segmentBytes = 256 })
}

// A node that holds no role serves within a few pings of its start, which is sooner than it can be fenced.
func TestNodeThatStartsWithAWrongClockNeverServes(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		m := s.site(0)[1]
		m.kill()
		s.runFor(3 * time.Second)
		m.setClock(-135*ms, 0)
		m.start()
		s.expect(!s.runUntil(5*time.Second, m.serving), "it does not serve")
		m.setClock(0, 0)
		s.within(5*time.Second, "it serves", m.serving)
	}, twoNodes)
}

// A node that starts may hear the other sites through a neighbour first, and no clock is compared that way.
func TestNodeThatHasComparedNoClockDoesNotServe(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		m := s.site(0)[1]
		m.kill()
		s.runFor(300 * ms)
		m.setClock(-167*ms, 0)
		s.after(600*ms, s.hinderBoth(hindrance{from: only(m), to: s.others(s.site(0)), loss: 1}))
		m.start()
		untroubled := func() bool { return m.process.board.View.Load().Trouble == "" }
		s.expect(!s.runUntil(5*time.Second, untroubled), "it does not serve")
		m.setClock(0, 0)
		s.within(5*time.Second, "it serves", m.serving)
	}, twoNodes)
}

// The council's second member is elected while the first is still only overdue, and then needs one round
// trip to decide. The first member's empty entry at birth used to keep it from standing.
func TestLosingTheCouncilsLeaderCostsNoElection(t *testing.T) {
	t.Parallel()
	for _, age := range []time.Duration{200 * ms, 3 * time.Second} {
		script(t, func(s *stage) {
			s.runFor(8 * time.Second)
			s.site(2)[1].kill()
			leader := s.nextEpoch(2 * time.Second).Council[0].Node
			s.runFor(age)
			first := s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m.id == leader })]
			first.pause()
			s.nextEpoch(time.Second)
			first.resume()
			s.site(2)[1].start()
		}, spread, twoNodes)
	}
}

// late makes what is sent to west take longer than it is ever waited for, as on a narrow link.
func (s *stage) late(kind string) (heal func()) {
	return s.hinder(hindrance{from: s.others(only(s.west)), to: only(s.west), delay: 12 * time.Second, only: func(e *transport.Envelope) bool {
		return nameOf(e.Message) == kind
	}})
}

func TestLateFeedsCatchASiteUp(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.west.kill()
		s.nextRevision(10 * time.Second)
		missed := s.commit(s.central, credit(1))
		defer s.late("Feed")()
		defer s.dropAll(s.machines, only(s.west), replication, "pastEntries")() // Or west would feed itself.
		s.west.start()
		s.within(time.Minute, "west has the commit", func() bool { return s.west.process.board.Store.Load().Frontier >= missed.Commit })
	}, func(s *shape) { s.tick = 20 * ms })
}

func TestLateChunksFillAStore(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.creditAll()
		defer s.late("copyReply")()
		s.wipe(s.west)
		empty := func() bool { return s.west.process.board.Store.Load().Complete.Empty() }
		s.within(5*time.Second, "west has given up its store", empty)
		s.within(20*time.Second, "it has some rows", func() bool { return !empty() })
	}, shortHistory)
}

// Timestamps are ahead of the clocks, so a node that restarts takes up the time from its own frontier.
// That makes its snapshot look new, whatever it has missed.
func TestRestartedNodeDoesNotTrustItsSnapshotsAge(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		for _, m := range s.machines {
			m.kill()
			m.setClock(time.Hour, 0)
		}
		s.startAll()
		s.within(10*time.Second, "all serve", s.allServe)
		s.runFor(time.Minute)
		s.west.kill()
		s.runFor(3 * time.Second)
		s.commit(s.east, credit(1))
		s.runFor(2 * time.Second)
		for _, m := range s.machines {
			m.kill()
			m.setClock(0, 0)
		}
		s.west.start()
		s.central.start()
		s.within(5*time.Second, "west's clock is set", func() bool { return s.west.process.board.Clock.Now() != 0 })
		heal := s.isolate(s.west)
		s.within(2*time.Second, "west is cut off", func() bool { return s.west.process.board.View.Load().Trouble == cluster.CutOff })
		stale := request{interactive: true, steps: []step{{kind: get, row: 1}}, Options: txn.Options{MaxStaleness: 2 * time.Second}}
		s.gets(s.submit(s.west, stale), pgerr.CannotServe)
		heal()
		s.east.start()
	})
}

// The logs stall while the gateway has no trouble of its own. A step of an index build must not then use
// a whole statement's timeout, since the steps before it have used some.
func TestStepOfAStatementGivesUpOnAStall(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		var heals []func()
		for _, m := range s.machines {
			heals = append(heals, s.drop(m, s.machines, replication, "councilMessage"))
		}
		hasty := request{steps: []step{credit(1)}, Options: txn.Options{MaxLag: 3 * time.Second}}
		first, patient := s.submit(s.east, hasty), s.submit(s.east, request{steps: []step{credit(2)}})
		s.within(3100*ms, "the step gives up", func() bool { return first.over })
		s.gets(first, pgerr.CompletionUnknown)
		s.gets(s.submit(s.east, hasty), pgerr.CannotServe)
		for _, heal := range heals {
			heal()
		}
		s.gets(patient, "")
	})
}

// Every voter of a log comes back on an old disk, while the other nodes have their parts of later commits.
// The cluster must not go on from there, and loses nothing if the right disks turn up.
func TestLossOfEveryCopyOfALogIsNoticed(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		var voters []*machine
		var spare []*disk
		for _, voter := range s.record.epoch().Logs[0].Voters {
			voters = append(voters, s.machine(voter.Node))
			spare = append(spare, s.machine(voter.Node).disk.copy())
		}
		swapDisks := func() {
			for _, m := range voters {
				m.kill()
			}
			for i, m := range voters {
				m.disk, spare[i] = spare[i], m.disk
				m.start()
			}
		}
		s.commit(s.east, credit(1), credit(2), credit(3), credit(4))
		s.runFor(time.Second)
		epoch := s.record.epoch()
		swapDisks()
		s.runFor(20 * time.Second)
		s.expect(s.record.epoch() == epoch, "the epoch does not end")
		s.gets(s.submit(s.others(voters)[0], request{steps: []step{{kind: audit}}, interactive: true}), pgerr.CannotServe)
		swapDisks()
	}, twoNodes)
}

// After a power loss, the first two nodes to start agree on a wrong time. They are only a third of all.
func TestFirstClocksToStartDoNotSetTheTime(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		for _, m := range s.machines {
			m.kill()
		}
		for _, m := range only(s.east, s.central) {
			m.setClock(time.Hour, 0)
			m.start()
		}
		s.runFor(5 * time.Second)
		s.startAll()
		s.runFor(5 * time.Second)
		s.east.setClock(0, 0)
		s.central.setClock(0, 0)
		s.within(10*time.Second, "all serve", s.allServe)
		ahead := s.commit(s.west, credit(1)).Commit.Sub(dawn) - s.now
		s.expect(ahead < time.Second, "timestamps keep time, but they are %v ahead", ahead)
	}, twoNodes)
}

// Central's disk is full. Its member of the council is alive, so the one that restarts at west could
// think that the others will decide without it.
func TestRestartBesideAFullDisk(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.central.stuckUntil = s.now + 20*time.Second
		s.runFor(10 * time.Second)
		s.west.kill()
		s.west.start()
		s.nextRevision(5 * time.Second)
		s.commit(s.east, credit(1))
	})
}

// The same, when the restart ends the epoch, and the seal needs the word of the node with the full disk.
func TestAdjudicatorRestartsBesideAFullDisk(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.central.stuckUntil = s.now + 20*time.Second
		s.runFor(10 * time.Second)
		old := s.adjudicator()
		old.kill()
		old.start()
		s.nextEpoch(5 * time.Second)
		s.commit(s.west, credit(1))
	})
}

// Timestamps cannot go back, and nothing holds them back until the clocks have caught up.
func TestTimestampsReturnToTheTimeAfterAStartWithWrongClocks(t *testing.T) {
	t.Parallel()
	var evidence error
	script(t, func(s *stage) {
		for _, m := range s.machines {
			m.kill()
			m.setClock(time.Hour, 0)
		}
		s.startAll()
		s.within(10*time.Second, "all serve", s.allServe)
		for _, m := range s.machines {
			m.setClock(0, 0)
		}
		s.runFor(time.Minute)
		if ahead := s.commit(s.west, credit(1)).Commit.Sub(dawn) - s.now; ahead > time.Second {
			evidence = fmt.Errorf("a minute after the clocks were set right, timestamps are %v ahead", ahead)
		}
	})
	knownbug.Always(t, "timestamps-stay-ahead", evidence)
}

// The simulator's own reader took a call that had stopped at its size for the end of the feed.
func TestFeedIsFollowedPastLargeCommits(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		for range 2 {
			s.commit(s.east, step{kind: ballast}, step{kind: sign})
		}
		s.restartSite(1)
		s.nextEpoch(10 * time.Second)
		s.within(10*time.Second, "all serve", s.allServe)
		s.commit(s.east, credit(1))
		for range 10 {
			var followed *operation
			s.east.process.spawn(func(c *client) { followed = c.followChanges() })
			s.within(11*time.Second, "the feed answers", func() bool { return followed != nil })
			s.expect(followed.err == nil, "%v succeeds", followed)
		}
	}, coarse)
}

// After a power loss everywhere, the first machines to start are among the third whose clocks are wrong.
func TestWrongClocksThatStartFirstDoNotSetTheTime(t *testing.T) {
	t.Parallel()
	for _, off := range []time.Duration{time.Hour, -time.Hour} {
		script(t, func(s *stage) {
			killAll(s.machines)
			s.runFor(time.Minute)
			wrong := only(s.east, s.site(0)[1], s.west)
			for _, m := range wrong {
				m.setClock(off, 0)
				m.start()
			}
			s.central.start()
			s.runFor(15 * time.Second)
			s.startAll()
			s.within(15*time.Second, "central serves", s.central.serving)
			ahead := s.commit(s.central, credit(1)).Commit.Sub(dawn) - s.now
			s.expect(ahead.Abs() < time.Second, "timestamps are near the time, and not %v ahead", ahead)
			for _, m := range wrong {
				m.setClock(0, 0)
			}
		}, threeNodes, coarse)
	}
}
