package store

import (
	"bytes"
	"container/heap"
	"errors"

	"tidewater/internal/base/recent"
)

// scanBase merges the buckets of a snapshot. It includes tombstones if the scan is for changes.
func scanBase(b *base, q *Scan) (page Page, err error) {
	if len(q.Span.End) > 0 && bytes.Compare(q.Span.Start, q.Span.End) >= 0 {
		return Page{}, nil
	}
	h := cursors{base: b, rows: b.Snapshot, scan: q}
	if q.uncached {
		h.rows = b.uncached
	}
	defer func() {
		if h.it != nil {
			err = errors.Join(err, h.it.Close())
		}
	}()
	share := q.Limit/max(q.Buckets.Len(), 1) + 1
	for bucket := range q.Buckets.Each() {
		c := cursor{next: share}
		c.start, c.end = boundsIn(bucket, q.Span)
		if err := h.fill(&c); err != nil {
			return Page{}, err
		} else if len(c.rows) > 0 {
			h.open = append(h.open, c)
		}
	}
	heap.Init(&h)
	for size := 0; len(h.open) > 0 && len(page.Rows) < q.Limit && size < maxPageBytes; {
		top := &h.open[0]
		page.Rows, size = append(page.Rows, top.rows[0]), size+len(top.rows[0].Key)+len(top.rows[0].Value)
		if top.rows = top.rows[1:]; len(top.rows) == 0 {
			if err := h.fill(top); err != nil {
				return Page{}, err
			}
		}
		if len(top.rows) > 0 {
			heap.Fix(&h, 0)
		} else {
			heap.Pop(&h)
		}
	}
	if page.More = len(h.open) > 0; page.More {
		page.Edge = q.EdgeAfter(page.Rows[len(page.Rows)-1].Key)
	}
	return page, nil
}

// cursor is a scan's place in one bucket.
type cursor struct {
	// rows have been read, and what lies in [start, end) has not. next is how many to read next time.
	rows       []recent.Row
	start, end []byte
	next       int
}

// cursors is a heap, with the cursor whose row comes first on top. They take turns with one
// iterator, since opening one for each bucket made a scan of ten rows cost milliseconds.
type cursors struct {
	base   *base
	rows   Snapshot
	scan   *Scan
	open   []cursor
	it     Iterator
	copies recent.Arena
	// lastGrave is the key of the last deleted row that was passed.
	lastGrave []byte
}

// fill reads a cursor's next rows. It leaves none if there are no more.
func (h *cursors) fill(c *cursor) (err error) {
	q, from := h.scan, c.beginning(h.scan)
	if last := h.base.graveyards.find(from, q); last != nil {
		c.pass(last, q)
	}
	if bytes.Compare(c.start, c.end) >= 0 {
		return nil
	}
	if h.it != nil {
		h.it.SetBounds(c.start, c.end)
	} else if h.it, err = h.rows.Iterate(c.start, c.end); err != nil {
		return err
	}
	first, next := h.it.First, h.it.Next
	if q.Reverse {
		first, next = h.it.Last, h.it.Prev
	}
	// graves counts all deleted rows that are passed, and run those since from, which follows the last live row.
	graves, run, full := 0, 0, h.copies.Size()+maxPageBytes/q.Buckets.Len()
	for ok := first(); ok; {
		if q.Since == 0 && graves < maxGraves && parseRow(nil, h.it.Value()).Value == nil {
			graves, run, h.lastGrave = graves+1, run+1, append(h.lastGrave[:0], h.it.Key()...)
			if run == minInnerGraves && len(c.rows) > 0 {
				c.passBeyond(c.rows[len(c.rows)-1].Key, q)
				if from = c.beginning(q); h.leap(c, from) {
					ok = first()
					continue
				}
			}
			ok = next()
			continue
		}
		row := parseRow(h.copies.Copy(h.it.Key()), h.copies.Copy(h.it.Value()))
		h.noteRun(c, from, row.Key, run)
		if c.rows = append(c.rows, row); len(c.rows) == c.next || h.copies.Size() > full || graves == maxGraves {
			c.next *= 2
			c.passBeyond(row.Key, q)
			return h.it.Error()
		}
		run, ok = 0, next()
	}
	h.noteRun(c, from, h.lastGrave, run)
	c.start = c.end
	return h.it.Error()
}

// leap bounds the iterator to what lies beyond the graveyard in which it stands, and reports whether one is known.
func (h *cursors) leap(c *cursor, from []byte) bool {
	end := h.base.graveyards.find(from, h.scan)
	if end == nil || h.scan.compare(end, h.lastGrave) <= 0 || h.it.Error() != nil {
		return false
	}
	if c.pass(end, h.scan); bytes.Compare(c.start, c.end) >= 0 {
		// The graveyard reaches beyond the scan. Bounds cannot be empty, so they keep the deleted row that was last passed.
		c.start = bytes.Clone(h.lastGrave)
		c.end = successor(c.start)
	}
	h.it.SetBounds(c.start, c.end)
	return true
}

// noteRun follows a run of deleted rows.
func (h *cursors) noteRun(c *cursor, from, end []byte, graves int) {
	switch {
	case graves < minGraves || h.it.Error() != nil:
	case len(c.rows) == 0:
		h.base.graveyards.add(from, h.scan, end, graves, maxGraveyards)
	case graves >= minInnerGraves:
		h.base.graveyards.add(from, h.scan, end, graves, maxGraveyards/2) // One long scan must not take every place.
	}
}

func (c *cursor) beginning(q *Scan) []byte {
	if q.Reverse {
		return c.end
	}
	return c.start
}

// pass moves the cursor up to a key, and passBeyond just past it.
func (c *cursor) pass(key []byte, q *Scan) {
	if q.Reverse {
		c.end = successor(key)
	} else {
		c.start = key
	}
}

func (c *cursor) passBeyond(key []byte, q *Scan) {
	if q.Reverse {
		c.end = key
	} else {
		c.start = successor(key)
	}
}

func (h *cursors) Len() int      { return len(h.open) }
func (h *cursors) Swap(i, j int) { h.open[i], h.open[j] = h.open[j], h.open[i] }
func (h *cursors) Push(c any)    { h.open = append(h.open, c.(cursor)) }

func (h *cursors) Less(i, j int) bool {
	return h.scan.compare(h.open[i].rows[0].Key.Columns(), h.open[j].rows[0].Key.Columns()) < 0
}

func (h *cursors) Pop() any {
	h.open = h.open[:len(h.open)-1]
	return nil
}
