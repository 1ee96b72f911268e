// Package prefetch asks the processor for memory before it is needed.
//
// A plain read would do that too, but it cannot retire until the memory has come. So the processor gets only
// a few hundred instructions past it, and has few such reads under way if there is other work between them.
package prefetch

import "unsafe"

// Line asks for the cache line in which a value begins.
func Line[T any](value *T) { line((*byte)(unsafe.Pointer(value))) }

// Whole asks for all the lines of a value, unless it is nil.
func Whole[T any](value *T) {
	const lineBytes = 64
	for at := uintptr(0); value != nil && at < unsafe.Sizeof(*value); at += lineBytes {
		line((*byte)(unsafe.Add(unsafe.Pointer(value), at)))
	}
}
