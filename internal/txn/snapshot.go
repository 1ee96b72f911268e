package txn

import (
	"errors"
	"math"
	"time"

	"tidewater/internal/base/governor"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/store"
)

// A session is the backing of its own attempts: it reads the stores as of s.at.

// errSnapshotLost ends an attempt whose snapshot no store has any more, mostly after a restart.
var errSnapshotLost = pgerr.New(pgerr.SerializationFailure,
	"the transaction's snapshot is no longer kept by any store within reach; try the transaction again")

func (s *session) fill(rows []recent.Row) error { return s.fillWithin(rows, math.MaxInt) }

func (s *session) fillWithin(rows []recent.Row, maxBytes int) error {
	// The rows that are not to be had on this node go in one call.
	call := s.readCall()
	call.Rows, call.places = call.Rows[:0], call.places[:0]
	call.MaxBytes = maxBytes
	// The rows of a large transaction would only push out those that the others need.
	size, cached := 0, s.log == nil || len(rows) == 1
	for i := range rows {
		if size > maxBytes {
			return errTooMuch
		}
		if s.forecasts.get(&rows[i], s.at) {
			size += len(rows[i].Value)
			continue
		}
		if cached && s.g.cache.get(&rows[i], s.at) {
			continue
		}
		if found, refusal := s.g.store.Get(rows[i].Key, s.at); refusal == store.Answered {
			rows[i].Version, rows[i].Value = found.Version, found.Value
			if size += len(found.Value); cached {
				s.g.cache.put(found, s.at)
			}
		} else if s.borrowed.get(&rows[i], s.at) {
			size += len(rows[i].Value)
		} else {
			call.Rows, call.places = append(call.Rows, rows[i]), append(call.places, i)
		}
	}
	if len(call.Rows) == 0 {
		s.prefetcher.note(nil)
		return nil
	}
	s.prefetcher.note(call.Rows[0].Key)
	if err := s.read(call); err != nil {
		return err
	}
	for j, i := range call.places {
		if rows[i] = call.Rows[j]; cached {
			s.g.cache.put(rows[i], s.at)
		}
	}
	first := call.Rows[0].Key
	few := len(call.Rows) <= smallAttempt
	clear(call.Rows)
	if cap(call.Rows) > smallAttempt {
		call.Rows, call.places = nil, nil
	}
	if few && s.borrows() {
		return s.borrowNeighbours(first)
	}
	return nil
}

// Prefetches implements Tx.
func (s *session) Prefetches() bool { return true }

func (s *session) extendPrefetch(wanted []keys.Key) []keys.Key {
	return s.prefetcher.extend(wanted, &s.g.cache, s.at)
}

func (s *session) peek(rows []recent.Row) error { return s.fill(rows) }

func (s *session) scan(q *store.Scan, filter []byte) (store.Page, error) {
	if err := s.proceed(0); err != nil {
		return store.Page{}, err
	}
	if page, ok := s.forecasts.page(q, s.at); ok {
		return page, nil
	}
	if q.Span.Narrow {
		if err := governor.BeginUncounted(s.ctx); err != nil {
			return store.Page{}, err
		}
		if page, refusal := s.scanOwnStore(q); refusal == store.Answered {
			return page, nil
		}
	}
	asked := *q
	asked.Buckets = q.Unread(s.at)
	pages, err := s.readPages(&asked, filter, false)
	if err != nil {
		return store.Page{}, err
	}
	return q.Continue(pages), nil
}

func (s *session) scanOwnStore(q *store.Scan) (store.Page, store.Refusal) {
	defer governor.EndUncounted()
	return s.g.store.Scan(q, s.at)
}

// readPages asks the stores for a page each, or for one of each bucket.
func (s *session) readPages(q *store.Scan, filter []byte, byBucket bool) ([]store.Page, error) {
	if q.Buckets.Empty() {
		return nil, nil
	}
	call := s.readCall()
	call.Rows, call.Scan, call.Filter, call.ByBucket = call.Rows[:0], q, filter, byBucket
	if err := s.readPage(call); err != nil {
		return nil, err
	}
	pages := call.Pages
	call.Pages = nil
	return pages, nil
}

func (s *session) borrows() bool { return s.g.siteLacksRows.Load() }

func (s *session) readPage(call *readCall) error {
	if !call.Scan.Long() {
		return s.read(call)
	}
	return governor.ReadPage(s.ctx, func() error { return s.read(call) })
}

func (s *session) readCall() *readCall {
	if s.reading == nil {
		s.reading = new(readCall)
	}
	s.reading.Scan = nil
	return s.reading
}

func (s *session) read(call *readCall) error {
	call.At, call.Deadline = s.at, s.readDeadline()
	if call.Done == nil {
		call.Done = s.parker.Unpark
	}
	if err := s.call(call); err != nil {
		return err
	}
	if errors.Is(call.Err, store.ErrTooMuch) {
		call.Rows, call.places = nil, nil
	}
	return s.readError(call.Err)
}

func (s *session) readDeadline() time.Duration {
	deadline := s.deadline()
	if s.g.stall.stalled.Load() {
		deadline = min(deadline, max(s.due(), s.g.env.Now()+leastStep))
	}
	if s.opts.MaxLag != 0 {
		deadline = min(deadline, s.g.env.Now()+s.opts.MaxLag)
	}
	return deadline
}

// readError returns what the attempt is told of a store.Read's Err.
func (s *session) readError(err error) error {
	switch {
	case errors.Is(err, store.ErrTooOld):
		return errSnapshotLost
	case errors.Is(err, store.ErrTooMuch):
		return errTooMuch
	case err != nil:
		return s.g.unavailable("read the rows")
	}
	return nil
}

func (s *session) proceed(int) error {
	if s.ctx.Err() != nil {
		return cancelled(s.ctx)
	}
	if s.actIfOverdue(); s.hasWrites() || s.oneMessage {
		return s.checkAge()
	}
	return nil
}

func (s *session) checkAge() error {
	if age := s.g.env.Now() - s.began; age > MaxAge+AgeGrace {
		return pgerr.New(pgerr.LimitExceeded, "a transaction may stay open for %v, and this one began %v ago", MaxAge, age.Round(time.Second))
	}
	return nil
}
