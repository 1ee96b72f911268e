package txn

import (
	"bytes"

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
	// floor is the least snapshot that shows what it last conflicted with.
	floor clock.Timestamp
	// reservation is where keys are being kept for it, if they are.
	reservation decider
	// standIn claims the keys of its last try, if that ran out of patience before its turn came.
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
			claim.Op = keys.Delete
		}
		standIn.Accesses = append(standIn.Accesses, claim)
	}
	return standIn
}

// waitWithStandIn has a retry wait for its turn before it takes its snapshot. A statement may wait for only
// so long, and a client has only five tries, so this doubles the line that it can get through.
func (s *session) waitWithStandIn() error {
	call := s.line.standIn
	if s.line.standIn = nil; call == nil || s.opts.ReadOnly || s.g.trouble(true) != "" {
		return nil
	}
	call.parker, call.Checked, call.deadline = s.parker, s.g.frontier(), s.deadline()-verdictSlack
	if err := s.call(call); err != nil {
		return err
	}
	if call.verdict.Ruling == adjudicator.Reserved {
		s.line.reservation, s.line.floor = call.decider, call.verdict.Floor
	}
	return nil
}

// leaveLine gives up the client's place, and any keys that are kept for it.
func (s *session) leaveLine() {
	if s.line.reservation != (decider{}) {
		s.g.env.Post(actor.Gateway, &yield{s.line.reservation, s.ticket})
	}
	s.line = line{}
}
