package frontier

import (
	"sync/atomic"

	"tidewater/internal/clock"
	"tidewater/internal/commitlog"
	"tidewater/internal/keys"
)

// Written tells when each table was last written, in any bucket. It lets a gateway keep rows of
// tables that seldom change, and know that they are still exact. It is safe for concurrent use.
type Written struct {
	// Tables may share a slot, which only makes them look busier.
	last [1024]atomic.Int64
}

// Note records that the table may have been written at timestamps up to ts.
func (w *Written) Note(table keys.Table, ts clock.Timestamp) {
	if slot := &w.last[int(table)%len(w.last)]; slot.Load() < int64(ts) {
		slot.Store(int64(ts))
	}
}

// noteDrops counts the dropping of a table as a write to it. The stores discard its rows, so a later
// read finds none, and that must not be taken for what an earlier snapshot has.
func (w *Written) noteDrops(commits []commitlog.Commit) {
	for i := range commits {
		for _, write := range commits[i].Writes {
			if table, dropped := write.Key.DroppedTable(); dropped {
				w.Note(table, commits[i].Timestamp)
			}
		}
	}
}

func (w *Written) noteAll(ts clock.Timestamp) {
	for i := range w.last {
		w.Note(keys.Table(i), ts)
	}
}

// Last returns a timestamp above which the table has no write, up to this node's frontier.
func (w *Written) Last(table keys.Table) clock.Timestamp {
	return clock.Timestamp(w.last[int(table)%len(w.last)].Load())
}
