package store

import (
	"errors"
	"iter"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/wire"
)

// Stopped is the store of a node that does not run. A benchmark gives it a past, at the speed of its disk. Those rows are in no
// log, so every store of the cluster must get the same before any node starts again.
type Stopped struct {
	engine *diskEngine
	// Buckets are those that it has.
	Buckets keys.Set
}

// pastVersion is that of all such rows. It lies in 2006.
const pastVersion clock.Timestamp = 1 << 60

// OpenStopped opens the store in a folder, which must have one.
func OpenStopped(fs vfs.FS, dir string) (*Stopped, error) {
	if _, err := fs.Stat(dir); err != nil {
		return nil, err
	}
	engine, err := OpenEngine(fs, dir, 1<<20, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	engine.SetFormat(wire.Format11) // A benchmark's cluster is new.
	snapshot := engine.Snapshot()
	p, err := readCheckpoint(snapshot)
	if err = errors.Join(err, snapshot.Close()); err != nil {
		return nil, errors.Join(err, engine.Close())
	}
	return &Stopped{engine.(*diskEngine), p.complete}, nil
}

// Get returns a row's value, or nil.
func (s *Stopped) Get(key keys.Key) ([]byte, error) {
	snapshot := s.engine.Snapshot()
	defer snapshot.Close()
	value, err := snapshot.Get(key)
	return parseRow(key, value).Value, err
}

// AddOldest adds a run beneath all others, of about so many bytes. rows yields those of a bucket in order, and is called by several goroutines.
func (s *Stopped) AddOldest(bytes int64, rows func(keys.Bucket) iter.Seq2[keys.Key, []byte]) error {
	var buckets []keys.Bucket
	for bucket := range s.Buckets.Each() {
		buckets = append(buckets, bucket)
	}
	// Each part ends in a table that is not full, so a small run has few.
	count := min(len(buckets), 1+int(bytes/(2*s.engine.db.TableBytes)))
	parts := make([]iter.Seq2[[]byte, []byte], count)
	for i := range parts {
		parts[i] = func(yield func(key, value []byte) bool) {
			var stored []byte
			for _, bucket := range buckets[i*len(buckets)/count : (i+1)*len(buckets)/count] {
				for key, value := range rows(bucket) {
					if stored = appendValue(stored[:0], recent.Row{Version: pastVersion, Value: value}); !yield(key, stored) {
						return
					}
				}
			}
		}
	}
	return s.engine.db.AddOldest(parts)
}

// Close puts what has been added on disk.
func (s *Stopped) Close() error { return errors.Join(s.engine.Flush(), s.engine.Close()) }
