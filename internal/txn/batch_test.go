package txn

import (
	"context"
	"errors"
	"testing"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/frontier"
	"tidewater/internal/txn/admission"
)

// caller is a gateway whose core runs on the test's goroutine, with a template that it has found simple.
type caller struct {
	*actortest.Env
	g     *Gateway
	batch Batch
	call  Call
}

func (c *caller) Post(_ actor.Part, event any) { c.g.Handle(cluster.Process{}, event) }

func newCaller(t *testing.T) *caller {
	self := cluster.Process{Node: "east-1"}
	epoch := &cluster.Epoch{Number: 1, Format: wire.Format12, Logs: []cluster.Log{{Buckets: keys.All, Voters: []cluster.Process{self}}}}
	board := cluster.NewBoard(self, clock.System())
	board.View.Store(&cluster.View{Epoch: epoch, Peers: []cluster.Peer{{Process: self, Status: &cluster.Status{}}}})
	board.Store.Store(&cluster.StoreStatus{Frontier: board.Clock.Now().Add(MaxAge)})
	c := &caller{Env: actortest.NewEnv(t)}
	c.g = NewGateway(c, board, nil, nil, NewParker)
	c.Post(actor.Gateway, epoch)
	c.Post(actor.Gateway, &frontier.Advance{Epoch: 1})
	c.g.receiveValve(adjudicator.Warm)
	c.batch = c.g.NewBatch(func() {})
	c.call = Call{Template: c.g.templates.add(admission.ClassID{}, []byte("fare"), false, maxTemplateMemory, c.Now()), Arguments: []byte("card"), Context: t.Context(), Done: func() {}}
	for range trustedAt {
		c.call.Template.noteAttempt(false, true, c.Now())
	}
	return c
}

func (c *caller) starts() bool { return c.g.newSession().StartCall(c.batch, &c.call) }

// resume fails the test if that makes an attempt.
func (c *caller) resume(t *testing.T, s *session) ([]byte, error) {
	return s.Run(t.Context(), Options{Resumes: true, TemplateBytes: len("fare")}, []byte("farecard"), func(Tx) ([]byte, bool, error) {
		t.Fatal("an attempt was made")
		return nil, false, nil
	})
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

// fillWindow starts calls until one is in line, and returns their sessions.
func (c *caller) fillWindow() (sessions []*session) {
	c.g.Measure = func() admission.Node { return admission.Node{CoreDelay: time.Second, Decided: 1e6} }
	for ticks := 0; c.g.Waiting() == 0; ticks++ {
		if ticks == 1 {
			c.g.tickAdmission(c.g.board.View.Load(), c.Now()+time.Second) // It finds strain.
		}
		sessions = append(sessions, c.g.newSession())
		sessions[len(sessions)-1].StartCall(c.batch, &c.call)
	}
	c.batch.Submit()
	return sessions
}

func (c *caller) answer(s *session) {
	c.Post(actor.Gateway, &frontier.Advance{Outcomes: []*commitlog.Commit{{Request: s.submitting.ID, Reruns: 1, Answer: []byte("paid")}}})
	c.batch.Deliver()
	s.EndCall()
	c.batch.Deliver()
	c.batch.Submit()
}

func TestCallInLineIsSentOnceAnotherIsAnswered(t *testing.T) {
	c := newCaller(t)
	sessions := c.fillWindow()
	before := c.g.Counters.Calls.Load()
	if c.answer(sessions[0]); int(before) != len(sessions)-1 || c.g.Counters.Calls.Load() != before+1 || c.g.Waiting() != 0 {
		t.Fatalf("of %d calls, %d were sent at once, and %d after an answer", len(sessions), before, c.g.Counters.Calls.Load())
	}
}

func TestCallThatIsCancelledInLineIsNeverSent(t *testing.T) {
	c := newCaller(t)
	ctx, cancel := context.WithCancel(t.Context())
	c.call.Context = ctx
	sessions := c.fillWindow()
	cancel()
	c.g.tickAdmission(c.g.board.View.Load(), c.Now())
	c.answer(sessions[0])
	last := sessions[len(sessions)-1]
	if _, err := c.resume(t, last); pgerr.From(err).Code != pgerr.QueryCanceled || int(c.g.Counters.Calls.Load()) != len(sessions)-1 {
		t.Fatalf("it ends with %v, and %d of %d calls were sent", err, c.g.Counters.Calls.Load(), len(sessions))
	}
}
