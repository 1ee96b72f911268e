package commitlog

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/poison"
	"tidewater/internal/base/uncached"
	"tidewater/internal/base/wire"
)

// keptBuffer bounds the buffer that one write leaves to the next.
const keptBuffer = 4 << 20

// writer appends to one segment. It belongs to the write in progress, and to the lane once its run is retired.
//
// Invariant: before a write begins, a slot that it does not touch has a synced image of the bytes in every page that it does touch.
type writer struct {
	disk   Disk
	path   string
	layout layout
	// images is nil unless the slots are a file of their own.
	file, images vfs.File
	// writes counts them, and so says which slot is next.
	writes int64
	// image is that of the last write. Its pieces are head and tail: the bytes of the first page and of the last, inverted.
	image      image
	head, tail actor.Piece

	records, slot []byte
}

// create makes the file with its first entries, which go after before. It gets its name only once they are synced.
func (w *writer) create(header []byte, before point, entries []Entry) (err error) {
	if w.file, err = w.disk.FS.Create(w.path+draftSuffix, vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	w.image.header, w.head.Offset = wire.Checksum(header), markSize
	records := w.stage(appendRecord(nil, header), before, entries)
	w.image.before = w.image.last // Nothing in a file that has its name is torn.
	slots := overwrite(overwrite(nil, w.layout.slotSize(), w.nextSlot().Data), 0, w.slot)
	pieces := []actor.Piece{{Data: slots}, records}
	if w.layout == markInPlace {
		pieces[0].Data = markRecord(w.image.before, w.image.last)
		if w.images, err = w.disk.FS.Create(w.path+imagesSuffix, vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
		if err := (actor.DurableWrite{File: w.images, Pieces: []actor.Piece{{Data: slots}}}).Do(); err != nil {
			return err
		}
	}
	if err := (actor.DurableWrite{File: w.file, Pieces: pieces}).Do(); err != nil {
		return err
	}
	return w.disk.publish(w.path)
}

// append returns the write of entries that go after a point, and of the mark that covers them. If the mark is in place, saveImage must follow.
func (w *writer) append(before point, entries []Entry) actor.DurableWrite {
	records := w.stage(nil, before, entries)
	if w.layout == markInPlace {
		return actor.DurableWrite{File: w.file, Pieces: []actor.Piece{records, {Data: markRecord(before, w.image.last)}}}
	}
	return actor.DurableWrite{File: w.file, Pieces: []actor.Piece{records, w.nextSlot()}}
}

func (w *writer) saveImage() error {
	return actor.DurableWrite{File: w.images, Pieces: []actor.Piece{w.nextSlot()}}.Do()
}

// stage returns the entries' records, after a prefix that ends at before, and brings the image up to them.
func (w *writer) stage(prefix []byte, before point, entries []Entry) actor.Piece {
	data, last := append(poison.Reuse(w.records), prefix...), before
	for _, entry := range entries {
		data = appendRecord(data, entry)
		last = point{last.offset + recordHeader + int64(len(entry)), max(last.closed, entry.Closed())}
	}
	if cap(data) <= keptBuffer {
		w.records = data
	}
	from := before.offset - int64(len(prefix))
	if lastPage := max(last.offset/uncached.Page*uncached.Page, markSize); lastPage >= from {
		w.tail = actor.Piece{Offset: lastPage, Data: appendInverted(w.tail.Data[:0], data[lastPage-from:])}
	} else {
		w.tail.Data = appendInverted(w.tail.Data, data)
	}
	w.image.mark, w.image.pieces = mark{imagedSince, before, last}, append(w.image.pieces[:0], w.tail)
	if w.layout == markInPlace {
		w.head.Data = appendInverted(w.head.Data, data[:min(max(uncached.Page-from, 0), int64(len(data)))])
		if w.tail.Offset > markSize {
			w.image.pieces = append(w.image.pieces, w.head)
		}
	}
	return actor.Piece{Offset: w.layout.base() + from, Data: data}
}

// nextSlot returns the write that puts the image in the older slot.
func (w *writer) nextSlot() actor.Piece {
	w.writes++
	w.slot = sealRecord(wire.Append(append(w.slot[:0], make([]byte, recordHeader)...), &w.image))
	return actor.Piece{Offset: w.writes % imageSlots * w.layout.slotSize(), Data: w.slot}
}

// finish follows the last write, which has succeeded. An image that stays, or comes back, does no harm, and the next start removes it.
func (w *writer) finish() {
	if w.close(); w.layout == markInPlace {
		_ = w.disk.FS.Remove(w.path + imagesSuffix)
	}
}

func (w *writer) close() {
	for _, f := range [...]vfs.File{w.file, w.images} {
		if f != nil {
			f.Close() // Everything in it is synced, or else the process is ending.
		}
	}
	w.file, w.images = nil, nil
}

// writeInto makes some pieces of a file durable.
func writeInto(fs vfs.FS, path string, pieces []actor.Piece) error {
	f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(actor.DurableWrite{File: f, Pieces: pieces}.Do(), f.Close())
}
