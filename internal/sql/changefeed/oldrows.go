package changefeed

import (
	"bytes"
	"iter"
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/exec"
	"tidewater/internal/txn"
)

// oldRows finds the values that one commit has under keys.OldRowTable.
type oldRows struct {
	// whole has those that were not staged, by their rows' keys.
	whole map[string][]byte
	// staged follows the table whose rows are being visited.
	staged *oldCursor
}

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
func (o *oldRows) of(run *exec.Run, commit *txn.Commit, row keys.Key) []byte {
	if !slices.Contains(stagedTables(commit), keys.OldRowTable) {
		return o.whole[string(row)]
	}
	if c := o.staged; c == nil || c.last.Table() != row.Table() || bytes.Compare(c.last, row) >= 0 {
		o.close()
		o.staged = newOldCursor(commit.Staged, row.Table())
	}
	value := o.staged.seek(row)
	run.Check(o.staged.err)
	return value
}

func (o *oldRows) close() {
	if o.staged != nil {
		o.staged.stop()
	}
}

// oldCursor is a second reading of a commit's pieces, for one table's old rows.
type oldCursor struct {
	next func() (keys.Key, bool)
	stop func()
	err  error
	// at is the first part that has not been passed, or nil at the end. last is the row that was sought last.
	at, last keys.Key
	value    []byte
}

func newOldCursor(staged *txn.Staged, table keys.Table) *oldCursor {
	c := new(oldCursor)
	c.next, c.stop = iter.Pull(func(yield func(keys.Key) bool) {
		c.err = (&txn.Commit{Staged: staged}).Parts(func(writes []keys.Write) error {
			for _, w := range writes {
				if w.Key.Table() != keys.OldRowTable {
					continue
				}
				if row, _, _ := w.Key.OldPart(); row.Table() == table && !yield(w.Key) {
					return errEnough
				}
			}
			return nil
		})
	})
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
