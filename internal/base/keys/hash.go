package keys

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

var (
	hashSeed    = maphash.MakeSeed()
	hashSecrets = [...]uint64{secret("a"), secret("b"), secret("c"), secret("d")}
)

func secret(name string) uint64 { return maphash.String(hashSeed, name) }

// Hash returns a hash of the whole key. Its seed is this process's secret, or a client could choose a million keys with
// one hash. So no result may depend on it.
//
// A short key is hashed as Go's maps do it on a processor without AES, which takes a third of the instructions of a call to maphash.
func (k Key) Hash() uint64 {
	n, le, s := len(k), binary.LittleEndian, &hashSecrets
	var mixed uint64
	switch {
	case n < 4 || n > 32:
		return maphash.Bytes(hashSeed, k)
	case n < 8:
		mixed = fold(uint64(le.Uint32(k))^s[0], uint64(le.Uint32(k[n-4:]))^s[1])
	case n <= 16:
		mixed = fold(le.Uint64(k)^s[0], le.Uint64(k[n-8:])^s[1])
	default:
		mixed = fold(le.Uint64(k)^s[0], le.Uint64(k[8:])^s[1])
		mixed = fold(le.Uint64(k[n-16:])^s[2], le.Uint64(k[n-8:])^mixed)
	}
	return fold(mixed^s[3], 0x9e3779b97f4a7c15^uint64(n)<<1)
}

func fold(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}

// HashAt returns the Hash of a write's key. hashes has those of all the writes, or is empty.
func HashAt(writes []Write, hashes []uint64, i int) uint64 {
	if len(hashes) > 0 {
		return hashes[i]
	}
	return writes[i].Key.Hash()
}

// StableHash is the same in every run. It is for caches, in which a collision costs no more than a miss.
func (k Key) StableHash() uint64 { return xxhash.Sum64(k) }
