// Package uncached lets a file's writes go around the page cache. To overwrite whole pages so takes a third of
// the CPU of a buffered write and its sync, and no thread of the kernel's waits for it: see journal/one-sync.md.
package uncached

import (
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Page is a multiple of every disk's block that is worth supporting.
const Page = 4 << 10

// Option opens a file that has a page or more, and will only be overwritten with whole Pages at their own offsets. Where the
// system, the file system or the disk does not allow that, the file is an ordinary one. Either way its writes need a sync.
type Option struct{}

// Apply implements vfs.OpenOption.
func (Option) Apply(f vfs.File) {
	if fd := f.Fd(); fd != vfs.InvalidFd {
		bypassCache(fd)
	}
}

// Pages returns memory from which such a file can be written.
func Pages(n int) []byte {
	memory := make([]byte, (n+1)*Page)
	skip := -uintptr(unsafe.Pointer(&memory[0])) % Page
	return memory[skip:][: n*Page : n*Page]
}
