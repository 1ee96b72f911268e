package wire

import "encoding/binary"

// These read what a Codec writes, for the few records that every node reads for every commit. A Codec keeps its place in memory
// and is asked for its direction at each field, which takes twice as long as the fields do.
//
// Each takes a place in the data and returns the next. Malformed data gives the place Bad, which every later one passes on.

// Bad is the place after a mistake.
const Bad = -1

// IntAt reads what Int has written.
func IntAt(data []byte, at int) (v uint64, next int) {
	for shift := uint(0); uint(at) < uint(len(data)); shift += 7 {
		b := uint64(data[at])
		if at++; shift == 63 && b > 1 {
			break
		}
		if v |= b & 0x7f << (shift & 63); b < 0x80 {
			return v, at
		}
	}
	return 0, Bad
}

// FixedAt reads what Fixed has written.
func FixedAt(data []byte, at int) (v uint64, next int) {
	if at < 0 || at+8 > len(data) {
		return 0, Bad
	}
	return binary.LittleEndian.Uint64(data[at:]), at + 8
}

// BytesAt reads what Bytes has written.
func BytesAt(data []byte, at int) (v []byte, next int) {
	var n uint64
	if uint(at) < uint(len(data)) && data[at] < 0x80 {
		n, at = uint64(data[at]), at+1
	} else {
		n, at = IntAt(data, at)
	}
	if n == 0 {
		return nil, at
	}
	if n-1 > uint64(len(data)-at) {
		return nil, Bad
	}
	next = at + int(n-1)
	return data[at:next:next], next
}

// Scan has a decoding Codec's next value read by a function that is made of those.
func (c *Codec) Scan(decodeAt func(data []byte, at int) (next int)) {
	next := decodeAt(c.buf, c.read)
	if c.Require(next != Bad); next != Bad {
		c.read = next
	}
}
