package lsm

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sort"
)

// A block is entries in the order of their keys, the offsets of its restarts, and their count. An entry has the length of
// what its key shares with the one before, the length of the rest, the length of its value plus 1 or else 0, its prefix's
// length, the rest of the key, and the value. A restart shares nothing, so a search can begin there.

var le = binary.LittleEndian

// entry is a key's value, or its deletion if the value is nil.
type entry struct {
	key, value []byte
	// prefix is what Options.Prefix gave for the key. It is stored, since that is dear beside the rest of a merge.
	prefix uint8
}

type blockWriter struct {
	restartEvery int

	data, restarts []byte
	last           []byte
	untilRestart   int
}

// add appends an entry whose key has common bytes in common with the last.
func (w *blockWriter) add(e *entry, common int) {
	shared := common
	if w.untilRestart == 0 {
		w.restarts, w.untilRestart, shared = le.AppendUint32(w.restarts, uint32(len(w.data))), w.restartEvery, 0
	}
	w.untilRestart--
	rest, value := len(e.key)-shared, 0
	if e.value != nil {
		value = len(e.value) + 1
	}
	data := w.data
	if shared|rest|value < 0x80 {
		data = append(data, byte(shared), byte(rest), byte(value), e.prefix)
	} else {
		for _, length := range [...]int{shared, rest, value} {
			data = binary.AppendUvarint(data, uint64(length))
		}
		data = append(data, e.prefix)
	}
	w.data = appendShort(appendShort(data, e.key[shared:]), e.value)
	w.last = appendShort(w.last[:0], e.key)
}

// finish returns the block, which lasts until the next add.
func (w *blockWriter) finish() []byte {
	block := le.AppendUint32(append(w.data, w.restarts...), uint32(len(w.restarts)/4))
	w.data, w.restarts, w.untilRestart = block[:0], w.restarts[:0], 0
	return block
}

// keyRoom lets appendShort take its short way for most keys.
const keyRoom = 128

// appendShort is append for what mostly has a few bytes, of which the call to copy them would cost more than the copy.
// It may read some bytes beyond src's length, and spoil some beyond the result's.
func appendShort(dst, src []byte) []byte {
	const most = 32
	if room := dst[len(dst):cap(dst)]; len(src) <= most && cap(src) >= most && len(room) >= most {
		words := *(*[most]byte)(src[:most])
		*(*[most]byte)(room) = words
		return dst[:len(dst)+len(src)]
	}
	return append(dst, src...)
}

func commonPrefix(a, b []byte) (n int) {
	most := min(len(a), len(b))
	for ; n+8 <= most; n += 8 {
		if differ := le.Uint64(a[n:]) ^ le.Uint64(b[n:]); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
	}
	for n < most && a[n] == b[n] {
		n++
	}
	return n
}

// blockCursor is a place in a block that has passed its checksum.
type blockCursor struct {
	entry
	data, restarts []byte
	// The entry lies from at to next.
	at, next int
}

func (c *blockCursor) open(block []byte) {
	end := len(block) - 4
	start := end - 4*int(le.Uint32(block[end:]))
	c.data, c.restarts, c.next = block[:start], block[start:end], 0
}

// lengths returns those of the entry at an offset, and the offset of the rest of its key.
func (c *blockCursor) lengths(at int) (shared, rest, value, start int) {
	if header := le.Uint32(c.data[at:]); header&0x808080 == 0 {
		return int(header & 0xff), int(header >> 8 & 0xff), int(header >> 16 & 0xff), at + 4
	}
	var lengths [3]int
	for i := range lengths {
		length, size := binary.Uvarint(c.data[at:])
		lengths[i], at = int(length), at+size
	}
	return lengths[0], lengths[1], lengths[2], at + 1
}

// forward moves to the next entry, which after open is the first.
func (c *blockCursor) forward() bool {
	if c.at = c.next; c.at == len(c.data) {
		return false
	}
	shared, rest, value, start := c.lengths(c.at)
	c.prefix, c.key, c.value, c.next = c.data[start-1], appendShort(c.key[:shared], c.data[start:start+rest]), nil, start+rest
	if value > 0 {
		end := c.next + value - 1
		c.value, c.next = c.data[c.next:end], end
	}
	return true
}

func (c *blockCursor) restart(i int) int { return int(le.Uint32(c.restarts[4*i:])) }

// seek moves to the first entry that is not below key, or else to the end.
func (c *blockCursor) seek(key []byte) bool {
	c.next = c.restart(sort.Search(len(c.restarts)/4-1, func(i int) bool {
		_, rest, _, start := c.lengths(c.restart(i + 1))
		return bytes.Compare(c.data[start:start+rest], key) > 0
	}))
	for c.forward() {
		if bytes.Compare(c.key, key) >= 0 {
			return true
		}
	}
	return false
}

// back moves to the entry before, which from the end is the last.
func (c *blockCursor) back() bool {
	before := c.at
	if before == 0 {
		return false
	}
	c.next = c.restart(sort.Search(len(c.restarts)/4-1, func(i int) bool { return c.restart(i+1) >= before }))
	for c.next < before {
		c.forward()
	}
	return true
}

func (c *blockCursor) last() {
	c.at = len(c.data)
	c.back()
}
