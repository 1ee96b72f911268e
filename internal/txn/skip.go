package txn

import (
	"bytes"
	"slices"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

// The workers of a queue all scan the same rows, and each changes those that it has locked. Rows that were skipped count
// as unread, as the contract says. A sort also reads the rows that later workers take, but they would change its answer
// only by moving ahead of one that it took. And the scan conflicts with a row that comes to match, as any predicate does.

// maxSorted bounds the sorted rows that an attempt lists.
const maxSorted = 4096

// skims is an attempt's record of its reads for SKIP LOCKED.
type skims struct {
	skipped, sorted []keys.Key
	// entries has the place among the attempt's rows of the unique index's entry that led to a row.
	entries map[string]int
}

// passedOver has the rows of one sort. If they are too many it has none, and stands for all rows between them.
type passedOver struct{ rows []keys.Key }

// TryLock implements Tx.
func (a *attempt) TryLock(key keys.Key, mode ReadMode, policy LockPolicy) (bool, error) {
	a.triesLocks = true
	if i := a.find(key, key.Hash()); i >= 0 && a.rows[i].op == keys.Insert {
		return true, nil
	}
	free, err := a.lockRow(key, mode.lockMode(), policy)
	if err != nil || !free {
		return false, err
	}
	if _, err := a.Get(key, Guard); err != nil {
		return false, err
	}
	r := &a.rows[a.touch(key)]
	r.noteRead(mode, nil)
	r.tried, a.locked = true, true
	return true, nil
}

// Unread implements Tx.
func (a *attempt) Unread(key keys.Key) {
	a.skims.skipped = append(a.skims.skipped, a.arena.Copy(key))
	a.forgetSkimmed(key)
}

// Sorted implements Tx.
func (a *attempt) Sorted(rows []keys.Key, opts ScanOptions) {
	if len(rows) == 0 {
		return
	}
	listed := len(a.skims.sorted)
	for i, key := range rows {
		if a.forgetSkimmed(key); listed+i < maxSorted {
			a.skims.sorted = append(a.skims.sorted, a.arena.Copy(key))
		}
	}
	read := spanRead{span: hullOf(rows), skips: true, passedOver: new(passedOver), partial: true}
	read.use, read.match, read.filter, read.filtered = opts.Use, opts.Match, bytes.Clone(opts.Filter), opts.Filtered
	if listed+len(rows) <= maxSorted {
		read.passedOver.rows = slices.Clone(a.skims.sorted[listed:])
	}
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

// forgetSkimmed takes back the Get of a row, and of the entry that led to it, if those were in the mode Skim alone.
func (a *attempt) forgetSkimmed(key keys.Key) {
	if i := a.find(key, key.Hash()); i >= 0 && a.rows[i].skimmed {
		a.rows[i].read = false
	}
	// The place may be from a pass that has been reverted.
	if i, ok := a.skims.entries[string(key)]; ok && i < len(a.rows) {
		if entry := &a.rows[i]; entry.skimmed && bytes.Equal(entry.Value, key) {
			entry.read = false
		}
	}
}

// noteSkimmed follows a Get of a row in the mode Skim.
func (a *attempt) noteSkimmed(i int) {
	if r := &a.rows[i]; r.Key.Table().Place() > 0 && r.Value != nil {
		if a.skims.entries == nil {
			a.skims.entries = map[string]int{}
		}
		a.skims.entries[string(r.Value)] = i
	}
}

// skipping says which rows of its span a read for SKIP LOCKED is checked for. A scan leaves the rows that were
// sorted to the check that Sorted has added.
func (a *attempt) skipping(read *spanRead) *conflict.Skipping {
	skipped := rowsIn(read.span, a.skims.skipped)
	if read.passedOver == nil {
		return &conflict.Skipping{Rows: recent.Newest(append(skipped, rowsIn(read.span, a.skims.sorted)...))}
	}
	if read.passedOver.rows == nil {
		return &conflict.Skipping{Rows: skipped}
	}
	rest := slices.DeleteFunc(rowsIn(read.span, read.passedOver.rows), func(r recent.Row) bool {
		_, wasSkipped := recent.Find(skipped, r.Key)
		return wasSkipped
	})
	return &conflict.Skipping{Rows: rest, Only: true}
}

// rowsIn returns those of some keys that are in a span, in order.
func rowsIn(span keys.Span, list []keys.Key) (rows []recent.Row) {
	for _, key := range list {
		if span.Contains(key) {
			rows = append(rows, recent.Row{Key: key})
		}
	}
	return recent.Newest(rows)
}

// triedRows returns the rows that the attempt has taken to be free, without having been granted them.
func (s *session) triedRows() (tried []lock.Lock) {
	for i := 0; s.triesLocks && i < len(s.rows); i++ {
		l := lock.Lock{Key: s.rows[i].Key}
		if s.rows[i].forUpdate {
			l.Mode = lock.Exclusive
		}
		if s.rows[i].tried && !s.locks.has(l.Key, l.Mode) {
			tried = append(tried, l)
		}
	}
	return tried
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
