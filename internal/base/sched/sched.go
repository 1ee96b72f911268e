// Package sched is to code that blocks, such as a session, what package actor is to a core: all of its
// time, randomness, goroutines and waits come through an Env. So the simulator can run SQL from a seed.
package sched

import (
	"context"
	"math/rand/v2"
	"time"
)

// Env is the world of code that blocks. It is safe for concurrent use.
//
// No mutex may be held during a Wait, since the simulator runs one goroutine at a time.
type Env interface {
	// Now is for timeouts. The time of day that SQL shows is the cluster's, and not this.
	Now() time.Time
	// Random is for ids and seeds, and not for secrets.
	Random() uint64
	Go(func())
	// AfterFunc runs do on a goroutine of its own.
	AfterFunc(delay time.Duration, do func()) Timer
	// Wait receives from done, which may be nil. It reports false if ctx ends first.
	Wait(ctx context.Context, done <-chan struct{}) bool
}

// Timer has the methods of a time.Timer.
type Timer interface {
	Stop() bool
	Reset(time.Duration) bool
}

// Real is the Env of a node.
type Real struct{}

// These implement Env.
func (Real) Now() time.Time                                 { return time.Now() }
func (Real) Random() uint64                                 { return rand.Uint64() }
func (Real) Go(do func())                                   { go do() }
func (Real) AfterFunc(delay time.Duration, do func()) Timer { return time.AfterFunc(delay, do) }

// Wait implements Env.
func (Real) Wait(ctx context.Context, done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	case <-ctx.Done():
		return false
	}
}

// Since is time.Since. A node's reads only the monotonic clock, which takes half as long as Now.
func Since(env Env, t time.Time) time.Duration {
	if env == (Real{}) {
		return time.Since(t)
	}
	return env.Now().Sub(t)
}

// WithTimeout returns a context that ends after limit, with context.DeadlineExceeded as its cause.
func WithTimeout(ctx context.Context, env Env, limit time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := env.AfterFunc(limit, func() { cancel(context.DeadlineExceeded) })
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// Sleep reports false if ctx ends first.
func Sleep(ctx context.Context, env Env, d time.Duration) bool {
	over := make(chan struct{})
	defer env.AfterFunc(d, func() { close(over) }).Stop()
	return env.Wait(ctx, over)
}
