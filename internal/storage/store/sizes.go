package store

import (
	"bytes"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"tidewater/internal/base/keys"
)

// Measurer is an Engine that can tell how large a table is. It may be called at any time, on any goroutine.
type Measurer interface {
	Measure(table keys.Table, buckets keys.Set) (rows, bytes int64, err error)
}

// Pebble knows a range's size only to whole blocks of each level, and not what is still in memory. That would
// make a megabyte of a table with a row in each bucket. So a table is counted where it is small, and
// estimated by Pebble where it is large.
const (
	// countedRows is how many rows of a bucket are counted.
	countedRows = 512
	// sampledRows are counted in the first bucket that has more, to learn how much of the disk a row takes.
	sampledRows = 32 << 10
	// countedBytes is what each of those rows may take, so that a count of wide rows ends sooner.
	countedBytes = 256
)

// measurer has the database while that is open.
type measurer struct {
	mu sync.RWMutex
	db *pebble.DB
}

func (m *measurer) use(db *pebble.DB) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.db = db
}

func (e *pebbleEngine) Measure(table keys.Table, buckets keys.Set) (rows, bytes int64, err error) {
	e.measurer.mu.RLock()
	defer e.measurer.mu.RUnlock()
	if e.measurer.db == nil {
		return 0, 0, errors.New("the store is closed")
	}
	it, err := e.measurer.db.NewIter(nil)
	if err != nil {
		return 0, 0, err
	}
	t := tally{db: e.measurer.db, it: it}
	for bucket := range buckets.Each() {
		if err == nil {
			err = t.add(partitionKey(bucket, table, nil), partitionKey(bucket, table+1, nil))
		}
	}
	return t.rows, t.bytes, errors.Join(err, it.Close())
}

// extent is some rows, and the bytes of their keys and values.
type extent struct{ rows, bytes int64 }

// tally sums up one table.
type tally struct {
	db *pebble.DB
	it *pebble.Iterator
	extent
	// sample is nil until a large bucket has been met, and sampleOnDisk is what it took of the disk.
	sample       *extent
	sampleOnDisk uint64
}

func (t *tally) add(start, end []byte) (err error) {
	limit := int64(countedRows)
	if t.sample == nil {
		limit = sampledRows
	}
	counted, seen, reached := t.count(start, end, limit)
	whole := bytes.Equal(reached, end)
	if large := seen > countedRows || counted.bytes > countedRows*countedBytes; large && t.sample == nil {
		t.sample = new(counted)
		t.sampleOnDisk, err = t.db.EstimateDiskUsage(start, reached)
	}
	if !whole && err == nil {
		var estimate extent
		estimate, err = t.estimate(start, end)
		counted = extent{max(counted.rows, estimate.rows), max(counted.bytes, estimate.bytes)}
	}
	t.rows, t.bytes = t.rows+counted.rows, t.bytes+counted.bytes
	return errors.Join(err, t.it.Error())
}

// estimate scales the sample. If that is mostly still in memory, the best guess is that all buckets are alike.
func (t *tally) estimate(start, end []byte) (extent, error) {
	if int64(t.sampleOnDisk) <= t.sample.bytes/4 {
		return *t.sample, nil
	}
	onDisk, err := t.db.EstimateDiskUsage(start, end)
	scale := float64(onDisk) / float64(t.sampleOnDisk)
	return extent{int64(scale * float64(t.sample.rows)), int64(scale * float64(t.sample.bytes))}, err
}

// count returns the rows from start on, how many keys it saw, deleted ones included, and where it stopped.
func (t *tally) count(start, end []byte, limit int64) (counted extent, seen int64, reached []byte) {
	t.it.SetBounds(start, end)
	for ok := t.it.First(); ok; ok = t.it.Next() {
		if seen++; seen > limit || counted.bytes > limit*countedBytes {
			return counted, seen, bytes.Clone(t.it.Key())
		}
		if key, value := t.it.Key(), t.it.Value(); parseRow(key, value).Value != nil {
			counted.rows, counted.bytes = counted.rows+1, counted.bytes+int64(len(key)+len(value))
		}
	}
	return counted, seen, end
}
