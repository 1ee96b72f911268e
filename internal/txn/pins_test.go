package txn

import (
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

func TestOnlyABackupKeepsItsSnapshotForHours(t *testing.T) {
	g, now := newTestGateway(t), clock.Timestamp(100*time.Hour)
	store := *g.board.Store.Load()
	store.Frontier = now
	g.board.Store.Store(&store)
	for role, age := range map[string]time.Duration{"": 30 * time.Hour, "report": 2 * time.Hour} {
		s := g.newSession()
		s.opts.Role = role
		s.noteRole()
		s.pin.Store(int64(now.Add(-age)))
	}
	g.publishPins()
	if pins := *g.board.Pins.Load(); len(pins) != 1 || pins[0].Second != cluster.PinOf(now.Add(-30*time.Hour)) {
		t.Errorf("the pins are %v", pins)
	}
}
