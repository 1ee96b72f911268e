package datagram

import (
	"testing"
	"time"
)

// pause lets time pass for nobody, as when a machine is suspended. What was on its way arrives afterwards, in order.
func (w *world) pause(d time.Duration) {
	events := map[time.Duration][]func(){}
	for at, due := range w.events {
		events[at+d] = due
	}
	w.events, w.now = events, w.now+d
}

func TestPauseIsNotTakenForTheRoundTrip(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	f := w.add(Yielding, 0, 100*ms)
	writeOnce := func(then time.Duration) {
		f.sender.write([]byte("x"))
		f.expected, f.written, f.due = append(f.expected, 'x'), f.written+1, w.now
		f.writes = append(f.writes, simWrite{f.written, w.now})
		w.run(then)
	}
	w.run(2 * time.Second)
	writeOnce(2 * w.delay) // Its acknowledgement is about to arrive.
	w.pause(time.Minute)
	w.run(10 * time.Second)

	w.loss = 1
	writeOnce(ms)
	w.loss = 0
	w.run(90 * time.Second)
	atMost(t, "the wait for a last segment that was lost", f.late(1), 2*time.Second)
}

// A node whose processors are all busy looks at its timers about every 10 ms.
func TestSenderThatIsSeldomRunKeepsUp(t *testing.T) {
	t.Parallel()
	for _, buffers := range [][2]int{{4 << 20, 4 << 20}, {4 << 20, 208 << 10}, {208 << 10, 4 << 20}} {
		w := newWorld(t)
		f := w.add(Prompt, 160_000, 8*ms)
		f.sender.buffer, f.buffer, f.runsEvery = buffers[0], buffers[1], 10*ms
		w.run(1500 * ms)
		if w.run(time.Second); buffers[0] == buffers[1] {
			atMost(t, "the longest wait", f.late(1), 15*ms)
		} else {
			atMost(t, "the bytes of a burst beside a small buffer", float64(w.carried)/100, 1.02*safeBurst)
		}
	}
}

// Peak's 20 MB a second cross a link of a gigabit, whose queue holds 150 kB.
func TestBurstsSpareAShallowQueue(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.rate, w.buffer = 125e6, 1200*time.Microsecond
	f := w.add(Prompt, 160_000, 8*ms)
	f.sender.buffer, f.buffer = 4<<20, 4<<20
	w.run(3 * time.Second)
	w.run(2 * time.Second)
	atMost(t, "the p99", f.late(0.99), 5*ms)
}
