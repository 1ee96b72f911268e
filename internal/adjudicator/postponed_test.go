package adjudicator

import (
	"bytes"
	"slices"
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

func (workingRoutine) Keys([]byte, *keys.List) {}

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

// A slowRoutine takes as many tens of microseconds by the clock as its template's first byte says, and counts next to no work.
// The second byte is its client.
type slowRoutine struct {
	Routine
	*crowd
	template []byte
}

func (slowRoutine) Keys([]byte, *keys.List) {}

func (r slowRoutine) Run(Source, uint64, []byte, time.Duration) *Result {
	took := time.Duration(r.template[0])*10*time.Microsecond + r.pause
	r.env.Time, r.had[string(r.template)] = r.env.Time+took, r.had[string(r.template)]+took
	return &Result{Work: time.Microsecond, Client: uint16(r.template[1])}
}

// A crowd sends calls of slowRoutines. had has the time of each template's, and pause is added to each run.
type crowd struct {
	*bench
	pause        time.Duration
	had          map[string]time.Duration
	templates    map[string]*Template
	encoder      CallEncoder
	ids, packets uint64
}

func newCrowd(t *testing.T) *crowd {
	c := &crowd{bench: newBench(t), had: map[string]time.Duration{}, templates: map[string]*Template{}}
	c.reruns.Open = func(template []byte) Routine { return slowRoutine{crowd: c, template: template} }
	c.term.setValve(Warm, c.env.Time)
	c.runFor(time.Millisecond)
	return c
}

func (c *crowd) call(template string, count int) {
	if c.templates[template] == nil {
		c.templates[template] = &Template{Bytes: []byte(template)}
	}
	out := wire.Encoder(nil)
	for range count {
		c.ids++
		c.encoder.Append(&out, &Call{ID: c.ids, Timeout: time.Minute, Template: c.templates[template]})
	}
	c.Handle(c.gateway, &transport.Packet{Epoch: 1, From: actor.Gateway, To: c.board.Self.Boot, Seq: c.packets, Data: out.Buffer()})
	c.packets++
	c.term.runCalls()
}

func (b *bench) turns(count int) {
	for range count {
		b.Flush()
	}
}

const lightCall, mediumCall, heavyCall = "\x01\x00", "\x0c\x00", "\xc8\x00"

// longestFirstTurn is a dozen heavy calls, by when their class is known to be slow.
const longestFirstTurn = 24 * time.Millisecond

func TestCallsThatAreSlowOnlyByTheClockShareTheBudget(t *testing.T) {
	for _, slow := range []string{mediumCall, heavyCall} {
		c := newCrowd(t)
		began := c.env.Time
		c.call(slow, 900)
		c.call(lightCall, 1)
		if c.Flush(); c.had[lightCall] == 0 || c.env.Time-began > longestFirstTurn {
			t.Errorf("%q: the first turn took %v, of which a light call had %v", slow, c.env.Time-began, c.had[lightCall])
		}
		if c.turns(900); c.Counters.Commits.Load() != c.ids {
			t.Errorf("%q: %d of %d committed", slow, c.Counters.Commits.Load(), c.ids)
		}
		if q := &c.term.budget.queue; q.jobs+q.calls+len(q.root.parts) > 0 {
			t.Errorf("%q: the queue is left with %+v", slow, q)
		}
	}
}

func TestRerunsThatAreSlowOnlyByTheClockShareTheBudget(t *testing.T) {
	const count, each = 200, 2 * time.Millisecond
	b := newBench(t)
	b.costing(func(n int) Result {
		if n < count {
			b.env.Time += each
		}
		return Result{Work: time.Microsecond}
	})
	began := b.env.Time
	for n := range count + 1 {
		b.sent = append(b.sent, []Access{ownRow(n)})
		b.sendRequest(uint64(n), Request{Aborted: true, Accesses: b.sent[n], Program: []byte{byte(n)}, Class: uint16(n / count)})
	}
	if b.Flush(); !slices.Contains(b.order, count) || b.env.Time-began > longestFirstTurn {
		t.Errorf("the first turn took %v, and ran %v", b.env.Time-began, b.order)
	}
	if b.turns(count); b.Counters.Commits.Load() != count+1 {
		t.Errorf("%d committed", b.Counters.Commits.Load())
	}
}

func TestPausesOfTheThreadMakeNoClassSlow(t *testing.T) {
	c := newCrowd(t)
	for range 50 {
		c.pause = 4 * time.Millisecond
		c.call(lightCall, 1)
		c.pause = 0
		c.call(lightCall, 9)
	}
	if c.Flush(); c.Counters.Postponed.Load() > 0 {
		t.Errorf("%d were postponed", c.Counters.Postponed.Load())
	}
}

func TestClassThatOnlySeemedSlowSoonLeavesTheQueue(t *testing.T) {
	c := newCrowd(t)
	c.call(heavyCall, 500)
	c.Flush()
	c.pause = 4 * time.Millisecond
	c.call(lightCall, 900)
	c.Flush()
	c.pause = 0
	queued := c.term.budget.queue.jobs
	if c.turns(10); queued < 1300 || c.term.budget.queue.jobs > 500 {
		t.Errorf("%d waited, and ten turns later %d do", queued, c.term.budget.queue.jobs)
	}
}

func TestClientsAndThenTheirClassesGetEqualTime(t *testing.T) {
	const ms, otherClientsCall = time.Millisecond, "\x64\x08"
	c := newCrowd(t)
	for _, template := range []string{mediumCall, heavyCall, otherClientsCall} {
		c.call(template, 3000)
		c.Flush()
	}
	clear(c.had)
	for end := c.env.Time + 800*ms; c.env.Time < end && c.Flush() == 0; {
	}
	for template, want := range map[string]time.Duration{mediumCall: 200 * ms, heavyCall: 200 * ms, otherClientsCall: 400 * ms} {
		if (c.had[template] - want).Abs() > 5*ms {
			t.Errorf("%q had %v, and not %v", template, c.had[template], want)
		}
	}
}

func TestClassIsParkedOnlyByItsOwnDelay(t *testing.T) {
	c := newCrowd(t)
	c.call(heavyCall, 500)
	if c.turns(50); c.Counters.Parked() != 0 || c.Counters.Waiting.Load() < 400 {
		t.Errorf("after 0.1 s, %d of %d count as parked", c.Counters.Parked(), c.Counters.Waiting.Load())
	}
	c.turns(100)
	heavy := int64(c.term.budget.queue.jobs)
	c.call(mediumCall, 900)
	if c.turns(30); c.Counters.Parked() > heavy || c.Counters.Parked() < heavy-30 || c.Counters.BrieflyPostponed.Load() == 0 {
		t.Errorf("%d of %d count as parked, and about %d have waited long", c.Counters.Parked(), c.Counters.Waiting.Load(), heavy)
	}
}

func TestPostponedCallsAreNoGainOfARound(t *testing.T) {
	c := newCrowd(t)
	c.reruns.Open = func([]byte) Routine { return workingRoutine{millis: 2, finished: new([]byte)} }
	c.useThreads(4)
	c.call(heavyCall, 40)
	if got, done := c.Counters.InRounds.Load(), c.term.ranges.done; got != 4 || done != 4*int(2*time.Millisecond/workPerWeight) {
		t.Errorf("%d calls committed, and a weight of %d counts as done", got, done)
	}
}

// quickRoutine is flat, and writes nothing.
type quickRoutine struct{ Routine }

func (quickRoutine) Keys([]byte, *keys.List) {}

func (quickRoutine) Run(Source, uint64, []byte, time.Duration) *Result {
	return &Result{Flat: true}
}

// One thread is too slow for the highest loads, even of flat programs.
func TestFlatCallsUseThreadsOnceOneIsBusy(t *testing.T) {
	const each = 4 * maxBatch
	for percent, want := range map[int]uint64{sharePercent - 1: 0, sharePercent: each} {
		c := newCrowd(t)
		c.reruns.Open = func([]byte) Routine { return quickRoutine{} }
		c.Threads.Count, c.term.threads = 3, nil
		c.term.startThreads()
		c.call("flat", each) // Its weight begins high.
		c.term.ranges.review(100, time.Duration(percent))
		c.call("flat", each)
		if all, shared := c.Counters.FlatCalls.Load(), c.Counters.InRounds.Load(); all != 2*each || shared != want {
			t.Errorf("at %d%%, %d of %d calls were in rounds, want %d", percent, shared, all, want)
		}
	}
}
