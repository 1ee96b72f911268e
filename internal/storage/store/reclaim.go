package store

import (
	"context"
	"sync/atomic"
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/storage/lsm"
)

const (
	// reclaimEvery is how often the reclaimer looks for work. After a pass it also rests for as long as that worked.
	reclaimEvery = 500 * time.Millisecond
	// The first of an operator's deletions may end a shortage. The rest get their room back too, for aftermath.
	aftermath = 10 * time.Minute
)

// reclaimer gives back the room of deleted and overwritten rows while the disk is short of it. Runs are otherwise merged
// when new writes outgrow them, and those are then being refused.
type reclaimer struct {
	// short says that the disk is short of room.
	short atomic.Bool
	// These say what has happened to users' rows since the last pass began.
	changed, deleted atomic.Bool
	// working lasts from the start of a pass to the end of the rest that follows it.
	working atomic.Bool
}

func (r *reclaimer) run(ctx context.Context, db *lsm.DB) {
	r.changed.Store(true) // What an earlier process has left is not known.
	var lastShort time.Time
	for pause := reclaimEvery; sleep(ctx, pause); {
		short := r.short.Load()
		if short {
			lastShort = time.Now()
		}
		due := short && r.changed.Load() || time.Since(lastShort) < aftermath && r.deleted.Load()
		r.working.Store(due)
		if pause = reclaimEvery; due {
			r.changed.Store(false)
			r.deleted.Store(false)
			worked, _ := db.Compact(ctx) // It has reported any error.
			// Layers hold what it has replaced for a while, and another pass before then would take as much room again.
			pause += max(worked, layerAge+minKept)
		}
	}
}

// diskBatch tells the reclaimer of changes.
type diskBatch struct {
	*lsm.Batch
	engine           *diskEngine
	changes, deletes bool
}

func (b *diskBatch) Set(key, value []byte) {
	if isUserRow(key) {
		b.changes, b.deletes = true, b.deletes || isTombstone(value)
	}
	b.Batch.Set(key, value)
}

func (b *diskBatch) Delete(key []byte) {
	b.changes = b.changes || isUserRow(key)
	b.Batch.Delete(key)
}

func (b *diskBatch) DeleteRange(start, end []byte) {
	b.changes, b.deletes = true, true
	b.Batch.DeleteRange(start, end)
}

func (b *diskBatch) Commit() error {
	err := b.Batch.Commit()
	if b.changes {
		b.engine.reclaimer.changed.Store(true)
	}
	if b.deletes {
		b.engine.reclaimer.deleted.Store(true)
	}
	return b.engine.blame(err)
}

// isUserRow tells the keys of users' tables from those that the database keeps rewriting by itself.
func isUserRow(key keys.Key) bool {
	return len(key) >= keys.HeaderLen && key.Table() >= keys.FirstUserTable && key.Table() != noTable
}
