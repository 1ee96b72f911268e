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
	value []byte
	// row is noRow for one that may move. Only the database's own keys do, once the attempt has overflowed.
	row int32
	// textEnd is where its text ends in remarkTexts, and so where the next begins.
	textEnd uint32
	// undoBefore is the length of the undo after the write, and spilledBefore that of the attempt's log.
	undoBefore, spilledBefore uint32
	repeats                   bool
}

// RemarkVisitor is given a key, the value of one of its writes, and what was said of that. A key of the database's own tables may be nil.
type RemarkVisitor func(key keys.Key, value, remark []byte) error

// Remark implements Tx.
func (b *Buffer) Remark(text []byte) (repeats bool) {
	repeats, b.lastWrite.repeats = b.lastWrite.repeats, true // No row may have two places in the writeOrder.
	if n := len(b.remarks); n == cap(b.remarks) {
		b.remarks = slices.Grow(b.remarks, max(n, 4)) // append would copy a long list several times as often.
	}
	b.remarkTexts = append(b.remarkTexts, text...)
	b.remarks = append(b.remarks, remark{
		value: b.rows[b.lastWrite.row].written, row: int32(b.lastWrite.row), textEnd: uint32(len(b.remarkTexts)), undoBefore: uint32(len(b.undo)), repeats: repeats,
	})
	return repeats
}

// Remark implements Tx.
func (a *attempt) Remark(text []byte) (repeats bool) {
	if a.lastWrite.row == overflowRow {
		a.log.SetRemark(text)
		a.spilledRemarks++
		return a.lastWrite.repeats
	}
	repeats = a.Buffer.Remark(text)
	if a.log != nil {
		m := &a.remarks[len(a.remarks)-1]
		if m.spilledBefore = uint32(a.records); int(m.row) >= a.firstLoose {
			m.row = noRow
		}
	}
	return repeats
}

// KeepsOrder implements Tx.
func (b *Buffer) KeepsOrder() bool { return true }

// KeepsOrder implements Tx.
func (a *attempt) KeepsOrder() bool {
	if len(a.remarks)+a.spilledRemarks == 0 {
		return true
	}
	a.staysWhole = a.log == nil
	return a.staysWhole
}

func (b *Buffer) undoRemarks(point Savepoint) {
	n := len(b.remarks)
	for n > 0 && int(b.remarks[n-1].undoBefore) > int(point) {
		n--
	}
	clear(b.remarks[n:])
	b.remarks, b.remarkTexts = b.remarks[:n], b.remarkTexts[:b.textStart(n)]
}

func (b *Buffer) textStart(remark int) uint32 {
	if remark == 0 {
		return 0
	}
	return b.remarks[remark-1].textEnd
}

// EachRemark implements Tx.
func (b *Buffer) EachRemark(visit RemarkVisitor) error {
	return b.eachRemarkWith(nil, visit)
}

// EachRemark implements Tx.
func (a *attempt) EachRemark(visit RemarkVisitor) error { return a.eachRemarkWith(a.log, visit) }

// eachRemarkWith merges the buffer's remarks with those of a log, which may be nil.
func (b *Buffer) eachRemarkWith(log *spill.Log, visit RemarkVisitor) error {
	next := 0
	visitBefore := func(record int) error {
		for ; next < len(b.remarks) && int(b.remarks[next].spilledBefore) <= record; next++ {
			var key keys.Key
			m := &b.remarks[next]
			if m.row != noRow {
				key = b.rows[m.row].Key
				b.rows[m.row].delta = nil // The commit must store the value that is shown here.
			}
			if err := visit(key, m.value, b.remarkTexts[b.textStart(next):m.textEnd]); err != nil {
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
		if m := &b.remarks[i]; m.row != noRow && !m.repeats {
			rows = append(rows, m.row)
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
