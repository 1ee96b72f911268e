package adjudicator

import (
	"bytes"
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/shortcut"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/store"
)

// A scan asks for nothing for retryPageAfter once a page has failed, or a store has had no outline ready.
const retryPageAfter = 100 * time.Millisecond

// scanStep is how far a scan has come.
type scanStep uint8

const (
	// Most tables are small, and one page of all buckets then spares 256 requests.
	probing scanStep = iota
	// The filter of a larger one gets the stores' outline, which is all that it needs unless the keys are random.
	outlining
	byBucket
)

// scan is one reading of a table, for a pass.
// Invariant: its filter has been shown all that a bucket had before from. So it ends if that filter is dropped.
type scan struct {
	step scanStep
	// left are the buckets that the step has yet to end, and awaited those of them that have a page under way.
	left, awaited keys.Set
	from          map[keys.Bucket][]byte
	// rows counts those that have been read or outlined.
	rows      int
	notBefore time.Duration
}

// page is a read for a scan.
type page struct {
	store.Read
	pass      *pass
	of        *scan
	arrivedAt time.Duration
}

// takes reports whether a shortcut that came with format 12 may be taken.
func (a *Adjudicator) takes(s shortcut.Shortcut) bool {
	return a.board.Format() >= wire.Format12 && a.board.Shortcuts.Allows(s)
}

// askForPage reports whether the pass had one to ask for.
func (a *Adjudicator) askForPage(p *pass) bool {
	r := a.rows
	if p.scan == nil {
		if p.scan = (&scan{step: probing, left: keys.All, from: map[keys.Bucket][]byte{}}); p.forFilter {
			r.BeginFilter(p.FilterID)
		}
	}
	s := p.scan
	switch since, filtered := r.FilterSince(p.FilterID); {
	case p.forFilter && !filtered, !p.forFilter && !r.HasRoom():
		p.endScan()
		return false
	case p.forFilter && min(a.board.Store.Load().Frontier, r.Through()) < since:
		return false // The stores lack writes from before the filter was begun.
	case a.board.Store.Load().Frontier < r.began:
		return false // The table would refuse rows from before it began, and the scan would go on without them.
	case s.left == s.awaited, a.env.Now() < s.notBefore:
		return false
	}
	q := &store.Scan{Span: keys.Span{Table: p.Table}, Buckets: s.left, Limit: a.RowLimits.PageRows}
	next := &page{Read: store.Read{Scan: q}, pass: p, of: s}
	switch s.step {
	case outlining:
		next.Form = store.Outlined
	case byBucket:
		for bucket := range s.left.Without(s.awaited).Each() {
			q.Span.Narrow, q.Span.Bucket, q.Span.Start = true, bucket, s.from[bucket]
			break
		}
		if q.Buckets = q.Span.Buckets(); a.takes(shortcut.PackedPages) {
			next.Form = store.Packed
		}
	}
	s.awaited = s.awaited.Union(q.Buckets)
	r.awaited++
	a.readForRows(&next.Read, func() { next.arrivedAt, r.arrived = a.env.Now(), append(r.arrived, next) })
	return true
}

// takePage returns how many rows the page had.
func (a *Adjudicator) takePage(m *page) (rows int) {
	p, s := m.pass, m.of
	if p.scan != s {
		return 0
	}
	s.awaited = s.awaited.Without(m.Scan.Buckets)
	goesOn := true
	switch {
	case m.Err != nil:
		s.notBefore = a.env.Now() + retryPageAfter
	case s.step == outlining:
		goesOn = a.takeOutlines(m)
	default:
		rows, goesOn = a.takeRows(m)
	}
	if !goesOn || s.left.Empty() {
		p.endScan()
	}
	a.rows.queueIfPaid(p)
	return rows
}

// takeOutlines reports false if the filter is gone.
func (a *Adjudicator) takeOutlines(m *page) bool {
	s := m.of
	for i := range m.Pages {
		census, found := m.Pages[i].Census()
		if !found {
			s.notBefore = a.env.Now() + retryPageAfter
			continue
		}
		if !a.rows.ShowCensus(m.pass.FilterID, census, m.At, m.Pages[i].Buckets) {
			return false
		}
		s.left, s.rows = s.left.Without(m.Pages[i].Buckets), s.rows+census.Keys
	}
	if s.left.Empty() {
		a.Counters.Rows.Outlined.Add(1)
		if s.step, s.left = byBucket, keys.All; m.pass.credit < s.rows || !a.rows.FilterGains(m.pass.FilterID, nil) {
			m.pass.credit = 0 // Unless all keys fit and are paid for, only the misses that the outline leaves do so.
		}
	}
	return true
}

// takeRows reports false if the filter is gone, or the table has no more room.
func (a *Adjudicator) takeRows(m *page) (count int, goesOn bool) {
	r, p, s, q := a.rows, m.pass, m.of, m.Scan
	got := q.Merge(m.Pages)
	if m.Form == store.Packed {
		var whole bool
		if r.unpacked, whole = got.Unpack(r.unpacked[:0]); !whole {
			return 0, false
		}
		got.Rows = r.unpacked
	}
	var ended keys.Set
	switch {
	case !got.More:
		ended, s.left = q.Buckets, s.left.Without(q.Buckets)
	case s.step == byBucket:
		s.from[q.Span.Bucket] = bytes.Clone(got.Edge)
	case p.forFilter && a.takes(shortcut.Outlines):
		s.step, got.Rows = outlining, nil
	default:
		s.step, got.Rows = byBucket, nil // They will come again.
	}
	if p.forFilter {
		goesOn = r.ShowKeys(p.FilterID, got.Rows, m.At, ended)
	} else {
		goesOn = r.Preload(got.Rows, m.At)
	}
	a.Counters.Rows.Scanned.Add(uint64(len(got.Rows)))
	// A wide row costs more to read, to send and to copy.
	s.rows, p.credit = s.rows+len(got.Rows), p.credit-len(got.Rows)-m.Received()/128
	return len(got.Rows), goesOn
}
