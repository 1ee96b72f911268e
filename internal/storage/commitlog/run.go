package commitlog

import (
	"errors"
	"io/fs"
	"slices"
	"sort"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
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

// layout returns that of a segment that is begun now.
func (d Disk) layout() layout {
	if d.logs == nil {
		return markInPlace
	}
	return layoutIn(d.logs.epoch.ActiveFormat())
}

// segmentLimit is SegmentBytes, or less if the logs could not otherwise be trimmed to what the disk has room for.
func (d Disk) segmentLimit() int64 {
	if d.logs == nil || d.logs.maxBytes() >= d.logs.retention.Bytes {
		return d.SegmentBytes
	}
	return min(d.SegmentBytes, d.logs.maxBytes()/4)
}

// place is where an entry lies in its segment's file.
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
	// writer is that of the last segment that this process has begun, or nil. Like its files, it is the lane's.
	writer *writer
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

// append makes entries durable, and then calls done. One append runs at a time, and one that fails never ends.
func (f *run) append(entries []Entry, durable clock.Timestamp, done func()) {
	s, header := f.appending, []byte(nil)
	if s == nil || s.size >= f.disk.segmentLimit() {
		layout := f.disk.layout()
		s = &segment{segmentHeader: segmentHeader{layout.stamp(), f.name, f.next(), f.closed(), durable, f.disk.owner()}}
		s.path, header = f.disk.FS.PathJoin(f.disk.Dir, s.fileName(f.files)), wire.Append(nil, &s.segmentHeader)
		s.size = int64(markSize + recordHeader + len(header))
	}
	f.writingSince = f.env.Now()
	f.appending = s // If it is retired meanwhile, the next append must begin a new file.
	f.startWrite(s, header, entries, func() {
		if header != nil {
			f.segments = append(f.segments, s)
		}
		for _, entry := range entries {
			f.places = append(f.places, place{max(f.closed(), entry.Closed()), uint32(layoutIn(s.version).base() + s.size), uint32(len(entry))})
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

const writingTheLog = "writing the commit log"

// startWrite adds entries to a segment, which a header begins. It calls done if that succeeds.
func (f *run) startWrite(s *segment, header []byte, entries []Entry, done func()) {
	before, layout := point{s.size, f.closed()}, layoutIn(s.version)
	switch {
	case f.disk.hasFailed():
	case header != nil:
		f.writeInLane(done, func() error {
			f.finishWriter()
			f.writer = &writer{disk: f.disk, path: s.path, layout: layout}
			return f.writer.create(header, before, entries)
		})
	case layout == markInSlots && totalSize(entries) <= quickWrite && !f.isUnsaved():
		f.writer.append(before, entries).Start(f.env, actor.LogWrites(f.name.Log), func(err error) {
			if err != nil {
				f.disk.fail(f.env, writingTheLog, err)
			} else {
				done()
			}
		})
	default:
		f.writeInLane(done, func() error { return f.writer.append(before, entries).Do() })
		if layout == markInPlace {
			f.writeInLane(nil, func() error { return f.writer.saveImage() }) // Only the next write waits for it, and no vote.
		}
	}
}

// writeInLane calls done, if that is not nil, once the work has succeeded.
func (f *run) writeInLane(done func(), work func() error) {
	succeeded := false
	f.inLane(func() { succeeded = f.disk.try(f.env, writingTheLog, work) }, func() {
		if succeeded && done != nil {
			done()
		}
	})
}

func (f *run) finishWriter() {
	if f.writer != nil {
		f.writer.finish()
		f.writer = nil
	}
}

// retire frees what only a log that is still written needs.
func (f *run) retire() {
	if f.appending != nil {
		f.writeInLane(nil, func() error { f.finishWriter(); return nil })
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
			disk.fail(env, "trimming the commit log", err)
		}
	}, nil)
}
