package store

import (
	"slices"
	"sync"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

const (
	// A scan of fewer buckets than wideScan is too cheap to be worth remembering.
	wideScan = 16
	// A snapshot keeps pages until it has maxKeptBytes of them. One of over firstKeptRows is kept only if it was asked for before.
	firstKeptRows, maxKeptBytes = 1024, 2 << 20
	// keptOverhead is about what a row or a page takes beside its bytes.
	keptOverhead = 64
)

// pages remembers what wide scans have found in a snapshot, which never changes. Such a scan seeks in
// every bucket, and many ask the very same: the head of a queue, the top ten, the highest id.
type pages struct {
	mu    sync.RWMutex
	kept  map[question]Page
	bytes int
}

// question is a Scan that can be a map's key. It has no limit, since that of a queue's worker goes by how many others there are.
type question struct {
	table      keys.Table
	start, end string
	buckets    keys.Set
	reverse    bool
}

// scan is scanBase, or its earlier answer. The caller may change the list of rows, but not their bytes.
func (b *base) scan(q *Scan) (Page, error) {
	if q.Since != 0 || q.Buckets.Len() < wideScan {
		return scanBase(b, q)
	}
	asked := question{q.Span.Table, string(q.Span.Start), string(q.Span.End), q.Buckets, q.Reverse}
	b.pages.mu.RLock()
	page, known := b.pages.kept[asked]
	full := b.pages.bytes-page.keptSize() >= maxKeptBytes
	b.pages.mu.RUnlock()
	if known && (!page.More || len(page.Rows) >= q.Limit || page.Size() >= maxPageBytes) {
		return page.first(q), nil
	}
	if full {
		return scanBase(b, q)
	}
	more := *q
	more.Limit = max(q.Limit, 2*len(page.Rows))
	page, err := scanBase(b, &more)
	if err != nil {
		return Page{}, err
	}
	if !known && len(page.Rows) > firstKeptRows {
		b.pages.keep(asked, Page{More: true})
		return page, nil
	}
	b.pages.keep(asked, page)
	return page.first(q), nil
}

// first returns as much of a page as a scan asks for, in a list of its own.
func (p Page) first(q *Scan) Page {
	if len(p.Rows) > q.Limit {
		p.Rows, p.More, p.Edge = p.Rows[:q.Limit], true, q.EdgeAfter(p.Rows[q.Limit-1].Key)
	}
	p.Rows = slices.Clone(p.Rows)
	return p
}

func (p *Page) keptSize() int { return p.Size() + keptOverhead*len(p.Rows) }

// keep copies the page, whose rows share their memory with all that the scan read ahead.
func (p *pages) keep(asked question, page Page) {
	var copies recent.Arena
	page.Rows, page.Edge = slices.Clone(page.Rows), slices.Clip(slices.Clone(page.Edge))
	for i := range page.Rows {
		row := &page.Rows[i]
		if row.Key = copies.Copy(row.Key); row.Value != nil {
			row.Value = copies.Copy(row.Value)
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.kept == nil {
		p.kept = map[question]Page{}
	}
	replaced := p.kept[asked]
	p.kept[asked], p.bytes = page, p.bytes+keptOverhead+len(asked.start)+len(asked.end)+page.keptSize()-replaced.keptSize()
}
