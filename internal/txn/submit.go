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
	// An attempt that is too large to be run again can still have its deltas applied, if it has no more than maxDeltas rows.
	maxDeltas = 8192
	// An adjudicator applies maxDeltaBytes in a few milliseconds. Updates beyond that are not taken for commutative.
	maxDeltaBytes = 64 * maxDeltas
	// slowestRate, in bytes a second, gives a large commit more than the usual timeout.
	slowestRate = 5 << 20
)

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
	*call = submitCall{atHome: s.triesLocks, Request: adjudicator.Request{
		Ticket: s.id, Age: s.place.age, Checked: s.at, Accesses: call.Accesses[:0], Relies: s.relies, Tried: s.triedRows(), Program: program,
	}}
	sendsDeltas := program != nil
	if !sendsDeltas && s.oneMessage && isolation == Serializable {
		sendsDeltas = s.smallEnoughForDeltas()
	}
	// The owner of its hottest key decides. The best guess at that is the one written last.
	newest := clock.Timestamp(-2)
	for i := range s.rows {
		r := &s.rows[i]
		if !r.checked(isolation) {
			if r.peeked && program != nil {
				call.Accesses = append(call.Accesses, adjudicator.Access{Key: r.Key, Seen: true, Old: r.Value, Unchecked: true})
			}
			continue
		}
		access := adjudicator.Access{Key: r.Key, Op: r.op, New: r.written, Used: r.checkedColumns(isolation), Changed: r.wrote}
		if program != nil && (r.fetched || r.peeked) {
			access.Seen, access.Old = true, r.Value
		}
		if sendsDeltas && s.commutative(r) {
			access.Seen, access.Old, access.Delta = true, r.Value, r.delta
		}
		access.Placed = r.op == keys.Insert && slices.Contains(s.placed, r.Key.Table())
		call.Accesses = append(call.Accesses, access)
		heat := r.Version
		if r.Key.Table() == keys.CatalogTable {
			heat = math.MaxInt64 // Schema changes all conflict, so they meet at one coordinator.
		} else if r.op == 0 {
			heat = -1
		}
		if heat > newest && r.Key.Table() != keys.SchemaTable {
			newest, call.Bucket = heat, r.Key.Bucket()
		}
	}
	for _, read := range s.spans {
		if read.guarded || isolation == Serializable {
			call.Spans = append(call.Spans, s.spanRequest(&read, program != nil))
		}
	}
	return &call.Request
}

// smallEnoughForDeltas also goes by what was read, since each delta is sent with the value that it replaced.
func (a *attempt) smallEnoughForDeltas() bool {
	return len(a.rows) <= maxDeltas && len(a.spans) <= smallAttempt && max(a.writeBytes, a.valueBytes) <= maxDeltas<<10
}

// spanRequest returns what an adjudicator needs to check a read, and if rerun to make it again.
func (a *attempt) spanRequest(read *spanRead, rerun bool) adjudicator.SpanRead {
	request := adjudicator.SpanRead{Span: read.span, Used: read.use.columns()}
	if read.skips {
		request.Skipping, request.Filter = a.skipping(read), read.filter
	}
	request.Bare = read.partial || read.outdated
	switch {
	case read.partial:
	case rerun && !read.outdated:
		request.Filter, request.Rows = read.filter, read.rows
	case read.filter != nil:
		request.Filter, request.Rows = read.filter, make([]recent.Row, len(read.rows))
		for i := range request.Rows {
			request.Rows[i].Key = read.rows[i].Key
		}
	}
	return request
}

// submit has the session's request decided, and returns its commit if it is answered. A request that is
// outdated is kept, and must be submitted again.
func (s *session) submit() (commit *commitlog.Commit, fate outcome, err error) {
	call := s.submitting
	defer func() {
		if fate != outdated {
			s.forgetRequest(call)
		}
	}()
	// Only a request that has come back outdated has a verdict.
	minTS := call.verdict.MinTS
	if call.verdict.Ruling != adjudicator.TooOld {
		if call.weight, err = s.makeWay(); err != nil {
			return nil, failed, err
		}
	}
	if err := s.await(minTS, false, true); err != nil {
		return nil, failed, err
	}
	if err := errors.Join(s.proceed(0), s.checkAge()); err != nil {
		return nil, failed, pgerr.From(err)
	}
	if minTS != 0 {
		if err := s.checkAgain(&call.Request); err != nil {
			return nil, failed, err
		}
	}
	if err := s.preload(call); err != nil {
		return nil, failed, err
	}
	call.parker, call.Reserved, call.size, call.maxLag = s.parker, s.locks.asked, s.requestBytes(), s.opts.MaxLag
	call.deadline = s.deadline() + time.Duration(call.size)*time.Second/slowestRate
	if s.reading != nil {
		call.after = s.reading.started
	}
	s.post(context.Background(), call) // Once it is submitted, cancelling cannot stop it.

	switch {
	case call.err != nil:
		return nil, failed, call.err
	case call.commit != nil:
		return call.commit, answered, nil
	}
	fate, err = s.heedVerdict(call)
	return nil, fate, err
}

// heedVerdict says what becomes of a request that its adjudicator has not committed.
func (s *session) heedVerdict(call *submitCall) (outcome, error) {
	switch ruling := call.verdict.Ruling; {
	case ruling == adjudicator.TooOld && call.Program != nil:
		s.place.minTS = call.verdict.MinTS
		sameEpoch := call.Checked >= s.g.board.View.Load().Epoch.Start
		if s.oneMessage && sameEpoch && s.waited > ordinaryWait {
			s.place.tries++ // It grew old in a queue, and not in a fail-over.
		}
		return void, nil
	case ruling == adjudicator.TooOld && s.used() < lastSubmission:
		return outdated, nil
	case ruling == adjudicator.Busy && s.oneMessage:
		if s.place.tries == 0 && call.deadline-call.submitted < waitTimeout/2 {
			return failed, s.g.unavailable("commit") // A fault took most of its time, and not the wait queue.
		}
		return failed, s.g.gaveUp()
	}
	s.lose(call.verdict, true)
	return conflicted, errConflict
}

// submitOpen has the request of an interactive transaction decided.
func (s *session) submitOpen() (*commitlog.Commit, outcome, error) {
	defer s.noteCommit(s.g.env.Now())
	for {
		if commit, fate, err := s.submit(); fate != outdated {
			return commit, fate, err
		}
	}
}

// forgetRequest gives back what a request has taken of the node's, and keeps a small one's memory for the next.
func (s *session) forgetRequest(call *submitCall) {
	s.g.bulk.Return(s.opts.Role, call.weight)
	clear(call.Accesses)
	if cap(call.Accesses) > smallAttempt {
		call.Accesses = nil
	}
	call.Spans, call.Tried, call.commit = nil, nil, nil
}

// checkAgain checks a request against the stores up to the frontier, so that an adjudicator need
// check it only from there. That is how a transaction outlives a hand-off, or runs for minutes.
func (s *session) checkAgain(r *adjudicator.Request) (err error) {
	// The old snapshot stays pinned meanwhile, since what a scan read is not all kept.
	s.at = s.g.frontier()
	if !r.Aborted {
		r.Aborted, err = s.changedSince(r.Checked, s.checkedAt, r.Start != 0)
	}
	s.pin.Store(int64(s.at))
	r.Checked = s.at
	return err
}
