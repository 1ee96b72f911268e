package uring

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"tidewater/internal/base/actor"
)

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
			var ends []error
			if !r.Start(uintptr(fd), c.pieces, func(err error) { ends = append(ends, err) }) {
				t.Fatal("an idle ring took no chain")
			}
			for len(ends) == 0 {
				_, _ = unix.Poll([]unix.PollFd{{Fd: int32(r.fd), Events: unix.POLLIN}}, -1) // A signal only makes it look early.
				r.Reap()
			}
			if len(ends) != 1 || !errors.Is(ends[0], c.want) {
				t.Fatalf("the chain %v ended with %v, and not with %v", c.pieces, ends, c.want)
			}
		}
	}
}
