package store

import (
	"encoding/binary"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/prefetch"
	"tidewater/internal/base/recent"
)

const (
	// A record takes lengthsLen before its key, and recordOverhead in all beside its key and its content.
	lengthsLen     = 8
	recordOverhead = lengthsLen + headerLen
	// A record begins within the first 1<<chunkBits bytes of its chunk. Chunks double from 1<<leastChunkBits up to that.
	chunkBits, leastChunkBits = 18, 11
)

var le = binary.LittleEndian

// records are a memtable's writes in their order of arrival. None is ever moved.
type records struct {
	chunks [][]byte
	// used and room are the bytes of the last chunk that are taken, and that are left.
	used, room int
}

// recordPlace is the number of a chunk, and an offset in it.
type recordPlace uint32

// record begins with one: the lengths of its key and of its value, and those two as the Engine will have them.
type record []byte

// add returns the place of a new record.
func (r *records) add(key keys.Key, version clock.Timestamp, value []byte) recordPlace {
	size := recordOverhead + len(key) + len(value)
	if size > r.room {
		r.addChunk(size)
	}
	last, at := len(r.chunks)-1, r.used
	record := r.chunks[last][at : at+size]
	le.PutUint64(record, uint64(len(key))|uint64(headerLen+len(value))<<32)
	copy(record[lengthsLen:], key)
	binary.BigEndian.PutUint64(record[lengthsLen+len(key):], headerOf(version, value))
	copy(record[recordOverhead+len(key):], value)
	r.used, r.room = at+size, r.room-size
	return recordPlace(last<<chunkBits | at)
}

func (r *records) addChunk(least int) {
	if len(r.chunks) == 1<<(32-chunkBits) {
		panic("a layer has gigabytes of writes")
	}
	r.used, r.room = 0, max(least, 1<<min(leastChunkBits+len(r.chunks), chunkBits))
	r.chunks = append(r.chunks, make([]byte, r.room))
}

func (r *records) from(at recordPlace) record { return r.chunks[at>>chunkBits][at%(1<<chunkBits):] }

// prefetch asks for a record of the usual size. In the order of keys each would be a cache miss.
func (r *records) prefetch(at recordPlace) {
	const usual = 56
	next := r.from(at)
	prefetch.Line(&next[0])
	prefetch.Line(&next[min(usual, len(next)-1)])
}

func (r record) key() keys.Key {
	end := lengthsLen + le.Uint32(r)
	return keys.Key(r[lengthsLen:end:end])
}

// stored returns its value in the Engine's form.
func (r record) stored() []byte { return r[lengthsLen+le.Uint32(r):][:le.Uint32(r[4:])] }

func (r record) row() recent.Row { return parseRow(r.key(), r.stored()) }
