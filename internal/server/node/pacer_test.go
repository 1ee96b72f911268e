package node

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/txn"
)

// rounds is a pacer whose calls are their own steps, with a poller that wakes as many as it is told.
type rounds struct {
	pacer
	t                *testing.T
	woken, submitted int
	listening        bool
}

func (r *rounds) Poll() int { r.listening = false; return r.woken }
func (r *rounds) Listen()   { r.listening = true }

func newRounds(t *testing.T) *rounds {
	r := &rounds{t: t, submitted: 2 * busyGateway, woken: 2}
	r.pacer = pacer{poller: r, inFlight: func() int { return r.submitted }, stepOf: func(call any) txn.Step { return call.(txn.Step) }}
	return r
}

// at gathers some calls and steps, and checks what the core gets and when the next step is due.
func (r *rounds) at(now time.Duration, calls, want []txn.Step, wantDue time.Duration) {
	r.t.Helper()
	for _, call := range calls {
		r.gather(mail{message: call})
	}
	var got []txn.Step
	for _, m := range r.step(now, nil) {
		got = append(got, m.message.(txn.Step))
	}
	if !slices.Equal(got, want) || r.due != wantDue {
		r.t.Fatalf("at %v the core got %v and the next step is at %v, want %v and %v", now, got, r.due, want, wantDue)
	}
}

func TestPacerMakesRoundsLongOnlyWhileReadsAreQuick(t *testing.T) {
	const ms = time.Millisecond
	type steps = []txn.Step
	read, submit := txn.Step{Read: true, Leads: true}, txn.Step{}
	r := newRounds(t)
	r.at(10*ms, nil, nil, 11*ms)
	r.at(10*ms, steps{read, submit}, steps{read, submit}, 13*ms)
	r.at(11*ms, steps{{After: 10 * ms}}, steps{{After: 10 * ms}}, 16*ms)

	// Now a submission waits for those that reads lead to. One from an earlier round is not among them.
	r.at(16*ms, nil, nil, 17*ms)
	r.at(16*ms, steps{read, submit}, steps{read}, 19*ms)
	r.at(17*ms, steps{{After: 10 * ms}}, nil, 19*ms)
	// The read is slow, and of the next round's sessions one never calls.
	r.at(19*ms, nil, nil, 20*ms)
	r.at(20*ms, steps{read}, steps{submit, {After: 10 * ms}, read}, 22*ms)

	r.submitted = 0
	r.at(22*ms, steps{submit}, steps{submit}, 0)
	if !r.listening || r.phase != unpaced {
		t.Error("a gateway that is no longer busy still makes its clients wait")
	}
}
