package txn

import (
	"bytes"
	"slices"

	"tidewater/internal/adjudicator"
	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/keys"
)

// strength is how strongly a row is locked. Each excludes all that the weaker ones do.
type strength uint8

const (
	unlocked strength = iota
	keyShare
	share
	noKeyUpdate
	update
)

// allColumns meets every change of a row's columns, but not a read of its existence alone.
const allColumns = ^keys.Whole

// on returns the lock on a row.
func (st strength) on(key keys.Key) lock.Lock {
	l := lock.Lock{Key: key}
	if st >= noKeyUpdate {
		l.Mode = lock.Exclusive
	}
	switch st {
	case keyShare:
		l.Columns = keys.NoColumns
	case noKeyUpdate:
		l.Columns = allColumns
	}
	return l
}

func strengthOf(l lock.Lock) strength {
	switch {
	case l.Mode == lock.Exclusive && l.Columns == keys.Whole:
		return update
	case l.Mode == lock.Exclusive:
		return noKeyUpdate
	case l.Columns == keys.Whole:
		return share
	}
	return keyShare
}

// anyRowOf returns the key by which an attempt that can track no more rows locks all of a table's.
func anyRowOf(table keys.Table) keys.Key { return keys.Append(nil, table, nil) }

// gather returns the locks to ask for, for some rows. Very many become ranges.
func gather(rows []lock.Lock) []lock.Lock {
	var set lock.Set
	for _, l := range rows {
		if table := l.Table(); table >= keys.FirstUserTable && len(l.Key.Columns()) == 0 {
			l = lock.Lock{Mode: l.Mode, Span: &conflict.Predicate{Span: keys.Span{Table: table}}}
		}
		set.Add(l)
	}
	return set.Locks
}

// heldRows is what a transaction has been granted, and how much of that it uses. The two differ while a statement is run in
// passes, and after a return to a savepoint. surplus then makes them the same.
type heldRows struct {
	rows map[string]*heldRow
	// uses has each time that a row came to be used more strongly, in order.
	uses []rowUse
	// unsettled has the rows that may be granted more strongly than they are used.
	unsettled []*heldRow
	// ranges has the requests that were granted ranges, which cannot be given up row by row.
	ranges []heldRange
	// count is how many locks the adjudicator keeps, where a range counts as one.
	count int
}

type heldRow struct {
	key           keys.Key
	granted, used strength
	unsettled     bool
}

type rowUse struct {
	row *heldRow
	was strength
	// A return to a savepoint that is no later than undoneBy takes it back.
	undoneBy Savepoint
}

type heldRange struct {
	request uint64
	// firstUse is the number of uses before its statement.
	firstUse int
}

// has reports whether the row has been granted so strongly, or more.
func (h *heldRows) has(key keys.Key, st strength) bool {
	row := h.rows[string(key)]
	return row != nil && row.granted >= st
}

func (h *heldRows) row(key keys.Key) *heldRow {
	row := h.rows[string(key)]
	if row == nil {
		if h.rows == nil {
			h.rows = map[string]*heldRow{}
		}
		row = &heldRow{key: bytes.Clone(key)}
		h.rows[string(key)] = row
	}
	return row
}

func (h *heldRows) unsettle(row *heldRow) {
	if !row.unsettled {
		row.unsettled, h.unsettled = true, append(h.unsettled, row)
	}
}

func (h *heldRows) grant(l lock.Lock) {
	row := h.row(l.Key)
	row.granted = max(row.granted, strengthOf(l))
	h.unsettle(row)
}

// use notes that the attempt has locked a row.
func (h *heldRows) use(key keys.Key, st strength, a *attempt) {
	if row := h.row(key); row.used < st {
		h.uses, row.used = append(h.uses, rowUse{row, row.used, a.markUndo()}), st
	}
}

// rewind takes back all but the first n uses.
func (h *heldRows) rewind(n int) {
	for ; len(h.uses) > n; h.uses = h.uses[:len(h.uses)-1] {
		last := h.uses[len(h.uses)-1]
		last.row.used = last.was
		h.unsettle(last.row)
	}
}

// usesBefore returns how many uses a return to a savepoint leaves.
func (h *heldRows) usesBefore(point Savepoint) int {
	n := len(h.uses)
	for n > 0 && h.uses[n-1].undoneBy >= point {
		n--
	}
	return n
}

// surplus forgets what is granted and not used, and returns the messages that give it up. They have no Ticket yet.
func (h *heldRows) surplus() (unlocks []*adjudicator.Unlock) {
	rows := new(adjudicator.Unlock)
	for _, row := range h.unsettled {
		switch row.unsettled = false; {
		case row.granted <= row.used:
		case row.used == unlocked:
			rows.Rows = append(rows.Rows, row.key)
		default:
			rows.Weaker = append(rows.Weaker, row.used.on(row.key))
		}
		if row.granted = min(row.granted, row.used); row.used == unlocked {
			delete(h.rows, string(row.key))
		}
	}
	h.ranges = slices.DeleteFunc(h.ranges, func(r heldRange) bool {
		if r.firstUse >= len(h.uses) {
			unlocks = append(unlocks, &adjudicator.Unlock{ID: r.request})
		}
		return r.firstUse >= len(h.uses)
	})
	if h.unsettled, h.count = nil, max(h.count-len(rows.Rows), 0); rows.Narrows() {
		unlocks = append(unlocks, rows)
	}
	return unlocks
}
