package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/control"
	"tidewater/internal/server/status"
)

// History that is promised to a reader is the cluster's. What one node has trimmed, or cannot reach, does not lose it.

// outlivedAge has the age of history pass within a test, while a reader is still waited for.
func outlivedAge(s *shape) { s.settings.HistoryAge = 20 * time.Second }

// leaveReaderBehind returns a commit that only a reader needs, in an epoch that ended over history_age ago.
func (s *stage) leaveReaderBehind() *operation {
	first := s.commit(s.east, credit(1))
	s.central.kill()
	s.central.start()
	showReader(first, s.machines...)
	s.runFor(40 * time.Second)
	return first
}

func (m *machine) hasFirstLog() bool {
	names, _ := m.disk.List("data/log")
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "000000000001-") })
}

// runShortOfRoom has a machine trim the first epoch's log.
func (s *stage) runShortOfRoom(m *machine) {
	m.process.board.Room.Store(&cluster.Room{Total: s.room.Total})
	s.within(5*time.Second, "it trims its logs", func() bool { return !m.hasFirstLog() })
}

// readFrom asks for the changes that begin with a commit.
func (s *stage) readFrom(at *machine, first *operation) (followed *operation) {
	at.process.spawn(func(c *client) { c.followed = first.Commit - 1; followed = c.followChanges() })
	s.within(11*time.Second, "the feed answers", func() bool { return followed != nil })
	return followed
}

func (s *stage) expectToRead(at *machine, first *operation) {
	followed := s.readFrom(at, first)
	s.expect(followed.err == nil && followed.changes.commits[0].Timestamp == first.Commit, "%v begins with %v", followed, first)
}

// withholdHistory keeps the logs that a machine fetches from it.
func (s *stage) withholdHistory(from *machine) (heal func()) {
	var heals []func()
	for _, other := range s.others(only(from)) {
		heals = append(heals, s.drop(other, only(from), "pastEntries"))
	}
	return func() {
		for _, heal := range heals {
			heal()
		}
	}
}

func TestReaderIsWaitedForOnDisksThatOthersMostlyFill(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		first := s.leaveReaderBehind()
		s.showRoom(cluster.Room{Total: s.room.Total, Free: s.room.Total / 20})
		s.runFor(10 * time.Second)
		s.expectToRead(s.west, first)
	}, coarse, disksOf(1<<30), outlivedAge)
}

func TestProposerWithoutRoomForgetsNoEpochOfAReader(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		first := s.leaveReaderBehind()
		keeper := s.adjudicator()
		for _, m := range s.others(only(keeper)) {
			s.runShortOfRoom(m)
		}
		heal := s.isolate(keeper)
		s.nextEpoch(10 * time.Second)
		heal()
		s.awaitHealth(keeper)
		s.runFor(3 * time.Second)
		s.expectToRead(s.west, first)
	}, coarse, disksOf(1<<30), outlivedAge)
}

func TestNodeThatHasRoomAgainFetchesWhatItTrimmed(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		first := s.leaveReaderBehind()
		for _, m := range s.machines {
			s.runShortOfRoom(m)
			s.showRoom(s.room)
			s.within(5*time.Second, "it has the log again", m.hasFirstLog)
			s.awaitHealth(m)
		}
		s.expectToRead(s.west, first)
	}, coarse, disksOf(1<<30), outlivedAge)
}

// commitInAnEpochWithoutWest returns a commit of an epoch that has ended, and the two holders of its log. West is still away.
func (s *stage) commitInAnEpochWithoutWest() (missed *operation, holders []*machine) {
	for _, m := range s.site(2) {
		m.kill()
	}
	s.runFor(8 * time.Second)
	s.moveAdjudicatorTo(0)
	missed = s.commit(s.east, credit(1))
	for _, id := range s.record.epoch().Logs[0].Holders {
		holders = append(holders, s.machine(id))
	}
	s.expect(len(holders) == 2, "the log has two holders: %v", holders)
	s.moveAdjudicatorTo(1)
	return missed, holders
}

func (s *stage) moveAdjudicatorTo(site int) {
	s.east.askForSites("", siteNames[site])
	s.within(time.Minute, "the adjudicator moves", func() bool { return s.adjudicator().site == site })
}

func (s *stage) killInTurn(machines []*machine) {
	for _, m := range machines {
		m.kill()
		s.runFor(12 * time.Second)
	}
}

func TestSiteGetsTheHistoryOfItsAbsence(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		missed, holders := s.commitInAnEpochWithoutWest()
		for _, m := range s.site(2) {
			s.after(15*time.Second, s.withholdHistory(m))
		}
		s.startAll()
		s.expect(!s.runUntil(14*time.Second, func() bool { return s.east.report().Health == status.Healthy }), "it is not healthy without that history")
		s.awaitHealth(s.east)
		s.killInTurn(holders)
		s.expectToRead(s.west, missed)
		s.startAll()
	}, coarse, twoNodes)
}

func TestHistoryIsNotLostWhileItsHoldersAreAway(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		first := s.leaveReaderBehind()
		s.runShortOfRoom(s.east)
		s.runShortOfRoom(s.central)
		heal := s.isolate(s.west)
		s.runFor(15 * time.Second)
		s.gets(s.readFrom(s.east, first), pgerr.CannotServe)
		heal()
		s.awaitHealth(s.west)
		s.expectToRead(s.east, first)
		s.runShortOfRoom(s.west)
		s.gets(s.readFrom(s.east, first), pgerr.SnapshotTooOld)
	}, coarse, disksOf(1<<30), outlivedAge)
}

func TestHistoryBeyondItsAgeIsLostWhoeverIsAway(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		first := s.commit(s.east, credit(1))
		s.west.kill()
		s.runFor(70 * time.Second)
		s.gets(s.readFrom(s.east, first), pgerr.SnapshotTooOld)
		s.west.start()
	}, shortHistory)
}

// All three holders of a log are down, and one of them is to leave.
func TestDrainWaitsWhileNoHolderOfItsHistoryIsInReach(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		first := s.commit(s.east, credit(1))
		holders := slices.Concat(s.voters(1), s.voters(0), s.voters(2))
		s.killInTurn(holders)
		leaver, stays := holders[0], s.others(holders)[0]
		s.ask(stays, control.Drain, leaver)
		drained := func() bool { return stays.report().Member(leaver.id).Drained }
		s.expect(!s.runUntil(45*time.Second, drained), "the drain waits")
		leaver.start()
		s.within(time.Minute, "it is drained", drained)
		leaver.kill()
		s.expectToRead(stays, first)
		s.startAll()
	}, coarse, twoNodes)
}

// The operator empties the next site as soon as the last one serves, and history comes back slowly.
func TestEmptiedNodeServesOnlyOnceTwoSitesHaveItsHistory(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		first := s.commit(s.east, credit(1))
		s.runFor(35 * time.Second)
		for _, m := range s.machines {
			s.after(20*time.Second, s.withholdHistory(m))
			s.wipe(m)
			s.within(30*time.Second, "it serves", m.serving)
		}
		s.runFor(20 * time.Second)
		s.expectToRead(s.west, first)
	}, coarse, func(s *shape) { s.segmentBytes = 2 << 10 })
}

// All nodes have trimmed a log, and history_age is raised so that they would want it back. Then two of its holders die.
func TestDeadNodeIsRemovedWhileAnotherHolderIsDead(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.east, credit(1))
		holders := slices.Concat(s.voters(0), s.voters(2), s.voters(1))
		s.moveAdjudicatorTo(0)
		s.moveAdjudicatorTo(1)
		s.within(2*time.Minute, "the log is trimmed", func() bool { return !slices.ContainsFunc(holders, (*machine).hasFirstLog) })
		s.settings.HistoryAge = time.Hour
		restarted := s.others(holders)[0]
		restarted.kill()
		restarted.start()
		s.awaitHealth(holders[2])
		s.killInTurn(holders[:2])
		holders[0].away = true
		s.remove(holders[2], holders[0])
		holders[1].start()
	}, coarse, twoNodes, disksOf(1<<30), outlivedAge)
}

// One holder of a log has had to trim what a reader needs, and the other two are down. The one that is to stay has lost its disk.
func TestRemovalKeepsTheLastCopyOfWhatAReaderNeeds(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		holders := slices.Concat(s.voters(0), s.voters(2), s.voters(1))
		leaver, emptied, trimmer := holders[0], holders[1], holders[2]
		first := s.leaveReaderBehind()
		s.runShortOfRoom(trimmer)
		s.killInTurn(holders[:2])
		emptied.disk = newDisk()
		s.ask(trimmer, control.Remove, leaver)
		if s.runUntil(20*time.Second, func() bool { return s.record.epoch().Member(leaver.id) == nil }) {
			leaver.away = true
		} else {
			leaver.start()
			showReader(first, leaver)
		}
		emptied.start()
		showReader(first, emptied)
		s.showRoom(s.room)
		s.runFor(20 * time.Second)
		heir := s.site(0)[1-slices.Index(s.site(0), leaver)]
		s.awaitHealth(heir)
		s.expectToRead(heir, first)
	}, coarse, twoNodes, disksOf(1<<30), outlivedAge)
}
