package commitlog

import "tidewater/internal/base/wire"

const (
	// redoFile lies among the segments, so that it is lost, copied and put back with them.
	redoFile   = "redo"
	sectorSize = 512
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
	s.mark.Fields(c)
	wire.Int(c, &s.sequence)
	wire.Int(c, &s.nextPage)
	wire.Int(c, &s.pages)
	wire.Int(c, &s.segment.name)
	wire.Int(c, &s.segment.header)
	wire.Int(c, &s.settled)
	wire.Int(c, &s.skip)
	wire.Bytes(c, &s.data)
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
