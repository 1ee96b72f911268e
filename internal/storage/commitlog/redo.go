package commitlog

import (
	"errors"
	"slices"

	"tidewater/internal/base/uncached"
	"tidewater/internal/base/wire"
)

// A voter of release 0.3.0 made small entries durable in a redo file, round and round, and gave them to their segments later.
// Nothing writes that file any more. A start takes in one that it finds.

// replayRedo gives the segments what only the redo file has, and then removes that file. It is safe to repeat, and to interrupt.
//
// It judges no damage. A bad sector leaves a hole under the newest mark, which is then torn or damaged by the rules for any segment.
// Only where no mark may be left of the last writes does it add an empty segment, which stands for a lost end without a bound.
func (d Disk) replayRedo() error {
	names, err := d.FS.List(d.Dir)
	if err != nil || !slices.Contains(names, redoFile) {
		return err
	}
	// A process that was killed may not have synced its last write, of which a power loss must not leave only the mark.
	data, err := readDurable(d.FS, d.redoPath())
	if err != nil {
		return err
	}
	sectors, err := parseSectors(d.redoPath(), data)
	if err != nil {
		return err
	}
	watermark, err := loadWatermark(d)
	if err != nil {
		return err
	}
	r := replay{disk: d, sectors: sectors, watermark: watermark.bound()}
	slices.Sort(names)
	if err := r.run(slices.DeleteFunc(names, func(name string) bool { _, ok := parseFileName(name); return !ok })); err != nil {
		return err
	}
	return diskError(errors.Join(d.FS.Remove(d.redoPath()), SyncDir(d.FS, d.Dir)))
}

// replay is a redo file as a start has found it.
type replay struct {
	disk    Disk
	sectors []*sector
	// watermark is nil unless that is whole.
	watermark *watermark
}

func (r *replay) run(segments []string) error {
	if len(segments) == 0 {
		return nil // They were trimmed, or else the watermark tells of them.
	}
	lost, err := r.mayHaveLostItsEnd(segments[len(segments)-1])
	if err == nil && lost {
		err = r.disk.noteLostEnd()
	}
	for i := 0; err == nil && i < len(segments); i++ {
		err = r.complete(segments[i])
	}
	return err
}

// newestOf returns a sector of the last write among them, or a blank one.
func newestOf(sectors []*sector) *sector {
	newest := new(sector)
	for _, s := range sectors {
		if s != nil && s.sequence >= newest.sequence {
			newest = s
		}
	}
	return newest
}

// mayHaveLostItsEnd reports whether writes may have followed the newest, of which neither a sector nor the watermark tells.
// A finished write replaces all sectors of its pages.
func (r *replay) mayHaveLostItsEnd(lastSegment string) (bool, error) {
	isLeft := func(page uint64) bool {
		const perPage = uncached.Page / sectorSize
		first := min(int(page)*perPage, len(r.sectors))
		return slices.ContainsFunc(r.sectors[first:min(first+perPage, len(r.sectors))], func(s *sector) bool { return s != nil })
	}
	switch newest := newestOf(r.sectors); {
	case isLeft(newest.nextPage):
		return false, nil
	case r.watermark == nil:
		return true, nil
	case newest.pages != 0 && isLeft((newest.nextPage+1)%newest.pages):
		return false, nil // Many disks tear a page as a whole. That is like any last write, of which the watermark tells.
	}
	// The watermark bounds what is gone, unless it has been put back. It then trails the segment by more than a write.
	found, err := r.disk.readStored(r.disk.FS.PathJoin(r.disk.Dir, lastSegment))
	named, _ := parseFileName(lastSegment)
	m := parseMark(found.data)
	return m == nil || r.watermark.of(named.name) < m.before.closed, err
}

// complete gives a segment every byte that the redo file has of it. Neither its mark nor a sector's settled shows that it has
// them: the mark may have landed alone, a write may have failed with later ones going on, and a torn page takes earlier bytes with it.
func (r *replay) complete(name string) error {
	sectors := slices.DeleteFunc(slices.Clone(r.sectors), func(s *sector) bool {
		return s == nil || s.sequence == 0 || s.segment.name != wire.Checksum([]byte(name))
	})
	if len(sectors) == 0 {
		return nil
	}
	found, err := r.disk.readStored(r.disk.FS.PathJoin(r.disk.Dir, name))
	if err != nil {
		return err
	}
	if header, ok := headerChecksum(found.data); ok {
		sectors = slices.DeleteFunc(sectors, func(s *sector) bool { return s.segment.header != header })
	}
	if len(sectors) == 0 || found.layout != markInPlace {
		return nil // They are of another history.
	}
	m, size := parseMark(found.data), int64(len(found.data))
	for _, s := range sectors {
		if len(s.data) > 0 {
			found.data = overwrite(found.data, s.before.offset+int64(s.skip), s.data)
		}
	}
	// The mark never goes back. Large writes went straight to the segment.
	switch newest := newestOf(sectors); {
	case m != nil && m.last.offset >= newest.last.offset, m == nil && size > newest.last.offset:
	case m == nil && (r.watermark == nil || size < newest.settled):
		// A power loss may have torn the mark. But if the file was cut too, a new one would hide that later writes had gone to it.
		if err := r.disk.noteLostEnd(); err != nil {
			return err
		}
		fallthrough
	default:
		found.setMark(newest.before, newest.last)
	}
	return found.save(r.disk)
}

// noteLostEnd adds an empty segment to the newest log. The redo file's last writes were for that, or for one that has its cut.
func (d Disk) noteLostEnd() error {
	names, err := d.FS.List(d.Dir)
	if err != nil {
		return diskError(err)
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
	return diskError(replaceFile(d.FS, d.FS.PathJoin(d.Dir, newest.fileName(taken)), nil))
}
