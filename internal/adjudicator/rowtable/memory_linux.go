package rowtable

import "golang.org/x/sys/unix"

// populate has the system give pages to some memory, and leaves its content alone. An old system declines.
func populate(b []byte) { _ = unix.Madvise(b, unix.MADV_POPULATE_WRITE) }

// preferHugePages spares a look-up among gigabytes its walk of the page tables. The system may decline.
func preferHugePages(b []byte) { _ = unix.Madvise(b, unix.MADV_HUGEPAGE) }
