package node

import (
	"runtime/debug"
	"sync"

	"golang.org/x/sys/unix"
)

// preferHugeHeap asks for huge pages under the start of the heap, which Go fills first. Many systems give them only on request, which
// Go never makes, and in a virtual machine each walk of the page tables is dear. See journal/whole-commit.md.
//
// The only way to name that memory is to allocate it. Fresh pieces are not touched, so they take none, and the advice outlasts them.
var preferHugeHeap = sync.OnceFunc(func() {
	const most, piece = 2 << 30, 16 << 20
	pieces := make([][]byte, min(most, debug.SetMemoryLimit(-1)/4)/piece)
	for i := range pieces {
		pieces[i] = make([]byte, piece)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // The system may decline.
	}
	clear(pieces)
	debug.FreeOSMemory()
})
