package store

import (
	"slices"
	"sync"

	"tidewater/internal/base/keys"
)

const (
	// A scan of fewer buckets than wideScan is too cheap to be worth remembering.
	wideScan = 16
	// A snapshot keeps pages until it has maxKeptBytes of them, and none of over maxKeptRows.
	maxKeptRows, maxKeptBytes = 1024, 1 << 20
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

// question is a Scan that can be a map's key.
type question struct {
	table      keys.Table
	start, end string
	buckets    keys.Set
	reverse    bool
	limit      int
}

// scan is scanBase, or its earlier answer. The caller may change the list of rows, but not their bytes.
func (b *base) scan(q *Scan) (Page, error) {
	if q.Since != 0 || q.Limit > maxKeptRows || q.Buckets.Len() < wideScan {
		return scanBase(b, q)
	}
	asked := question{q.Span.Table, string(q.Span.Start), string(q.Span.End), q.Buckets, q.Reverse, q.Limit}
	b.pages.mu.RLock()
	page, known := b.pages.kept[asked]
	full := b.pages.bytes >= maxKeptBytes
	b.pages.mu.RUnlock()
	if known {
		page.Rows = slices.Clone(page.Rows)
		return page, nil
	}
	page, err := scanBase(b, q)
	if err == nil && !full {
		b.pages.keep(asked, page)
	}
	return page, err
}

// keep copies the page, whose rows share their memory with all that the scan read ahead.
func (p *pages) keep(asked question, page Page) {
	size := keptOverhead + len(asked.start) + len(asked.end)
	page.Rows, page.Edge = slices.Clone(page.Rows), slices.Clone(page.Edge)
	for i := range page.Rows {
		row := &page.Rows[i]
		row.Key, row.Value = slices.Clip(slices.Clone(row.Key)), slices.Clip(slices.Clone(row.Value))
		size += keptOverhead + len(row.Key) + len(row.Value)
	}
	page.Edge = slices.Clip(page.Edge)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.kept == nil {
		p.kept = map[question]Page{}
	}
	p.kept[asked], p.bytes = page, p.bytes+size
}
