package txn

import (
	"bytes"
	"slices"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

// A transaction that has conflicted is told so at once. Its retry then asks for a reservation of all that the
// last attempt touched, and takes its snapshot when that is granted. The request and the question for a fresh
// snapshot share one round trip, and a client that does not come back has kept nobody waiting.

const (
	// interactiveLease has room for the one second that the contract allows an attempt.
	interactiveLease = 1100 * time.Millisecond
	// A client whose last try took longer gets the lease that it needs, up to longestLease. A commit that meets
	// two of those is still answered within 10 s. One that is slower still, and has lost twice on the same rows,
	// gets explicit locks on those that it writes.
	longestLease = 4 * time.Second
	// The lease of a one-message transaction is oneMessageLease, and twice what its last attempt took.
	oneMessageLease = 400 * time.Millisecond
	// A one-message transaction counts as older by oneMessageHeadStart. Its client expects an answer in a round trip
	// or two, and interactive ones may have been in line for seconds. They wait at most that much longer.
	oneMessageHeadStart = 5 * time.Second
	// Its request may be refused for the length of the line only within failFastWithin, since 53000 is promised to come early.
	failFastWithin = 2 * time.Second

	// retryWait is how long one statement waits for a retry's turn. After that it goes ahead without. One that has lost already
	// has nothing left to do, and waits for failingWait. Five tries have at least three of each, which must outlast a line of a minute.
	retryWait, failingWait = answerLimit - leastStep, answerLimit - leastStep/4
	// keepPlaceFor is how long a client may stay away between two tries.
	keepPlaceFor = time.Minute
	// comeBackWithin is how long a turn is kept for a client that is between two tries.
	comeBackWithin = 100 * time.Millisecond

	// Definitions are reserved only for a client's last try of the five that it is promised, or when schema changes
	// have aborted it again and again. Otherwise a schema change would wait for every client that retries.
	lastTry, triesAgainstSchema = 5, 3
	// maxForeseen bounds a written value that goes with a lock request, so that others' filters can be tried on it.
	maxForeseen = 512
)

// place is a client's place among those who want the same rows. It outlasts a 40001.
type place struct {
	// age is when it first tried, or 0.
	age clock.Timestamp
	// tries counts its failures, the last of which was at failed.
	tries  int
	failed time.Duration
	// lostAgain says that the last two of them touched some of the same rows, or asked for the same range.
	lostAgain bool
	// floor is the least snapshot that shows what it last conflicted with.
	floor clock.Timestamp
	// opening is the fingerprint of the last try's first statement, and took how long that try ran.
	opening uint64
	took    time.Duration
	// outset is what it read first, checked or not.
	outset outset
	// touched is what to reserve for the next try, if anything, and lease for how long. slow is as in a LockRequest.
	touched []lock.Lock
	lease   time.Duration
	slow    bool
	// wider is what guess adds to touched.
	guess    guess
	wider    []lock.Lock
	exposure exposure
	// verySlow says that the last try outlasted every lease. touched then has only the rows that it wrote or locked.
	verySlow bool
	// large says that the last try read too much, so that touched lacks some of what it was checked for, and readsUnreserved that wider does too.
	large, readsUnreserved bool
	// surveyOutrun says that a survey could not keep up with its table's writers, and so would not in another try.
	surveyOutrun bool
	// missedTurn says that the present try has gone ahead without that.
	missedTurn bool
	// lastRows has the keys of touched, if the present try was not taken for the retry and has yet to write one of them.
	lastRows map[string]bool
	// outlastsMemory says that a one-message attempt was too old for its adjudicator by its own length.
	outlastsMemory bool
	// kept, if not 0, is the lock request that keeps its turn until the next try has made its own.
	kept uint64
}

// takePlace readies the place for the next transaction. Between two tries a client may ping, read, or ask
// tidewater.outcome, so its place is set aside for one that cannot be the retry.
func (s *session) takePlace(mayBeRetry bool) {
	if s.aside.tries > 0 {
		s.place, s.aside = s.aside, place{}
	}
	if s.place.tries == 0 || s.place.isHopeless() || s.g.env.Now() > s.place.failed+keepPlaceFor {
		s.place = place{}
	}
	if !mayBeRetry {
		s.place, s.aside = place{}, s.place
	}
}

// lose records that the attempt is aborted, and gives up its locks. If it did not get as far as its commit,
// then what earlier attempts touched is still to be reserved too.
func (s *session) lose(verdict adjudicator.Verdict, complete bool) {
	p := &s.place
	took := s.took - s.locks.waitedInAll
	if verdict.Ruling != adjudicator.SchemaChanged && s.hadItsTurn(took) {
		s.noteStrays(&p.guess, p.touched)
		p.guess.widen(tablesToItself)
	} else {
		p.guess.breadth = min(p.guess.breadth, wholeTables) // A lock on some other row may never end.
	}
	if complete && s.submitting.stageFailed() && s.opts.Fingerprint == p.opening {
		took = max(took, p.took) // It has not sent all its pieces, so the next try needs no less time than the last.
	}
	outset := s.outset()
	isAnother := !s.oneMessage && !outset.mayRepeat(p.outset)
	if isAnother || s.opts.Fingerprint != p.opening {
		p.exposure = exposure{}
	}
	if isAnother && took > interactiveLease {
		p.guess = guess{} // It would keep a table's writers waiting for seconds.
	}
	asksTheSame := s.opts.Fingerprint == p.opening && outset.asked != reach{} && outset.asked == p.outset.asked
	keptRows := p.wantsTurn() && (p.verySlow || took <= p.lease)
	p.tries, p.failed, p.floor = p.tries+1, s.g.env.Now(), max(p.floor, verdict.Floor)
	p.opening, p.outset, p.took = s.opts.Fingerprint, outset, took
	s.releaseLocks()

	var set lock.Set
	before := p.touched
	for i := 0; !complete && i < len(before); i++ {
		set.Add(before[i])
	}
	p.touched, p.large, p.readsUnreserved = nil, false, false
	wasVerySlow := p.verySlow
	p.chooseLease(s.oneMessage)
	metChange := verdict.Ruling == adjudicator.SchemaChanged && !s.writesSchema()
	withSchema := p.tries+1 >= lastTry || metChange && p.tries+1 >= triesAgainstSchema
	if !metChange || s.needsRowsAfterChange() {
		p.large = s.addTouched(&set, s.readsTooMuchToReserve()) && !metChange
	}
	if withSchema {
		s.addDefinitions(&set)
	}
	if p.touched = set.Locks; p.verySlow {
		p.touched = onWrittenRows(p.touched)
	}
	p.lostAgain = (shareRows(before, p.touched) || asksTheSame) && wasVerySlow == p.verySlow
	if exposed := s.chooseWider(); !exposed {
		p.exposure = exposure{}
	} else if verdict.Ruling == adjudicator.Conflict {
		p.exposure.losses++
		p.exposure.toBlame = p.exposure.toBlame || p.tries > 1 && !p.missedTurn && (keptRows || !shareRows(before, p.touched))
	}
}

// hadItsTurn reports whether a try that took so long has had all that was guessed for it, up to its end. If it has lost, the guess was too narrow.
func (s *session) hadItsTurn(took time.Duration) bool {
	switch p := &s.place; {
	case p.tries == 0, p.missedTurn, took > p.lease:
		return false
	case len(p.touched)+len(p.wider) == 0:
		return s.opts.Fingerprint == p.opening
	default:
		return !p.verySlow
	}
}

// onWrittenRows returns explicit locks for the rows of the user's tables that are to be written or locked. Whoever may write a row could
// lock it in any case. But one scan must not stop all of a table's writers, nor any role those of the database's own tables.
func onWrittenRows(locks []lock.Lock) (written []lock.Lock) {
	for _, l := range locks {
		if l.Mode == lock.Exclusive && l.Table() >= keys.FirstUserTable {
			written = append(written, lock.Lock{Mode: l.Mode, Key: l.Key, Span: l.Span})
		}
	}
	return written
}

// shareRows reports whether two sets of locks have a key in common, or spans of the same table.
func shareRows(a, b []lock.Lock) bool {
	type scope struct {
		table keys.Table
		key   string
	}
	inA := make(map[scope]bool, len(a))
	for i := range a {
		inA[scope{a[i].Table(), string(a[i].Key)}] = true
	}
	return slices.ContainsFunc(b, func(l lock.Lock) bool { return inA[scope{l.Table(), string(l.Key)}] })
}

// needsRowsAfterChange reports whether to reserve the rows of an attempt that a schema change has aborted. All on a
// table meet its change at once, and need have no quarrel with each other.
func (s *session) needsRowsAfterChange() bool {
	switch next := s.place.tries + 1; {
	case !s.oneMessage:
		return true // If there is a line, it has no try to spare.
	case next == triesAgainstSchema:
		return s.submitting.Program == nil // A rerun settles any conflict over rows.
	default:
		return next > triesAgainstSchema // The lease of its definitions has run out while its commit waited for rows.
	}
}

// chooseLease sets the lease for the next try.
func (p *place) chooseLease(oneMessage bool) {
	switch p.slow = !oneMessage && p.took > interactiveLease; {
	case oneMessage:
		p.lease = oneMessageLease + 2*p.took
	case p.slow:
		// The margin grows with the tries, since attempts do not all take equally long.
		p.lease = min(p.took+p.took*time.Duration(p.tries)/4, longestLease)
	default:
		p.lease = interactiveLease
	}
	p.verySlow = p.took > p.lease
}

func (a *attempt) writesSchema() bool {
	for i := range a.rows {
		if r := &a.rows[i]; r.op != 0 && r.Key.Table() == keys.SchemaTable {
			return true
		}
	}
	return false
}

// addTouched adds locks, with their own memory, for all that the attempt is checked for. It leaves out its
// name, or the client could not ask what became of it, and the definitions that it only read. It reports whether it
// has also left out rows that were only read, as it does for a large one.
func (s *session) addTouched(set *lock.Set, large bool) (leftOut bool) {
	isolation := s.opts.Isolation
	// Rows that it would not wait for, or only adds to, are probably not what it has lost over, unless it keeps losing.
	keepsLosing := s.place.guess.breadth >= askedRanges
	for i := range s.rows {
		r := &s.rows[i]
		switch table := r.Key.Table(); {
		case !r.checked(isolation) || table == keys.NameTable || s.onlyDraws(r.Key):
		case !keepsLosing && (r.tried || s.addsInLargeCommit(r)):
		case r.lock >= noKeyUpdate:
			set.Add(lock.Lock{Mode: lock.Exclusive, Key: bytes.Clone(r.Key)})
		case r.op != 0 && len(r.written) <= maxForeseen && len(s.rows) <= maxBrought:
			set.Add(lock.ForWrite(keys.Write{Key: bytes.Clone(r.Key), Value: bytes.Clone(r.written), Changed: r.wrote}))
		case r.op != 0:
			set.Add(lock.Lock{Mode: lock.Exclusive, Key: bytes.Clone(r.Key)})
		case large && table >= keys.FirstUserTable && len(r.Key.Columns()) > 0: // A key with no columns is no row, but a build's status.
			leftOut = true
		case table != keys.SchemaTable:
			set.Add(lock.Lock{Key: bytes.Clone(r.Key), Columns: r.checkedColumns(isolation)})
		}
	}
	s.addOverflowed(set)
	var onlyRead map[keys.Table]bool
	if large {
		onlyRead = s.tablesOnlyRead()
	}
	for i := range s.spans {
		switch read := &s.spans[i]; {
		case read.skims != nil || !read.checked(isolation):
		case onlyRead[read.span.Table]:
			leftOut = true
		default:
			set.Add(read.lock())
		}
	}
	return leftOut
}

// addsInLargeCommit reports whether a commit that goes in pieces sends a delta for the row, so that its other writers do not abort it.
// Such a row is often a hot total, and to reserve it would stop all of those for as long as the pieces travel.
func (s *session) addsInLargeCommit(r *row) bool {
	return s.log != nil && r.lock == unlocked && s.sendsDeltas(s.opts.Isolation, nil) && s.commutative(r)
}

// addDefinitions adds locks for what the attempt was planned for.
func (s *session) addDefinitions(set *lock.Set) {
	for i := range s.rows {
		if r := &s.rows[i]; r.op == 0 && r.Key.Table() == keys.SchemaTable && r.checked(s.opts.Isolation) {
			set.Add(lock.Lock{Key: bytes.Clone(r.Key), Columns: r.checkedColumns(s.opts.Isolation)})
		}
	}
	for _, d := range s.relies {
		set.Add(lock.Lock{Key: d.Key()})
	}
}

func (read *spanRead) lock() lock.Lock {
	l := lock.Lock{Span: &conflict.Predicate{Span: read.span, Used: read.use.columns()}}
	if read.filter != nil && read.kept != keptNothing {
		l.Filter = read.filter
		for _, r := range read.rows {
			l.Span.Matched = append(l.Span.Matched, recent.Row{Key: bytes.Clone(r.Key)})
		}
	}
	return l
}

// wantsTurn reports whether there is something to reserve for the next try.
func (p *place) wantsTurn() bool {
	return len(p.touched)+len(p.wider) > 0 && (!p.verySlow || p.lostAgain)
}

// hasLockedTurn reports whether the transaction has the locks of a very slow retry, and none that its client has asked for.
func (s *session) hasLockedTurn() bool {
	return s.place.verySlow && s.locks.asked && len(s.locks.rows) == 0
}

// askForTurn sends a retry's lock request, unless it needs none or has had one granted.
func (s *session) askForTurn(r adjudicator.LockRequest, longest time.Duration) *lockCall {
	if !s.place.wantsTurn() || s.locks.asked || s.g.trouble(true) != "" {
		return nil
	}
	r.Locks, r.Turn, r.Explicit = slices.Concat(s.place.touched, s.place.wider), s.place.took, s.place.verySlow && !r.KeepsPlace
	r.Slow, r.FailFast = s.place.slow, s.oneMessage && s.Waited() < failFastWithin
	call := s.requestLocks(r, s.turnLimit(longest))
	if s.place.kept != 0 {
		s.unlock(&adjudicator.Unlock{ID: s.place.kept})
		s.place.kept = 0
	}
	return call
}

// turnLimit returns how long the statement may have waited in all, when it gives up waiting for a turn.
func (s *session) turnLimit(longest time.Duration) time.Duration {
	if s.inOvertime() {
		return leastStep
	}
	if s.held.act != nil {
		return s.waited + s.locks.waited + holdBackFor
	}
	if s.oneMessage {
		// It cannot go on without its turn, and once it is in line it is too late to refuse it. So it waits as for a lock.
		return max(s.lockLimit(), lockLimit(0, s.worked()))
	}
	wait := longest - s.worked()
	if s.opts.LockTimeout > 0 {
		wait = min(wait, s.lockLimit())
	}
	if left, ok := timeLeft(s.ctx); ok {
		// Several statements may be in one request, which has only one answer's time.
		wait = min(wait, s.waited+s.locks.waited+left+longest-waitTimeout)
	}
	return wait
}

// startInteractive begins an interactive transaction. A retry asks for the rows of its first statement together with
// those of its last try, so that it holds none while it waits.
func (s *session) startInteractive() error {
	p := &s.place
	if p.lastRows = nil; p.age == 0 {
		p.age = s.g.Now()
	}
	st, first := s.scout(s.opts.FirstLocks)
	if !p.isResumed(s.opts.Fingerprint, first) {
		if p.missedTurn = p.wantsTurn(); p.missedTurn && !p.slow {
			p.lastRows = userRows(p.touched)
		}
		return s.startLocking(st, first)
	}
	if first != nil {
		p.add(first.waits)
	}
	return s.startInTurn(true, false)
}

// isResumed reports whether to reserve what the last try touched. A client need not try again, and a pool gives its
// connection to others. So a transaction that begins otherwise is taken for the retry only after a second loss
// on the same rows, and never for explicit locks.
func (p *place) isResumed(opening uint64, first *pass) bool {
	switch {
	case !p.wantsTurn():
		return false
	case p.lostAgain && !p.verySlow:
		return true
	case opening != p.opening:
		return false
	case first == nil || len(first.waits) == 0:
		return true
	}
	return slices.ContainsFunc(p.touched, func(l lock.Lock) bool {
		_, wanted := first.seen[string(l.Key)]
		return wanted
	})
}

// userRows returns the keys of the user's tables that some locks are on.
func userRows(locks []lock.Lock) map[string]bool {
	rows := map[string]bool{}
	for i := range locks {
		if l := &locks[i]; l.Key != nil && l.Table() >= keys.FirstUserTable {
			rows[string(l.Key)] = true
		}
	}
	return rows
}

// add has some rows reserved as well.
func (p *place) add(rows []lock.Lock) {
	set, has := lock.Set{Locks: slices.Clip(p.touched)}, wholeRows(p.touched)
	for _, l := range rows {
		if mode, ok := has[string(l.Key)]; !ok || mode < l.Mode {
			set.Add(l)
		}
	}
	p.touched = set.Locks
}

// startInTurn begins an attempt. If that is a retry, it first waits for its turn.
func (s *session) startInTurn(fresh, toCommit bool) error {
	call := s.askForTurn(adjudicator.LockRequest{Lease: s.place.lease}, retryWait)
	if call == nil {
		return s.start(s.place.floor, fresh, toCommit)
	}
	switch err := s.startWhenGranted(call, fresh, toCommit); {
	case err != nil:
		return err
	case call.granted():
	case s.oneMessage && call.reply.Outcome == 0:
		return s.lockTimeoutError()
	case s.oneMessage:
		return s.g.gaveUp()
	}
	s.place.missedTurn = !call.granted()
	return nil
}

// startWhenGranted begins an attempt once a lock request has ended, one way or another. The question for a fresh
// snapshot is put meanwhile.
func (s *session) startWhenGranted(call *lockCall, fresh, toCommit bool) error {
	if err := s.await(0, fresh && !s.fresh, toCommit); err != nil {
		return err
	}
	s.fresh = s.fresh || fresh
	if err := s.awaitLocks(call); err != nil {
		return err
	}
	return s.start(s.place.floor, fresh, toCommit)
}

// waitBeforeFailing keeps a client that has missed its turn in line for one more statement, before it is told of
// the conflict that followed. No statement may wait over 10 s, and only this way can five tries outlast a line
// of a minute. If its turn comes meanwhile, that is kept for long enough for its retry to begin. No writer need wait
// for that, since the retry takes its snapshot only after a grant of its own.
func (t *interactive) waitBeforeFailing() {
	if !t.place.missedTurn || t.place.verySlow {
		return
	}
	// Whatever ends the wait, the transaction has conflicted.
	call := t.askForTurn(adjudicator.LockRequest{Lease: comeBackWithin, KeepsPlace: true}, failingWait)
	if call != nil && t.awaitLocks(call) == nil && call.granted() {
		t.place.kept, t.locks.asked = call.ID, false
	}
}

// Write implements Tx. A try that was not taken for the retry shows here that it is one. It then stays in line for this statement
// too, or it would have one wait less than a line of a minute needs.
func (t *interactive) Write(op keys.Op, key keys.Key, value []byte) error {
	// One that locks has its own waits, and with NOWAIT must have none.
	if t.place.lastRows[string(key)] && !t.locked {
		if err := t.waitLate(); err != nil {
			return err
		}
	}
	if p := t.locks.pass; p != nil && p.written != nil {
		p.written[string(key)] = bytes.Clone(value)
	}
	return t.attempt.Write(op, key, value)
}

// waitLate waits for a turn that the attempt cannot use, since it has its snapshot, and passes that on at once.
func (t *interactive) waitLate() error {
	t.place.lastRows = nil
	call := t.askForTurn(adjudicator.LockRequest{Lease: comeBackWithin, KeepsPlace: true}, retryWait)
	if call == nil {
		return nil
	}
	if err := t.awaitLocks(call); err != nil {
		return err
	}
	t.unlock(&adjudicator.Unlock{ID: call.ID})
	t.locks.asked = false // It has still missed its turn: a line may form behind it before it ends.
	return nil
}

// wholeRows returns the rows that some locks cover. A lock on some columns, or for one value, does not count: it
// leaves the row to readers, who would then be in the way.
func wholeRows(locks []lock.Lock) map[string]lock.Mode {
	rows := make(map[string]lock.Mode, len(locks))
	for _, l := range locks {
		if l.Key != nil && l.Columns == keys.Whole && !l.Foreseen {
			rows[string(l.Key)] = max(l.Mode, rows[string(l.Key)])
		}
	}
	return rows
}
