package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

var crowdedSeeds = flag.Uint64("crowded-seeds", 12, "how many runs of each kind TestCrowdedRanges makes")

func TestCrowdedRanges(t *testing.T) {
	t.Parallel()
	for name, draw := range map[string]func(*rand.Rand) shape{"steps": drawShape, "sql": drawSQLShape} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			spoiled := 0
			for seed := range *crowdedSeeds {
				result := run(seed, Trace{}, func(random *rand.Rand) shape { s := draw(random); s.crowd(random); return s }, (*world).randomStory)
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

func inRanges(s *shape) { s.ranges, s.gathering = 4, 10*ms }

func TestThreadsLeaveALockedRowAlone(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		m := s.caller(s.east)
		s.typedCall(m, credit(1), credit(2), credit(3))
		holder := s.submit(s.west, request{steps: []step{{kind: lock, row: 1}, credit(1)}, interactive: true, linger: 700 * ms})
		s.within(time.Second, "the row is locked", func() bool { return holder.shown })
		others := []*operation{
			s.submitCall(m, credit(1)), s.submitCall(m, step{kind: lock, row: 1}, credit(3)), s.submit(m, request{steps: []step{credit(1)}}),
		}
		s.typedCall(m, credit(2), step{kind: get, row: 1})
		s.expect(!holder.over && s.adjudicator().counters().InRounds.Load() > 0, "a call that only reads the row commits in a round")
		released := s.gets(holder, "").Commit
		for _, op := range others {
			s.expect(s.gets(op, "").Commit > released, "%v commits after the holder", op)
		}
	}, inRanges)
}

// The calls share no row that any of them writes, so only the clock relates them.
func TestThreadsReadTheClockInOrder(t *testing.T) {
	t.Parallel()
	for _, locks := range []string{"", mutex} {
		script(t, func(s *stage) {
			s.atEachSite()
			var crowd []*terminal
			for range 8 {
				crowd = append(crowd, s.connect(s.central))
			}
			for round := range 12 {
				for i, at := range crowd {
					at.send(fmt.Sprintf("%sINSERT INTO hot VALUES (%d, 0); %s", locks, 2+round*len(crowd)+i, readClock))
				}
				for _, a := range crowd {
					for _, b := range crowd {
						earlier, later := a.integer(), b.integer()
						first, second := a.conn.busy, b.conn.busy
						follows := first.Commit <= second.Start || locks != "" && first.Commit < second.Commit
						s.expect(round < 4 || !follows || earlier < later, "%v reads a later time than %v", second, first)
					}
				}
			}
			s.expect(s.adjudicator().counters().TypedCalls.Load() > 0, "some were calls")
		}, withSQL, inRanges, withCalls)
	}
}
