package session

import (
	"bufio"
	"bytes"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn"
	"tidewater/internal/txn/spill"
)

const (
	// A COPY keeps copyInMemory of its data in memory. That is more than any program may have.
	copyInMemory = 8 << 20
	// maxCopyBytes has room for the text of the most that a transaction may write, which for bytea is twice as long.
	maxCopyBytes = 3 * txn.MaxWriteBytes
)

// copyFile has the data of a COPY that follows what is in memory.
type copyFile struct {
	spill.File
	out  *bufio.Writer
	size int64
}

// spillCopy adds data to the file of the COPY that is arriving.
func (s *Session) spillCopy(data []byte) error {
	c := s.copying
	if s.copyFileBytes += int64(len(data)); s.copyFileBytes > maxCopyBytes {
		return pgerr.New(pgerr.LimitExceeded, "a transaction may be sent %d GiB of COPY's data; split it into several", maxCopyBytes>>30)
	}
	if c.file == nil {
		f, err := s.db.OpenScratch()
		if err != nil {
			return txn.ScratchError(err)
		}
		c.file = &copyFile{File: f, out: bufio.NewWriterSize(f, 256<<10)}
		s.copyFiles = append(s.copyFiles, c.file)
	}
	_, err := c.file.out.Write(data)
	c.file.size += int64(len(data))
	return txn.ScratchError(err)
}

// finish follows the last data.
func (f *copyFile) finish() error {
	if f == nil {
		return nil
	}
	defer func() { f.out = nil }()
	return txn.ScratchError(f.out.Flush())
}

// closeCopyFiles follows the end of a transaction, which until then may have to load them again.
func (s *Session) closeCopyFiles() {
	for _, f := range s.copyFiles {
		_ = f.Close() // Nothing in it is needed any more.
	}
	s.copyFiles, s.copyFileBytes = nil, 0
}

// copyLines returns about how many lines the data of a COPY has.
func (o *op) copyLines() int64 {
	lines := int64(bytes.Count(o.copyData, []byte{'\n'}))
	if o.copyFile != nil {
		lines += lines * o.copyFile.size / int64(len(o.copyData))
	}
	return lines
}
