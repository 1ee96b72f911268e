package syncer

/*
#include <errno.h>
#include <stdint.h>
#include <unistd.h>

enum { maxPieces = 4 };

// Both are small enough to pass through a pipe whole, however many threads share it.
typedef struct {
	uint64_t tag;
	int fd, count;
	struct { uintptr_t address; int64_t length, offset; } pieces[maxPieces];
} job;

typedef struct {
	uint64_t tag;
	// written says that all pieces are. failure is then the errno of the sync, and otherwise that of a write, or 0 if that was short.
	int written, failure;
} result;

static result perform(const job *j) {
	for (int i = 0; i < j->count; i++) {
		ssize_t n = pwrite(j->fd, (const void *)j->pieces[i].address, j->pieces[i].length, j->pieces[i].offset);
		if (n != j->pieces[i].length) {
			return (result){j->tag, 0, n < 0 ? errno : 0};
		}
	}
	return (result){j->tag, 1, fdatasync(j->fd) == 0 ? 0 : errno};
}

// serveJobs returns once the pipe of jobs is closed.
static void serveJobs(int jobs, int results) {
	job j;
	for (ssize_t n; (n = read(jobs, &j, sizeof j)) != 0;) {
		if (n == sizeof j) {
			result r = perform(&j);
			while (write(results, &r, sizeof r) < 0 && errno == EINTR) {
			}
		}
	}
}
*/
import "C"

import (
	"os"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"tidewater/internal/base/actor"
)

// Pool has a thread for each write that has ever been under way at once. It is safe for concurrent use.
type Pool struct {
	// The threads wait at their ends of the pipes. The other ends never wait.
	jobs, results pipe
	threads       sync.WaitGroup

	mu sync.Mutex
	// begun are the writes in the threads' hands, by their tags. Invariant: there are at least as many threads.
	begun   map[C.uint64_t]write
	started int
	lastTag C.uint64_t
}

type pipe struct{ out, in int }

type write struct {
	// pieces are kept from the collector.
	pieces []actor.Piece
	done   func(error)
}

// New returns a Pool that has no threads yet.
func New() (*Pool, error) {
	var jobs, results [2]int
	if err := unix.Pipe2(jobs[:], unix.O_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("pipe2", err)
	}
	if err := unix.Pipe2(results[:], unix.O_CLOEXEC); err != nil {
		_, _ = unix.Close(jobs[0]), unix.Close(jobs[1])
		return nil, os.NewSyscallError("pipe2", err)
	}
	_, _ = unix.SetNonblock(jobs[1], true), unix.SetNonblock(results[0], true) // They fail only for what is not open.
	return &Pool{jobs: pipe{jobs[0], jobs[1]}, results: pipe{results[0], results[1]}, begun: map[C.uint64_t]write{}}, nil
}

// Close ends the threads. All writes must be done.
func (p *Pool) Close() {
	unix.Close(p.jobs.in)
	p.threads.Wait()
	for _, fd := range [...]int{p.jobs.out, p.results.in, p.results.out} {
		unix.Close(fd)
	}
}

// Control calls do with a descriptor that has input whenever Reap has work.
func (p *Pool) Control(do func(fd uintptr)) error {
	do(uintptr(p.results.out))
	return nil
}

// Start has a thread write the pieces in order, and then sync the file's data. It never waits for the disk. Unless
// it reports false, done will be called, and until then the descriptor must stay open and the pieces unchanged.
func (p *Pool) Start(fd uintptr, pieces []actor.Piece, done func(error)) bool {
	if len(pieces) > C.maxPieces {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lastTag++
	j := C.job{tag: p.lastTag, fd: C.int(fd), count: C.int(len(pieces))}
	for i, piece := range pieces {
		to := &j.pieces[i]
		to.address = C.uintptr_t(uintptr(unsafe.Pointer(unsafe.SliceData(piece.Data))))
		to.length, to.offset = C.int64_t(len(piece.Data)), C.int64_t(piece.Offset)
	}
	if _, _, errno := unix.RawSyscall(unix.SYS_WRITE, uintptr(p.jobs.in), uintptr(unsafe.Pointer(&j)), unsafe.Sizeof(j)); errno != 0 {
		return false
	}
	if p.begun[j.tag] = (write{pieces, done}); len(p.begun) > p.started {
		p.started++
		p.threads.Go(func() { C.serveJobs(C.int(p.jobs.out), C.int(p.results.in)) })
	}
	return true
}

// Reap calls done for writes that have ended.
func (p *Pool) Reap() {
	var results [16]C.result
	size, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(p.results.out), uintptr(unsafe.Pointer(&results)), unsafe.Sizeof(results))
	if errno != 0 {
		return
	}
	for _, r := range results[:size/unsafe.Sizeof(results[0])] {
		p.mu.Lock()
		w := p.begun[r.tag]
		delete(p.begun, r.tag)
		p.mu.Unlock()
		w.done(outcome(r.written != 0, unix.Errno(r.failure)))
	}
}

// unwritten are the errors of a write that has not reached the disk, and so may be tried again.
var unwritten = []unix.Errno{unix.ENOSPC, unix.EDQUOT, unix.EAGAIN, unix.EINTR, unix.EINVAL, unix.EPERM, unix.EBADF, unix.EOPNOTSUPP}

// outcome returns what a result says.
func outcome(written bool, failure unix.Errno) error {
	switch {
	case written && failure == 0:
		return nil
	case written:
		return os.NewSyscallError("fdatasync", failure)
	case failure == 0 || slices.Contains(unwritten, failure):
		return ErrNotWritten
	}
	return os.NewSyscallError("pwrite", failure)
}
