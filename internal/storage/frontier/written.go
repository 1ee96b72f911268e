package frontier

import (
	"sync/atomic"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/storage/commitlog"
)

// Written tells when each table was last written, in any bucket, and when each of its columns last changed. It lets a
// gateway keep rows of tables that seldom change, and know that they are still exact. It is safe for concurrent use.
type Written struct {
	// Tables may share a slot, which only makes them look busier.
	last [slots]atomic.Int64
	// changed has for each table when a row was last deleted or replaced whole, and when each column was last updated.
	changed [slots]struct {
		whole   atomic.Int64
		columns [keys.DistinctColumns]atomic.Int64
	}
}

const slots = 1024

// Note records that the table may have been written at timestamps up to ts, and what that changed in its rows.
func (w *Written) Note(table keys.Table, changed keys.ColumnMask, ts clock.Timestamp) {
	raise(&w.last[table%slots], ts)
	stamps := &w.changed[table%slots]
	if changed == keys.Whole {
		raise(&stamps.whole, ts)
	}
	for column := range changed.Each() {
		raise(&stamps.columns[column], ts)
	}
}

// raise has no race to lose, since only the follower writes.
func raise(stamp *atomic.Int64, ts clock.Timestamp) {
	if stamp.Load() < int64(ts) {
		stamp.Store(int64(ts))
	}
}

// noteDrops counts the dropping of a table as a write to it. The stores discard its rows, so a later
// read finds none, and that must not be taken for what an earlier snapshot has.
func (w *Written) noteDrops(commits []commitlog.Commit) {
	for i := range commits {
		for _, write := range commits[i].Writes {
			if table, dropped := write.Key.DroppedTable(); dropped {
				w.Note(table, keys.Whole, commits[i].Timestamp)
			}
		}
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

// LastChange returns a timestamp above which no row of the table has been deleted, or changed in some columns.
func (w *Written) LastChange(table keys.Table, columns keys.ColumnMask) clock.Timestamp {
	if columns == keys.Whole {
		return w.Last(table)
	}
	stamps := &w.changed[table%slots]
	last := stamps.whole.Load()
	for column := range columns.Each() {
		last = max(last, stamps.columns[column].Load())
	}
	return clock.Timestamp(last)
}
