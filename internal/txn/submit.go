package txn

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/commitlog"
)

const (
	// An attempt that is too large to be run again can still be amended, if it has no more than maxAmended rows.
	maxAmended = 8192
	// slowestRate, in bytes a second, gives a large commit more than the usual patience.
	slowestRate = 5 << 20
)

// errVoid ends an attempt that was not decided, and is cheaper to make again than to check again.
var errVoid = errors.New("the attempt did not outlive its epoch")

// request fills in the session's request from its attempt.
func (s *session) request(isolation Isolation, program []byte) *adjudicator.Request {
	if s.submitting == nil {
		s.submitting = new(submitCall)
	}
	if s.place.age == 0 {
		s.place.age = s.at
	}
	call := s.submitting
	s.checkedAt, s.took = isolation, s.g.env.Now()-s.began
	*call = submitCall{atHome: s.triesLocks || s.needsHome, Request: adjudicator.Request{
		Ticket: s.id, Age: s.place.age, Checked: s.at, Accesses: slices.Grow(call.Accesses[:0], len(s.rows)), Relies: s.relies, Program: program,
		Start: s.claimedStart(), ClockRead: s.clockRead,
	}}
	call.Tried, call.Locked = s.unaskedLocks()
	amends := s.mayBeAmended() && (program != nil || s.oneMessage && isolation == Serializable && s.smallEnoughToAmend())
	// The owner of its hottest key decides. The best guess at that is the one written last.
	newest := clock.Timestamp(-2)
	s.amendBytes = 0
	for i := range s.rows {
		r := &s.rows[i]
		if !r.checked(isolation) {
			if r.peeked && program != nil {
				call.Accesses = append(call.Accesses, adjudicator.Access{Key: r.Key, Seen: true, Old: r.Value, Unchecked: true})
			}
			continue
		}
		access := adjudicator.Access{Key: r.Key, Op: r.op, New: r.written, Used: r.checkedParts(isolation), Changed: r.wrote}
		if program != nil && (r.fetched || r.peeked) {
			access.Seen, access.Old = true, r.Value
		}
		if amends && s.amendable(r) {
			access.Seen, access.Old, access.Recipe = true, r.Value, r.recipe
			s.amendBytes += len(r.Value) + len(r.recipe)
		}
		call.Accesses = append(call.Accesses, access)
		heat := r.Version
		if r.Key.Table() == keys.CatalogTable {
			heat = math.MaxInt64 // Schema changes all conflict, so they meet at one coordinator.
		} else if r.op == 0 {
			heat = -1
		}
		if heat > newest && r.Key.Table() != keys.SchemaTable {
			newest, call.bucket = heat, r.Key.Bucket()
		}
	}
	for _, read := range s.spans {
		if read.guarded || isolation == Serializable {
			call.Spans = append(call.Spans, read.request(program != nil))
		}
	}
	return &call.Request
}

func (a *attempt) smallEnoughToAmend() bool {
	return len(a.rows) <= maxAmended && len(a.spans) <= smallAttempt && a.writeBytes+a.valueBytes <= maxAmended<<11
}

// request returns what an adjudicator needs to check a read, and if rerun to make it again.
func (read *spanRead) request(rerun bool) adjudicator.SpanRead {
	request := adjudicator.SpanRead{Span: read.span, Used: read.use.parts()}
	if read.skims != nil {
		request.Skipping, request.Filter = read.skipping(), read.filter
	}
	request.Bare = !rerun || read.kept != keptRows
	switch {
	case read.kept == keptNothing:
	case !request.Bare:
		request.Filter, request.Rows = read.filter, read.rows
	case read.filter != nil:
		request.Filter, request.Rows = read.filter, make([]recent.Row, len(read.rows))
		for i := range request.Rows {
			request.Rows[i].Key = read.rows[i].Key
		}
	}
	return request
}

// submit has the session's request decided. Its errors include errConflict and errVoid.
func (s *session) submit() (*commitlog.Commit, error) {
	if !s.oneMessage {
		defer s.noteCommit(s.g.env.Now())
	}
	call := s.submitting
	defer func() {
		clear(call.Accesses)
		if cap(call.Accesses) > smallAttempt {
			call.Accesses = nil
		}
		call.Spans, call.Tried, call.Locked, call.commit, call.ctx = nil, nil, nil, nil, nil
	}()
	paid, err := s.payForDisk(call.Program != nil)
	if err != nil {
		return nil, err
	}
	commit, err := s.send(call)
	if paid > 0 && err != nil && pgerr.From(err).Code != pgerr.CompletionUnknown {
		s.g.diskShares.giveBack(s.opts.Role, paid)
	}
	return commit, err
}

// send is submit, for a request that the disks have room for.
func (s *session) send(call *submitCall) (*commitlog.Commit, error) {
	weight, err := s.makeWay()
	if err != nil {
		return nil, err
	}
	err = s.preload(call)
	defer s.giveWay(weight, s.g.env.Now())
	if err != nil {
		return nil, err
	}
	checks := catchUp{pinned: call.Checked}
	for floor := clock.Timestamp(0); ; floor = call.verdict.Floor {
		if err := s.await(floor, false, true); err != nil {
			return nil, err
		}
		if err := errors.Join(s.proceed(0), s.checkAge()); err != nil {
			return nil, pgerr.From(err)
		}
		if floor != 0 {
			if err := s.checkAgain(&call.Request, &checks); err != nil {
				return nil, err
			}
		}
		call.parker, call.Reserved, call.size, call.maxLag = s.parker, s.locks.asked, s.requestBytes(), s.opts.MaxLag
		call.deadline = s.deadline() + time.Duration(call.size)*time.Second/slowestRate
		if call.due = s.due(); s.weight() > bulkWeight {
			call.due = call.deadline // It may hold up the frontier itself, which is no stall.
		}
		if s.reading != nil {
			call.after = s.reading.started
		}
		s.awaitFate(call)

		switch ruling := call.verdict.Ruling; {
		case call.err != nil || call.commit != nil:
			return call.commit, call.err
		case ruling == adjudicator.Locked:
			if err := s.afterLocked(call); err != nil {
				return nil, err
			} else if call.Program != nil {
				return nil, errWaitedForLock
			}
			continue
		case ruling == adjudicator.NeedsHome:
			s.needsHome = true
			return nil, errVoid
		case ruling == adjudicator.TooOld && call.Program != nil:
			s.place.floor, s.place.outlastsMemory = call.verdict.Floor, s.took-s.waited > maxStoreTime
			if s.oneMessage && call.Checked >= s.g.board.View.Load().Epoch.Start && s.waited > ordinaryWait {
				s.place.tries++ // It grew old in a queue, and not in a fail-over.
			}
			return nil, errVoid
		case ruling == adjudicator.TooOld && s.waited < patience-2*verdictSlack:
			continue
		case ruling == adjudicator.Busy && s.oneMessage && s.place.tries == 0 && call.deadline-call.submitted < patience/2:
			return nil, s.g.unavailable("commit") // A fault took most of its time, and not the line.
		case ruling == adjudicator.Busy && s.oneMessage:
			return nil, s.g.gaveUp()
		}
		s.lose(call.verdict, true)
		return nil, errConflict
	}
}

// awaitFate hands a request to the core, and returns when it is settled. Cancelling can stop it only while it waits for a lock.
func (s *session) awaitFate(call *submitCall) {
	if !s.oneMessage {
		s.ticket.Block()
		defer s.ticket.Unblock()
	}
	call.lockedCommit = lockedCommit{ctx: s.ctx, ticket: s.ticket, lockDeadline: s.g.env.Now() + s.timeInLine(s.lockLimit())}
	before := s.waited
	if s.post(context.Background(), call); call.metLock {
		s.ticket.Block()
		s.excuseWait(s.waited - before)
	}
}
