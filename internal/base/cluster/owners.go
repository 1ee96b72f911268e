package cluster

import (
	"slices"
	"time"

	"tidewater/internal/base/keys"
)

const (
	// UnsplitFor is how long a table stays unsplit after its last conflict.
	UnsplitFor = 10 * time.Minute
	// MaxUnsplit bounds what an epoch lists, and what an adjudicator reports.
	MaxUnsplit = 1024
)

// Owners says which log adjudicates each key of an epoch.
type Owners struct {
	epoch    *Epoch
	byBucket [keys.Buckets]LogID
}

// Owners returns who adjudicates what.
func (e *Epoch) Owners() *Owners {
	o := &Owners{epoch: e}
	for id := range e.Logs {
		for bucket := range e.Logs[id].Buckets.Each() {
			o.byBucket[bucket] = LogID(id)
		}
	}
	return o
}

// Home returns the epoch's.
func (o *Owners) Home() LogID { return o.epoch.Home }

// Unsplit reports whether all of a table is with the epoch's Home.
func (o *Owners) Unsplit(table keys.Table) bool {
	_, found := slices.BinarySearch(o.epoch.Unsplit, table.Family())
	return found
}

// Of returns the owner of a key.
func (o *Owners) Of(key keys.Key) LogID {
	if o.Unsplit(key.Table()) {
		return o.epoch.Home
	}
	return o.byBucket[key.Bucket()]
}

// OfBucket returns the owner of a bucket's keys, but for those of unsplit tables.
func (o *Owners) OfBucket(bucket keys.Bucket) LogID { return o.byBucket[bucket] }

// Share returns the buckets of a span that a log adjudicates.
func (o *Owners) Share(log LogID, span keys.Span) keys.Set {
	switch {
	case !o.Unsplit(span.Table):
		return span.Buckets().Intersect(o.epoch.Logs[log].Buckets)
	case log == o.epoch.Home:
		return span.Buckets()
	}
	return keys.Set{}
}
