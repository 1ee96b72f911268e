package store

import (
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
)

const (
	// A bucket is counted measuredPage rows at a time, until there is enough to scale, or for measuredPages.
	measuredPage, measuredPages = 256, 64
)

// Measure returns how many rows a table or an index has in some buckets, and the bytes of their keys and values. It reports false
// if the store cannot read them all. Any goroutine may call it.
func (s *Store) Measure(table keys.Table, buckets keys.Set) (rows, bytes int64, ok bool) {
	for bucket := range buckets.Each() {
		r, b, ok := s.measureBucket(table, bucket)
		if !ok {
			return 0, 0, false
		}
		rows, bytes = rows+r, bytes+b
	}
	return rows, bytes, true
}

// measureBucket counts the first rows, and scales that by their share of the bucket's room on disk.
func (s *Store) measureBucket(table keys.Table, bucket keys.Bucket) (rows, bytes int64, ok bool) {
	at, ok := s.newest()
	if !ok {
		return 0, 0, false
	}
	q := Scan{Span: keys.Span{Table: table}, Limit: measuredPage}
	q.Buckets.Add(bucket)
	for range measuredPages {
		page, refusal := s.Scan(&q, at)
		for _, row := range page.Rows {
			if row.Value != nil {
				rows, bytes = rows+1, bytes+int64(len(row.Key)+len(row.Value))
			}
		}
		if refusal != Answered || !page.More {
			return rows, bytes, refusal == Answered
		}
		edge := partitionKey(bucket, table, page.Edge)
		// Rows that are mostly still in memory say nothing of what a row takes on disk.
		if counted := s.onDisk(partitionKey(bucket, table, nil), edge); rows > 0 && counted > bytes/4 {
			scale := 1 + float64(s.onDisk(edge, partitionKey(bucket, table+1, nil)))/float64(counted)
			return int64(scale * float64(rows)), int64(scale * float64(bytes)), true
		}
		_, q.Span = q.Split(page.Edge)
	}
	return rows, bytes, true
}

// newest returns the latest timestamp that can be read, unless the store is closed.
func (s *Store) newest() (clock.Timestamp, bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if len(s.layers) == 0 {
		return 0, false
	}
	return s.open().end, true
}

// onDisk returns the room that some keys take in the newest base, or 0 if its Engine cannot tell.
func (s *Store) onDisk(start, end []byte) (size int64) {
	s.withDisk(func(disk diskSnapshot) { size = disk.Size(start, end) })
	return size
}

// withDisk shows the newest base, if that is on disk.
func (s *Store) withDisk(use func(diskSnapshot)) {
	var newest *base
	s.mu.RLock()
	for i := len(s.layers) - 1; i >= 0 && newest == nil; i-- {
		if newest = s.layers[i].base; newest != nil {
			newest.refs.Add(1)
			defer newest.release()
		}
	}
	s.mu.RUnlock()
	if newest != nil {
		if disk, ok := newest.stored.(diskSnapshot); ok {
			use(disk)
		}
	}
}
