package exec

import (
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/fail"
	"tidewater/internal/txn"
)

// Lock reads a row for update after it has been read plainly and has proved to be wanted.
type Lock struct {
	Table  *Table
	Row    int
	Mode   txn.ReadMode
	Policy txn.LockPolicy
}

// Keys appends the row's key, unless an outer join found no row.
func (l Lock) Keys(f *Frame, list []keys.Key) []keys.Key {
	witness := len(l.Table.Columns)
	if !l.Table.Keyless() {
		witness = l.Table.Key[0]
	}
	if row := f.Slots[l.Row:]; !row[witness].IsNull() {
		list = append(list, l.Table.appendKey(nil, row))
	}
	return list
}

// Skip says that the row has been skipped.
func (l Lock) Skip(f *Frame) {
	for _, key := range l.Keys(f, nil) {
		f.Tx.Unread(key)
	}
}

// Sorted passes on the rows among which SKIP LOCKED will choose after a sort. order is what of the table decides how
// they sort. sieve, if not nil, has conditions that its rows must meet.
func (l Lock) Sorted(layout *Layout, input Source, order *txn.Use, sieve *Sieve) Source {
	state := layout.NewState()
	return func(next Step) Step {
		read := input(func(f *Frame) bool {
			rows := f.State[state].(*[]keys.Key)
			*rows = l.Keys(f, *rows)
			return next(f)
		})
		return func(f *Frame) bool {
			var rows []keys.Key
			f.State[state] = &rows
			more, opts := read(f), txn.ScanOptions{Use: order}
			if f.State[state] = nil; sieve != nil && len(rows) > 0 {
				sieve.apply(f, &opts)
			}
			f.Tx.Sorted(rows, opts)
			return more
		}
	}
}

// Take locks the row, and reports false if it is to be skipped.
func (l Lock) Take(f *Frame) bool {
	for _, key := range l.Keys(f, nil) {
		if l.Policy == txn.Wait {
			f.Get(key, l.Mode)
			continue
		}
		locked, err := f.Tx.TryLock(key, l.Mode, l.Policy)
		if f.Check(err); !locked && l.Policy == txn.NoWait {
			fail.With(pgerr.LockNotAvailable, "could not obtain lock on row in relation %q", l.Table.Name)
		}
		return locked
	}
	return true
}
