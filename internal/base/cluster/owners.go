package cluster

import (
	"slices"
	"time"

	"tidewater/internal/base/keys"
)

const (
	// GatherFor is how long a table stays gathered after its last conflict.
	GatherFor = 10 * time.Minute
	// MaxGathered bounds what an epoch lists, and what an adjudicator reports.
	MaxGathered = 1024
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

// Gathered reports whether all of a table is with the epoch's Home.
func (o *Owners) Gathered(table keys.Table) bool {
	_, found := slices.BinarySearch(o.epoch.Gathered, table.Family())
	return found
}

// Of returns the owner of a key.
func (o *Owners) Of(key keys.Key) LogID {
	if o.Gathered(key.Table()) {
		return o.epoch.Home
	}
	return o.byBucket[key.Bucket()]
}

// OfBucket returns the owner of a bucket's keys, but for those of gathered tables.
func (o *Owners) OfBucket(bucket keys.Bucket) LogID { return o.byBucket[bucket] }

// Share returns the buckets of a span that a log adjudicates.
func (o *Owners) Share(log LogID, span keys.Span) keys.Set {
	switch {
	case !o.Gathered(span.Table):
		return span.Buckets().Intersect(o.epoch.Logs[log].Buckets)
	case log == o.epoch.Home:
		return span.Buckets()
	}
	return keys.Set{}
}
