package store

import (
	"bytes"
	"errors"
	"sync/atomic"
	"time"

	"tidewater/internal/clock"
	"tidewater/internal/keys"
	"tidewater/internal/recent"
)

const (
	// tombstoneAge is longer than any transaction, which must be able to find out that a row has come
	// and gone since its start.
	tombstoneAge = 10 * time.Minute
	// maxExpired bounds the rows that are removed with one layer.
	maxExpired = 100_000
)

// writer makes all changes to the Engine. It runs in one lane, and so sees no other change.
type writer struct {
	engine  Engine
	nameAge time.Duration
	// resumed is the epoch's. It is set by the core.
	resumed atomic.Int64
	// at is the last checkpoint's timestamp, and swept where the expiry queue now begins.
	at    clock.Timestamp
	swept []byte
	value []byte
}

// renew goes on with an empty Engine.
func (w *writer) renew() error {
	w.swept = nil
	return w.engine.Renew()
}

// writeLayer writes a layer, empties the cleared buckets, and returns a snapshot of the result.
func (w *writer) writeLayer(l *layer, cleared keys.Set, p checkpoint) (Snapshot, error) {
	batch := w.engine.NewBatch()
	if err := w.expire(batch, l.end); err != nil {
		return nil, err
	}
	w.at = p.at
	for row := range l.writes.Latest() {
		w.set(batch, row)
	}
	for _, table := range l.dropped {
		for bucket := range l.held.Each() {
			batch.DeleteRange(shelfKey(bucket, table, nil), shelfKey(bucket, table+1, nil))
		}
	}
	for bucket := range cleared.Each() {
		batch.DeleteRange(bucketBounds(bucket))
	}
	batch.Set(checkpointKey, p.encode())
	if err := batch.Commit(); err != nil {
		return nil, err
	}
	return w.engine.Snapshot(), nil
}

func (w *writer) set(batch Batch, row recent.Row) {
	w.value = appendValue(w.value[:0], row)
	batch.Set(row.Key, w.value)
	var life time.Duration
	switch {
	case row.Value == nil:
		life = tombstoneAge
	case row.Key.Table() == keys.NameTable:
		life = w.nameAge
	default:
		return
	}
	batch.Set(expiryKey(max(row.Version.Add(life), w.at), row.Key), w.value[:8])
}

// expire removes the tombstones and names whose time is up, unless their keys were written again.
func (w *writer) expire(batch Batch, now clock.Timestamp) error {
	if w.swept == nil {
		w.swept = expiryPrefix
	}
	snapshot := w.engine.Snapshot()
	defer snapshot.Close()
	it, err := snapshot.Iterate(w.swept, expiryKey(now, nil))
	if err != nil {
		return err
	}
	for n, ok := 0, it.First(); ok && n < maxExpired; n, ok = n+1, it.Next() {
		key := it.Key()[len(expiryPrefix)+8:]
		value, err := snapshot.Get(key)
		if err != nil {
			return errors.Join(err, it.Close())
		}
		switch spared := clock.Timestamp(w.resumed.Load()).Add(w.nameAge); {
		case value == nil || !bytes.Equal(value[:8], it.Value()):
		case keys.Key(key).Table() == keys.NameTable && now < spared:
			batch.Set(expiryKey(spared, key), it.Value())
		default:
			batch.Delete(key)
		}
		batch.Delete(it.Key())
		w.swept = bytes.Clone(it.Key())
	}
	return it.Close()
}

// writeCopy adds rows from another store, in key order, but for those of which we have a newer one.
func (w *writer) writeCopy(rows []recent.Row) error {
	if len(rows) == 0 {
		return nil
	}
	snapshot := w.engine.Snapshot()
	defer snapshot.Close()
	it, err := snapshot.Iterate(rows[0].Key, successor(rows[len(rows)-1].Key))
	if err != nil {
		return err
	}
	batch, ok := w.engine.NewBatch(), it.First()
	for _, row := range rows {
		for ok && bytes.Compare(it.Key(), row.Key) < 0 {
			ok = it.Next()
		}
		if !ok || !bytes.Equal(it.Key(), row.Key) || parseRow(nil, it.Value()).Version < row.Version {
			w.set(batch, row)
		}
	}
	if err := it.Close(); err != nil {
		return err
	}
	return batch.Commit()
}

// successor returns the least byte string above b.
func successor(b []byte) []byte { return append(b[:len(b):len(b)], 0) }
