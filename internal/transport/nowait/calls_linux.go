package nowait

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Read reads once from a non-blocking descriptor.
func Read(fd uintptr, p []byte) (int, error) { return call(syscall.SYS_READ, fd, p, 0) }

// Write writes once to a non-blocking descriptor.
func Write(fd uintptr, p []byte) (int, error) { return call(syscall.SYS_WRITE, fd, p, 0) }

// receive and send are Read and Write for a socket, and skip the kernel's layer of files.
func receive(fd int, p []byte) (int, error) { return call(unix.SYS_RECVFROM, uintptr(fd), p, 0) }
func send(fd int, p []byte) (int, error)    { return call(unix.SYS_SENDTO, uintptr(fd), p, 0) }

func readAt(fd int, p []byte, offset int64) (int, error) {
	return call(syscall.SYS_PREAD64, uintptr(fd), p, offset)
}

func writeAt(fd int, p []byte, offset int64) (int, error) {
	return call(syscall.SYS_PWRITE64, uintptr(fd), p, offset)
}

func call(trap, fd uintptr, p []byte, offset int64) (int, error) {
	for {
		switch n, _, errno := syscall.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), uintptr(offset), 0, 0); errno {
		case 0:
			return int(n), nil
		case syscall.EINTR:
		default:
			return 0, errno
		}
	}
}
