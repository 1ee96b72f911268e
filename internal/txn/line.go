package txn

import (
	"bytes"
	"time"

	"tidewater/internal/actor"
	"tidewater/internal/adjudicator"
	"tidewater/internal/clock"
	"tidewater/internal/keys"
)

// line is a client's place among those who want the same rows. It outlasts a 40001.
type line struct {
	// age is the snapshot of its first try, or 0.
	age   clock.Timestamp
	tries int
	// ticket is what adjudicators know it by.
	ticket uint64
	// floor is the least snapshot that shows what it last conflicted with.
	floor clock.Timestamp
	// reservation is where keys are being kept for it, if they are, and reserved is since when.
	reservation decider
	reserved    time.Duration
	// standIn claims the keys of its last try, if that ran out of patience before its turn came, or was
	// not its first.
	standIn *submitCall
}

// newStandIn returns a request that can never commit, for the same keys as one that was in line. It waits
// for the turn in place of the retry, which has yet to say what it wants.
func newStandIn(call *submitCall) *submitCall {
	if len(call.Accesses) > maxBrought {
		return nil
	}
	standIn := &submitCall{bucket: call.bucket, Request: adjudicator.Request{
		Ticket: call.Ticket, Age: call.Age, Tries: call.Tries + 1, Lease: laterLease, Stale: true, Spans: call.Spans,
	}}
	for _, a := range call.Accesses {
		claim := adjudicator.Access{Key: bytes.Clone(a.Key)}
		if a.Op != 0 {
			claim.Op = keys.Delete // Any write claims the key alone, and this one needs no value.
		}
		standIn.Accesses = append(standIn.Accesses, claim)
	}
	return standIn
}

// waitWithStandIn has a retry wait for its turn before it takes its snapshot. A statement may wait for only
// so long, and a client has only five tries, so this doubles the line that it can get through. It also
// renews the reservation of a client that has slept, which would otherwise miss every turn.
func (s *session) waitWithStandIn() error {
	call := s.line.standIn
	s.line.standIn = nil
	justReserved := s.line.reservation != (decider{}) && s.g.env.Now() < s.line.reserved+leaseSlack
	if call == nil || justReserved || s.g.trouble(true) != "" {
		return nil
	}
	call.parker, call.Checked, call.deadline = s.parker, s.g.frontier(), s.deadline()-verdictSlack
	call.decider, s.line.reservation = s.line.reservation, decider{}
	if err := s.call(call); err != nil {
		return err
	}
	if call.verdict.Ruling == adjudicator.Reserved {
		s.line.reservation, s.line.floor = call.decider, call.verdict.Floor
	}
	return nil
}

// join gives the transaction a place, unless it has one.
func (s *session) join() {
	if s.line.age != 0 {
		return
	}
	s.line.age, s.line.ticket = s.at, s.id
	if s.aside.ticket == s.id {
		s.line.ticket = ^s.id // Else it would be taken for the retry, and use up that one's reservation.
	}
}

// takePlace readies the line for the next transaction. Between two tries a client may ping, read, or ask
// tidewater.outcome, so its place is set aside for one that cannot be the retry.
func (s *session) takePlace(mayBeRetry bool) {
	if s.aside.tries > 0 {
		s.leave(&s.line)
		s.line, s.aside = s.aside, line{}
	}
	if !mayBeRetry {
		s.line, s.aside = line{}, s.line
	}
}

// leave gives up a place, and any keys that are kept for it.
func (s *session) leave(l *line) {
	if l.reservation != (decider{}) {
		s.g.env.Post(actor.Gateway, &yield{l.reservation, l.ticket})
	}
	*l = line{}
}
