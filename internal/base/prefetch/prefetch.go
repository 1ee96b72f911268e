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
	if value != nil {
		First(value, unsafe.Sizeof(*value))
	}
}

// Slice asks for the first lines of its elements.
func Slice[T any](s []T) {
	const most = 256
	if len(s) > 0 {
		First(&s[0], min(uintptr(len(s))*unsafe.Sizeof(s[0]), most))
	}
}

// First asks for the lines of a value's first bytes, of which there must be some.
func First[T any](value *T, bytes uintptr) {
	const lineBytes = 64
	for at := uintptr(0); at < bytes; at += lineBytes {
		line((*byte)(unsafe.Add(unsafe.Pointer(value), at)))
	}
	line((*byte)(unsafe.Add(unsafe.Pointer(value), bytes-1))) // The value need not begin with a line.
}
