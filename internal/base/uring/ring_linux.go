package uring

import (
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/uncached"
)

// These numbers and layouts are the kernel's: see io_uring_setup(2) and io_uring_enter(2).
const (
	setupSubmitAll                = 1 << 7 // Linux 5.18, which has all the rest too.
	requestsOffset                = 0x1000_0000
	opFsync, opWrite              = 3, 23
	flagLink, flagAsync, flagSkip = 1 << 2, 1 << 4, 1 << 6
	fsyncDataOnly                 = 1
)

type parameters struct {
	requests, results, flags uint32
	_                        [7]uint32
	// These are offsets in the shared memory.
	requestHead, requestTail, _, _, _, _, requestOrder, _, _, _ uint32
	resultHead, resultTail, _, _, _, resultArray, _, _, _, _    uint32
}

type request struct {
	op, flags       uint8
	_               uint16
	fd              int32
	offset, address uint64
	length, opFlags uint32
	tag             uint64
	_               [3]uint64
}

type result struct {
	tag   uint64
	value int32
	_     uint32
}

// Ring is the queues that the process shares with the kernel. It is safe for concurrent use.
type Ring struct {
	fd                int
	shared, requested []byte

	mu                                  sync.Mutex
	requests                            []request
	results                             []result
	requestTail, resultHead, resultTail *atomic.Uint32
	// chains are those in the kernel's hands, by their tags. That of a chain's sync is odd.
	chains  map[uint64]chain
	lastTag uint64
}

// chain is some writes and a sync. Each begins when the one before has succeeded, and only the last to run has a result.
type chain struct {
	// pieces are kept from the collector.
	pieces []actor.Piece
	// selfSyncing says that there is no sync, since the one write makes itself durable, and has the odd tag.
	selfSyncing bool
	done        func(error)
}

// New returns a Ring for so many chains at a time. It fails if the kernel is old, or a container forbids io_uring.
func New(size int) (*Ring, error) {
	p := parameters{flags: setupSubmitAll}
	fd, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, uintptr(size), uintptr(unsafe.Pointer(&p)), 0)
	if errno != 0 {
		return nil, os.NewSyscallError("io_uring_setup", errno)
	}
	r := &Ring{fd: int(fd), chains: map[uint64]chain{}}
	var err error
	share := func(offset int64, bytes uintptr) []byte {
		memory, failure := unix.Mmap(r.fd, offset, int(bytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
		err = errors.Join(err, os.NewSyscallError("mmap", failure))
		return memory
	}
	r.shared = share(0, max(uintptr(p.requestOrder+4*p.requests), uintptr(p.resultArray)+uintptr(p.results)*unsafe.Sizeof(result{})))
	if r.requested = share(requestsOffset, uintptr(p.requests)*unsafe.Sizeof(request{})); err != nil {
		r.Close()
		return nil, err
	}
	at := func(offset uint32) unsafe.Pointer { return unsafe.Pointer(&r.shared[offset]) }
	r.requests = unsafe.Slice((*request)(unsafe.Pointer(&r.requested[0])), p.requests)
	r.results = unsafe.Slice((*result)(at(p.resultArray)), p.results)
	r.requestTail, r.resultHead, r.resultTail = (*atomic.Uint32)(at(p.requestTail)), (*atomic.Uint32)(at(p.resultHead)), (*atomic.Uint32)(at(p.resultTail))
	order := unsafe.Slice((*uint32)(at(p.requestOrder)), p.requests)
	for i := range order {
		order[i] = uint32(i)
	}
	return r, nil
}

// Close releases the Ring. All its chains must be done.
func (r *Ring) Close() {
	_, _ = unix.Munmap(r.shared), unix.Munmap(r.requested) // They fail only for what was not mapped.
	unix.Close(r.fd)
}

// Control calls do with a descriptor that has input whenever Reap has work.
func (r *Ring) Control(do func(fd uintptr)) error {
	do(uintptr(r.fd))
	return nil
}

// Start has the kernel write the pieces in order, and then sync the file's data. It never waits for the disk. Unless
// it reports false, done will be called, and until then the descriptor must stay open and the pieces unchanged.
func (r *Ring) Start(fd uintptr, pieces []actor.Piece, done func(error)) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(pieces) >= len(r.requests) || len(r.chains) >= len(r.results) {
		return false
	}
	r.lastTag += 2
	first := r.requestTail.Load()
	next := first
	add := func(q request) { r.requests[next%uint32(len(r.requests))], next = q, next+1 }
	// Each goes to a worker of the kernel's. Even a write that goes around the page cache may wait for the file system's journal,
	// and would keep the caller in a system call that the collector cannot interrupt.
	selfSyncing := len(pieces) == 1 && uncached.Is(fd)
	for _, p := range pieces {
		address := uint64(uintptr(unsafe.Pointer(unsafe.SliceData(p.Data))))
		q := request{op: opWrite, flags: flagAsync | flagLink | flagSkip, fd: int32(fd), offset: uint64(p.Offset), address: address, length: uint32(len(p.Data)), tag: r.lastTag}
		if selfSyncing {
			q.opFlags, q.flags, q.tag = unix.RWF_DSYNC, flagAsync, r.lastTag|1
		}
		add(q)
	}
	if !selfSyncing {
		add(request{op: opFsync, flags: flagAsync, fd: int32(fd), opFlags: fsyncDataOnly, tag: r.lastTag | 1})
	}
	r.requestTail.Store(next)
	taken, _, errno := unix.RawSyscall6(unix.SYS_IO_URING_ENTER, uintptr(r.fd), uintptr(next-first), 0, 0, 0, 0)
	if errno != 0 {
		r.requestTail.Store(first)
		return false
	}
	if uint32(taken) < next-first {
		// The kernel was out of memory. Its part of the chain may still run, and tells nobody when.
		r.requestTail.Store(first + uint32(taken))
		go done(os.NewSyscallError("io_uring_enter", unix.ENOMEM))
		done = func(error) {}
	}
	r.chains[r.lastTag] = chain{pieces, selfSyncing, done}
	return true
}

// Reap calls done for each chain that has ended.
func (r *Ring) Reap() {
	for {
		r.mu.Lock()
		head := r.resultHead.Load()
		if head == r.resultTail.Load() {
			r.mu.Unlock()
			return
		}
		last := r.results[head%uint32(len(r.results))]
		r.resultHead.Store(head + 1)
		c := r.chains[last.tag&^1]
		delete(r.chains, last.tag&^1)
		r.mu.Unlock()
		if c.done != nil {
			c.done(c.outcome(last))
		}
	}
}

// unwritten are the errors of a write that has not reached the disk, and so may be tried again. A thread that exits cancels what it has begun.
var unwritten = []unix.Errno{unix.ENOSPC, unix.EDQUOT, unix.EAGAIN, unix.EINTR, unix.ECANCELED, unix.EINVAL, unix.EPERM, unix.EBADF, unix.EOPNOTSUPP}

// outcome returns what the result of its last request says of a chain.
func (c *chain) outcome(last result) error {
	errno, ofSync := unix.Errno(-last.value), last.tag&1 != 0 && !c.selfSyncing
	switch {
	case last.value >= 0 && (ofSync || last.tag&1 != 0 && int(last.value) == len(c.pieces[len(c.pieces)-1].Data)):
		return nil
	case ofSync && errno != unix.ECANCELED:
		return os.NewSyscallError("fdatasync", errno)
	case last.value >= 0 || slices.Contains(unwritten, errno):
		return ErrNotWritten
	}
	return os.NewSyscallError("pwrite", errno)
}
