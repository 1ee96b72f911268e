package builtin

import (
	"encoding/binary"
	"math/bits"
	"strings"

	"tidewater/internal/sql/types"
)

// Applications make the keys of advisory locks with these, and store them, so the values must be those of PostgreSQL
// on a little-endian machine.

func init() {
	trimmed := func(v value) string { return strings.TrimRight(v.Text(), " ") }
	for _, h := range []struct {
		name, extended string
		of             typ
		bytes          func(value) string
	}{
		{"hashtext", "hashtextextended", types.Text, value.Text},
		{"hashname", "hashnameextended", types.Name, value.Text},
		{"hashbpchar", "hashbpcharextended", types.BPChar, trimmed},
		{"uuid_hash", "uuid_hash_extended", types.UUID, value.Text},
		{"hashint2", "hashint2extended", types.Int2, foldedInteger},
		{"hashint4", "hashint4extended", types.Int4, foldedInteger},
		{"hashint8", "hashint8extended", types.Int8, foldedInteger},
	} {
		functions.add(h.name, types.Int4, func(v value) value { return types.NewInt(int64(int32(lookup3(h.bytes(v), 0)))) }, h.of)
		functions.add(h.extended, types.Int8, func(v, seed value) value {
			return types.NewInt(int64(lookup3(h.bytes(v), uint64(seed.Int()))))
		}, h.of, types.Int8)
	}
}

// foldedInteger returns four bytes that are the same for equal integers of any width.
func foldedInteger(v value) string {
	high := uint32(v.Int() >> 32)
	if v.Int() < 0 {
		high = ^high
	}
	return string(binary.LittleEndian.AppendUint32(nil, uint32(v.Int())^high))
}

// lookup3 is Bob Jenkins's hash of that name, in PostgreSQL's variant: it starts from another state, mixes every whole
// block, and leaves the lowest byte of the last word empty.
func lookup3(data string, seed uint64) uint64 {
	const goldenRatio, salt = 0x9e3779b9, 3923095
	start := goldenRatio + salt + uint32(len(data))
	state := hashState{start, start, start}
	if seed != 0 {
		state[0] += uint32(seed >> 32)
		state[1] += uint32(seed)
		state.mix()
	}
	var block [12]byte
	for len(data) >= len(block) {
		data = data[copy(block[:], data):]
		state.add(&block)
		state.mix()
	}
	clear(block[:])
	data = data[copy(block[:8], data):]
	copy(block[9:], data)
	state.add(&block)
	state.finish()
	return uint64(state[1])<<32 | uint64(state[2])
}

type hashState [3]uint32

func (s *hashState) add(block *[12]byte) {
	for i := range s {
		s[i] += binary.LittleEndian.Uint32(block[4*i:])
	}
}

func (s *hashState) mix() {
	for round, rotation := range [...]int{4, 6, 8, 16, 19, 4} {
		word, next, previous := &s[round%3], s[(round+1)%3], &s[(round+2)%3]
		*word = (*word - *previous) ^ bits.RotateLeft32(*previous, rotation)
		*previous += next
	}
}

func (s *hashState) finish() {
	for round, rotation := range [...]int{14, 11, 25, 16, 4, 14, 24} {
		word, previous := &s[(round+2)%3], s[(round+1)%3]
		*word = (*word ^ previous) - bits.RotateLeft32(previous, rotation)
	}
}
