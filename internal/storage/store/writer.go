package store

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/poison"
	"tidewater/internal/base/recent"
)

// writer makes all changes to the Engine. It runs in one lane, and so sees no other change.
type writer struct {
	engine Engine
	// nameAge is a time.Duration, which the core may change at any time.
	nameAge atomic.Int64
	// tombstones are queued by the cluster's time at which they are due. Names are queued by the running time at which they
	// were stored, so that a change of nameAge reaches those that are there already.
	tombstones, names expiryQueue
	discards          discardQueue
	staging           staging
	overwrites        overwrites
	hashes            stageHashes
	value             []byte
	// unproven is what the Engine has under unprovenKey.
	unproven keys.Set
	// stuck says that damage keeps the oldest link from being moved.
	stuck bool
	// damage is the first error that a read of the Engine has given. Any goroutine may note one.
	damage atomic.Pointer[error]
}

func newWriter(engine Engine, nameAge time.Duration) *writer {
	w := &writer{engine: engine}
	w.nameAge.Store(int64(nameAge))
	w.reset()
	return w
}

// reset forgets all that it knew of the Engine's content.
func (w *writer) reset() {
	w.tombstones, w.names = expiryQueue{prefix: tombstonePrefix}, expiryQueue{prefix: namePrefix}
	w.discards, w.overwrites, w.hashes = discardQueue{}, overwrites{}, stageHashes{}
	w.stuck = false
	w.damage.Store(nil)
}

func (w *writer) noteDamage(err error) {
	if err != nil {
		w.damage.CompareAndSwap(nil, &err)
	}
}

// doubt returns whatever speaks against a replacement. The process then ends, and the next begins another.
func (w *writer) doubt() error {
	if w.noteDamage(w.engine.Damage()); w.damage.Load() != nil {
		return fmt.Errorf("the replacement of a damaged store has failed too; check this disk: %w", *w.damage.Load())
	}
	return nil
}

// writeLayer writes a layer, empties the cleared buckets, and returns a snapshot of the result. It adds its staging to the checkpoint.
func (w *writer) writeLayer(l *layer, cleared keys.Set, p *checkpoint) (Snapshot, error) {
	batch := w.engine.NewBatch()
	// Only the tidying reads, and a damaged Engine can do without that.
	if w.damage.Load() == nil {
		w.noteDamage(w.expire(batch, l.end, p.running))
	}
	for r := range l.writes.latest() {
		key := r.key()
		w.setStored(batch, key, r.stored(), p.running)
		w.overwrites.note(key)
		if isPiece(key) {
			w.hashes.note(r.row())
		}
	}
	if len(w.staging.links) == 0 {
		w.overwrites.forget()
	}
	if l.link != nil {
		w.overwrites.watch(l.link, l.held.Without(p.complete).Empty())
	}
	for _, table := range l.dropped {
		w.discards.add(batch, table)
	}
	w.staging.follow(batch, l, p, w.hashes.endLayer(l, p))
	p.staging = w.staging.frozen()
	for bucket := range cleared.Each() {
		batch.DeleteRange(bucketBounds(bucket))
	}
	w.noteUnproven(batch, p.unproven)
	batch.Set(checkpointKey, p.encode())
	batch.Set(spareCheckpointKey, p.encode())
	if err := batch.Commit(); err != nil {
		return nil, err
	}
	w.noteDamage(w.discards.drain(w.engine))
	return w.engine.Snapshot(), nil
}

func (w *writer) set(batch Batch, row recent.Row, running time.Duration) {
	w.value = appendValue(poison.Reuse(w.value), row)
	w.setStored(batch, row.Key, w.value, running)
}

// setStored takes a value in the Engine's form.
func (w *writer) setStored(batch Batch, key keys.Key, value []byte, running time.Duration) {
	batch.Set(key, value)
	switch {
	case isTombstone(value):
		w.tombstones.add(batch, int64(parseRow(key, value).Version.Add(tombstoneAge)), key, value)
	case key.Table() == keys.PieceTable:
		w.staging.notePiece(key)
	case key.Table() == keys.NameTable:
		w.names.add(batch, int64(running), key, value[:headerLen])
	}
}

// expire removes the tombstones and names whose time is up.
func (w *writer) expire(batch Batch, frontier clock.Timestamp, running time.Duration) error {
	snapshot := w.engine.Snapshot()
	defer snapshot.Close()
	if links := w.staging.links; len(links) > 0 {
		frontier = min(frontier, links[0].at.Add(tombstoneAge)) // A later deletion must outlast the pieces that it overrides.
	}
	life := nameLife(time.Duration(w.nameAge.Load()))
	return errors.Join(w.tombstones.sweep(snapshot, batch, int64(frontier)), w.names.sweep(snapshot, batch, int64(running-life)))
}

// writeCopy adds rows from another store, in key order, but for those of which we have a newer one.
// It reports false if damage has kept it from that.
func (w *writer) writeCopy(rows []recent.Row, running time.Duration) (written bool, _ error) {
	if len(rows) == 0 {
		return true, nil
	}
	snapshot := w.engine.Snapshot()
	defer snapshot.Close()
	it, err := snapshot.Iterate(rows[0].Key, successor(rows[len(rows)-1].Key))
	if err != nil {
		w.noteDamage(err)
		return false, nil
	}
	w.hashes = stageHashes{}
	batch, ok := w.engine.NewBatch(), it.First()
	for _, row := range rows {
		w.overwrites.noteCopied(row.Version)
		for ok && bytes.Compare(it.Key(), row.Key) < 0 {
			ok = it.Next()
		}
		if !ok || !bytes.Equal(it.Key(), row.Key) || parseRow(nil, it.Value()).Version < row.Version {
			w.set(batch, row, running)
		}
	}
	if err := it.Close(); err != nil {
		w.noteDamage(err)
		return false, nil
	}
	return true, batch.Commit()
}

// successor returns the least byte string above b.
func successor(b []byte) []byte { return append(b[:len(b):len(b)], 0) }
