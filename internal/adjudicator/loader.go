package adjudicator

import (
	"bytes"
	"slices"
	"time"

	"tidewater/internal/adjudicator/rowtable"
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
	pageRows, pagesAtOnce = 2048, 4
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
	rowtable.FilterID
	forFilter bool
}

// pass is a scan of a table that is due, under way or over.
type pass struct {
	purpose
	// credit is how many rows misses have paid for, less those that have been read.
	credit int
	// paidAt is how many sampled keys an heir had had when a miss last paid.
	paidAt int
	// queued says that it is among the paid.
	queued bool
	// left are the buckets that have yet to be ended, of which there are none before the pass begins. from has where each goes on,
	// and is nil until the table is known to be too large for one page.
	left      keys.Set
	from      map[keys.Bucket][]byte
	notBefore time.Duration
	// spoiled says that a large commit has cost it its filter, so that it may begin again at once.
	spoiled bool
}

// loader has the passes of one table of rows.
type loader struct {
	passes map[purpose]*pass
	// paid are those that have the credit for a page. They take turns.
	paid []*pass
	// reading counts the pages that are on their way. The next are not asked for before nextPageAt.
	reading    int
	nextPageAt time.Duration
}

// noteMisses follows a read of keys that the table of rows lacked. Each stands for so many misses.
func (a *Adjudicator) noteMisses(rows []recent.Row, weight int) {
	a.Counters.Rows.Misses.Add(uint64(len(rows)))
	for _, row := range rows {
		table := row.Key.Table()
		if table < keys.FirstUserTable && (table != keys.NameTable || row.Value != nil) {
			continue
		}
		a.payForPass(purpose{rowtable.FilterID{Table: table}, row.Value == nil}, weight)
	}
}

// payForPass counts so many misses toward a pass.
func (a *Adjudicator) payForPass(wanted purpose, weight int) {
	if wanted.forFilter && a.rows.FilterIsComplete(wanted.FilterID) {
		return // Every filter lets some absent keys through, and another scan would only fill it.
	}
	l := &a.rows.loader
	if p := l.pass(wanted); p != nil && a.env.Now() >= p.notBefore {
		p.credit, p.paidAt = min(p.credit+weight*rowsPerMiss, maxCredit), a.rows.sampled
		l.queueIfPaid(p)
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
	if logs := a.board.View.Load().Epoch.Logs; len(logs) == 1 {
		read.Spare = logs[0].Adjudicator().Node
	}
	r.readAt = max(r.readAt, read.At)
	a.stores.Start(read)
}

// loadRows is load for a term, whose table has every write that has been stamped.
func (t *term) loadRows(now time.Duration) time.Duration {
	if t.rows != nil {
		t.rows.Advance(t.last)
		t.keepRows(now)
	}
	return t.load(now)
}

// load asks for the next page, if one is due. It returns how long it can go without being called again.
func (a *Adjudicator) load(now time.Duration) time.Duration {
	r := a.rows
	if r == nil || r.reading > 0 || len(r.paid) == 0 {
		return time.Second
	}
	if now < r.nextPageAt {
		return r.nextPageAt - now
	}
	p := r.paid[0]
	if p.left.Empty() {
		if p.left, p.from, p.spoiled = keys.All, nil, false; p.forFilter {
			r.BeginFilter(p.FilterID)
		}
	}
	switch since, filtered := r.FilterSince(p.FilterID); {
	case p.forFilter && !filtered, !p.forFilter && !r.HasRoom():
		p.left = keys.Set{}
		r.endTurn(p, now)
		return 0
	case p.forFilter && min(a.board.Store.Load().Frontier, r.Through()) < since:
		return sweepEvery // The stores lack writes from before the filter was begun.
	}
	scans := p.nextScans(a.RowLimits.PageRows, p.forFilter && a.term != nil)
	r.reading, r.nextPageAt = len(scans), now
	for i := range scans {
		read := &store.Read{Scan: &scans[i]}
		a.readForRows(read, func() {
			a.takePage(p, read)
			if r.reading--; r.reading == 0 {
				r.endTurn(p, a.env.Now())
			}
		})
	}
	return time.Second
}

// nextScans returns those of the pass's next turn. Every insert misses until a filter is complete, so an adjudicator's pass for one
// is urgent: its pages are too short to give way to other reads, and more of them go at once.
func (p *pass) nextScans(limit int, urgent bool) (scans []store.Scan) {
	count := pagesAtOnce
	if urgent {
		count, limit = 4*count, max(limit/4, 1)
	}
	if p.from == nil { // Most tables are small, and one page of all buckets then spares 256 requests.
		return []store.Scan{{Span: keys.Span{Table: p.Table}, Buckets: keys.All, Limit: limit}}
	}
	for bucket := range p.left.Each() {
		span := keys.Span{Table: p.Table, Narrow: true, Bucket: bucket, Start: p.from[bucket]}
		if scans = append(scans, store.Scan{Span: span, Buckets: span.Buckets(), Limit: limit}); len(scans) == count {
			break
		}
	}
	return scans
}

func (a *Adjudicator) takePage(p *pass, read *store.Read) {
	r, q := a.rows, read.Scan
	if read.Err != nil {
		r.nextPageAt = a.env.Now() + retryPageAfter
		return
	}
	page, ended := q.Merge(read.Pages), keys.Set{}
	switch {
	case !page.More:
		ended, p.left = q.Buckets, p.left.Without(q.Buckets)
	case q.Span.Narrow:
		p.from[q.Span.Bucket] = bytes.Clone(page.Edge)
	default:
		p.from, page.Rows = map[keys.Bucket][]byte{}, nil // They will come again, bucket by bucket.
	}
	if p.forFilter && !r.ShowKeys(p.FilterID, page.Rows, read.At, ended) || !p.forFilter && !r.Preload(page.Rows, read.At) {
		p.left = keys.Set{}
	}
	a.Counters.Rows.Scanned.Add(uint64(len(page.Rows)))
	// A wide row costs more to read, to send and to copy.
	cost := len(page.Rows) + page.Size()/128
	rest := time.Duration(cost) * timePerRow
	if a.term == nil && a.late { // An adjudicator's own scans spare its calls more than they cost.
		rest *= lateFactor
	}
	r.nextPageAt, p.credit = r.nextPageAt+rest, p.credit-cost
}

// endTurn ends the turn of the first paid pass.
func (l *loader) endTurn(p *pass, now time.Duration) {
	if p.left.Empty() && !p.spoiled {
		p.credit, p.from, p.notBefore = 0, nil, now+rescanAfter
	}
	l.paid, p.queued = slices.Delete(l.paid, 0, 1), false
	l.queueIfPaid(p)
}

func (l *loader) queueIfPaid(p *pass) {
	if !p.queued && p.credit >= pageRows {
		l.paid, p.queued = append(l.paid, p), true
	}
}
