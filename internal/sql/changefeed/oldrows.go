package changefeed

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/txn"
)

// oldRows finds the values that one commit has under keys.OldRowTable.
type oldRows struct {
	// whole has those that were not staged, by their rows' keys.
	whole map[string][]byte
	// staged follows the table whose rows are being visited.
	staged *oldCursor
	// passes counts those cursors. Beyond maxPasses they read from kept, in which index finds each table's parts.
	passes int
	kept   stash
	index  map[keys.Table][]extent
}

const (
	// The old rows of all tables lie mixed in a commit's pieces. Those are read at most maxPasses times for one table each, which needs no scratch file.
	maxPasses = 2
	// maxExtent bounds what is read back from that at once.
	maxExtent = 1 << 20
)

func (o *oldRows) add(key keys.Key) {
	if o.whole == nil {
		o.whole = map[string][]byte{}
	}
	row, n, part := key.OldPart()
	// A part that was once written and rolled back has kept its early place.
	value, end := o.whole[string(row)], n*keys.OldPartBytes+len(part)
	value = append(value, make([]byte, max(end-len(value), 0))...)
	copy(value[end-len(part):], part)
	o.whole[string(row)] = value
}

// of returns a row's old value, or nil. It is quick for staged rows that are asked for in their order.
func (o *oldRows) of(r *Reader, commit *txn.Commit, row keys.Key) []byte {
	if !slices.Contains(stagedTables(commit), keys.OldRowTable) {
		return o.whole[string(row)]
	}
	if c := o.staged; c == nil || c.last.Table() != row.Table() || bytes.Compare(c.last, row) >= 0 {
		o.stopCursor()
		o.staged = newOldCursor(o.partsOf(r, commit, row.Table()))
	}
	return o.staged.seek(row)
}

func (o *oldRows) close() {
	o.stopCursor()
	o.kept.close()
}

func (o *oldRows) stopCursor() {
	if o.staged != nil {
		o.staged.stop()
	}
}

// oldCursor is a second reading of a commit's pieces, for one table's old rows.
type oldCursor struct {
	next func() (keys.Key, bool)
	stop func()
	// at is the first part that has not been passed, or nil at the end. last is the row that was sought last.
	at, last keys.Key
	value    []byte
}

// stagedParts returns the parts of a large commit's old rows, each with its row's table.
func stagedParts(r *Reader, commit *txn.Commit) iter.Seq2[keys.Table, keys.Key] {
	return func(yield func(keys.Table, keys.Key) bool) {
		r.pieces(commit, func(writes []keys.Write) bool {
			for _, w := range writes {
				if w.Key.Table() != keys.OldRowTable || isStep(w) {
					continue
				}
				if row, _, _ := w.Key.OldPart(); !yield(row.Table(), w.Key) {
					return false
				}
			}
			return true
		})
	}
}

// partsOf returns the parts of one table's staged old rows, in order.
func (o *oldRows) partsOf(r *Reader, commit *txn.Commit, table keys.Table) iter.Seq[keys.Key] {
	if o.passes++; o.passes <= maxPasses {
		return func(yield func(keys.Key) bool) {
			for of, part := range stagedParts(r, commit) {
				if of == table && !yield(part) {
					return
				}
			}
		}
	}
	if o.index == nil {
		o.keepAll(r, commit)
	}
	kept, extents := o.kept, o.index[table]
	return func(yield func(keys.Key) bool) {
		for _, e := range extents {
			for parts := kept.get(r.Run, e); len(parts) > 0; {
				end := 4 + binary.BigEndian.Uint32(parts)
				if !yield(parts[4:end]) {
					return
				}
				parts = parts[end:]
			}
		}
	}
}

func (o *oldRows) keepAll(r *Reader, commit *txn.Commit) {
	o.index = map[keys.Table][]extent{}
	var counted []byte
	for table, part := range stagedParts(r, commit) {
		counted = append(binary.BigEndian.AppendUint32(counted[:0], uint32(len(part))), part...)
		e, own := o.kept.put(r.Run, counted), o.index[table]
		if last := len(own) - 1; last >= 0 && own[last].end == e.start && e.end-own[last].start <= maxExtent {
			own[last].end = e.end
		} else {
			o.index[table] = append(own, e)
		}
	}
}

func newOldCursor(parts iter.Seq[keys.Key]) *oldCursor {
	c := new(oldCursor)
	c.next, c.stop = iter.Pull(parts)
	c.at, _ = c.next()
	return c
}

func (c *oldCursor) seek(wanted keys.Key) []byte {
	c.last, c.value = append(c.last[:0], wanted...), c.value[:0]
	for ; c.at != nil; c.at, _ = c.next() {
		row, _, part := c.at.OldPart()
		if order := bytes.Compare(row, wanted); order > 0 {
			break
		} else if order == 0 {
			c.value = append(c.value, part...)
		}
	}
	if len(c.value) == 0 {
		return nil
	}
	return c.value
}
