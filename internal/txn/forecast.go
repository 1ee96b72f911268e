package txn

import (
	"bytes"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/store"
)

// Forecast has parts of a snapshot that a statement expects to read one after another, fetched in one round trip. Until it is
// dropped, its Tx takes them from there. It is only a hint: nothing counts as read for being in it, and it may leave anything out.
type Forecast interface {
	// Scans fetches the first page of each span, and shows the values in them.
	Scans(spans []keys.Span, opts ScanOptions, found func(value []byte)) error
	// Rows fetches some keys, and shows the values of those that are there. The keys must not change afterwards.
	Rows(wanted []keys.Key, found func(value []byte)) error
	// Bytes returns about how much memory it has.
	Bytes() int
	Drop()
}

const (
	// MaxForecastBytes is where a Forecast stops fetching. A row or a page counts as forecastOverhead more.
	MaxForecastBytes, forecastOverhead = 4 << 20, 96
	// A store at another site gets a message for each scan, and answers all that it is asked, however wide. So it is asked few at a time.
	maxScansAtOnce, maxFarScansAtOnce = 1024, 128
)

type forecast struct {
	s     *session
	at    clock.Timestamp
	rows  map[string]recent.Row
	pages map[forecastScan]store.Page
	bytes int
}

// forecastScan is all that a first page depends on, but for its length.
type forecastScan struct {
	table      keys.Table
	bucket     keys.Bucket
	start, end string
	reverse    bool
}

func forecastScanOf(q *store.Scan) forecastScan {
	return forecastScan{q.Span.Table, q.Span.Bucket, string(q.Span.Start), string(q.Span.End), q.Reverse}
}

// forecasts are those of an attempt that have not been dropped.
type forecasts []*forecast

// get fills in a row, if one of them has it as of a timestamp.
func (all forecasts) get(row *recent.Row, at clock.Timestamp) bool {
	for _, f := range all {
		if found, ok := f.rows[string(row.Key)]; ok && f.at == at {
			row.Version, row.Value = found.Version, found.Value
			return true
		}
	}
	return false
}

// page is get for a scan.
func (all forecasts) page(q *store.Scan, at clock.Timestamp) (store.Page, bool) {
	if len(all) == 0 || !q.Span.Narrow || q.Since != 0 || len(q.Then) > 0 || q.Buckets != q.Span.Buckets() {
		return store.Page{}, false
	}
	scan := forecastScanOf(q)
	for _, f := range all {
		if page, ok := f.pages[scan]; ok && f.at == at {
			page.Rows = slices.Clone(page.Rows) // The caller may change the list.
			return page, true
		}
	}
	return store.Page{}, false
}

// NewForecast implements Resources.
func (r resources) NewForecast() Forecast {
	f := &forecast{s: r.session, at: r.session.at}
	r.session.forecasts = append(r.session.forecasts, f)
	return f
}

func (f *forecast) Bytes() int { return f.bytes }

func (f *forecast) Drop() {
	f.s.forecasts = slices.DeleteFunc(f.s.forecasts, func(other *forecast) bool { return other == f })
}

func (f *forecast) hasRoom() bool { return f.bytes < MaxForecastBytes && f.at == f.s.at }

func (f *forecast) Rows(wanted []keys.Key, found func([]byte)) error {
	if len(wanted) == 0 || !f.hasRoom() {
		return nil
	}
	if f.rows == nil {
		f.rows = make(map[string]recent.Row, len(wanted))
	}
	// All go to the stores' own threads, also those that this node has, so that they are read side by side.
	call := &readCall{Read: store.Read{Rows: make([]recent.Row, len(wanted)), MaxBytes: MaxForecastBytes - f.bytes}}
	for i, key := range wanted {
		call.Rows[i].Key = key
	}
	switch err := f.s.read(call); {
	case err == errTooMuch:
		f.bytes = MaxForecastBytes
		return nil
	case err != nil:
		return err
	}
	for _, row := range call.Rows {
		f.rows[string(row.Key)] = row
		if f.bytes += len(row.Key) + len(row.Value) + forecastOverhead; row.Value != nil {
			found(row.Value)
		}
	}
	return nil
}

func (f *forecast) Scans(spans []keys.Span, opts ScanOptions, found func([]byte)) error {
	s, atOnce := f.s, maxScansAtOnce
	if s.borrows() {
		atOnce = maxFarScansAtOnce
	}
	if f.pages == nil {
		f.pages = make(map[forecastScan]store.Page, len(spans))
	}
	for some := range slices.Chunk(spans, atOnce) {
		if !f.hasRoom() {
			break
		}
		call := s.newScansCall(some, opts, MaxForecastBytes-f.bytes)
		if err := s.call(call); err != nil {
			return err
		}
		for i := range call.reads {
			read := &call.reads[i]
			if len(read.Pages) == 0 && !call.isFull() {
				return s.readError(read.Err)
			}
			for _, page := range read.Pages {
				f.keep(read.Scan, page, found)
			}
		}
	}
	return nil
}

func (f *forecast) keep(q *store.Scan, page store.Page, found func([]byte)) {
	f.pages[forecastScanOf(q)] = page
	f.bytes += page.Size() + forecastOverhead*(1+len(page.Rows))
	for _, row := range page.Rows {
		if row.Value != nil {
			found(row.Value)
		}
	}
}

// scansCall is many short scans, for which a session waits once.
type scansCall struct {
	reads []store.Read
	// These belong to the core until pending is 0.
	pending, received, room int
}

func (c *scansCall) isFull() bool { return c.received > c.room }

func (s *session) newScansCall(spans []keys.Span, opts ScanOptions, room int) *scansCall {
	c := &scansCall{reads: make([]store.Read, len(spans)), pending: len(spans), room: room}
	scans, deadline, parker := make([]store.Scan, len(spans)), s.readDeadline(), s.parker
	for i, span := range spans {
		span.Start, span.End = bytes.Clone(span.Start), bytes.Clone(span.End)
		scans[i] = opts.firstPage(span, s.g.Sizes.FirstPage, s.g.Sizes.FirstPage)
		read := &c.reads[i]
		*read = store.Read{At: s.at, Scan: &scans[i], Deadline: deadline, Done: func() {
			if c.finish(read) {
				parker.Unpark()
			}
		}}
	}
	return c
}

func (c *scansCall) start(stores *store.Client) {
	reads := c.reads
	for i := range reads {
		stores.Start(&reads[i])
	}
}

// finish follows one of the reads, and reports whether it was the last. Once there is no room, no store is asked again for the others.
func (c *scansCall) finish(read *store.Read) (last bool) {
	wasFull := c.isFull()
	if c.received += read.Received(); c.isFull() && !wasFull {
		for i := range c.reads {
			c.reads[i].Err = store.ErrTooMuch
		}
	}
	c.pending--
	return c.pending == 0
}

// allowance is how long the rows that it has brought may have taken.
func (c *scansCall) allowance() time.Duration {
	return time.Duration(c.received) * time.Second / store.LeastRate
}
