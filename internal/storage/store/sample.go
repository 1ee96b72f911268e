package store

import (
	"bytes"
	"math/rand/v2"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

const (
	// A Sample has about sampleRows, or fewer if those would take more than sampleBytes.
	sampleRows, sampleBytes = 1024, 1 << 20
	// No more buckets are measured once about maxMeasured bytes have been read.
	maxMeasured = 16 << 20
)

// Sample is rows that were drawn at random from a table. It never changes.
type Sample struct {
	Rows []recent.Row
	// Total is about how many rows the table has.
	Total float64
}

// Sample draws from the buckets that this store has, and takes the others to be like them. Any goroutine may call it.
func (s *Store) Sample(table keys.Table) *Sample {
	var counts [keys.Buckets]int64
	var measured, rows, size, read int64
	for bucket := 0; bucket < keys.Buckets && read < maxMeasured; bucket++ {
		if r, b, ok := s.measureBucket(table, keys.Bucket(bucket)); ok {
			counts[bucket], measured, rows, size = r, measured+1, rows+r, size+b
			read += b / max(r, 1) * min(r, measuredPage)
		}
	}
	sample := &Sample{Total: float64(rows) * keys.Buckets / float64(max(measured, 1))}
	if rows == 0 {
		return sample
	}
	// The same rows give the same sample, so plans do not waver.
	random := rand.New(rand.NewPCG(uint64(table), 0))
	share := min(sampleRows/float64(rows), sampleBytes/float64(size), 1)
	for bucket, count := range counts {
		fractions := make([]float64, int(share*float64(count)+random.Float64()))
		for i := range fractions {
			fractions[i] = random.Float64()
		}
		for _, row := range recent.Newest(s.draw(table, keys.Bucket(bucket), count, fractions)) {
			sample.Rows = append(sample.Rows, recent.Row{Key: bytes.Clone(row.Key), Value: bytes.Clone(row.Value)})
		}
	}
	return sample
}

// draw returns the rows at some fractions of a bucket that has about count of them.
func (s *Store) draw(table keys.Table, bucket keys.Bucket, count int64, fractions []float64) (drawn []recent.Row) {
	at, ok := s.newest()
	if !ok || len(fractions) == 0 {
		return nil
	}
	q := Scan{Span: keys.Span{Table: table}, Limit: measuredPage, uncached: true}
	q.Buckets.Add(bucket)
	var places [][]byte
	if start, end := boundsIn(bucket, q.Span); count > measuredPage {
		s.withDisk(func(disk diskSnapshot) { places = disk.KeysAt(start, end, fractions) })
	}
	if places == nil {
		page, _ := s.Scan(&q, at)
		for i := 0; i < len(fractions) && len(page.Rows) > 0; i++ {
			drawn = append(drawn, page.Rows[int(fractions[i]*float64(len(page.Rows)))])
		}
	}
	for _, place := range places {
		q.Span.Start, q.Limit = keys.Key(place).Columns(), 1
		q.Span.End = successor(q.Span.Start)
		page, _ := s.Scan(&q, at)
		drawn = append(drawn, page.Rows...)
	}
	return drawn
}
