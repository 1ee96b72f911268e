package txn

import "fmt"

// CheckInvariants returns an error if the gateway's record of its requests contradicts itself. The simulator
// calls it after each Flush.
func (g *Gateway) CheckInvariants() error {
	var count, bytes int64
	for i, call := range g.pending {
		switch {
		case call == nil:
			continue
		case call.ID != g.firstID+uint64(i):
			return fmt.Errorf("request %d would be given the outcome of request %d", call.ID, g.firstID+uint64(i))
		case call.coordinator.epoch < g.following && g.following <= g.epoch.Number:
			return fmt.Errorf("request %d still waits for epoch %d, which the frontier has left [R6]", call.ID, call.coordinator.epoch)
		}
		count, bytes = count+1, bytes+int64(call.size)
	}
	if count != g.inFlight.Load() || bytes != g.inFlightBytes.Load() {
		return fmt.Errorf("the gateway has %d requests of %d bytes, and counts %d of %d", count, bytes, g.inFlight.Load(), g.inFlightBytes.Load())
	}
	return nil
}
