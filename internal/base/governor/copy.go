package governor

import (
	"runtime"
	"slices"
	"strings"
	"unsafe"
)

// Nothing can interrupt a copy, and one into fresh memory waits for each of its pages: in a virtual machine, over a millisecond a MiB.
// If the collector wants to stop the process meanwhile, the whole node waits, and its peers may give it up. So large copies go in pieces.
const copyPiece = 512 << 10

// Grow is slices.Grow for a slice whose length a client decides.
func Grow[T any](s []T, n int) []T {
	if n <= cap(s)-len(s) {
		return s
	}
	return enlarged(s, n)
}

func enlarged[T any](s []T, n int) []T {
	var element T
	piece := max(copyPiece/int(unsafe.Sizeof(element)), 1)
	if len(s) <= piece {
		return slices.Grow(s, n)
	}
	larger := make([]T, 0, len(s)+max(len(s)/2, n))
	for part := range slices.Chunk(s, piece) {
		larger = append(larger, part...)
		runtime.Gosched()
	}
	return larger
}

// Concat returns a + b, for texts whose length a client decides.
func Concat(a, b string) string {
	if len(a)+len(b) <= 8*copyPiece || a == "" || b == "" {
		return a + b
	}
	var whole strings.Builder
	whole.Grow(len(a) + len(b))
	for _, text := range [...]string{a, b} {
		for ; len(text) > copyPiece; text = text[copyPiece:] {
			whole.WriteString(text[:copyPiece])
			runtime.Gosched()
		}
		whole.WriteString(text)
	}
	return whole.String()
}
