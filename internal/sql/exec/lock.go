package exec

import (
	"tidewater/internal/keys"
	"tidewater/internal/pgerr"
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

// Consider is for each row among which SKIP LOCKED will choose.
func (l Lock) Consider(f *Frame) bool {
	for _, key := range l.Keys(f, nil) {
		f.Tx.Unread(key)
	}
	return true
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
