package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/transport"
)

// Who has an entry, who counts it and who reports at the seal, while the voters of a log change.

// dropAll is drop for what several machines send.
func (s *stage) dropAll(from, to []*machine, types ...string) (heal func()) {
	return s.hinder(hindrance{from: s.machines, to: s.machines, loss: 1, only: func(e *transport.Envelope) bool {
		return slices.Contains(from, s.machine(e.From.Node)) && slices.Contains(to, s.machine(e.To)) && slices.Contains(types, kindOf(e.Message))
	}})
}

// replace has another node vote in place of one, which goes on running.
func (s *stage) replace(voter *machine) {
	voter.process.board.Draining.Store(true)
	s.within(3*time.Second, "it is replaced", func() bool { return !slices.Contains(s.voters(voter.site), voter) })
}

// spare returns the node of a site of four that does not vote.
func (s *stage) spare(site int) *machine {
	return slices.DeleteFunc(s.site(site), func(m *machine) bool { return slices.Contains(s.voters(site), m) })[0]
}

// confine keeps the log's entries from all but some machines.
func (s *stage) confine(machines []*machine) {
	s.dropAll(s.machines, s.others(machines), replication, "Feed")
}

// awaitLoss kills the only machines that know of a commit, and expects the rest to wait for them.
func (s *stage) awaitLoss(witnesses []*machine) {
	for _, m := range witnesses {
		m.kill()
	}
	s.runFor(100 * ms)
	s.network.hindrances = nil
	s.runFor(3 * time.Second)
	s.expect(s.record.epoch().Number == 1, "the epoch does not end")
	s.startAll()
}

// Two voters at home and two of east have a commit. The third at home must not end the log on its own word.
func TestOneReportAtHomeIsNotEnough(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		home, east := s.voters(1), s.voters(0)
		witnesses := only(home[0], home[2], east[0], east[1])
		s.confine(witnesses)
		s.commit(east[1], step{kind: blind})
		s.awaitLoss(witnesses)
	}, threeNodes)
}

// At home a commit is on the adjudicator's node, and on a voter that is then replaced. The present voters there know nothing of it.
func TestFormerVotersAreSealedToo(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		home, east := s.voters(1), s.voters(0)
		witnesses := only(home[0], home[2], east[0], east[1])
		s.confine(witnesses)
		s.commit(east[1], step{kind: blind})
		s.replace(home[2])
		s.awaitLoss(witnesses)
	}, fourNodes)
}

// A voter at home is replaced, and then one of east. A commit has a majority of the former voters at home, and then gets one
// of the present voters of east. Those who are left would stop each list of voters, but each by the wrong half.
func TestCommitByHalvesOfTwoListsSurvivesTheSeal(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		home, east := s.voters(1), s.voters(0)
		witnesses := only(home[0], home[2], east[1], s.spare(0))
		s.confine(witnesses)
		op := s.submit(east[1], request{steps: []step{{kind: blind}}})
		s.runFor(150 * ms)
		s.expect(!op.over, "one voter of east is not enough")
		s.replace(home[2])
		s.replace(east[2])
		s.gets(op, "")
		s.awaitLoss(witnesses)
	}, fourNodes)
}

// The adjudicator's node is lost when its last commit is at home alone, and nothing can be copied. A cut would make that
// commit exist.
func TestCutWaitsForASecondSite(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		home := s.voters(1)
		heal := s.dropAll(home, s.others(home), replication, "Feed")
		op := s.submit(home[1], request{steps: []step{credit(1)}})
		s.awaitStamp(op)
		s.runFor(20 * ms)
		home[0].kill()
		s.runFor(2 * time.Second)
		s.expect(s.record.epoch().Number == 1 && !op.over, "the epoch does not end")
		heal()
		s.gets(op, "")
		home[0].start()
	}, threeNodes)
}

// A voter of east is replaced. Neither it nor one of its mates hears of that, so the two are a majority of the voters
// that they know. They must not count an entry that a lane of the next revision brings the mate.
func TestVotersCountNoEntryOfARevisionThatTheyLack(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		home, behind := s.site(1), s.voters(0)[1:]
		s.dropAll(s.others(behind), behind, "announcement", "councilMessage", "Feed")
		s.replace(behind[1])
		s.within(time.Second, "the former voters are dropped", func() bool { return len(s.record.epoch().Logs[0].Former) == 0 })
		lost := append(home, behind...)
		s.dropAll(lost, s.others(lost), replication, "Feed")
		op := s.submit(behind[1], request{steps: []step{{kind: blind}}})
		s.awaitStamp(op)
		s.runFor(300 * ms)
		s.expect(!op.over, "it is not acknowledged")
		for _, m := range lost {
			m.kill()
		}
		s.runFor(100 * ms)
		s.network.hindrances = nil
		s.nextEpoch(3 * time.Second)
		s.startAll()
	}, fourNodes)
}

// While west is away, one node of a site has a stuck disk and another is paused, so that the third votes alone. The two have
// just recovered when some node restarts.
func TestRestartAfterASiteHasDwindledToOneVoter(t *testing.T) {
	t.Parallel()
	for site := range 2 {
		for victim := range 6 {
			script(t, func(s *stage) {
				defer s.isolate(s.site(2)...)()
				stuck, paused := s.voters(site)[1], s.voters(site)[2]
				stuck.stuckUntil = s.now + 3*time.Second
				s.runFor(2 * time.Second)
				paused.pause()
				s.within(3*time.Second, "one node votes", func() bool { return len(s.voters(site)) == 1 })
				s.runFor(max(stuck.stuckUntil-s.now, 500*ms))
				paused.resume()
				s.machines[victim].losePower()
				s.machines[victim].start()
				op := s.submit(s.machines[(victim+1)%6], request{steps: []step{credit(1)}})
				s.within(5*time.Second, "commits go on", func() bool { return op.over && op.err == nil })
			}, threeNodes, func(s *shape) { s.tick = 20 * ms })
		}
	}
}

// The same with the two in different sites, which leaves too few good nodes for a council of nine.
func TestRestartAfterTheCouncilHasShrunk(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		defer s.isolate(s.site(2)...)()
		slow, paused := s.voters(1)[2], s.voters(0)[2]
		slow.slowSync = 100 * ms
		s.runFor(3 * time.Second)
		paused.pause()
		s.within(3*time.Second, "the council shrinks", func() bool { return len(s.record.epoch().Council) < 9 })
		s.runFor(500 * ms)
		slow.slowSync = 0
		paused.resume()
		first := s.machine(s.record.epoch().Council[0].Node)
		first.losePower()
		first.start()
		s.within(5*time.Second, "it serves again", first.serving)
	}, threeNodes, func(s *shape) { s.tick = 20 * ms })
}
