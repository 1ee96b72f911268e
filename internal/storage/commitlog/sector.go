package commitlog

import (
	"encoding/binary"

	"tidewater/internal/base/uncached"
	"tidewater/internal/base/wire"
)

const (
	// redoFile lies among the segments, so that it is lost, copied and put back with them.
	redoFile = "redo"
	// sectorSize is what a disk writes whole or not at all. No promise rests on that.
	sectorSize = 512
	// sectorData is what is left of a sector beside its record's header, and its other fields at their longest.
	sectorData = sectorSize - recordHeader - 64
)

func (d Disk) redoPath() string { return d.FS.PathJoin(d.Dir, redoFile) }

// sector is the one record in a sector of the redo file. Each tells of its whole write, since any others may be torn or damaged.
type sector struct {
	// mark is the one that the write gives its segment.
	mark
	// sequence rises with each write, and is 0 where there has been none.
	sequence uint64
	// nextPage is where the next write will begin, of so many pages.
	nextPage, pages uint64
	segment         segmentID
	// settled is how far the segment had been synced when the write began.
	settled int64
	// data belongs so many bytes after the mark's before.
	skip int
	data []byte
}

// segmentID has the checksums of a segment's name and of its header. Another history may have a file of the same name.
type segmentID struct{ name, header uint32 }

func (s *sector) Fields(c *wire.Codec) {
	s.common(c)
	s.share(c)
}

// common codes what is the same in all sectors of a write.
func (s *sector) common(c *wire.Codec) {
	s.mark.Fields(c)
	wire.Int(c, &s.sequence)
	wire.Int(c, &s.nextPage)
	wire.Int(c, &s.pages)
	wire.Int(c, &s.segment.name)
	wire.Int(c, &s.segment.header)
	wire.Int(c, &s.settled)
}

func (s *sector) share(c *wire.Codec) {
	wire.Int(c, &s.skip)
	wire.Bytes(c, &s.data)
}

// pagesFor returns how many a write of some records takes.
func pagesFor(bytes int) uint64 {
	const pageData = uncached.Page / sectorSize * sectorData
	return uint64((bytes + pageData - 1) / pageData)
}

// fill makes every sector of some pages a copy of s, with its share of the records.
func (s sector) fill(pages, records []byte) {
	var room [sectorSize - sectorData]byte
	c := wire.Encoder(room[:recordHeader])
	s.common(&c)
	for common := c.Buffer(); len(pages) > 0; pages = pages[sectorSize:] {
		s.skip += len(s.data)
		s.data = records[s.skip:min(s.skip+sectorData, len(records))]
		c = wire.Encoder(append(pages[:0:sectorSize], common...))
		s.share(&c)
		record := c.Buffer()
		binary.LittleEndian.PutUint32(record, uint32(len(record)-recordHeader))
		binary.LittleEndian.PutUint32(record[4:], wire.Checksum(record[recordHeader:])^checksumSalt)
		clear(pages[len(record):sectorSize])
	}
}

// blankRedo returns a new file's contents. Its sectors are whole, so that they differ from zeros that damage has left.
func blankRedo(pages int) []byte {
	data := make([]byte, pages*uncached.Page)
	sector{mark: mark{version: redoneSince}, pages: uint64(pages)}.fill(data, nil)
	return data
}

// parseSectors returns those of the data, with nil for each that is damaged.
func parseSectors(path string, data []byte) ([]*sector, error) {
	sectors := make([]*sector, len(data)/sectorSize)
	for i := range sectors {
		body, _, ok := nextRecord(data[i*sectorSize:][:sectorSize])
		if !ok {
			continue
		}
		s := new(sector)
		malformed := wire.Decode(body, s) != nil
		if err := wire.Spoken.CheckFile(path, s.version); err != nil {
			return nil, err
		} else if !malformed {
			sectors[i] = s
		}
	}
	return sectors, nil
}

// RedoneRecords returns the records that some pages of a redo file hold, for a checker that looks for commits on a disk.
func RedoneRecords(pages []byte) (records []byte) {
	sectors, _ := parseSectors(redoFile, pages)
	for _, s := range sectors {
		if s != nil {
			records = append(records, s.data...)
		}
	}
	return records
}
