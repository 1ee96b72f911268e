package exec

import (
	"cmp"
	"slices"
	"sort"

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
	// Skims is the state in which SKIP LOCKED keeps the txn.Skims of its present run.
	Skims int
	// Shown has what the query reads of a row.
	Shown *Shown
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

func (l Lock) skims(f *Frame) *txn.Skims {
	if f.State[l.Skims] == nil {
		return new(txn.Skims) // What is read ahead of the first run is excused by none.
	}
	return f.State[l.Skims].(*txn.Skims)
}

// Skimming makes each run of the rows among which SKIP LOCKED chooses one of its own, for the conflict check.
func (l Lock) Skimming(input Source) Source {
	return func(next Step) Step {
		read := input(next)
		return func(f *Frame) bool {
			f.State[l.Skims] = new(txn.Skims)
			return read(f)
		}
	}
}

// Skip says that the row has been skipped.
func (l Lock) Skip(f *Frame) {
	for _, key := range l.Keys(f, nil) {
		f.Tx.Skipped(l.skims(f), key)
	}
}

// Reject says that the row is left out for what some of its columns hold. It counts as read in those alone.
func (l Lock) Reject(f *Frame, by *txn.Use) {
	for _, key := range l.Keys(f, nil) {
		l.skims(f).KeepEntry(key)
		f.Tx.Skipped(l.skims(f), key)
		f.GetColumns(key, txn.Plain, by)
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
			more := read(f)
			opts := txn.ScanOptions{Use: order, Skims: l.skims(f)}
			if f.State[state] = nil; sieve != nil && len(rows) > 0 {
				sieve.apply(f, &opts)
			}
			// The rows of a partitioned table are those of several.
			slices.SortStableFunc(rows, func(a, b keys.Key) int { return cmp.Compare(a.Table(), b.Table()) })
			for len(rows) > 0 {
				n := sort.Search(len(rows), func(i int) bool { return rows[i].Table() != rows[0].Table() })
				f.Tx.Sorted(rows[:n], opts)
				rows = rows[n:]
			}
			return more
		}
	}
}

// Take locks the row, and reports false if it is to be skipped.
func (l Lock) Take(f *Frame) bool {
	for _, key := range l.Keys(f, nil) {
		if l.Policy == txn.Wait {
			f.GetColumns(key, l.Mode, l.use())
			l.Shown.Tell(f)
			continue
		}
		locked, err := f.Tx.TryLock(key, l.Mode, l.Policy)
		if f.Check(err); !locked && l.Policy == txn.NoWait {
			fail.With(pgerr.LockNotAvailable, "could not obtain lock on row in relation %q", l.Table.Name)
		} else if locked {
			l.Shown.Tell(f)
		}
		return locked
	}
	return true
}

// use returns what the lock vouches for, beyond the columns that the plain read has recorded.
func (l Lock) use() *txn.Use {
	if l.Mode == txn.ForKeyShare {
		return txn.Existence
	}
	return nil
}

// Rewritten reports whether the row has been written since its statement began.
func (l Lock) Rewritten(f *Frame) bool {
	return f.anyWrites() && slices.ContainsFunc(l.Keys(f, nil), f.rewritten)
}
