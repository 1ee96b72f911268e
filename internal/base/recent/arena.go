package recent

import (
	"tidewater/internal/base/poison"
	"tidewater/internal/base/prefetch"
)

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
	if a.chunk == nil || len(b) > cap(a.chunk)-len(a.chunk) {
		a.chunk = make([]byte, 0, max(len(b), min(a.size+firstChunk, maxChunk)))
	}
	start := len(a.chunk)
	a.chunk, a.size = append(a.chunk, b...), a.size+len(b)
	return a.chunk[start:len(a.chunk):len(a.chunk)]
}

// Warm asks for the memory of the next few copies.
func (a *Arena) Warm() {
	prefetch.ToWrite(a.chunk[len(a.chunk):min(len(a.chunk)+firstChunk, cap(a.chunk))])
}

// Size returns the bytes copied since the last Reset.
func (a *Arena) Size() int { return a.size }

// Reuse lets the memory of all copies be used again.
func (a *Arena) Reuse() { a.chunk, a.size = poison.Reuse(a.chunk), 0 }

// Reset is Reuse for an Arena that must not keep much.
func (a *Arena) Reset() {
	a.Reuse()
	if cap(a.chunk) > keptChunk {
		a.chunk = nil
	}
}
