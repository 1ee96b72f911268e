package adjudicator

import (
	"bytes"
	"slices"
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/store"
)

// A row costs a store far less in a scan than by its key. So a table whose keys miss is scanned in the background: into
// the table of rows if the keys turn out to have rows, and into a filter if they do not. Each miss pays for a few rows
// of the scan. A huge table that is seldom asked about thus costs little, and one that stops missing costs nothing more.
// This only schedules.

const (
	// A miss pays for rowsPerMiss, which cost the stores about four times what it did.
	rowsPerMiss = 256
	// A page is long enough to give way to the stores' other reads.
	pageRows = 2048
	// Each row of a page puts the next off by timePerRow. That makes half a million a second, and a tenth of this thread.
	timePerRow = 2 * time.Microsecond
	// maxCredit bounds what misses can pay ahead, in rows.
	maxCredit = 1 << 20
	// A page that has failed is tried again after retryPageAfter. A table is scanned again for the same purpose only after rescanAfter.
	retryPageAfter, rescanAfter = 200 * time.Millisecond, time.Hour
	maxPasses                   = 1024
)

// purpose is what a table is scanned for.
type purpose struct {
	table     keys.Table
	forFilter bool
}

// pass is a scan of a table that is due, under way or over.
type pass struct {
	purpose
	// credit is how many rows misses have paid for, less those that have been read.
	credit int
	// next is nil until the pass has begun, and again when it is over.
	next      *store.Scan
	notBefore time.Duration
}

// loader has the passes of one table of rows.
type loader struct {
	passes map[purpose]*pass
	// paid are those that have the credit for a page. They take turns.
	paid []*pass
	// reading says that a page is on its way. The next is not asked for before nextPageAt.
	reading    bool
	nextPageAt time.Duration
}

// noteMisses follows a read of keys that the table of rows lacked. Each stands for so many misses.
func (a *Adjudicator) noteMisses(rows []recent.Row, weight int) {
	l, now := &a.rows.loader, a.env.Now()
	a.Counters.Rows.Misses.Add(uint64(len(rows)))
	for _, row := range rows {
		table := row.Key.Table()
		if table < keys.FirstUserTable && (table != keys.NameTable || row.Value != nil) {
			continue
		}
		p := l.pass(purpose{table, row.Value == nil})
		if p == nil || now < p.notBefore {
			continue
		}
		before := p.credit
		if p.credit = min(p.credit+weight*rowsPerMiss, maxCredit); before < pageRows && p.credit >= pageRows {
			l.paid = append(l.paid, p)
		}
	}
}

// pass returns the pass for a purpose, or nil if too many are paid for already.
func (l *loader) pass(wanted purpose) *pass {
	if p := l.passes[wanted]; p != nil || len(l.paid) > maxPasses/2 {
		return p
	}
	if l.passes == nil || len(l.passes) >= maxPasses {
		l.passes = map[purpose]*pass{}
		for _, p := range l.paid {
			l.passes[p.purpose] = p
		}
	}
	p := &pass{purpose: wanted}
	l.passes[wanted] = p
	return p
}

// readForRows begins a read of the stores for the table of rows. done is not called if that table has been dropped by then.
func (a *Adjudicator) readForRows(read *store.Read, done func()) {
	r := a.rows
	read.At, read.Deadline = min(a.board.Store.Load().Frontier, r.Through()), a.env.Now()+fetchTimeout
	read.Done = func() {
		if a.rows == r {
			done()
		}
	}
	r.readAt = max(r.readAt, read.At)
	a.stores.Start(read)
}

// loadRows is load for a term, whose table has every write that has been stamped.
func (t *term) loadRows(now time.Duration) time.Duration {
	if t.rows != nil {
		t.rows.Advance(t.last)
		t.keepRowsUntil = now + keepRowsFor
	}
	return t.load(now)
}

// load asks for the next page, if one is due. It returns how long it can go without being called again.
func (a *Adjudicator) load(now time.Duration) time.Duration {
	r := a.rows
	if r == nil || r.reading || len(r.paid) == 0 {
		return time.Second
	}
	if now < r.nextPageAt {
		return r.nextPageAt - now
	}
	p := r.paid[0]
	if p.next == nil {
		// Most tables are small, and one page of all buckets then spares 256 requests.
		p.next = &store.Scan{Span: keys.Span{Table: p.table}, Buckets: keys.All, Limit: a.RowLimits.PageRows}
		if p.forFilter {
			r.BeginFilter(p.table)
		}
	}
	switch since, filtered := r.FilterSince(p.table); {
	case p.forFilter && !filtered, !p.forFilter && !r.HasRoom():
		r.endTurn(p, nil, now)
		return 0
	case p.forFilter && min(a.board.Store.Load().Frontier, r.Through()) < since:
		return sweepEvery // The stores lack writes from before the filter was begun.
	}
	read := &store.Read{Scan: p.next}
	r.reading = true
	a.readForRows(read, func() { a.takePage(p, read) })
	return time.Second
}

func (a *Adjudicator) takePage(p *pass, read *store.Read) {
	r, now := a.rows, a.env.Now()
	if r.reading = false; read.Err != nil {
		r.nextPageAt = now + retryPageAfter
		r.endTurn(p, p.next, now)
		return
	}
	page := read.Scan.Merge(read.Pages)
	next, ended := scanAfter(read.Scan, page)
	if page.More && !read.Scan.Span.Narrow {
		page.Rows = nil // They will come again, bucket by bucket.
	}
	if p.forFilter && !r.ShowKeys(p.table, page.Rows, read.At, ended) || !p.forFilter && !r.Preload(page.Rows, read.At) {
		next = nil
	}
	a.Counters.Rows.Scanned.Add(uint64(len(page.Rows)))
	// A wide row costs more to read, to send and to copy.
	cost := len(page.Rows) + page.Size()/128
	r.nextPageAt, p.credit = now+time.Duration(cost)*timePerRow, p.credit-cost
	r.endTurn(p, next, now)
}

// scanAfter returns the scan that follows a page, or nil at the table's end, and the buckets that the page has ended.
func scanAfter(q *store.Scan, page store.Page) (next *store.Scan, ended keys.Set) {
	span := keys.Span{Table: q.Span.Table, Narrow: true}
	switch {
	case page.More && q.Span.Narrow:
		span.Bucket, span.Start = q.Span.Bucket, bytes.Clone(page.Edge)
	case page.More:
	case !q.Span.Narrow || q.Span.Bucket == keys.Buckets-1:
		return nil, q.Buckets
	default:
		span.Bucket, ended = q.Span.Bucket+1, q.Buckets
	}
	return &store.Scan{Span: span, Buckets: span.Buckets(), Limit: q.Limit}, ended
}

// endTurn ends the turn of the first paid pass, which is to go on with next, or else is over.
func (l *loader) endTurn(p *pass, next *store.Scan, now time.Duration) {
	if p.next = next; next == nil {
		p.credit, p.notBefore = 0, now+rescanAfter
	}
	if l.paid = slices.Delete(l.paid, 0, 1); p.credit >= pageRows {
		l.paid = append(l.paid, p)
	}
}
