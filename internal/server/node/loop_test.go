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

// journey says how long each core takes over it, and gets the time at which it reaches the gateway.
type journey struct {
	takes   [actor.Parts]time.Duration
	arrived chan time.Time
}

// stage is a core that passes a journey on to the next.
type stage struct {
	env        actor.Env
	part, next actor.Part
}

func (s stage) Flush() time.Duration { return time.Hour }

func (s stage) Handle(_ cluster.Process, message any) {
	j := message.(journey)
	if time.Sleep(j.takes[s.part]); s.part == actor.Gateway {
		j.arrived <- time.Now()
	} else {
		s.env.Post(s.next, j)
	}
}

func TestOnlyBriefStepsGoOnToTheNextCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		board := cluster.NewBlackboard(cluster.Process{Node: "east"}, clock.System())
		m := newMachinery(board, clock.System(), slog.New(slog.DiscardHandler), nil)
		ctx, stop := context.WithCancel(t.Context())
		defer m.stop()
		defer stop()
		var cores [actor.Parts]actor.Core
		for part := range actor.Parts {
			cores[part] = stage{m.loops[part], part, max(part+1, actor.Frontier)}
		}
		m.run(ctx, cores)

		for _, c := range []struct{ log, frontier, wantBusy time.Duration }{
			{briefStep / 2, briefStep / 2, briefStep},
			{2 * briefStep, time.Second, 2 * briefStep},
		} {
			synctest.Wait()
			j, began := journey{arrived: make(chan time.Time, 1)}, time.Now()
			j.takes[actor.CommitLog], j.takes[actor.Frontier] = c.log, c.frontier
			m.serve(board.Self, actor.CommitLog, j)
			if busy := time.Since(began); busy != c.wantBusy {
				t.Errorf("steps of %v and %v kept the caller for %v, want %v", c.log, c.frontier, busy, c.wantBusy)
			}
			if took := (<-j.arrived).Sub(began); took != c.log+c.frontier {
				t.Errorf("steps of %v and %v took %v in all", c.log, c.frontier, took)
			}
		}

		// Background work posts while no step is under way.
		synctest.Wait()
		j, began := journey{arrived: make(chan time.Time, 1)}, time.Now()
		m.loops[actor.Frontier].Post(actor.Gateway, j)
		if took := (<-j.arrived).Sub(began); took != 0 {
			t.Errorf("mail from outside a step waited for %v", took)
		}
	})
}

// asker is a core that takes a millisecond over each request, and asks a question for the first, at its next Flush.
type asker struct {
	env            actor.Env
	handled, toAsk int
	answeredAfter  chan int
}

func (a *asker) Handle(_ cluster.Process, message any) {
	if message == "answer" {
		a.answeredAfter <- a.handled
		return
	}
	if a.handled++; a.handled == 1 {
		a.toAsk = 1
	}
	time.Sleep(time.Millisecond)
}

func (a *asker) Flush() time.Duration {
	for ; a.toAsk > 0; a.toAsk-- {
		a.env.Post(actor.Adjudicator, "answer")
	}
	return time.Hour
}

func TestRepliesOvertakeABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		board := cluster.NewBlackboard(cluster.Process{Node: "east"}, clock.System())
		l := newMachinery(board, clock.System(), slog.New(slog.DiscardHandler), nil).loops[actor.Adjudicator]
		l.overtakes = func(message any) bool { return message == "answer" }
		for range 1000 {
			l.Post(actor.Adjudicator, "request")
		}
		core := &asker{env: l, answeredAfter: make(chan int, 1)}
		go l.run(t.Context(), core)
		if after := <-core.answeredAfter; after > 2*int(longStep/time.Millisecond) {
			t.Errorf("the answer waited for %d requests", after)
		}
		time.Sleep(time.Second)
	})
}
