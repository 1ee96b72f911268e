package commitlog

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/uncached"
	"tidewater/internal/base/wire"
)

// The watermark's file has four slots. A write goes to the even ones or the odd ones, in turn. So however it is torn, it leaves
// two with the watermark under which the last vote was given. Damage that takes both slots of a write that was done looks the same,
// which is why those lie apart: no one stretch of bad bytes can take both and leave two others. A slot is slotMagic and one record.
//
// Releases up to 0.3.0 have two slots, written one at a time, for which the same holds. They read only the first two, and so the newest.
const (
	// watermarkName is that of a file beside the logs' folder, so that it is not lost with that.
	watermarkName = "watermark"
	slotMagic     = "TWWM"
	// slotSize has room for every LogID. It is a page, since the kernel writes whole pages.
	slotSize = uncached.Page
	slots    = 4
	// slotsWritten is how many each write fills, and so how many must be whole.
	slotsWritten = 2
)

// slot is one version of the watermark.
type slot struct {
	version wire.Format
	// sequence rises with each write, and says which slots that goes to.
	sequence uint64
	watermark
}

func (s *slot) Fields(c *wire.Codec) {
	wire.Stamp(c, &s.version)
	wire.Fixed(c, &s.sequence)
	s.watermark.Fields(c)
}

// fill makes each of some slots a copy of this one.
func (s *slot) fill(pages []byte) {
	record := appendRecord([]byte(slotMagic), wire.Append(nil, s))
	for page := range slices.Chunk(pages, slotSize) {
		clear(page[copy(page, record):])
	}
}

// watermarkFile is the watermark as this process keeps it.
type watermarkFile struct {
	// synced is the newest slot that is whole. Until Begin it is nil if there is none.
	synced *watermark
	// whole says that enough slots were whole at the start. Without this, synced bounds only some of the votes.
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
	data, err := readSalvaging(disk.FS, disk.watermarkPath())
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
	w, whole := watermarkFile{}, 0
	for i := range slots {
		s := new(slot)
		record, marked := bytes.CutPrefix(data[min(i*slotSize, len(data)):], []byte(slotMagic))
		body, _, ok := nextRecord(record)
		if !marked || !ok {
			continue
		}
		malformed := wire.Decode(body, s) != nil
		if err := wire.Spoken.CheckFile(disk.watermarkPath(), s.version); err != nil {
			return watermarkFile{}, err
		}
		if malformed {
			continue
		}
		if whole++; w.synced == nil || s.sequence > w.sequence {
			w.synced, w.sequence = &s.watermark, s.sequence
		}
	}
	w.whole = whole >= slotsWritten
	return w, nil
}

// bound returns the watermark if it is known to cover every vote, and otherwise nil.
func (w *watermarkFile) bound() *watermark {
	if !w.whole {
		return nil
	}
	return w.synced
}

// createWatermark replaces the file by one that has a watermark in every slot.
func createWatermark(disk Disk, w *watermark) error {
	data := make([]byte, slots*slotSize)
	(&slot{wire.Format9, 0, *w}).fill(data)
	return replaceFile(disk.FS, disk.watermarkPath(), data)
}

// begin writes the file anew, and opens it for raise.
func (w *watermarkFile) begin(disk Disk, first *watermark) (err error) {
	w.synced, w.whole, w.sequence, w.page = first, true, 0, uncached.Pages(1)
	if err = createWatermark(disk, first); err == nil {
		w.file, err = disk.FS.OpenReadWrite(disk.watermarkPath(), vfs.WriteCategoryUnspecified, uncached.Option{})
	}
	return err
}

// raise returns the write that puts a watermark in the older slots.
func (w *watermarkFile) raise(next *watermark) actor.DurableWrite {
	w.sequence++
	(&slot{wire.Format9, w.sequence, *next}).fill(w.page)
	first := int64(w.sequence%2) * slotSize
	return actor.DurableWrite{File: w.file, Pieces: []actor.Piece{{Offset: first, Data: w.page}, {Offset: first + 2*slotSize, Data: w.page}}}
}

func (w *watermarkFile) stuck(now time.Duration) bool {
	return w.writingSince != 0 && now > w.writingSince+writeTimeout
}
