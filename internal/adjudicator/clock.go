package adjudicator

import (
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
)

// A transaction is stamped above every reading of the clock that it has seen, and reads the clock as above every
// commit that it could see. So readings keep the order of commits, however little time lies between two.

// maxClockLead is how far one gateway's clock may take timestamps ahead of this node's. No two healthy clocks are further apart.
const maxClockLead = 80 * time.Millisecond

// No gateway tells a time that is maxGatewayLead ahead of the wall clocks. If one seems to, those have been set back since.
const maxGatewayLead = time.Second

// floorOf returns what the commit of a request must be stamped above.
func (t *term) floorOf(r *Request) clock.Timestamp {
	if r.ClockRead == 0 {
		return r.Checked
	}
	return max(r.Checked, min(r.ClockRead, t.board.Clock.Now().Add(maxClockLead)))
}

// earlyReading returns a request's reading of the clock if no commit may yet be stamped above it, and otherwise 0.
func (t *term) earlyReading(r *Request) clock.Timestamp {
	if r.ClockRead == 0 || r.ClockRead <= t.floorOf(r) {
		return 0
	}
	return r.ClockRead
}

// orderReading takes in a request that has read its gateway's clock. That reading is later than those of its snapshot. To start
// after that snapshot, the attempt must not have been overtaken by another's reading, which one adjudicator of several cannot tell.
func (t *term) orderReading(x *txn, r *Request) {
	switch {
	case r.DrewAt == 0 || r.Start == r.DrewAt:
	case t.epoch.ActiveFormat() < wire.Format10: // An earlier gateway would not start its retry at its snapshot, and so might never win.
	case len(t.peers) > 1 || r.DrewAt < max(t.epoch.Start, clock.Timestamp(t.lastReading.Load())):
		x.attempt = aborted
	case x.start == 0:
		x.start = max(t.last, r.Checked) // Others may read the clock while it waits.
	}
	t.noteReading(min(r.ClockRead, x.floor))
}

// noteReading is safe for any thread.
func (t *term) noteReading(at clock.Timestamp) {
	for last := t.lastReading.Load(); last < int64(at) && !t.lastReading.CompareAndSwap(last, int64(at)); {
		last = t.lastReading.Load()
	}
}

// awaitsClock reports whether a transaction must wait for this node's clock to near its reading. It then looks
// again soon, and is refused at its deadline like any other that waits.
func (t *term) awaitsClock(x *txn) bool {
	if x.earlyReading > max(t.board.Clock.Now(), x.checked).Add(maxClockLead) {
		x.resumeAt = t.env.Now()
		return true
	}
	t.noteReading(x.earlyReading)
	x.floor, x.earlyReading = max(x.floor, x.earlyReading), 0
	return false
}

// Clock implements Source.
func (s *source) Clock(began int64) int64 {
	first := s.x.rerunStart == 0
	if first {
		s.x.rerunStart = max(s.x.floor, s.t.last)
	}
	timeOfDay, early := s.t.own.readClock(&s.x.floor, first, began)
	if early != 0 {
		s.x.earlyReading, s.lost = early, true
	}
	return timeOfDay
}

// readClock is Clock for an attempt that is stamped above floor, which it raises. It may be the attempt's first reading.
// If no commit may yet be stamped above the reading, early is its timestamp, and the attempt must be made again after awaitsClock.
func (th *thread) readClock(floor *clock.Timestamp, first bool, began int64) (timeOfDay int64, early clock.Timestamp) {
	t := th.t
	if first {
		*floor = max(*floor, th.last()).Add(clock.Distinct)
	}
	now := t.board.Clock.Now()
	*floor = max(*floor, now)
	// The transaction began by its gateway's clock, which may be ahead, and its first attempt may not have read the clock.
	if lead := time.Duration(began - t.board.Clock.TimeOfDay(*floor)); lead > 0 {
		reading := floor.Add(lead)
		if *floor = max(*floor, min(reading, now.Add(maxClockLead))); *floor < reading && lead < maxGatewayLead {
			early = reading
		}
	}
	t.noteReading(*floor)
	return max(t.board.Clock.TimeOfDay(*floor), began), early
}
