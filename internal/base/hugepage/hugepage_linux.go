package hugepage

import (
	"bytes"
	"os"

	"golang.org/x/sys/unix"
)

// onRequest reports whether the kernel gives huge pages to those who ask, and only to them.
func onRequest() bool {
	setting, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled") // A kernel without it has none.
	return bytes.Contains(setting, []byte("[madvise]"))
}

func advise(address, size uintptr) { madvise(address, size, unix.MADV_HUGEPAGE) }

func populate(address, size uintptr) { madvise(address, size, unix.MADV_POPULATE_WRITE) }

// madvise takes an address, since a slice would keep the memory from being used for anything else. Neither advice
// changes what the memory holds, and all works without.
func madvise(address, size, advice uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, size, advice)
}
