package txn

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/quota"
	"tidewater/internal/base/recent"
	"tidewater/internal/txn/spill"
)

// A row of the buffer takes over 200 bytes. So once an attempt has many writes, its further writes to users' tables overflow
// into a spill.Log. A key that has a write among the rows stays there, so each key's writes are all in one place. The rows
// go on recording reads, and are rid now and then of those that a write has made needless.

// Sizes say when a transaction counts as large, and into what it is cut. The simulator makes them all tiny.
type Sizes struct {
	// A transaction that has written more than WholeWrites keys or WholeBytes overflows, and is committed in pieces.
	WholeWrites, WholeBytes int
	// TrackedParents is how many rows it may have read before it stops tracking the parents of foreign keys one by one.
	TrackedParents int
	// RunBytes of what has overflowed are kept in memory.
	RunBytes int
	// A request has about RequestBytes of pieces. A piece has about PieceBytes, which a store reads whole to find one row in it.
	RequestBytes, PieceBytes int
	// A value of more than FragmentBytes is cut into fragments of that size.
	FragmentBytes int
	// RequestsAhead is how many of a session's requests may wait for the gateway's window, or be in it.
	RequestsAhead int
	// Any request may bring BroughtBytes of rows for a rerun. MoreBrought is for those of all gateways that have more.
	BroughtBytes int
	MoreBrought  quota.Rate
	// A request that sends more than NarrowBytes between sites waits for a window. Those of all gateways have LeastWindow bytes or more.
	NarrowBytes, LeastWindow int
	// A scan's pages grow from FirstPage rows to LastPage.
	FirstPage, LastPage int
	// WorkMemory is that of Resources.
	WorkMemory int
	// SummarizeShort has the stores reduce even a scan that is not long. It gains nothing, and is for the simulator, whose
	// tables are small: see journal/reports.md.
	SummarizeShort bool
}

// UsualSizes are a node's.
var UsualSizes = Sizes{
	WholeWrites: 32 << 10, WholeBytes: 1 << 20, TrackedParents: maxReadKeys / 2, RunBytes: 8 << 20,
	RequestBytes: 64 << 10, PieceBytes: 8 << 10, FragmentBytes: 64 << 10, RequestsAhead: 192,
	BroughtBytes: 2 << 10, MoreBrought: quota.Rate{Burst: 256 << 10, PerSecond: 4 << 20},
	NarrowBytes: 4 << 10, LeastWindow: 2 << 20,
	FirstPage: firstPage, LastPage: lastPage, WorkMemory: 64 << 20,
}

// overflow is the part of an attempt that has to do with its log. A copy of it is a point to which the attempt can revert.
type overflow struct {
	// log is nil until the attempt overflows, and tables with it.
	log    *spill.Log
	tables map[keys.Table]*overflowedTable
	overflowCount
	// marks has what each undo of an overflowRow goes back to.
	marks []overflowCount
	// No row before firstLoose ever moves. The others are next thinned out when there are thinAt rows, where a wide one
	// that has become needless counts as several.
	firstLoose, thinAt, needless int
	// arenaBytes is what earlier arenas have given to the rows before firstLoose.
	arenaBytes int
	// parentTables are those of which it relies on no row being deleted.
	parentTables []keys.Table
	// firstSpilled is the least stamp in the log.
	firstSpilled Command
	// stagedSince is the snapshot at its first submission. Later checks move the snapshot, and leave the log's keys out.
	stagedSince clock.Timestamp
	// hasUndone says that a return to a savepoint has taken back some of the log.
	hasUndone bool
	// overwrites is as for Surveyor.UsePieces.
	overwrites bool
	// staysWhole says that KeepsOrder has promised a commit that is not in pieces.
	staysWhole bool
}

type overflowCount struct {
	// records is the log's count. spilled is how many keys have a net write, of which so many are rows that are stored or deleted.
	records, spilled, storedRows, deletedRows int
	// spilledBytes is about the room that the writes take in a store, and tombstoneBytes that of the deletions.
	spilledBytes, tombstoneBytes int64
	// spilledRemarks counts the records that have one.
	spilledRemarks int
	// The keys of a journal are not among the spilled, and count towards no limit: the writes that it repeats have done so.
	// journalBytes is the room that they take in pieces.
	journalBytes int64
}

// overflowedTable sums up all of a table's writes that have been in the log, undone or not.
type overflowedTable struct {
	// replaced counts the updates and deletions, and inserted the rest.
	replaced, inserted int
	// least and greatest are the bounds of the keys' columns.
	least, greatest []byte
	// reused says that some key was read, or written twice.
	reused bool
	// guarded says that some key was read other than Plain.
	guarded bool
}

// looseRows are gathered between two thinnings. They fit in the processor's cache, and are several times what is fetched ahead.
const looseRows = 8 << 10

// overflowRow marks the undo of all writes that have overflowed since.
const overflowRow = -2

// hasWrites reports whether the attempt has any net write.
func (a *attempt) hasWrites() bool { return a.writes+a.spilled > 0 }

// isLarge reports whether the attempt is beyond some sizes.
func (a *attempt) isLarge(sizes *Sizes) bool {
	return a.writes > sizes.WholeWrites || a.writeBytes > sizes.WholeBytes
}

// overflows reports whether a write of a key goes to the log, which it begins if it is time.
func (a *attempt) overflows(key keys.Key) bool {
	if a.log == nil {
		s, atGateway := a.backing.(*session)
		if !atGateway || a.staysWhole || !a.isLarge(&s.g.Sizes) || !s.g.hasOneAdjudicator() {
			return false
		}
		s.beginOverflow()
	}
	if key.Table() < keys.FirstUserTable {
		return false
	}
	i := a.find(key)
	if i >= 0 && a.rows[i].command == Present {
		a.rows[i].overflowed, a.needless = true, a.needless+1+len(a.rows[i].Value)/1024
		a.locksUnlisted = a.locksUnlisted || a.rows[i].lock == update
	}
	return i < 0 || a.rows[i].overflowed
}

func (s *session) beginOverflow() {
	s.overflow = overflow{
		log: spill.New(s.g.OpenScratch, s.g.Sizes.RunBytes), tables: map[keys.Table]*overflowedTable{},
		firstLoose: len(s.rows), thinAt: len(s.rows), arenaBytes: s.arena.Size(), firstSpilled: firstCommand + s.finished,
	}
	s.arena = recent.Arena{}
}

// spill is Put for a key that overflows.
func (a *attempt) spill(op keys.Op, key keys.Key, value []byte) error {
	var was keys.Write
	var repeats bool
	// The key of an insertion is absent, so it can be in the log only if something has been deleted.
	if t := a.tables[key.Table()]; op != keys.Insert || t != nil && t.replaced > 0 {
		var err error
		if was, repeats, err = a.overflowed(key, Present); err != nil {
			return err
		}
	}
	if a.undoable && !a.overflowIsMarked {
		a.undo, a.marks, a.overflowIsMarked = append(a.undo, undo{row: overflowRow}), append(a.marks, a.overflowCount), true
	}
	if a.lastWrite = (lastWrite{overflowRow, was.Changed, repeats}); was.Op == 0 {
		a.lastWrite.before = keys.NoColumns
	}
	if op == keys.Delete {
		value = nil
	}
	a.count(&was, -1)
	a.used = true
	return a.addToLog(keys.Write{Op: NetOp(was.Op, op), Key: key, Value: value})
}

func (a *attempt) addToLog(w keys.Write) error {
	t, columns := a.tables[w.Key.Table()], w.Key.Columns()
	switch {
	case t == nil:
		t = &overflowedTable{least: bytes.Clone(columns), greatest: bytes.Clone(columns)}
		a.tables[w.Key.Table()] = t
	case bytes.Compare(columns, t.greatest) > 0:
		t.greatest = append(t.greatest[:0], columns...)
	case bytes.Compare(columns, t.least) < 0:
		t.least = append(t.least[:0], columns...)
	}
	if w.Op != keys.Insert {
		t.replaced++
	} else {
		t.inserted++
	}
	a.count(&w, 1)
	err := a.log.Add(w, uint32(firstCommand+a.finished))
	a.records = a.log.Count()
	return ScratchError(err)
}

func (c *overflowCount) count(w *keys.Write, sign int) {
	switch {
	case w.Op == 0:
		return
	case w.Key.IsEventPart():
		c.journalBytes += int64(sign * len(w.Key))
		return
	case w.Op == keys.Delete:
		c.deletedRows, c.tombstoneBytes = c.deletedRows+sign*countsAsRow(w.Key), c.tombstoneBytes+int64(sign)*2*storedSize(w.Key, nil)
	default:
		c.storedRows, c.spilledBytes = c.storedRows+sign*countsAsRow(w.Key), c.spilledBytes+int64(sign)*storedSize(w.Key, w.Value)
	}
	c.spilled += sign
}

// Updated implements Tx.
func (a *attempt) Updated(changed keys.ColumnMask) {
	if a.lastWrite.row == overflowRow {
		a.log.SetChanged(a.lastWrite.before.Union(changed))
	} else {
		a.Buffer.Updated(changed)
	}
}

// below returns the bound of the stamps that a read as of the command sees.
func (c Command) below() uint32 {
	if c == Present {
		return math.MaxUint32
	}
	return uint32(c)
}

// overflowed returns what a command sees of a key, if a write in the log decides that.
func (a *attempt) overflowed(key keys.Key, asOf Command) (_ keys.Write, found bool, _ error) {
	w, found, err := a.overflowedQuietly(key, asOf)
	if found {
		a.tables[key.Table()].reused = true
	}
	return w, found, err
}

// overflowedQuietly is overflowed for a survey, whose reads are no use of the key.
func (a *attempt) overflowedQuietly(key keys.Key, asOf Command) (_ keys.Write, found bool, _ error) {
	t := a.tables[key.Table()]
	if t == nil || bytes.Compare(key.Columns(), t.greatest) > 0 {
		return keys.Write{}, false, nil
	}
	r, found, err := a.log.Get(key, asOf.below())
	return r.Write, found, ScratchError(err)
}

// getOverflowed is GetColumns for such a key.
func (a *attempt) getOverflowed(w *keys.Write, mode ReadMode) (value []byte, err error) {
	if mode != Plain {
		a.tables[w.Key.Table()].guarded = true
	}
	if mode.Locks() && (w.Op != keys.Insert || a.overflowedBeforePass(w.Key)) {
		a.locksRows, a.locksUnlisted = true, a.locksUnlisted || mode == ForUpdate
		_, err = a.lockRow(w.Key, mode.strength(), Wait)
	}
	return w.Value, err
}

// overflowedBeforePass is locksNewRow for such a key. If the log cannot be read, the commit will fail for that.
func (a *attempt) overflowedBeforePass(key keys.Key) bool {
	p := a.backing.(*session).locks.pass
	if p == nil {
		return false
	}
	r, found, _ := a.log.Get(key, (firstCommand + p.before.finished + 1).below())
	return found && r.Number < p.before.records
}

// WrittenSince implements Tx. If the log cannot be read, the commit will fail for that.
func (a *attempt) WrittenSince(key keys.Key, command Command) bool {
	if t := a.tables[key.Table()]; t != nil && bytes.Compare(key.Columns(), t.greatest) <= 0 {
		if r, found, _ := a.log.Get(key, Present.below()); found {
			return !command.sees(Command(r.Command))
		}
	}
	return a.Buffer.WrittenSince(key, command)
}

// undoOverflow comes before the buffer returns to a savepoint.
func (a *attempt) undoOverflow(point Savepoint) {
	left := len(a.marks)
	for i := int(point); i < len(a.undo) && left > 0; i++ {
		if a.undo[i].row == overflowRow {
			left--
		}
	}
	if left < len(a.marks) {
		a.log.Undo(a.marks[left].records)
		a.overflowCount, a.marks = a.marks[left], a.marks[:left]
		a.records, a.hasUndone = a.log.Count(), true
	}
}

// revertOverflow comes before the attempt goes back to a clone.
func (a *attempt) revertOverflow(to *overflow) {
	if to.log != nil {
		a.log.Forget(to.records)
	} else if a.log != nil {
		a.log.Close()
	}
}

func (a *attempt) window() int { return min(a.backing.(*session).g.Sizes.WholeWrites, looseRows) }

// thinIfDue drops the loose rows whose keys have overflowed, and the older of those that were only fetched ahead.
// Nobody may hold a row's index across it.
func (a *attempt) thinIfDue() {
	if a.log == nil || len(a.rows) < a.thinAt && a.needless < a.thinAt-a.firstLoose {
		return
	}
	window := a.window()
	kept, lately, moved := a.rows[:a.firstLoose], len(a.rows)-window/2, map[int32]int32{}
	a.arena = recent.Arena{}
	for i := a.firstLoose; i < len(a.rows); i++ {
		r := &a.rows[i]
		if t := a.tables[r.Key.Table()]; r.overflowed && !r.tried {
			t.reused, t.guarded = t.reused || r.read, t.guarded || r.guarded
		} else if r.read || r.peeked || r.tried || r.Key.Table() < keys.FirstUserTable || i >= lately {
			if r.Key = a.arena.Copy(r.Key); r.command != Present && i != len(kept) {
				moved[int32(i)] = int32(len(kept))
			}
			kept = append(kept, *r)
			continue
		}
		a.keyBytes, a.valueBytes = a.keyBytes-len(r.Key), a.valueBytes-len(r.Value)
	}
	clear(a.rows[len(kept):])
	a.rows, a.thinAt, a.needless = kept, 2*len(kept)-a.firstLoose+window, 0
	a.reindex(a.firstLoose, moved)
}

// overflowedTables returns, in order, those that have been in the log.
func (a *attempt) overflowedTables() []keys.Table {
	if a.log == nil {
		return nil
	}
	return slices.Sorted(maps.Keys(a.tables))
}

// eachOverflowed visits the net write of each key of a table in the log, bucket by bucket and in order. One with no Op is only to be checked.
func (a *attempt) eachOverflowed(table keys.Table, visit func(w keys.Write, undone bool) error) error {
	for bucket := range a.log.Buckets().Each() {
		c := a.log.Scan(keys.Span{Table: table, Narrow: true, Bucket: bucket}, false, Present.below())
		for w, seen := c.Next(); w.Key != nil; w, seen = c.Next() {
			if err := visit(w, !seen); err != nil {
				return err
			}
		}
		if c.Err() != nil {
			return ScratchError(c.Err())
		}
	}
	return nil
}

// hull returns a span that has all of a table's keys in the log.
func (a *attempt) hull(table keys.Table) keys.Span {
	t := a.tables[table]
	return keys.Span{Table: table, Start: bytes.Clone(t.least), End: append(bytes.Clone(t.greatest), 0)}
}

// discardOverflow drops the log. The keys in it may have been read, so their hulls count as read instead.
func (a *attempt) discardOverflow() {
	if a.log == nil {
		return
	}
	for _, table := range a.overflowedTables() {
		a.spans = append(a.spans, spanRead{span: a.hull(table), guarded: true, covered: a.records})
	}
	for i := range a.rows {
		a.rows[i].overflowed = false
	}
	a.log.Close()
	a.overflow, a.needsGateway = overflow{}, true
}

// overflowWrittenSince reports whether a key in the log has been written above since. It goes by the commit logs, so it costs by what others have written.
func (s *session) overflowWrittenSince(since clock.Timestamp) (bool, error) {
	if s.overwrites {
		return false, nil
	}
	for _, table := range s.overflowedTables() {
		hull := s.hull(table)
		err := s.eachWriteOf(table, since, func(writes []keys.Write) error {
			for _, w := range writes {
				if !hull.Contains(w.Key) {
					continue
				}
				if touched, err := s.log.Has(w.Key); touched || err != nil {
					return cmp.Or(ScratchError(err), errChanged)
				}
			}
			return nil
		})
		if err == errChanged || err != nil && pgerr.From(err).Code == pgerr.SnapshotTooOld {
			return true, nil
		} else if err != nil {
			return true, err
		}
	}
	return false, nil
}

// addOverflowed adds locks for the keys in the log. If those are many, a Set would merge them into their hulls anyway.
func (a *attempt) addOverflowed(set *lock.Set) {
	for _, table := range a.overflowedTables() {
		add := func(w keys.Write, _ bool) error {
			set.Add(lock.Lock{Mode: lock.Exclusive, Key: bytes.Clone(w.Key)})
			return nil
		}
		if a.records > lock.MaxExact || a.eachOverflowed(table, add) != nil {
			set.Add(lock.Lock{Mode: lock.Exclusive, Span: &conflict.Predicate{Span: a.hull(table)}})
		}
	}
}
