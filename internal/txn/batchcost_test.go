//go:build !race

// The race detector has a sync.Pool drop some of what it is given, at random, so no count of allocations holds under it.

package txn

import (
	"testing"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/poison"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/frontier"
)

func TestCallsOfABatchDoNotAllocate(t *testing.T) {
	defer poison.Set(false)()
	const round = 20
	c, advance := newCaller(t), new(frontier.Advance)
	var sessions []*session
	for range round {
		sessions, advance.Outcomes = append(sessions, c.g.newSession()), append(advance.Outcomes, &commitlog.Commit{Reruns: 1, Answer: []byte("paid")})
	}
	allocations := testing.AllocsPerRun(100, func() {
		for _, s := range sessions {
			s.StartCall(c.batch, &c.call)
		}
		c.batch.Submit()
		for i, s := range sessions {
			advance.Outcomes[i].Request = s.submitting.ID
		}
		c.Post(actor.Gateway, advance)
		c.batch.Deliver()
		for _, s := range sessions {
			answer, _ := s.CallAnswer()
			if s.EndCall(); string(answer) != "paid" || s.Last().Attempts != 1 {
				t.Fatalf("the answer is %q, and the summary %+v", answer, s.Last())
			}
		}
	})
	if allocations > round/10 {
		t.Fatalf("a round of %d calls makes %v allocations", round, allocations)
	}
}
