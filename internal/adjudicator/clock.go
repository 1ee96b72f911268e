package adjudicator

import (
	"time"

	"tidewater/internal/base/clock"
)

// A transaction is stamped above every reading of the clock that it has seen, and reads the clock as above every
// commit that it could see. So readings keep the order of commits, however little time lies between two.

// maxClockLead is how far one gateway's clock may take timestamps ahead of this node's. No two healthy clocks are further apart.
const maxClockLead = 80 * time.Millisecond

// floorOf returns what the commit of a request must be stamped above.
func (t *term) floorOf(r *Request) clock.Timestamp {
	if r.ClockRead == 0 {
		return r.Checked
	}
	return max(r.Checked, min(r.ClockRead, t.board.Clock.Now().Add(maxClockLead)))
}

// Clock implements Source.
func (s *source) Clock() int64 {
	t, x := s.t, s.x
	if !s.readClock {
		s.readClock, x.floor = true, max(x.floor, t.last).Add(time.Microsecond) // SQL tells no finer times apart.
	}
	x.floor = max(x.floor, t.board.Clock.Now())
	return t.board.Clock.TimeOfDay(x.floor)
}
