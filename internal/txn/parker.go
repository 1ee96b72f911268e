package txn

import (
	"context"
	"sync/atomic"

	"tidewater/internal/base/coroutine"
	"tidewater/internal/base/governor"
)

// Parker blocks a session until the core is done with its call. Each Unpark ends one Park, and may
// come before it. The simulator has its own, so that it decides when sessions run.
type Parker interface {
	// Park reports false if ctx ended first.
	Park(ctx context.Context) bool
	Unpark()
}

type channelParker chan struct{}

// NewParker returns a Parker for a session that has a goroutine.
func NewParker() Parker { return make(channelParker, 1) }

func (p channelParker) Unpark() { p <- struct{}{} }

func (p channelParker) Park(ctx context.Context) bool {
	governor.Pause(ctx)
	select {
	case <-p:
		return true
	case <-ctx.Done():
		return false
	}
}

// coroutineParker is for a session that runs in a coroutine.
type coroutineParker struct {
	session *session
	co      *coroutine.Coroutine
	done    atomic.Bool
}

func (p *coroutineParker) Unpark() {
	p.done.Store(true)
	p.co.Unpark()
}

func (p *coroutineParker) Park(ctx context.Context) bool {
	governor.Pause(ctx)
	if ctx.Done() != nil {
		p.co.Watch(ctx)
	}
	for !p.done.Swap(false) {
		if ctx.Err() != nil {
			return false
		}
		p.co.Park(p.session.nextStep())
	}
	return true
}

// shortSteps is the work, of about a tenth of a millisecond, up to which an attempt is expected to end soon.
const shortSteps = 800

// nextStep guesses how much the session will do once its call is done.
func (s *session) nextStep() coroutine.Step {
	scans := s.reading != nil && s.reading.Scan != nil
	if scans || s.steps > shortSteps {
		return coroutine.Long
	}
	return coroutine.Short
}

// RunIn implements Session.
func (s *session) RunIn(co *coroutine.Coroutine) {
	s.co = co
	s.renewParker()
}

func (s *session) renewParker() {
	if s.co == nil {
		s.parker = s.g.newParker()
	} else {
		s.parker = &coroutineParker{session: s, co: s.co}
	}
}
