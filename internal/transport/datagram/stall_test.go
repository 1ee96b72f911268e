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
