package spill

import (
	"errors"
	"hash/crc32"
	"io"
	"slices"
)

// A scratch file is never synced, so a write that the kernel fails to make is reported to nobody, and its pages read back as zeros.
// What is computed from them would be committed at every site alike, where no comparison of copies can find it.

const pageBytes = 4 << 10

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errDamaged = errors.New("what was read from it is not what was written")
)

// Checked returns a File that gives back only what was written. It keeps a thousandth of that in memory.
func Checked(f File) File { return &checkedFile{File: f} }

type checkedFile struct {
	File
	size int64
	// sums has the checksum of each page. The last may be short.
	sums []uint32
}

func (f *checkedFile) Write(data []byte) (int, error) {
	n, err := f.File.Write(data)
	for rest := data[:n]; len(rest) > 0; {
		filled := int(f.size % pageBytes)
		if filled == 0 {
			f.sums = append(f.sums, 0)
		}
		part, sum := rest[:min(len(rest), pageBytes-filled)], &f.sums[len(f.sums)-1]
		*sum = crc32.Update(*sum, castagnoli, part)
		rest, f.size = rest[len(part):], f.size+int64(len(part))
	}
	return n, err
}

func (f *checkedFile) ReadAt(into []byte, offset int64) (int, error) {
	if offset >= f.size {
		return 0, io.EOF
	}
	first, last := offset/pageBytes, (offset+int64(len(into))+pageBytes-1)/pageBytes
	pages := make([]byte, min(last*pageBytes, f.size)-first*pageBytes)
	if n, err := f.File.ReadAt(pages, first*pageBytes); n < len(pages) {
		if err == io.EOF { // A reader would take that for the end of what it has written.
			err = errDamaged
		}
		return 0, err
	}
	sums := f.sums[first:]
	for page := range slices.Chunk(pages, pageBytes) {
		if crc32.Checksum(page, castagnoli) != sums[0] {
			return 0, errDamaged
		}
		sums = sums[1:]
	}
	n := copy(into, pages[offset%pageBytes:])
	if n < len(into) {
		return n, io.EOF
	}
	return n, nil
}
