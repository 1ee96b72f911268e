package store

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Rows that nobody reads would rot unseen, until the same one was bad everywhere. So every table's checksums
// are checked in turn. That takes one part in scrubRest of the time, and scrubPause lies between two passes.
const (
	scrubPause = time.Hour
	scrubRest  = 50
)

// scrubber is the goroutine that does it.
type scrubber struct{ stop, ended chan struct{} }

func startScrubber(db *pebble.DB, fs vfs.FS, dir string, pause time.Duration, report func(error)) *scrubber {
	s := &scrubber{stop: make(chan struct{}), ended: make(chan struct{})}
	go func() {
		defer close(s.ended)
		for s.wait(pause) {
			for _, name := range liveTables(db) {
				start := time.Now()
				err := checkTable(fs, fs.PathJoin(dir, name))
				// A compaction may have removed it meanwhile.
				if err != nil && (!errors.Is(err, os.ErrNotExist) || slices.Contains(liveTables(db), name)) {
					report(err)
					return
				}
				if !s.wait(scrubRest * time.Since(start)) {
					return
				}
			}
		}
	}()
	return s
}

// wait reports false if the scrubber is to stop.
func (s *scrubber) wait(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-s.stop:
		return false
	}
}

func (s *scrubber) close() {
	close(s.stop)
	<-s.ended
}

func liveTables(db *pebble.DB) (names []string) {
	levels, _ := db.SSTables() // It fails only with options.
	for _, table := range slices.Concat(levels...) {
		names = append(names, fmt.Sprintf("%06d.sst", uint64(table.BackingSSTNum)))
	}
	return names
}

// checkTable reads the file itself, since Pebble's cache may have blocks as they once were.
func checkTable(fs vfs.FS, path string) error {
	f, err := fs.Open(path)
	if err != nil {
		return err
	}
	r, err := readTable(f)
	if err != nil {
		return err
	}
	return errors.Join(r.ValidateBlockChecksums(), r.Close())
}
