package uncached

import "golang.org/x/sys/unix"

func bypassCache(fd uintptr) {
	flags, err := unix.FcntlInt(fd, unix.F_GETFL, 0)
	if err != nil {
		return
	}
	if _, err := unix.FcntlInt(fd, unix.F_SETFL, flags|unix.O_DIRECT); err != nil {
		return
	}
	// Some file systems take the flag and refuse the writes, as does a disk with larger blocks.
	if n, _ := unix.Pread(int(fd), Pages(1), 0); n != Page {
		_, _ = unix.FcntlInt(fd, unix.F_SETFL, flags) // It has just taken the other.
		return
	}
	_ = unix.Fadvise(int(fd), 0, 0, unix.FADV_DONTNEED) // Otherwise each write drops the pages that it meets.
}
