package uring

import (
	"bytes"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/uncached"
)

// run returns how a chain has ended.
func run(t *testing.T, r *Ring, fd uintptr, pieces []actor.Piece) (ends []error) {
	if !r.Start(fd, pieces, func(err error) { ends = append(ends, err) }) {
		t.Fatal("an idle ring took no chain")
	}
	for len(ends) == 0 {
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(r.fd), Events: unix.POLLIN}}, -1) // A signal only makes it look early.
		r.Reap()
	}
	return ends
}

// The file cannot grow, so a write across its end is short, as on a disk that fills. There are more chains than the ring has places.
func TestChainEndsOnceAndNoShortWritePassesForSynced(t *testing.T) {
	r, err := New(4)
	if err != nil {
		t.Skip("this machine has no io_uring")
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
	r, err := New(4)
	if err != nil {
		t.Skip("this machine has no io_uring")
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
	if !uncached.Is(f.Fd()) {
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
	for _, selfSyncing := range []bool{false, true} {
		for tag := range uint64(2) {
			c := chain{pieces: []actor.Piece{{Data: []byte("entry")}}, selfSyncing: selfSyncing}
			if err := c.outcome(result{tag: tag, value: -int32(unix.EIO)}); !errors.Is(err, unix.EIO) {
				t.Errorf("request %d of a chain that syncs itself (%t) ends with %v", tag, selfSyncing, err)
			}
		}
	}
}

// A write that the kernel begins in the caller's system call may wait there for the journal of ext4.
func TestEveryRequestGoesToAWorker(t *testing.T) {
	r, err := New(4)
	if err != nil {
		t.Skip("this machine has no io_uring")
	}
	defer r.Close()
	path, page := filepath.Join(t.TempDir(), "watermark"), uncached.Pages(1)
	if err := os.WriteFile(path, page, 0o600); err != nil {
		t.Fatal(err)
	}
	f, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified, uncached.Option{})
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	run(t, r, f.Fd(), []actor.Piece{{Data: page}, {Data: page}})
	for _, q := range r.requests[:r.requestTail.Load()] {
		if q.flags&flagAsync == 0 {
			t.Errorf("the request %+v is begun by its caller", q)
		}
	}
}
