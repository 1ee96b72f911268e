package adjudicator

import (
	"bytes"
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport"
)

// workingRoutine takes as many milliseconds as its template says, and notes those when it finishes.
type workingRoutine struct {
	Routine
	millis   byte
	finished *[]byte
}

func (workingRoutine) Keys([]byte, func(keys.Key)) {}

func (r workingRoutine) Run(_ Source, _ uint64, _ []byte, allowed time.Duration) *Result {
	work := time.Duration(r.millis) * time.Millisecond
	if work > allowed {
		return &Result{Ending: OutOfWork, Work: allowed}
	}
	*r.finished = append(*r.finished, r.millis)
	return &Result{Work: work}
}

func TestCostlyCallsTakeTurnsAndCheapOnesPassThem(t *testing.T) {
	b, out := newBench(t), wire.Encoder(nil)
	var finished []byte
	b.reruns.Open = func(template []byte) Routine { return workingRoutine{millis: template[0], finished: &finished} }
	var encoder CallEncoder
	templates := []*Template{{Bytes: []byte{0}}, {Bytes: []byte{1}}, {Bytes: []byte{2}}}
	for id, millis := range []int{2, 2, 2, 2, 1, 0} {
		encoder.Append(&out, &Call{ID: uint64(id), Timeout: time.Second, Template: templates[millis]})
	}
	b.runFor(time.Millisecond)
	b.Handle(b.gateway, &transport.Packet{Epoch: 1, From: actor.Gateway, To: b.board.Self.Boot, Data: out.Buffer()})
	if b.Flush(); !bytes.Equal(finished, []byte{2, 0}) {
		t.Errorf("the first turn ran %v", finished)
	}
	if b.runFor(10 * time.Millisecond); !bytes.Equal(finished, []byte{2, 0, 2, 1, 2, 2}) {
		t.Errorf("they ran in the order %v", finished)
	}
}
