package txn

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
)

// READ COMMITTED is snapshot isolation whose snapshot moves forward between statements, and whose writes lock their rows.
//
// It moves only past commits that leave alone all that the commit would be checked for: the writes, the locked rows and the guarded
// reads. So to an adjudicator the transaction is one at REPEATABLE READ that began with its last snapshot. The locks are what lets
// those checks pass, and as ever they only schedule: one that is lost costs 40001. journal/read-committed.md has the design.

// ByStatement is the Open of a transaction at ReadCommitted. Each statement that may write is to be run by Locking. Outside
// that, Claim and AwaitRivals do nothing, and a rival is a conflict.
type ByStatement interface {
	Open
	Shower
	// NextStatement takes this site's newest snapshot, unless a query or a schema change holds the present one. It reports whether that is another.
	// query is a hash of the statement and its arguments, or 0.
	NextStatement(query uint64) (moved bool, err error)
	// CatchUp follows that for a statement which is not run by Locking. It may wait for what was committed before the last lock was asked for.
	CatchUp() (moved bool, err error)
	// Withheld follows a statement whose client may not have seen the rows that it has returned.
	Withheld()
	// KeepSnapshot returns a Tx for a query that only reads, and stays in the present snapshot until release, while other statements go on.
	// That is a Shower too.
	KeepSnapshot() (_ Tx, release func())
	// Claim locks a row that is about to be updated or deleted.
	Claim(key keys.Key, mode ReadMode) error
	// ClaimFree locks a unique key that is about to be inserted.
	ClaimFree(key keys.Key) error
	// AwaitRivals waits for any open transaction that has written a row. The statement keeps no lock for that.
	AwaitRivals(row keys.Key) error
	// Overwrite comes before an update or a deletion, and gives 40001 if that would lose another's update.
	Overwrite(row keys.Key, o *Overwrite) error
	// Moved follows an update that has given its row another key, in a Layout.
	Moved(from keys.Key, o *Overwrite, to keys.Key, in Layout) error
	// Follows returns a timestamp at or above the commits of all the rows that it has read, and of its locks' earlier holders.
	Follows() clock.Timestamp
	// Grants counts its round trips for row locks.
	Grants() int
}

// maxClaimedFree is how many locks a transaction may have, and still lock what it inserts. A load would otherwise keep others
// out of whole ranges, and need memory for each of its rows.
const maxClaimedFree = 10_000

// readCommitted implements ByStatement.
type readCommitted struct {
	*interactive
	looks looks
	// query is that of the present statement.
	query uint64
	// arrivals is what movedrows.go has last found out.
	arrivals arrivals
	// behind, if not nil, is the question of an earlier statement's lock, whose answer the snapshot may lack: see afterlock.go.
	behind *freshQuestion
	// kept are the snapshots of its open queries, oldest first.
	kept []*keptSnapshot
	// newestRead is at or above the version of each row that it has read.
	newestRead clock.Timestamp
}

var errDeadlockDetected = &pgerr.Error{Code: "40P01", Message: "deadlock detected", Detail: "The statement would have waited for rows of a transaction that waits for this one."}

// beginByStatement is Begin at ReadCommitted.
func (s *session) beginByStatement() (Open, error) {
	t := &readCommitted{interactive: &s.open}
	t.session = s
	if first := s.opts.FirstLocks; first != nil {
		s.opts.FirstLocks = func(Tx) error { return first(t) }
	}
	if err := s.takeFirstSnapshot(); err != nil {
		return nil, err
	}
	t.looks.forgetLatest()
	return t, nil
}

// SetIsolation implements Open. A table's lock calls for no stricter level here, since later statements see all from before its grant.
func (t *readCommitted) SetIsolation(Isolation) {}

// NextStatement implements ByStatement.
func (t *readCommitted) NextStatement(query uint64) (moved bool, err error) {
	s := t.session
	t.query = query
	t.looks.keepLatest()
	if t.behind = nil; !s.mayMoveSnapshot(0) {
		return false, nil
	}
	if q := s.locks.question; q != nil && !q.isAnswered(s.g) { // That is asked first, so that it holds for the frontier below.
		t.behind = q
	}
	// A node that is cut off would show a loop that polls the same rows for ever.
	if _, recent := s.g.recent(s.opts.MaxStaleness); !recent {
		if err := s.await(0, false, false); err != nil {
			return false, err
		}
	}
	t.forgetPlainReads()
	from, to := s.at, s.g.frontier()
	if to <= from {
		return false, nil
	}
	s.at = to
	if changed, err := s.changedUnderStatement(from); changed || err != nil {
		if s.at = from; err == nil {
			err = s.abort(errConflict)
		}
		return false, err
	}
	s.dropFetched()
	s.pin.Store(int64(to))
	return true, nil
}

// A transaction with more than manyRows asks what others have written since its last statement, if that was within lately, and not after each of its own rows.
const manyRows, lately = 256, 2 * time.Second

// changedUnderStatement reports whether anything that the commit is checked for has changed above since. The new snapshot
// becomes the transaction's start, so what a constraint has read need hold only there.
func (s *session) changedUnderStatement(since clock.Timestamp) (bool, error) {
	if len(s.rows) > manyRows && s.at.Sub(since) < lately {
		changed, err := s.overflowWrittenSince(since)
		if !changed && err == nil {
			changed, err = s.loggedSince(since, since, ReadCommitted)
		}
		if err == nil || pgerr.From(err).Code != pgerr.SnapshotTooOld {
			return changed, err
		}
	}
	return s.changedSince(since, ReadCommitted, forNewStart)
}

// forgetPlainReads leaves of the earlier statements' reads those that the commit is checked for.
func (t *readCommitted) forgetPlainReads() {
	a := &t.attempt
	// One that has only read so far has left nothing that rests on the schema.
	onlyRead := a.Command() == Outset && len(t.locks.rows) == 0 && !a.drew() && len(t.kept) == 0
	if onlyRead {
		a.relies = nil
	}
	a.valueBytes, a.spanCount, a.spanBytes, a.brought, a.sorted = t.looks.earlier.bytes, 0, 0, 0, 0
	for i := range a.rows {
		r := &a.rows[i]
		r.guarded = r.guarded && !(onlyRead && r.Key.Table() == keys.SchemaTable)
		r.read, r.used, r.skimmedBy = r.guarded, r.guardedUse, nil
		a.valueBytes += len(r.Value)
	}
	a.spans = slices.DeleteFunc(a.spans, func(read spanRead) bool { return !read.guarded })
	for i := range a.spans {
		a.countSpan(&a.spans[i])
		a.brought += len(a.spans[i].rows)
	}
}

// Locking implements Open.
func (t *readCommitted) Locking(run func() error) error {
	err := t.interactive.Locking(func() error {
		t.looks.forgetLatest()
		if err := run(); err != nil || t.behind == nil || !t.readWithoutLock() {
			return err
		}
		return t.startOverCaughtUp()
	})
	if err != nil {
		t.looks.forgetLatest()
	}
	return err
}

// Claim implements ByStatement.
func (t *readCommitted) Claim(key keys.Key, mode ReadMode) error {
	p := t.locks.pass
	if i := t.find(key); p == nil || i >= 0 && t.rows[i].op == keys.Insert {
		return nil // Nobody else can see a row that it has inserted.
	}
	if len(t.locks.rows) >= maxLocked && !t.locks.has(key, mode.strength()) {
		key = anyRowOf(key.Table())
	}
	_, err := t.lockRow(key, mode.strength(), Wait)
	return err
}

// ClaimFree implements ByStatement.
func (t *readCommitted) ClaimFree(key keys.Key) error {
	if t.locks.pass == nil || t.WrittenSince(key, Outset) || len(t.locks.rows) >= maxClaimedFree && !t.locks.has(key, update) {
		return nil
	}
	_, err := t.lockRow(key, update, Wait)
	return err
}

// AwaitRivals implements ByStatement.
func (t *readCommitted) AwaitRivals(row keys.Key) error {
	p := t.locks.pass
	if p == nil || t.WrittenSince(row, Outset) || len(p.waits) >= maxClaimedFree {
		return nil
	}
	_, err := t.lockInPass(p, row, share, Wait)
	return err
}

// Follows implements ByStatement.
func (t *readCommitted) Follows() clock.Timestamp {
	if p := t.locks.pass; p != nil && !p.satisfied() {
		return max(t.at, t.locks.afterHolders) // If the pass stands, that is all that is known of those rows' holders.
	}
	return max(t.newestRead, t.locks.afterHolders)
}

// Grants implements ByStatement.
func (t *readCommitted) Grants() int { return t.locks.grants }

// noteVersion follows a read by key.
func (t *readCommitted) noteVersion(key keys.Key) {
	switch i := t.find(key); {
	case key.Table() < keys.FirstUserTable:
	case i >= 0:
		t.newestRead = max(t.newestRead, t.rows[i].Version)
	default:
		t.newestRead = t.at
	}
}

// constraint says how much of a row a constraint has relied on.
type constraint uint8

const (
	onNothing constraint = iota
	onExistence
	onColumns
)

// noteConstraint follows a Guard read.
func (t *readCommitted) noteConstraint(key keys.Key, use *Use) {
	i := t.find(key)
	switch {
	case i < 0:
	case use.columns() == keys.NoColumns:
		t.rows[i].constraint = max(t.rows[i].constraint, onExistence)
	default:
		t.rows[i].constraint = onColumns
	}
}

// unguard follows the undoing of a row's lock, of which so much is left. Others may now change the row, and that is no conflict.
func (r *row) unguard(left strength) {
	if left <= keyShare && r.command == Present && !r.overflowed && r.constraint != onColumns {
		r.guarded, r.guardedUse = left == keyShare || r.constraint == onExistence, keys.NoColumns
	}
}
