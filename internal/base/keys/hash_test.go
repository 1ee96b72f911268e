package keys

import (
	"encoding/binary"
	"math/big"
	"math/bits"
	"testing"
)

// collidingKey returns the nth of many keys that have one xxhash. Each step of that can be undone, so the key's
// second word can cancel its first.
func collidingKey(n uint16) Key {
	const prime1, prime2, prime4, prime5 = 11400714785074694791, 14029467366897019727, 9650029242287828579, 2870177450012600261
	inverse := func(odd uint64) uint64 {
		return new(big.Int).ModInverse(new(big.Int).SetUint64(odd), new(big.Int).Lsh(big.NewInt(1), 64)).Uint64()
	}
	key := binary.BigEndian.AppendUint16(append(Append(nil, FirstUserTable, nil), 0), n)
	state := (prime5 + 16) ^ bits.RotateLeft64(binary.LittleEndian.Uint64(key)*prime2, 31)*prime1
	state = bits.RotateLeft64(state, 27)*prime1 + prime4
	return binary.LittleEndian.AppendUint64(key, bits.RotateLeft64(state*inverse(prime1), -31)*inverse(prime2))
}

func TestClientCannotChooseKeysWithOneHash(t *testing.T) {
	const count = 1000
	stable, secret := map[uint64]bool{}, map[uint64]bool{}
	for n := range uint16(count) {
		key := collidingKey(n)
		stable[key.StableHash()], secret[key.Hash()] = true, true
	}
	if len(stable) != 1 || len(secret) != count {
		t.Errorf("%d keys have %d stable hashes, and %d others", count, len(stable), len(secret))
	}
}
