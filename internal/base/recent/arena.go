package recent

import "tidewater/internal/base/cacheline"

// Arena copies small slices with few allocations. The zero value is ready.
type Arena struct {
	chunk []byte
	size  int
}

const (
	firstChunk = 256
	maxChunk   = 64 << 10
	// keptChunk is the largest chunk that survives a Reset, since every connection has an Arena.
	keptChunk = 2 << 10
)

// Copy returns a copy of b that is never nil.
func (a *Arena) Copy(b []byte) []byte {
	room := a.Alloc(len(b))
	copy(room, b)
	return room
}

// Alloc returns so many bytes, which are never nil and may have been used before.
func (a *Arena) Alloc(size int) []byte {
	if a.chunk == nil || size > cap(a.chunk)-len(a.chunk) {
		a.chunk = make([]byte, 0, max(size, min(a.size+firstChunk, maxChunk)))
	}
	start := len(a.chunk)
	a.chunk, a.size = a.chunk[:start+size], a.size+size
	return a.chunk[start:len(a.chunk):len(a.chunk)]
}

// Warm tells the processor that so many bytes are about to be copied in.
func (a *Arena) Warm(bytes int) { cacheline.PrefetchSlice(a.chunk[len(a.chunk):], bytes) }

// Size returns the bytes copied since the last Reset.
func (a *Arena) Size() int { return a.size }

// Reuse lets the memory of all copies be used again.
func (a *Arena) Reuse() { a.chunk, a.size = a.chunk[:0], 0 }

// Reset is Reuse for an Arena that must not keep much.
func (a *Arena) Reset() {
	a.Reuse()
	if cap(a.chunk) > keptChunk {
		a.chunk = nil
	}
}
