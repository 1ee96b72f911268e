package store

import (
	"encoding/binary"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/prefetch"
	"tidewater/internal/base/recent"
)

const (
	recordHeader = 16
	// A record begins within the first 1<<chunkBits bytes of its chunk. Chunks double from 1<<leastChunkBits up to that.
	chunkBits, leastChunkBits = 18, 11
)

var le = binary.LittleEndian

// records are a memtable's writes in their order of arrival. None is ever moved.
type records struct{ chunks [][]byte }

// recordPlace is the number of a chunk, and an offset in it.
type recordPlace uint32

// record begins with one: its version, its key's length, its value's length plus 1 or else 0, the key and the value.
type record []byte

// add returns the place of a new record. Its chunk has markBytes of room beyond it.
func (r *records) add(key keys.Key, version clock.Timestamp, value []byte) recordPlace {
	size, last := recordHeader+len(key)+len(value)+markBytes, len(r.chunks)-1
	if last < 0 || len(r.chunks[last])+size > min(cap(r.chunks[last]), 1<<chunkBits) {
		if last++; last == 1<<(32-chunkBits) {
			panic("a layer has gigabytes of writes")
		}
		r.chunks = append(r.chunks, make([]byte, 0, max(size, 1<<min(leastChunkBits+last, chunkBits))))
	}
	lengths := uint64(len(key))
	if value != nil {
		lengths |= uint64(len(value)+1) << 32
	}
	chunk := r.chunks[last]
	r.chunks[last] = append(append(le.AppendUint64(le.AppendUint64(chunk, uint64(version)), lengths), key...), value...)
	return recordPlace(last<<chunkBits | len(chunk))
}

func (r *records) from(at recordPlace) record { return r.chunks[at>>chunkBits][at%(1<<chunkBits):] }

// prefetch asks for a record of the usual size. In the order of keys each would be a cache miss.
func (r *records) prefetch(at recordPlace) {
	const usual = 56
	next := r.from(at)
	prefetch.Line(&next[0])
	prefetch.Line(&next[min(usual, len(next)-1)])
}

func (r record) version() clock.Timestamp { return clock.Timestamp(le.Uint64(r)) }

func (r record) key() keys.Key {
	end := recordHeader + le.Uint32(r[8:])
	return keys.Key(r[recordHeader:end:end])
}

func (r record) row() recent.Row {
	row := recent.Row{Key: r.key(), Version: r.version()}
	if start, n := recordHeader+len(row.Key), int(le.Uint32(r[12:])); n > 0 {
		row.Value = r[start : start+n-1 : start+n-1]
	}
	return row
}
