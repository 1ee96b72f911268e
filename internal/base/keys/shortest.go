package keys

import (
	"encoding/binary"
	"math/bits"
)

// These are XXH64's, which BucketOf uses.
const (
	prime1 uint64 = 11400714785074694791
	prime2 uint64 = 14029467366897019727
	prime3 uint64 = 1609587929392839161
	prime5 uint64 = 2870177450012600261
)

// ShortestIn returns the length of the shortest start of some columns whose BucketOf is b, of those longer than some length, or 0.
// Stores ask that of every key that they write. So for less than a word, where a call costs more than the hash, it hashes in place.
func (b Bucket) ShortestIn(columns []byte, longerThan int) int {
	for n := longerThan + 1; n <= len(columns); n++ {
		if n >= 8 {
			if BucketOf(columns[:n]) == b {
				return n
			}
			continue
		}
		hash, rest := prime5+uint64(n), columns[:n]
		if n >= 4 {
			hash, rest = bits.RotateLeft64(hash^uint64(binary.LittleEndian.Uint32(rest))*prime1, 23)*prime2+prime3, rest[4:]
		}
		for _, c := range rest {
			hash = bits.RotateLeft64(hash^uint64(c)*prime5, 11) * prime1
		}
		hash = (hash ^ hash>>33) * prime2
		if hash = (hash ^ hash>>29) * prime3; Bucket(hash^hash>>32) == b {
			return n
		}
	}
	return 0
}
