// Package actortest lets a test be the world of one core. internal/harness/sim does that for a cluster.
package actortest

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

// Env is an actor.Env in which nothing happens unless the test makes it.
type Env struct {
	// Time is the monotonic clock.
	Time time.Duration

	t    testing.TB
	rand *rand.Rand
	out  []any
	jobs []func()
}

// NewEnv returns an Env whose crash fails the test.
func NewEnv(t testing.TB) *Env {
	return &Env{Time: time.Hour, t: t, rand: rand.New(rand.NewPCG(1, 2))}
}

// Take returns what has been sent or posted since the last call.
func (e *Env) Take() []any {
	out := e.out
	e.out = nil
	return out
}

// Settle does all background work, including what that gives rise to.
func (e *Env) Settle() {
	for len(e.jobs) > 0 {
		job := e.jobs[0]
		e.jobs = e.jobs[1:]
		job()
	}
}

// TakeJobs returns the background work so far, which Settle then leaves to the caller.
func (e *Env) TakeJobs() (jobs []func()) {
	jobs, e.jobs = e.jobs, nil
	return jobs
}

// Background implements actor.Env.
func (e *Env) Background(_ actor.Lane, work, done func()) {
	e.jobs = append(e.jobs, work)
	if done != nil {
		e.jobs = append(e.jobs, done)
	}
}

// Send implements actor.Env.
func (e *Env) Send(_ cluster.NodeID, part actor.Part, message wire.Value) { e.Post(part, message) }

// Post implements actor.Env.
func (e *Env) Post(_ actor.Part, event any) { e.out = append(e.out, event) }

// Now implements actor.Env.
func (e *Env) Now() time.Duration { return e.Time }

// Crash implements actor.Env.
func (e *Env) Crash(err error) { e.t.Fatalf("the core crashed: %v", err) }

// Rand implements actor.Env.
func (e *Env) Rand() *rand.Rand { return e.rand }

// Logger implements actor.Env.
func (e *Env) Logger() *slog.Logger { return slog.New(slog.DiscardHandler) }
