package session

import (
	"context"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// stallingBuild fails the first batch of a build, and notes which steps would give up on a stall.
type stallingBuild struct {
	txn.Session
	hasty []bool
}

func (s *stallingBuild) Run(ctx context.Context, opts txn.Options, program []byte, attempt txn.Attempt) ([]byte, error) {
	if program == nil {
		if s.hasty = append(s.hasty, opts.MaxLag != 0); len(s.hasty) == 2 {
			return nil, &pgerr.Error{Code: pgerr.CompletionUnknown, Detail: "stalled"}
		}
	}
	return s.Session.Run(ctx, opts, program, attempt)
}

// The steps are to announce the index, to fill it, and to abandon it.
func TestBuildDoesNotWaitOutAStallWhileYoungOrFailed(t *testing.T) {
	defer func(usual time.Duration) { youngBuild = usual }(youngBuild)
	for young, want := range map[time.Duration][]bool{time.Hour: {true, true, true}, 0: {false, false, true}} {
		youngBuild = young
		s, out := start(t, txntest.New(txntest.Options{}))
		s.Query([]byte("INSERT INTO t SELECT gen_random_uuid() FROM generate_series(1, 500)"))
		steps := &stallingBuild{Session: s.txn}
		s.txn = steps
		s.Query([]byte("CREATE INDEX ON t (id DESC)"))
		out.expect(t, "INSERT 0 500, I, 57P03, I")
		if !slices.Equal(steps.hasty, want) {
			t.Errorf("young for %v, the steps that give up are %v, want %v", young, steps.hasty, want)
		}
	}
}

// distantBuild takes a round trip for each step, and notes when each began.
type distantBuild struct {
	txn.Session
	roundTrip time.Duration
	began     []time.Time
}

func (s *distantBuild) Run(ctx context.Context, opts txn.Options, program []byte, attempt txn.Attempt) ([]byte, error) {
	if program == nil {
		s.began = append(s.began, time.Now())
		time.Sleep(s.roundTrip)
	}
	return s.Session.Run(ctx, opts, program, attempt)
}

func TestBuildLeavesWritersTimeBetweenItsTwoChanges(t *testing.T) {
	s, out := start(t, txntest.New(txntest.Options{}))
	s.Query([]byte("INSERT INTO t SELECT gen_random_uuid() FROM generate_series(1, 500)"))
	steps := &distantBuild{Session: s.txn, roundTrip: 70 * time.Millisecond}
	s.txn = steps
	s.Query([]byte("CREATE INDEX ON t (id DESC)"))
	out.expect(t, "INSERT 0 500, I, CREATE INDEX, I")
	if apart := steps.began[len(steps.began)-1].Sub(steps.began[0]); apart < 4*steps.roundTrip {
		t.Errorf("the index was published %v after it was announced, want four round trips of %v", apart, steps.roundTrip)
	}
}

// lostBuilder runs the step that announces a build, and no other.
type lostBuilder struct {
	txn.Session
	steps int
	// meanwhile is called while the build is running.
	meanwhile func()
}

func (s *lostBuilder) Run(ctx context.Context, opts txn.Options, program []byte, attempt txn.Attempt) ([]byte, error) {
	if program == nil {
		if s.steps++; s.steps > 1 {
			s.meanwhile()
			return nil, &pgerr.Error{Code: pgerr.CannotServe}
		}
	}
	return s.Session.Run(ctx, opts, program, attempt)
}

func TestBuildThatNobodyRunsIsRemoved(t *testing.T) {
	for _, tidier := range []string{"east-1", "west-1"} {
		db := txntest.New(txntest.Options{})
		s, out := start(t, db)
		s.engine.NameNode("east-1")
		engines := map[string]*Engine{"east-1": s.engine, "west-1": NewEngine()}
		engines["west-1"].NameNode("west-1")
		both := []string{"east-1", "west-1"}
		tidy := func(alive []string, want int) {
			t.Helper()
			for range TidyCalls {
				engines[tidier].Tidy(t.Context(), db, both, alive)
			}
			if builders := s.engine.peekCatalog(t.Context(), db).Builders(); len(builders) != want {
				t.Errorf("%s has left the builds of %v", tidier, builders)
			}
		}
		s.Query([]byte("INSERT INTO t SELECT gen_random_uuid() FROM generate_series(1, 500)"))
		s.txn = &lostBuilder{Session: s.txn, meanwhile: func() { tidy(both, 1) }}
		s.Query([]byte("CREATE INDEX ON t (id DESC)"))
		out.expect(t, "INSERT 0 500, I, 57P03, I")
		tidy([]string{tidier}, 0)
	}
}
