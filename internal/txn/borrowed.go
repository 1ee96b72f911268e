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

const (
	// A table's neighbouring rows are borrowed once so many reads of it have each gone to another site. No fare makes that many.
	tripsBeforeNeighbours = 8
	// neighbourRows is the most that a store does not take for a long scan.
	neighbourRows = 1024
	// What has been borrowed is dropped when there is no room for more in maxBorrowedBytes. A row counts as borrowedOverhead more.
	maxBorrowedBytes, borrowedOverhead = 1 << 20, 128
	maxBorrowedPages                   = 16
	// Pages give way to commits, and keys do not. So a guess is given up after neighbourWait.
	neighbourWait = time.Second
)

// borrowed has rows that the site lacks, and that lie beside those which an attempt has been reading one after another.
// A wrong guess costs one round trip, and makes the next half as frequent. What is not used is not checked.
type borrowed struct {
	at   clock.Timestamp
	rows map[string]recent.Row
	// covered are the scans whose rows and deletions are all among those.
	covered []store.Scan
	bytes   int
	tables  map[keys.Table]*borrowing
}

// borrowing is how an attempt's reads of one table have fared since its neighbours were last fetched.
type borrowing struct {
	trips, hits int
	// They are fetched again after patience trips.
	patience int
	// last has the columns of the latest trip's key.
	last []byte
}

// get fills in a row, if it is here. b may be nil.
func (b *borrowed) get(row *recent.Row, at clock.Timestamp) bool {
	if b == nil || b.at != at {
		return false
	}
	found, ok := b.rows[string(row.Key)]
	covers := func(q store.Scan) bool { return q.Buckets.Has(row.Key.Bucket()) && q.Span.Contains(row.Key) }
	if !ok && slices.ContainsFunc(b.covered, covers) {
		found, ok = store.Unknown(row.Key, at), true
	}
	if ok {
		row.Version, row.Value = found.Version, found.Value
		b.tables[row.Key.Table()].hits++
	}
	return ok
}

// noteTrip takes a key that has come from another site. It returns the scan for its neighbours if that is due, or nil.
func (b *borrowed) noteTrip(key keys.Key) *store.Scan {
	t := b.tables[key.Table()]
	if t == nil {
		t = &borrowing{patience: tripsBeforeNeighbours}
		b.tables[key.Table()] = t
	}
	falling := bytes.Compare(key.Columns(), t.last) < 0
	if t.last = bytes.Clone(key.Columns()); t.hits >= tripsBeforeNeighbours {
		t.patience = 1
	}
	if t.trips++; t.trips < t.patience {
		return nil
	}
	t.trips, t.hits, t.patience = 0, 0, 2*t.patience
	q := &store.Scan{Span: keys.Span{Table: key.Table()}, Reverse: falling, Limit: neighbourRows, Since: store.Ever}
	_, q.Span = q.Split(t.last)
	return q
}

// keep copies the nearest of a page's rows, which share their memory with the rest.
func (b *borrowed) keep(q store.Scan, page store.Page) {
	if b.bytes+page.Size()+borrowedOverhead*len(page.Rows) > maxBorrowedBytes || len(b.covered) == maxBorrowedPages {
		clear(b.rows)
		b.covered, b.bytes = nil, 0
	}
	for i, row := range page.Rows {
		if b.bytes += len(row.Key) + len(row.Value) + borrowedOverhead; b.bytes <= maxBorrowedBytes {
			b.rows[string(row.Key)] = recent.Row{Version: row.Version, Value: bytes.Clone(row.Value)}
		} else if i == 0 {
			return
		} else {
			page.More, page.Edge = true, q.EdgeAfter(page.Rows[i-1].Key)
			break
		}
	}
	if page.More {
		q.Span, _ = q.Split(bytes.Clone(page.Edge))
	}
	b.covered = append(b.covered, q)
}

// borrowNeighbours follows a round trip for a key, while the site lacks rows. It fails only if the statement is cancelled.
func (s *session) borrowNeighbours(key keys.Key) error {
	lacking := keys.All.Without(s.g.board.View.Load().NearBuckets())
	if !lacking.Has(key.Bucket()) || key.Table() < keys.FirstUserTable || s.opts.MaxLag != 0 {
		return nil
	}
	if s.borrowed == nil || s.borrowed.at != s.at {
		s.borrowed = &borrowed{at: s.at, rows: map[string]recent.Row{}, tables: map[keys.Table]*borrowing{}}
	}
	q := s.borrowed.noteTrip(key)
	if q == nil {
		return nil
	}
	q.Buckets = lacking
	call := &readCall{Read: store.Read{At: s.at, Scan: q, Deadline: min(s.deadline(), s.g.env.Now()+neighbourWait), Done: s.parker.Unpark}}
	if err := s.call(call); err != nil {
		return err
	}
	if call.Err == nil {
		s.borrowed.keep(*q, q.Merge(call.Pages))
	}
	return nil
}
