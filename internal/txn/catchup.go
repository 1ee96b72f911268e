package txn

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/recent"
)

// A request that is older than its adjudicator's memory is checked at the gateway up to the frontier [R4]. That is how a transaction
// outlives a hand-off, or runs for minutes. The stores do that at the cost of reading again all that was read. If that takes longer than
// an adjudicator remembers, the request is too old again, however often it is checked. So a slow check goes to the commit logs. Their
// cost is that of what was written meanwhile, which is less with every round.

const (
	// maxStoreTime is how long the stores are asked for one request. It is half of what an adjudicator remembers.
	maxStoreTime = 4 * time.Second
	// A request that is still too old after maxSlowChecks, each of over ordinaryWait, is not catching up.
	maxSlowChecks = 4
)

// catchUp is what one request's checks have in common.
type catchUp struct {
	// pinned is a snapshot that the stores keep, and at which all of the attempt's reads hold.
	pinned     clock.Timestamp
	spent      time.Duration
	slowChecks int
}

// checkAgain checks a request up to the frontier, so that an adjudicator need check it only from there.
func (s *session) checkAgain(r *adjudicator.Request, c *catchUp) (err error) {
	if c.slowChecks == maxSlowChecks {
		return pgerr.New(pgerr.LimitExceeded, "a commit may take %d long checks of its reads, and others wrote its tables faster than "+
			"those could follow; split the transaction into several", maxSlowChecks)
	}
	began := s.busyTime()
	if s.at = s.g.frontier(); !r.Aborted {
		r.Aborted, err = s.changedUpToFrontier(r, c)
	}
	took := s.busyTime() - began
	if c.spent += took; took > ordinaryWait {
		c.slowChecks++
	}
	r.Checked = s.at
	return err
}

// changedUpToFrontier may move s.at further. What it reports holds up to there.
func (s *session) changedUpToFrontier(r *adjudicator.Request, c *catchUp) (bool, error) {
	why := forCommit
	if r.Start == 0 {
		why = forNewStart
	}
	until := s.busyTime() + maxStoreTime - c.spent
	changed, err := s.changedInStores(r.Checked, s.submitting.checkedAt, why, func() error {
		if s.busyTime() >= until {
			return errSlowCheck
		}
		return nil
	})
	if err == errSlowCheck {
		s.at = s.g.frontier()
		changed, err = s.loggedSince(r.Checked, c.pinned, s.submitting.checkedAt)
		if err == nil || pgerr.From(err).Code != pgerr.SnapshotTooOld {
			return changed, err // The pin stays, since no store need have s.at any more.
		}
		return s.changedWithoutOldLogs(r, c, why)
	}
	// The old snapshot has stayed pinned meanwhile, since what a scan read is not all kept.
	c.pinned = s.at
	s.pin.Store(int64(s.at))
	return changed, err
}

// changedWithoutOldLogs has the stores make the whole check, since the logs have been trimmed. Those might be trimmed again by its end,
// so it follows them meanwhile.
func (s *session) changedWithoutOldLogs(r *adjudicator.Request, c *catchUp, why purpose) (bool, error) {
	s.at = s.g.frontier()
	s.checkPin.Store(int64(s.at))
	defer s.checkPin.Store(0)
	f := logFollower{session: s, upTo: s.at}
	changed, err := s.changedInStores(r.Checked, s.submitting.checkedAt, why, f.keepUp)
	c.pinned, s.at = s.at, f.upTo
	if s.pin.Store(int64(c.pinned)); err == errChanged {
		return true, nil
	}
	return changed, err
}

// logFollower checks the commits above the session's snapshot, while the stores are asked about those below.
type logFollower struct {
	*session
	// Invariant: no commit above the snapshot and up to upTo changes a read that holds at the snapshot.
	upTo clock.Timestamp
	// due is when it is to go on. It takes at most half of the time.
	due time.Duration
	// outrun says that the logs no longer reach back to upTo.
	outrun bool
}

// keepUp returns errChanged if it finds a conflict.
func (f *logFollower) keepUp() error {
	began, snapshot, frontier := f.g.env.Now(), f.at, f.g.frontier()
	if f.outrun || began < f.due || frontier == f.upTo {
		return nil
	}
	f.at = frontier
	changed, err := f.loggedSince(f.upTo, snapshot, f.submitting.checkedAt)
	f.at, f.due = snapshot, 2*f.g.env.Now()-began
	switch {
	case err != nil && pgerr.From(err).Code == pgerr.SnapshotTooOld:
		f.outrun = true
	case changed:
		return cmp.Or(err, errChanged)
	default:
		f.upTo = frontier
	}
	return nil
}

// tableReads is what is checked of one table.
type tableReads struct {
	// rows has the columns that must be unchanged, by key.
	rows  map[string]keys.ColumnMask
	spans []conflict.SpanRead
	// unlisted has the scans with a filter that have not kept the rows which matched it.
	unlisted map[*conflict.Predicate]bool
}

// loggedSince is changedSince by the commit logs, which have every write and what it changed. So it goes by an adjudicator's rules.
func (s *session) loggedSince(since, pinned clock.Timestamp, level Isolation) (bool, error) {
	byTable := s.readsByTable(since, level)
	for _, table := range slices.Sorted(maps.Keys(byTable)) {
		reads := byTable[table]
		holding := conflict.Holding(reads.spans)
		var doubts []doubt
		resolve := func() error {
			changed, err := s.anyMatched(doubts, pinned)
			if doubts = doubts[:0]; changed {
				return cmp.Or(err, errChanged)
			}
			return nil
		}
		err := s.eachWriteOf(table, since, func(writes []keys.Write) error {
			for _, w := range writes {
				if err := s.proceed(0); err != nil || reads.changedBy(w, holding(w.Key), &doubts) {
					return cmp.Or(err, errChanged)
				}
			}
			if len(doubts) < recheckBatch {
				return nil
			}
			return resolve()
		})
		if err == nil {
			err = resolve()
		}
		if err == errChanged {
			return true, nil
		} else if err != nil {
			return true, err
		}
	}
	return false, nil
}

// readsByTable leaves out the tables that have no write above since.
func (s *session) readsByTable(since clock.Timestamp, level Isolation) map[keys.Table]*tableReads {
	byTable := map[keys.Table]*tableReads{}
	of := func(table keys.Table) *tableReads {
		if byTable[table] == nil {
			byTable[table] = &tableReads{rows: map[string]keys.ColumnMask{}, unlisted: map[*conflict.Predicate]bool{}}
		}
		return byTable[table]
	}
	for _, r := range s.rowsToCheck(since, level) {
		rows, used := of(r.Key.Table()).rows, r.checkedColumns(level)
		if also, twice := rows[string(r.Key)]; twice { // A definition may have been read as a row too.
			used = used.Union(also)
		}
		rows[string(r.Key)] = used
	}
	for i := range s.spans {
		read := &s.spans[i]
		if !read.guarded && level != Serializable || s.g.written.Last(read.span.Table) <= since {
			continue
		}
		reads := of(read.span.Table)
		p := &conflict.Predicate{Span: read.span, Used: read.use.columns(), Match: read.match, Skipping: read.skipping(), Presence: read.presence}
		if read.kept != keptNothing {
			p.Matched = read.rows
		} else if p.Match != nil && p.Skipping == nil {
			reads.unlisted[p] = true
		}
		reads.spans = append(reads.spans, conflict.SpanRead{Predicate: p, AsOf: since})
	}
	return byTable
}

// doubt is a write that changes a scan's answer if its row matched before.
type doubt struct {
	key   keys.Key
	match keys.Match
}

// changedBy reports whether a write is sure to change its row's read, or that of a scan that holds it. It adds what it cannot tell to doubts.
func (t *tableReads) changedBy(w keys.Write, holding iter.Seq[*conflict.Predicate], doubts *[]doubt) bool {
	if used, checked := t.rows[string(w.Key)]; checked && used.Meets(w.Changed) {
		return true
	}
	for p := range holding {
		if p.ChangedBy(w.Key, w.Value, w.Changed) {
			return true
		}
		if t.unlisted[p] && p.Used.Meets(w.Changed) {
			*doubts = append(*doubts, doubt{w.Key, p.Match})
		}
	}
	return false
}

// anyMatched reports whether any of the rows matched its filter at a snapshot, or may have.
func (s *session) anyMatched(doubts []doubt, at clock.Timestamp) (bool, error) {
	for chunk := range slices.Chunk(doubts, recheckBatch) {
		older := make([]recent.Row, len(chunk))
		for i := range chunk {
			older[i].Key = chunk[i].key
		}
		if err := s.fillAsOf(at, older); err == errVersionLost {
			return true, nil
		} else if err != nil {
			return true, err
		}
		for i, was := range older {
			if was.Value != nil && chunk[i].match(was.Key, was.Value) {
				return true, nil
			}
		}
	}
	return false, nil
}
