package backup

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/keys"
	"tidewater/internal/txn"
)

// overlay keeps the last write of each key on a scratch disk, since a day's writes do not fit in memory.
// A deleted row has an empty value there, and any other has a byte before its own.
type overlay struct {
	dir string
	db  *pebble.DB
	// Each writer has its own buckets, so the writes of one key stay in order.
	writers []overlayWriter
	working sync.WaitGroup
	failure atomic.Pointer[error]
	value   []byte
}

type overlayWriter struct {
	filling *pebble.Batch
	full    chan *pebble.Batch
}

const (
	// Pebble sorts a batch that is too large for its memtable in one go, which is far cheaper than inserting each key.
	overlayBatch    = 16 << 20
	overlayMemTable = overlayBatch / 2
	// overlayQueued is what may wait to be flushed, and overlayRuns how many flushes may wait to be merged.
	overlayQueued, overlayRuns = 256 << 20, 100
	overlayCache               = 256 << 20
	overlayWriters             = 4
)

func newOverlay(fs vfs.FS, parent string) (*overlay, error) {
	dir, err := os.MkdirTemp(parent, "tidewater-restore-")
	if err != nil {
		return nil, err
	}
	o := &overlay{dir: dir}
	opts := &pebble.Options{
		FS: fs, DisableWAL: true, MemTableSize: overlayMemTable, CacheSize: overlayCache + overlayQueued,
		// Pebble tries a failed flush again for ever, and nothing could end a write that it had stopped. So awaitRoom stops them instead.
		MemTableStopWritesThreshold: math.MaxInt32, L0StopWritesThreshold: math.MaxInt32,
		EventListener: &pebble.EventListener{BackgroundError: o.fail},
		// Keys are hashed, so each flush overlaps all of the next level. Merging several at once rewrites that less often.
		L0CompactionThreshold: 10, LBaseMaxBytes: 1 << 30,
		CompactionConcurrencyRange: func() (int, int) { return 1, 4 },
		Logger:                     quietLogger{pebble.DefaultLogger, dir},
	}
	db, err := pebble.Open(dir, opts)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	o.db = db
	for range min(runtime.GOMAXPROCS(0), overlayWriters) {
		w := overlayWriter{db.NewBatch(), make(chan *pebble.Batch)}
		o.writers = append(o.writers, w)
		o.working.Go(func() {
			for b := range w.full {
				if o.awaitRoom() {
					o.fail(b.Commit(pebble.NoSync))
				}
				o.fail(b.Close())
			}
		})
	}
	return o, nil
}

// awaitRoom reports false if the overlay has failed.
func (o *overlay) awaitRoom() bool {
	for ; o.failed() == nil; time.Sleep(10 * time.Millisecond) {
		if m := o.db.Metrics(); m.MemTable.Size < overlayQueued && m.Levels[0].Sublevels < overlayRuns {
			return true
		}
	}
	return false
}

// fail keeps the first error.
func (o *overlay) fail(err error) {
	if err != nil {
		o.failure.CompareAndSwap(nil, new(fmt.Errorf("the scratch folder cannot take the commits, so give another with --scratch: %w", err)))
	}
}

type quietLogger struct {
	pebble.Logger
	dir string
}

func (quietLogger) Infof(string, ...any) {}

// Fatalf ends the process, as when the list of files cannot be written. The rows are not encrypted, and must not be left behind.
func (l quietLogger) Fatalf(format string, args ...any) {
	_ = os.RemoveAll(l.dir)
	l.Logger.Fatalf("the scratch folder has failed, so give another with --scratch: "+format, args...)
}

// put may not be called after settle.
func (o *overlay) put(writes []keys.Write) {
	for _, write := range writes {
		w := &o.writers[int(write.Key.Bucket())*len(o.writers)/keys.Buckets]
		if o.value = o.value[:0]; write.Value != nil {
			o.value = append(append(o.value, 0), write.Value...)
		}
		_ = w.filling.Set(write.Key, o.value, nil) // Only a batch with an index can fail.
		if w.filling.Len() >= overlayBatch {
			w.full <- w.filling
			w.filling = o.db.NewBatch()
		}
	}
}

func (o *overlay) failed() error {
	if err := o.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// settle makes all that has been put readable.
func (o *overlay) settle() error {
	for _, w := range o.writers {
		w.full <- w.filling
		close(w.full)
	}
	o.writers = nil
	o.working.Wait()
	return o.failed()
}

// without returns the rows that have been neither written nor deleted. They mostly come in order, which one iterator makes cheap.
func (o *overlay) without(rows []row) (untouched []row, err error) {
	written, err := o.db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	untouched = make([]row, 0, len(rows))
	for i := 0; i < len(rows) && written.Error() == nil; i++ {
		if !written.SeekGE(rows[i].key) || !bytes.Equal(written.Key(), rows[i].key) {
			untouched = append(untouched, rows[i])
		}
	}
	return untouched, written.Close()
}

// Get implements catalog.Rows. It returns nil if the key was deleted, or not written.
func (o *overlay) Get(key keys.Key, _ txn.ReadMode) ([]byte, error) {
	value, closer, err := o.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	if len(value) == 0 {
		return nil, nil
	}
	return bytes.Clone(value[1:]), nil
}

// each visits the rows of a bucket that were written, and not deleted. They last only for the visit.
func (o *overlay) each(bucket keys.Bucket, visit func(keys.Key, []byte) error) error {
	prefix := []byte{byte(bucket)}
	rows, err := o.db.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: keys.PrefixEnd(prefix)})
	if err != nil {
		return err
	}
	for valid := rows.First(); valid && err == nil; valid = rows.Next() {
		if value := rows.Value(); len(value) > 0 {
			err = visit(rows.Key(), value[1:])
		}
	}
	return errors.Join(err, rows.Close())
}

func (o *overlay) close() error { return errors.Join(o.settle(), o.db.Close(), os.RemoveAll(o.dir)) }
