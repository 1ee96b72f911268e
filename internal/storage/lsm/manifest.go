package lsm

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/wire"
)

// The manifest is a checksum, a format and the list of runs. It is kept twice, so that one bad byte does not cost a whole store.
// Each copy is replaced as a whole. Invariant: the tables that either copy lists are on disk.
var manifestNames = [...]string{"MANIFEST", "SPARE"}

const unfinishedSuffix = ".new"

type manifest struct {
	sequence, lastTable uint64
	runs                []listedRun
}

type listedRun struct {
	garbage int64
	slices  []listedSlice
}

type listedSlice struct {
	number    uint64
	tableSize int64
	slice
}

func (m *manifest) Fields(c *wire.Codec) {
	wire.Int(c, &m.sequence)
	wire.Int(c, &m.lastTable)
	wire.Each(c, &m.runs, func(c *wire.Codec, run *listedRun) {
		wire.Int(c, &run.garbage)
		wire.Each(c, &run.slices, func(c *wire.Codec, s *listedSlice) {
			wire.Int(c, &s.number)
			wire.Int(c, &s.tableSize)
			wire.Bytes(c, &s.start)
			wire.Bytes(c, &s.end)
			wire.Int(c, &s.size)
		})
	})
}

// save makes a version the one that the next Open finds. The caller holds flushing.
func (db *DB) save(v *version) error {
	for _, t := range v.tables() {
		if t.synced {
			continue
		}
		if err := t.sync(); err != nil {
			return err
		}
		t.synced = true
	}
	db.sequence++
	m := manifest{sequence: db.sequence, lastTable: db.lastTable.Load()}
	for _, r := range v.runs {
		var listed []listedSlice
		for _, s := range r.slices {
			listed = append(listed, listedSlice{s.table.number, s.table.size, s})
		}
		if len(listed) > 0 {
			db.mu.Lock()
			m.runs = append(m.runs, listedRun{r.garbage, listed})
			db.mu.Unlock()
		}
	}
	data := wire.Format9.Append([]byte{checksumSize: byte(wire.Format9)}, &m)
	le.PutUint32(data, wire.Checksum(data[checksumSize:]))
	for _, name := range manifestNames {
		if err := writeFile(db.FS, db.FS.PathJoin(db.Dir, name+unfinishedSuffix), data); err != nil {
			return err
		}
	}
	// A power loss may keep any of the names that were not synced, and so a manifest's without its tables'.
	if err := SyncDir(db.FS, db.Dir); err != nil {
		return err
	}
	for _, name := range manifestNames {
		path := db.FS.PathJoin(db.Dir, name)
		if err := db.FS.Rename(path+unfinishedSuffix, path); err != nil {
			return err
		}
	}
	return SyncDir(db.FS, db.Dir)
}

// SyncDir puts the names in a folder on disk.
func SyncDir(fs vfs.FS, dir string) error {
	folder, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// ReadFile returns all of a file.
func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	f, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(f)
}

func (db *DB) readManifest(name string) (*manifest, error) {
	path, m := db.FS.PathJoin(db.Dir, name), new(manifest)
	data, err := ReadFile(db.FS, path)
	if err != nil {
		return nil, err
	}
	if len(data) > checksumSize && wire.Checksum(data[checksumSize:]) == le.Uint32(data) {
		format := wire.Format(data[checksumSize])
		if err := wire.Spoken.CheckFile(path, format); err != nil {
			return nil, fmt.Errorf("%w: %w", errors.ErrUnsupported, err)
		}
		if format.Decode(data[checksumSize+1:], m) == nil {
			return m, nil
		}
	}
	return nil, fmt.Errorf("%w: %s fails its checksum", ErrCorrupt, path)
}

// newestManifest returns the later of the copies that can be read. A folder that has neither, and no table, is new.
func (db *DB) newestManifest(names []string) (newest *manifest, failure error) {
	for _, name := range manifestNames {
		switch m, err := db.readManifest(name); {
		case errors.Is(err, errors.ErrUnsupported):
			return nil, err
		case errors.Is(err, os.ErrNotExist):
		case err != nil:
			failure = errors.Join(failure, err)
		case newest == nil || m.sequence > newest.sequence:
			newest = m
		}
	}
	if newest != nil {
		return newest, nil
	}
	if slices.ContainsFunc(names, IsTable) {
		failure = cmp.Or(failure, fmt.Errorf("%w: %s has tables, and no manifest that lists them", ErrCorrupt, db.Dir))
	}
	return new(manifest), failure
}

// recover takes up the version of the last Flush, and removes all other tables.
func (db *DB) recover() error {
	names, err := db.FS.List(db.Dir)
	if err != nil {
		return err
	}
	m, err := db.newestManifest(names)
	if err != nil {
		return err
	}
	tables := map[uint64]*table{}
	var runs []*run
	for i, listed := range m.runs {
		var slices []slice
		for _, s := range listed.slices {
			if s.table = tables[s.number]; s.table == nil {
				s.table = &table{files: db.files, number: s.number, size: s.tableSize, synced: true, mayHaveDeletions: i < len(m.runs)-1}
			}
			tables[s.number], slices = s.table, append(slices, s.slice)
		}
		runs = append(runs, newRun(slices, &standing{garbage: listed.garbage}))
	}
	var orphans []string
	present := 0
	for _, name := range names {
		if number, ok := tableNumber(name); ok && tables[number] == nil {
			orphans, m.lastTable = append(orphans, name), max(m.lastTable, number)
		} else if ok {
			present++
		}
	}
	// The manifest may be one from long ago, and the others the only copy of the rows.
	if present < len(tables) {
		return fmt.Errorf("%w: %s lacks %d of the tables that its manifest lists", ErrCorrupt, db.Dir, len(tables)-present)
	}
	db.current, db.sequence = newVersion(runs), m.sequence
	db.lastTable.Store(m.lastTable)
	db.saved = db.acquire()
	// The other copy may list the orphans. And a process that was killed may have left this one only in the kernel's memory.
	// But to write it again takes room, so if a sync is enough they go first.
	if db.allManifestsAre(m.sequence) {
		if err := SyncDir(db.FS, db.Dir); err != nil {
			return err
		}
		if err := db.removeAll(orphans); err != nil {
			return err
		}
		orphans = nil
	}
	if err := errors.Join(db.save(db.saved), SyncDir(db.FS, db.FS.PathDir(db.Dir))); err != nil {
		return err
	}
	return db.removeAll(orphans)
}

func (db *DB) allManifestsAre(sequence uint64) bool {
	for _, name := range manifestNames {
		if m, err := db.readManifest(name); err != nil || m.sequence != sequence {
			return false
		}
	}
	return true
}

func (db *DB) removeAll(names []string) error {
	for _, name := range names {
		if err := db.FS.Remove(db.FS.PathJoin(db.Dir, name)); err != nil {
			return err
		}
	}
	return nil
}
