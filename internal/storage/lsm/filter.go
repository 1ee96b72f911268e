package lsm

import "github.com/cespare/xxhash/v2"

// A filter is a Bloom filter that has all of a key's bits in one line of the processor's cache. It passes 1% of the
// keys that it lacks.
const (
	lineBytes  = 64
	bitsPerKey = 10
	probes     = 5
)

// hashOf is part of the format.
func hashOf(key []byte) uint64 { return xxhash.Sum64(key) }

func lineOf(filter []byte, hash uint64) *[lineBytes]byte {
	const spareBits = 64 - 9*probes
	return (*[lineBytes]byte)(filter[hash>>(9*probes)*uint64(len(filter)/lineBytes)>>spareBits*lineBytes:])
}

// makeFilter builds one in buf.
func makeFilter(buf []byte, hashes []uint64) []byte {
	filter := append(buf[:0], make([]byte, (len(hashes)*bitsPerKey/8/lineBytes+1)*lineBytes)...)
	for _, hash := range hashes {
		line := lineOf(filter, hash)
		for range probes {
			line[hash>>3%lineBytes] |= 1 << (hash % 8)
			hash >>= 9
		}
	}
	return filter
}

func lineLacks(line *[lineBytes]byte, hash uint64) bool {
	all := byte(1)
	for range probes {
		all &= line[hash>>3%lineBytes] >> (hash % 8)
		hash >>= 9
	}
	return all == 0
}
