package fault

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/actor"
	"tidewater/internal/transport/nowait"
)

// An inode names a file through renames and links.
type inode uint64

func inodeOf(info fs.FileInfo) inode { return inode(info.Sys().(*syscall.Stat_t).Ino) }

func (i inode) ledgerPath(dir string) string {
	return filepath.Join(dir, strconv.FormatUint(uint64(i), 10))
}

// A ledger says how to take one file back to its last sync: to what length, and which bytes were
// there before each overwrite since. It is a file that is never synced itself. It need only survive
// SIGKILL, and the page cache sees to that.
//
// Its header is the synced length and the span of the undo records that count. A record is an
// offset, a length and the old bytes. Invariant: a record is whole and within the header's span
// before the write that it undoes begins.
type ledger struct {
	inode inode
	file  *os.File
	// cached is the file for reads and writes, so that the ledger wakes no thread which the node itself would not.
	cached nowait.CachedFile

	// The Disk's lock guards these.
	users   int
	removed bool

	syncing sync.Mutex // one sync at a time, so that none moves the records under another

	mu     sync.Mutex
	header header
	length int64 // of the file, synced or not
	record []byte
	// shadow has the content of a file that is not in the page cache, so that no overwrite waits for a read of the disk.
	shadow []byte
	// mapped is the start of the ledger's file, from the first direct write on. There is one of those for every vote, and
	// three system calls for each would cost the node half as much again as the write.
	mapped []byte
}

type header struct{ synced, begin, end int64 }

const (
	headerSize = 24
	recordHead = 16
	// mappedSize has room for the records of a vote's write.
	mappedSize = 12 << 10
)

var order = binary.LittleEndian

func newLedger(dir string, info fs.FileInfo) (*ledger, error) {
	l := &ledger{inode: inodeOf(info), length: info.Size()}
	var err error
	if l.file, err = os.Create(l.inode.ledgerPath(dir)); err != nil {
		return nil, err
	}
	l.cached = nowait.CachedFile(l.file.Fd())
	return l, l.setHeader(header{synced: l.length, begin: headerSize, end: headerSize})
}

// setShadow gives the ledger its file's content.
func (l *ledger) setShadow(content []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.shadow = content
}

// mapStart fills the room first, since a full disk would otherwise end the process at a later store. If that fails, writes will do.
func (l *ledger) mapStart() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.mapped != nil || l.header.end > mappedSize {
		return
	}
	if _, err := l.cached.WriteAt(make([]byte, mappedSize-l.header.end), l.header.end); err == nil {
		l.mapped, _ = syscall.Mmap(int(l.cached), 0, mappedSize, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	}
}

// store sets a field of the mapped header, in a way that SIGKILL cannot tear, and after all earlier stores.
func (l *ledger) store(offset int, value int64) {
	var field [8]byte
	order.PutUint64(field[:], uint64(value))
	(*atomic.Uint64)(unsafe.Pointer(&l.mapped[offset])).Store(binary.NativeEndian.Uint64(field[:]))
}

func (l *ledger) setHeader(h header) error {
	if l.mapped != nil && h.begin == l.header.begin {
		// Between the two, a sync has got the appends to the disk and not yet the overwrites, as a real one may.
		l.store(0, h.synced)
		l.store(16, h.end)
		l.header = h
		return nil
	}
	var b [headerSize]byte
	order.PutUint64(b[0:], uint64(h.synced))
	order.PutUint64(b[8:], uint64(h.begin))
	order.PutUint64(b[16:], uint64(h.end))
	l.header = h
	_, err := l.cached.WriteAt(b[:], 0)
	return err
}

func (l *ledger) clean() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.header.synced == l.length && l.header.begin == l.header.end
}

func (l *ledger) discard() {
	if l.mapped != nil {
		_ = syscall.Munmap(l.mapped) // It fails only for what is not mapped.
	}
	l.file.Close()
	os.Remove(l.file.Name())
}

// write calls do, which writes p at offset of f. An append costs nothing more.
func (l *ledger) write(f vfs.File, p []byte, offset int64, do func() (int, error)) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if overlap := int(min(int64(len(p)), l.length-offset)); overlap > 0 {
		if err := l.addRecord(f, offset, overlap); err != nil {
			return 0, err
		}
	}
	if l.shadow != nil {
		copy(l.shadow[offset:], p)
	}
	n, err := do()
	l.length = max(l.length, offset+int64(n))
	return n, err
}

// addRecord keeps some bytes of f that are about to be overwritten.
func (l *ledger) addRecord(f vfs.File, offset int64, size int) error {
	h := l.header
	record, inPlace := l.mapped[min(h.end, int64(len(l.mapped))):], true
	if len(record) < recordHead+size {
		l.record = slices.Grow(l.record[:0], recordHead+size)
		record, inPlace = l.record, false
	}
	n, err := l.readOld(f, record[recordHead:recordHead+size], offset)
	if err != nil && err != io.EOF {
		return err
	}
	record = record[:recordHead+n]
	order.PutUint64(record[0:], uint64(offset))
	order.PutUint64(record[8:], uint64(n))
	if !inPlace {
		if _, err := l.cached.WriteAt(record, h.end); err != nil {
			return err
		}
	}
	h.end += int64(len(record))
	return l.setHeader(h)
}

func (l *ledger) readOld(f vfs.File, into []byte, offset int64) (int, error) {
	if l.shadow != nil {
		return copy(into, l.shadow[offset:]), nil
	}
	return nowait.CachedFile(f.Fd()).ReadAt(into, offset)
}

// sync calls do, which syncs f. Writes that are made meanwhile stay unsynced.
func (l *ledger) sync(f vfs.File, do func() error) error {
	l.syncing.Lock()
	defer l.syncing.Unlock()
	l.mu.Lock()
	info, err := f.Stat()
	if err == nil {
		l.length = info.Size()
	}
	h := header{synced: l.length, begin: l.header.end}
	l.mu.Unlock()
	if err != nil {
		return err
	}
	if err := do(); err != nil {
		return err
	}
	return l.noteSync(h)
}

// beginDirect is write for each piece and then sync, where the caller does both itself. It returns nil if that cannot begin at once.
func (l *ledger) beginDirect(f vfs.File, pieces []actor.Piece) (end func(synced bool) error) {
	if !l.syncing.TryLock() {
		return nil
	}
	l.mapStart()
	for _, p := range pieces {
		if _, err := l.write(f, p.Data, p.Offset, func() (int, error) { return len(p.Data), nil }); err != nil {
			l.syncing.Unlock()
			return nil
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	h := header{synced: l.length, begin: l.header.end}
	return func(synced bool) error {
		defer l.syncing.Unlock()
		if !synced {
			return nil
		}
		return l.noteSync(h)
	}
}

// noteSync drops the records that a sync has made needless. h has the length and their end, as of its beginning.
func (l *ledger) noteSync(h header) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	h.end = l.header.end
	// Move what is left to the front, unless that would overwrite records that count until the
	// header changes. Otherwise the ledger of a file that is never at rest would grow for ever.
	if left := h.end - h.begin; left == 0 || headerSize+left <= l.header.begin {
		l.record = slices.Grow(l.record[:0], int(left))[:left]
		if _, err := l.cached.ReadAt(l.record, h.begin); err != nil {
			return err
		}
		if _, err := l.cached.WriteAt(l.record, headerSize); err != nil {
			return err
		}
		h.begin, h.end = headerSize, headerSize+left
	}
	return l.setHeader(h)
}

// drop is for a sync that fails. Linux then forgets the pages, of which the disk may have any.
func (l *ledger) drop(f vfs.File) error {
	l.syncing.Lock()
	defer l.syncing.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	path := fmt.Sprint("/dev/fd/", f.Fd()) // It may have been renamed, or take only whole pages.
	content, err := os.ReadFile(l.file.Name())
	if err == nil {
		err = tear(path, content, rand.New(rand.NewPCG(uint64(l.inode), uint64(l.length))))
	}
	if err != nil {
		return err
	}
	left, err := os.ReadFile(path)
	if l.length = int64(len(left)); l.shadow != nil {
		l.shadow = left
	}
	return errors.Join(err, l.setHeader(header{synced: l.length, begin: headerSize, end: headerSize}))
}

// LoseUnsynced does to the files under dataDir what a loss of power would. Their node must be dead.
// Some names go back to their folder's last sync. Each file keeps what tear leaves of the writes since its own.
func LoseUnsynced(dataDir, ledgerDir string, random *rand.Rand) error {
	if err := undoNames(ledgerDir, random); err != nil {
		return err
	}
	return filepath.Walk(dataDir, func(path string, info fs.FileInfo, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil || !info.Mode().IsRegular() {
			return err
		}
		ledgerPath := inodeOf(info).ledgerPath(ledgerDir)
		content, err := os.ReadFile(ledgerPath)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		if len(content) >= headerSize { // or the node died before the file's first write
			if err := tear(path, content, random); err != nil {
				return fmt.Errorf("undo the unsynced writes to %s: %w", path, err)
			}
		}
		return os.Remove(ledgerPath)
	})
}
