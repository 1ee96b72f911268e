// Package packets has memory for copies of datagrams, which is used again. A busy node makes tens of thousands a second.
package packets

import (
	"bytes"
	"sync"

	"tidewater/internal/base/poison"
)

// Copies of fewer than least bytes are left to the collector, so that idle streams hold little.
const least, most = 512, 1536

var spare = sync.Pool{New: func() any { return new([most]byte) }}

// Clone returns a copy, which its owner should Free.
func Clone(data []byte) []byte {
	if len(data) < least || len(data) > most {
		return bytes.Clone(data)
	}
	return append(spare.Get().(*[most]byte)[:0], data...)
}

// Free says that nobody will read data again, or anything within its capacity.
func Free(data []byte) {
	if poison.Bytes(data); cap(data) == most {
		spare.Put((*[most]byte)(data[:most]))
	}
}
