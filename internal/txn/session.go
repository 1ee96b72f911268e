package txn

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/recent"
)

// session implements Session. It runs on its client's goroutine, and blocks in calls to the gateway's core. It has what
// outlasts a transaction, and what the two kinds of transaction share: a snapshot, an attempt and a deadline.
type session struct {
	calling
	// submitRoom is where submitting lies. A call needs only its start.
	submitRoom submitCall
	id         uint64
	parker     Parker
	// pin is the open snapshot, or 0, and checkPin the newer one that a long check reads. The core reads them.
	pin, checkPin atomic.Int64
	// pinnedBy is the role of that snapshot, and payer the one that the attempt's memory counts against.
	pinnedBy atomic.Pointer[string]
	payer    string

	ctx context.Context
	// waited is how long the statement has made no progress.
	waited time.Duration
	// briefWaits is the time of its waits in other Sessions that have passed for progress.
	briefWaits time.Duration

	attempt
	prefetcher prefetcher
	// borrowed is nil until the transaction has had a row from another site.
	borrowed *borrowed
	pacer    readPacer
	opts     Options
	// oneMessage says which of runner and open has the transaction.
	oneMessage bool
	runner     runner
	open       interactive
	// at is the snapshot. fresh says that it has every commit from before the transaction began.
	at    clock.Timestamp
	fresh bool
	// began is when the attempt began, by the monotonic clock, and took how long it ran.
	began, took time.Duration
	// sentBack is when a one-message transaction last had to be tried again here, or 0.
	sentBack time.Duration

	// aside is the place of a client that has run something else between two tries.
	place, aside place
	locks        lockClient
	// reading is used again, unless a call is abandoned.
	reading *readCall
	// lastRead is the cost of the last read that was Simple.
	lastRead cost
	held     heldBack
	// toAttempt is a template for which StartCall has chosen an attempt, and so has left that to the next Run.
	toAttempt *Template
}

// calling is all of a session that a call of a batch touches. It is in one piece, since each line of it is a cache miss,
// and in the order that PrefetchCall relies on.
type calling struct {
	last Summary
	admitted
	batched batchedCall
	g       *Gateway
	// template is that of the last one-message transaction, or nil.
	template *Template
	// submitting is used again for each request.
	submitting *submitCall
	// arrived is when the statement began.
	arrived time.Duration
	// programBuffer is for wrapped, and for a call's arguments.
	programBuffer []byte
	// programRoom is where that lies until it outgrows it. A page of its own would cost each call two more walks of the page tables.
	programRoom [64]byte
	// onlyCalled says that there have been only calls of a batch since the session was found fit for them. So it has no place in a
	// line for rows, and submitting has nothing but a call's fields.
	onlyCalled bool
	entrant    entrant
}

// SetContext implements Open.
func (s *session) SetContext(ctx context.Context) {
	s.ctx = ctx
	s.startWatch()
	s.statements++
}

// Last implements Session.
func (s *session) Last() Summary { return s.last }

// Close implements Session.
func (s *session) Close() {
	s.EndCall()
	s.open.Rollback()
	s.locks.asked = s.locks.lastID != 0 // A turn may have been kept for a retry that never came.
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
	s.parker, s.reading, s.arena = s.g.newParker(), nil, recent.Arena{}
	return cancelled(s.ctx)
}

func (s *session) post(ctx context.Context, c any) bool {
	start := s.g.env.Now()
	s.g.env.Post(actor.Gateway, c)
	done := s.parker.Park(ctx)
	waited := s.g.env.Now() - start
	if !wasProgress(c, done, waited) {
		s.waited += waited
	}
	return done
}

func cancelled(ctx context.Context) error {
	if cause, ok := errors.AsType[*pgerr.Error](context.Cause(ctx)); ok {
		return cause
	}
	return pgerr.New(pgerr.QueryCanceled, "canceling statement due to user request")
}

// start begins an attempt at the newest snapshot, which is at least floor, and fresh if asked.
func (s *session) start(floor clock.Timestamp, fresh, toCommit bool) error {
	if err := s.await(floor, fresh && !s.fresh, toCommit); err != nil {
		return err
	}
	s.fresh = s.fresh || fresh
	s.readAt(s.g.frontier())
	return nil
}

// await returns once the node can serve, and its frontier has reached floor and, if ask, every
// commit that has been acknowledged anywhere.
func (s *session) await(floor clock.Timestamp, ask, toCommit bool) error {
	if !ask && floor <= s.g.frontier() && s.g.trouble(toCommit) == "" && !s.g.lagsBeyond(s.opts.MaxLag) {
		return nil
	}
	call := &awaitCall{parker: s.parker, deadline: s.deadline(), due: s.due(), maxLag: s.opts.MaxLag, floor: floor, ask: ask, toCommit: toCommit}
	if err := s.call(call); err != nil {
		return err
	}
	return call.err
}

func (s *session) finish(summary Summary, staysInLine bool) {
	if s.releaseLocks(); !staysInLine {
		s.place = place{}
	}
	s.last, s.borrowed = summary, nil
	s.discharge(summary.Attempts)
	s.pin.Store(0)
	s.attempt.reset(s)
	s.awaitRelease()
}

// nameTakenMeanwhile follows a conflict, and returns 23505 if the transaction can never commit. It ends the attempt.
func (s *session) nameTakenMeanwhile() error {
	if s.opts.Name != "" && s.start(s.place.floor, false, false) == nil {
		if taken := s.checkName(); taken != nil && pgerr.From(taken).Code == pgerr.UniqueViolation {
			return taken
		}
	}
	return nil
}

// readAt begins an attempt on a snapshot.
func (s *session) readAt(at clock.Timestamp) {
	s.at, s.began, s.locks.waitedInAll = at, s.g.env.Now(), 0
	s.noteRole()
	s.pin.Store(int64(at))
	s.prefetcher.reset()
	s.locks.rewind(0)
	s.attempt.reset(s)
}
