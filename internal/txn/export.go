package txn

import (
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/storage/store"
)

const (
	// The first pages of exportBuckets buckets are asked for at once. For most tables that is all, so an export of
	// small ones takes few round trips, however far or slow a store is.
	exportBuckets = 16
	// exportTables bounds the tables that one page looks for, and exportRows its rows.
	exportTables, exportRows = 2048, 4096
)

// Export implements Open.
func (s *session) Export(tables []keys.Table, visit func(keys.Key, []byte) error) error {
	for group := range slices.Chunk(slices.Collect(keys.All.Each()), exportBuckets) {
		var buckets keys.Set
		for _, bucket := range group {
			buckets.Add(bucket)
		}
		for some := range slices.Chunk(tables, exportTables) {
			q := &store.Scan{Span: keys.Span{Table: some[0]}, Then: some[1:], Buckets: buckets, Limit: exportRows}
			pages, err := s.exportPages(q)
			if err != nil {
				return err
			}
			for _, page := range pages {
				if err := s.exportBucket(q, page, visit); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// exportPages returns a page of each bucket, in their order. Each such read gets a statement's whole timeout.
func (s *session) exportPages(q *store.Scan) ([]store.Page, error) {
	s.startWatch()
	if err := s.proceed(0); err != nil {
		return nil, err
	}
	pages, err := s.readPages(q, nil, true)
	var sorted []store.Page
	for bucket := range q.Buckets.Each() {
		if i := slices.IndexFunc(pages, func(p store.Page) bool { return p.Buckets.Has(bucket) }); i >= 0 {
			sorted = append(sorted, pages[i])
		}
	}
	return sorted, err
}

// exportBucket visits the rows of a page, and of those that follow it in its bucket.
func (s *session) exportBucket(q *store.Scan, page store.Page, visit func(keys.Key, []byte) error) error {
	for {
		for _, r := range page.Rows {
			s.yield()
			if err := visit(r.Key, r.Value); err != nil {
				return err
			}
		}
		if !page.More {
			return nil
		}
		q = q.Rest(&page)
		pages, err := s.exportPages(q)
		if err != nil {
			return err
		}
		page = pages[0]
	}
}
