package sim

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"tidewater/internal/base/cluster"
)

var proposalLine = regexp.MustCompile(`(\S+): (the next epoch is offered|the logs are sealed)`)

// nextProposer returns as a machine puts an epoch to the council, or nil if none does soon.
func (s *stage) nextProposer() (m *machine) {
	trace := s.trace.(fmt.Stringer)
	read := len(trace.String())
	s.runUntil(3*time.Second, func() bool {
		if found := proposalLine.FindStringSubmatch(trace.String()[read:]); found != nil {
			m = s.machine(cluster.NodeID(found[1]))
		}
		read = len(trace.String())
		return m != nil
	})
	return m
}

// strikeBriefly takes a machine, or its site, away for about as long as a hand-off lasts.
func (s *stage) strikeBriefly(m *machine) {
	struck, lasts := oneOf(s.rand, only(m), only(m), s.site(m.site)), s.spread(20*ms, 1500*ms)
	switch s.rand.IntN(4) {
	case 0:
		m.kill()
		s.after(lasts, s.startAll)
	case 1:
		s.after(lasts, s.isolate(struck...))
	case 2:
		s.after(lasts, s.hinder(hindrance{from: struck, to: s.others(struck), loss: 1}))
	case 3:
		s.after(lasts, s.hinder(hindrance{from: s.others(struck), to: struck, loss: 1}))
	}
}

// A successor reads the log's tail as it proposes a cut. Here two in a row are struck before the council has decided, while
// requests are on their way, and are read one at a turn. The run's own checks see one that commits twice, or is lost.
func TestSuccessorsAreStruckBetweenProposalAndDecision(t *testing.T) {
	t.Parallel()
	const twice = "two successors were struck"
	reached := seeded(t, func(s *stage) {
		over := false
		for _, m := range s.machines {
			m.process.cores.Adjudicator.TurnRecords = 1
			for range 3 {
				m.process.spawn(func(c *client) {
					for ; !over; c.sleep(c.between(0, 30*ms)) {
						c.send(request{steps: []step{credit(uint8(c.rand.IntN(6)))}, call: c.chance(0.5)})
					}
				})
			}
		}
		s.runFor(s.between(300*ms, 500*ms))
		s.strikeBriefly(s.adjudicator())
		for struck := range 2 {
			m := s.nextProposer()
			if m == nil {
				break
			}
			s.runFor(s.between(0, 70*ms))
			if s.strikeBriefly(m); struck == 1 {
				s.reach(twice)
			}
		}
		s.runFor(2 * time.Second)
		over = true
		s.within(15*time.Second, "all nodes serve", s.allServe)
		s.commit(s.west, credit(1))
	}, func(s *shape) { s.nodes = [...]int{3, 3, 3} })
	if t.Logf("%s in %d runs", twice, reached[twice]); reached[twice] == 0 && *storySeeds > 1 {
		t.Error("that is never")
	}
}
