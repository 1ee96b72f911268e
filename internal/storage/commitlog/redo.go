package commitlog

import (
	"fmt"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/poison"
	"tidewater/internal/base/shortcut"
	"tidewater/internal/base/uncached"
	"tidewater/internal/base/wire"
)

const (
	// redoneSince is the first format whose voters have a redo file.
	redoneSince = wire.Format11
	// The file is an eighth of a segment, within these bounds. The larger takes 200 ms of entries at peak.
	leastRedoPages, mostRedoPages = 8, 1024
	// The segment is written once a quarter of the file waits for that. No one write takes more than a quarter either.
	redoParts = 4
)

// redo is the redo file as this process writes it. An append to a segment changes the file's length and its mark, and goes through the
// page cache. So a small one is made durable by overwriting pages of the redo file, round and round, and the segment gets many at once.
// A start puts into the segment what that lacks (replay.go). journal/one-sync.md shows that no fault is the worse for it.
//
// Invariant: the pages from settled to next, and no others, may have bytes that their segment has not synced. All are of one segment.
type redo struct {
	// file is nil until it has been made. That is not tried before makeAt.
	file   vfs.File
	makeAt time.Duration
	pages  uint64
	// writing says that a write is in progress, to which the file and buffer belong.
	writing bool
	buffer  []byte

	// run is that of the last write, and last what each sector of that write has said.
	run  *run
	last sector
	// These are the ends of the last write, of what the run's lane has been given for the segment, and of what that has synced.
	next, handed, settled redoPoint
	// records are the bytes after handed, the first of which came at heldSince. spare is room for those after them.
	records, spare []byte
	heldSince      time.Duration
}

// redoPoint is the place between two writes: in the redo file, counted through all its rounds, in the segment, and in the log.
type redoPoint struct {
	page   uint64
	offset int64
	index  uint64
}

// mayRedo reports whether a run's next write may go to the redo file.
func (l *Logs) mayRedo(f *run) bool {
	return l.redo.file != nil && l.votesInLoneLog() && f == l.current[0].head() && !f.isUnsaved() && l.board.Shortcuts.Allows(shortcut.Redo)
}

// tendRedo makes the file once this node could use it, and has the segment written when that is due.
func (l *Logs) tendRedo(now time.Duration) {
	d := &l.redo
	if len(d.records) > 0 && (d.next.page-d.handed.page >= d.pages/redoParts || now >= d.heldSince+settleAfter) {
		d.settle(d.run)
	}
	if d.file == nil && now >= d.makeAt && l.votesInLoneLog() && l.epoch.ActiveFormat() >= redoneSince {
		l.makeRedo()
	}
}

func (l *Logs) votesInLoneLog() bool {
	return len(l.epoch.Logs) == 1 && len(l.current) == 1 && l.current[0].voter != nil
}

// makeRedo does not wait for room on a full disk. Until it succeeds, all writes go to the segments.
func (l *Logs) makeRedo() {
	d, disk := &l.redo, l.disk
	d.makeAt, d.pages = math.MaxInt64, min(max(uint64(disk.SegmentBytes)/8/uncached.Page, leastRedoPages), mostRedoPages)
	pages := int(d.pages)
	var file vfs.File
	l.env.Background(actor.LogTrims, func() {
		if replaceFile(disk.impatient(), disk.redoPath(), blankRedo(pages)) != nil {
			_ = disk.FS.Remove(disk.redoPath() + draftSuffix) // It takes room. If it stays, the next try replaces it.
		} else if f, err := disk.FS.OpenReadWrite(disk.redoPath(), vfs.WriteCategoryUnspecified, uncached.Option{}); err == nil {
			file = f
		}
	}, func() {
		d.file, d.makeAt, d.buffer = file, l.env.Now()+remakeAfter, uncached.Pages(pages/redoParts)
	})
}

// write begins to make entries durable that go after a point of the segment which a run is appending to.
// It reports false, and does nothing, if there is no room for them.
func (d *redo) write(f *run, before point, entries []Entry, done func(error)) bool {
	pages, idle := pagesFor(sizeOf(entries)), d.settled.page == d.next.page
	if d.writing || pages > d.pages/redoParts || d.next.page+pages > d.settled.page+d.pages {
		return false
	}
	if idle {
		d.next = redoPoint{d.next.page, before.offset, f.next()}
		d.run, d.handed, d.settled = f, d.next, d.next
	} else if d.last.segment != f.appending.id || d.next.offset != before.offset {
		return false
	}
	held := len(d.records)
	if held == 0 {
		d.heldSince = f.env.Now()
	}
	var last point
	d.records, last = appendEntries(d.records, before, entries)
	at := int64(d.next.page%d.pages) * uncached.Page
	d.next = redoPoint{d.next.page + pages, last.offset, f.next() + uint64(len(entries))}
	d.last = sector{
		mark: mark{redoneSince, before, last}, sequence: d.last.sequence + 1, nextPage: d.next.page % d.pages, pages: d.pages,
		segment: f.appending.id, settled: d.settled.offset,
	}
	data := d.buffer[:pages*uncached.Page]
	d.last.fill(data, d.records[held:])

	fits := min(int64(len(data)), int64(d.pages)*uncached.Page-at)
	pieces := []actor.Piece{{Offset: at, Data: data[:fits]}}
	if wrapped := data[fits:]; len(wrapped) > 0 {
		pieces = append(pieces, actor.Piece{Data: wrapped})
	}
	d.writing = true
	actor.DurableWrite{File: d.file, Pieces: pieces}.Start(f.env, actor.LogRedo, func(err error) {
		d.writing = false
		done(err)
	})
	return true
}

// settle has a run's segment written and synced as far as the redo file is, ahead of all later work on the run's files.
// It does nothing during a write. The segment's mark could then outrun the redo file, and a replay would take all before it for synced.
func (d *redo) settle(f *run) {
	if d.run != f || d.writing || len(d.records) == 0 {
		return
	}
	records, end := d.records, d.next
	pieces := []actor.Piece{{Offset: d.handed.offset, Data: records}, {Data: markRecord(d.last.before, d.last.last)}}
	d.records, d.spare, d.handed = d.spare, nil, end
	var err error
	f.inLane(func() { err = actor.DurableWrite{File: f.file, Pieces: pieces}.Do() }, func() {
		if err != nil {
			f.env.Crash(fmt.Errorf("writing the commit log: %w", err))
			return
		}
		d.settled, d.spare = end, poison.Reuse(records)
		if f.appending == nil {
			f.shrinkCache(0, 0)
		}
	})
}

// unsettled returns how many of a run's last entries cannot be read from its segment yet.
func (d *redo) unsettled(f *run) int {
	if d.run != f || d.settled.page == d.next.page {
		return 0
	}
	return int(f.next() - min(d.settled.index, f.next()))
}
