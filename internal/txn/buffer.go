package txn

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"tidewater/internal/base/governor"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

// Buffer holds a transaction's writes until its commit, with their savepoints and their command numbers. Every Tx has one:
// a gateway's attempt, a rerun and the database of tests. The zero value is empty.
type Buffer struct {
	// rows are the keys touched, in the order of their first touch.
	rows []row
	// byHash and byPartition index the rows once there are many. byPartition has only written ones, and is
	// made by the first scan that needs it.
	byHash      map[uint64]int32
	byPartition map[recent.Partition][]firstWrite
	// fixedByHash, if not nil, takes the place of byHash for the rows that never move. It never changes.
	fixedByHash map[uint64]int32
	// lastFound is where find last succeeded. Rows are mostly used in the order in which they were fetched.
	lastFound int
	// spareIndex is an empty map for byHash, or nil.
	spareIndex map[uint64]int32
	// undo has what each write replaced, from the first savepoint on.
	undo     []undo
	undoable bool
	// overflowIsMarked says that undo has an overflowRow after the last savepoint.
	overflowIsMarked bool
	// savepoints counts those that have been made.
	savepoints int
	pending    any
	arena      recent.Arena
	history
	lastWrite lastWrite

	// writes counts the rows that have an op, and writtenRows those of them that countsAsRow counts.
	writes, writtenRows int
	// keyBytes counts the keys of all rows, and writtenKeyBytes of those that have an op.
	keyBytes, writtenKeyBytes int
}

// Put buffers a write, and checks no limit.
func (b *Buffer) Put(op keys.Op, key keys.Key, value []byte) {
	i := b.touch(key)
	r := &b.rows[i]
	if b.undoable {
		b.undo = append(b.undo, undo{row: int32(i), op: r.op, written: r.written, wrote: r.wrote, stamp: r.stamp})
	}
	repeats := r.command != Present
	b.stampWrite(r)
	value = b.arena.Copy(value)
	if op == keys.Delete {
		value = nil
	}
	if op = NetOp(r.op, op); op == 0 {
		// Nothing is left to write, but the attempt has relied on the key being free.
		r.fetched = true
		r.noteRead(Guard, nil)
	}
	b.noteWrite(i, repeats)
	b.set(i, op, value)
	if b.byPartition != nil && !r.inPartition {
		b.shelve(firstWrite{int32(i), r.command})
	}
}

// NetOp returns the effect of two writes of a key, of which the first may be none.
func NetOp(first, second keys.Op) keys.Op {
	switch {
	case first == keys.Insert && second == keys.Delete:
		return 0
	case first == keys.Insert:
		return keys.Insert
	case first != 0 && second == keys.Insert:
		return keys.Update
	}
	return second
}

// undo has what a write replaced, or what SetPending did if row is noRow.
type undo struct {
	row     int32
	op      keys.Op
	written []byte
	wrote   keys.ColumnMask
	stamp   stamp
	pending any
}

const noRow = -1

// tagOf tells most keys apart for far less than a hash costs: by the bucket, the table, the last byte and the length.
func tagOf(key keys.Key) uint32 {
	return uint32(key[0]) | uint32(key[keys.HeaderLen-1])<<8 | uint32(key[len(key)-1])<<16 | uint32(len(key))<<24
}

func (b *Buffer) find(key keys.Key) int {
	if b.byHash == nil {
		tag := tagOf(key)
		for i := range b.rows {
			if r := &b.rows[i]; r.tag == tag && bytes.Equal(r.Key, key) {
				return i
			}
		}
		return -1
	}
	for i, tag := b.lastFound, tagOf(key); i < min(b.lastFound+2, len(b.rows)); i++ {
		if r := &b.rows[i]; r.tag == tag && bytes.Equal(r.Key, key) {
			b.lastFound = i
			return i
		}
	}
	hash := key.Hash()
	for _, index := range [...]map[uint64]int32{b.byHash, b.fixedByHash} {
		for i := int(index[hash]) - 1; i >= 0; i = int(b.rows[i].sameHash) - 1 {
			if bytes.Equal(b.rows[i].Key, key) {
				b.lastFound = i
				return i
			}
		}
	}
	return -1
}

// touch returns the index of the key's row, which it adds if need be.
func (b *Buffer) touch(key keys.Key) int {
	if i := b.find(key); i >= 0 {
		return i
	}
	b.rows = append(governor.Grow(b.rows, 1), row{})
	added := &b.rows[len(b.rows)-1]
	added.Key, added.tag = b.arena.Copy(key), tagOf(key)
	b.keyBytes += len(key)
	indexed := len(b.rows) - 1
	if b.byHash == nil && len(b.rows) > smallAttempt {
		if b.byHash, b.spareIndex, indexed = b.spareIndex, nil, 0; b.byHash == nil {
			b.byHash = make(map[uint64]int32, 4*smallAttempt)
		}
	}
	b.indexFrom(indexed)
	return len(b.rows) - 1
}

func (b *Buffer) indexFrom(first int) {
	for i := first; b.byHash != nil && i < len(b.rows); i++ {
		r := &b.rows[i]
		hash := r.Key.Hash()
		r.sameHash, b.byHash[hash] = b.byHash[hash], int32(i+1)
	}
}

// reindex follows the removal of some rows, of which none is among the first fixed. moved has the new places of the written ones.
func (b *Buffer) reindex(fixed int, moved map[int32]int32) {
	if b.byHash != nil && b.fixedByHash == nil {
		all := b.rows
		b.rows, b.byHash = all[:fixed], make(map[uint64]int32, fixed)
		b.indexFrom(0)
		b.rows, b.fixedByHash, b.byHash = all, b.byHash, map[uint64]int32{}
	}
	clear(b.byHash)
	if b.indexFrom(fixed); len(moved) == 0 {
		return
	}
	b.undo = slices.Clone(b.undo) // A clone of the attempt may share it.
	for i := range b.undo {
		if to, has := moved[b.undo[i].row]; has {
			b.undo[i].row = to
		}
	}
	b.byPartition = nil
	for i := range b.rows {
		b.rows[i].inPartition = false
	}
}

// countsAsRow returns 1 for a user's row or a notification, and 0 for an index entry or the database's own key.
func countsAsRow(key keys.Key) int {
	table := key.Table()
	if table == keys.NotificationTable || table >= keys.FirstUserTable && table <= keys.LastFamily {
		return 1
	}
	return 0
}

func (b *Buffer) set(i int, op keys.Op, value []byte) {
	r := &b.rows[i]
	r.uses++
	if r.op != 0 {
		b.writes, b.writtenRows = b.writes-1, b.writtenRows-countsAsRow(r.Key)
		b.writtenKeyBytes -= len(r.Key)
	}
	r.op, r.written = op, value
	if op != 0 {
		b.writes, b.writtenRows = b.writes+1, b.writtenRows+countsAsRow(r.Key)
		b.writtenKeyBytes += len(r.Key)
	}
}

// firstWrite names a written row. None of the row's values has a stamp below command.
type firstWrite struct {
	row     int32
	command Command
}

// shelve keeps each partition's list in the order of the commands, if it is called in that order.
func (b *Buffer) shelve(w firstWrite) {
	r := &b.rows[w.row]
	partition := recent.PartitionOf(r.Key.Bucket(), r.Key.Table())
	r.inPartition, b.byPartition[partition] = true, append(b.byPartition[partition], w)
}

// shelveAll makes byPartition. It includes a row whose writes have cancelled out, since a rollback may bring one of them back.
func (b *Buffer) shelveAll() {
	var written []firstWrite
	for i := range b.rows {
		if r := &b.rows[i]; r.older != 0 {
			written = append(written, firstWrite{int32(i), firstCommand})
		} else if r.command != Present {
			written = append(written, firstWrite{int32(i), r.command})
		}
	}
	slices.SortStableFunc(written, func(x, y firstWrite) int { return cmp.Compare(x.command, y.command) })
	b.byPartition = map[recent.Partition][]firstWrite{}
	for _, w := range written {
		b.shelve(w)
	}
}

// shelvedBefore leaves out the rows that only later commands have written. So a statement that begins a scan for each
// member of a list does not pass over its own writes each time.
func (b *Buffer) shelvedBefore(partition recent.Partition, asOf Command) []firstWrite {
	written := b.byPartition[partition]
	return written[:sort.Search(len(written), func(i int) bool { return !asOf.sees(written[i].command) })]
}

// Savepoint implements Tx.
func (b *Buffer) Savepoint() Savepoint {
	b.undoable, b.overflowIsMarked = true, false
	b.savepoints++
	return Savepoint(len(b.undo))
}

// RollbackTo implements Tx.
func (b *Buffer) RollbackTo(point Savepoint) {
	for _, u := range slices.Backward(b.undo[point:]) {
		if u.row == noRow {
			b.pending = u.pending
		}
		if u.row < 0 {
			continue
		}
		b.set(int(u.row), u.op, u.written)
		r := &b.rows[u.row]
		r.wrote = u.wrote
		b.restoreStamp(r, u.stamp)
		// Notifications are delivered in the order of their rows, so one that is sent again must get a new one.
		if r.op == 0 && r.Key.Table() == keys.NotificationTable {
			r.Key = r.Key[:keys.HeaderLen]
		}
	}
	b.undoRemarks(point)
	b.undo, b.overflowIsMarked = b.undo[:point], false
}

// markUndo returns the last savepoint that comes before the present, and makes later ones differ from it. It is -1 if there is none.
func (b *Buffer) markUndo() Savepoint {
	if !b.undoable {
		return -1
	}
	b.SetPending(b.pending)
	return Savepoint(len(b.undo) - 1)
}

// Pending implements Tx.
func (b *Buffer) Pending() any { return b.pending }

// SetPending implements Tx.
func (b *Buffer) SetPending(pending any) {
	if b.undoable {
		b.undo = append(b.undo, undo{row: noRow, pending: b.pending})
	}
	b.pending = pending
}

// Updated implements Tx.
func (b *Buffer) Updated(changed keys.ColumnMask) {
	b.rows[b.lastWrite.row].wrote = b.lastWrite.before.Union(changed)
}

// lastWrite is what Updated and Remark need to know of the Write before it.
type lastWrite struct {
	row int
	// before is what the attempt's earlier writes have changed of the row.
	before keys.ColumnMask
	// repeats says that the key had another write, even if those before this one have cancelled out.
	repeats bool
}

// noteWrite takes a write to change all of its row, until Updated says otherwise.
func (b *Buffer) noteWrite(i int, repeats bool) {
	r := &b.rows[i]
	if b.lastWrite = (lastWrite{i, r.wrote, repeats}); r.op == 0 {
		b.lastWrite.before = keys.NoColumns
	}
	r.wrote = keys.Whole
}

// ownVersion marks the attempt's own writes among the rows of a scan.
const ownVersion = -1

// WritesIn returns in no order the rows of a span that the buffer decides as of a command. A deleted one has no value.
func (b *Buffer) WritesIn(span keys.Span, asOf Command) (found []recent.Row) {
	consider := func(r *row) {
		if !r.everWritten() || !span.Contains(r.Key) {
			return
		}
		if value, own := b.valueAsOf(r, asOf); own {
			found = append(found, recent.Row{Key: r.Key, Version: ownVersion, Value: value})
		}
	}
	if b.writes == 0 && len(b.versions) == 0 || asOf == firstCommand {
		return nil
	}
	if b.byHash == nil {
		for i := range b.rows {
			consider(&b.rows[i])
		}
		return found
	}
	if b.byPartition == nil {
		b.shelveAll()
	}
	for bucket := range span.Buckets().Each() {
		for _, w := range b.shelvedBefore(recent.PartitionOf(bucket, span.Table), asOf) {
			consider(&b.rows[w.row])
		}
	}
	return found
}

// Own returns the key's value as of a command, if a write of the buffer decides that.
func (b *Buffer) Own(key keys.Key, asOf Command) (value []byte, own bool) {
	if i := b.find(key); i >= 0 {
		return b.valueAsOf(&b.rows[i], asOf)
	}
	return nil, false
}

// AppendWrites appends the net write of each key that has one.
func (b *Buffer) AppendWrites(writes []keys.Write) []keys.Write {
	order := b.writeOrder(new([2][smallAttempt]int32))
	for i := range b.rows {
		if r := &b.rows[order.at(i)]; r.op != 0 {
			writes = append(writes, keys.Write{Op: r.op, Key: r.Key, Value: r.written, Changed: r.wrote})
		}
	}
	return writes
}
