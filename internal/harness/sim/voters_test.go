package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/transport"
)

// Sites of three nodes or more: three voters in each, revisions that keep the log, and the standby.

func threeNodes(s *shape) { s.nodes, s.tick = [...]int{3, 3, 3}, ms }
func fourNodes(s *shape)  { s.nodes, s.tick = [...]int{4, 4, 4}, ms }

// voters returns the machines that vote in a site, in the epoch's order.
func (s *stage) voters(site int) (voters []*machine) {
	for _, voter := range s.record.epoch().Logs[0].Voters {
		if m := s.machine(voter.Node); m.site == site {
			voters = append(voters, m)
		}
	}
	return voters
}

// longestExcess has every node but the spared ones send a write or a read every few milliseconds while something
// happens, and returns how far the longest wait at any site was above its floor.
func (s *stage) longestExcess(length time.Duration, spared []*machine, happens func()) (excess time.Duration) {
	end := s.now + length
	for _, m := range s.others(spared) {
		for range 12 {
			m.process.spawn(func(c *client) {
				for c.sleep(c.between(0, 100*ms)); c.now < end; {
					c.send(oneOf(c.rand, request{steps: []step{{kind: blind, row: uint8(c.index)}}}, request{steps: []step{{kind: nothing}}, interactive: true}))
				}
			})
		}
	}
	s.runFor(500 * ms) // The gateways fill their caches.
	first := len(s.record.operations)
	happens()
	s.runFor(end - s.now + time.Second)
	for _, op := range s.record.operations[first:] {
		s.expect(op.over && op.err == nil, "%v succeeds", op)
		excess = max(excess, op.ended-op.began-[...]time.Duration{70 * ms, 70 * ms, 110 * ms}[s.machine(op.node).site])
	}
	return excess
}

func TestLossOfAnyVoterDelaysNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	for site := range siteNames {
		for place := range 3 {
			script(t, func(s *stage) {
				victim, epoch := s.voters(site)[place], s.record.epoch()
				if victim == s.adjudicator() {
					return
				}
				excess := s.longestExcess(3*time.Second, only(victim), victim.pause)
				s.expect(excess < 30*ms, "no request is %v above its floor", excess)
				s.expect(!slices.Contains(s.voters(site), victim) && s.record.epoch().Number == epoch.Number, "another node votes in the same log")
				victim.resume()
			}, fourNodes)
		}
	}
}

func TestStandbyTakesOver(t *testing.T) {
	t.Parallel()
	for _, size := range []func(*shape){threeNodes, fourNodes} {
		script(t, func(s *stage) {
			old, standby := s.adjudicator(), s.voters(1)[1]
			excess := s.longestExcess(2*time.Second, only(old), old.pause)
			s.expect(s.adjudicator() == standby && s.record.epoch().Number == 2, "the standby adjudicates")
			s.expect(excess < 300*ms-110*ms-20*ms, "no request is %v above its floor", excess)
			old.resume()
		}, size)
	}
}

// The standby alone stops hearing the adjudicator. The third voter does, so nothing is sealed.
func TestStandbyDoesNotActOnItsOwnWord(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		defer s.drop(s.adjudicator(), only(s.voters(1)[1]), "beat")()
		s.runFor(3 * time.Second)
		s.expect(s.record.epoch().Revision == 1 && s.reached["a voter was asked whether it hears the adjudicator"] > 0, "it has asked in vain")
	}, threeNodes)
}

// A seal that no hand-off follows is lifted by a revision, and the log goes on.
func TestStraySealIsLifted(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		for _, m := range s.voters(1) {
			m.process.loops[actor.Control].Post(actor.CommitLog, &commitlog.Seal{Name: commitlog.Name{Epoch: 1}, Revision: 1, Proposer: s.west.id})
		}
		s.expect(s.stamps(s.commit(s.east, credit(1)))[0].epoch == 1, "the commit is in the first epoch")
	}, threeNodes)
}

// Only the adjudicator's own node has an entry at home, when the other two seal the log. No other site may have shown it.
func TestOneVoterAtHomeIsNotEnough(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		home := s.voters(1)
		home[1].stuckUntil, home[2].stuckUntil = s.now+900*ms, s.now+900*ms
		op := s.submit(s.east, request{steps: []step{credit(1)}})
		s.runFor(500 * ms)
		s.expect(!op.over, "it is not acknowledged")
		home[0].kill()
		s.gets(op, "")
		home[0].start()
	}, threeNodes)
}

// One voter of east has a commit, and its mates and west have not. Home is then lost, and that voter too.
func TestOneVoterElsewhereIsNotEnough(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, home := s.voters(0), s.voters(1)
		for _, m := range s.machines {
			s.drop(m, s.others(append(only(east[0]), home...)), replication)
		}
		op := s.submit(east[0], request{steps: []step{credit(1)}})
		s.runFor(300 * ms)
		s.expect(!op.over, "it is not acknowledged")
		lost := append(home, east[0])
		for _, m := range lost {
			m.kill()
		}
		s.runFor(100 * ms)
		s.network.hindrances = nil
		s.nextEpoch(3 * time.Second)
		s.startAll()
	}, threeNodes)
}

// A voter of east is replaced, and does not hear of it. If it counted the votes that its mate goes on sending
// it, the two would show a commit that neither of the other present voters has.
func TestFormerVoterCountsNoLaterEntry(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		former := s.voters(0)[0]
		former.process.loops[actor.Control].busyUntil = s.now + 5*time.Second
		s.within(4*time.Second, "it is replaced for good", func() bool {
			return !slices.Contains(s.voters(0), former) && len(s.record.epoch().Logs[0].Former) == 0
		})
		before := former.process.board.Store.Load().Frontier
		for _, m := range s.others(only(former)) {
			defer s.drop(m, only(former), "Feed")()
		}
		s.runFor(300 * ms)
		s.expect(former.process.board.Store.Load().Frontier < before.Add(100*ms), "its own copy of the log takes it no further")
	}, fourNodes)
}

func TestAnyNodeMayRestartWhileASiteIsAway(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	for _, gap := range []time.Duration{0, 2 * time.Second, 40 * time.Second} {
		for i := range 6 {
			script(t, func(s *stage) {
				defer s.isolate(s.site(2)...)()
				s.runFor(gap)
				victim := s.machines[i]
				victim.losePower()
				victim.start()
				op := s.submit(s.machines[(i+1)%6], request{steps: []step{credit(1)}})
				s.within(3*time.Second, "commits go on", func() bool { return op.over && op.err == nil })
			}, threeNodes, func(s *shape) { s.tick = 10 * ms })
		}
	}
}

func TestCutMayMoveToAnotherSite(t *testing.T) {
	t.Parallel()
	for first := range siteNames {
		script(t, func(s *stage) {
			heal := s.isolate(s.site(first)...)
			s.runFor(25 * time.Second)
			heal()
			defer s.isolate(s.site((first + 1) % 3)...)()
			op := s.submit(s.site((first + 2) % 3)[0], request{steps: []step{credit(1)}})
			s.within(3*time.Second, "commits go on", func() bool { return op.over })
			s.expect(op.err == nil || op.code() == pgerr.CompletionUnknown, "%v is not refused", op)
		}, threeNodes, func(s *shape) { s.tick = 10 * ms })
	}
}

// Every node is wiped in turn, under one log. Its history must outlast all the disks that first had it.
func TestHistoryOutlastsItsVoters(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		first := s.commit(s.east, credit(1))
		s.runFor(5 * time.Second)
		leader := s.adjudicator()
		for _, m := range append(s.others(only(leader)), leader) {
			m.kill()
			m.disk = newDisk()
			m.start()
			s.within(20*time.Second, "it serves", m.serving)
			s.runFor(3 * time.Second)
		}
		var followed *operation
		s.west.process.spawn(func(c *client) { followed = c.followChanges() })
		s.within(2*time.Second, "the feed answers", func() bool { return followed != nil })
		s.expect(followed.err == nil && followed.changes.commits[0].Timestamp == first.Commit, "%v begins with the first commit", followed)
	}, threeNodes, func(s *shape) { s.tick, s.segmentBytes = 20*ms, 2<<10 })
}

// The adjudicator's log has run on alone, and a file in the middle of that is torn. What follows the tear
// must not become the cut, since the entries before it are nowhere.
func TestEntriesAfterATearDoNotCount(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		heal := s.drop(s.central, s.machines, replication)
		s.runFor(3 * time.Second)
		s.central.kill()
		names := s.central.disk.segments()
		slices.Sort(names)
		s.expect(s.central.disk.Remove(names[len(names)-3]) == nil, "a file is lost")
		heal()
		s.east.kill()
		s.east.start()
		s.central.start()
		s.nextEpoch(10 * time.Second)
		s.commit(s.west, credit(1))
	}, func(s *shape) { s.segmentBytes = 256 })
}

// slowly makes all that a machine sends 60 ms late.
func (s *stage) slowly(m *machine) (heal func()) {
	return s.hinder(hindrance{from: only(m), to: s.machines, delay: 60 * ms})
}

// haltingly stops a machine's process for 50 ms in every 150.
func (s *stage) haltingly(m *machine) (heal func()) {
	halting := true
	var halt func()
	halt = func() {
		if halting {
			m.pause()
			s.after(50*ms, m.resume)
			s.after(150*ms, halt)
		}
	}
	halt()
	return func() { halting = false }
}

func TestRolesLeaveASlowMachine(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	for _, slow := range []func(*stage, *machine) func(){(*stage).slowly, (*stage).haltingly} {
		for trial := range 5 {
			script(t, func(s *stage) {
				s.runFor(time.Duration(trial) * 13 * ms)
				victim := s.machine(s.record.epoch().Logs[0].Voters[trial%5].Node)
				defer slow(s, victim)()
				s.within(3*time.Second, "it has no role", func() bool {
					return !slices.Contains(s.record.epoch().Logs[0].Nodes(), victim.id)
				})
				s.runFor(500 * ms)
				excess := s.longestExcess(time.Second, only(victim), func() {})
				s.expect(excess < 30*ms, "no request is %v above its floor", excess)
			}, fourNodes)
		}
	}
}

func TestAdjudicatorGoesBackToTheBestSite(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		heal := s.isolate(s.site(1)...)
		s.nextEpoch(time.Second)
		s.runFor(time.Second)
		heal()
		s.within(5*time.Second, "all serve", s.allServe)
		s.runFor(3 * time.Second)
		s.expect(s.adjudicator().site == 0, "east adjudicates")
		excess := s.longestExcess(5*time.Second, nil, func() {})
		s.expect(s.adjudicator().site == 1 && excess < 300*ms-110*ms, "central adjudicates, and no request was %v above its floor", excess)
	}, threeNodes)
}

func TestLossOfHomeCostsUnderASecond(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		var heal func()
		excess := s.longestExcess(2*time.Second, s.site(1), func() { heal = s.isolate(s.site(1)...) })
		s.expect(excess < 900*ms-110*ms, "no request is %v above its floor", excess)
		heal()
	}, threeNodes)
}

// hedge makes a machine's gateway send a request ahead, by keeping the log from it while the others go on.
func (s *stage) hedge(m *machine, r request) (op *operation, heal func()) {
	var heals []func()
	for _, other := range s.others(only(m)) {
		heals = append(heals, s.drop(other, only(m), replication, "Feed"))
	}
	op = s.submit(m, r)
	s.within(time.Second, "it is sent ahead", func() bool { return s.reached["requests were sent ahead to the standby"] > 0 })
	return op, func() {
		for _, heal := range heals {
			heal()
		}
	}
}

// A request commits just before its adjudicator is lost, and the standby gets it too. It must commit once.
func TestStandbyKnowsWhatHasCommitted(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		op, heal := s.hedge(s.site(1)[3], request{steps: []step{{kind: blind}, credit(1)}})
		old := s.adjudicator()
		old.kill()
		s.nextEpoch(time.Second)
		s.runFor(200 * ms)
		heal()
		s.expect(len(s.stamps(s.gets(op, ""))) == 1, "it is accepted once")
		old.start()
	}, fourNodes)
}

// The adjudicator refuses a request of which the standby has a copy, and is then lost. The client must not hear
// of that verdict, since the copy may commit. Here it would, because the write that it met turns out to be void.
func TestVerdictWaitsWhileTheStandbyHasACopy(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		old := s.adjudicator()
		op := s.submit(s.west, request{steps: []step{credit(1)}, interactive: true, pause: 300 * ms})
		s.runFor(500 * ms)
		s.drop(old, s.machines, replication)
		rival := s.submit(old, request{steps: []step{credit(1)}})
		s.awaitStamp(rival)
		s.runFor(600 * ms)
		old.kill()
		s.network.hindrances = nil
		s.gets(op, "")
		old.start()
	}, threeNodes)
}

func TestHomeWithStuckDisksIsLeft(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		for _, m := range s.site(1) {
			m.stuckUntil = s.now + 10*time.Second
		}
		s.nextEpoch(2 * time.Second)
		s.commit(s.east, credit(1))
	}, threeNodes)
}

func TestLeavingAHaltingAdjudicator(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	for trial := range 5 {
		script(t, func(s *stage) {
			s.runFor(time.Duration(trial) * 31 * ms)
			old := s.adjudicator()
			var heal func()
			excess := s.longestExcess(3*time.Second, only(old), func() { heal = s.haltingly(old) })
			s.expect(s.adjudicator() != old && excess < 450*ms-110*ms, "another adjudicates, and no request was %v above its floor", excess)
			heal()
		}, fourNodes)
	}
}

// Only the third voter of each other site needs a feed from another node. The rest have the entries, and hear in time what is durable.
func TestVotersFeedThemselves(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		fed := map[cluster.NodeID]int{}
		excess := s.longestExcess(4*time.Second, nil, func() {
			s.hinder(hindrance{from: s.machines, to: s.machines, only: func(e *transport.Envelope) bool {
				if _, is := e.Message.(*commitlog.Feed); is && e.From.Node != e.To {
					fed[e.To]++
				}
				return false
			}})
		})
		s.expect(excess < 20*ms, "no request is %v above its floor", excess)
		most := slices.Max(slices.Collect(maps.Values(fed)))
		for site := range siteNames {
			for place, m := range s.voters(site) {
				s.expect(place == 2 && site != s.adjudicator().site || fed[m.id] < most/4, "%s has had %d feeds from others, of %d", m.id, fed[m.id], most)
			}
		}
	}, threeNodes)
}
