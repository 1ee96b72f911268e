package rowtable

import (
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/outline"
)

// A filter need not be shown the keys from before it began. The stores' outline of those takes the same time to get
// however many they are, and leaves out all new keys that rise. Only random keys are worth a scan, and only while they fit.

// lacksOlder reports whether a key that the filter lacks cannot be one from before it began.
func (f *filter) lacksOlder(key keys.Key) bool {
	return f.complete.Has(key.Bucket()) || f.outlined.Has(key.Bucket()) && !f.isStored(key)
}

func (f *filter) isStored(key keys.Key) bool {
	switch {
	case f.stored == nil:
		return false
	case f.Prefix > 0:
		return f.stored.CoversPrefix(f.partOf(key).Columns())
	}
	return f.stored.Covers(key.Columns())
}

func (s *filters) forgetStored(f *filter) {
	if f.stored != nil {
		s.bytes -= s.outlineBytes()
	}
	f.stored, f.outlined, f.tooMany = nil, keys.Set{}, false
}

// ShowCensus gives a filter the outline of all that some buckets of its table had at a timestamp. It reports false if the filter is gone.
func (t *Table) ShowCensus(id FilterID, census *outline.Census, at clock.Timestamp, buckets keys.Set) bool {
	s, f := &t.filters, t.filterToShow(id, at)
	if f == nil || f.layers == nil {
		return false
	}
	if f.stored == nil {
		f.stored, s.bytes = new(outline.Outline), s.bytes+s.outlineBytes()
	}
	f.stored.Absorb(&census.Outline, s.maxRanges())
	f.outlined = f.outlined.Union(buckets)
	// A scan is in vain unless half of the memory is left for the keys to come.
	f.tooMany = f.tooMany || census.Keys*keys.Buckets > s.limit/2/blockBytes*keysPerBlock*buckets.Len()
	return true
}

// FilterGains reports whether a key that has no row would be known to, if a filter were made or were shown more of its table's keys.
// A nil key stands for any.
func (t *Table) FilterGains(id FilterID, key keys.Key) bool {
	f := t.filters.find(id)
	if f == nil || f.layers == nil {
		return true
	}
	return !f.tooMany && f.complete != keys.All && (key == nil || !f.lacksOlder(key))
}
