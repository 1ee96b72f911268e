//go:build !linux

package nowait

import "syscall"

// Read reads once from a non-blocking descriptor.
func Read(fd uintptr, p []byte) (int, error) { return call(syscall.Read, fd, p) }

// Write writes once to a non-blocking descriptor.
func Write(fd uintptr, p []byte) (int, error) { return call(syscall.Write, fd, p) }

var readAt, writeAt = syscall.Pread, syscall.Pwrite

// call goes the usual way, since only Linux lets programs call the kernel directly.
func call(transfer func(int, []byte) (int, error), fd uintptr, p []byte) (int, error) {
	for {
		if n, err := transfer(int(fd), p); err != syscall.EINTR {
			return max(n, 0), err
		}
	}
}
