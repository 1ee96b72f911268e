package txn

import (
	"bytes"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/store"
	"tidewater/internal/txn/spill"
)

// overflowedScan adds the log's writes to the pages of a scan.
type overflowedScan struct {
	cursor *spill.Cursor
	// next has no key at the end. rest, if not nil, is what is left of the stores' last page.
	next recent.Row
	rest *store.Page
}

// scanOverflowed returns nil if the log has nothing in the table.
func (a *attempt) scanOverflowed(q *store.Scan, asOf Command) *overflowedScan {
	if a.tables[q.Span.Table] == nil || asOf != Present && asOf <= a.firstSpilled {
		return nil
	}
	o := &overflowedScan{cursor: a.log.Scan(q.Span, q.Reverse, asOf.below())}
	o.advance()
	return o
}

func (o *overflowedScan) advance() {
	w, seen := o.cursor.Next()
	for w.Key != nil && !seen {
		w, seen = o.cursor.Next()
	}
	o.next = recent.Row{Key: w.Key, Version: ownVersion, Value: w.Value}
}

// nextPage returns a scan's next page of the snapshot, and the log's rows in what that covers. It ends the page early if those are many.
func (a *attempt) nextPage(o *overflowedScan, q *store.Scan, opts *ScanOptions) (page store.Page, own []recent.Row, err error) {
	if o != nil && o.rest != nil {
		page, o.rest, err = *o.rest, nil, a.proceed(a.steps)
	} else {
		page, err = a.scan(q, opts.Filter)
	}
	if o == nil || err != nil {
		return page, nil, err
	}
	for size := 0; o.next.Key != nil && (!page.More || len(q.Before([]recent.Row{o.next}, page.Edge)) > 0); o.advance() {
		if len(own) == q.Limit || size > maxPrefetchBytes {
			edge := q.EdgeAfter(own[len(own)-1].Key)
			before := q.Before(page.Rows, edge)
			o.rest = &store.Page{Rows: page.Rows[len(before):], More: page.More, Edge: page.Edge}
			return store.Page{Rows: before, More: true, Edge: edge}, own, nil
		}
		r := o.next
		if size += len(r.Value); r.Value != nil && opts.Match != nil && !opts.Match(r.Key, r.Value) {
			r.Value = nil
		}
		own = append(own, r)
	}
	return page, own, ScratchError(o.cursor.Err())
}

// fetchAhead fills rows for Prefetch. A load's keys mostly lie beyond all that their table has, and one look at its end answers for all of those.
func (a *attempt) fetchAhead(rows []recent.Row) error {
	if a.log == nil {
		return a.fillWithin(rows, maxPrefetchBytes)
	}
	var wanted []recent.Row
	var places []int
	for i := range rows {
		last, err := a.lastKey(rows[i].Key.Table())
		if err != nil {
			return err
		}
		if last == nil || bytes.Compare(rows[i].Key.Columns(), last) <= 0 {
			wanted, places = append(wanted, rows[i]), append(places, i)
		}
	}
	err := a.fillWithin(wanted, maxPrefetchBytes)
	for j, i := range places {
		rows[i] = wanted[j]
	}
	return err
}

// lastKey returns the columns above which a table has no key in the snapshot, or nil unless the attempt has inserted enough to pay for the look.
func (a *attempt) lastKey(table keys.Table) ([]byte, error) {
	last, known := a.lastKeys[table]
	if known {
		return last, nil
	}
	if t := a.tables[table]; t == nil || t.inserted <= a.window() {
		return nil, nil
	}
	page, err := a.scan(&store.Scan{Span: keys.Span{Table: table}, Buckets: keys.All, Reverse: true, Limit: 1}, nil)
	switch last = []byte{}; {
	case err != nil:
		return nil, err
	case len(page.Rows) > 0:
		last = append(last, page.Rows[0].Key.Columns()...)
	case page.More:
		last = append(last, page.Edge...)
	}
	if a.lastKeys == nil {
		a.lastKeys = map[keys.Table][]byte{}
	}
	a.lastKeys[table] = last
	return last, nil
}
