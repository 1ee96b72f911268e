package sim

import (
	"math/rand/v2"
	"slices"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/uncached"
)

const sector = 512

// inode is a file's contents, and what a disk may yet make of the writes since its last sync.
type inode struct {
	data []byte
	// synced is the length of the data that is durable.
	synced   int
	unsynced []write
	// counted is how far a segment's records have been shown to the checks.
	counted int
	// rotten says that bytes of it may have been inverted.
	rotten bool
}

// write is one that has not been synced, with the bytes that it has replaced.
type write struct {
	actor.Piece
	old []byte
}

func (n *inode) clone() *inode {
	c := *n
	c.data, c.unsynced = slices.Clone(n.data), slices.Clone(n.unsynced)
	return &c
}

// resize cuts the data, or adds zeros.
func (n *inode) resize(size int) {
	n.data = append(n.data[:min(size, len(n.data))], make([]byte, max(size-len(n.data), 0))...)
}

func (n *inode) write(p []byte, offset int) {
	old := n.data[min(offset, len(n.data)):min(offset+len(p), len(n.data))]
	n.unsynced = append(n.unsynced, write{actor.Piece{Offset: int64(offset), Data: slices.Clone(p)}, slices.Clone(old)})
	n.resize(max(len(n.data), offset+len(p)))
	copy(n.data[offset:], p)
}

func (n *inode) sync() { n.synced, n.unsynced = len(n.data), nil }

// tear leaves what a disk may have after a power loss or a failed sync. The file has any length from the last synced one on.
// Any of the writes have landed, or any of their pages or sectors. One page that they touch, or one sector of it, may be garbage.
func (n *inode) tear(random *rand.Rand) {
	if len(n.unsynced) == 0 {
		return
	}
	size, synced := len(n.data), min(n.synced, len(n.data))
	for _, w := range slices.Backward(n.unsynced) {
		copy(n.data[min(int(w.Offset), size):], w.old)
	}
	clear(n.data[synced:])
	for _, w := range n.unsynced {
		from, share, unit := int(w.Offset), oneOf(random, 0, 0.5, 1), oneOf(random, sector, uncached.Page)
		for at, end := from, min(from+len(w.Data), size); at < end; at = (at/unit + 1) * unit {
			if random.Float64() < share {
				copy(n.data[at:min((at/unit+1)*unit, end)], w.Data[at-from:])
			}
		}
	}
	if w, unit := oneOf(random, n.unsynced...), oneOf(random, 0, 0, sector, uncached.Page); unit > 0 && len(w.Data) > 0 {
		at := (int(w.Offset) + random.IntN(len(w.Data))) / uncached.Page * uncached.Page
		at += random.IntN(uncached.Page/unit) * unit
		for i, garbage := at, random.IntN(2); i < min(at+unit, size); i++ {
			n.data[i] = byte(garbage * random.IntN(256))
		}
	}
	n.data = n.data[:oneOf(random, synced, size, synced+random.IntN(size-synced+1))]
	n.sync()
}
