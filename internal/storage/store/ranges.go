package store

import (
	"bytes"
	"slices"
	"sort"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/wire"
)

// Range is the whole keys in [From, To). Unlike a keys.Span it may cross tables and buckets. Both ends have a key's header.
type Range struct{ From, To keys.Key }

// RangeOfBuckets returns the range of all rows from one bucket through another.
func RangeOfBuckets(first, last keys.Bucket) (r Range) {
	r.From, _ = bucketBounds(first)
	_, r.To = bucketBounds(last)
	return r
}

// RangeOfKey returns the range that has one key alone.
func RangeOfKey(key keys.Key) Range { return Range{bytes.Clone(key), successor(key)} }

// RangeOfSpan returns the range of a span's keys in one bucket.
func RangeOfSpan(bucket keys.Bucket, span keys.Span) Range {
	if len(span.End) == 0 {
		return Range{partitionKey(bucket, span.Table, span.Start), partitionKey(bucket, span.Table+1, nil)}
	}
	return Range{partitionKey(bucket, span.Table, span.Start), partitionKey(bucket, span.Table, span.End)}
}

// Empty reports whether no key is in the range.
func (r Range) Empty() bool { return bytes.Compare(r.From, r.To) >= 0 }

// Contains reports whether a key is in the range.
func (r Range) Contains(key keys.Key) bool {
	return bytes.Compare(r.From, key) <= 0 && bytes.Compare(key, r.To) < 0
}

func (r Range) overlaps(other Range) bool {
	return bytes.Compare(r.From, other.To) < 0 && bytes.Compare(other.From, r.To) < 0
}

func (r Range) buckets() (set keys.Set) {
	for b := int(r.From.Bucket()); b <= int(r.To.Bucket()); b++ {
		set.Add(keys.Bucket(b))
	}
	return set
}

// Fields implements wire.Value.
func (r *Range) Fields(c *wire.Codec) {
	r.From.Fields(c)
	r.To.Fields(c)
}

// ranges are in order, and no two touch. They are never changed in place.
type ranges []Range

func (set *ranges) Fields(c *wire.Codec) { wire.Slice(c, (*[]Range)(set)) }

// from returns those that end after a key.
func (set ranges) from(key keys.Key) ranges {
	return set[sort.Search(len(set), func(i int) bool { return bytes.Compare(key, set[i].To) < 0 }):]
}

func (set ranges) overlaps(r Range) bool {
	rest := set.from(r.From)
	return len(rest) > 0 && rest[0].overlaps(r)
}

func (set ranges) covers(r Range) bool {
	rest := set.from(r.From)
	return len(rest) > 0 && rest[0].Contains(r.From) && bytes.Compare(r.To, rest[0].To) <= 0
}

func (set ranges) with(more []Range) ranges {
	all := slices.Concat(set, more)
	slices.SortFunc(all, func(a, b Range) int { return bytes.Compare(a.From, b.From) })
	joined := all[:0]
	for _, r := range all {
		if last := len(joined) - 1; last < 0 || bytes.Compare(joined[last].To, r.From) < 0 {
			joined = append(joined, r)
		} else if bytes.Compare(joined[last].To, r.To) < 0 {
			joined[last].To = r.To
		}
	}
	return joined
}

const (
	// A row takes rowCost of Visit's budget beyond its bytes, and each entry that it passes takes one more, so that tombstones count too.
	rowCost = 15
	// seekCost is the least that a table in a bucket takes.
	seekCost = 64
)

// Visit shows the rows that a range had at a timestamp, in order, until about budget bytes have been read. Their bytes last only
// during the call, and after a refusal they mean nothing. It returns how far it has got, which is beyond the range's start. It reads as a transaction would on a cold node. So it sees what the
// files hold, and does not fill the cache with rows that nobody wants.
func (s *Store) Visit(r Range, at clock.Timestamp, budget int, visit func(key keys.Key, version clock.Timestamp, value []byte)) (keys.Key, Refusal) {
	s.mu.RLock()
	layers, refusal := s.findFor(at, r.buckets(), 0, noTable)
	if refusal != Answered {
		s.mu.RUnlock()
		return r.From, refusal
	}
	b := layers[0].base
	b.refs.Add(1)
	defer b.release()
	var written []recent.Partition
	for _, l := range layers {
		for id := range l.writes.written() {
			written = append(written, id)
		}
	}
	s.mu.RUnlock()

	for _, l := range copyOf(b.staging).links {
		for _, table := range l.Tables {
			for bucket := range r.buckets().Each() {
				written = append(written, recent.PartitionOf(bucket, table.ID))
			}
		}
	}
	starts := partitionStarts(written, r)
	w := walk{left: budget}
	w.visit = func(key keys.Key, version clock.Timestamp, value []byte) bool {
		visit(key, version, value)
		w.left -= rowCost + len(key) + len(value)
		return true
	}
	for w.left > 0 && !r.Empty() {
		if r.From.Table() == keys.PieceTable { // No transaction reads those, and each store moves them in its own time.
			r.From = partitionKey(r.From.Bucket(), keys.PieceTable+1, nil)
			continue
		}
		bucket, span := r.From.Bucket(), keys.Span{Table: r.From.Table(), Start: r.From.Columns()}
		if bytes.HasPrefix(r.To, r.From[:keys.HeaderLen]) {
			span.End = r.To.Columns()
		}
		if refusal := s.walk(&w, bucket, span, at); refusal != Answered {
			return r.From, refusal
		}
		if w.edge != nil {
			return partitionKey(bucket, span.Table, w.edge), Answered
		}
		w.left -= seekCost
		r.From = partitionKey(bucket, span.Table+1, nil)
		next, err := b.nextPartition(r)
		if err != nil {
			s.fail(err)
			return r.From, NotHere
		}
		if i, _ := slices.BinarySearchFunc(starts, []byte(r.From), bytes.Compare); i < len(starts) && bytes.Compare(starts[i], next) < 0 {
			next = starts[i]
		}
		r.From = next
	}
	if r.Empty() {
		return r.To, Answered
	}
	return r.From, Answered
}

// partitionStarts returns, in order, the first keys of those partitions that begin in a range.
func partitionStarts(ids []recent.Partition, r Range) (starts [][]byte) {
	buckets := r.buckets()
	for _, id := range ids {
		if bucket := keys.Bucket(id); buckets.Has(bucket) {
			if start := partitionKey(bucket, keys.Table(id>>8), nil); r.Contains(start) {
				starts = append(starts, start)
			}
		}
	}
	slices.SortFunc(starts, bytes.Compare)
	return starts
}

// nextPartition returns the start of the first partition that has a stored row in a range, or else the range's end.
func (b *base) nextPartition(r Range) (keys.Key, error) {
	if r.Empty() {
		return r.To, nil
	}
	it, err := uncachedView(b.stored).Iterate(r.From, r.To)
	if err != nil {
		return nil, err
	}
	next := r.To
	for ok := it.First(); ok; ok = it.Next() {
		// A key may be as wrong as a value. One that is in no table is never read.
		if key := keys.Key(it.Key()); len(key) >= keys.HeaderLen && key.Table() != 0 && key.Table() != noTable {
			next = bytes.Clone(key[:keys.HeaderLen])
			break
		}
	}
	return next, it.Close()
}
