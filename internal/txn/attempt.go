package txn

import (
	"bytes"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/store"
)

const (
	// Up to smallAttempt rows are searched without an index, and their memory is used again.
	smallAttempt = 16

	// maxBrought bounds the rows that a request brings along for a rerun.
	maxBrought = 512
)

// backing is what an attempt reads: a snapshot at a gateway, or accepted values at an adjudicator.
type backing interface {
	// fill gives each row the version and the value of its key.
	fill(rows []recent.Row) error
	// fillWithin is fill, or errTooMuch if the values come to much more than maxBytes.
	fillWithin(rows []recent.Row, maxBytes int) error
	// peek is fill for rows that need not be checked.
	peek(rows []recent.Row) error
	// scan may leave out rows that do not match the filter.
	scan(q *store.Scan, filter []byte) (store.Page, error)
	// borrows reports whether each page of a scan takes a round trip to another site.
	borrows() bool
	// proceed reports whether an attempt that has taken so many steps may go on.
	proceed(steps int) error
	// reserve asks for more memory for the attempt, and release gives all of it back.
	reserve(bytes int) error
	release(bytes int)
	// lockRow reports whether a row can be locked, as far as it knows.
	lockRow(key keys.Key, st strength, policy LockPolicy) (bool, error)
	// locksNewRow reports whether a row that the attempt has inserted, at this place in its rows, is locked like any other.
	locksNewRow(i int) bool
	// unlockSince follows a return to a savepoint.
	unlockSince(Savepoint)
	// expectSkips returns how many rows SKIP LOCKED will probably pass over.
	expectSkips() int
	// loadsInBulk is Options.Bulk.
	loadsInBulk() bool
	Prefetches() bool
	NeedLocks() error
	MayCount() bool
	Snapshot() clock.Timestamp
	// readClock returns what the commit must be stamped above, and the time of day.
	readClock(began int64) (clock.Timestamp, int64)
	// extendPrefetch returns the keys to prefetch: those wanted, and any that are likely to be wanted next.
	extendPrefetch(wanted []keys.Key) []keys.Key
	Changes(after clock.Timestamp, limit int) ([]Commit, error)
	Version(key keys.Key) (clock.Timestamp, error)
	Outcomes(names ...string) (Committed, error)
}

// attempt implements Tx. It buffers the writes, and records what has to be checked.
type attempt struct {
	backing

	Buffer
	overflow

	spans  []spanRead
	relies []keys.Definition
	// writeBytes counts all bytes ever written, and ownBytes those of the database's own tables, which are never staged.
	writeBytes, ownBytes int
	footprint
	order
	// locked says that something was read for update, locksRows that this was a user's row, and triesLocks that it has used NOWAIT or SKIP LOCKED.
	locked, locksRows, triesLocks bool
	// locksUnlisted says that it has a lock which its request could not name, since the row is not kept.
	locksUnlisted bool
	// outdated are its locked rows of which the snapshot has old versions, and guarded what their writers have written beside them.
	outdated, guarded []outdatedRow
	// sorted counts the rows that its Skims list as sorted.
	sorted int
	// pinned counts the reads that rest on this very snapshot: scans that have not ended, and of the change feed.
	// surveys counts those among them that are a survey's.
	pinned, surveys int
	// surveyed has how many rows its surveys have found in each table.
	surveyed map[keys.Table]int
	// needsGateway says that it has done what only a gateway can.
	needsGateway bool
	// brought counts the rows that scans have read, of which maxBrought are kept.
	brought int
	steps   int
	// ahead has the untracked rows of the last Prefetch.
	ahead map[string][]byte
	// lastKeys has, for some tables, the columns above which the snapshot has no key.
	lastKeys map[keys.Table][]byte
	// few is where a few rows are read without allocating.
	few [4]recent.Row
}

type row struct {
	// Row has the snapshot's version and value, if fetched.
	recent.Row
	tag uint32
	// sameHash is 1 plus the index of an earlier row with this hash, or 0.
	sameHash int32
	fetched  bool
	// read says that the attempt has used the snapshot's value, and guarded that it was not Plain.
	// Only noteRead sets them.
	read, guarded bool
	usage
	// lock is how strongly it was read for update, and tried says that it was locked without waiting.
	lock  strength
	tried bool
	// skimmedBy is set if nothing has read it but that one run of SKIP LOCKED.
	skimmedBy *Skims
	// peeked says that the value is there for Unchecked reads alone.
	peeked bool
	// inPartition says that it is in byPartition.
	inPartition bool
	// overflowed says that the key has been written to the attempt's log, and so is checked with the pieces.
	overflowed bool
	// beforeCopy says that it was there when a copy's query began.
	beforeCopy bool
	// op is the net write, or 0, and written its value, which differs from the snapshot's in wrote at most.
	op      keys.Op
	written []byte
	wrote   keys.ColumnMask
	stamp
	// uses counts the times that it was got or set, and delta is as given to Commutative.
	uses  int
	delta []byte
	// copiedAtUse, if not 0, is what uses was when a copy's query, which was the first to read the row, ended.
	copiedAtUse int
}

// reset readies the attempt for another transaction.
func (a *attempt) reset(b backing) {
	if a.reserved > 0 {
		a.release(a.reserved)
	}
	if a.log != nil {
		a.log.Close()
	}
	rows := a.rows
	clear(rows)
	var spareIndex map[uint64]int32
	// Every connection has an attempt, but an adjudicator only one, which may keep room for any rerun.
	if _, beside := b.(*accepted); beside && cap(rows) <= 2*maxRerunKeys {
		if spareIndex = a.spareIndex; a.byHash != nil {
			clear(a.byHash)
			spareIndex = a.byHash
		}
		a.arena.Reuse()
	} else if a.arena.Reset(); cap(rows) > smallAttempt {
		rows = nil
	}
	history, arena, relies := a.history.emptied(), a.arena, a.relies[:0]
	*a = attempt{}
	a.backing, a.rows, a.relies, a.arena, a.spareIndex, a.history = b, rows[:0], relies, arena, spareIndex, history
}

// untracked reports whether a read of the key is to be left out of rows. To count all of the schema as read instead
// would make the attempt conflict with every change of it, and with its own table locks.
func (a *attempt) untracked(key keys.Key) bool {
	return a.readsAreFull() && key.Table() != keys.SchemaTable && a.find(key) < 0
}

// readUntracked counts a read as one of its whole table, and a lock likewise.
func (a *attempt) readUntracked(table keys.Table, mode ReadMode) (err error) {
	if a.readTable(table, mode != Plain); mode.Locks() {
		a.locksRows, a.locksUnlisted = true, true
		_, err = a.lockRow(anyRowOf(table), mode.strength(), Wait)
	}
	return err
}

func (a *attempt) getUntracked(key keys.Key, mode ReadMode, use *Use) ([]byte, error) {
	value, fetched := a.ahead[string(key)]
	if !fetched {
		a.few[0] = recent.Row{Key: bytes.Clone(key)}
		if err := a.fill(a.few[:1]); err != nil {
			return nil, err
		}
		value = a.few[0].Value
	}
	if mode == Unchecked || a.findsParent(mode, use) && value != nil && a.noteParent(key.Table()) {
		return value, nil
	}
	return value, a.readUntracked(key.Table(), mode)
}

// Get implements Tx.
func (a *attempt) Get(key keys.Key, mode ReadMode) ([]byte, error) {
	return a.GetColumns(key, mode, nil, Present)
}

// GetColumns implements Tx.
func (a *attempt) GetColumns(key keys.Key, mode ReadMode, use *Use, asOf Command) ([]byte, error) {
	a.locked = a.locked || mode.Locks()
	if a.outdated == nil {
		return a.get(key, mode, use, asOf)
	}
	if err := a.refuseOutdatedKey(key, use); err != nil {
		return nil, err
	}
	value, err := a.get(key, mode, use, asOf)
	if err != nil {
		return nil, err
	}
	return a.backing.(*session).asItIs(key, value)
}

func (a *attempt) get(key keys.Key, mode ReadMode, use *Use, asOf Command) ([]byte, error) {
	if a.log != nil {
		if w, found, err := a.overflowed(key, asOf); err != nil {
			return nil, err
		} else if found {
			return a.getOverflowed(&w, mode)
		}
	}
	if a.untracked(key) {
		return a.getUntracked(key, mode, use)
	}
	i := a.touch(key)
	r := &a.rows[i]
	r.uses++
	if mode.Locks() {
		if err := a.waitFor(i, mode); err != nil {
			return nil, err
		}
	}
	if value, own := a.valueAsOf(r, asOf); own {
		return value, nil
	}
	if !r.fetched && !(r.peeked && mode == Unchecked) {
		var err error
		a.few[0] = (recent.Row{Key: r.Key})
		if mode == Unchecked {
			err = a.peek(a.few[:1])
		} else {
			err = a.fill(a.few[:1])
		}
		if err != nil {
			return nil, err
		}
		r.Version, r.Value, r.fetched, r.peeked = a.few[0].Version, a.few[0].Value, mode != Unchecked, mode == Unchecked
		if err := a.keep(len(r.Value)); err != nil {
			return nil, err
		}
	}
	if mode != Unchecked && !(a.findsParent(mode, use) && r.Value != nil && a.noteParent(key.Table())) {
		r.noteRead(mode, use)
	}
	return r.Value, nil
}

// waitFor notes that the statement is to wait for a row's turn.
func (a *attempt) waitFor(i int, mode ReadMode) (err error) {
	if r := &a.rows[i]; (r.op != keys.Insert || a.locksNewRow(i)) && r.Key.Table() >= keys.FirstUserTable {
		a.locksRows = true
		if _, err = a.lockRow(r.Key, mode.strength(), Wait); err == nil && r.op != 0 {
			r.lock = max(r.lock, mode.strength()) // No read is noted of its own write.
		}
	}
	return err
}

// Rely implements Tx.
func (a *attempt) Rely(definitions []keys.Definition) {
	for _, d := range definitions {
		if !slices.Contains(a.relies, d) {
			a.relies = append(a.relies, d)
		}
	}
}

// Prefetch implements Tx.
func (a *attempt) Prefetch(wanted []keys.Key) error {
	if len(wanted) == 0 || !a.Prefetches() || a.prefetchedTooMuch {
		return nil
	}
	a.thinIfDue()
	rows, places := a.few[:0], make([]int, 0, len(a.few))
	for _, key := range a.extendPrefetch(wanted) {
		if a.untracked(key) {
			rows, places = append(rows, recent.Row{Key: bytes.Clone(key)}), append(places, noRow)
		} else if i := a.touch(key); !a.rows[i].fetched && a.rows[i].op == 0 {
			rows, places = append(rows, recent.Row{Key: a.rows[i].Key}), append(places, i)
		}
	}
	switch err := a.fetchAhead(rows); {
	case err == errTooMuch:
		a.prefetchedTooMuch = true
		return nil
	case err != nil:
		return err
	}
	size := 0
	if slices.Contains(places, noRow) {
		a.ahead = make(map[string][]byte, len(places))
	}
	for j, i := range places {
		if i == noRow {
			a.ahead[string(rows[j].Key)] = rows[j].Value
			continue
		}
		r := &a.rows[i]
		r.Version, r.Value, r.fetched = rows[j].Version, rows[j].Value, true
		size += len(r.Value)
	}
	return a.keep(size)
}

// fetchedKeys returns copies of the keys that a small attempt has read.
func (a *attempt) fetchedKeys() (fetched []keys.Key) {
	for i := 0; i < len(a.rows) && len(a.rows) <= maxBrought; i++ {
		if r := &a.rows[i]; r.read {
			fetched = append(fetched, bytes.Clone(r.Key))
		}
	}
	return fetched
}

// Write implements Tx.
func (a *attempt) Write(op keys.Op, key keys.Key, value []byte) error {
	if a.log == nil || !key.IsEventPart() {
		a.writeBytes += len(key) + len(value)
	}
	if key.Table() < keys.FirstUserTable {
		a.ownBytes += len(key) + len(value)
	} else if len(value) > MaxWholeBytes {
		return pgerr.New(pgerr.LimitExceeded, "a row may have %d MiB", MaxWholeBytes>>20)
	}
	if !a.overflows(key) {
		a.Put(op, key, value)
	} else if err := a.spill(op, key, value); err != nil {
		return err
	} else {
		a.thinIfDue()
	}
	if err := a.checkLimits(); err != nil {
		return err
	}
	return a.account()
}

// Padded implements Tx.
func (a *attempt) Padded(bytes int) error {
	if a.padding += bytes; a.padding > MaxPadding && !a.loadsInBulk() {
		return pgerr.New(pgerr.LimitExceeded, "a transaction may write %d MiB of the spaces that pad values of type char; split it into several", MaxPadding>>20)
	}
	return nil
}

// Commutative implements Tx.
func (a *attempt) Commutative(key keys.Key, delta []byte) {
	if i := a.find(key); i >= 0 {
		a.rows[i].delta = delta
	}
}

// commutative reports whether the row was got once and then updated, by a delta, and used no more.
func (a *attempt) commutative(r *row) bool {
	return r.delta != nil && r.uses == 2 && r.read && r.op == keys.Update &&
		!slices.ContainsFunc(a.spans, func(s spanRead) bool { return s.span.Contains(r.Key) })
}

// RollbackTo implements Tx.
func (a *attempt) RollbackTo(point Savepoint) {
	a.undoOverflow(point)
	a.Buffer.RollbackTo(point)
	a.unlockSince(point)
}

// discardWrites turns the attempt into one that failed: its answer still rests on its reads.
func (a *attempt) discardWrites() {
	a.discardOverflow()
	for i := range a.rows {
		if !a.counted || !a.rows[i].Key.Table().Counts() {
			a.set(i, 0, nil)
		}
	}
}

// Step implements Tx.
func (a *attempt) Step(n int) error {
	a.steps += n
	return a.proceed(a.steps)
}

// idle reports whether the attempt has written nothing and read no table, and so was no try at anything.
func (a *attempt) idle() bool {
	return a.writes == 0 && a.log == nil && len(a.spans) == 0 && !slices.ContainsFunc(a.rows, func(r row) bool { return r.Key.Table() >= keys.FirstUserTable })
}
