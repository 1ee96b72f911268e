package clock

import (
	"sync/atomic"
	"time"
)

const (
	// Errors up to slewLimit are the ordinary disagreement of clocks, and are slewed away quickly.
	slewLimit = 500 * time.Millisecond
	fastSlew  = 20
	// A larger error means that most clocks have jumped. Following at 500 ppm does no harm if they
	// jump back, and gets there in the end if they do not.
	slowSlew = 2000
	// A clock that is apart from the others cannot serve, so it hurries. It is stepped only beyond
	// what any slow link can make it seem to be off.
	rejoinSlew = 4
	stepLimit  = 5 * time.Second
)

// Steady is the cluster's time as one node keeps it: the monotonic clock plus an offset. The wall
// clock never enters it directly, so no jump can reach a timestamp. It is safe for concurrent use.
type Steady struct {
	source Source
	// offset is 0 until the clock has been set.
	offset atomic.Int64
	// wallOffset is the same for the time of day, and is 0 until that is known.
	wallOffset atomic.Int64
	// detour is nil while there is none.
	detour atomic.Pointer[Detour]
}

// NewSteady returns a clock that is not yet set.
func NewSteady(source Source) *Steady { return &Steady{source: source} }

// Now returns the cluster's time, or 0 before Set [R11]. It can fall back: see Slew.
func (s *Steady) Now() Timestamp {
	offset := s.offset.Load()
	if offset == 0 {
		return 0
	}
	return Timestamp(offset).Add(s.source.Mono())
}

// Wall returns what this machine's own wall clock says, which may be anything.
func (s *Steady) Wall() Timestamp { return s.source.Wall() }

// Set starts the clock.
func (s *Steady) Set(now Timestamp) { s.offset.Store(int64(now) - int64(s.source.Mono())) }

// Observe moves a clock that has been set up to a timestamp that the cluster has already used.
func (s *Steady) Observe(ts Timestamp) {
	for {
		offset, least := s.offset.Load(), int64(ts)-int64(s.source.Mono())
		if offset == 0 || offset >= least || s.offset.CompareAndSwap(offset, least) {
			return
		}
	}
}

// Slew moves the clock toward what the wall clocks say, as far as the time elapsed since the last
// call allows. But a clock that is apart from the cluster's time as most nodes keep it goes there
// first: it was set over a link that was slow one way, or by other clocks than theirs.
func (s *Steady) Slew(wall, most Timestamp, elapsed time.Duration) {
	behind, limit := most.Sub(s.Now()), elapsed/rejoinSlew
	switch apart := behind.Abs(); {
	case apart > stepLimit:
		limit = apart
	case apart < slewLimit/2:
		if behind, limit = wall.Sub(s.Now()), elapsed/fastSlew; behind.Abs() > slewLimit && !s.detourHurries(behind) {
			limit = elapsed / slowSlew
		}
	}
	s.offset.Add(int64(min(max(behind, -limit), limit)))
}
