package commitlog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/poison"
	"tidewater/internal/base/wire"
)

const (
	// Folder is where in its data folder a node keeps its logs.
	Folder = "log"
	// firstIndex is that of a log's first entry.
	firstIndex = 1
	// cachedBytes of the newest entries stay in memory, for voters and subscribers that keep up.
	cachedBytes   = 8 << 20
	cachedEntries = 4096
	// keptBuffer bounds the buffer that one write leaves to the next.
	keptBuffer = 4 << 20
	// quickWrite bounds the entries that the core makes into records itself.
	quickWrite = 1 << 20
)

// ErrDisk reports a segment that cannot be synced, opened or read to its end. To go on without it would be to deny its commits.
var ErrDisk = errors.New("a file of the commit log cannot be used; check this disk")

// Disk says where logs are kept.
type Disk struct {
	FS  vfs.FS
	Dir string
	// SegmentBytes is the size at which a file is ended. Logs are trimmed by whole files.
	SegmentBytes int64
	// logs is nil unless the disk belongs to a core.
	logs *Logs
}

// PatientFS is a file system whose writes wait for room while the disk is full.
type PatientFS interface {
	// Impatient returns the same files, with writes that fail instead.
	Impatient() vfs.FS
}

// impatient returns the file system for writes in the lane actor.LogTrims. One that waited for room would hold up the removals that make it.
func (d Disk) impatient() vfs.FS {
	if fs, waits := d.FS.(PatientFS); waits {
		return fs.Impatient()
	}
	return d.FS
}

// owner returns that of a segment that is begun now.
func (d Disk) owner() cluster.Owner {
	if d.logs == nil {
		return cluster.Owner{}
	}
	return d.logs.epoch.Owner(d.logs.board.Self.Node)
}

// segmentLimit is SegmentBytes, or less if the logs could not otherwise be trimmed to what the disk has room for.
func (d Disk) segmentLimit() int64 {
	if d.logs == nil || d.logs.maxBytes() >= d.logs.retention.Bytes {
		return d.SegmentBytes
	}
	return min(d.SegmentBytes, d.logs.maxBytes()/4)
}

// place is where an entry lies in its segment.
type place struct {
	closed       clock.Timestamp
	offset, size uint32
}

// run is a stretch of a log on this node's disk: entries without a gap, all synced.
type run struct {
	env  actor.Env
	disk Disk
	name Name
	// files is the replica's.
	files map[string]bool

	// first is the index of places[0], and after the closed timestamp before it.
	first  uint64
	after  clock.Timestamp
	places []place
	// segments are in order. An entry lies in the last one that begins at or before it.
	segments []*segment
	// cache holds the last entries, and cacheSize their bytes.
	cache     []Entry
	cacheSize int

	// appending is the segment that this process writes, or nil. It never resumes an earlier one.
	appending *segment
	// writingSince is when the append in progress began, or 0.
	writingSince time.Duration
	// file and buffer belong to the append in progress, and to the lane once the run is retired.
	file   vfs.File
	buffer []byte
}

// load reads all logs in a directory. It leaves alone what is not a segment.
func load(env actor.Env, disk Disk) ([]*replica, error) {
	if err := disk.FS.MkdirAll(disk.Dir, 0o755); err != nil {
		return nil, err
	}
	if err := disk.replayRedo(); err != nil {
		return nil, err
	}
	names, err := disk.FS.List(disk.Dir)
	if err != nil {
		return nil, err
	}
	slices.Sort(names) // By log, and then by first index.
	var logs []*replica
	for _, name := range names {
		path := disk.FS.PathJoin(disk.Dir, name)
		base, draft := strings.CutSuffix(name, draftSuffix)
		named, ok := parseFileName(base)
		if !ok {
			continue
		} else if draft {
			if err := disk.FS.Remove(path); err != nil {
				return nil, err
			}
			continue
		}
		data, err := readDurable(disk.FS, path)
		if err != nil {
			return nil, err
		}
		s, places, err := parseSegment(path, data)
		if errors.Is(err, errNoHeader) {
			s.segmentHeader = named
		} else if err != nil {
			return nil, err
		}
		if disk.logs != nil {
			s.watch(disk.logs.watermark.bound())
		}
		fragments, whole := findFragments(s, places, data), s.wholeThrough(places, data)
		if len(fragments) > 0 {
			whole = s.wholeThrough(fragments[len(fragments)-1].places, data)
		}
		lost := s.lostEnd(whole)
		if len(places) == 0 && len(fragments) == 0 && lost == 0 {
			env.Logger().Warn("removing a log segment that has no whole entry", "file", path)
			if err := disk.FS.Remove(path); err != nil {
				return nil, err
			}
			continue
		}
		if err := extendMark(disk.FS, s, whole); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrDisk, err)
		}
		if len(logs) == 0 || logs[len(logs)-1].name != s.name {
			logs = append(logs, &replica{env: env, disk: disk, name: s.name, files: map[string]bool{}})
		}
		r := logs[len(logs)-1]
		if r.files[name] = true; len(places) > 0 {
			r.load(s, places)
		}
		for _, g := range fragments {
			env.Logger().Warn("a log segment is damaged, and has whole entries after the damage", "file", path, "entries", len(g.places))
			r.keep(g)
		}
		if lost != 0 {
			env.Logger().Warn("a log segment is damaged at its end, which may have been synced", "file", path)
			r.lostEnds, r.found = append(r.lostEnds, lostEnd{path, lost}), max(r.found, lost)
		}
	}
	for _, r := range logs {
		if len(r.runs) == 0 {
			r.runs = append(r.runs, r.newRun(firstIndex, 0))
		}
	}
	return logs, SyncDir(disk.FS, disk.Dir)
}

// load adds a segment that was found on disk, to the last run if it goes on from that.
func (r *replica) load(s *segment, places []place) {
	f := r.newRun(s.first, s.after)
	switch {
	case len(r.runs) == 0 || s.first > r.head().next():
		r.runs = append(r.runs, f)
	case s.first+uint64(len(places)) <= r.head().next():
		r.runs = slices.Insert(r.runs, 0, f) // It is a second copy, and must not take the head's place.
	default:
		f = r.head()
	}
	r.durable = max(r.durable, s.durable)
	f.places, f.segments = append(f.places[:s.first-f.first], places...), append(f.segments, s)
	slices.SortStableFunc(r.runs, func(a, b *run) int { return cmp.Compare(a.next(), b.next()) })
}

// prepend takes over a run that ends where this one begins.
func (f *run) prepend(earlier *run) {
	f.first, f.after = earlier.first, earlier.after
	f.places, f.segments = slices.Concat(earlier.places, f.places), slices.Concat(earlier.segments, f.segments)
}

// empty reports whether the run has no file, and is not getting one.
func (f *run) empty() bool { return len(f.segments) == 0 && f.writingSince == 0 }

// next returns the index after the last entry.
func (f *run) next() uint64 { return f.first + uint64(len(f.places)) }

// closedBefore returns the closed timestamp before an index from first to next.
func (f *run) closedBefore(index uint64) clock.Timestamp {
	if index <= f.first {
		return f.after
	}
	return f.places[index-1-f.first].closed
}

func (f *run) closed() clock.Timestamp { return f.closedBefore(f.next()) }

// indexAfter returns the first entry that closes a timestamp above ts.
func (f *run) indexAfter(ts clock.Timestamp) uint64 {
	return f.first + uint64(sort.Search(len(f.places), func(i int) bool { return f.places[i].closed > ts }))
}

// exceeds reports whether the entries from first on, and before end, take more than so many bytes.
func (f *run) exceeds(first, end uint64, bytes int64) bool {
	for _, p := range f.places[first-f.first : end-f.first] {
		if bytes -= int64(p.size); bytes < 0 {
			return true
		}
	}
	return false
}

// read returns entries from first on, and before end: about maxBytes of them, and one at least. It
// returns none if the first is trimmed or unreadable.
//
// It reads the disk as part of the core. That is rare, bounded, and nearly always the page cache.
func (f *run) read(first, end uint64, maxBytes int) []Entry {
	if end = min(end, f.next()); first < f.first || first >= end {
		return nil
	}
	cached := f.next() - uint64(len(f.cache))
	var s *segment
	if first < cached {
		i := sort.Search(len(f.segments), func(i int) bool { return f.segments[i].first > first })
		s = f.segments[i-1]
		if i < len(f.segments) {
			end = min(end, f.segments[i].first)
		}
	}
	places := f.places[first-f.first : end-f.first]
	if s == nil {
		n, _ := fit(places, maxBytes)
		return slices.Clone(f.cache[first-cached:][:n])
	}
	entries, err := readEntries(f.disk.FS, s.path, places, maxBytes)
	if len(entries) == 0 {
		f.env.Logger().Warn("a log segment is damaged; its readers will use another site's", "file", s.path, "error", err)
	}
	return entries
}

// fit returns how many of the entries make about maxBytes, one at least, and the size of their records.
func fit(places []place, maxBytes int) (n, size int) {
	n, size = 1, recordHeader+int(places[0].size)
	for ; n < len(places) && size+int(places[n].size) <= maxBytes; n++ {
		size += recordHeader + int(places[n].size)
	}
	return n, size
}

// readEntries reads about maxBytes of the entries, as far as the first that is damaged.
func readEntries(fs vfs.FS, path string, places []place, maxBytes int) (entries []Entry, err error) {
	n, size := fit(places, maxBytes)
	data, err := readAt(fs, path, int64(places[0].offset), int64(size))
	if err != nil && n > 1 {
		return readEntries(fs, path, places[:n/2], maxBytes) // The bad sector may be further on.
	}
	for err == nil && len(entries) < n {
		body, rest, ok := nextRecord(data)
		if !ok {
			return entries, errors.New("an entry fails its checksum")
		}
		entries, data = append(entries, body), rest
	}
	return entries, err
}

// append makes entries durable, and then calls done. One append runs at a time.
func (f *run) append(entries []Entry, durable clock.Timestamp, done func()) {
	s, header := f.appending, []byte(nil)
	if s == nil || s.size >= f.disk.segmentLimit() {
		s = &segment{segmentHeader: segmentHeader{wire.Format9, f.name, f.next(), f.closed(), durable, f.disk.owner()}}
		s.path = f.disk.FS.PathJoin(f.disk.Dir, s.fileName(f.files))
		header = appendRecord(make([]byte, markSize), wire.Append(nil, &s.segmentHeader))
	}
	before := point{s.size + int64(len(header)), f.closed()}
	f.writingSince = f.env.Now()
	f.appending = s // If it is retired meanwhile, the next append must begin a new file.
	f.startWrite(s.path, header, before, entries, func(err error) {
		if err != nil {
			// After a failed sync nobody can say what the file holds. A restart reads it to find out.
			f.env.Crash(fmt.Errorf("writing the commit log: %w", err))
			return
		}
		if header != nil {
			f.segments, s.size = append(f.segments, s), int64(len(header))
		}
		for _, entry := range entries {
			f.places = append(f.places, place{max(f.closed(), entry.Closed()), uint32(s.size), uint32(len(entry))})
			s.size += recordHeader + int64(len(entry))
			f.cache, f.cacheSize = append(f.cache, entry), f.cacheSize+len(entry)
		}
		f.shrinkCache(len(entries), cachedBytes)
		f.writingSince = 0
		done()
	})
}

// shrinkCache drops old entries down to so many bytes. It keeps some of the last.
func (f *run) shrinkCache(last, bytes int) {
	for len(f.cache) > last && (f.cacheSize > bytes || len(f.cache) > cachedEntries) {
		f.cacheSize -= len(f.cache[0])
		f.cache[0], f.cache = nil, f.cache[1:]
	}
}

// startWrite has write done, and then calls done.
func (f *run) startWrite(path string, header []byte, before point, entries []Entry, done func(error)) {
	if header == nil && totalSize(entries) <= quickWrite && !f.isUnsaved() {
		f.prepare(nil, before, entries).Start(f.env, actor.LogWrites(f.name.Log), done)
		return
	}
	var err error
	f.inLane(func() { err = f.write(path, header, before, entries) }, func() { done(err) })
}

// write runs in the lane. A header, which has room for the mark, begins a new file. The entries go after before.
func (f *run) write(path string, header []byte, before point, entries []Entry) (err error) {
	if header != nil {
		f.closeFile()
		if f.file, err = f.disk.FS.Create(path+draftSuffix, vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
	}
	if err := f.prepare(header, before, entries).Do(); err != nil || header == nil {
		return err
	}
	return f.disk.publish(path)
}

// prepare returns the write of the entries' records, and of the mark that covers them.
func (f *run) prepare(header []byte, before point, entries []Entry) actor.DurableWrite {
	buf, last := appendEntries(append(poison.Reuse(f.buffer), header...), before, entries)
	if cap(buf) <= keptBuffer {
		f.buffer = buf
	}
	records := actor.Piece{Offset: before.offset - int64(len(header)), Data: buf}
	if header != nil {
		before = last // The file gets its name only once this is synced.
	}
	return actor.DurableWrite{File: f.file, Pieces: []actor.Piece{records, {Data: markRecord(before, last)}}}
}

// appendEntries appends the records of entries that go after a point, and returns their end.
func appendEntries(buf []byte, end point, entries []Entry) ([]byte, point) {
	for _, entry := range entries {
		buf = appendRecord(buf, entry)
		end = point{end.offset + recordHeader + int64(len(entry)), max(end.closed, entry.Closed())}
	}
	return buf, end
}

func (f *run) closeFile() {
	if f.file != nil {
		f.file.Close() // Everything in it is synced.
		f.file, f.buffer = nil, nil
	}
}

// retire frees what only a log that is still written needs.
func (f *run) retire() {
	if f.appending != nil {
		f.inLane(f.closeFile, nil)
	}
	f.appending = nil
	f.shrinkCache(0, 0)
}

// oldestEnd returns the index after the oldest segment, and its last closed timestamp.
func (f *run) oldestEnd() (uint64, clock.Timestamp) {
	end := f.next()
	if len(f.segments) > 1 {
		end = f.segments[1].first
	}
	return end, f.closedBefore(end)
}

// trimOldest removes the oldest segment.
func (f *run) trimOldest() {
	end, closed := f.oldestEnd()
	doomed := f.segments[0]
	f.places, f.segments, f.first, f.after = f.places[end-f.first:], f.segments[1:], end, closed
	if len(f.segments) == 0 {
		f.retire()
	}
	removeSegment(f.env, f.disk, doomed.path)
}

// removeSegment does not sync. If the file comes back after a power loss, it is a run of its own, and is trimmed again.
func removeSegment(env actor.Env, disk Disk, path string) {
	env.Background(actor.LogTrims, func() {
		if err := disk.FS.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			env.Crash(fmt.Errorf("trimming the commit log: %w", err))
		}
	}, nil)
}
