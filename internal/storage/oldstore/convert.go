// Package oldstore reads the stores of formats 4 to 8, which Pebble wrote, in order to convert them.
package oldstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/storage/lsm"
)

// convertedKey is among the store's own keys. It is there once all rows have been converted. Until then the store's End says how far that has got.
var convertedKey = []byte("\x00\x00\x00\x00\x00converted")

// With less than leastSteps steps' worth of free room, Pebble gives up each part as soon as the new store has that on disk.
const leastSteps = 64

func isTable(name string) bool { return strings.HasSuffix(name, ".sst") && !lsm.IsTable(name) }

func isPebbles(name string) bool {
	begins := func(prefix string) bool { return strings.HasPrefix(name, prefix) }
	return isTable(name) || strings.HasSuffix(name, ".log") ||
		slices.ContainsFunc([]string{manifestPrefix, sparePrefix, "marker.", "OPTIONS-", "LOCK", "temporary."}, begins)
}

// Convert moves the rows of the Pebble store in db's folder, if there is one, into db. It can be cut short anywhere, and run again.
// What cannot be read becomes a lost span of db, unless isRefusal says that the machine is to blame.
func Convert(db *lsm.DB, isRefusal func(error) bool, logger *slog.Logger) error {
	names, err := db.FS.List(db.Dir)
	if err != nil || !slices.ContainsFunc(names, isPebbles) {
		return err
	}
	snapshot := db.Snapshot()
	converted, err := snapshot.Get(convertedKey)
	if err = errors.Join(err, snapshot.Close()); err != nil && !errors.Is(err, lsm.ErrLost) {
		return err
	}
	if converted == nil {
		logger.Info("converting the store's files to format 9")
		began := time.Now()
		if err := copyRows(db, isRefusal, logger); err != nil {
			return fmt.Errorf("converting the store: %w", err)
		}
		logger.Info("the store has been converted", "took", time.Since(began).Round(time.Millisecond))
	}
	// What could not be read may yet be dug out by hand. It is set aside with the rest of the folder.
	if db.Loss() != nil && hasRoomForAReplacement(db) {
		return nil
	}
	if names, err = db.FS.List(db.Dir); err != nil {
		return err
	}
	for _, name := range names {
		if isPebbles(name) {
			err = errors.Join(err, db.FS.Remove(db.FS.PathJoin(db.Dir, name)))
		}
	}
	return err
}

func hasRoomForAReplacement(db *lsm.DB) bool {
	var size int64
	for _, run := range db.Sizes() {
		size += run
	}
	usage, err := db.FS.GetDiskUsage(db.Dir)
	return err != nil || usage.AvailBytes >= uint64(2*size+leastSteps*db.TableBytes)
}

func open(fs vfs.FS, dir string, logger *slog.Logger) (_ *pebble.DB, err error) {
	// Pebble panics at some manifests that it cannot make sense of.
	defer func() {
		if failure := recover(); failure != nil {
			err = fmt.Errorf("%v", failure)
		}
	}()
	if err := inspect(fs, dir); err != nil {
		return nil, err
	}
	return pebble.Open(dir, &pebble.Options{
		FS: sparingFS{checkingFS{fs}}, FormatMajorVersion: pebble.FormatTableFormatV6, Logger: pebbleLogger{logger},
		DisableWAL: true, DisableAutomaticCompactions: true, DisableTableStats: true,
		// The read that meets damage returns it. By default Pebble would end the process.
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	})
}

func copyRows(db *lsm.DB, isRefusal func(error) bool, logger *slog.Logger) (err error) {
	fs := newHaltingFS(db.FS)
	defer func() { err = errors.Join(fs.failed(), err) }()
	old, err := open(fs, db.Dir, logger)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, old.Close()) }()
	r, err := newReader(old, isRefusal)
	if err != nil {
		return err
	}
	for {
		if fs.failed() != nil {
			return nil // It is added above.
		}
		more, err := copyStep(db, r, logger)
		if err != nil {
			return err
		} else if !more {
			break
		}
		if usage, err := db.FS.GetDiskUsage(db.Dir); err != nil || usage.AvailBytes >= uint64(leastSteps*db.TableBytes) {
			continue
		}
		// Damage may keep Pebble from that, which only costs room.
		if err := old.Excise(context.Background(), pebble.KeyRange{Start: []byte{0}, End: db.End()}); isRefusal(err) {
			return err
		}
	}
	batch := db.NewBatch()
	batch.Set(convertedKey, nil)
	if err := batch.Commit(); err != nil {
		return err
	}
	return db.Flush()
}

// copyStep puts about a table's worth of rows on disk, and reports whether any are left.
func copyStep(db *lsm.DB, r *reader, logger *slog.Logger) (more bool, _ error) {
	batch, size := db.NewBatch(), 0
	take := func(key, value []byte) bool {
		if more = int64(size) >= db.TableBytes; !more {
			batch.Set(key, value)
			size += len(key) + len(value)
		}
		return !more
	}
	for start, damage := r.scan(db.End(), take); damage != nil; {
		end, err := r.beyond(start, damage)
		if err != nil {
			return false, err
		}
		logger.Error("a part of the store cannot be read, and will be copied from other nodes; check this disk", "error", damage.Error())
		batch.Lose(start, end)
		start, damage = r.scan(end, take)
	}
	if err := batch.Append(); err != nil {
		return false, err
	}
	return more, db.Flush()
}

// ReadTable returns a key's last value in one of Pebble's tables, or nil if that cannot be had.
func ReadTable(fs vfs.FS, dir, name string, key []byte) []byte {
	defer func() { _ = recover() }() // The file is suspect, and must not keep the node from starting.
	f, err := checkingFS{fs}.Open(fs.PathJoin(dir, name))
	if err != nil {
		return nil
	}
	r, err := readTable(f)
	if err != nil {
		return nil
	}
	defer r.Close()
	it, err := r.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil
	}
	defer it.Close()
	if kv := it.SeekGE(key, 0); kv != nil && bytes.Equal(kv.K.UserKey, key) {
		if value, _, err := kv.Value(nil); err == nil {
			return bytes.Clone(value)
		}
	}
	return nil
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any) { l.logger.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLogger) Errorf(format string, args ...any) {
	l.logger.Error(fmt.Sprintf(format, args...))
}
func (l pebbleLogger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
