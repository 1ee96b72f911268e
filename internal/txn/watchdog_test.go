package txn

import (
	"log/slog"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/keys"
)

// countingSource is not safe for concurrent use, as an adjudicator is not.
type countingSource struct {
	adjudicator.Source
	gets int
}

func (s *countingSource) Get(keys.Key) []byte {
	s.gets++
	return []byte{1}
}

const spins, blocks, reads, panics, behaves = 's', 'b', 'r', 'p', 'o'

// unmetered is a Runner that counts no work, and misbehaves as its program says until released.
type unmetered struct {
	released atomic.Bool
	release  chan struct{}
}

func (u *unmetered) run(source adjudicator.Source, program []byte, _ adjudicator.Allowance) adjudicator.Result {
	switch program[clientBytes] {
	case spins:
		for !u.released.Load() {
		}
	case blocks:
		<-u.release
	case reads:
		for source.Get(nil) != nil {
		}
	case panics:
		panic("a bug")
	}
	return adjudicator.Result{Answer: source.Get(nil)}
}

func watched(t *testing.T) (run func(client, does byte, allowed adjudicator.Allowance) adjudicator.Ending, release func()) {
	u, source := &unmetered{release: make(chan struct{})}, new(countingSource)
	runner, stop := Watched(slog.New(slog.DiscardHandler), func() adjudicator.Runner { return u.run })
	release = func() {
		if !u.released.Swap(true) {
			close(u.release)
		}
	}
	t.Cleanup(release)
	t.Cleanup(stop)
	return func(client, does byte, allowed adjudicator.Allowance) adjudicator.Ending {
		source.gets++ // The race detector objects if an abandoned rerun can still reach it.
		return runner(source, []byte{0, client, does}, allowed).Ending
	}, release
}

var (
	hurried = adjudicator.Allowance{Work: adjudicator.MaxWork, Time: watchEvery}
	patient = adjudicator.Allowance{Work: adjudicator.MaxWork, Time: time.Hour}
	cheap   = adjudicator.Allowance{Work: 1, Time: time.Hour}
)

func TestARerunThatIgnoresTheMeterIsStoppedFromOutside(t *testing.T) {
	run, _ := watched(t)
	for _, does := range []byte{spins, blocks, reads} {
		if got := run(does, does, hurried); got != adjudicator.Stopped {
			t.Errorf("%c: the rerun ended with %d", does, got)
		}
		if got := run(0, behaves, cheap); got != adjudicator.Finished {
			t.Errorf("after %c, another client's rerun ended with %d", does, got)
		}
	}
	if got := run(0, panics, patient); got != adjudicator.NeedsGateway {
		t.Errorf("a rerun that panics ended with %d", got)
	}
}

func TestTheWatchdogWakesForARerunAfterAQuietTime(t *testing.T) {
	run, _ := watched(t)
	for range 2 {
		time.Sleep(2 * quietLooks * watchEvery)
		if got := run(1, blocks, hurried); got != adjudicator.Stopped {
			t.Errorf("the rerun ended with %d", got)
		}
	}
}

func TestAbandonedRerunsAreBoundedAndForgiven(t *testing.T) {
	run, release := watched(t)
	run(1, blocks, hurried)
	if got := run(1, behaves, cheap); got != adjudicator.OutOfWork {
		t.Errorf("a suspect's rerun passed the queue, and ended with %d", got)
	}
	for range maxAbandoned - 1 {
		run(1, blocks, hurried)
	}
	if got := run(1, behaves, patient); got != adjudicator.NeedsGateway {
		t.Errorf("beside %d abandoned reruns, one more ended with %d", maxAbandoned, got)
	}
	for release(); run(1, behaves, cheap) != adjudicator.Finished; {
		runtime.Gosched()
	}
}

func TestASuspectThatKeepsBeingSentBackHasNoReruns(t *testing.T) {
	u := &unmetered{release: make(chan struct{})}
	run, stop := Watched(slog.New(slog.DiscardHandler), func() adjudicator.Runner { return u.run })
	defer close(u.release)
	defer stop()
	source := new(countingSource)
	run(source, []byte{sentBackLately, 1, blocks}, hurried)
	if got := run(source, []byte{sentBackLately, 1, behaves}, patient).Ending; got != adjudicator.NeedsGateway {
		t.Errorf("its rerun ended with %d", got)
	}
	if got := run(source, []byte{0, 1, behaves}, cheap).Ending; got != adjudicator.Finished {
		t.Errorf("the rerun of another session of its role ended with %d", got)
	}
}
