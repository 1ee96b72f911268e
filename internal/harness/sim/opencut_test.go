package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/transport"
)

// A cut that the council decides before the logs have reached it.

// dropLog loses the entries and votes of one epoch's log, on their way from some machines to others.
func (s *stage) dropLog(number cluster.EpochNumber, from, to []*machine) (heal func()) {
	return s.hinder(hindrance{from: from, to: to, loss: 1, only: func(e *transport.Envelope) bool {
		return kindOf(e.Message) == replication && strings.Contains(show(e.Message), fmt.Sprintf("name:{Epoch:%d ", number))
	}})
}

func (s *stage) moveByOpenCut() {
	s.adjudicator().process.board.Draining.Store(true)
	s.expect(s.nextEpoch(time.Second).Ending != nil, "the cut is open")
}

// strand moves the adjudicator within its site, while the end of the old log stays there. It returns a request that
// only that end has, and one that the successor has accepted on top of it.
func (s *stage) strand() (below, above *operation) {
	home := s.site(1)
	s.dropLog(1, home, s.others(home))
	s.dropAll(home, s.others(home), "Feed")
	below = s.submit(s.spare(1), request{steps: []step{credit(1)}})
	s.awaitStamp(below)
	s.moveByOpenCut()
	above = s.submit(s.east, request{steps: []step{credit(1)}})
	s.expect(s.awaitStamp(above).epoch == 2, "the successor is at work")
	s.runFor(100 * ms)
	return below, above
}

func TestPlannedMoveCostsNoRoundTrip(t *testing.T) {
	for _, size := range []func(*shape){threeNodes, fourNodes} {
		script(t, func(s *stage) {
			old := s.adjudicator()
			excess := s.longestExcess(2*time.Second, nil, func() { old.process.board.Draining.Store(true) })
			s.t.Logf("the longest wait was %v above the floor", excess)
			s.expect(s.adjudicator() != old && excess < 70*ms, "another adjudicates, and no request was %v above its floor", excess)
			s.expect(s.record.epoch().Number == 2 && s.record.epoch().Ending == nil, "the cut is final")
		}, size)
	}
}

// Home is lost with the end of the old log. The new log is durable by then, and must be void all the same.
func TestR12CutIsLoweredIfTheLogsNeverReachIt(t *testing.T) {
	script(t, func(s *stage) {
		below, above := s.strand()
		s.expect(!below.over && !above.over, "neither is acknowledged")
		open := s.record.epoch().Start
		for _, m := range s.site(1) {
			m.kill()
		}
		s.runFor(100 * ms)
		s.network.hindrances = nil
		s.expect(s.nextEpoch(3*time.Second).Start < open, "the cut is lowered")
		s.expect(len(s.stamps(s.gets(above, ""))) == 2, "the second is accepted again")
		s.startAll()
	}, fourNodes)
}

// The adjudicator is lost in its last moments, so nobody will ever close its log at the cut.
func TestCutIsLoweredIfItsAdjudicatorDiesFirst(t *testing.T) {
	script(t, func(s *stage) {
		old := s.adjudicator()
		old.process.board.Draining.Store(true)
		s.within(time.Second, "a successor is proposed", func() bool { return s.reached[noticeGiven] > 0 })
		old.kill()
		op := s.submit(s.west, request{steps: []step{credit(1)}})
		s.within(1500*ms, "commits go on", func() bool { return op.over && op.err == nil })
		s.expect(s.record.epochs[2].Start < s.record.epochs[1].Start, "the cut has been lowered")
		old.start()
	}, fourNodes)
}

// A revision that has nothing to do with the cut must not make it final.
func TestR12RevisionKeepsACutOpen(t *testing.T) {
	script(t, func(s *stage) {
		below, _ := s.strand()
		s.voters(2)[0].process.board.Draining.Store(true)
		s.expect(s.nextRevision(time.Second).Number == 2, "the epoch is revised")
		s.runFor(100 * ms)
		s.expect(!below.over, "it is not acknowledged")
		s.network.hindrances = nil
		s.gets(below, "")
	}, fourNodes)
}

// The successor's clock is ahead, so its void log is durable beyond where the next epoch begins. A node whose store is in
// that epoch restarts with control's file from the void one, and hears only from those who know no better.
func TestR12StorePastAnOpenCutDoesNotFollowTheVoidLog(t *testing.T) {
	script(t, func(s *stage) {
		home, m := s.site(1), s.spare(2)
		s.strand()
		for range 200 { // Control keeps setting it back.
			s.adjudicator().process.board.Clock.Observe(s.record.epoch().Start.Add(time.Minute))
			s.runFor(ms)
		}
		before := m.disk.copy()
		s.isolate(home...)
		s.expect(s.nextEpoch(3*time.Second).Start < s.record.epochs[1].Start, "the cut is lowered")
		s.within(30*time.Second, "its store is on disk", func() bool { return m.process.board.Store.Load().Flushed > s.record.epochs[1].Start })
		m.kill()
		before.engine = m.disk.engine
		m.disk = before
		s.runFor(200 * ms)
		s.network.hindrances = nil
		heal := s.isolate(append(home, m)...)
		m.start()
		s.runFor(3 * time.Second)
		s.expect(m.process.board.View.Load().Epoch.Number == 2, "it knows only the void epoch")
		s.expect(m.process.board.Store.Load().Frontier < s.record.epochs[1].Start.Add(time.Minute/2), "its frontier stays")
		heal()
	}, fourNodes)
}

// An answer that the adjudicator's machine sends may be lost with it, although the log's entries have left by others.
func TestReadNeedsOnlyTheLog(t *testing.T) {
	script(t, func(s *stage) {
		s.drop(s.adjudicator(), s.site(2))
		op := s.submit(s.west, request{steps: []step{{kind: nothing}}, interactive: true})
		s.within(130*ms, "it is answered in one round trip", func() bool { return op.over && op.err == nil })
		s.network.hindrances = nil
	}, threeNodes)
}

// The standby follows the log up to a cut that was proposed in vain. The epoch then ends lower, by a seal that does not ask it.
// A commit in between is void, and must not be in its memory.
func TestSuccessorForgetsWhatItReadAboveTheCut(t *testing.T) {
	script(t, func(s *stage) {
		home := s.voters(1)
		old, standby := home[0], home[1]
		s.dropAll(only(old, standby), s.others(only(old, standby)), replication, "Feed")
		void := s.awaitStamp(s.submit(old, request{steps: []step{credit(1)}}))
		s.runFor(10 * ms)
		notice := &adjudicator.Notice{Epoch: 1, Cut: void.Timestamp.Add(70 * ms), Successor: standby.process.board.Self}
		standby.process.loops[actor.Control].Post(actor.Adjudicator, notice)
		s.runFor(10 * ms)
		s.dropAll(s.site(1), s.site(1), "Seal", "suspicion")
		s.dropAll(s.machines, only(standby), "Seal", "Notice")
		old.kill()
		next := s.nextEpoch(3 * time.Second)
		s.expect(next.Start < void.Timestamp && s.adjudicator() == standby, "the standby begins below it")
		s.network.hindrances = nil
		s.commit(s.east, credit(1))
		old.start()
	}, fourNodes)
}

// An epoch begins at a final cut, and its adjudicator is lost before its first entry. No frontier is ever in that epoch.
func TestOpenCutOfAnEmptyEpochStands(t *testing.T) {
	script(t, func(s *stage) {
		s.dropLog(2, s.machines, s.machines)
		s.isolate(s.site(1)...)
		second := s.nextEpoch(2 * time.Second)
		s.adjudicator().kill()
		third := s.nextEpoch(2 * time.Second)
		s.expect(third.Start == second.Start && third.Ending != nil, "an empty epoch has an open cut")
		s.commit(s.west, credit(1))
		s.expect(s.record.epoch().Number == 3, "it takes no further hand-off")
		s.network.hindrances = nil
		s.startAll()
	}, threeNodes)
}
