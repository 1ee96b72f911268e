// Package prefetch asks the processor for memory before it is needed.
//
// A plain read would do that too, but it cannot retire until the memory has come. So the processor gets only
// a few hundred instructions past it, and has few such reads under way if there is other work between them.
package prefetch

import "unsafe"

const lineBytes = 64

// Line asks for the cache line in which a value begins.
func Line[T any](value *T) { line((*byte)(unsafe.Pointer(value))) }

// Func asks for the variables that a function has captured.
func Func(f func()) {
	if f != nil {
		line(*(**byte)(unsafe.Pointer(&f)))
	}
}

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
	for at := uintptr(0); at < bytes; at += lineBytes {
		line((*byte)(unsafe.Add(unsafe.Pointer(value), at)))
	}
	line((*byte)(unsafe.Add(unsafe.Pointer(value), bytes-1))) // The value need not begin with a line.
}

// ToWrite asks for the lines of some elements, and takes them from the caches of other processors.
func ToWrite[T any](s []T) {
	if len(s) > 0 {
		linesToWrite((*byte)(unsafe.Pointer(&s[0])), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

// Unread comes before the address of a field is taken, in order to ask for it. Go would test the struct's pointer by reading through
// it, and so wait for the very memory that is to be asked for. After this comparison it has no need to.
func Unread[T any](value *T) {
	if value == nil {
		panic("there is no memory to ask for")
	}
}

// FieldsToWrite is ToWrite for the part of a struct that begins with one of its fields and ends before another.
func FieldsToWrite[A, B any](first *A, end *B) {
	from := uintptr(unsafe.Pointer(first))
	linesToWrite((*byte)(unsafe.Pointer(first)), uintptr(unsafe.Pointer(end))-from+from%lineBytes)
}

// Ahead is for memory that is filled in order, some dozens of bytes at a time, between other work. It asks for the lines a little
// beyond a place. A store that waits for its line holds up all later stores, and each load that reads across two of those.
func Ahead(b []byte, place int) {
	const distance, bytes = 384, 128
	if place+distance+bytes <= cap(b) {
		ToWrite(b[place+distance : place+distance+bytes])
	}
}
