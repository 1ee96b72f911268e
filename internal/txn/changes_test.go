package txn

import (
	"testing"
	"time"

	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/transport"
)

// askedHolder returns a gateway that has just asked the one holder of a log for its history.
func askedHolder(t *testing.T) (*Gateway, *actortest.Env, *historyCall) {
	env, board := actortest.NewEnv(t), cluster.NewBoard(cluster.Process{Node: "east-1"}, nil)
	board.View.Store(&cluster.View{Epoch: &cluster.Epoch{Logs: []cluster.Log{{Holders: []cluster.NodeID{"west-1"}}}}, Peers: []cluster.Peer{
		{Process: cluster.Process{Node: "west-1"}, Alive: true, Status: &cluster.Status{}},
	}})
	g := NewGateway(env, board, nil, nil, NewParker)
	call := &historyCall{parker: NewParker(), deadline: env.Time + waitTimeout, questions: make([]question, 1)}
	call.questions[0].Limit = 1
	g.Handle(cluster.Process{}, call)
	return g, env, call
}

func TestALargeCommitMayComeLate(t *testing.T) {
	g, env, call := askedHolder(t)
	first := env.Take()[0].(*commitlog.AskHistory)
	for end := env.Time + 4*historyTimeout; env.Time < end; env.Time += sweepEvery {
		g.reviewHistories(g.board.View.Load(), env.Time)
	}
	if g.Handle(cluster.Process{}, &commitlog.History{ID: first.ID}); call.open != 0 {
		t.Error("the answer to the first question was dropped")
	}
}

// announcedAnswer is askedHolder, after the holder has said that a large answer is on its way.
func announcedAnswer(t *testing.T) (*Gateway, *actortest.Env, *historyCall) {
	g, env, call := askedHolder(t)
	g.Handle(cluster.Process{Node: "west-1"}, &commitlog.HistoryComing{ID: env.Take()[0].(*commitlog.AskHistory).ID})
	return g, env, call
}

func TestALargeCommitIsAwaitedWhileItArrives(t *testing.T) {
	g, env, _ := announcedAnswer(t)
	for end := env.Time + 3*waitTimeout; env.Time < end; env.Time += 100 * time.Millisecond {
		g.Handle(cluster.Process{}, &transport.Trickling{Node: "west-1"})
		g.reviewHistories(g.board.View.Load(), env.Time)
	}
	for _, m := range env.Take() {
		if m.(*commitlog.AskHistory).Limit > 0 {
			t.Error("the holder was asked for it again")
		}
	}
	if len(g.histories) != 1 {
		t.Error("the call has ended")
	}
}

func TestLostAnswerIsNotAwaitedBehindOtherMessages(t *testing.T) {
	g, env, _ := announcedAnswer(t)
	asked := 0
	for end := env.Time + 10*time.Second; env.Time < end; env.Time += 100 * time.Millisecond {
		g.Handle(cluster.Process{}, &transport.Trickling{Node: "west-1"})
		g.reviewHistories(g.board.View.Load(), env.Time)
		for _, m := range env.Take() {
			if ask := m.(*commitlog.AskHistory); ask.Limit == 0 {
				g.Handle(cluster.Process{}, &commitlog.History{ID: ask.ID, Missing: true})
			} else {
				asked++
			}
		}
	}
	if asked == 0 || len(g.histories) > 0 {
		t.Errorf("after 10 s the holder has been asked %d times more, and %d calls still wait", asked, len(g.histories))
	}
}

// The holder never gets the question. It answers others, one in each second.
func TestLostQuestionIsNotAwaitedBehindOtherMessages(t *testing.T) {
	g, env, _ := askedHolder(t)
	lost, began := env.Take()[0].(*commitlog.AskHistory), env.Time
	for env.Time < began+time.Minute && len(g.histories) > 0 && len(env.Take()) == 0 {
		for range 10 {
			env.Time += 100 * time.Millisecond
			g.Handle(cluster.Process{}, &transport.Trickling{Node: "west-1"})
		}
		g.Handle(cluster.Process{}, &commitlog.History{ID: lost.ID + 2})
	}
	if waited := env.Time - began; waited > 10*time.Second {
		t.Errorf("for %v the call neither ended nor asked again", waited)
	}
}

// readChanges starts a role's call, as askedHolder does.
func readChanges(g *Gateway, role string) *historyCall {
	call := &historyCall{
		parker: NewParker(), role: role, deadline: g.env.Now() + waitTimeout, questions: make([]question, 1),
	}
	g.Handle(cluster.Process{}, call)
	return call
}

func TestReadersOfALargeCommitTakeTurns(t *testing.T) {
	const crowd, work = 60, 50 << 20
	g, env, _ := askedHolder(t)
	answer := func(work int) (answered int) {
		for _, m := range env.Take() {
			g.Handle(cluster.Process{}, &commitlog.History{ID: m.(*commitlog.AskHistory).ID, Work: work})
			answered++
		}
		return answered
	}
	answer(0)
	for range crowd {
		readChanges(g, "hostile")
	}
	answered := answer(work)
	if answered != maxReadsOfRole {
		t.Fatalf("the holder was asked %d times at once", answered)
	}
	other := readChanges(g, "other")
	if answered += answer(work) - 1; other.open != 0 {
		t.Error("another role had to wait")
	}
	for end := env.Time + waitTimeout + time.Second; env.Time < end; env.Time += sweepEvery {
		g.reviewHistories(g.board.View.Load(), env.Time)
		answered += answer(work)
	}
	if most := maxReadsOfRole + (readPace.Burst+10*readPace.PerSecond)/work; answered <= maxReadsOfRole || answered > most || len(g.histories) > 0 {
		t.Errorf("%d were answered in 10 s, and %d still wait", answered, len(g.histories))
	}
}

func TestReadersOfPiecesArePaced(t *testing.T) {
	g, env, _ := askedHolder(t)
	env.Take()
	pieces := make([]byte, ordinaryRead)
	for read := 0; ; read += len(pieces) {
		call := readChanges(g, "reader")
		if call.queued {
			return
		}
		if read > readPace.Burst+len(pieces) {
			t.Fatalf("a role has read %d bytes of pieces in no time", read)
		}
		call.questions[0].Only = keys.PieceTable
		g.Handle(cluster.Process{}, &commitlog.History{ID: env.Take()[0].(*commitlog.AskHistory).ID, Work: len(pieces), Commits: pieces})
	}
}

func TestReadersOfSmallCommitsAreNotPaced(t *testing.T) {
	g, env, _ := askedHolder(t)
	for range 500 {
		readChanges(g, "reader")
	}
	for asked := env.Take(); len(asked) > 0; asked = env.Take() {
		for _, m := range asked {
			g.Handle(cluster.Process{}, &commitlog.History{ID: m.(*commitlog.AskHistory).ID, Work: ordinaryRead})
		}
	}
	if len(g.histories) > 0 {
		t.Errorf("%d calls still wait", len(g.histories))
	}
}

// A statement gets back the time that its role paid for large commits, and not the time in which nothing moved.
func TestWaitBehindStalledReadersIsNoProgress(t *testing.T) {
	for work, progress := range map[int]bool{ordinaryRead: false, readPace.Burst + readPace.PerSecond: true} {
		g, env, _ := askedHolder(t)
		env.Take()
		for range maxReadsOfRole {
			readChanges(g, "reader")
		}
		last := readChanges(g, "reader")
		env.Time += 3 * time.Second
		g.Handle(cluster.Process{}, &commitlog.History{ID: env.Take()[0].(*commitlog.AskHistory).ID, Work: work})
		env.Time += 2 * time.Second
		if g.reviewHistories(g.board.View.Load(), env.Time); last.queued || last.delayed != progress {
			t.Errorf("it is queued: %v, and its wait is progress: %v; want false and %v", last.queued, last.delayed, progress)
		}
	}
}
