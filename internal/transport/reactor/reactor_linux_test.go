package reactor

import (
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func start(t *testing.T, work func()) *Reactor {
	r, err := New(func() {}, work)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.Close)
	return r
}

// A wake-up that is lost makes this hang.
func TestTimersRingAndNeverEarly(t *testing.T) {
	r := start(t, func() {})
	stopped := r.NewTimer(func() { t.Error("a timer rang that was put off") })
	stopped.Reset(time.Hour)
	var setters sync.WaitGroup
	for n := range 8 {
		setters.Go(func() {
			rang := make(chan time.Time, 1)
			timer := r.NewTimer(func() { rang <- time.Now() })
			for i := range 200 {
				delay, set := time.Duration((i*7+n)%20)*20*time.Microsecond, time.Now()
				timer.Reset(time.Hour)
				if timer.Reset(delay); (<-rang).Sub(set) < delay {
					t.Errorf("a timer of %v rang early", delay)
				}
			}
		})
	}
	if setters.Wait(); !stopped.Stop() || stopped.Stop() {
		t.Error("Stop does not tell whether the timer was set")
	}
}

func TestWorkThatIsStuckHoldsUpNeitherInputNorTimers(t *testing.T) {
	stuck, release, heard := make(chan struct{}), make(chan struct{}), make(chan struct{}, 2)
	var rounds atomic.Int32
	r := start(t, func() {
		if rounds.Add(1) <= 2 { // The relief gets stuck too.
			stuck <- struct{}{}
			<-release
		}
	})
	defer close(release)
	in, out, _ := os.Pipe()
	defer out.Close()
	defer in.Close()
	raw, _ := in.SyscallConn()
	defer r.Watch(raw.Control, func() {
		in.Read(make([]byte, 1))
		heard <- struct{}{}
	})()
	r.NewTimer(func() {}).Reset(0)
	<-stuck
	<-stuck
	r.NewTimer(func() { heard <- struct{}{} }).Reset(time.Millisecond)
	out.Write([]byte{1})
	<-heard
	<-heard
}
