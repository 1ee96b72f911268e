package changefeed

import (
	"io"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/txn"
	"tidewater/internal/txn/spill"
)

// A stash may have this fraction of a sort's memory.
const stashShare = 16

// stash keeps bytes while one commit is read. All but the latest are in a scratch file.
type stash struct {
	file   spill.File
	filed  int
	latest []byte
}

// extent is where some bytes are in a stash.
type extent struct{ start, end int }

func (s *stash) put(run *exec.Run, data []byte) extent {
	if resources := run.Tx.Resources(); resources != nil && len(s.latest) > resources.WorkMemory()/stashShare {
		var err error
		if s.file == nil {
			s.file, err = resources.OpenScratch()
			fail.If(txn.ScratchError(err))
		}
		_, err = s.file.Write(s.latest)
		fail.If(txn.ScratchError(err))
		s.filed, s.latest = s.filed+len(s.latest), s.latest[:0]
	}
	start := s.filed + len(s.latest)
	s.latest = append(s.latest, data...)
	return extent{start, start + len(data)}
}

// get returns nil for an empty extent.
func (s *stash) get(run *exec.Run, e extent) []byte {
	if e.start == e.end {
		return nil
	}
	run.Tick()
	data := make([]byte, e.end-e.start)
	inFile := max(min(e.end, s.filed)-e.start, 0)
	if inFile > 0 {
		_, err := io.ReadFull(io.NewSectionReader(s.file, int64(e.start), int64(inFile)), data[:inFile])
		fail.If(txn.ScratchError(err))
	}
	copy(data[inFile:], s.latest[max(e.start-s.filed, 0):])
	return data
}

func (s *stash) close() {
	if s.file != nil {
		s.file.Close()
	}
}
