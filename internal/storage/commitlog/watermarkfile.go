package commitlog

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/uncached"
	"tidewater/internal/base/wire"
)

// The watermark's file has two slots, which are written in turn. So a write, however it is torn, cannot
// harm the watermark under which the last vote was given. A slot is slotMagic and one record.
const (
	// watermarkName is that of a file beside the logs' folder, so that it is not lost with that.
	watermarkName = "watermark"
	slotMagic     = "TWWM"
	// slotSize has room for every LogID. It is a page, since the kernel writes whole pages.
	slotSize = uncached.Page
	slots    = 2
)

// slot is one version of the watermark.
type slot struct {
	version wire.Format
	// sequence rises with each write, and says which slot that goes to.
	sequence uint64
	watermark
}

func (s *slot) Fields(c *wire.Codec) {
	wire.Stamp(c, &s.version)
	wire.Fixed(c, &s.sequence)
	s.watermark.Fields(c)
}

func (s *slot) offset() int64 { return int64(s.sequence%slots) * slotSize }

func (s *slot) bytes() []byte { return appendRecord([]byte(slotMagic), wire.Append(nil, s)) }

// watermarkFile is the watermark as this process keeps it.
type watermarkFile struct {
	// synced is the newest slot that is whole. Until Begin it is nil if there is none.
	synced *watermark
	// whole says that every slot was whole at the start. A torn slot looks like one that went bad after a
	// vote, so without this, synced bounds only some of the votes.
	whole bool
	// sequence is that of the last write.
	sequence uint64
	// writingSince is when the write in progress began, or 0. The file and the page belong to that.
	writingSince time.Duration
	file         vfs.File
	page         []byte
}

func (d Disk) watermarkPath() string { return d.FS.PathJoin(d.FS.PathDir(d.Dir), watermarkName) }

// readWatermark returns no data if the file is missing, and zeros for what the disk cannot give.
func readWatermark(disk Disk) ([]byte, error) {
	data, err := readAt(disk.FS, disk.watermarkPath(), 0, -1)
	if data == nil && err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", ErrDisk, err)
	}
	return data, nil
}

func loadWatermark(disk Disk) (watermarkFile, error) {
	data, err := readWatermark(disk)
	if err != nil {
		return watermarkFile{}, err
	}
	w := watermarkFile{whole: true}
	for i := range slots {
		s := new(slot)
		record, marked := bytes.CutPrefix(data[min(i*slotSize, len(data)):], []byte(slotMagic))
		body, _, ok := nextRecord(record)
		if !marked || !ok {
			w.whole = false
			continue
		}
		malformed := wire.Decode(body, s) != nil
		if err := wire.Spoken.CheckFile(disk.watermarkPath(), s.version); err != nil {
			return watermarkFile{}, err
		}
		if malformed {
			w.whole = false
		} else if w.synced == nil || s.sequence > w.sequence {
			w.synced, w.sequence = &s.watermark, s.sequence
		}
	}
	return w, nil
}

// bound returns the watermark if it is known to cover every vote, and otherwise nil.
func (w *watermarkFile) bound() *watermark {
	if !w.whole {
		return nil
	}
	return w.synced
}

// createWatermark replaces the file by one that has a watermark in every slot. Its last sequence number is slots-1.
func createWatermark(disk Disk, w *watermark) error {
	data := make([]byte, slots*slotSize)
	for sequence := range uint64(slots) {
		s := slot{wire.Format9, sequence, *w}
		copy(data[s.offset():], s.bytes())
	}
	return replaceFile(disk.FS, disk.watermarkPath(), data)
}

// begin writes the file anew, and opens it for raise.
func (w *watermarkFile) begin(disk Disk, first *watermark) (err error) {
	w.synced, w.whole, w.sequence, w.page = first, true, slots-1, uncached.Pages(1)
	if err = createWatermark(disk, first); err == nil {
		w.file, err = disk.FS.OpenReadWrite(disk.watermarkPath(), vfs.WriteCategoryUnspecified, uncached.Option{})
	}
	return err
}

// raise returns the write that puts a watermark in the older slot.
func (w *watermarkFile) raise(next *watermark) actor.DurableWrite {
	w.sequence++
	s := slot{wire.Format9, w.sequence, *next}
	clear(w.page[copy(w.page, s.bytes()):])
	return actor.DurableWrite{File: w.file, Pieces: []actor.Piece{{Offset: s.offset(), Data: w.page}}}
}

func (w *watermarkFile) stuck(now time.Duration) bool {
	return w.writingSince != 0 && now > w.writingSince+writeTimeout
}
