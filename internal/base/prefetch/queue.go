package prefetch

import "unsafe"

// Queue gathers lines that lie far apart, and asks for them in one loop. A prefetch waits for its walk of the page tables,
// and those walks overlap only if there is next to no work between them. The zero value is empty.
type Queue struct {
	count uint8
	// lines has addresses that nothing ever reads.
	lines [256]uintptr
}

// Add has the line in which a value begins asked for, at the latest by Flush.
func Add[T any](q *Queue, value *T) { q.add(uintptr(unsafe.Pointer(value))) }

// AddAfter is Add for what lies some bytes after the start of a value. That need not be any memory.
func AddAfter[T any](q *Queue, value *T, bytes uintptr) {
	q.add(uintptr(unsafe.Pointer(value)) + bytes)
}

func (q *Queue) add(address uintptr) {
	q.lines[q.count] = address
	if q.count++; q.count == 0 {
		eachLine(&q.lines[0], len(q.lines))
	}
}

// Flush asks for the lines, and empties the queue.
func (q *Queue) Flush() {
	if q.count > 0 {
		eachLine(&q.lines[0], int(q.count))
	}
	q.count = 0
}
