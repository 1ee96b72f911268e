package node

import (
	"runtime"

	"golang.org/x/sys/unix"
)

const (
	// A favoured thread is so much less nice, which gives it nine times the weight of another.
	favouredBy = 10
	// With fewer processors than leastForFavour, it could keep the node's pings waiting.
	leastForFavour = 3
)

// favour has the kernel prefer the thread that runs a busy adjudicator. All commits wait for that one thread, and on a full machine it
// would get no more of a processor than a merge does. A real-time policy gains more, but Go's runtime spins for threads that
// such a one keeps from running, and the node then stands still for up to a second. See journal/deciding-thread.md.
//
// Its goroutine must not be locked to a thread, since reruns are coroutines. So the favour follows it from turn to turn.
// It needs CAP_SYS_NICE or a limit that allows it, and does nothing without.
type favour struct {
	// thread is the one that has it, or 0, and usual what that had before.
	thread  int
	usual   *unix.SchedAttr
	refused bool
}

// take moves it to the caller's thread.
func (f *favour) take() {
	if f.refused || runtime.NumCPU() < leastForFavour {
		return
	}
	thread := unix.Gettid()
	if thread == f.thread {
		return
	}
	f.drop()
	usual, err := unix.SchedGetAttr(thread, 0)
	if f.refused = err != nil || usual.Policy != unix.SCHED_NORMAL; f.refused {
		return
	}
	// Threads that it starts must not inherit the favour. Only a privileged process could clear that flag again.
	usual.Flags, usual.Runtime = unix.SCHED_FLAG_RESET_ON_FORK, 0
	favoured := *usual
	favoured.Nice -= favouredBy
	if f.refused = usual.Nice < 0 || unix.SchedSetAttr(thread, &favoured, 0) != nil; !f.refused {
		f.thread, f.usual = thread, usual
	}
}

// drop ends it.
func (f *favour) drop() {
	if f.thread != 0 {
		_ = unix.SchedSetAttr(f.thread, f.usual, 0) // Anybody may be nicer. It fails only if the thread has ended.
		f.thread = 0
	}
}
