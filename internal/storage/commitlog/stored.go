package commitlog

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/uncached"
	"tidewater/internal/base/wire"
)

// stored is a segment's file as a start finds it.
type stored struct {
	path   string
	layout layout
	// onDisk is what the file has, from the layout's base on. data is what it should have: a mark, the header and the entries.
	onDisk, data []byte
	// images has one for each slot, or nil. hasImagesFile says that there is such a file, whatever it holds.
	images        [imageSlots]*image
	hasImagesFile bool
}

func (d Disk) readStored(path string) (*stored, error) {
	file, fileErr := readDurable(d.FS, path)
	images, imagesErr := readDurable(d.FS, path+imagesSuffix)
	s := parseStored(path, file, images)
	s.hasImagesFile = !errors.Is(imagesErr, fs.ErrNotExist)
	if errors.Is(fileErr, errEndUnread) && parseMark(s.data) != nil {
		fileErr = nil
	}
	if !s.hasImagesFile || errors.Is(imagesErr, errEndUnread) && s.images[s.newestSlot()] != nil {
		imagesErr = nil
	}
	return s, errors.Join(fileErr, imagesErr)
}

// layoutOf goes by whichever of the mark, the slots and the header is whole.
func layoutOf(file []byte) layout {
	images := parseImages(file, markInSlots)
	if _, _, whole := nextRecord(file); images[0] == nil && (whole || hasOnlyABadMark(file)) {
		return markInPlace
	}
	if images[0] != nil || images[1] != nil || hasOnlyABadMark(file[min(markInSlots.base(), int64(len(file))):]) {
		return markInSlots
	}
	return markInPlace
}

// parseStored puts the images back into a segment, and gives it the newest mark.
//
// If a mark is damaged, a write may have followed the newest one that is left. It is then given an open end, which stands for that write.
func parseStored(path string, file, imagesFile []byte) *stored {
	s := &stored{path: path, layout: layoutOf(file)}
	s.onDisk = file[min(s.layout.base(), int64(len(file))):]
	if s.images = parseImages(imagesFile, markInPlace); s.layout == markInSlots {
		s.images = parseImages(file, markInSlots)
	}
	if header, ok := headerChecksum(s.onDisk); ok {
		for i, m := range s.images {
			if m != nil && m.header != header {
				s.images[i] = nil
			}
		}
	}
	s.data = slices.Clone(s.onDisk)
	newest := s.images[s.newestSlot()]
	if newest == nil {
		return s
	}
	s.data = overwrite(s.data, markSize, nil)
	for _, m := range [...]*image{s.images[1-s.newestSlot()], newest} {
		for i := 0; m != nil && i < len(m.pieces); i++ {
			// One that lies beyond the end is of a write whose other pages have not landed.
			if p := m.pieces[i]; p.Offset <= int64(len(s.data)) {
				s.data = overwrite(s.data, p.Offset, appendInverted(nil, p.Data))
			}
		}
	}
	switch {
	case s.layout == markInPlace && parseMark(s.data) != nil:
	case s.layout == markInSlots && !slices.Contains(s.images[:], nil):
		s.setMark(newest.before, newest.last)
	case int64(len(s.onDisk)) < newest.last.offset:
		s.setMark(newest.last, point{newest.last.offset + 1, cluster.Never}) // It has been cut, so its length is no sign of where it ended.
	default:
		s.setMark(newest.last, point{int64(len(s.data)), cluster.Never})
	}
	return s
}

// headerChecksum returns that of a marked segment's header, if the header is whole.
func headerChecksum(data []byte) (uint32, bool) {
	header, _, ok := nextRecord(data[min(markSize, len(data)):])
	return wire.Checksum(header), ok
}

func (s *stored) newestSlot() int {
	a, b := s.images[0], s.images[1]
	if a == nil || b != nil && (b.last.offset > a.last.offset || b.last.offset == a.last.offset && b.last.closed > a.last.closed) {
		return 1
	}
	return 0
}

func (s *stored) setMark(before, last point) { s.data = overwrite(s.data, 0, markRecord(before, last)) }

// changedPages returns those in which data differs from the disk, from an offset on.
func (s *stored) changedPages(from int) (pages []actor.Piece) {
	for end := uncached.Page; from < len(s.data); from, end = end, end+uncached.Page {
		page := s.data[from:min(end, len(s.data))]
		if !bytes.HasPrefix(s.onDisk[min(from, len(s.onDisk)):], page) {
			pages = append(pages, actor.Piece{Offset: int64(from), Data: slices.Clone(page)})
		}
	}
	return pages
}

// save gives the file its data. Like an append, it writes no page unless an image has what that holds.
func (s *stored) save(d Disk) error {
	if s.layout == markInSlots {
		return diskError(s.saveWithSlots(d))
	}
	return diskError(s.saveInPlace(d))
}

func (s *stored) saveInPlace(d Disk) error {
	if pages := s.changedPages(0); len(pages) > 0 {
		m := image{mark: mark{version: imagedSince}}
		if found := parseMark(s.data); found != nil {
			m.before, m.last = found.before, found.last
		}
		m.header, _ = headerChecksum(s.data)
		for _, p := range pages {
			m.pieces = append(m.pieces, actor.Piece{Offset: p.Offset, Data: appendInverted(nil, p.Data)})
		}
		s.hasImagesFile = true
		if err := replaceFile(d.FS, s.path+imagesSuffix, appendRecord(nil, wire.Append(nil, &m))); err != nil {
			return err
		}
		if err := writeInto(d.FS, s.path, pages); err != nil {
			return err
		}
	}
	if !s.hasImagesFile {
		return nil
	}
	return d.FS.Remove(s.path + imagesSuffix)
}

// saveWithSlots changes only pages that have come from the slots, and a slot only once those are synced.
func (s *stored) saveWithSlots(d Disk) error {
	if pages := s.changedPages(markSize); len(pages) > 0 {
		for i := range pages {
			pages[i].Offset += s.layout.base()
		}
		if err := writeInto(d.FS, s.path, pages); err != nil {
			return err
		}
	}
	slot, m := s.newestSlot(), parseMark(s.data)
	newest := s.images[slot]
	if newest == nil || s.images[1-slot] != nil && m.before == newest.before && m.last == newest.last {
		return nil
	}
	// The slot that stays must be of a write that was finished, in case this one is torn.
	if s.images[1-slot] == nil || m.last.offset >= newest.last.offset {
		slot = 1 - slot
	}
	record := appendRecord(nil, wire.Append(nil, &image{mark: mark{imagedSince, m.before, m.last}, header: newest.header}))
	return writeInto(d.FS, s.path, []actor.Piece{{Offset: int64(slot) * s.layout.slotSize(), Data: overwrite(record, uncached.Page, nil)}})
}
