package store

import (
	"context"
	"sync/atomic"
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/storage/lsm"
)

// reclaimEvery is how often the reclaimer looks for work. After a pass it also rests for as long as that took.
const reclaimEvery = 500 * time.Millisecond

// reclaimer gives back the room of deleted and overwritten rows while the disk is short of it. Runs are otherwise merged
// when new writes outgrow them, and those are then being refused.
type reclaimer struct {
	// short says that the disk is short of room, and changed that users' rows have changed since the last pass began.
	short, changed atomic.Bool
}

func (r *reclaimer) run(ctx context.Context, db *lsm.DB) {
	r.changed.Store(true) // What an earlier process has left is not known.
	// One pass follows the end of a shortage, for the rest of the deletions that ended it.
	wasShort := false
	for pause := reclaimEvery; sleep(ctx, pause); {
		short := r.short.Load()
		if pause = reclaimEvery; (short || wasShort) && r.changed.Swap(false) {
			began := time.Now()
			_ = db.Compact(ctx) // It has reported any error.
			// Layers hold what it has replaced for minKept, and another pass before then would take as much room again.
			pause += max(time.Since(began), minKept)
		}
		wasShort = short
	}
}

// diskBatch tells the reclaimer of changes.
type diskBatch struct {
	*lsm.Batch
	engine  *diskEngine
	changes bool
}

func (b *diskBatch) Set(key, value []byte) {
	b.changes = b.changes || isUserRow(key)
	b.Batch.Set(key, value)
}

func (b *diskBatch) Delete(key []byte) {
	b.changes = b.changes || isUserRow(key)
	b.Batch.Delete(key)
}

func (b *diskBatch) DeleteRange(start, end []byte) {
	b.changes = true
	b.Batch.DeleteRange(start, end)
}

func (b *diskBatch) Commit() error {
	err := b.Batch.Commit()
	if b.changes {
		b.engine.reclaimer.changed.Store(true)
	}
	return b.engine.blame(err)
}

// isUserRow tells the keys of users' tables from those that the database keeps rewriting by itself.
func isUserRow(key keys.Key) bool {
	return len(key) >= keys.HeaderLen && key.Table() >= keys.FirstUserTable && key.Table() != noTable
}
