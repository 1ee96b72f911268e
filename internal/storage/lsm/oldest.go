package lsm

import (
	"errors"
	"iter"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

// AddOldest writes a run that all others override. Its entries are those of some parts, which are written side by side. All keys must
// rise, from one part to the next as well. No merge may be under way. The run is on disk after the next Flush.
func (db *DB) AddOldest(parts []iter.Seq2[[]byte, []byte]) error {
	written := make([][]slice, len(parts))
	var writers errgroup.Group
	writers.SetLimit(runtime.GOMAXPROCS(0))
	for i, part := range parts {
		writers.Go(func() (err error) {
			written[i], err = db.writeAll(part)
			return err
		})
	}
	if err := writers.Wait(); err != nil {
		return err // The next Open removes the tables.
	}
	db.edit(func(runs []*run) []*run { return append(runs, newRun(slices.Concat(written...), new(standing))) }, nil)
	return nil
}

// writeAll ends its tables where a merge would.
func (db *DB) writeAll(entries iter.Seq2[[]byte, []byte]) (written []slice, err error) {
	w, e := db.newTableWriter(MergeWrites), new(entry)
	w.eager, w.lasting = true, true
	finish := func() {
		s, failure := w.finish()
		written, err = append(written, s), errors.Join(err, failure)
	}
	for key, value := range entries {
		common := commonPrefix(w.rows.last, key)
		if w.full() || w.table != nil && common < db.SectionBytes && w.table.size >= db.TableBytes/movedPart {
			if finish(); err != nil {
				return nil, err
			}
		}
		if e.key, e.value = key, value; e.prefix == 0 || common < int(e.prefix) {
			e.prefix = uint8(db.Prefix(key, common))
		}
		w.add(e, common)
	}
	if w.table != nil {
		finish()
	}
	return written, err
}
