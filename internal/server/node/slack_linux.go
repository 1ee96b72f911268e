package node

import (
	"os"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// relaxTimers lets the kernel end each of this process's sleeps up to kernelSlack late.
//
// After every sync of the commit log, Go's monitor thread looks at the others each 20 µs for a millisecond or more. In a
// virtual machine those wake-ups are about 4% of a busy node's CPU. The runtime has no setting for them, and starts
// that thread before any code of ours. But a thread inherits its slack, and a process keeps it across exec.
func relaxTimers() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); err != nil || slack != defaultSlack {
		return // This is the second start, or the operator has chosen.
	}
	binary, err := os.Executable()
	if err == nil && unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(kernelSlack.Nanoseconds()), 0, 0, 0) == nil {
		_ = syscall.Exec(binary, os.Args, environment()) // If it fails, the node is only a little dearer.
	}
}

// environment has glibc ask for huge pages under large allocations, which are Pebble's memtables. It reads that at a start only.
func environment() []string {
	if _, chosen := os.LookupEnv("GLIBC_TUNABLES"); chosen {
		return os.Environ()
	}
	return append(os.Environ(), "GLIBC_TUNABLES=glibc.malloc.hugetlb=1")
}

// defaultSlack is Linux's, in nanoseconds.
const defaultSlack = 50_000
