package nowait

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Read reads once from a non-blocking descriptor.
func Read(fd uintptr, p []byte) (int, error) { return call(syscall.SYS_READ, fd, p) }

// Write writes once to a non-blocking descriptor.
func Write(fd uintptr, p []byte) (int, error) { return call(syscall.SYS_WRITE, fd, p) }

// receive and send are Read and Write for a socket, and skip the kernel's layer of files.
func receive(fd int, p []byte) (int, error) { return call(unix.SYS_RECVFROM, uintptr(fd), p) }
func send(fd int, p []byte) (int, error)    { return call(unix.SYS_SENDTO, uintptr(fd), p) }

func call(trap, fd uintptr, p []byte) (int, error) {
	for {
		switch n, _, errno := syscall.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), 0, 0, 0); errno {
		case 0:
			return int(n), nil
		case syscall.EINTR:
		default:
			return 0, errno
		}
	}
}
