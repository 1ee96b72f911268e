package txn

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/store"
)

// A survey is work that a schema change does on each row of a table by itself, such as the test of a constraint. A scan of a busy
// table would never pass its check, and to reserve it would stop the table's writers for as long as the scan takes. But such work
// can be brought up to date. So the scan is not checked. Just before the commit the snapshot moves to the frontier, and the work is
// done again for the rows that have changed. Only then does the table count as read, as of the new snapshot.
//
// That last check is an ordinary one, and safety rests on it alone. A reservation, for one round trip, lets it pass.
// See journal/surveys.md.

const (
	// The snapshot is moved until a move takes less than quickMove, or maxMoves times. The last move comes after those.
	quickMove, maxMoves = 30 * time.Millisecond, 8
	// maxFollowed bounds the changed keys of one table in one move.
	maxFollowed = 4 << 20
	// Writers may queue behind a survey's reservation, so it waits no longer than surveyWait for its turn. It then lets them
	// by, and asks again, up to maxSurveyTurns times.
	surveyWait, maxSurveyTurns = 400 * time.Millisecond, 12
	// Writers also wait while the commit is on its way, which for a large one is most of a second. A larger one reserves nothing,
	// unless it rewrites a table: an index can be built in batches instead, but a rewrite has no other way.
	maxReservedWrites, maxReservedBytes, largeSurveyLease = 200_000, 16 << 20, 1500 * time.Millisecond
)

// Surveyor reads the snapshot, overlaid by the attempt's writes, and records nothing. It serves one statement, or one commit.
type Surveyor interface {
	Get(key keys.Key, asOf Command) ([]byte, error)
	// Prefetch forgets what it fetched before.
	Prefetch(keys []keys.Key) error
	Scan(span keys.Span, opts ScanOptions, visit func(key keys.Key, value []byte) (bool, error)) error
	// StartsOver reports whether the transaction is tried again after a conflict, without its client's help.
	StartsOver() bool
	// Begin comes before the reads of a survey. The snapshot then stays where it is until CatchUp.
	Begin() SurveyID
	// End follows them, also after an error. The tables then count as read in full, as by a query, unless Stands is called.
	End(survey SurveyID, tables []keys.Table)
	// Stands comes before CatchUp, for each survey that has succeeded and has not been rolled back. Its watches answer for its reads.
	Stands(survey SurveyID)
	// ForbidNewRows makes the attempt conflict with any row that comes or goes in a table, at both levels, without reading it.
	ForbidNewRows(keys.Table)
	// CatchUp comes last before the commit, and is given the watches of all the surveys, in order. It returns their errors too.
	CatchUp(watches []Watch) error

	// TakesPieces reports whether the cluster takes large commits in pieces just now, and WholeWrites how many writes make one large.
	TakesPieces() bool
	WholeWrites() int
	// UsePieces has the attempt's writes go in pieces if they can, however few they are. So they yield to others' commits.
	// overwrites says that they may replace what others have written since the snapshot, which spares reading each key.
	UsePieces(overwrites bool)
	// AssumeAbsent follows UsePieces, and names tables that were empty at a time. The caller is going to write each of their keys that it
	// reads. So those read as absent at no cost, and the check of the pieces, which reads them anyway, goes back to that time.
	AssumeAbsent(tables []keys.Table, emptyAt clock.Timestamp)

	// Copying runs a query whose rows go into a new table, and nowhere else.
	Copying(query func())
	// ExemptCopies comes before the commit of a transaction that has altered no definition. It spares those queries' reads the
	// check, unless the transaction changes an older table: see copies.go.
	ExemptCopies(tables Tables) error
}

// SurveyID numbers the surveys of an attempt, from 1.
type SurveyID int

// Watch is a table on which a survey's work rests.
type Watch struct {
	Table keys.Table
	// Use is what the work has used of each row.
	Use *Use
	// Fills are the new tables and indexes that the work has written.
	Fills []keys.Table
	// Rewrites says that the first of the Fills takes the Table's place.
	Rewrites bool
	// Removed is given the former values of the rows that have changed or gone. After that, Added is given the present values of those
	// that have changed or come. Either may be nil.
	Removed, Added func(rows []recent.Row) error
	// Derived is set if the Table is among the Fills of an earlier watch, which alone changes it. It returns the former and the
	// present values of the rows that have changed since its last call.
	Derived func() (was, is []recent.Row)
}

// ErrCannotFollow, from a watch, makes a change of a watched row a conflict.
var ErrCannotFollow = errors.New("a survey cannot follow a change of its table")

// Surveyor implements Tx.
func (a *attempt) Surveyor() Surveyor {
	if s, atGateway := a.backing.(*session); atGateway {
		return &surveyor{s: s}
	}
	return nil
}

type surveyor struct {
	s          *session
	prefetched map[string][]byte
	absent     []keys.Table
}

func (v *surveyor) StartsOver() bool { return v.s.oneMessage }

func (v *surveyor) TakesPieces() bool { return v.s.g.hasOneAdjudicator() }

func (v *surveyor) WholeWrites() int { return v.s.g.Sizes.WholeWrites }

func (v *surveyor) UsePieces(overwrites bool) {
	if v.s.log == nil && v.TakesPieces() {
		v.s.beginOverflow()
		v.s.overwrites = overwrites
	}
}

func (v *surveyor) AssumeAbsent(tables []keys.Table, emptyAt clock.Timestamp) {
	if v.s.log != nil && !v.s.overwrites && emptyAt != 0 {
		v.absent, v.s.stagedSince = tables, emptyAt
	}
}

func (v *surveyor) Begin() SurveyID {
	a := &v.s.attempt
	a.pinned, a.surveys, a.needsGateway = a.pinned+1, a.surveys+1, true
	return SurveyID(a.surveys)
}

func (v *surveyor) End(survey SurveyID, tables []keys.Table) {
	a := &v.s.attempt
	for _, table := range tables {
		a.spans = append(a.spans, spanRead{span: keys.Span{Table: table}, survey: survey, covered: cmp.Or(a.surveyed[table], wholeTable)})
	}
}

func (v *surveyor) Stands(survey SurveyID) {
	v.s.spans = slices.DeleteFunc(v.s.spans, func(read spanRead) bool { return read.survey == survey })
}

func (v *surveyor) ForbidNewRows(table keys.Table) {
	v.s.needsGateway = true
	v.s.readSpan(spanRead{span: keys.Span{Table: table}, guarded: true, use: Existence}, false)
}

func (v *surveyor) Get(key keys.Key, asOf Command) ([]byte, error) {
	if value, ok := v.s.Own(key, asOf); ok {
		return value, nil
	}
	if w, found, err := v.s.overflowedQuietly(key, asOf); found || err != nil {
		return w.Value, err
	}
	if value, ok := v.prefetched[string(key)]; ok || slices.Contains(v.absent, key.Table()) {
		return value, nil
	}
	one := []recent.Row{{Key: bytes.Clone(key)}}
	err := v.s.fill(one)
	return one[0].Value, err
}

func (v *surveyor) Prefetch(wanted []keys.Key) error {
	wanted = slices.DeleteFunc(slices.Clone(wanted), func(key keys.Key) bool { return slices.Contains(v.absent, key.Table()) })
	v.prefetched = make(map[string][]byte, len(wanted))
	var rows []recent.Row
	for _, key := range wanted {
		if _, twice := v.prefetched[string(key)]; !twice {
			v.prefetched[string(key)], rows = nil, append(rows, recent.Row{Key: bytes.Clone(key)})
		}
	}
	if err := v.s.fillWithin(rows, maxPrefetchBytes); err != nil {
		if v.prefetched = nil; err != errTooMuch {
			return err
		}
		return nil
	}
	for _, r := range rows {
		v.prefetched[string(r.Key)] = r.Value
	}
	return nil
}

func (v *surveyor) Scan(span keys.Span, opts ScanOptions, visit func(keys.Key, []byte) (bool, error)) error {
	a := &v.s.attempt
	span.Start, span.End = bytes.Clone(span.Start), bytes.Clone(span.End)
	whole := store.Scan{Span: span, Buckets: span.Buckets(), Reverse: opts.Reverse, Limit: firstPage}
	if opts.Expect > 0 {
		whole.Limit = min(opts.Expect+1, lastPage)
	}
	// None of its rows is kept for a rerun, and none counts against those of other scans.
	defer func(brought int) { a.brought = brought }(a.brought)
	a.brought, opts.Mode, opts.Leads = maxBrought, Plain, false
	count := 0
	err := a.visitPages(whole, opts, new(spanRead), new(foundRows), func(key keys.Key, value []byte) (bool, error) {
		count++
		v.s.yield()
		return visit(key, value)
	})
	if a.surveyed == nil {
		a.surveyed = map[keys.Table]int{}
	}
	a.surveyed[span.Table] = max(a.surveyed[span.Table], count)
	return err
}

func (v *surveyor) CatchUp(watches []Watch) error {
	s := v.s
	if s.oneMessage && !s.fresh && s.opts.Isolation == RepeatableRead {
		return errNeedFresh // It would be told so anyway, but with the tables reserved.
	}
	err := v.follow(s.withoutUsedFills(watches))
	s.spans = append(s.spans, s.readsOf(watches)...)
	if err == ErrCannotFollow {
		s.place.surveyOutrun = true
		return s.abort(errConflict)
	}
	return err
}

// readsOf returns what watches have read of the tables that others can write. If those have few rows, a retry has them reserved like any other reads.
func (a *attempt) readsOf(watches []Watch) (reads []spanRead) {
	counted, rows := map[keys.Table]bool{}, 0
	for _, w := range watches {
		if w.Derived != nil {
			continue
		}
		read := spanRead{span: keys.Span{Table: w.Table}, guarded: true, use: w.Use}
		if !counted[w.Table] {
			counted[w.Table], read.covered = true, a.surveyed[w.Table]
		}
		reads, rows = append(reads, read), rows+read.covered
	}
	for i := 0; i < len(reads) && rows > maxReservedReads; i++ {
		reads[i].covered = wholeTable // Also that of a foreign key's parents, which were not counted.
	}
	return reads
}

// follow moves the snapshot as far as it can, with the watched tables reserved for the last move.
func (v *surveyor) follow(watches []Watch) error {
	s := v.s
	if !s.mayMoveSnapshot(s.surveys) || s.locks.pass != nil {
		return nil // Something else rests on this very snapshot.
	}
	for range maxSurveyTurns {
		if moved, err := v.approach(watches); !moved || err != nil {
			return err
		}
		if s.commitSize() > 1 && !slices.ContainsFunc(watches, func(w Watch) bool { return w.Rewrites }) {
			s.place.surveyOutrun = true
			break
		}
		call := s.requestLocks(s.surveyReservation(watches), s.waited+s.locks.waited+surveyWait)
		if err := s.awaitLocks(call); err != nil {
			return err
		}
		if call.granted() {
			_, err := v.move(watches)
			if err != nil {
				s.unlock(&adjudicator.Unlock{ID: call.ID}) // The attempt may be made again, with all its scans.
			}
			return err
		}
	}
	return nil // The commit is tried without a reservation.
}

// approach moves the snapshot until little is left to do.
func (v *surveyor) approach(watches []Watch) (moved bool, err error) {
	for range maxMoves {
		began := v.s.g.env.Now()
		if moved, err = v.move(watches); !moved || err != nil || v.s.g.env.Now()-began < quickMove {
			break
		}
	}
	return moved, err
}

// commitSize returns the size of the attempt's writes, in units of maxReservedWrites or maxReservedBytes, rounded up.
func (a *attempt) commitSize() int {
	return 1 + max((a.writes+a.spilled-1)/maxReservedWrites, (a.writeBytes-1)/maxReservedBytes)
}

func (s *session) surveyReservation(watches []Watch) adjudicator.LockRequest {
	var set lock.Set
	for _, read := range s.readsOf(watches) {
		set.Add(read.lock())
	}
	if s.weight() > bulkWeight {
		return adjudicator.LockRequest{Locks: set.Locks, Lease: min(time.Duration(s.commitSize())*largeSurveyLease, longestLease)}
	}
	return adjudicator.LockRequest{Locks: set.Locks, Lease: oneMessageLease}
}

// withoutUsedFills makes any change a conflict for a watch whose Fills the transaction has gone on to read. What it
// found there would be outdated by the change.
func (s *session) withoutUsedFills(watches []Watch) []Watch {
	read := map[keys.Table]bool{}
	for i := range s.spans {
		read[s.spans[i].span.Table] = true
	}
	for i := range s.rows {
		// A survey writes each key once. Any other use of one is the transaction's own.
		if r := &s.rows[i]; r.read || r.uses > 1 {
			read[r.Key.Table()] = true
		}
	}
	for id, t := range s.tables {
		read[id] = read[id] || t.reused
	}
	watches, refuse := slices.Clone(watches), func([]recent.Row) error { return ErrCannotFollow }
	for i := range watches {
		if w := &watches[i]; slices.ContainsFunc(w.Fills, func(id keys.Table) bool { return read[id] }) {
			w.Removed, w.Added = refuse, refuse
		}
	}
	return watches
}

// move takes the snapshot to the frontier, and the surveys with it. The snapshot stays if the transaction's recorded reads
// do not hold there, or the logs no longer say what has changed. The commit's own check then decides.
func (v *surveyor) move(watches []Watch) (moved bool, err error) {
	s, from := v.s, v.s.at
	s.at = s.g.frontier()
	s.checkPin.Store(int64(s.at))
	defer s.checkPin.Store(0)
	outdated, err := s.changedSince(from, s.opts.Isolation, forCommit)
	changed := make([][]recent.Row, len(watches))
	for i := 0; i < len(watches) && !outdated && err == nil; i++ {
		changed[i], err = s.changedKeys(watches[i], from)
	}
	if err != nil && pgerr.From(err).Code == pgerr.SnapshotTooOld {
		outdated, err = true, nil
	}
	if outdated || err != nil {
		s.at = from
		return false, err
	}
	if v.prefetched = nil; s.at > from {
		err = s.refresh()
	}
	for i := 0; i < len(watches) && err == nil; i++ {
		err = s.show(watches[i], changed[i], from)
	}
	if err == errVersionLost {
		err = errSnapshotLost
	}
	s.pin.Store(int64(s.at))
	return true, err
}

// changedKeys returns, in order, the keys of the rows in which commits above since have changed what a watch has used.
func (s *session) changedKeys(w Watch, since clock.Timestamp) ([]recent.Row, error) {
	changed := map[string]bool{}
	if w.Derived != nil {
		return nil, nil
	}
	err := s.eachWriteOf(w.Table, since, func(writes []keys.Write) error {
		for _, write := range writes {
			if write.Key.Table() == w.Table && w.Use.columns().Meets(write.Changed) {
				changed[string(write.Key)] = true
			}
		}
		if len(changed) > maxFollowed {
			return ErrCannotFollow
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	rows := make([]recent.Row, 0, len(changed))
	for _, key := range slices.Sorted(maps.Keys(changed)) {
		rows = append(rows, recent.Row{Key: keys.Key(key)})
	}
	return rows, nil
}

// show gives a watch the rows that have changed, as they were at since and as they are.
func (s *session) show(w Watch, changed []recent.Row, since clock.Timestamp) error {
	was, is := changed, changed
	if w.Derived != nil {
		was, is = w.Derived()
	}
	inBatches := func(rows []recent.Row, at clock.Timestamp, take func([]recent.Row) error) (err error) {
		for ; len(rows) > 0 && take != nil && err == nil; rows = rows[min(len(rows), recheckBatch):] {
			batch := slices.Clone(rows[:min(len(rows), recheckBatch)])
			if w.Derived == nil {
				err = s.fillAsOf(at, batch)
			}
			if batch = slices.DeleteFunc(batch, func(r recent.Row) bool { return r.Value == nil }); len(batch) > 0 && err == nil {
				err = take(batch)
			}
		}
		return err
	}
	if err := inBatches(was, since, w.Removed); err != nil {
		return err
	}
	return inBatches(is, s.at, w.Added)
}
