package frontier

import (
	"sync/atomic"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
)

// Written tells when each table was last written, in any bucket, and when each part of its rows last changed. It lets
// a gateway keep rows of tables that seldom change, and know that they are still exact. It is safe for concurrent use.
type Written struct {
	// Tables may share a slot, which only makes them look busier.
	last    [slots]atomic.Int64
	changed [slots]partStamps
}

const slots = 1024

// partStamps says when a row of a table was last deleted or replaced whole, and when each part of one was last updated.
type partStamps struct {
	whole atomic.Int64
	parts [keys.DistinctColumns]atomic.Int64
}

// Note records that the table may have been written at timestamps up to ts, and what that changed in the rows that it had.
func (w *Written) Note(table keys.Table, changed keys.ColumnMask, ts clock.Timestamp) {
	raise(&w.last[table%slots], ts)
	stamps := &w.changed[table%slots]
	if changed == keys.Whole {
		raise(&stamps.whole, ts)
		return
	}
	for n := range stamps.parts {
		if changed.Meets(keys.Column(n)) {
			raise(&stamps.parts[n], ts)
		}
	}
}

// raise has no race to lose, since only the follower writes.
func raise(stamp *atomic.Int64, ts clock.Timestamp) {
	if stamp.Load() < int64(ts) {
		stamp.Store(int64(ts))
	}
}

func (w *Written) noteAll(ts clock.Timestamp) {
	for i := range w.last {
		w.Note(keys.Table(i), keys.Whole, ts)
	}
}

// Last returns a timestamp above which the table has no write, up to this node's frontier.
func (w *Written) Last(table keys.Table) clock.Timestamp {
	return clock.Timestamp(w.last[table%slots].Load())
}

// LastChange is Last for the writes that delete a row of the table, or change some parts of one.
func (w *Written) LastChange(table keys.Table, parts keys.ColumnMask) clock.Timestamp {
	if parts == keys.Whole {
		return w.Last(table)
	}
	stamps := &w.changed[table%slots]
	last := stamps.whole.Load()
	for n := range stamps.parts {
		if parts.Meets(keys.Column(n)) {
			last = max(last, stamps.parts[n].Load())
		}
	}
	return clock.Timestamp(last)
}
