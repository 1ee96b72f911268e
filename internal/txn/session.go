package txn

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/coroutine"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/recent"
)

// session implements Session and Open. It runs on its client's goroutine, and blocks in calls to the
// gateway's core.
type session struct {
	g      *Gateway
	parker Parker
	// co is the coroutine that it runs in, or nil.
	co *coroutine.Coroutine
	id uint64
	// pin is the open snapshot, or 0. The core reads it.
	pin atomic.Int64
	// pinnedBy is the role of that snapshot, and payer the one that the attempt's memory counts against.
	pinnedBy atomic.Pointer[string]
	payer    string

	ctx context.Context
	stopwatch

	attempt
	admitted
	prefetcher prefetcher
	opts       Options
	// oneMessage is the kind of the latest transaction, and state how far an interactive one has got.
	oneMessage bool
	state      openState
	// at is the snapshot. fresh says that it has every commit from before the transaction began.
	at    clock.Timestamp
	fresh bool
	// mayForward says that the attempt can be finished beside the adjudicator, and forwarded that the last
	// one was left to it.
	mayForward, forwarded bool
	// began is when the attempt began, by the monotonic clock, and took how long it ran.
	began, took time.Duration
	// sentBack is when a one-message transaction last had to be tried again here, or 0.
	sentBack time.Duration
	last     Summary

	// aside is the place of a client that has run something else between two tries.
	place, aside place
	locks        locks
	// reading and submitting are used again, unless a call is abandoned.
	reading    *readCall
	submitting *submitCall
	program    []byte
	// checkedAt is the level at which the request in submitting is checked.
	checkedAt Isolation
}

// openState is the state of an interactive transaction.
type openState uint8

const (
	notOpen openState = iota
	open
	// aborted is open until its client ends it, but one of its statements has failed with a conflict.
	aborted
)

// SetContext implements Open.
func (s *session) SetContext(ctx context.Context) {
	s.ctx = ctx
	s.startWatch(0)
	s.statements++
}

// SetLockTimeout implements Open.
func (s *session) SetLockTimeout(limit time.Duration) { s.opts.LockTimeout = limit }

// SetIsolation implements Open.
func (s *session) SetIsolation(level Isolation) { s.opts.Isolation = level }

// Snapshot implements Open.
func (s *session) Snapshot() clock.Timestamp { return s.at }

// Last implements Session.
func (s *session) Last() Summary { return s.last }

// Close implements Session.
func (s *session) Close() {
	s.Rollback()
	s.locks.asked = s.locks.lastID != 0 // A reservation may have been kept for a retry that never came.
	s.releaseLocks()
	s.attempt.reset(s)
	s.g.forget(s)
}

// call hands a call to the core, and waits until it is done or the statement is cancelled.
func (s *session) call(c any) error {
	if s.post(s.ctx, c) {
		return nil
	}
	// The core will finish the call some time, so nothing that it can reach may be used again.
	s.renewParker()
	s.reading, s.arena = nil, recent.Arena{}
	return cancelled(s.ctx)
}

func (s *session) post(ctx context.Context, c any) bool {
	switch c.(type) {
	case *submitCall, *lockWait:
		if !s.oneMessage {
			s.ticket.Block()
			defer s.ticket.Unblock()
		}
	}
	start := s.g.env.Now()
	s.g.env.Post(actor.Gateway, c)
	done := s.parker.Park(ctx)
	s.warmAfter(c)
	waited := s.g.env.Now() - start
	switch c.(type) {
	case *readCall, *historyCall:
		if waited <= ordinaryWait {
			return done
		}
	}
	s.waited += waited
	return done
}

func cancelled(ctx context.Context) error {
	if cause, ok := errors.AsType[*pgerr.Error](context.Cause(ctx)); ok {
		return cause
	}
	return pgerr.New(pgerr.QueryCanceled, "canceling statement due to user request")
}

// start begins an attempt at the newest snapshot, which is at least minTS, and fresh if asked.
func (s *session) start(minTS clock.Timestamp, fresh, toCommit bool) error {
	if err := s.await(minTS, fresh && !s.fresh, toCommit); err != nil {
		return err
	}
	s.fresh = s.fresh || fresh
	s.readAt(s.g.frontier())
	return nil
}

// await returns once the node can serve, and its frontier has reached minTS and, if ask, every
// commit that has been acknowledged anywhere.
func (s *session) await(minTS clock.Timestamp, ask, toCommit bool) error {
	serving := s.g.trouble(toCommit) == "" && !s.g.lagsBeyond(s.opts.MaxLag)
	if serving && !ask && minTS <= s.g.frontier() {
		return nil
	}
	call := &awaitCall{parker: s.parker, deadline: s.deadline(), maxLag: s.opts.MaxLag, minTS: minTS, ask: ask, toCommit: toCommit}
	if err := s.call(call); err != nil {
		return err
	}
	return call.err
}

// Begin implements Session.
func (s *session) Begin(ctx context.Context, opts Options) (Open, error) {
	s.Rollback()
	s.takePlace(!opts.ReadOnly)
	s.ctx, s.opts, s.oneMessage, s.fresh = ctx, opts, false, false
	s.startWatch(opts.Arrived)
	if at, ok := s.g.recent(opts.MaxStaleness); ok {
		s.readAt(at)
	} else if err := s.admit(); err != nil {
		return nil, err
	} else if err := s.startInteractive(); err != nil {
		s.releaseLocks()
		s.discharge(1)
		s.pin.Store(0)
		return nil, err
	}
	s.state, s.opts.FirstLocks = open, nil
	return s, nil
}

func (s *session) startInteractive() error {
	if s.place.age == 0 {
		s.place.age = s.g.Now()
	}
	if s.opts.FirstLocks != nil && len(s.place.touched) == 0 {
		return s.startLocking(s.opts.FirstLocks)
	}
	return s.startReserved(true, false)
}

// Rollback implements Open.
func (s *session) Rollback() {
	switch s.state {
	case aborted:
		s.finish(Summary{Start: s.at, Attempts: s.place.tries}, true)
	case open:
		s.finish(Summary{Start: s.at, Attempts: s.place.tries + 1}, s.idle())
	}
}

func (s *session) finish(summary Summary, keepsPlace bool) {
	if s.releaseLocks(); !keepsPlace {
		s.place = place{}
	}
	s.state, s.last = notOpen, summary
	s.discharge(summary.Attempts)
	s.pin.Store(0)
	s.attempt.reset(s)
}

// Commit implements Open.
func (s *session) Commit() error {
	switch s.state {
	case notOpen:
		return pgerr.New(pgerr.Internal, "no transaction is open")
	case aborted:
		s.Rollback()
		return errConflict
	}
	summary := Summary{Start: s.at, Attempts: s.place.tries + 1}
	err := s.commitOpen(&summary)
	s.finish(summary, err == errConflict || s.idle())
	return err
}

var errConflict = &pgerr.Error{
	Code:    pgerr.SerializationFailure,
	Message: "could not serialize access due to a concurrent update",
	Hint:    "Try the transaction again at once on this connection, which keeps its place in line.",
}

func (s *session) commitOpen(summary *Summary) error {
	if s.writes == 0 && !s.locked {
		if s.opts.Name == "" {
			return nil
		}
		s.attempt.reset(s) // Its reads stand at its snapshot, so only its name can conflict.
	}
	if err := s.insertName(s.opts.Name); err != nil {
		return err
	}
	s.request(s.opts.Isolation, nil).Start = s.at
	commit, _, err := s.submitOpen()
	if commit != nil && commit.Wrote {
		summary.Commit, summary.OnlyName = commit.Timestamp, commit.OnlyName
	}
	if err != errConflict {
		return err
	}
	return s.conflictUnlessNameTaken()
}

// conflictUnlessNameTaken keeps a client from being told to try again if it is its name that was taken meanwhile.
func (s *session) conflictUnlessNameTaken() error {
	if s.opts.Name != "" && s.start(s.place.minTS, false, false) == nil {
		if taken := s.checkName(s.opts.Name); taken != nil && pgerr.From(taken).Code == pgerr.UniqueViolation {
			return taken
		}
	}
	s.waitBeforeFailing()
	return errConflict
}

// readAt begins an attempt on a snapshot.
func (s *session) readAt(at clock.Timestamp) {
	s.at, s.began = at, s.g.env.Now()
	s.noteRole()
	s.pin.Store(int64(at))
	s.prefetcher.reset()
	s.attempt.reset(s)
}
