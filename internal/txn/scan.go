package txn

import (
	"bytes"
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/store"
)

// These are the usual Sizes of a scan's pages.
const firstPage, lastPage = 128, 8192

func (a *attempt) pageSizes() (first, last int) {
	if s, atGateway := a.backing.(*session); atGateway {
		return s.g.Sizes.FirstPage, s.g.Sizes.LastPage
	}
	return firstPage, lastPage
}

// spanRead is the part of a span that a scan has visited.
type spanRead struct {
	span keys.Span
	// asked is the span that it would have gone through, had no visit ended it.
	asked   keys.Span
	guarded bool
	// copied says that it was made by a copy's query.
	copied bool
	// survey is the one that made it, or 0.
	survey SurveyID
	// presence is as in a conflict.Predicate.
	presence bool
	// skims is set if it was for SKIP LOCKED. ofSorted says that it is no scan, but stands for the rows that were sorted.
	skims    *Skims
	ofSorted bool
	filter   []byte
	match    Match
	filtered keys.ColumnMask
	use      *Use
	// kept says what rows are good for.
	rows []recent.Row
	kept kept
	// covered is about how many rows a reservation of the read would keep writers from.
	covered int
	// examined counts the rows that it went through, matching or not, and fromEnd says that it began at one end of its table.
	examined int
	fromEnd  bool
}

// checked reports whether a level checks the read.
func (read *spanRead) checked(isolation Isolation) bool {
	return read.guarded || isolation == Serializable
}

// kept says how much of a span's content a read has kept. A rerun takes a row that is not among those sent to be absent,
// so the zero value claims nothing.
type kept uint8

const (
	// keptNothing is for a scan that has not ended normally, or had too many rows. Its span is only checked.
	keptNothing kept = iota
	// keptKeys says that the snapshot has moved since the scan, so that only the keys of its rows are still right.
	keptKeys
	// keptRows says that the rows are all that the snapshot has in the span, or all that match the filter.
	keptRows
)

func newSpanRead(span keys.Span, opts ScanOptions) spanRead {
	return spanRead{
		span: span, asked: span, guarded: opts.Mode == Guard, skims: opts.Skims,
		fromEnd: opts.Reverse && len(span.End) == 0 || !opts.Reverse && len(span.Start) == 0,
		filter:  bytes.Clone(opts.Filter), match: opts.Match, filtered: opts.Filtered, use: opts.Use,
	}
}

// firstPage returns the read with which a scan of a span begins, given the sizes of its pages.
func (opts *ScanOptions) firstPage(span keys.Span, first, last int) store.Scan {
	q := store.Scan{Span: span, Buckets: span.Buckets(), Reverse: opts.Reverse, Limit: first, Fixed: opts.Fixed}
	if !opts.Buckets.Empty() {
		q.Buckets = opts.Buckets
	}
	if opts.Expect > 0 {
		q.Limit = min(opts.Expect+1, last)
	}
	return q
}

// Scan implements Tx.
func (a *attempt) Scan(span keys.Span, opts ScanOptions, visit func(keys.Key, []byte) (bool, error)) error {
	span.Start, span.End = bytes.Clone(span.Start), bytes.Clone(span.End)
	first, last := a.pageSizes()
	whole := opts.firstPage(span, first, last)
	if err := a.account(); err != nil {
		return err
	}
	if opts.Skims != nil && opts.Expect > 0 {
		whole.Limit = min(whole.Limit+a.expectSkips(), last)
	}
	a.locked = a.locked || opts.Mode.Locks()
	if b, beside := a.backing.(*accepted); beside && b.isCall || opts.Mode == Unchecked {
		return a.visitPages(whole, opts, new(spanRead), &foundRows{tooMany: true}, visit) // Nothing will check these reads.
	}
	read := newSpanRead(span, opts)
	if err := a.refuseOutdatedSpan(&read); err != nil {
		return err
	}
	// A scan that fails has seen the rows so far as well, and its error may be the answer.
	a.pinned++
	defer func() {
		a.pinned--
		a.readSpan(read, opts.Reverse)
	}()
	var found foundRows
	if err := a.visitPages(whole, opts, &read, &found, visit); err != nil {
		return err
	}
	if read.covered = found.count; !found.tooMany {
		read.rows, read.kept = found.rows, keptRows
	} else if opts.Match != nil {
		read.covered = max(found.count, found.examined) // Without its rows, a filter is not used.
	}
	return nil
}

// visitPages does the work of Scan. If a visit ends it, it narrows the read to the part of the span that it went through.
func (a *attempt) visitPages(whole store.Scan, opts ScanOptions, read *spanRead, found *foundRows, visit func(keys.Key, []byte) (bool, error)) error {
	own, err := a.withRowsOnTrial(a.WritesIn(whole.Span, opts.AsOf), &whole)
	if err != nil {
		return err
	}
	own = whole.Sort(own)
	for i := 0; opts.Match != nil && i < len(own); i++ {
		if r := &own[i]; r.Value != nil && !opts.Match(r.Key, r.Value) {
			r.Value = nil
		}
	}
	overflowed := a.scanOverflowed(&whole, opts.AsOf)
	_, last := a.pageSizes()
	for q := whole; ; q.Limit = min(4*q.Limit, last) {
		if opts.Summarizer != nil && len(own) == 0 && overflowed == nil {
			if s, ok := a.maySummarize(&q, &opts, found); ok {
				if program := opts.Summarizer.Program(); program != nil {
					found.tooMany, found.count, read.examined = true, wholeTable, wholeTable
					return s.summarize(q, program, &opts, visit)
				}
				opts.Summarizer = nil
			}
		}
		page, spilled, err := a.nextPage(overflowed, &q, &opts)
		if err != nil {
			return err
		}
		ownHere := own
		if page.More {
			ownHere = q.Before(own, page.Edge)
		}
		own = own[len(ownHere):]
		all := page.Rows
		if opts.Match != nil {
			page.Rows = matching(page.Rows, opts.Match)
		}
		rows, provided := q.Overlay(q.Overlay(page.Rows, spilled), ownHere), 0
		for i, r := range rows {
			if opts.Leads && a.Prefetches() {
				if provided, err = a.prefetchAhead(rows, i, provided); err != nil {
					return err
				}
			}
			if opts.Version != nil {
				*opts.Version = r.Version
			}
			more, err := a.visitRow(r, opts.Mode, opts.Use, visit)
			if !more || err != nil {
				edge := q.EdgeAfter(r.Key)
				read.span, _ = whole.Split(edge)
				read.examined += len(q.Before(all, edge))
				a.bring(found, q.Before(page.Rows, edge))
				return err
			}
		}
		a.bring(found, page.Rows)
		read.examined += len(all)
		if !page.More {
			return nil
		}
		if opts.Match != nil {
			found.examined += examinedFor(page, q.Limit)
		}
		if _, q.Span = q.Split(page.Edge); len(page.Rows) == 0 && a.borrows() {
			q.Limit = last // The rows that it wants are far apart.
		}
	}
}

func matching(rows []recent.Row, match Match) (kept []recent.Row) {
	for _, r := range rows {
		if r.Value != nil && match(r.Key, r.Value) {
			kept = append(kept, r)
		}
	}
	return kept
}

func (a *attempt) visitRow(found recent.Row, mode ReadMode, use *Use, visit func(keys.Key, []byte) (bool, error)) (bool, error) {
	if found.Value == nil {
		return true, nil
	}
	if mode.Locks() && a.untracked(found.Key) {
		if err := a.readUntracked(found.Key.Table(), mode); err != nil {
			return false, err
		}
	} else if mode.Locks() {
		place := a.touch(found.Key)
		r := &a.rows[place]
		if err := a.waitFor(place, mode); err != nil {
			return false, err
		}
		if found.Version == ownVersion {
			a.locksUnlisted = a.locksUnlisted || mode == ForUpdate && r.op == 0 // The write is in the log.
			return visit(found.Key, found.Value)
		}
		if !r.fetched {
			if err := a.keep(len(found.Value)); err != nil {
				return false, err
			}
		}
		r.Version, r.Value, r.fetched = found.Version, found.Value, true
		r.noteRead(mode, use)
	}
	return visit(found.Key, found.Value)
}

// foundRows are the snapshot's rows that a scan has passed so far.
type foundRows struct {
	rows    []recent.Row
	tooMany bool
	// count includes those that are not kept, and examined roughly those that a filter has left out too.
	count, examined int
}

// bring keeps rows that a scan has read, to send along for a rerun.
func (a *attempt) bring(found *foundRows, rows []recent.Row) {
	found.count += len(rows)
	if a.brought += len(rows); !found.tooMany && a.brought <= maxBrought && a.valueBytes < maxReadValueBytes {
		found.rows = append(found.rows, rows...)
		for i := range rows {
			a.valueBytes += len(rows[i].Key) + len(rows[i].Value)
		}
	} else if len(rows) > 0 {
		found.tooMany = true
	}
}

func (a *attempt) readSpan(read spanRead, reverse bool) {
	if !a.countSpan(&read) {
		a.readTable(read.span.Table, read.guarded)
		return
	}
	if reverse {
		slices.Reverse(read.rows)
	}
	a.spans = append(a.spans, read)
}

// wholeTable stands for the rows of a table that is not counted. It is more than a transaction can write.
const wholeTable = 1 << 30

// readTable records a read of a whole table, in place of one that there is no room to record.
func (a *attempt) readTable(table keys.Table, guarded bool) {
	a.needsGateway = true
	for i := len(a.spans) - 1; i >= 0; i-- {
		if s := &a.spans[i]; s.span.Table == table && !s.presence && !s.span.Narrow && len(s.span.Start)+len(s.span.End) == 0 {
			*s = spanRead{span: s.span, guarded: s.guarded || guarded, covered: wholeTable}
			return
		}
	}
	a.spans = append(a.spans, spanRead{span: keys.Span{Table: table}, guarded: guarded, covered: wholeTable})
}
