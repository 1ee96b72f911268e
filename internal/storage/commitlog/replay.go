package commitlog

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/uncached"
	"tidewater/internal/base/wire"
)

// ReplayRedo gives a segment what only the redo file has, and then removes that file. It is safe to repeat, and to interrupt.
//
// It judges no damage. A bad sector leaves a hole under the newest mark, which is then torn or damaged by the rules for any segment.
// Only where no mark may be left of the last writes does it add an empty segment, which stands for a lost end without a bound.
func (d Disk) ReplayRedo() error {
	names, err := d.FS.List(d.Dir)
	if err != nil || !slices.Contains(names, redoFile) {
		return err
	}
	// A process that was killed may not have synced its last write. The segment's mark must not get ahead of what a power loss leaves here.
	if err := syncFile(d.FS, d.redoPath()); err != nil {
		return fmt.Errorf("%w: %w", ErrDisk, err)
	}
	data, err := readSalvaging(d.FS, d.redoPath())
	if err != nil {
		return fmt.Errorf("%w: %w", ErrDisk, err)
	}
	sectors, err := parseSectors(d.redoPath(), data)
	if err != nil {
		return err
	}
	watermark, err := loadWatermark(d)
	if err != nil {
		return err
	}
	r := replay{disk: d, sectors: sectors, newest: new(sector), watched: watermark.whole}
	for _, s := range sectors {
		if s != nil && s.sequence >= r.newest.sequence {
			r.newest = s
		}
	}
	if err := r.run(names); err != nil {
		return fmt.Errorf("%w: %w", ErrDisk, err)
	}
	return errors.Join(d.FS.Remove(d.redoPath()), SyncDir(d.FS, d.Dir))
}

// replay is a redo file as a start has found it.
type replay struct {
	disk    Disk
	sectors []*sector
	newest  *sector
	// watched says that the watermark is whole.
	watched bool
}

func (r *replay) run(names []string) error {
	fs := r.disk.FS
	if r.mayHaveLostItsEnd() {
		if err := r.disk.noteLostEnd(); err != nil {
			return err
		}
	}
	i := slices.IndexFunc(names, func(name string) bool { return nameChecksum(name) == r.newest.segment.name })
	if i < 0 {
		return nil // It was trimmed, or else the watermark tells of it.
	}
	path := fs.PathJoin(r.disk.Dir, names[i])
	if err := syncFile(fs, path); err != nil {
		return err
	}
	data, err := readSalvaging(fs, path)
	if err != nil {
		return err
	}
	pieces := r.lackedBy(data)
	if len(pieces) == 0 {
		return nil
	}
	// A power loss may have torn the mark. But if the file was cut too, the pieces would hide that later writes had gone to it.
	if parseMark(data) == nil && (!r.watched || int64(len(data)) < r.newest.settled) {
		if err := r.disk.noteLostEnd(); err != nil {
			return err
		}
	}
	f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(actor.DurableWrite{File: f, Pieces: pieces}.Do(), f.Close())
}

func nameChecksum(name string) uint32 { return wire.Checksum([]byte(name)) }

// mayHaveLostItsEnd reports whether writes may have followed the newest, of which no sector is left. A finished write replaces all
// sectors of its pages. Many disks tear a page as a whole, so one that is gone is like any last write, of which the watermark tells.
func (r *replay) mayHaveLostItsEnd() bool {
	isLeft := func(page uint64) bool {
		const perPage = uncached.Page / sectorSize
		first := min(int(page)*perPage, len(r.sectors))
		return slices.ContainsFunc(r.sectors[first:min(first+perPage, len(r.sectors))], func(s *sector) bool { return s != nil })
	}
	if isLeft(r.newest.nextPage) {
		return false
	}
	return !r.watched || r.newest.pages == 0 || !isLeft((r.newest.nextPage+1)%r.newest.pages)
}

// lackedBy returns the writes that bring a segment's data as far as the newest sector. They never take it back.
func (r *replay) lackedBy(data []byte) (pieces []actor.Piece) {
	newest, m := r.newest, parseMark(data)
	if header, _, ok := nextRecord(data[min(markSize, len(data)):]); ok && wire.Checksum(header) != newest.segment.header {
		return nil
	}
	if m == nil && int64(len(data)) > newest.last.offset || m != nil && m.last.offset > newest.last.offset {
		return nil // That write began only when the segment had synced all of these.
	}
	from := min(newest.settled, int64(len(data)))
	tail := slices.Clone(data[from:])
	for _, s := range r.sectors {
		if s != nil && s.segment == newest.segment && s.before.offset >= newest.settled && len(s.data) > 0 {
			at := int(s.before.offset-from) + s.skip
			tail = append(tail, make([]byte, max(at+len(s.data)-len(tail), 0))...)
			copy(tail[at:], s.data)
		}
	}
	if !bytes.Equal(tail, data[from:]) {
		pieces = append(pieces, actor.Piece{Offset: from, Data: tail})
	}
	if m == nil || m.last != newest.last {
		pieces = append(pieces, actor.Piece{Data: markRecord(newest.before, newest.last)})
	}
	return pieces
}

// noteLostEnd adds an empty segment to the newest log. The redo file's last writes were for that, or for one that has its cut.
func (d Disk) noteLostEnd() error {
	names, err := d.FS.List(d.Dir)
	if err != nil {
		return err
	}
	var newest segmentHeader
	taken := map[string]bool{}
	for _, name := range slices.Sorted(slices.Values(names)) {
		if h, ok := parseFileName(name); ok {
			newest, taken[name] = h, true
		}
	}
	if len(taken) == 0 {
		return nil
	}
	return replaceFile(d.FS, d.FS.PathJoin(d.Dir, newest.fileName(taken)), nil)
}
