package exec

import (
	"bytes"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/txn"
)

// Pass is what is left of a way through a table that takes many transactions. The zero value is all of the table.
type Pass struct {
	// If end is 0, it goes through all buckets at once, which takes the fewest round trips. Otherwise it takes those
	// from bucket up to end one by one, which needs no merging.
	bucket, end int
	// start is where it goes on, and floor where it begins in each later bucket.
	start, floor []byte
	Done         bool
}

// Split divides a pass that has not been split yet into some that can be made side by side.
func (p Pass) Split(n int) (shares []Pass) {
	for i := range n {
		shares = append(shares, Pass{bucket: i * keys.Buckets / n, end: (i + 1) * keys.Buckets / n, start: p.start, floor: p.start})
	}
	return shares
}

// BucketsLeft counts those that it has not finished.
func (p Pass) BucketsLeft() int {
	if p.end == 0 && !p.Done {
		return keys.Buckets
	}
	return p.end - p.bucket
}

// advance gives take up to limit rows, or all if that is 0, a few at a time. It returns how many there were.
func (p *Pass) advance(r *Run, table keys.Table, opts txn.ScanOptions, limit int, take func([]recent.Row)) (count int) {
	const usualRow = 256
	var rows []recent.Row
	size, taken, version := 0, 0, cluster.Never
	visit := func(key keys.Key, value []byte) bool {
		if limit > 0 && (count == limit || size > max(r.Shortcuts.BatchBytes, limit*usualRow)) {
			p.start = bytes.Clone(key.Columns())
			return false
		}
		count, size = count+1, size+len(key)+len(value)
		if rows = append(rows, recent.Row{Key: key, Version: version, Value: value}); len(rows) == r.Shortcuts.MaxBatch || size-taken > r.Shortcuts.BatchBytes {
			take(rows)
			rows, taken = rows[:0], size
		}
		return true
	}
	for !p.Done {
		span := keys.Span{Table: table, Start: p.start, Narrow: p.end > 0, Bucket: keys.Bucket(p.bucket)}
		if opts.Expect, opts.Version = min(opts.Expect, max(limit-count, 0)), &version; !r.Scan(span, opts, visit) {
			break
		}
		p.bucket, p.start = min(p.bucket+1, p.end), p.floor
		p.Done = p.bucket == p.end
	}
	take(rows)
	return count
}

// inAnyOrder gives take all of a table's rows, in one transaction. To merge the buckets costs several times as much as to read
// them, so that is done only until the table has turned out to be large.
func (r *Run) inAnyOrder(table keys.Table, opts txn.ScanOptions, take func([]recent.Row)) {
	const large = 128 << 10
	var p Pass
	for count := 0; count < large && !p.Done; {
		count += p.advance(r, table, opts, large, take)
	}
	if !p.Done {
		p.Split(1)[0].advance(r, table, opts, 0, take)
	}
}
