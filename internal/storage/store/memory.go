package store

import (
	"math/rand/v2"
	"syscall"
)

const (
	// Each flush overlaps all of the next level, so the larger the memtable, the less often a row is rewritten.
	// Beyond maxMemTable, FlushEvery ends it before a busy node has filled it.
	minMemTable, maxMemTable = 64 << 20, 512 << 20
	// leastBlocks holds the filters and indexes of a hundred million rows.
	leastBlocks = 256 << 20
)

// memoryShares is how an Engine uses its memory, in bytes. journal/store-cost.md has the measurements.
type memoryShares struct {
	// blocks is Pebble's cache, behind which the kernel has another.
	blocks int64
	// rows is the row cache's records. Its slots take index, and so does the filter of all keys.
	rows, index int64
	// memTable is the size of each. They come on top of the caches.
	memTable int64
}

func divideMemory(cacheBytes int64) memoryShares {
	m := memoryShares{blocks: max(cacheBytes/4, min(cacheBytes/2, leastBlocks)), index: cacheBytes / 16}
	m.rows = cacheBytes - m.blocks - 2*m.index
	// Nodes take writes at the same rate. With memtables of one size they would all flush at the same moment, when no
	// quorum could do without the disks that are busy.
	usual := min(max(cacheBytes/16, minMemTable), maxMemTable)
	m.memTable = usual*3/4 + rand.Int64N(usual/2)
	return m
}

// unsettledKeys is how many keys a memtable may take. Only very short rows get there before it is full.
func (m memoryShares) unsettledKeys() int { return int(m.memTable / 64) }

// allocate returns zeroed memory outside the heap if it can. The collector would count it as live, and
// so let as much garbage gather again.
func allocate(size int) (memory []byte, free func() error) {
	memory, err := syscall.Mmap(-1, 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	if err != nil {
		return make([]byte, size), func() error { return nil }
	}
	return memory, func() error { return syscall.Munmap(memory) }
}
