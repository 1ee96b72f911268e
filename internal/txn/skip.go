package txn

import (
	"bytes"
	"slices"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

// The workers of a queue all scan the same rows, and each changes those that it has locked. Rows that were skipped count
// as unread, as the contract says. A sort also reads the rows that later workers take, but they could change its answer
// only by moving ahead of one that it took. And the scan conflicts with a row that comes to match, as any predicate does.

// maxSorted bounds the sorted rows that an attempt lists.
const maxSorted = 4096

// Skims is what one run of SKIP LOCKED has passed over in one table. That excuses its own reads, and no others of
// its transaction. The zero value is ready for a run.
type Skims struct {
	skipped, sorted []keys.Key
	// unlisted says that it has sorted more rows than it lists.
	unlisted bool
	// entries has for a row the entry of a unique index that led to it.
	entries map[string]keys.Key
}

// KeepEntry leaves the entry that led to a row read, whatever becomes of the row. Its value could pass to another.
func (by *Skims) KeepEntry(row keys.Key) { delete(by.entries, string(row)) }

// TryLock implements Tx.
func (a *attempt) TryLock(key keys.Key, mode ReadMode, policy LockPolicy) (bool, error) {
	a.locksRows, a.triesLocks = true, true
	if i := a.find(key); i >= 0 && a.rows[i].op == keys.Insert && !a.locksNewRow(i) {
		return true, nil
	}
	free, err := a.lockRow(key, mode.strength(), policy)
	if err != nil || !free {
		return false, err
	}
	if _, err := a.GetColumns(key, Guard, Existence, Present); err != nil {
		return false, err
	}
	r := &a.rows[a.touch(key)]
	if r.noteRead(mode, Existence); policy == SkipLocked {
		r.noteRead(Plain, nil) // The scan or the sort that found the row leaves it to this read.
	}
	r.tried, a.locked = true, true
	return true, nil
}

// Skim implements Tx.
func (a *attempt) Skim(by *Skims, key keys.Key, use *Use, asOf Command) ([]byte, error) {
	i := a.find(key)
	readByOthers := i >= 0 && a.rows[i].read && a.rows[i].skimmedBy != by
	value, err := a.GetColumns(key, Plain, use, asOf)
	if i = a.find(key); err != nil || readByOthers || i < 0 {
		return value, err
	}
	a.rows[i].skimmedBy = by
	if isEntry := key.Table().Place() > 0; isEntry && value != nil {
		if by.entries == nil {
			by.entries = map[string]keys.Key{}
		}
		by.entries[string(value)] = a.rows[i].Key
	}
	return value, nil
}

// unread takes back a Skim, unless something else has read the row too.
func (a *attempt) unread(by *Skims, key keys.Key) {
	if i := a.find(key); i >= 0 && a.rows[i].skimmedBy == by {
		a.rows[i].read, a.rows[i].skimmedBy = false, nil
	}
}

// Skipped implements Tx.
func (a *attempt) Skipped(by *Skims, key keys.Key) {
	by.skipped = append(by.skipped, a.arena.Copy(key))
	a.unread(by, key)
	if entry, ok := by.entries[string(key)]; ok {
		a.unread(by, entry)
	}
}

// Sorted implements Tx.
func (a *attempt) Sorted(rows []keys.Key, opts ScanOptions) {
	if len(rows) == 0 {
		return
	}
	by := opts.Skims
	for _, key := range rows {
		if a.unread(by, key); a.sorted < maxSorted {
			a.sorted, by.sorted = a.sorted+1, append(by.sorted, a.arena.Copy(key))
		} else {
			by.unlisted = true
		}
	}
	if opts.Match != nil {
		// A row could leave, move, and come back.
		opts.Use = &Use{Columns: opts.Use.Columns.Union(opts.Filtered), Changed: opts.Use.Changed}
	}
	read := newSpanRead(hullOf(rows), opts)
	read.ofSorted = true
	a.readSpan(read, false)
}

// hullOf returns the least span that has some keys of one table.
func hullOf(rows []keys.Key) keys.Span {
	byColumns := func(a, b keys.Key) int { return bytes.Compare(a.Columns(), b.Columns()) }
	first, last := slices.MinFunc(rows, byColumns), slices.MaxFunc(rows, byColumns)
	span := keys.Span{Table: first.Table(), Start: bytes.Clone(first.Columns()), End: keys.PrefixEnd(last.Columns())}
	if !slices.ContainsFunc(rows, func(key keys.Key) bool { return key.Bucket() != first.Bucket() }) {
		span.Narrow, span.Bucket = true, first.Bucket()
	}
	return span
}

// skipping says which rows of its span a read is checked for, or is nil if that was not for SKIP LOCKED. A scan
// leaves the rows that were sorted to the read that Sorted has added.
func (read *spanRead) skipping() *conflict.Skipping {
	by := read.skims
	switch {
	case by == nil:
		return nil
	case !read.ofSorted:
		return &conflict.Skipping{Rows: rowsIn(read.span, by.skipped, by.sorted)}
	case by.unlisted:
		return &conflict.Skipping{Rows: rowsIn(read.span, by.skipped)}
	}
	skipped := rowsIn(read.span, by.skipped)
	rest := slices.DeleteFunc(rowsIn(read.span, by.sorted), func(r recent.Row) bool {
		_, wasSkipped := recent.Find(skipped, r.Key)
		return wasSkipped
	})
	return &conflict.Skipping{Rows: rest, Only: true}
}

// rowsIn returns those of some keys that are in a span, in order.
func rowsIn(span keys.Span, lists ...[]keys.Key) (rows []recent.Row) {
	for _, list := range lists {
		for _, key := range list {
			if span.Contains(key) {
				rows = append(rows, recent.Row{Key: key})
			}
		}
	}
	return recent.Newest(rows)
}

// prefetchAhead fetches the rows that some entries of an index point to, ever more at a time. It is called
// before each entry is visited, and returns the number of entries that are now provided for.
func (a *attempt) prefetchAhead(entries []recent.Row, next, provided int) (int, error) {
	if next < provided {
		return provided, nil
	}
	provided = min(next+max(2*next, a.expectSkips()+1), len(entries))
	wanted := make([]keys.Key, 0, provided-next)
	for _, entry := range entries[next:provided] {
		wanted = append(wanted, entry.Value)
	}
	return provided, a.Prefetch(slices.DeleteFunc(wanted, func(key keys.Key) bool { return len(key) < keys.HeaderLen }))
}

// expectSkips implements backing.
func (s *session) expectSkips() int {
	if s.locks.pass == nil {
		return 0
	}
	return s.locks.pass.scouts + len(s.locks.refused)
}

func (s *session) loadsInBulk() bool { return s.opts.Bulk }
