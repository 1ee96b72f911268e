package reactor

import (
	"container/heap"
	"math"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tidewater/internal/base/sched"
)

const (
	never = time.Duration(math.MaxInt64 / 2)
	// A timer may wait for another's wake-up for a share of its delay, up to maxSlack.
	slackShare, maxSlack = 16, 2 * time.Millisecond
)

var origin = time.Now().Add(-time.Second)

// clock is monotonic, and above 0.
func clock() time.Duration { return time.Since(origin) }

// timer rings in the first round after due, and has one begin at latest. Its reactor's lock guards it.
type timer struct {
	reactor     *Reactor
	ring        func()
	due, latest time.Duration
	// index is its place in the heap, or -1 if it is not set.
	index int
}

// NewTimer returns a timer that is not set. As with time.AfterFunc, a call of ring may be under way when Stop or Reset returns.
func (r *Reactor) NewTimer(ring func()) sched.Timer {
	if r == nil {
		return goTimer(ring)
	}
	return &timer{reactor: r, ring: ring, index: -1}
}

func (t *timer) Reset(delay time.Duration) (wasSet bool) {
	r := t.reactor
	r.mu.Lock()
	defer r.mu.Unlock()
	delay = min(max(delay, 0), never)
	t.due = clock() + delay
	t.latest = min(t.due+min(delay/slackShare, maxSlack), never)
	if wasSet = t.index >= 0; wasSet {
		heap.Fix(&r.timers, t.index)
	} else {
		heap.Push(&r.timers, t)
	}
	if r.phase == waiting && t.latest < r.alarmAt {
		r.setAlarm() // Otherwise the end of the round will.
	}
	return wasSet
}

func (t *timer) Stop() (wasSet bool) {
	t.reactor.mu.Lock()
	defer t.reactor.mu.Unlock()
	if wasSet = t.index >= 0; wasSet {
		heap.Remove(&t.reactor.timers, t.index)
	}
	return wasSet
}

// setAlarm sets the timerfd for the first timer, which also silences it if it has rung. The caller holds mu.
func (r *Reactor) setAlarm() {
	at := never
	if len(r.timers) > 0 {
		at = r.timers[0].latest
	}
	if at != r.alarmAt {
		r.alarmAt = at
		spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(at-clock(), 1)))} // 0 would mean never
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(r.alarm), 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
	}
}

// timerHeap implements heap.Interface, by latest.
type timerHeap []*timer

// takeDue removes timers that are due, and appends their functions.
func (h *timerHeap) takeDue(calls []func(), now time.Duration) []func() {
	for len(*h) > 0 && (*h)[0].due <= now {
		calls = append(calls, heap.Pop(h).(*timer).ring)
	}
	return calls
}

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].latest < h[j].latest }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *timerHeap) Push(x any) {
	t := x.(*timer)
	t.index, *h = len(*h), append(*h, t)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h, t.index = nil, (*h)[:last], -1
	return t
}
