package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"tidewater/internal/base/keys"
)

// reclaimEvery is how often the reclaimer looks for work. After a pass it also rests for as long as that took.
const reclaimEvery = 500 * time.Millisecond

// reclaimer gives back the room of deleted and overwritten rows while the disk is short of it. Pebble compacts only
// when new writes fill a level, and those are then being refused.
type reclaimer struct {
	// short says that the disk is short of room.
	short atomic.Bool

	mu sync.Mutex
	// generations are those that a snapshot may still hold, oldest first.
	generations []*generation

	stop  context.CancelFunc
	ended chan struct{}
}

// generation is the time between two of the Engine's flushes. The versions that it has replaced can go once it and
// all earlier ones are released.
type generation struct {
	// replaced says that rows were deleted or overwritten in it, and released that all its snapshots are closed.
	replaced, released atomic.Bool
}

// begin returns a new generation, which is the last.
func (r *reclaimer) begin() *generation {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.generations = append(r.generations, new(generation))
	return r.generations[len(r.generations)-1]
}

// garbage forgets the generations that are over. It reports whether those have left versions that can go, and
// whether the others will.
func (r *reclaimer) garbage() (loose, held bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for ; len(r.generations) > 0 && r.generations[0].released.Load(); r.generations = r.generations[1:] {
		loose = loose || r.generations[0].replaced.Load()
	}
	return loose, slices.ContainsFunc(r.generations, func(g *generation) bool { return g.replaced.Load() })
}

// start has it work in steps of about room bytes.
func (r *reclaimer) start(db *pebble.DB, room uint64) {
	ctx, stop := context.WithCancel(context.Background())
	r.stop, r.ended = stop, make(chan struct{})
	go func() {
		defer close(r.ended)
		// What an earlier process has left is not known. A shortage is seen through, even if the first pass ends it.
		owed, wanted := true, false
		for pause := reclaimEvery; ; {
			select {
			case <-time.After(pause):
			case <-ctx.Done():
				return
			}
			loose, held := r.garbage()
			owed, wanted, pause = owed || loose, wanted || r.short.Load(), reclaimEvery
			if owed && wanted {
				began := time.Now()
				owed = compactAll(ctx, db, room) != nil // Pebble has reported the error.
				pause += time.Since(began)
			}
			wanted = wanted && held
		}
	}()
}

func (r *reclaimer) close() {
	r.stop()
	<-r.ended
}

// compactAll rewrites the store, as many buckets at a time as fit in room bytes, and at least one.
func compactAll(ctx context.Context, db *pebble.DB, room uint64) error {
	// Pebble rewrites tables of the last level only where something comes down on them. So at each end of
	// the range a key is deleted that no row can have.
	start := func(bucket int) []byte { return partitionKey(keys.Bucket(bucket), 0, []byte{0}) }
	end := func(bucket int) []byte { return partitionKey(keys.Bucket(bucket), noTable, []byte{0}) }
	for first, last := 0, 0; first < keys.Buckets; first = last + 1 {
		for last = first; last+1 < keys.Buckets; last++ {
			if size, err := db.EstimateDiskUsage(start(first), end(last+1)); err != nil || size > room {
				break
			}
		}
		if err := errors.Join(db.Delete(start(first), pebble.NoSync), db.Delete(end(last), pebble.NoSync)); err != nil {
			return err
		}
		if err := db.Compact(ctx, start(first), end(last), false); err != nil {
			return err
		}
	}
	return nil
}

// isUserRow tells the keys of users' tables from those that the database keeps rewriting by itself.
func isUserRow(key keys.Key) bool {
	return len(key) >= keys.HeaderLen && key.Table() >= keys.FirstUserTable && key.Table() != noTable
}
