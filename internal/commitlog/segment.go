package commitlog

import (
	"encoding/binary"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/clock"
	"tidewater/internal/cluster"
	"tidewater/internal/wire"
)

// A segment is a file of records. A record is the length of its body, a checksum, and the body. The
// first body is a segmentHeader, and each other is an Entry.
const recordHeader = 8

// checksumSalt keeps a run of zeros from passing for an empty record.
const checksumSalt = 0x7469_6465

type segmentHeader struct {
	version uint32
	name    Name
	// first is the index of the first entry, and after the closed timestamp before it.
	first uint64
	after clock.Timestamp
	// durable is how far the log was known to be durable when the file was begun.
	durable clock.Timestamp
	owner   cluster.Owner
}

func (h *segmentHeader) Fields(c *wire.Codec) {
	wire.Int(c, &h.version)
	h.name.Fields(c)
	wire.Int(c, &h.first)
	wire.Fixed(c, &h.after)
	wire.Fixed(c, &h.durable)
	if h.version != wire.Unowned {
		h.owner.Fields(c)
	}
}

type segment struct {
	segmentHeader
	path string
	size int64
}

func appendRecord(buf, body []byte) []byte {
	buf = binary.LittleEndian.AppendUint32(buf, uint32(len(body)))
	buf = binary.LittleEndian.AppendUint32(buf, wire.Checksum(body)^checksumSalt)
	return append(buf, body...)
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
	s := &segment{path: path, size: int64(len(data))}
	body, rest, ok := nextRecord(data)
	if !ok {
		return s, nil, errNoHeader
	}
	malformed := wire.Decode(body, &s.segmentHeader) != nil
	if err := wire.CheckFormat(path, s.version); err != nil {
		return s, nil, err
	} else if malformed || s.first < firstIndex {
		return s, nil, errNoHeader
	}
	var places []place
	for closed := s.after; ; {
		offset := len(data) - len(rest)
		if body, rest, ok = nextRecord(rest); !ok {
			return s, places, nil
		}
		closed = max(closed, Entry(body).Closed())
		places = append(places, place{closed: closed, offset: uint32(offset), size: uint32(len(body))})
	}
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

func syncFile(fs vfs.FS, path string) error {
	f, err := fs.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.SyncData(), f.Close())
}

// SyncDir makes the names in a directory durable.
func SyncDir(fs vfs.FS, dir string) error {
	d, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}
