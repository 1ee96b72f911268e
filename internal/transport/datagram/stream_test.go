package datagram

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/cluster"
)

// A commit log at 50,000 commits a second is an entry of logEntry bytes every logEvery.
const (
	logEntry, logEvery = 11_000, 4 * ms
	logRate            = logEntry * float64(time.Second/logEvery)
)

func TestParityHidesLoss(t *testing.T) {
	for _, c := range []struct{ loss, overhead float64 }{{0, 0.15}, {0.001, 0.22}, {0.01, 0.35}, {0.2, 1.7}} {
		t.Run(fmt.Sprint(c.loss), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			w.loss = c.loss
			log, acks := w.add(Prompt, logEntry, logEvery), w.add(Prompt, 40, logEvery)
			w.run(3 * time.Second)
			bytes, written := log.sender.bytes, log.written
			w.run(20 * time.Second)
			atMost(t, "the log's p99", log.late(0.99), 10*ms)
			atMost(t, "the small messages' p99", acks.late(0.99), 10*ms)
			atMost(t, "overhead", float64(log.sender.bytes-bytes)/float64(log.written-written)-1, c.overhead)
		})
	}
}

// The world checks every byte. This makes sure that they all come, whatever the link does meanwhile.
func TestStreamIsWholeOnAnyLink(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	flows := []*simFlow{w.add(Prompt, 3000, 5*ms), w.add(Vital, 300, 100*ms), w.add(Yielding, 20_000, 50*ms)}
	pick := func(choices ...float64) float64 { return choices[w.random.IntN(len(choices))] }
	for range 150 {
		w.loss, w.reorder, w.duplicate = pick(0, 0.01, 0.3, 0.7, 1), pick(0, 0.5), pick(0, 0.5)
		w.delay, w.largest = time.Duration(pick(0, 35, 75, 600))*ms, int(pick(maxDatagram, maxDatagram, 600))
		w.rate, w.buffer = pick(0, 0, 300e3), time.Duration(pick(5, 200))*ms
		w.run(time.Duration(pick(50, 500, 2000)) * ms)
	}
	w.loss, w.rate, w.delay, w.largest = 0.05, 0, 35*ms, maxDatagram
	for _, f := range flows {
		f.size = 0
	}
	w.run(30 * time.Second)
	for _, f := range flows {
		if f.read != f.written || len(f.sender.segments) > 0 || f.due != never {
			t.Errorf("%d of %d bytes have arrived, and %d segments are kept", f.read, f.written, len(f.sender.segments))
		}
	}
}

func TestSuddenLossOrDelayIsNotTakenForCongestion(t *testing.T) {
	for name, change := range map[string]func(*world){
		"loss":  func(w *world) { w.loss = 0.2 },
		"delay": func(w *world) { w.delay += 60 * ms },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			log := w.add(Prompt, logEntry, logEvery)
			w.run(3 * time.Second)
			change(w)
			w.run(2 * time.Second)
			atMost(t, "the longest wait at first", log.late(1), 900*ms)
			w.run(10 * time.Second)
			atMost(t, "p99 from 2 s on", log.late(0.99), 10*ms)
		})
	}
}

func TestNarrowLinkIsNotFlooded(t *testing.T) {
	// A policer, which has no buffer to speak of, shows only loss.
	for _, buffer := range []time.Duration{10 * ms, 200 * ms, 2 * time.Second} {
		t.Run(fmt.Sprint(buffer), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			flows := []*simFlow{w.add(Prompt, logEntry, logEvery), w.add(Prompt, logEntry/2, logEvery), w.add(Prompt, logEntry/2, logEvery)}
			ping := w.add(Vital, 300, 100*ms)
			w.run(2 * time.Second)
			w.rate, w.buffer = 5e6/8, buffer
			w.run(10 * time.Second)
			read := flows[0].read + flows[1].read + flows[2].read
			w.run(20 * time.Second)
			read = flows[0].read + flows[1].read + flows[2].read - read
			atMost(t, "the share offered in vain", 1-float64(w.carried)/float64(w.offered), 0.15)
			atMost(t, "the share of the link that brings no data", 1-float64(read)/20/w.rate, 0.4)
			atMost(t, "a ping's median delay", ping.late(0.5), 200*ms)
			w.rate = 0
			w.run(25 * time.Second)
			w.run(time.Second)
			atMost(t, "the wait once the link is wide again", flows[0].late(1), 10*ms)
		})
	}
}

// The smallest stream behind a policer can lose half of its packets for seconds, however far it slows down.
func TestPolicerIsNotTakenForNoise(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.random = rand.New(rand.NewPCG(*seed+9, 2))
	flows := []*simFlow{w.add(Prompt, logEntry, logEvery), w.add(Prompt, logEntry/2, logEvery), w.add(Prompt, logEntry/2, logEvery)}
	w.add(Vital, 300, 100*ms)
	w.run(2 * time.Second)
	w.rate, w.buffer = 5e6/8, 10*ms
	for range 200 {
		w.run(100 * ms)
		if slices.ContainsFunc(flows, func(f *simFlow) bool { return f.sender.control.noisy() }) {
			t.Fatalf("a stream takes its loss for noise at %v", w.now)
		}
	}
}

func TestCopiesGiveWayToCommits(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.rate, w.buffer = 1.5*1.12*logRate, 200*ms
	log := w.add(Prompt, logEntry, logEvery)
	w.run(2 * time.Second)
	copies := []*simFlow{w.add(Yielding, 64<<10, ms), w.add(Yielding, 64<<10, ms)}
	w.run(60 * time.Second)
	atMost(t, "the log's p99", log.late(0.99), 60*ms)
	atMost(t, "the share of the spare room that is left unused", 1-float64(copies[0].read+copies[1].read)/60/(w.rate/3), 0.4)

	copies[0].sender.control.pressure.Queueing = true
	w.run(3 * time.Second)
	atMost(t, "the rate of a copy that is told to give way", copies[0].sender.control.rate, leastRate)
}

func TestCopyCreepsUpBesideHeavyCommits(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.rate, w.buffer = 1.5*1.12*logRate, 200*ms
	log, copying := w.add(Prompt, logEntry, logEvery), w.add(Yielding, 64<<10, 10*ms)
	copying.sender.control.pressure.Rate = int(logRate)
	w.run(40 * time.Second)
	atMost(t, "the log's longest wait", log.late(1), 45*ms)
	atMost(t, "the share of the spare room that is left unused", 1-float64(copying.read)/40/(w.rate/3), 0.4)
}

func TestCopyThatSlowedCommitsHoldsBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.rate, w.buffer = 400e3, 200*ms
	f := w.add(Yielding, 64<<10, 10*ms)
	rate := func(d time.Duration) float64 {
		read := f.read
		w.run(d)
		return float64(f.read-read) / d.Seconds()
	}
	before := rate(10 * time.Second)
	f.sender.control.pressure.Slowed = true
	w.run(time.Second)
	f.sender.control.pressure.Slowed = false
	atMost(t, "the rate afterwards", rate(restrainedFor-10*time.Second), 0.65*before)
	w.run(20 * time.Second)
	atMost(t, "the share of the rate that is missing in the end", 1-rate(10*time.Second)/before, 0.2)
}

func TestStreamThatCaughtUpIsNotHeldBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	log := w.add(Prompt, logEntry, logEvery)
	w.run(time.Second)
	log.sender.control.pressure = Pressure{Queueing: true, Slowed: true, Rate: int(logRate)}
	w.run(time.Second)
	log.sender.control.pressure.Queueing = false
	w.run(12 * time.Second)
	w.run(time.Second)
	atMost(t, "the wait", log.late(1), 10*ms)
}

func TestIdleStreamsDoNotOpenWideOnAFullLink(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	idle := w.add(Prompt, 0, logEvery)
	w.run(2 * time.Second)
	w.rate, w.buffer, idle.size = 5e6/8, 200*ms, logEntry
	idle.sender.control.heed(Pressure{Full: true}, w.now)
	w.run(time.Second)
	atMost(t, "the share offered in vain", 1-float64(w.carried)/float64(w.offered), 0)
}

func TestOneLateAnswerIsNoFullLink(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ping := w.add(Vital, 300, 100*ms)
	w.run(2 * time.Second)
	w.delay += 85 * ms
	w.run(20 * ms)
	w.delay -= 85 * ms
	late := false
	for range 100 {
		w.run(10 * ms)
		if late = late || ping.sender.queueing(); ping.sender.crowded() {
			t.Fatal("the link is taken to be full")
		}
	}
	if !late {
		t.Error("no answer was late")
	}
}

func TestConnectionStandsInForDatagrams(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	log, ping := w.add(Prompt, logEntry, logEvery), w.add(Vital, 300, 100*ms)
	for _, c := range []struct {
		largest int
		carrier cluster.Carrier
	}{{maxDatagram, cluster.Datagrams}, {0, cluster.Blocked}, {maxDatagram, cluster.Datagrams}, {1000, cluster.TooLarge}, {maxDatagram, cluster.Datagrams}} {
		w.largest = c.largest
		w.run(6 * time.Second)
		if got := log.sender.route.settled(); got != c.carrier {
			t.Errorf("with datagrams of up to %d bytes, the carrier is %d, want %d", c.largest, got, c.carrier)
		}
		atMost(t, "the log's longest wait", log.late(1), time.Second)
		atMost(t, "a ping's longest wait", ping.late(1), 250*ms)
	}
}

// A compressed stream may have no large segment until a backlog comes, such as that of another stream's turn to its
// connection. So a commit can meet three such turns in a row, and each must be short.
func TestLightStreamSoonLearnsThatOnlySmallDatagramsPass(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	light := w.add(Prompt, 200, 10*ms)
	w.run(3 * time.Second)
	w.largest = 600
	w.run(time.Second)
	light.size = 4 * maxSegment
	w.run(10 * ms)
	light.size = 200
	w.run(2 * time.Second)
	atMost(t, "the longest wait", light.late(1), 350*ms)
}

// Control takes a link to be cut once a ping is 250 ms late, and a change of route costs commits far more than loss does.
func TestPingsKeepTimeUnderHeavyLoss(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ping := w.add(Vital, 300, 100*ms)
	for range 10 {
		w.loss = 0
		w.run(60 * time.Second)
		w.loss = 0.2
		w.run(2 * time.Second)
		atMost(t, "the longest wait at first", ping.late(1), 400*ms)
		w.run(60 * time.Second)
		atMost(t, "the longest wait from 2 s on", ping.late(1), 200*ms)
	}
}

// A machine that turns slow, or a route that changes, makes the round trip jump. That is no queue, however long it is.
func TestLongerPathCostsNoRate(t *testing.T) {
	for _, step := range []time.Duration{20 * ms, 60 * ms, 200 * ms, 450 * ms, 2 * time.Second} {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			log, ping := w.add(Prompt, logEntry, logEvery), w.add(Vital, 300, 100*ms)
			w.run(3 * time.Second)
			w.delay += step
			for end := w.now + 4*step + 3*time.Second; w.now < end; w.run(10 * ms) {
				for _, s := range []*sender{log.sender, ping.sender} {
					if s.byDatagram() && (s.control.narrow(w.now) || s.standing()) {
						t.Fatalf("the link is taken to be full, %v before the end", end-w.now)
					}
				}
			}
			w.run(3 * time.Second)
			atMost(t, "the longest wait on the longer path", log.late(1), 10*ms)
			w.delay -= step
			w.run(step + 100*ms)
			w.run(3 * time.Second)
			atMost(t, "the longest wait once it is short again", log.late(1), 10*ms)
		})
	}
}

// The new path looks like a queue that is just about too long, and cuts have taken the stream down to its least rate.
func TestPathThatGrewWhileTheLinkWasNarrow(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.rate, w.buffer = 300e3, 200*ms
	log := w.add(Prompt, 3000, 5*ms)
	w.run(3 * time.Second)
	w.rate, w.delay, w.reorder = 0, w.delay+36*ms, 0.5
	w.run(8 * time.Second)
	w.run(time.Second)
	atMost(t, "the wait", log.late(1), 30*ms)
}

// Each pair of nodes has a stream of pings, and these must not be what keeps a link full.
func TestPingsAddLittleToAFullLink(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	var pings []*simFlow
	for range 9 {
		pings = append(pings, w.add(Vital, 120, 100*ms))
	}
	w.add(Prompt, 2000, logEvery)
	w.run(3 * time.Second)
	sent := func() (bytes float64) {
		for _, f := range pings {
			bytes += float64(f.sender.bytes)
		}
		return bytes
	}
	w.rate, w.buffer = 2e6/8, 200*ms
	before := sent()
	w.run(2 * time.Second)
	atMost(t, "the pings' share of the link", (sent()-before)/2/w.rate, 0.25)
}

// The link has room for the stream, but not for its parity too.
func TestParityThatFillsALinkStaysAway(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.rate, w.buffer = 160e3, 200*ms
	log := w.add(Prompt, 1000, 8*ms)
	w.run(40 * time.Second)
	w.run(50 * time.Second)
	atMost(t, "p95", log.late(0.95), 30*ms)
}

func TestRateReturnsSoonAfterTheLinkWidens(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.rate, w.buffer = 100e3, 200*ms
	log := w.add(Prompt, 1000, 8*ms)
	w.run(5 * time.Second)
	w.rate, log.size, log.every = 0, logEntry, logEvery
	w.run(4 * time.Second)
	w.run(time.Second)
	atMost(t, "the wait", log.late(1), 10*ms)
}

func TestStreamKeepsUpWhenOverAThirdIsLost(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	log := w.add(Prompt, logEntry, logEvery)
	w.run(3 * time.Second)
	w.loss = 0.4
	w.run(15 * time.Second)
	if log.read < log.written/2 {
		t.Errorf("%d of %d bytes have arrived", log.read, log.written)
	}
	w.run(10 * time.Second)
	atMost(t, "p99 once the loss is known to be noise", log.late(0.99), 200*ms)

	w.loss = 0
	w.run(20 * time.Second)
	if log.sender.control.noisy() {
		t.Error("heavy loss is still taken for noise, long after the link has healed")
	}
}

// Heavy loss cuts the rate, and commits then take a detour until the link has healed.
func TestStreamThatWasGoneAroundOpensWideAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	log := w.add(Prompt, logEntry, logEvery)
	w.run(2 * time.Second)
	log.size, w.loss = 200, 0.5
	w.run(1500 * ms)
	log.size, w.loss = 0, 0
	if w.run(time.Second); log.sender.control.rate > logRate/10 || log.read < log.written {
		t.Fatalf("the stream is not idle at a low rate: %.0f bytes a second", log.sender.control.rate)
	}
	w.run(10 * time.Second)
	log.size = logEntry
	w.run(3 * time.Second)
	atMost(t, "the longest wait", log.late(1), 10*ms)
}

// On a busy machine a stall cuts the rate of commits now and then. Each time used to halve a copy's for minutes.
func TestCopyIsNotHeldBackForLightCommits(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.rate, w.buffer = 2e6, 200*ms
	f := w.add(Yielding, 64<<10, 10*ms)
	w.run(5 * time.Second)
	for _, slowed := range []bool{true, false, true, false} {
		f.sender.control.pressure = Pressure{Slowed: slowed, Rate: 10_000}
		w.run(2 * time.Second)
	}
	read := f.read
	w.run(5 * time.Second)
	atMost(t, "the share of the link that is left unused", 1-float64(f.read-read)/5/w.rate, 0.4)
}

func TestPagesGetOnWhileTheSiteReportsQueues(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	pages := w.add(Awaited, 64<<10, 10*ms)
	w.run(time.Second)
	pages.sender.control.heed(Pressure{Queueing: true, Slowed: true, Full: true}, w.now)
	w.run(3 * time.Second)
	read := pages.read
	w.run(5 * time.Second)
	rate := float64(pages.read-read) / 5
	atMost(t, "the rate", rate, Awaited.assured)
	atMost(t, "the share of the assured rate that is missing", 1-rate/Awaited.assured, 0.2)
}

func TestPagesGiveWayToCommits(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.rate, w.buffer = 1.5*1.12*logRate, 200*ms
	log := w.add(Prompt, logEntry, logEvery)
	w.run(2 * time.Second)
	w.add(Awaited, 64<<10, ms)
	w.run(20 * time.Second)
	atMost(t, "the log's p99", log.late(0.99), 60*ms)
}
