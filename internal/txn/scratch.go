package txn

import (
	"fmt"
	"math"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn/spill"
)

// freeScratch is what a node's scratch files may take of its reserve, so that rows can still be deleted in bulk.
const freeScratch = 64 << 20

// scratchFile counts against what is spare on the node's own disk. That falls as the files grow, so together they get about half.
type scratchFile struct {
	spill.File
	g    *Gateway
	size int64
	// limit is for all of the node's files, while this one is written.
	limit int64
}

// OpenScratch implements Database.
func (g *Gateway) OpenScratch() (spill.File, error) { return g.openScratch(math.MaxInt64) }

func (g *Gateway) openScratch(limit int64) (spill.File, error) {
	f, err := g.Scratch()
	if err != nil {
		return nil, err
	}
	return &scratchFile{File: spill.Checked(f), g: g, limit: limit}, nil
}

func (f *scratchFile) Write(data []byte) (int, error) {
	f.size += int64(len(data))
	all := f.g.scratchBytes.Add(int64(len(data)))
	if room := f.g.workRoom.Load(); room != nil && all > room.forScratch {
		return 0, fmt.Errorf("the disk of node %s is too full", f.g.board.Self.Node)
	}
	if all > f.limit {
		return 0, fmt.Errorf("the node's scratch files have reached %d GiB", f.limit>>30)
	}
	f.g.board.NoteWritten(int64(len(data)), f.g.env.Now())
	return f.File.Write(data)
}

func (f *scratchFile) Close() error {
	f.g.scratchBytes.Add(-f.size)
	f.size = 0
	return f.File.Close()
}

// ScratchError returns what a client is to be told of a scratch file's error, which may be nil.
func ScratchError(err error) error {
	if err == nil {
		return nil
	}
	return pgerr.New(pgerr.Overloaded, "a large transaction or query needs a scratch file in the node's data folder, and that has failed: %v; "+
		"check the disk and its free room, or connect to another node", err)
}
