package syncer

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/uncached"
)

func reap(r *Pool) {
	_, _ = unix.Poll([]unix.PollFd{{Fd: int32(r.results.out), Events: unix.POLLIN}}, -1) // A signal only makes it look early.
	r.Reap()
}

// run returns how a chain has ended.
func run(t *testing.T, r *Pool, fd uintptr, pieces []actor.Piece) (ends []error) {
	if !r.Start(fd, pieces, func(err error) { ends = append(ends, err) }) {
		t.Fatal("an idle pool took no write")
	}
	for len(ends) == 0 {
		reap(r)
	}
	return ends
}

// The file cannot grow, so a write across its end is short, as on a disk that fills.
func TestChainEndsOnceAndNoShortWritePassesForSynced(t *testing.T) {
	r, err := New()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	page := int64(os.Getpagesize())
	fd, err := unix.MemfdCreate("log", unix.MFD_ALLOW_SEALING)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(fd)
	if err := unix.Ftruncate(fd, page); err != nil {
		t.Fatal(err)
	}
	if _, err := unix.FcntlInt(uintptr(fd), unix.F_ADD_SEALS, unix.F_SEAL_GROW); err != nil {
		t.Fatal(err)
	}
	at := func(offset int64) actor.Piece { return actor.Piece{Offset: offset, Data: []byte("entry")} }
	whole, short, refused := at(0), at(page-2), at(page)
	for range 5 {
		for _, c := range []struct {
			pieces []actor.Piece
			want   error
		}{
			{[]actor.Piece{short, whole}, ErrNotWritten},
			{[]actor.Piece{whole, short}, ErrNotWritten},
			{[]actor.Piece{whole, refused}, ErrNotWritten},
			{[]actor.Piece{whole, whole}, nil},
		} {
			if ends := run(t, r, uintptr(fd), c.pieces); len(ends) != 1 || !errors.Is(ends[0], c.want) {
				t.Fatalf("the chain %v ended with %v, and not with %v", c.pieces, ends, c.want)
			}
		}
	}
}

func TestUncachedChainEndsOnceAndNoRefusedWritePassesForSynced(t *testing.T) {
	r, err := New()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	path := filepath.Join(t.TempDir(), "watermark")
	if err := os.WriteFile(path, make([]byte, 2*uncached.Page), 0o600); err != nil {
		t.Fatal(err)
	}
	f, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified, uncached.Option{})
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if flags, _ := unix.FcntlInt(f.Fd(), unix.F_GETFL, 0); flags&unix.O_DIRECT == 0 {
		t.Skip("this file system has no direct writes")
	}
	page := uncached.Pages(1)
	copy(page, "entry")
	first, second, refused := actor.Piece{Data: page}, actor.Piece{Offset: uncached.Page, Data: page}, actor.Piece{Offset: math.MaxInt64, Data: page}
	for _, c := range []struct {
		pieces []actor.Piece
		want   error
	}{
		{[]actor.Piece{refused}, ErrNotWritten},
		{[]actor.Piece{refused, first}, ErrNotWritten},
		{[]actor.Piece{first, refused}, ErrNotWritten},
		{[]actor.Piece{first}, nil},
		{[]actor.Piece{second, first}, nil},
	} {
		if ends := run(t, r, f.Fd(), c.pieces); len(ends) != 1 || !errors.Is(ends[0], c.want) {
			t.Fatalf("a chain of %d ended with %v, and not with %v", len(c.pieces), ends, c.want)
		}
	}
	if data, err := os.ReadFile(path); err != nil || !bytes.Equal(data, slices.Concat(page, page)) {
		t.Errorf("the file does not have both pages, with %v", err)
	}
}

// A disk that has failed a write or a flush may have dropped others with it.
func TestWriteThatTheDiskHasFailedIsNotTriedAgain(t *testing.T) {
	for _, written := range []bool{false, true} {
		if err := outcome(written, unix.EIO); !errors.Is(err, unix.EIO) {
			t.Errorf("with all pieces written (%t) it ends with %v", written, err)
		}
	}
	if err := outcome(true, unix.ENOSPC); !errors.Is(err, unix.ENOSPC) {
		t.Errorf("a sync that found no room ends with %v", err)
	}
}

// Each write has a thread, so none waits for another's sync. Those threads then serve the later ones.
func TestWritesSideBySideEachEndOnce(t *testing.T) {
	r, err := New()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	f, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	const atOnce = 20
	var want, ended []byte
	for range 3 {
		for range atOnce {
			i := byte(len(want))
			want = append(want, i)
			began := r.Start(f.Fd(), []actor.Piece{{Offset: int64(i), Data: []byte{i}}}, func(err error) {
				if ended = append(ended, i); err != nil {
					t.Error(err)
				}
			})
			if !began {
				t.Fatal("a write was refused")
			}
		}
		for len(ended) < len(want) {
			reap(r)
		}
	}
	slices.Sort(ended)
	if data, err := os.ReadFile(f.Name()); err != nil || !bytes.Equal(data, want) || !bytes.Equal(ended, want) || r.started != atOnce {
		t.Errorf("%d threads ended the writes %v, and the file has %v, with %v", r.started, ended, data, err)
	}
}

// A write that is made in the caller's system call may wait there for the journal of ext4.
func TestCallerWritesNothingItself(t *testing.T) {
	r, err := New()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	f, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	written := func() (count int) {
		counts, _ := os.ReadFile("/proc/thread-self/io")
		if _, err := fmt.Sscanf(string(counts), "rchar: %d\nwchar: %d", new(int), &count); err != nil {
			t.Skip("this kernel does not count what a thread writes")
		}
		return count
	}
	before, data := written(), make([]byte, 64<<10)
	if ends := run(t, r, f.Fd(), []actor.Piece{{Data: data}}); ends[0] != nil || written()-before >= len(data) {
		t.Errorf("the write ended with %v, and its caller has written %d bytes", ends, written()-before)
	}
}
