package node

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestTheFavourFollowsItsGoroutineAndLeavesNoTrace(t *testing.T) {
	niceOf := func(thread int) int32 {
		attr, err := unix.SchedGetAttr(thread, 0)
		if err != nil {
			t.Error(err)
			return 0
		}
		return attr.Nice
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var f favour
	defer f.drop()
	first := unix.Gettid()
	usual := niceOf(first)
	if f.take(); f.thread == 0 {
		if niceOf(first) != usual {
			t.Fatal("a favour that was refused has changed the thread")
		}
		t.Skip("this process may not raise a thread's priority")
	}
	if nice := niceOf(first); nice != usual-favouredBy {
		t.Errorf("a favoured thread has gone from %d to %d", usual, nice)
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		second := unix.Gettid()
		if f.take(); niceOf(first) != usual || niceOf(second) != usual-favouredBy {
			t.Errorf("after a move, the threads have %d and %d", niceOf(first), niceOf(second))
		}
		if f.drop(); niceOf(second) != usual {
			t.Errorf("afterwards the thread has %d", niceOf(second))
		}
	}()
	<-done
}
