// Package cacheline asks the processor for memory ahead of its use.
//
// A busy node has thousands of connections and tables of millions of keys, so most of what a request touches has
// left the caches since it was last used. Fetched on demand, each line stalls the thread for a tenth of a microsecond
// or more. Asked for together, a dozen take no longer than one. A prefetch is only a hint: it reads nothing that the
// program sees, races with nothing, and cannot fault.
package cacheline

import "unsafe"

const (
	// Size is that of a line on most processors.
	Size = 64
	// maxBytes bounds one request, since more would push out what came first.
	maxBytes = 8 << 10
)

// Prefetch asks for what p points to, if anything.
func Prefetch[T any](p *T) {
	if p != nil {
		prefetch(uintptr(unsafe.Pointer(p)), min(unsafe.Sizeof(*p), maxBytes))
	}
}

// PrefetchSlice asks for the first elements of a slice, up to so many, whether or not they are in use.
func PrefetchSlice[T any](s []T, elements int) {
	if n := min(cap(s), elements); n > 0 {
		first := unsafe.SliceData(s)
		prefetch(uintptr(unsafe.Pointer(first)), min(uintptr(n)*unsafe.Sizeof(*first), maxBytes))
	}
}

// Reclaim asks for a slice's elements in order to write them, which takes them out of other processors' caches.
func Reclaim[T any](s []T) {
	if len(s) > 0 {
		prefetchToWrite(uintptr(unsafe.Pointer(&s[0])), min(uintptr(len(s))*unsafe.Sizeof(s[0]), maxBytes))
	}
}

// ReclaimBeyond asks for what a buffer that grows by a few lines at a time will soon grow into.
func ReclaimBeyond(buffer []byte) {
	const from, to = 6 * Size, 9 * Size
	if room := buffer[len(buffer):cap(buffer)]; len(room) >= to {
		Reclaim(room[from:to])
	}
}

// ReclaimOne is Reclaim for what p points to.
func ReclaimOne[T any](p *T) { Reclaim(unsafe.Slice(p, 1)) }

// PrefetchStack asks for the goroutine's stack: so many bytes of its callers' frames, and of those that it is about to call.
func PrefetchStack(callers, callees uintptr) {
	var here byte
	prefetch(uintptr(unsafe.Pointer(&here))-callees, callees+callers)
}
