package txn

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

// errNotFlat ends a flat program that has come to something which a FlatTx lacks. Nothing has been written, and a CallTx can run the call.
var errNotFlat = errors.New("the call needs more than a flat program can do")

// Rows are found by a linear search, so a FlatTx takes only maxFlatRows.
const maxFlatRows, maxFlatPadding = 256, 64 << 10

// FlatTx is the Tx of flat programs: the newest rows, overlaid by the call's own writes. A call is decided on the spot, so
// nothing is kept for a check. It looks each key up once, and has only one value for it.
//
// It lists what it allows. All else ends with errNotFlat: a return to a savepoint, a read of a value that the call has
// since replaced, SKIP LOCKED and NOWAIT, a scan of several pages, a second write of a published row, and a write to the schema.
type FlatTx struct {
	// Watch is shared with the CallTx that takes over.
	Watch *Stopwatch

	source adjudicator.Source
	// hashes has those of the rows' keys.
	rows   []flatRow
	hashes []uint64
	// touched has the rows that it has locked or written, in the order in which it first did.
	touched []int32
	// latest is the row that was found last, which is mostly the one that is written next.
	latest    int
	lastWrite flatWrite
	commands
	copies recent.Arena

	steps, allowed, padding int
	locksRows               bool
	pending                 any
	// err is set by a method that cannot return one.
	err    error
	result adjudicator.Result
}

type flatRow struct {
	key keys.Key
	// value is the newest, and is the source's unless written is set.
	value   []byte
	wrote   keys.ColumnMask
	written Command
	op      keys.Op
	lock    strength
	// known says that value has been looked up or written.
	known, touched bool
	// uses counts its reads and writes, and delta is as in Commutative.
	uses  int32
	delta []byte
}

// flatWrite is what Updated and Remark need to know of the Write before them.
type flatWrite struct {
	row int32
	// before is what earlier writes have changed of the row, and repeats says that there were any.
	before  keys.ColumnMask
	repeats bool
}

// Begin starts an attempt, with the arguments of adjudicator.Routine.Run.
func (t *FlatTx) Begin(source adjudicator.Source, arguments []byte, allowed time.Duration) {
	t.source, t.rows, t.hashes, t.touched = source, t.rows[:0], t.hashes[:0], t.touched[:0]
	t.steps, t.allowed, t.padding, t.locksRows = len(arguments)/bytesPerStep, int(allowed/StepWork), 0, false
	t.commands, t.pending, t.err = commands{}, nil, nil
	t.Watch.restart()
	t.copies.Reuse()
}

// Result ends the attempt, given its answer or its error. It lasts until the next Begin, and is nil if the attempt has given up.
func (t *FlatTx) Result(answer []byte, err error) *adjudicator.Result {
	if t.err != nil {
		return nil
	}
	r := &t.result
	r.Flat, r.Ending, r.Work, r.Answer, r.Prepare = true, adjudicator.Finished, time.Duration(min(t.steps, t.allowed))*StepWork, answer, nil
	if r.Writes, r.Hashes, r.Locked, r.Deltas = r.Writes[:0], r.Hashes[:0], r.Locked[:0], r.Deltas[:0]; err != nil {
		r.Ending, r.Prepare = endingOf(err)
		return r
	}
	for _, i := range t.touched {
		row := &t.rows[i]
		if row.delta != nil && row.uses == 2 && row.op == keys.Update {
			r.Deltas = append(r.Deltas, adjudicator.Delta{Write: len(r.Writes), Code: row.delta})
		}
		if row.op != 0 {
			r.Writes, r.Hashes = append(r.Writes, keys.Write{Op: row.op, Key: row.key, Value: row.value, Changed: row.wrote}), append(r.Hashes, t.hashes[i])
		}
		if t.locksRows && row.lock.outlasts(row.op) {
			r.Locked = append(r.Locked, row.lock.on(row.key))
		}
	}
	return r
}

// GiveUp leaves the call to a CallTx.
func (t *FlatTx) GiveUp() { t.err = errNotFlat }

func (t *FlatTx) giveUp() error {
	t.err = errNotFlat
	return t.err
}

// find returns the place of a key's row, or noRow and the key's hash.
func (t *FlatTx) find(key keys.Key) (place int, hash uint64) {
	hash = key.Hash()
	for i, other := range t.hashes {
		if other == hash && bytes.Equal(t.rows[i].key, key) {
			return i, hash
		}
	}
	return noRow, hash
}

// rowOf returns a key's row, which it adds if need be. It is nil if there is no room for that.
func (t *FlatTx) rowOf(key keys.Key) *flatRow {
	i, hash := t.find(key)
	if i == noRow {
		if i = len(t.rows); i == maxFlatRows {
			return nil
		}
		t.rows, t.hashes = append(t.rows, flatRow{}), append(t.hashes, hash)
		t.rows[i].key = t.copies.Copy(key)
	}
	t.latest = i
	return &t.rows[i]
}

// touch is given the latest row.
func (t *FlatTx) touch(r *flatRow) {
	if !r.touched {
		r.touched, t.touched = true, append(t.touched, int32(t.latest))
	}
}

// lock is given the latest row. Nobody else can have one that the call has inserted.
func (t *FlatTx) lock(r *flatRow, mode ReadMode) {
	if t.touch(r); r.op != keys.Insert {
		r.lock, t.locksRows = max(r.lock, mode.strength()), t.locksRows || r.key.Table() >= keys.FirstUserTable
	}
}

// Get implements Tx.
func (t *FlatTx) Get(key keys.Key, mode ReadMode) ([]byte, error) {
	return t.GetColumns(key, mode, nil, Present)
}

// GetColumns implements Tx.
func (t *FlatTx) GetColumns(key keys.Key, mode ReadMode, _ *Use, asOf Command) ([]byte, error) {
	r := t.rowOf(key)
	if r == nil || !asOf.sees(r.written) {
		return nil, t.giveUp()
	}
	if r.uses++; !r.known {
		r.value, r.known = t.source.Find(r.key, t.hashes[t.latest]), true
	}
	if t.steps += stepsPerGet; mode != Plain && mode.Locks() {
		t.lock(r, mode)
	}
	return r.value, t.err
}

// Scan implements Tx.
func (t *FlatTx) Scan(span keys.Span, opts ScanOptions, visit func(keys.Key, []byte) (bool, error)) error {
	if opts.Skims != nil {
		return t.giveUp()
	}
	q := opts.firstPage(span, firstPage, lastPage)
	own := make([]recent.Row, 0, 8)
	for _, i := range t.touched {
		if r := &t.rows[i]; r.written != Present && span.Contains(r.key) {
			if own = append(own, recent.Row{Key: r.key, Value: r.value}); !opts.AsOf.sees(r.written) {
				return t.giveUp()
			}
		}
	}
	page := t.source.Scan(&q, opts.Filter)
	if t.steps += pageSteps(page, opts.Filter); t.steps > t.allowed {
		return errOutOfWork
	}
	if own = q.Sort(own); page.More {
		own = q.Before(own, page.Edge)
	}
	if len(page.Rows) > 0 {
		own = q.Overlay(page.Rows, own)
	}
	for _, found := range own {
		if found.Value == nil || opts.Match != nil && !opts.Match(found.Key, found.Value) {
			continue
		}
		if opts.Mode.Locks() {
			r := t.rowOf(found.Key)
			if r == nil {
				return t.giveUp()
			}
			t.lock(r, opts.Mode)
		}
		if more, err := visit(found.Key, found.Value); !more || err != nil {
			return err
		}
	}
	if page.More {
		return t.giveUp()
	}
	return nil
}

// Write implements Tx.
func (t *FlatTx) Write(op keys.Op, key keys.Key, value []byte) error {
	var r *flatRow
	if t.latest < len(t.rows) && bytes.Equal(t.rows[t.latest].key, key) {
		r = &t.rows[t.latest]
	} else {
		r = t.rowOf(key)
	}
	if r == nil || key.Table() == keys.SchemaTable {
		return t.giveUp()
	}
	if t.lastWrite = (flatWrite{int32(t.latest), r.wrote, r.written != Present}); r.op == 0 {
		t.lastWrite.before = keys.NoColumns
	}
	if r.value = nil; op != keys.Delete {
		r.value = t.copies.Copy(value)
	}
	r.op, r.wrote, r.written, r.known = NetOp(r.op, op), keys.Whole, t.stamp(), true
	r.uses++
	t.touch(r)
	return t.err
}

// WriteCounter implements Tx. It is told the net change.
func (t *FlatTx) WriteCounter(op keys.Op, key keys.Key, value []byte) error {
	err := t.Write(op, key, value)
	if err == nil {
		t.rows[t.latest].op = op
	}
	return err
}

// Updated implements Tx.
func (t *FlatTx) Updated(changed keys.ColumnMask) {
	t.rows[t.lastWrite.row].wrote = t.lastWrite.before.Union(changed)
}

// Commutative implements Tx.
func (t *FlatTx) Commutative(_ keys.Key, delta []byte) { t.rows[t.lastWrite.row].delta = delta }

// Remark implements Tx. It lists the row of a published table after all that were written before it. It gives up on a row's second write.
func (t *FlatTx) Remark([]byte) (repeats bool) {
	if t.lastWrite.repeats {
		t.GiveUp()
	}
	at := slices.Index(t.touched, t.lastWrite.row)
	t.touched = append(slices.Delete(t.touched, at, at+1), t.lastWrite.row)
	return false
}

// KeepsOrder implements Tx.
func (t *FlatTx) KeepsOrder() bool { return true }

// WrittenSince implements Tx.
func (t *FlatTx) WrittenSince(key keys.Key, command Command) bool {
	i, _ := t.find(key)
	return i != noRow && !command.sees(t.rows[i].written)
}

// HasWritten implements Tx.
func (t *FlatTx) HasWritten(table keys.Table) bool {
	return slices.ContainsFunc(t.rows, func(r flatRow) bool { return r.op != 0 && r.key.Table() == table })
}

// Padded implements Tx.
func (t *FlatTx) Padded(bytes int) error {
	if t.padding += bytes; t.padding > maxFlatPadding {
		return t.giveUp()
	}
	return nil
}

// Step implements Tx.
func (t *FlatTx) Step(n int) error {
	if t.steps += t.Watch.charge(n); t.steps > t.allowed {
		return errOutOfWork
	}
	return t.err
}

// These implement Tx and Scout, as a CallTx does.
func (t *FlatTx) Missed() bool            { return t.source.Missed() }
func (t *FlatTx) Clock(began int64) int64 { return t.source.Clock(began) }
func (t *FlatTx) Pending() any            { return t.pending }
func (t *FlatTx) SetPending(pending any)  { t.pending = pending }
func (*FlatTx) Savepoint() Savepoint      { return 0 }
func (*FlatTx) MayCount() bool            { return true }
func (*FlatTx) Snapshot() clock.Timestamp { return 0 }
func (*FlatTx) NeedLocks() error          { return nil }
func (*FlatTx) Prefetches() bool          { return false }
func (*FlatTx) Prefetch([]keys.Key) error { return nil }
func (*FlatTx) Rely([]keys.Definition)    {}
func (*FlatTx) Surveyor() Surveyor        { return nil }
func (*FlatTx) Resources() Resources      { return nil }

// These implement Tx, by giving up.
func (t *FlatTx) RollbackTo(Savepoint)                                 { t.err = errNotFlat }
func (t *FlatTx) UsedClaim(clock.Timestamp)                            { t.err = errNotFlat }
func (t *FlatTx) Skipped(*Skims, keys.Key)                             { t.err = errNotFlat }
func (t *FlatTx) Sorted([]keys.Key, ScanOptions)                       { t.err = errNotFlat }
func (t *FlatTx) HasWrites() bool                                      { return t.giveUp() != nil }
func (t *FlatTx) TryLock(keys.Key, ReadMode, LockPolicy) (bool, error) { return false, t.giveUp() }
func (t *FlatTx) Skim(*Skims, keys.Key, *Use, Command) ([]byte, error) { return nil, t.giveUp() }
func (t *FlatTx) EachRemark(RemarkVisitor) error                       { return t.giveUp() }
func (t *FlatTx) Changes(clock.Timestamp, int) ([]Commit, error)       { return nil, t.giveUp() }
func (t *FlatTx) Version(keys.Key) (clock.Timestamp, error)            { return 0, t.giveUp() }
func (t *FlatTx) Outcomes(...string) (Committed, error)                { return nil, t.giveUp() }
