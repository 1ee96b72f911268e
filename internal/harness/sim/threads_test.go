package sim

import (
	"math/rand/v2"
	"testing"
	"time"
)

// Crowds arrive at once, on few cards. Some steps take their keys from what they read, so links forecast them badly.
// The adjudicator compares each rerun that it takes from a thread with its own, and the judge the log with the model.
func TestParallelBatchesMakeTheSerialLog(t *testing.T) {
	const rounds, crowd = 12, 24
	for name, kinds := range map[string][]stepKind{
		"declared keys":   {add, add, tally, total, get},
		"undeclared keys": {add, tally, follow, follow, post},
		"scans":           {add, post, history, sift, claim, free, survey},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(s *stage) {
				random := rand.New(rand.NewPCG(1, 2))
				draw := func() step {
					return step{kinds[random.IntN(len(kinds))], uint8(random.IntN(s.cards)), uint8(2 + random.IntN(2))}
				}
				for range rounds {
					ended := 0
					for range crowd {
						r := request{steps: []step{draw(), draw()}}
						s.east.process.spawn(func(c *client) { c.send(r); ended++ })
					}
					s.within(10*time.Second, "the crowd is answered", func() bool { return ended == crowd })
				}
				c := &s.central.process.cores.Adjudicator.Counters
				used, lost := c.SpeculationsUsed.Load(), c.SpeculationsLost.Load()
				s.expect(used > rounds, "reruns are made in parallel, not just %d", used)
				s.expect(lost > 0 || name == "declared keys", "some of them read the wrong values")
			}, func(s *shape) { s.cards, s.settings.AdjudicatorThreads = 16, 4 })
		})
	}
}
