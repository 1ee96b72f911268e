package commitlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/uncached"
	"tidewater/internal/base/wire"
)

// A segment is a file of records. A record is the length of its body, a checksum, and the body. The
// first body is a mark, the second a segmentHeader, and each other is an Entry. Earlier formats have no mark.
// From format 12 the marks lie in slots ahead of that: see layout.
const recordHeader = 8

// checksumSalt keeps a run of zeros from passing for an empty record.
const checksumSalt = 0x7469_6465

type segmentHeader struct {
	version wire.Format
	name    Name
	// first is the index of the first entry, and after the closed timestamp before it.
	first uint64
	after clock.Timestamp
	// durable is how far the log was known to be durable when the file was begun.
	durable clock.Timestamp
	owner   cluster.Owner
}

func (h *segmentHeader) Fields(c *wire.Codec) {
	wire.Stamp(c, &h.version)
	h.name.Fields(c)
	wire.Int(c, &h.first)
	wire.Fixed(c, &h.after)
	wire.Fixed(c, &h.durable)
	if c.Since(wire.Format5) {
		h.owner.Fields(c)
	}
}

type segment struct {
	segmentHeader
	path string
	// size leaves out the slots.
	size int64
	// mark is the one that was found at the start, or nil. headerAt is where the header lies, as far as is known.
	mark     *mark
	headerAt int
	// voted bounds the votes that had been given in its log by then. unwatched says that the watermark, which should tell, is lost.
	voted     clock.Timestamp
	unwatched bool
}

// draftSuffix ends the name of a file until its first write is synced. So one that has its own name and no whole record is damaged.
const draftSuffix = ".new"

// publish gives a draft its own name.
func (d Disk) publish(path string) error {
	if err := d.FS.Rename(path+draftSuffix, path); err != nil {
		return err
	}
	return SyncDir(d.FS, d.Dir)
}

// replaceFile gives a small file new contents, of which a crash leaves all or none.
func replaceFile(fs vfs.FS, path string, data []byte) error {
	f, err := fs.Create(path+draftSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = f.Write(data); err == nil {
		err = f.SyncData()
	}
	if err = errors.Join(err, f.Close()); err != nil {
		return err
	}
	return Disk{FS: fs, Dir: fs.PathDir(path)}.publish(path)
}

const fileNameFormat = "%012d-%03d-%015d"

// fileName returns a name for the segment that is none of those taken. A damaged file may begin at the same index.
func (h *segmentHeader) fileName(taken map[string]bool) string {
	name := fmt.Sprintf(fileNameFormat, h.name.Epoch, h.name.Log, h.first)
	for taken[name+".log"] {
		name += "_"
	}
	return name + ".log"
}

// parseFileName returns what a segment's name says of its header, and false for any other file.
func parseFileName(name string) (h segmentHeader, ok bool) {
	base, ok := strings.CutSuffix(name, ".log")
	_, err := fmt.Sscanf(base, fileNameFormat, &h.name.Epoch, &h.name.Log, &h.first)
	return h, ok && err == nil && h.first >= firstIndex && h.fileName(nil) == strings.TrimRight(base, "_")+".log"
}

func appendRecord(buf, body []byte) []byte {
	buf = binary.LittleEndian.AppendUint32(buf, uint32(len(body)))
	buf = binary.LittleEndian.AppendUint32(buf, wire.Checksum(body)^checksumSalt)
	return wire.Extend(buf, body)
}

// sealRecord fills in the header of a record whose body follows room for that.
func sealRecord(record []byte) []byte {
	binary.LittleEndian.PutUint32(record, uint32(len(record)-recordHeader))
	binary.LittleEndian.PutUint32(record[4:], wire.Checksum(record[recordHeader:])^checksumSalt)
	return record
}

// nextRecord splits off the first record's body. It reports false if that is torn or corrupt.
func nextRecord(data []byte) (body, rest []byte, ok bool) {
	if len(data) < recordHeader {
		return nil, nil, false
	}
	end := recordHeader + int64(binary.LittleEndian.Uint32(data))
	if end > int64(len(data)) {
		return nil, nil, false
	}
	body = data[recordHeader:end:end]
	return body, data[end:], wire.Checksum(body)^checksumSalt == binary.LittleEndian.Uint32(data[4:])
}

var errNoHeader = errors.New("the segment has no valid header")

// parseSegment returns the header, and the place of each entry up to the first that is damaged.
func parseSegment(path string, data []byte) (*segment, []place, error) {
	s := &segment{path: path, size: int64(len(data)), mark: parseMark(data), voted: cluster.Never}
	if s.mark != nil {
		if err := wire.Spoken.CheckFile(path, s.mark.version); err != nil {
			return s, nil, err
		}
	}
	if s.mark != nil || hasOnlyABadMark(data) {
		s.headerAt = markSize
	}
	body, rest, ok := nextRecord(data[s.headerAt:])
	if !ok {
		return s, nil, errNoHeader
	}
	malformed := wire.Decode(body, &s.segmentHeader) != nil
	if err := wire.Spoken.CheckFile(path, s.version); err != nil {
		return s, nil, err
	} else if malformed || s.first < firstIndex {
		return s, nil, errNoHeader
	}
	return s, parseEntries(data, len(data)-len(rest), s.after), nil
}

// hasOnlyABadMark reports whether the first record is damaged, and a header follows where a mark would end.
func hasOnlyABadMark(data []byte) bool {
	if _, _, ok := nextRecord(data); ok || len(data) < markSize {
		return false
	}
	var h segmentHeader
	body, _, ok := nextRecord(data[markSize:])
	return ok && wire.Decode(body, &h) == nil && h.version >= markedSince
}

// parseEntries returns the places of the entries from an offset on, up to the first that is damaged.
func parseEntries(data []byte, offset int, closed clock.Timestamp) (places []place) {
	for {
		body, _, ok := nextRecord(data[offset:])
		if !ok {
			return places
		}
		closed = max(closed, Entry(body).Closed())
		places = append(places, place{closed: closed, offset: uint32(offset), size: uint32(len(body))})
		offset += recordHeader + len(body)
	}
}

// errEndUnread comes with the data of a file whose last page the disk cannot give. Unless a mark is left, what is missing would pass for
// a torn end, and a disk may fail all reads for a while. But ext4 can also go on refusing the last page of a file once its write has failed.
var errEndUnread = errors.New("its end cannot be read")

// readSalvaging reads a whole file, with zeros for the pages that the disk cannot give. Those are whole pages, also the last,
// since nothing less can be written over one.
func readSalvaging(fs vfs.FS, path string) ([]byte, error) {
	data, err := readAt(fs, path, 0, -1)
	if err == nil || data == nil {
		return data, err
	}
	for offset := 0; offset < len(data); offset += uncached.Page {
		part := data[offset:min(offset+uncached.Page, len(data))]
		switch read, err := readAt(fs, path, int64(offset), int64(len(part))); {
		case err == nil:
			copy(part, read)
		case !errors.Is(err, syscall.EIO):
			return nil, err
		case offset+uncached.Page < len(data):
			clear(part)
		default:
			return append(data[:offset], make([]byte, uncached.Page)...), fmt.Errorf("%w: %w", errEndUnread, err)
		}
	}
	return data, nil
}

// readDurable returns what the disk has of a file. A process that was killed may have written what it had yet to sync.
func readDurable(fs vfs.FS, path string) ([]byte, error) {
	if err := syncFile(fs, path); err != nil {
		return nil, diskError(err)
	}
	data, err := readSalvaging(fs, path)
	return data, diskError(err)
}

// diskError makes an error an ErrDisk, unless it is nil.
func diskError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrDisk, err)
}

// overwrite puts bytes at an offset of a file's data, which grows by zeros if need be.
func overwrite(data []byte, offset int64, bytes []byte) []byte {
	data = append(data, make([]byte, max(int(offset)+len(bytes)-len(data), 0))...)
	copy(data[offset:], bytes)
	return data
}

// readAt reads size bytes of a file, or all of it if size is negative.
func readAt(fs vfs.FS, path string, offset, size int64) ([]byte, error) {
	f, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if size < 0 {
		info, err := f.Stat()
		if err != nil {
			return nil, err
		}
		size = info.Size()
	}
	data := make([]byte, size)
	_, err = io.ReadFull(io.NewSectionReader(f, offset, size), data)
	return data, err
}

// syncFile makes sure that the disk has all that a read of the file will show.
func syncFile(fs vfs.FS, path string) error {
	f, err := fs.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.SyncData(), evict(f), f.Close())
}

// SyncDir makes the names in a directory durable.
func SyncDir(fs vfs.FS, dir string) error {
	d, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}
