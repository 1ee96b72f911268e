package rowtable

import (
	"encoding/binary"
	"iter"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
)

// record is the memory from where a row is kept.
type record []byte

// The layout of a record. The key and the value follow, and it is padded to a multiple of alignment.
const (
	atAsOf     = 0
	atSize     = 8
	atKeyLen   = 10
	atValueLen = 12
	atKind     = 14
	atUses     = 15
	headerLen  = 16

	alignment = 8
)

type kind uint8

const (
	// A vacant record has been replaced or removed.
	vacant kind = iota
	present
	absent
	// An opaque record stands for a row whose value is not kept. It keeps an older value from being filled in.
	opaque
)

// A record counts its reads and updates up to maxUses. A transaction that does both to a row makes usesOfOneVisit.
const maxUses, usesOfOneVisit = 4, 2

var le = binary.LittleEndian

func recordSize(keyLen, valueLen int) int {
	return (headerLen + keyLen + valueLen + alignment - 1) &^ (alignment - 1)
}

func (r record) asOf() clock.Timestamp { return clock.Timestamp(le.Uint64(r[atAsOf:])) }
func (r record) size() int             { return int(le.Uint16(r[atSize:])) }
func (r record) keyEnd() int           { return headerLen + int(le.Uint16(r[atKeyLen:])) }
func (r record) key() keys.Key         { return keys.Key(r[headerLen:r.keyEnd():r.keyEnd()]) }
func (r record) kind() kind            { return kind(r[atKind]) }
func (r record) uses() uint8           { return r[atUses] }

// hasKey compares the usual key, of up to two words, with no call.
func (r record) hasKey(key keys.Key) bool {
	n := len(key)
	if int(le.Uint16(r[atKeyLen:])) != n {
		return false
	}
	own := r[headerLen:][:n]
	switch {
	case n >= 8 && n <= 16:
		return le.Uint64(own) == le.Uint64(key) && le.Uint64(own[n-8:]) == le.Uint64(key[n-8:])
	case n >= 4 && n < 8:
		return le.Uint32(own) == le.Uint32(key) && le.Uint32(own[n-4:]) == le.Uint32(key[n-4:])
	}
	return string(own) == string(key)
}

// use counts one. Two readers at once may count as one, which does no harm. A row that all read is soon no longer written, and stays in all their caches.
//
//go:norace
func (r record) use() {
	if uses := r[atUses]; uses < maxUses {
		r[atUses] = uses + 1
	}
}

func (r record) value() []byte {
	if r.kind() != present {
		return nil
	}
	end := r.keyEnd() + int(le.Uint16(r[atValueLen:]))
	return r[r.keyEnd():end:end]
}

// fits reports whether the record has room for a value, and would not be mostly empty with it.
func (r record) fits(valueLen int) bool {
	needed := r.keyEnd() + valueLen
	return needed <= r.size() && r.size() < 2*needed
}

func (r record) begin(size int, key keys.Key, uses uint8) {
	le.PutUint16(r[atSize:], uint16(size))
	le.PutUint16(r[atKeyLen:], uint16(len(key)))
	r[atUses] = uses
	copy(r[headerLen:], key)
}

func (r record) set(asOf clock.Timestamp, k kind, value []byte) {
	le.PutUint64(r[atAsOf:], uint64(asOf))
	le.PutUint16(r[atValueLen:], uint16(len(value)))
	r[atKind] = byte(k)
	copy(r[r.keyEnd():], value)
}

// records yields those of a segment's content that are not vacant, each with its offset.
func records(content []byte) iter.Seq2[int, record] {
	return func(yield func(int, record) bool) {
		for offset := 0; offset < len(content); offset += record(content[offset:]).size() {
			if r := record(content[offset:]); r.kind() != vacant && !yield(offset, r) {
				return
			}
		}
	}
}
