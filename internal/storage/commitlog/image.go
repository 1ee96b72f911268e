package commitlog

import (
	"encoding/binary"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/uncached"
	"tidewater/internal/base/wire"
)

// A disk writes whole pages, and a power loss may leave garbage in one that it was writing. An append writes the segment's last page
// again, with the entries that are already there. So each write also leaves an image of the page in which it ends, and a start puts
// that back. Images go to two slots in turn, each on pages of its own: a write never touches the image that guards against it.

// layout says where a segment has its marks and its images. Offsets in marks and images count as in markInPlace, whichever it is.
type layout uint8

const (
	// markInPlace is that of formats up to 11. The file begins with its one mark, so each write also puts the first page at risk.
	// The slots are a file of their own, which earlier releases pass over. That takes a second sync, between one write and the next.
	markInPlace layout = iota
	// markInSlots is that from format 12. The slots come first in the file, and share the sync of the entries. The room for a mark stays empty.
	markInSlots
)

const (
	imagedSince = wire.Format12
	// imagesSuffix ends the name of the file that has the slots of a segment with its markInPlace. It is there only while that is being written.
	imagesSuffix = ".images"
	imageSlots   = 2
)

func layoutIn(format wire.Format) layout {
	if format >= imagedSince {
		return markInSlots
	}
	return markInPlace
}

// stamp returns the format that a segment's header names.
func (l layout) stamp() wire.Format {
	if l == markInSlots {
		return imagedSince
	}
	return wire.Format9
}

// slotSize has room for the image of the last page, and of the first if that is at risk too.
func (l layout) slotSize() int64 {
	if l == markInSlots {
		return 2 * uncached.Page
	}
	return 3 * uncached.Page
}

// base returns where in the file the segment's offsets count from.
func (l layout) base() int64 {
	if l == markInSlots {
		return imageSlots * l.slotSize()
	}
	return 0
}

// image is the one record in a slot.
type image struct {
	mark
	// header is the checksum of the segment's. Another history may have a file of the same name.
	header uint32
	// pieces are stored inverted, so that a search for whole entries in a damaged file finds none of them.
	pieces []actor.Piece
}

func (m *image) Fields(c *wire.Codec) {
	m.mark.Fields(c)
	wire.Int(c, &m.header)
	wire.Each(c, &m.pieces, func(c *wire.Codec, p *actor.Piece) {
		wire.Int(c, &p.Offset)
		wire.Bytes(c, &p.Data)
		c.Require(p.Offset >= 0)
	})
}

// appendInverted appends the bytes with every bit flipped.
func appendInverted(buf, data []byte) []byte {
	for ; len(data) >= 8; data = data[8:] {
		buf = binary.LittleEndian.AppendUint64(buf, ^binary.LittleEndian.Uint64(data))
	}
	for _, b := range data {
		buf = append(buf, ^b)
	}
	return buf
}

// parseImages returns what each slot has, or nil for one that is damaged.
func parseImages(slots []byte, l layout) (images [imageSlots]*image) {
	for i := range images {
		m := new(image)
		body, _, ok := nextRecord(slots[min(int64(i)*l.slotSize(), int64(len(slots))):])
		if ok && wire.Decode(body, m) == nil && imagedSince <= m.version && m.version <= wire.Spoken.Newest {
			images[i] = m
		}
		if int64(recordHeader+len(body)) > l.slotSize() && ok {
			break // A start's image takes what room it needs, and is alone in its file.
		}
	}
	return images
}
