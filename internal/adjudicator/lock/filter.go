package lock

import "tidewater/internal/base/keys"

// Filter is a counting Bloom filter of locks. Most of a transaction's keys are locked by nobody, and it tells
// that for far less than a search of an Index. The zero value is empty.
type Filter struct {
	onKeys  [1 << 14]int32
	onSpans [1 << 12]int32
}

// allBuckets stands in for the bucket of a span that is not narrow.
const allBuckets = keys.Buckets

func (f *Filter) spansOn(table keys.Table, bucket uint64) *int32 {
	const golden = 0x9e3779b97f4a7c15
	return &f.onSpans[(uint64(table)<<9|bucket)*golden>>52]
}

func (f *Filter) count(l *Lock) *int32 {
	switch {
	case l.Key != nil:
		return &f.onKeys[l.Key.Hash()%uint64(len(f.onKeys))]
	case l.Span.Span.Narrow:
		return f.spansOn(l.Table(), uint64(l.Span.Span.Bucket))
	}
	return f.spansOn(l.Table(), allBuckets)
}

// Add counts a lock, which must be the same when it is removed.
func (f *Filter) Add(l *Lock) { *f.count(l)++ }

// Remove undoes Add.
func (f *Filter) Remove(l *Lock) { *f.count(l)-- }

// MayHave reports false only if no lock is on a key that has this hash, or on a span around it.
func (f *Filter) MayHave(key keys.Key, hash uint64) bool {
	if f.onKeys[hash%uint64(len(f.onKeys))] > 0 {
		return true
	}
	return *f.spansOn(key.Table(), uint64(key.Bucket())) > 0 || *f.spansOn(key.Table(), allBuckets) > 0
}
