package txn

import (
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/txn/spill"
)

// A commit has one write for each key. But the buffer and the log keep every value until the transaction ends, so a few bytes beside
// a write are enough to go through all of them again, in their order. See journal/every-change.md.

// remark is what has been said of a write in the buffer.
type remark struct {
	key   keys.Key
	value []byte
	text  []byte
	// undoBefore is the length of the undo after the write, and spilledBefore that of the attempt's log.
	undoBefore, spilledBefore int
	// firstOf is the row of which this is the first write, or noRow.
	firstOf int32
}

// RemarkVisitor is given a key, the value of one of its writes, and what was said of that.
type RemarkVisitor func(key keys.Key, value, remark []byte) error

// Remark implements Tx.
func (b *Buffer) Remark(text []byte) (repeats bool) {
	r := &b.rows[b.lastWrite.row]
	repeats, b.lastWrite.repeats = b.lastWrite.repeats, true // No row may have two places in the writeOrder.
	m := remark{key: r.Key, value: r.written, text: b.arena.Copy(text), undoBefore: len(b.undo), firstOf: int32(b.lastWrite.row)}
	if repeats {
		m.firstOf = noRow
	}
	b.remarks = append(b.remarks, m)
	return repeats
}

// Remark implements Tx.
func (a *attempt) Remark(text []byte) (repeats bool) {
	if a.lastWrite.row == overflowRow {
		a.log.SetRemark(text)
		return a.lastWrite.repeats
	}
	repeats = a.Buffer.Remark(text)
	if a.log != nil {
		m := &a.remarks[len(a.remarks)-1]
		m.spilledBefore, m.firstOf = a.records, noRow // The row may move, and pieces are sorted by key anyway.
	}
	return repeats
}

func (b *Buffer) undoRemarks(point Savepoint) {
	for n := len(b.remarks); n > 0 && b.remarks[n-1].undoBefore > int(point); n-- {
		b.remarks[n-1], b.remarks = remark{}, b.remarks[:n-1]
	}
}

// EachRemark implements Tx.
func (b *Buffer) EachRemark(visit RemarkVisitor) error {
	return b.eachRemarkWith(nil, visit)
}

// EachRemark implements Tx.
func (a *attempt) EachRemark(visit RemarkVisitor) error { return a.eachRemarkWith(a.log, visit) }

// eachRemarkWith merges the buffer's remarks with those of a log, which may be nil.
func (b *Buffer) eachRemarkWith(log *spill.Log, visit RemarkVisitor) error {
	left := b.remarks
	visitBefore := func(record int) error {
		for ; len(left) > 0 && left[0].spilledBefore <= record; left = left[1:] {
			m := &left[0]
			if m.firstOf != noRow {
				b.rows[m.firstOf].delta = nil // The commit must store the value that is shown here.
			}
			if err := visit(m.key, m.value, m.text); err != nil {
				return err
			}
		}
		return nil
	}
	if log == nil {
		return visitBefore(0)
	}
	for r, err := range log.Remarked() {
		if err != nil {
			return ScratchError(err)
		}
		if err := visitBefore(r.Number); err != nil {
			return err
		}
		if err := visit(r.Key, r.Value, r.Remark); err != nil {
			return err
		}
	}
	return visitBefore(log.Count())
}

// writeOrder has the rows with remarks change places, so that a commit lists them as they were first written, and not as they were first read.
type writeOrder struct{ places, rows []int32 }

// writeOrder uses the memory of room if that is enough.
func (b *Buffer) writeOrder(room *[2][smallAttempt]int32) writeOrder {
	rows := room[0][:0]
	for i := range b.remarks {
		if row := b.remarks[i].firstOf; row != noRow {
			rows = append(rows, row)
		}
	}
	if slices.IsSorted(rows) {
		return writeOrder{}
	}
	places := append(room[1][:0], rows...)
	slices.Sort(places)
	return writeOrder{places, rows}
}

// at returns the row for a place. It must be asked for each in turn.
func (o *writeOrder) at(place int) int {
	if len(o.places) > 0 && int(o.places[0]) == place {
		place, o.places, o.rows = int(o.rows[0]), o.places[1:], o.rows[1:]
	}
	return place
}
