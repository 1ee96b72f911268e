package txn

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/poison"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/frontier"
	"tidewater/internal/txn/admission"
)

// caller is a gateway whose core runs on the test's goroutine, with a template that it has placed at the adjudicator.
type caller struct {
	*actortest.Env
	g     *Gateway
	batch Batch
	call  Call
}

func (c *caller) Post(_ actor.Part, event any) { c.g.Handle(cluster.Process{}, event) }

func newCaller(t *testing.T) *caller {
	self := cluster.Process{Node: "east-1"}
	epoch := &cluster.Epoch{Number: 1, Logs: []cluster.Log{{Buckets: keys.All, Voters: []cluster.Process{self}}}}
	board := cluster.NewBoard(self, clock.System())
	board.View.Store(&cluster.View{Epoch: epoch, Peers: []cluster.Peer{{Process: self, Status: &cluster.Status{}}}})
	board.Store.Store(&cluster.StoreStatus{Frontier: board.Clock.Now().Add(MaxAge)})
	c := &caller{Env: actortest.NewEnv(t)}
	c.g = NewGateway(c, board, nil, nil, NewParker)
	c.Post(actor.Gateway, epoch)
	c.Post(actor.Gateway, &frontier.Advance{Epoch: 1})
	c.g.receiveRoom(roomsOf(adjudicator.RoomForAll))
	c.batch = c.g.NewBatch(func() {})
	c.call = Call{Template: c.g.templates.add(admission.ClassID{}, []byte("fare"), maxTemplateMemory, c.Now()), Arguments: []byte("card"), Context: t.Context(), Done: func() {}}
	for range placingScore {
		c.call.Template.noteAttempt(true, c.Now())
	}
	return c
}

func (c *caller) starts() Start { return c.g.newSession().StartCall(c.batch, &c.call) }

// resume fails the test if that makes an attempt.
func (c *caller) resume(t *testing.T, s *session) ([]byte, error) {
	return s.Run(t.Context(), Options{Resumes: true, TemplateBytes: len("fare")}, []byte("farecard"), func(Tx) ([]byte, bool, error) {
		t.Fatal("an attempt was made")
		return nil, false, nil
	})
}

func TestCallsOfABatchDoNotAllocate(t *testing.T) {
	defer poison.Set(false)()
	const round = 100
	c, advance := newCaller(t), new(frontier.Advance)
	var sessions []*session
	for range round {
		sessions, advance.Outcomes = append(sessions, c.g.newSession()), append(advance.Outcomes, &commitlog.Commit{Reruns: 1, Answer: []byte("paid")})
	}
	allocations := testing.AllocsPerRun(100, func() {
		for _, s := range sessions {
			s.StartCall(c.batch, &c.call)
		}
		c.batch.Submit()
		for i, s := range sessions {
			advance.Outcomes[i].Request = s.submitting.ID
		}
		c.Post(actor.Gateway, advance)
		c.batch.Deliver()
		for _, s := range sessions {
			answer, _ := s.CallAnswer()
			if s.EndCall(); string(answer) != "paid" || s.Last().Attempts != 1 {
				t.Fatalf("the answer is %q, and the summary %+v", answer, s.Last())
			}
		}
	})
	if allocations > round/10 {
		t.Fatalf("a round of %d calls makes %v allocations", round, allocations)
	}
}

func TestResumedCallIsNeitherSentNorAttemptedAgain(t *testing.T) {
	c := newCaller(t)
	committed, inDoubt := c.g.newSession(), c.g.newSession()
	committed.StartCall(c.batch, &c.call)
	inDoubt.StartCall(c.batch, &c.call)
	c.batch.Submit()
	c.Post(actor.Gateway, &frontier.Advance{Outcomes: []*commitlog.Commit{{Reruns: 1, Answer: []byte("paid")}}, Skipped: true})
	c.batch.Deliver()
	if committed.CallInDoubt() || !inDoubt.CallInDoubt() {
		t.Error("the call whose fate was missed is not the only one in doubt")
	}
	if answer, err := c.resume(t, committed); string(answer) != "paid" || !committed.Last().Called {
		t.Errorf("the call that committed gave %q and %v", answer, err)
	}
	if _, err := c.resume(t, inDoubt); err == nil || pgerr.From(err).Code != pgerr.CompletionUnknown {
		t.Errorf("the call whose fate was missed gave %v", err)
	}
	if sent := c.g.Counters.Calls.Load(); sent != 2 {
		t.Errorf("%d calls were sent", sent)
	}
}

func TestCallBeyondTheBoundOnRequestsIsRefused(t *testing.T) {
	c := newCaller(t)
	c.g.inFlight.Store(maxInFlight)
	resumed, ended := c.g.newSession(), c.g.newSession()
	resumed.StartCall(c.batch, &c.call)
	ended.StartCall(c.batch, &c.call)
	c.g.inFlight.Store(0)
	if c.batch.Submit(); c.batch.Deliver() != 0 || !resumed.CallRefused() || !ended.CallRefused() || c.g.Counters.Calls.Load() != 0 {
		t.Fatal("the calls are not done, as refused and unsent")
	}
	ended.EndCall()
	if _, err := c.resume(t, resumed); !errors.Is(err, ErrRefused) || c.g.Counters.Refused.Load() != 2 {
		t.Fatalf("it ends with %v, and %d refusals are counted", err, c.g.Counters.Refused.Load())
	}
}

func TestTransactionThatHasWaitedIsAdmittedWhateverTheLoad(t *testing.T) {
	g := newCaller(t).g
	g.inFlight.Store(maxInFlight)
	s := g.newSession()
	s.opts.Waited = true
	if err := s.admit(); err != nil {
		t.Error(err)
	}
}

func TestBatchHoldsBackARefusal(t *testing.T) {
	c := newCaller(t)
	s, b := c.g.newSession(), c.batch.(*batch)
	s.batched = batchedCall{session: s, batch: b, done: c.call.Done, verdict: gateVerdict{decision: admission.Refuse, delay: time.Second}}
	b.refuse(&s.batched, c.Now())
	b.Submit()
	if c.g.wakeSleepers(c.Now() + time.Second/2); b.Deliver() != 1 {
		t.Fatal("the refusal has come early")
	}
	if c.g.wakeSleepers(c.Now() + time.Second); c.batch.Deliver() != 0 || !s.CallRefused() {
		t.Fatal("the refusal has not come after a second")
	}
}

func roomsOf(room adjudicator.Room) adjudicator.Rooms {
	return adjudicator.Rooms{Light: room, Heavy: room, Rerun: room}
}

func TestLightCallsNeedNoRoomForHeavyOnes(t *testing.T) {
	c := newCaller(t)
	c.g.receiveRoom(adjudicator.Rooms{Light: adjudicator.RoomForAll})
	light := c.starts()
	if c.call.Template.steps.Store(lightSteps + 1); light != Started || c.starts() != NotStarted {
		t.Errorf("the start of a light call is %d, and that of a heavy one %d", light, c.starts())
	}
}

func TestNoCallIsStartedWithoutRoom(t *testing.T) {
	for name, hinder := range map[string]func(*caller){
		"no room":     func(c *caller) { c.g.receiveRoom(roomsOf(adjudicator.RoomForNone)) },
		"short disks": func(c *caller) { c.g.shortage.Store(new(diskShortage)) },
		"forgotten":   func(c *caller) { c.g.templates.forgetIdle(c.Now() + 2*templateLife) },
		"heavy, with half the room": func(c *caller) {
			c.call.Template.steps.Store(lightSteps + 1)
			c.g.receiveRoom(roomsOf(adjudicator.RoomForAll / 2))
		},
		"sent back": func(c *caller) {
			for range maxSentBack / sentBackWeight {
				c.call.Template.NoteSentBack()
			}
			for range 2 * placingScore {
				c.call.Template.noteAttempt(true, c.Now())
			}
		},
	} {
		c := newCaller(t)
		before := c.starts()
		if hinder(c); before != Started || c.starts() != NotStarted {
			t.Errorf("%s: the start was %d before, and is %d", name, before, c.starts())
		}
	}
}

func TestRoomIsForAShareOfTheSessions(t *testing.T) {
	c, calling := newCaller(t), 0
	c.g.receiveRoom(roomsOf(adjudicator.RoomForAll / 4))
	for range 256 {
		if c.g.newSession().mayCall(c.call.Template) {
			calling++
		}
	}
	if calling != 64 {
		t.Errorf("%d of 256 sessions may call, with room for a quarter", calling)
	}
}

func TestTemplatesAreBounded(t *testing.T) {
	g := newTestGateway(t)
	for i := range 10 * maxTemplateMemory / templateCharge {
		g.templates.add(admission.ClassID{}, fmt.Append(nil, i), maxTemplateMemory, 0)
	}
	if len(g.templates.byKey) > maxTemplateMemory/templateCharge {
		t.Fatalf("%d templates are kept", len(g.templates.byKey))
	}
	if g.templates.forgetIdle(2 * templateLife); g.templates.memory != 0 {
		t.Fatalf("%d bytes are still counted", g.templates.memory)
	}
}

func TestHeavyTemplateIsPlacedSoonAndStaysWhileItWouldBeRerun(t *testing.T) {
	var template Template
	heavy, s := &attempt{steps: maxRerunSteps / 2}, &session{g: new(Gateway)}
	s.g.room.Store(&adjudicator.Rooms{Rerun: adjudicator.RoomForAll})
	learn := func(needsRerun bool) {
		for range 3 {
			template.noteCost(heavy, needsRerun)
			template.noteAttempt(true, 0)
		}
	}
	template.steps.Store(int64(heavy.steps))
	if learn(true); !template.choosesCall(nil, 2*probePeriod) || !s.mayCall(&template) {
		t.Error("it is attempted at its gateway")
	}
	if learn(false); s.mayCall(&template) {
		t.Error("it stays with a busy adjudicator, though its deltas could be applied")
	}
}

func TestBusyBatchIsWokenOnceForAllRows(t *testing.T) {
	wakes := 0
	b := newCaller(t).g.NewBatch(func() { wakes++ }).(*batch)
	for _, step := range []struct {
		pending, trips int
		stage          batchStage
		wakes          int
	}{{BusyBatch, 2, fetching, 0}, {BusyBatch, 1, fetching, 1}, {BusyBatch - 1, 2, fetching, 1}, {BusyBatch, 2, requested, 1}} {
		b.settled, b.pending, b.trips, wakes = nil, step.pending, step.trips, 0
		b.Deliver()
		if (&batchedCall{batch: b, stage: step.stage}).Unpark(); wakes != step.wakes {
			t.Errorf("%+v woke it %d times", step, wakes)
		}
	}
}
