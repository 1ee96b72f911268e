package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// commitsWithin expects every node but some to commit within a limit.
func (s *stage) commitsWithin(limit time.Duration, but []*machine) {
	pending := 0
	for _, m := range s.others(but) {
		pending++
		m.process.spawn(func(c *client) {
			for c.send(request{steps: []step{credit(uint8(c.index))}}).err != nil {
				c.sleep(50 * ms)
			}
			pending--
		})
	}
	s.within(limit, "the other nodes commit", func() bool { return pending == 0 })
}

// awaitWell waits until every node but some serves, and knows its disk to be well.
func (s *stage) awaitWell(but []*machine) {
	s.within(10*time.Second, "the nodes are well", func() bool {
		return !slices.ContainsFunc(s.others(but), func(m *machine) bool {
			return !m.serving() || m.process.board.View.Load().Self().Status.SlowDisk
		})
	})
}

// loseSite cuts off, kills or pauses a site, and returns what brings it back.
func (s *stage) loseSite(r *rand.Rand, site []*machine) (bringBack func()) {
	if r.IntN(3) == 0 {
		return s.isolate(site...)
	}
	stop := oneOf(r, (*machine).kill, (*machine).pause)
	for _, m := range site {
		stop(m)
	}
	return func() {
		for _, m := range site {
			m.resume()
			m.start()
		}
	}
}

// The sites are lost in turn, each as soon as the last is back, and meanwhile other nodes fail one at a time.
// A random run only asks for progress once its faults have ended. This one asks for it after each.
func TestChainsOfFaultsPauseCommitsBriefly(t *testing.T) {
	t.Parallel()
	const limit = 3 * time.Second
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 0))
			script(t, func(s *stage) {
				for range 3 {
					away := s.site(r.IntN(3))
					bringBack := s.loseSite(r, away)
					s.commitsWithin(limit, away)
					for range r.IntN(4) {
						victim := oneOf(r, s.others(away)...)
						jam := func(m *machine) { m.stuckUntil = s.now + 4*time.Second }
						oneOf(r, (*machine).losePower, (*machine).kill, (*machine).pause, jam)(victim)
						s.commitsWithin(limit, append(slices.Clip(away), victim))
						s.runFor(max(victim.stuckUntil-s.now, s.spread(ms, time.Second)))
						victim.resume()
						victim.start()
						s.awaitWell(away)
					}
					s.runFor(oneOf(r, 0, 0, time.Second, 7*time.Second, 31*time.Second))
					bringBack()
					s.runFor(20 * ms)
					s.awaitWell(nil)
				}
			}, threeNodes, coarse)
		})
	}
}
