package transport

import (
	"bytes"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
)

const (
	// The messages that take one entry to two sites differ only in their first headBytes.
	headBytes = 256
	// Less than leastTail is quicker to compress again than to keep.
	leastTail = 4 << 10
)

// packer compresses for a node's links that carry commits. It keeps the end of what it had last, since the next link mostly has the same.
// It is safe for concurrent use, and nil is one that keeps nothing.
type packer struct {
	mu sync.Mutex
	// packedTail is tail as a block of its own.
	tail, packedTail, packedHead []byte
}

// append appends data as one compressed block.
func (p *packer) append(dst, data []byte) []byte {
	if p == nil || len(data) < headBytes+leastTail || len(data) > quickBytes || !p.mu.TryLock() {
		return appendBlock(dst, data)
	}
	defer p.mu.Unlock()
	if len(p.tail) == 0 || !bytes.HasSuffix(data, p.tail) {
		p.tail = append(p.tail[:0], data[headBytes:]...)
		p.packedTail = appendBlock(p.packedTail[:0], p.tail)
	}
	p.packedHead = appendBlock(p.packedHead[:0], data[:len(data)-len(p.tail)])
	// Given too little room it would lose what dst has. It fails only for blocks that are malformed or of gigabytes.
	dst, _ = s2.ConcatBlocks(slices.Grow(dst, len(p.packedHead)+len(p.packedTail)+frameHeader), p.packedHead, p.packedTail)
	return dst
}

func appendBlock(dst, data []byte) []byte {
	dst = slices.Grow(dst, s2.MaxEncodedLen(len(data)))
	return dst[:len(dst)+len(s2.Encode(dst[len(dst):cap(dst)], data))]
}
