package adjudicator

import (
	"slices"
	"time"

	"tidewater/internal/adjudicator/rowtable"
	background "tidewater/internal/base/budget"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/shortcut"
	"tidewater/internal/storage/store"
)

// A row costs a store far less in a scan than by its key. So a table whose keys miss is loaded in the background: into
// the table of rows if the keys turn out to have rows, and into a filter if they do not. Each miss pays for a few rows.
// A huge table that is seldom asked about thus costs little, and one that stops missing costs nothing more.
// This file says what is loaded and when, and only schedules. scan.go does the reading.

const (
	// A miss pays for rowsPerMiss, which cost the stores about four times what it did.
	rowsPerMiss = 256
	// A page is long enough to give way to the stores' other reads, and keeps this thread for under a millisecond.
	pageRows, pagesAtOnce = 4096, 8
	// Misses must have paid for leastCredit rows before any is read, and can pay ahead for maxCredit.
	leastCredit, maxCredit = 2048, 1 << 20
	// A table is loaded again for the same purpose once misses have paid for it repeatPrice times, and that doubles up to maxDoublings times.
	repeatPrice, maxDoublings = 16, 16
	maxPasses                 = 1024
	// A row takes this thread leastRowTime at least. Pages get usedPart of the time that it has left, and leastPart of all.
	leastRowTime        = 50 * time.Nanosecond
	usedPart, leastPart = 3.0 / 4, 1.0 / 8
)

// purpose is what a table is loaded for.
type purpose struct {
	rowtable.FilterID
	forFilter bool
}

// pass is the loading of a table that is due, under way or over.
type pass struct {
	purpose
	// credit is how many rows misses have paid for, less those that have been read.
	credit int
	// paidAt is how many sampled keys an heir had had when a miss last paid.
	paidAt int
	// queued says that it is among the paid.
	queued bool
	// scan is nil unless it is under way. ended counts the earlier ones.
	scan  *scan
	ended int
}

// loader has the passes of one table of rows.
type loader struct {
	passes map[purpose]*pass
	// paid are those that may ask for a page. They take turns.
	paid []*pass
	// awaited counts the pages that have been asked for, and not been taken. The next of those that have arrived is taken at nextPageAt.
	awaited    int
	arrived    []*page
	nextPageAt time.Duration
	// unpacked is reused from one page to the next.
	unpacked []recent.Row
}

// noteMisses follows a read of keys that the table of rows lacked. Each stands for so many misses.
func (a *Adjudicator) noteMisses(rows []recent.Row, weight int) {
	a.Counters.Rows.Misses.Add(uint64(len(rows)))
	hasRoom := a.rows.HasRoom()
	for i := range rows {
		switch row, table := &rows[i], rows[i].Key.Table(); {
		case table < keys.FirstUserTable && (table != keys.NameTable || row.Value != nil):
		case row.Value == nil:
			a.payForFilter(rowtable.FilterID{Table: table}, row.Key, weight)
		case hasRoom:
			a.payForPass(purpose{rowtable.FilterID{Table: table}, false}, weight)
		}
	}
}

// payForFilter counts so many misses of a key that had no row, or of some that are not known if that is nil.
func (a *Adjudicator) payForFilter(id rowtable.FilterID, key keys.Key, weight int) {
	if a.rows.FilterGains(id, key) {
		a.payForPass(purpose{id, true}, weight)
	}
}

// payForPass counts so many misses toward a pass.
func (a *Adjudicator) payForPass(wanted purpose, weight int) {
	if wanted.forFilter && !a.board.Shortcuts.Allows(shortcut.Filters) {
		return
	}
	l := &a.rows.loader
	if p := l.pass(wanted); p != nil {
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
		for _, p := range l.passes {
			if !p.queued {
				p.scan = nil // Its pages must not reach the filter of a later pass.
			}
		}
		l.passes = map[purpose]*pass{}
		for _, p := range l.paid {
			l.passes[p.purpose] = p
		}
	}
	p := &pass{purpose: wanted}
	l.passes[wanted] = p
	return p
}

// isPaid reports whether the pass may go on. A scan that is past its middle is ended in any case, since its misses grow rare.
func (p *pass) isPaid() bool {
	if p.scan == nil {
		return p.credit >= leastCredit
	}
	return p.credit > 0 || p.scan.step == outlining || p.scan.left.Len() < keys.Buckets/2
}

func (l *loader) queueIfPaid(p *pass) {
	if !p.queued && p.isPaid() {
		l.paid, p.queued = append(l.paid, p), true
	}
}

// endScan makes another dear, since misses that one has not prevented are mostly those that none can.
func (p *pass) endScan() {
	p.credit = -repeatPrice * max(p.scan.rows, leastCredit) << min(p.ended, maxDoublings)
	p.scan, p.ended = nil, p.ended+1
}

// spoil is for a pass whose filter has been dropped through no fault of its own.
func (p *pass) spoil() { p.scan, p.credit = nil, max(p.credit, 0) }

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

// load takes the pages that are due, and asks for more. It returns how long it can go without being called again.
func (a *Adjudicator) load(now time.Duration) time.Duration {
	r := a.rows
	if r == nil || len(r.paid)+len(r.arrived) == 0 {
		return time.Second
	}
	for now >= r.nextPageAt && len(r.arrived) > 0 {
		page, began := r.arrived[0], a.env.Now()
		r.arrived, r.awaited = slices.Delete(r.arrived, 0, 1), r.awaited-1
		rows := a.takePage(page)
		took := a.env.Now() - began
		a.work.loading += took
		// Pages keep their share of a thread whose turns are long, which is when it needs them most.
		r.nextPageAt = max(r.nextPageAt, page.arrivedAt) + a.pageTime(max(took, time.Duration(rows)*leastRowTime))
	}
	for idle := 0; idle < len(r.paid) && r.awaited < pagesAtOnce; {
		p := r.paid[0]
		if idle++; p.isPaid() && a.askForPage(p) {
			idle = 0
		}
		r.paid, p.queued = slices.Delete(r.paid, 0, 1), false
		if r.queueIfPaid(p); !p.queued {
			idle = 0
		}
	}
	if len(r.arrived) > 0 {
		return max(r.nextPageAt-now, 0)
	}
	return sweepEvery
}

// pageTime returns how long after it was due the next page may be taken, if one has kept the thread for so long.
func (a *Adjudicator) pageTime(took time.Duration) time.Duration {
	atFullSpeed := time.Duration(float64(took) / max(usedPart*(1-a.work.share), leastPart))
	if a.term != nil {
		return atFullSpeed // Its commits are late for want of these rows, so to give way to them would keep them late.
	}
	return a.board.Budget.Stretch(background.Scans, atFullSpeed)
}
