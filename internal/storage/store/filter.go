package store

import (
	"hash/maphash"
	"sync/atomic"
)

// filter is a Bloom filter that has all four bits of a key in one word, and so costs one cache miss.
type filter []atomic.Uint64

var hashSeed = maphash.MakeSeed()

func hashOf(key []byte) uint64 { return maphash.Bytes(hashSeed, key) }

func (f filter) bits(hash uint64) (word *atomic.Uint64, mask uint64) {
	return &f[hash>>24%uint64(len(f))], 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64) | 1<<(hash>>18%64)
}

func (f filter) add(hash uint64) {
	word, mask := f.bits(hash)
	word.Or(mask)
}

// lacks reports whether the key has surely not been added.
func (f filter) lacks(hash uint64) bool {
	word, mask := f.bits(hash)
	return word.Load()&mask != mask
}
