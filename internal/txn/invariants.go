package txn

import (
	"errors"
	"fmt"

	"tidewater/internal/base/cluster"
)

// Invariants implements actor.Checked.
func (g *Gateway) Invariants() func() error {
	var following cluster.EpochNumber
	var nextID uint64
	var asOf int64
	return func() error {
		next := g.firstID + uint64(len(g.pending))
		switch {
		case g.following < following:
			return fmt.Errorf("the gateway follows epoch %d after epoch %d", g.following, following)
		case next < nextID:
			return fmt.Errorf("request %d is to be numbered again", next)
		case g.asOf.Load() < asOf:
			return errors.New("the frontier is dated earlier than it was")
		case len(g.streams) != len(g.epoch.Logs):
			return fmt.Errorf("the gateway has %d streams for %d logs", len(g.streams), len(g.epoch.Logs))
		}
		following, nextID, asOf = g.following, next, g.asOf.Load()
		return errors.Join(g.checkSubmissions(), g.checkAwaits())
	}
}

func (g *Gateway) checkSubmissions() error {
	var count, size int64
	for i, call := range g.pending {
		switch id := g.firstID + uint64(i); {
		case call == nil:
			continue
		case call.ID != id || call.parker == nil:
			return fmt.Errorf("request %d is pending, and its session has used the call again", id)
		case call.commit != nil || call.err != nil:
			return fmt.Errorf("request %d is settled, and still pending", id)
		case call.coordinator.epoch > g.epoch.Number:
			return fmt.Errorf("request %d was submitted in epoch %d, which the gateway does not know", id, call.coordinator.epoch)
		case call.coordinator.epoch < g.following && g.following <= g.epoch.Number:
			return fmt.Errorf("request %d waits for epoch %d, which the frontier has left [R6]", id, call.coordinator.epoch)
		}
		count, size = count+1, size+int64(call.size)
	}
	if count != g.inFlight.Load() || size != g.inFlightBytes.Load() {
		return fmt.Errorf("%d requests of %d bytes are pending, and %d of %d are counted", count, size, g.inFlight.Load(), g.inFlightBytes.Load())
	}
	return nil
}

// checkAwaits: rounds are in order, and a call is at one stage only, so that its session is woken once.
func (g *Gateway) checkAwaits() error {
	stages := [][]*awaitCall{g.gated, g.unasked, g.answered}
	for i, r := range g.rounds {
		if i > 0 && (r.id <= g.rounds[i-1].id || r.asked < g.rounds[i-1].asked) || int64(r.asked) < g.asOf.Load() {
			return fmt.Errorf("round %d is out of order", r.id)
		}
		if len(r.calls) > 0 {
			stages = append(stages, r.calls)
		}
	}
	seen := map[*awaitCall]bool{}
	for _, calls := range stages {
		for _, call := range calls {
			if seen[call] || call.err != nil {
				return errors.New("a session waits for a snapshot twice, or after it has been refused")
			}
			seen[call] = true
		}
	}
	return nil
}
