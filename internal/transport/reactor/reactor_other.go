//go:build !linux

package reactor

import "tidewater/internal/base/sched"

// Reactor needs epoll, so here it is always nil.
type Reactor struct{}

// New returns nil.
func New(_, _ func()) (*Reactor, error) { return nil, nil }

// Close has nothing to release.
func (*Reactor) Close() {}

// Watch returns nil.
func (*Reactor) Watch(func(func(fd uintptr)) error, func()) (stop func()) { return nil }

// NewTimer returns one of Go's, which is not set.
func (*Reactor) NewTimer(ring func()) sched.Timer { return goTimer(ring) }
