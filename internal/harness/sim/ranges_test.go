package sim

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"
)

var crowdedSeeds = flag.Uint64("crowded-seeds", 12, "how many runs of each kind TestCrowdedRanges makes")

// crowd gives a shape one adjudicator, whose threads have many transactions at a time. Those of a drawn run seldom have more than two.
func crowd(s shape, random *rand.Rand) shape {
	s.settings.Adjudicators, s.settings.Placement = 1, "auto"
	s.ranges, s.gathering = oneOf(random, 2, 3, 4, 8), oneOf(random, 15*ms, 30*ms)
	s.clientsPerNode = max(s.clientsPerNode, 24/(s.nodes[0]+s.nodes[1]+s.nodes[2]))
	s.length, s.think, s.leaps = min(s.length, 3*time.Second), 5*ms, false
	s.gap, s.calm = max(s.gap, 2*time.Second), false
	return s
}

func TestCrowdedRanges(t *testing.T) {
	t.Parallel()
	for name, draw := range map[string]func(*rand.Rand) shape{"steps": drawShape, "sql": drawSQLShape} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			spoiled := 0
			for seed := range *crowdedSeeds {
				result := run(seed, Trace{}, func(random *rand.Rand) shape { return crowd(draw(random), random) }, (*world).randomStory)
				if result.Violation != nil {
					t.Errorf("seed %d: %v", seed, result.Violation)
				}
				spoiled += result.Reached["one range spoiled the attempt of another"]
			}
			if t.Logf("%d attempts were spoiled", spoiled); spoiled == 0 {
				t.Error("the threads have never met")
			}
		})
	}
}
