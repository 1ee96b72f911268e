package txn

import (
	"testing"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn/admission"
)

// countingParker counts how often it is woken.
type countingParker struct {
	nobody
	woken *int
}

func (p countingParker) Unpark() { *p.woken++ }

func TestWideRequestsTakeTurnsAndAreRefusedUnsent(t *testing.T) {
	c, woken := newCaller(t), 0
	g, began := c.g, c.Time
	submit := func(line uint16) *submitCall {
		call := &submitCall{record: record{parker: countingParker{woken: &woken}, deadline: began + waitTimeout, due: began + waitTimeout}}
		call.width = width{wideBytes: int32(g.Sizes.LeastWindow), line: line}
		g.submit(call)
		return call
	}
	var flood []*submitCall
	for range 10 {
		flood = append(flood, submit(1))
	}
	other := submit(2)
	for turn, call := range []*submitCall{flood[0], other, flood[1]} {
		c.Time = began + time.Duration(turn)*countedFor
		if g.flushWide(g.board.View.Load(), c.Time); !call.sent || g.InFlight() != turn+1 {
			t.Fatalf("in turn %d, %d are in flight, and the one that is due is sent: %v", turn, g.InFlight(), call.sent)
		}
	}
	if g.expireWide(c.Time); woken != 0 {
		t.Fatalf("%d are refused early", woken)
	}
	last := flood[len(flood)-1]
	if g.expireWide(began + maxWideWait); woken != len(flood)-2 || last.sent || pgerr.From(last.err).Code != pgerr.Overloaded {
		t.Errorf("%d are refused, the last with %v", woken, last.err)
	}
}

func TestRequestsOfMegabytesGoOneAtATime(t *testing.T) {
	c := newCaller(t)
	g, s := c.g, new(session)
	s.g = g
	for range 3 {
		call := &submitCall{record: record{parker: nobody{}, deadline: c.Time + waitTimeout, due: c.Time + waitTimeout}}
		call.width = s.widthOf(maxReadKeyBytes, admission.ClassID{})
		g.submit(call)
	}
	if g.flushWide(g.board.View.Load(), c.Time); g.InFlight() != 1 {
		t.Errorf("%d are in flight", g.InFlight())
	}
}
