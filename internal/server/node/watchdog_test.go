package node

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

// sleeper is a core that takes as long over each message as the message says.
type sleeper struct{}

func (sleeper) Handle(_ cluster.Process, message any) { time.Sleep(message.(time.Duration)) }
func (sleeper) Flush() time.Duration                  { return time.Hour }

func TestWatchdogTellsStuckFromIdleAndBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		board := cluster.NewBoard(cluster.Process{Node: "east"}, clock.System())
		m := newMachinery(board, clock.System(), slog.New(slog.DiscardHandler), nil)
		ctx, stop := context.WithCancel(t.Context())
		defer m.stop()
		defer stop()
		m.run(ctx, [actor.Parts]actor.Core{sleeper{}, sleeper{}, sleeper{}, sleeper{}, sleeper{}})
		go m.watchCores(ctx)
		expect := func(after time.Duration, want bool, what string) {
			if time.Sleep(after); board.Stuck.Load() != want {
				t.Errorf("%s: stuck is %v", what, !want)
			}
		}

		expect(2*stuckAfter, false, "idle cores")
		for range 6 {
			m.deliver(cluster.Process{}, actor.Adjudicator, stuckAfter/2)
		}
		expect(5*stuckAfter/2, false, "a long turn with many messages")
		time.Sleep(stuckAfter)
		m.deliver(cluster.Process{}, actor.Adjudicator, 2*stuckAfter)
		expect(stuckAfter+2*watchEvery, true, "one long message")
		expect(stuckAfter, false, "after that message")
	})
}
