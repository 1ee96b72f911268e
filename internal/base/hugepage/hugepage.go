// Package hugepage asks for pages of 2 MiB, where the kernel has them but leaves the choice to the program.
//
// A request touches some dozens of pages that no other has lately, and in a virtual machine each costs a walk through
// two page tables. With huge pages a node's whole heap fits in the processor's table of translations.
package hugepage

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"unsafe"
)

const pageSize = 2 << 20

// Advise asks for huge pages under mapped memory that will all be used, and at random.
func Advise(memory []byte) {
	advise(uintptr(unsafe.Pointer(unsafe.SliceData(memory))), uintptr(len(memory)))
}

// Heap is the addresses into which Go's heap will grow, from the lowest up. The zero value has none.
type Heap struct {
	start, size uintptr
	// used is how large the heap was at the last Tend, and ready how much of it has been given memory.
	used, ready uintptr
}

// ReserveHeap asks for huge pages under the next size bytes of the heap, which take no memory until they are used.
// It is for the start of a process.
func ReserveHeap(size int) *Heap {
	if !onRequest() {
		return new(Heap)
	}
	// The runtime has no setting for this. But it keeps the addresses of what it has freed, and they keep the advice.
	// It would clear all of an allocation if any part had been used before, so a smaller one goes first.
	used := make([]byte, 8*pageSize)
	room := make([]byte, size)
	Advise(used)
	runtime.KeepAlive(used)
	Advise(room)
	h := &Heap{start: uintptr(unsafe.Pointer(&room[0])), size: uintptr(size)}
	debug.FreeOSMemory()
	h.used = heapInUse()
	return h
}

// Tend gives memory to the pages that a growing heap will reach within a few more calls. Clearing a huge page can take
// milliseconds, which would otherwise hold up whichever request touched it first.
func (h *Heap) Tend() {
	used := heapInUse()
	if used <= h.used {
		return
	}
	const lead, minLead, maxLead = 3, 8 * pageSize, 64 * pageSize
	wanted := min(used+min(minLead+lead*(used-h.used), maxLead), h.size)
	h.used = used
	// One page at a time, since the kernel keeps others from mapping memory meanwhile.
	for h.ready = max(h.ready, used&^(pageSize-1)); h.ready+pageSize <= wanted; h.ready += pageSize {
		populate(h.start+h.ready, pageSize)
	}
}

func heapInUse() (bytes uintptr) {
	samples := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
	}
	metrics.Read(samples)
	for _, s := range samples {
		bytes += uintptr(s.Value.Uint64())
	}
	return bytes
}
