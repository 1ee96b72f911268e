package rowtable

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The goroutines here only talk to the system. Nothing that a Table does depends on them.

const (
	// Less than leastMapped comes from Go's heap, since a process may have only so many mappings.
	leastMapped = 64 << 10
	// A mapping of leastHuge gets huge pages.
	leastHuge = 4 << 20
	// Pages are asked for and given back in pieces, since no other thread can map memory meanwhile.
	piece = 2 << 20
)

// memory is what a Table has had from the system. A page of it takes room only once it is written or prepared.
type memory struct {
	// mu is for the two halves of an Apply.
	mu     sync.Mutex
	mapped map[unsafe.Pointer]*mapping
}

type mapping struct {
	bytes     []byte
	preparing sync.WaitGroup
}

type element interface{ byte | slot | block }

// take returns zeroed elements, or nil if the system has no memory to give.
func take[T element](m *memory, count int) []T {
	size := count * int(unsafe.Sizeof(*new(T)))
	if size < leastMapped {
		return make([]T, count)
	}
	b, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return nil
	}
	if size >= leastHuge {
		preferHugePages(b)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.mapped == nil {
		m.mapped = map[unsafe.Pointer]*mapping{}
	}
	start := unsafe.Pointer(&b[0])
	m.mapped[start] = &mapping{bytes: b}
	return unsafe.Slice((*T)(start), count)
}

// prepare gets the pages for some bytes of what was taken, in the background. The first write to a page takes up to 16 µs in
// a virtual machine, and a new filter's are all written at once, which would stop commits for seconds.
func prepare[T element](m *memory, taken []T, from, to int) {
	m.mu.Lock()
	g := m.mapped[unsafe.Pointer(&taken[0])]
	m.mu.Unlock()
	if g == nil || len(g.bytes) < leastHuge {
		return
	}
	g.preparing.Go(func() {
		for to = min(to, len(g.bytes)); from < to; from += piece {
			populate(g.bytes[from:min(from+piece, to)])
		}
	})
}

func release[T element](m *memory, taken []T) { m.release(unsafe.Pointer(&taken[0])) }

func (m *memory) release(start unsafe.Pointer) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if g := m.mapped[start]; g != nil {
		delete(m.mapped, start)
		go g.unmap()
	}
}

func (m *memory) releaseAll() {
	for start := range m.mapped {
		m.release(start)
	}
}

// unmap ignores errors, which only memory that is not mapped has.
func (g *mapping) unmap() {
	g.preparing.Wait()
	for rest := g.bytes; len(rest) > piece; rest = rest[piece:] {
		_ = unix.Madvise(rest[:piece], unix.MADV_DONTNEED)
	}
	_ = unix.Munmap(g.bytes)
}
